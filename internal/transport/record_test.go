package transport_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func at(event api.Event, offset time.Duration) api.Event {
	event.Time = event.Time.Add(offset)
	return event
}

func TestEachEventGetsItsOwnResult(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		_, client := startThree(t)
		save(t, client, attempt("old", "c1"), attempt("changed", "c1"))
		results, err := client.Record(t.Context(),
			attempt("new", "c1", api.String("colour", "red")),
			attempt("old", "c1"),
			at(attempt("late", "c1"), -6*time.Minute),
			at(attempt("early", "c1"), time.Hour),
			attempt("changed", "c1", api.String("device_id", "d1")),
			attempt("bad", "c1", api.String("amount", "a lot")),
			api.Event{ID: "keyless", Time: time.Now()},
			attempt("new", "c1"),
		)
		wantResults(t, results, "saved", "duplicate", "rejected too_late", "rejected too_early",
			"rejected id_conflict [device]", "rejected invalid", "rejected invalid", "duplicate")
		wantCode(t, err, api.CodeTooLate)
		wantAttempts(t, client, "c1", 3)
		if got := client.Stats().UndeclaredFields; got != 1 {
			t.Errorf("%d undeclared fields, want 1", got)
		}

		results, err = client.Record(t.Context(), make([]api.Event, api.MaxEvents+1)...)
		wantCode(t, err, api.CodeTooLarge)
		wantResults(t, results)
		if results, err := client.Record(t.Context()); err != nil || len(results) != 0 {
			t.Errorf("no events gave %v, %v", results, err)
		}
	})
}

// Each case loses the reply to the first attempt, which is saved or not, and moves
// the clock before the retry.
func TestARetryClaimsOnlyWhatIsCertain(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name      string
		age, skew time.Duration
		earlier   bool // another call has saved the event
		committed bool
		want      string
		count     int64
	}{
		{name: "its own duplicate", committed: true, want: "saved", count: 1},
		{name: "another call's duplicate", earlier: true, committed: true, want: "duplicate", count: 1},
		{name: "another call's, and never arrived", earlier: true, want: "duplicate", count: 1},
		{name: "never arrived", want: "saved", count: 1},
		{name: "saved, then too late", age: 4 * time.Minute, skew: 2 * time.Minute, committed: true, want: "saved", count: 1},
		{name: "lost, then too late", age: 4 * time.Minute, skew: 2 * time.Minute, want: "rejected too_late"},
		{name: "lost, and too early", age: -2 * time.Minute, want: "unknown unavailable"},
	} {
		for _, hangUp := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, "/hang up=", hangUp), func(t *testing.T) {
				onFakeTime(t, func(t *testing.T) {
					f, client := startThree(t)
					event := at(attempt("e1", "c1"), -c.age)
					if c.earlier {
						save(t, client, event)
					}
					f.setScript(func(x *exchange) bool {
						if c.committed {
							x.serve()
						}
						f.script, f.skew, x.hangUp = nil, c.skew, hangUp
						return x.refuse(wire.Unknown)
					})
					results, _ := client.Record(t.Context(), event)
					wantResults(t, results, c.want)
					wantAttempts(t, client, "c1", c.count)
				})
			})
		}
	}
}

// If a call's batch had the salt of an earlier one with the same event, its retry would claim that one's work.
func TestAClientDoesNotSoonUseASaltAgain(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		const batches = 1000
		f, client := startThree(t)
		salts := map[uint64]bool{}
		f.setScript(func(x *exchange) bool {
			salt, _, _ := codec.Unsalt(x.Body)
			salts[salt] = true
			return false
		})
		for i := range batches {
			save(t, client, attempt(fmt.Sprint("e", i), "c1"))
		}
		if len(salts) != batches || salts[0] {
			t.Errorf("%d batches had %d salts, and zero is among them: %v", batches, len(salts), salts[0])
		}
	})
}

func TestARefusalLeavesNoDoubt(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		save(t, client, attempt("e1", "c1"))
		_, primary := f.cardShard("c1")
		f.depose(primary)
		results, _ := client.Record(t.Context(), attempt("e1", "c1"), at(attempt("e2", "c1"), time.Hour))
		wantResults(t, results, "duplicate", "rejected too_early")
	})
}

func TestAFalseAlarmDoesNotMakeADuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		save(t, client, attempt("e1", "c1"))
		_, primary := f.cardShard("c1")
		primary.freeze()
		wait := recordLater(t, client, attempt("e2", "c1"))
		eventually(t, "the client looks elsewhere", func() bool { return client.Stats().Retries > 0 })
		primary.resume()
		wantResults(t, wait(), "saved")
	})
}

