package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const notesSchema = `
fields: {type: string, outcome: string, amount: int, card_id: string, note: string}
entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
      notes: {sequence: {fields: [note], limit: 1000}, keep: 1h}
`

// isOverloadRefusal is for the checks of a burst, which makes its key hot.
func isOverloadRefusal(err error) bool {
	refusal, ok := errors.AsType[*lately.Error](err)
	return ok && (refusal.Code == lately.CodeOverloaded || refusal.Code == lately.CodeHotKey)
}

// race sends a burst of checks on a card, and returns the answers to each. Half save first, and half after. A check
// has none if a node that is short of CPU has refused it.
func (c *cluster) race(card string, questions func(attempt int) []lately.Question) (answers [burstAttempts][]lately.Answer) {
	var callers sync.WaitGroup
	for i := range answers {
		callers.Go(func() {
			event := payment(fmt.Sprint("race", i), card, 1, time.Now())
			save := []lately.SaveMode{lately.SaveFirst, lately.SaveAfter}[i%2]
			checked, err := c.client.Check(c.t.Context(), lately.Check{Event: &event, Save: save, Read: lately.ReadPrimaryOnly, Questions: questions(i)})
			if err != nil && !isOverloadRefusal(err) {
				c.t.Errorf("attempt %d on %s: %v", i, card, err)
			}
			answers[i] = checked.Answers
		})
	}
	if callers.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
	return answers
}

// expectOrderedBursts runs bursts on new cards until so many were undisturbed, since only those are held to the whole rule.
func (c *cluster) expectOrderedBursts(bursts int, run func(card string) (undisturbed bool)) {
	for tried, judged := 0, 0; judged < bursts; tried++ {
		if tried == 20*bursts {
			c.t.Fatalf("only %d of %d bursts met no silence and no failover", judged, tried)
		}
		if run(fmt.Sprint("c", tried)) {
			judged++
		}
	}
}

// expectOneOrder races checks that ask with and without their events. Each must count exactly those that were answered before it,
// with no flag. If the burst was disturbed, it demands only that no limit could have let more attempts through, and returns false.
func (c *cluster) expectOneOrder(card string, earlier int64, more ...lately.Question) (undisturbed bool) {
	with, without := attemptsOn(card), attemptsOn(card)
	without.ExcludeEvent = true
	epoch, silences := ask(c.t, c.client, with).Served.Epoch, c.client.Stats().Silences
	answers := c.race(card, func(int) []lately.Question { return append([]lately.Question{with, without}, more...) })
	// A busy machine can make a primary fall silent, or lose its shard. A check that is then sent again may find its event saved, and be
	// flagged. Or it counts later attempts that have counted it too.
	mayBeResent := c.client.Stats().Silences > silences ||
		slices.ContainsFunc(answers[:], func(a []lately.Answer) bool { return a != nil && a[0].Served.Epoch > epoch })
	var seen []int64
	for _, a := range answers {
		isFlagged := slices.ContainsFunc(a, func(a lately.Answer) bool { return !a.Complete || a.Served.MayMissConcurrent })
		if a == nil || isFlagged && mayBeResent {
			continue
		}
		if a[0].Value != a[1].Value+1 || isFlagged {
			c.t.Fatalf("%s has %+v with the event, and %+v without it", card, a[0], a[1])
		}
		seen = append(seen, a[1].Value-earlier)
	}
	if len(seen) == 0 && !mayBeResent {
		c.t.Fatalf("every attempt on %s was refused", card)
	}
	slices.Sort(seen)
	for k, count := range seen {
		isOutOfOrder := count > int64(k+burstAttempts-len(seen)) || k > 0 && count == seen[k-1]
		if count < int64(k) || count >= burstAttempts || isOutOfOrder && !mayBeResent {
			c.t.Fatalf("the attempts on %s saw %v of one another", card, seen)
		}
	}
	return !mayBeResent
}

func TestABurstThatMixesBothWaysOfSavingHasOneOrder(t *testing.T) {
	c := start(t, dev.Options{Schema: []byte(notesSchema), Shards: 3})
	must(t, c.WaitAtRest(t.Context()))
	c.expectOrderedBursts(200, func(card string) bool { return c.expectOneOrder(card, 0) })
}

// A check that saves first and excludes nothing is answered after its commit, and one that saves after before its admission.
// A large answer leaves the first one time to come in between the other's answer and its event.
func TestOfTwoChecksThatSaveInDifferentWaysOneCountsTheOther(t *testing.T) {
	c := start(t, dev.Options{Schema: []byte(notesSchema), Shards: 1})
	must(t, c.WaitAtRest(t.Context()))
	saved, judged := c.recordLongNotes("c"), 0
	questions := []lately.Question{attemptsOn("c"), {Entity: "card", Key: "c", Object: "notes", ExcludeEvent: true}}
	for round := range 300 {
		var events [2]lately.Event
		var counts [2]int64 // 0 if a node that is short of CPU has refused or flagged the check
		var both sync.WaitGroup
		for i, check := range []lately.Check{{Save: lately.SaveAfter, Questions: questions}, {Save: lately.SaveFirst, Questions: questions[:1]}} {
			events[i] = payment(fmt.Sprint(round, "-", i), "c", 1, time.Now())
			check.Event, check.Read = &events[i], lately.ReadPrimaryOnly
			both.Add(1)
			c.client.CheckAsync(t.Context(), check, func(checked lately.CheckResult, err error) {
				defer both.Done()
				if err == nil && !checked.Answers[0].Served.MayMissConcurrent {
					counts[i] = checked.Answers[0].Value
				}
			})
			for sent := time.Now(); time.Since(sent) < time.Duration(round)*time.Microsecond; { // finer than a sleep
				runtime.Gosched()
			}
		}
		both.Wait()
		if saved += 2; min(counts[0], counts[1]) == 0 {
			_, err := c.client.Record(t.Context(), events[:]...)
			must(t, err)
		} else if judged++; max(counts[0], counts[1]) != saved {
			t.Fatalf("in round %d the checks counted %v of %d attempts", round, counts, saved)
		}
	}
	if judged == 0 {
		t.Fatal("every round was refused or flagged")
	}
}

