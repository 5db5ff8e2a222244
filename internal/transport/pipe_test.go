package transport_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// streamBesideChecks records events without waiting for them, with a check after each,
// until stop says so. It returns how many there were, once all are saved.
func streamBesideChecks(t *testing.T, client *transport.Client, stop func() bool) (events int64) {
	t.Helper()
	var pending sync.WaitGroup
	eventually(t, "the stream has done its part", func() bool {
		pending.Add(1)
		client.RecordAsync(t.Context(), []api.Event{attempt(fmt.Sprint(events), "card")}, func(results []api.Result, err error) {
			defer pending.Done()
			if err != nil || !results[0].Status.OK() {
				t.Errorf("an event: %+v, %v", results, err)
			}
		})
		events++
		ask(t, client, "card")
		return stop()
	})
	pending.Wait()
	return events
}

// keepStreaming leaves the first write unanswered, so that the client never counts as idle.
func keepStreaming(t *testing.T, f *fakeCluster, client *transport.Client, then func(*exchange) bool) {
	held := false
	f.setScript(func(x *exchange) bool {
		if x.Kind != kindWrite {
			return false
		}
		first := !held
		held = true
		return first || then(x)
	})
	client.RecordAsync(t.Context(), []api.Event{attempt("held", "other")}, func([]api.Result, error) {})
	eventually(t, "the first write is held", func() (ok bool) { f.locked(func() { ok = held }); return ok })
}

func piggybacked(x *exchange) bool { return x.Kind == kindWrite && x.withReads }

func TestSmallBatchesPiggybackOnReadsAndLeaveWithoutThem(t *testing.T) {
	f, client := startThree(t)
	rode := 0
	keepStreaming(t, f, client, func(x *exchange) bool {
		if piggybacked(x) {
			rode++
		}
		return false
	})
	// No check follows the last events, so they have to go by themselves.
	events := streamBesideChecks(t, client, func() (ok bool) { f.locked(func() { ok = rode >= 5 }); return ok })
	wantAttempts(t, client, "card", events)
}

func TestAPiggybackedBatchIsSentAgainWhenTheConnectionOfReadsBreaks(t *testing.T) {
	f, client := startThree(t)
	broken := 0
	keepStreaming(t, f, client, func(x *exchange) bool {
		x.hangUp = piggybacked(x) && broken < 4
		if x.hangUp {
			broken++
			if broken%2 == 0 {
				x.serve() // saved, but its reply is lost
			}
		}
		return x.hangUp
	})
	events := streamBesideChecks(t, client, func() (ok bool) { f.locked(func() { ok = broken == 4 }); return ok })
	wantAttempts(t, client, "card", events)
}

func TestALargeBatchNeverGoesAheadOfReads(t *testing.T) {
	f, client := startThree(t)
	keepStreaming(t, f, client, func(x *exchange) bool {
		if piggybacked(x) && len(x.Body) > 8<<10 {
			t.Errorf("%d bytes rode with the reads", len(x.Body))
		}
		return false
	})
	for round := range 5 {
		events := make([]api.Event, 1000)
		for i := range events {
			events[i] = attempt(fmt.Sprint(round, "-", i), "card")
		}
		ask(t, client, "card")
		save(t, client, events...)
	}
}
