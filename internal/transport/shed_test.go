package transport_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestWhileANodeIsCongestedLaterCallsAreShedWholeAndEarlierOnesKept(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		refusals := 0
		f.setScript(func(x *exchange) bool {
			if x.Kind != kindWrite {
				return false
			}
			refusals++
			x.refuse(wire.Overloaded)
			x.reply.Congested = true
			return true
		})
		first := recordLater(t, client, attempt("first", "c1"))
		eventually(t, "the client is refused", func() bool { return client.Stats().PushedBack > 0 })
		var later []func() []api.Result
		for i := range 1000 {
			later = append(later, recordLater(t, client, attempt(fmt.Sprint("e", i), "c1")))
		}
		for _, wait := range later {
			wantResults(t, wait(), "unknown overloaded")
		}
		f.setScript(nil)
		wantResults(t, first(), "saved")
		wantAttempts(t, client, "c1", 1)
		if refusals > 100 {
			t.Errorf("the node had to refuse %d writes", refusals)
		}
		save(t, client, attempt("after", "c1"))
	})
}

// wantDoubt checks that a shed event's error would lead nobody to send it again under a new ID.
func wantDoubt(t *testing.T, r api.Result) {
	t.Helper()
	if !strings.Contains(r.Err.Message, "may count for some of its entities") {
		t.Fatalf("%s was sent, and ended with %q", r.ID, r.Err.Message)
	}
}

func TestAnEventThatIsShedInALaterRoundSaysThatItMayCount(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		location, _ := client.Locate(t.Context(), "device", "d1")
		device := shardmap.ShardID(location.Shard)
		sharesNode := func(s shardmap.ShardID) bool { return f.shards[s].primary == f.shards[device].primary }
		card := f.cardWhere(func(s shardmap.ShardID) bool { return !sharesNode(s) })
		neighbour := f.cardWhere(func(s shardmap.ShardID) bool { return s != device && sharesNode(s) })
		f.setScript(func(x *exchange) bool {
			if x.Kind != kindWrite || !sharesNode(x.Shard) {
				return false
			}
			if x.Shard == device {
				return x.refuse(wire.WrongSchema)
			}
			x.refuse(wire.Overloaded)
			x.reply.Congested = true
			return true
		})
		wait := recordLater(t, client, attempt("e1", card, api.String("device_id", "d1")))
		time.Sleep(flow.NodeDeadline)
		recordLater(t, client, attempt("e2", neighbour))

		results := wait()
		wantResults(t, results, "unknown overloaded")
		wantDoubt(t, results[0])
		wantAttempts(t, client, card, 1)
	})
}

func TestARefusedClientWaitsForItsFlightButNotForGood(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		_, node := f.cardShard("c0")
		var events []api.Event // for different shards of that node
		for i, seen := 0, map[shardmap.ShardID]bool{}; len(events) < 3; i++ {
			card := fmt.Sprint("c", i)
			if shard, primary := f.cardShard(card); primary == node && !seen[shard] {
				seen[shard], events = true, append(events, attempt(card, card))
			}
		}
		var arrivals []time.Time
		f.setScript(func(x *exchange) bool {
			if x.Kind != kindWrite {
				return false
			}
			arrivals = append(arrivals, time.Now())
			if len(arrivals) == 2 {
				x.refuse(wire.Overloaded)
				x.reply.Congested = true
			}
			return len(arrivals) <= 2 // the first is never answered
		})
		recordLater(t, client, events...)
		time.Sleep(flow.NodeDeadline) // by when the refused one has been sent again

		events[2].ID = "later"
		save(t, client, events[2])
		f.setScript(nil)
		if wait := arrivals[4].Sub(arrivals[3]); wait < flow.MaxBacklog || wait > flow.MaxWait/2 {
			t.Errorf("the next flight left %v after an unanswered one", wait)
		}
	})
}

func TestOnlyALongSilenceMakesAClientAskForTheMap(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		ask(t, client, "c1")
		for _, silence := range []time.Duration{flow.MaxWait / 4, flow.MaxWait} {
			time.Sleep(flow.MaxWait)
			f.locked(func() { f.mapRequests = 0 })
			for _, n := range f.nodes {
				n.freeze()
				time.AfterFunc(silence, n.resume)
			}
			ask(t, client, "c1")
			time.Sleep(flow.MaxWait)
			f.locked(func() {
				if asked := f.mapRequests > 0; asked != (silence == flow.MaxWait) {
					t.Errorf("a silence of %v caused %d requests for the map", silence, f.mapRequests)
				}
			})
		}
	})
}

func TestASlowClusterIsNotSentEachReadAgain(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		for i := range 50 {
			ask(t, client, fmt.Sprint("c", i)) // so that it has all its connections
		}
		_, primary := f.cardShard("c1")
		before := client.Stats()
		f.setScript(func(x *exchange) bool { return x.Kind == kindRead && x.node != primary }) // held for good
		primary.freeze()
		const checks = 5000
		answered := make(chan error, checks)
		for range checks {
			client.CheckAsync(t.Context(), attemptsOf("c1"), func(_ api.CheckResult, err error) { answered <- err })
		}
		eventually(t, "the primary is found silent", func() bool { return client.Stats().Silences > before.Silences })
		if resent := client.Stats().Retries - before.Retries; resent > checks/5 {
			t.Errorf("%d of %d reads were sent again at once", resent, checks)
		}
		f.setScript(nil)
		primary.resume()
	})
}
