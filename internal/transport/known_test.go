package transport_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestRefreshEndsAtTheClientsTimeout(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{Timeout: time.Second})
		for _, n := range f.nodes {
			n.freeze()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if client.Refresh(ctx) == nil {
			t.Fatal("a frozen node gave a map")
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("with a timeout of 1 s, Refresh took %v", took)
		}
	})
}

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

func TestKnownALargeBatchCrossesASlowLink(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		bug := knownbug.Open(t, "slow-work-starts-again-for-ever")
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
			bug.Errorf("after a minute: %v", err)
		}
	})
}

func TestKnownARetryOnABusyShardGetsDuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		bug := knownbug.Open(t, "a-plain-retry-gets-unknown")
		f := startFake(t, fakeOptions{nodes: 1, shards: 1, rules: codec.RulesV4})
		event, others := attempt("e1", "c1"), f.dial(t, transport.Config{Gather: -1})
		save(t, others, event)
		for i := range 9000 {
			save(t, others, attempt(fmt.Sprint(i), "c2"))
			time.Sleep(5 * time.Millisecond)
		}
		client := f.dial(t, transport.Config{})
		f.setScript(func(x *exchange) bool {
			x.hangUp, f.script = true, nil
			return true
		})
		if results, _ := client.Record(t.Context(), event); results[0].Status != api.Duplicate {
			bug.Errorf("the retry of a saved event got %v", results[0].Status)
		}
	})
}