// recordLongNotes gives a card enough notes for a large answer, and returns their number.
func (c *cluster) recordLongNotes(card string) int64 {
	events := make([]lately.Event, 500)
	for i := range events {
		events[i] = payment(fmt.Sprint(i), card, 1, time.Now())
		events[i].Fields = append(events[i].Fields, lately.String("note", fmt.Sprint(i, strings.Repeat("x", 1000))))
	}
	c.record(events...)
	return int64(len(events))
}

func TestRacingChecksWithLargeAnswersLeaveTheirEventsOut(t *testing.T) {
	c := start(t, dev.Options{Schema: []byte(notesSchema), Shards: 3})
	must(t, c.WaitAtRest(t.Context()))
	c.expectOrderedBursts(5, func(card string) bool {
		return c.expectOneOrder(card, c.recordLongNotes(card), lately.Question{Entity: "card", Key: card, Object: "notes", ExcludeEvent: true})
	})
}

func TestChecksThatSaveFirstAndExcludeNothingHaveOneValueAtOnePosition(t *testing.T) {
	c := start(t, dev.Options{Schema: []byte(notesSchema), Shards: 3})
	for burst := range 20 {
		card, atPosition := fmt.Sprint("c", burst), map[uint64]int64{}
		answers := c.race(card, func(attempt int) []lately.Question {
			question := attemptsOn(card)
			question.ExcludeEvent = attempt%4 != 0
			return []lately.Question{question}
		})
		for attempt := 0; attempt < len(answers); attempt += 4 {
			if answers[attempt] == nil {
				continue
			}
			a := answers[attempt][0]
			if value, known := atPosition[a.Served.Position]; known && value != a.Value {
				t.Fatalf("%s has both %d and %d attempts at position %d", card, value, a.Value, a.Served.Position)
			}
			atPosition[a.Served.Position] = a.Value
		}
	}
}

// deafConn loses what it receives while deaf is set.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

// The primary saves the event and its replies are lost, so another copy answers.
func TestAValueThatCannotLeaveOutItsOwnFirstTryIsIncomplete(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 1, Schema: []byte(strings.Replace(burstSchema, "key: card_id", "key: card_id\n    seen: {keep: 1h}", 1))})
	must(t, c.WaitAtRest(t.Context()))
	primary, deaf := c.Addrs()[c.primaryOf("c")], new(atomic.Bool)
	client, err := lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err == nil && addr == primary {
			conn = deafConn{conn, deaf}
		}
		return conn, err
	}})
	must(t, err)
	defer client.Close()
	ask(t, client, attemptsOn("c"))
	deaf.Store(true)
	defer deaf.Store(false)

	event, without := payment("first", "c", 1, time.Now()), attemptsOn("c")
	without.ExcludeEvent = true
	seen := lately.Question{Entity: "card", Key: "c", Seen: lately.SeenLast, ExcludeEvent: true}
	checked, err := client.Check(t.Context(), lately.Check{Event: &event, Save: lately.SaveAfter, Questions: []lately.Question{without, seen}})
	must(t, err)
	if got := checked.Answers[0]; got.Complete != (got.Value == 0) || got.Value > 1 {
		t.Errorf("before its first payment, the card has %+v", got)
	}
	if got := checked.Answers[1]; got.Complete != got.Time.IsZero() {
		t.Errorf("before its first payment, the card was last seen at %+v", got)
	}
}

func TestABurstThatExcludesItsEventsIsStoppedOrFlaggedAcrossReleases(t *testing.T) {
	last, present := released(t, devtest.LastRelease), devtest.Binary(t)
	for name, gateway := range map[string]string{
		"an old client": start(t, dev.Options{Shards: 3}).using(last).gateway(),
		"old nodes":     startReleased(t, last, dev.Options{Shards: 3}).using(present).gateway(),
	} {
		for _, save := range []string{"after", "first"} {
			var (
				outcome burstOutcome
				mu      sync.Mutex
				callers sync.WaitGroup
			)
			question := object{"entity": "card", "key": save, "object": "attempts", "window": "1h"}
			must(t, post(t.Context(), gateway, "/v1/check", object{"questions": []object{question}}, new(object)))
			question["exclude_event"] = true
			for i := range burstAttempts {
				callers.Go(func() {
					var reply struct {
						Answers [1]struct {
							Value    int64
							Complete bool
							Served   object
						}
					}
					event := object{"id": fmt.Sprint(i), "time": time.Now().UnixMilli(), "type": "payment", "card_id": save}
					if err := post(t.Context(), gateway, "/v1/check", object{"save": save, "event": event, "questions": []object{question}}, &reply); err != nil {
						t.Errorf("with %s, saving %s: %v", name, save, err)
					}
					mu.Lock()
					defer mu.Unlock()
					if a := reply.Answers[0]; a.Complete && a.Served["may_miss_concurrent"] == nil {
						outcome.seen = append(outcome.seen, a.Value+1)
					}
				})
			}
			callers.Wait()
			t.Logf("with %s, saving %s: %d answers have no flag", name, save, len(outcome.seen))
			if outcome.passesALimit() || slices.Contains(outcome.seen, burstAttempts+1) {
				t.Errorf("with %s, saving %s: the attempts saw %v", name, save, outcome.seen)
			}
		}
	}
}