func TestOneUndecidedEntityMakesAnEventUnknown(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		device, _ := client.Locate(t.Context(), "device", "d1")
		card := f.cardWhere(func(s shardmap.ShardID) bool { return int(s) != device.Shard })
		f.setScript(func(x *exchange) bool { return int(x.Shard) == device.Shard && x.refuse(wire.Unavailable) })
		withDevice := api.String("device_id", "d1")
		results, err := client.Record(briefly(t),
			at(attempt("late", card), -time.Hour), attempt("e1", card, withDevice), at(attempt("e2", card, withDevice), -time.Hour), attempt("e3", card))
		wantResults(t, results, "rejected too_late", "unknown unavailable", "unknown unavailable", "saved")
		wantCode(t, err, api.CodeUnavailable)
	})
}

func TestABatchKeepsItsOrderThroughRetries(t *testing.T) {
	t.Parallel()
	f, client := startThree(t)
	random := rand.New(rand.NewPCG(3, 4)) // a fixed cycle can fall in step with the retries, and fail them all
	f.setScript(func(x *exchange) bool {
		if x.Kind != kindWrite {
			return false
		}
		switch random.IntN(5) {
		case 1:
			return x.refuse(wire.Unknown)
		case 2:
			return x.pushBack("a0")
		case 3:
			x.hangUp = true
			return true
		}
		return false
	})
	const accounts, each = 60, 50 // together, more than fills a batch
	var events []api.Event
	moment := time.Now()
	for i := range accounts * each {
		events = append(events, api.Event{ID: fmt.Sprint("e", i), Time: moment, Fields: []api.Field{
			api.String("account_id", fmt.Sprint("a", i%accounts)), api.Int("amount", int64(i/accounts)),
			api.String("type", fmt.Sprintf("%500d", i)),
		}})
	}
	if _, err := client.Record(t.Context(), events...); err != nil {
		t.Fatal(err)
	}
	for account := range accounts {
		result, err := client.Check(t.Context(), api.Check{Questions: []api.Question{
			{Entity: "account", Key: fmt.Sprint("a", account), Object: "actions"},
		}})
		if err != nil {
			t.Fatal(err)
		}
		want := int64(each)
		for item := range result.Answers[0].Items.All() {
			want--
			if item.Get("amount").Int() != want {
				t.Fatalf("a%d has event %v where %d belongs", account, item.Get("amount"), want)
			}
		}
		if want != 0 {
			t.Fatalf("a%d lacks %d events", account, want)
		}
	}
}

func TestABusyClientGathersAndAnIdleOneDoesNot(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 12})
		client := f.dial(t, transport.Config{Gather: time.Hour})
		for i := range 20 {
			save(t, client, attempt(fmt.Sprint("alone", i), "c1"))
		}

		_, primary := f.cardShard("c1")
		primary.freeze()
		before := client.Stats().Requests
		var waits []func() []api.Result
		for i := range 500 {
			waits = append(waits, recordLater(t, client, attempt(fmt.Sprint("e", i), "c1")))
		}
		sent := client.Stats().Requests - before
		primary.resume()
		for _, wait := range waits {
			wantResults(t, wait(), "saved")
		}
		if sent > 10 {
			t.Errorf("500 calls became %d requests", sent)
		}
	})
}

func TestACheckDoesNotWaitForABatch(t *testing.T) {
	t.Parallel()
	f := startFake(t, fakeOptions{nodes: 3, shards: 12})
	client := f.dial(t, transport.Config{Gather: time.Hour})
	f.setScript(func(x *exchange) bool { return x.Kind == kindWrite && !x.Urgent }) // never answered
	recordLater(t, client, attempt("in flight", "c2"))
	check, event := attemptsOf("c1"), attempt("e1", "c1")
	check.Event = &event
	if result, err := client.Check(t.Context(), check); err != nil || result.Answers[0].Value != 1 {
		t.Errorf("got %+v, %v", result, err)
	}
}

func TestOnlyTheHotEntityIsPushedBack(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 1})
		client := f.dial(t, transport.Config{MaxPendingBytes: 4 << 20})
		f.setScript(func(x *exchange) bool { return x.pushBack("hot") })
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		var refusedAtOnce atomic.Int64
		for round := range 40 { // in all, more than the client may hold
			events := []api.Event{attempt(fmt.Sprint("n", round), "neighbour")}
			for i := range 500 {
				events = append(events, attempt(fmt.Sprint("h", round, "-", i), "hot"))
			}
			calls.Add(1)
			client.RecordAsync(ctx, events, func(results []api.Result, _ error) {
				defer calls.Done()
				wantResults(t, results[:2], "saved", "unknown overloaded")
				if ctx.Err() == nil {
					refusedAtOnce.Add(1)
				}
			})
			save(t, client, attempt(fmt.Sprint("quiet", round), "neighbour"))
		}
		cancel()
		calls.Wait()
		if refusedAtOnce.Load() < 30 {
			t.Errorf("only %d of 40 calls were refused before their context ended", refusedAtOnce.Load())
		}
		wantAttempts(t, client, "neighbour", 80)
	})
}

