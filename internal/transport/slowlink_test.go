package transport_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// slowUplink takes writes at once, as a socket's buffers do, and passes them on at 2 Mbit/s.
type slowUplink struct {
	net.Conn
	packets chan []byte
}

func newSlowUplink(ctx context.Context, conn net.Conn) slowUplink {
	link := slowUplink{conn, make(chan []byte, 2000)}
	go func() {
		for {
			select {
			case packet := <-link.packets:
				select {
				case <-time.After(time.Duration(len(packet)) * 4 * time.Microsecond):
					_, _ = conn.Write(packet) // a closed link drops it
				case <-ctx.Done():
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return link
}

func (l slowUplink) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(slices.Clone(data), 8<<10) {
		l.packets <- packet
	}
	return len(data), nil
}

func TestALargeBatchCrossesASlowLink(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 1, shards: 1})
		client := f.dial(t, transport.Config{Timeout: time.Minute, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := f.connect(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return newSlowUplink(t.Context(), conn), nil
		}})
		save(t, client, attempt("small", "c1"))
		events := make([]api.Event, 1000) // a megabyte, which takes 4 s
		for i := range events {
			events[i] = attempt("large", fmt.Sprint(i, strings.Repeat("c", 1000)))
		}
		if _, err := client.Record(t.Context(), events...); err != nil {
			t.Errorf("after a minute: %v", err)
		}
	})
}
