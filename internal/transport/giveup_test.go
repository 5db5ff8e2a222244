package transport_test

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
)

func TestAStalledLogHoldsNoMarkBack(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		const events = 5
		f := startFake(t, fakeOptions{nodes: 3, shards: 1})
		f.setScript(refuseEvents)
		unread, log := io.Pipe()
		client := f.dial(t, transport.Config{Logger: slog.New(slog.NewTextHandler(log, nil))})
		for i := range events {
			checkRefused(t, client, attempt(fmt.Sprint("e", i), fmt.Sprint("c", i)), fmt.Sprint("c", i))
		}
		time.Sleep(flow.SaveAfterTimeout + 5*time.Second)
		for i := range events {
			wantComplete(t, f, fmt.Sprint("c", i), false)
		}

		go func() {
			_ = client.Close()
			_ = log.Close()
		}()
		if text, _ := io.ReadAll(unread); strings.Count(string(text), "gave up the event") != events {
			t.Errorf("once the log is read, it has:\n%s", text)
		}
	})
}

func TestAMarkIsSentUntilItsShardTakesIt(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startRefusingEvents(t, transport.Config{})
		f.setScript(func(x *exchange) bool { return x.Kind == kindWrite && x.refuse(wire.Overloaded) })
		checkRefused(t, client, attempt("e1", "c1"), "c1")
		time.Sleep(flow.SaveAfterTimeout + time.Minute)
		f.setScript(refuseEvents)
		time.Sleep(5 * time.Second)
		wantComplete(t, f, "c1", false)
	})
}

func TestAClosedClientListsTheMarksThatNoShardHasTaken(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startRefusingEvents(t, transport.Config{})
		f.setScript(func(x *exchange) bool { return x.Kind == kindWrite && x.refuse(wire.Overloaded) })
		checkRefused(t, client, attempt("e1", "c1"), "c1")
		time.Sleep(flow.SaveAfterTimeout + 5*time.Second) // so that one mark is being sent, and the other waits
		checkRefused(t, client, attempt("e2", "c2"), "c2")
		_ = client.Close()

		f.setScript(refuseEvents)
		other := f.dial(t, transport.Config{})
		for _, mark := range client.UnsentMarks() {
			if _, err := other.Submit(t.Context(), mark.Shard, mark.Command); err != nil {
				t.Fatal(err)
			}
		}
		wantComplete(t, f, "c1", false)
		wantComplete(t, f, "c2", false)
		wantComplete(t, f, "c3", true)
	})
}