func TestAnUnavailableShardIsBoundedAndBlocksNoOther(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 12})
		client := f.dial(t, transport.Config{MaxPendingBytes: 1 << 20})
		stuck, _ := f.cardShard("c1")
		f.setScript(func(x *exchange) bool { return x.Shard == stuck && x.refuse(wire.Unavailable) })
		var waits []func() []api.Result
		for i := range 5000 {
			waits = append(waits, recordLater(t, client, attempt(fmt.Sprint("e", i), "c1")))
		}
		save(t, client, attempt("free", f.cardWhere(func(s shardmap.ShardID) bool { return s != stuck })))

		f.setScript(nil)
		saved := int64(0)
		for _, wait := range waits {
			if results := wait(); results[0].Status == api.Saved {
				saved++
			} else {
				wantResults(t, results, "unknown overloaded")
			}
		}
		if saved < 1000 || saved > 2500 {
			t.Errorf("%d events waited in half a MiB", saved)
		}
		wantAttempts(t, client, "c1", saved)
	})
}

func TestImportCountsAChunkOnceAndKeepsToItsCutOff(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		chunk := api.Import{Job: "history", Chunk: 1, Before: time.Now().Add(-10 * time.Minute), Events: []api.Event{
			at(attempt("e1", "c1"), -20*time.Minute), attempt("e2", "c1"),
		}}
		f.setScript(func(x *exchange) bool {
			f.script = nil
			return x.refuse(wire.Overloaded)
		})
		results, _ := client.Import(t.Context(), chunk)
		wantResults(t, results, "saved", "rejected too_early")

		f.locked(func() { f.skew = 20 * time.Minute })
		chunk.Before = time.Time{}
		results, _ = f.dial(t, transport.Config{}).Import(t.Context(), chunk)
		wantResults(t, results, "duplicate", "rejected too_early")
		wantAttempts(t, client, "c1", 1)

		chunk.Before = time.Now()
		_, err := client.Import(t.Context(), chunk)
		wantCode(t, err, api.CodeInvalid)
	})
}

func TestImportDoesNotExpireEventsByACatalogClockThatRanAhead(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		f.locked(func() {
			f.jobs["history"] = catalog.Job{Name: "history", Before: time.Now(), Recorded: time.Now().Add(48 * time.Hour)}
		})
		results, _ := client.Import(t.Context(), api.Import{Job: "history", Events: []api.Event{at(attempt("e1", "c1"), -time.Minute)}})
		wantResults(t, results, "saved")
		wantAttempts(t, client, "c1", 1)
	})
}

// A shard takes a chunk once, so it can't take an event that was left out of it the first time.
func TestAnEventCorrectedInAResentChunkIsNotCalledDuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		_, client := startThree(t)
		good, corrected := at(attempt("e1", "c1"), -time.Minute), at(attempt("e2", "c1"), -time.Minute)
		bad := corrected
		bad.Fields = append([]api.Field{api.String("amount", "a lot")}, bad.Fields...)
		for _, want := range []string{"saved", "duplicate"} {
			results, _ := client.Import(t.Context(), api.Import{Job: "history", Events: []api.Event{good, bad}})
			wantResults(t, results, want, "rejected invalid")
		}
		results, _ := client.Import(t.Context(), api.Import{Job: "history", Events: []api.Event{good, corrected}})
		wantResults(t, results, "rejected id_conflict", "rejected id_conflict")
		results, _ = client.Import(t.Context(), api.Import{Job: "history", Chunk: 1, Events: []api.Event{corrected}})
		wantResults(t, results, "saved")
		wantAttempts(t, client, "c1", 2)
	})
}

func TestEraseAndSubmit(t *testing.T) {
	t.Parallel()
	f := startFake(t, fakeOptions{nodes: 3, shards: 12})
	client := f.dial(t, transport.Config{})
	save(t, client, attempt("e1", "c1"), attempt("e2", "c2"))
	if _, err := client.Erase(t.Context(), "card", "c1"); err != nil {
		t.Fatal(err)
	}
	wantAttempts(t, client, "c1", 0)
	asOf, refusal := client.Erase(t.Context(), "card", "C2")
	if wantCode(t, refusal, api.CodeNotFound); asOf.IsZero() {
		t.Error("the erasure of a key that matches nothing has no time")
	}
	_, refusal = client.Erase(t.Context(), "cart", "c1")
	wantCode(t, refusal, api.CodeInvalid)

	shard, _ := f.cardShard("c2")
	if outcomes, err := client.Submit(t.Context(), int(shard), codec.AcceptLoss()); err != nil || len(outcomes) != 1 || !outcomes[0].OK() {
		t.Errorf("got %v, %v", outcomes, err)
	}
	if answer := ask(t, client, "c2"); answer.Complete || answer.Value != 1 {
		t.Errorf("after a loss: %+v", answer)
	}
}
