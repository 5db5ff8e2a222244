package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A burst is so many racing attempts on one card, against a rule that allows burstLimit.
const burstAttempts, burstLimit = 50, 10

const burstSchema = `
fields: {type: string, outcome: string, amount: int, card_id: string, device_id: string}
entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
  device:
    key: device_id
    objects:
      cards: {distinct: {of: card_id}, keep: 1h, bucket: 1s}
checks:
  including:
    attempts: {ask: card.attempts, window: 1h}
  excluding:
    attempts: {ask: card.attempts, window: 1h, exclude_event: true}
    known:    {ask: device.cards, window: 1h, member: card_id, exclude_event: true}
    cards:    {ask: device.cards, window: 1h}
  unrelated:
    attempts: {ask: card.attempts, window: 1m}
`

// burstRule is one way to ask whether an attempt is within the limit.
type burstRule struct {
	check string
	save  lately.SaveMode
}

var burstRules = []burstRule{{"including", lately.SaveAfter}, {"excluding", lately.SaveAfter}, {"including", lately.SaveFirst}, {"excluding", lately.SaveFirst}}

func (r burstRule) String() string {
	return r.check + map[lately.SaveMode]string{lately.SaveAfter: "-after", lately.SaveFirst: "-first"}[r.save]
}

func (r burstRule) attempt(t *testing.T, client *lately.Client, id, card string) (lately.CheckResult, error) {
	event := payment(id, card, 1, time.Now())
	event.Fields = append(event.Fields, lately.String("device_id", "device of "+card))
	return client.Check(t.Context(), lately.Check{Name: r.check, Event: &event, Save: r.save})
}

// burstOutcome has the counts that the attempts saw, with their own. Answers with may_miss_concurrent are only counted.
type burstOutcome struct {
	seen    []int64
	flagged int
}

// passesALimit reports whether, for any limit, more attempts than that saw a count within it.
func (o burstOutcome) passesALimit() bool {
	slices.Sort(o.seen)
	for k, count := range o.seen {
		if count <= int64(k) {
			return true
		}
	}
	return false
}

// isExact reports whether the attempts saw each count from 1 to their number.
func (o burstOutcome) isExact() bool {
	return len(o.seen) == burstAttempts && !o.passesALimit() && slices.Max(o.seen) == burstAttempts && len(slices.Compact(slices.Clone(o.seen))) == burstAttempts
}

// burst sends the attempts in two waves. between runs once the first has its answers, when its events are likely still pending.
func (r burstRule) burst(t *testing.T, client *lately.Client, card string, between func()) (outcome burstOutcome) {
	var mu sync.Mutex
	wave := func(from, to int, gap time.Duration) {
		var callers sync.WaitGroup
		for i := from; i < to; i++ {
			callers.Go(func() {
				checked, err := r.attempt(t, client, fmt.Sprint(card, "-", i), card)
				if err != nil {
					t.Errorf("%v: %v", r, err)
					return
				}
				mu.Lock()
				defer mu.Unlock()
				answer := checked.Answers[0]
				if r.check == "excluding" {
					answer.Value++
				}
				if answer.Served.MayMissConcurrent {
					outcome.flagged++
				} else {
					outcome.seen = append(outcome.seen, answer.Value)
				}
			})
			time.Sleep(gap)
		}
		callers.Wait()
	}
	wave(0, burstLimit, 0)
	between()
	wave(burstLimit, burstAttempts, time.Millisecond)
	return outcome
}

func startForBursts(t *testing.T) *cluster {
	return start(t, dev.Options{Schema: []byte(burstSchema), Shards: 3})
}

func (c *cluster) changeUnrelatedCheck(n int) {
	c.lately("schema", "apply", writeFile(c.t, "schema.yaml", strings.Replace(burstSchema, "window: 1m", fmt.Sprintf("window: %dm", n+2), 1)))
}

func TestABurstIsStoppedWhateverTheOptions(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	for _, rule := range burstRules {
		var approved atomic.Int64
		var callers sync.WaitGroup
		for i := range burstAttempts {
			callers.Go(func() {
				checked, err := rule.attempt(t, c.client, fmt.Sprint(i), rule.String())
				if err != nil || !checked.Answers[0].Complete {
					t.Errorf("%v: %+v, %v", rule, checked, err)
				} else if n := checked.Answers[0].Value; n < burstLimit || n == burstLimit && rule.check == "including" {
					approved.Add(1)
				}
			})
		}
		callers.Wait()
		// A check that includes its event may also see those that come just after it.
		if n := approved.Load(); n > burstLimit || n < burstLimit && rule.check == "excluding" {
			t.Errorf("%v: %d attempts were approved", rule, n)
		}
	}
}

// keepBursting runs bursts under every rule until the fault has returned, and returns how many answers were flagged.
func (c *cluster) keepBursting(name string, fault func()) (flagged int64) {
	var (
		over   atomic.Bool
		total  atomic.Int64
		bursts sync.WaitGroup
	)
	for n := range 4 * len(burstRules) {
		bursts.Go(func() {
			rule := burstRules[n%len(burstRules)]
			for round := 0; round == 0 || !over.Load(); round++ {
				card := fmt.Sprint(name, "-", n, "-", round)
				outcome := rule.burst(c.t, c.client, card, func() {})
				if outcome.passesALimit() {
					c.t.Errorf("%v: the attempts on %s saw %v", rule, card, outcome.seen)
				}
				total.Add(int64(outcome.flagged))
			}
		})
	}
	time.Sleep(20 * time.Millisecond) // so that the fault finds them in their second waves
	defer func() {
		over.Store(true)
		bursts.Wait()
		flagged = total.Load()
	}()
	fault()
	return 0
}

func TestABurstIsStoppedThroughAPlannedStop(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	for node := range 3 {
		flagged := c.keepBursting(fmt.Sprint("stop", node), func() {
			must(t, c.Signal(node, syscall.SIGTERM))
			must(t, c.awaitExit(node))
			c.restart(node)
		})
		t.Logf("while node %d stopped and started, %d answers were flagged", node, flagged)
	}
}

func TestABurstIsStoppedThroughAChangeOfTheSchema(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	c.keepBursting("change", func() {
		for n := range 10 {
			c.changeUnrelatedCheck(n)
		}
	})
}

func TestACheckExcludesItsEventThroughAChangeOfTheSchema(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	var (
		over    atomic.Bool
		callers sync.WaitGroup
	)
	defer callers.Wait()
	defer over.Store(true)
	for caller := range 16 {
		callers.Go(func() {
			rule := burstRule{"excluding", []lately.SaveMode{lately.SaveAfter, lately.SaveFirst}[caller%2]}
			epochs := map[int]uint64{} // of each shard's last answer
			for n := 0; !over.Load(); n++ {
				card := fmt.Sprint(caller, "-", n)
				checked, err := rule.attempt(t, c.client, card, card)
				if err != nil {
					t.Errorf("%v: %v", rule, err)
					return
				}
				for i, want := range []int64{0, 0, 1} {
					got := checked.Answers[i]
					// A busy machine can cause a failover, and the new primary can't leave out an event that the old one has saved.
					isExcused := got.Served.Epoch > max(epochs[got.Served.Shard], 1) && got.Reason == codec.GapOwnEvent.Reason() && got.Value <= want+1
					if (got.Value != want || !got.Complete) && !isExcused {
						t.Errorf("%v: %s of a new card is %d (%s), want %d", rule, checked.Names[i], got.Value, got.Reason, want)
					}
				}
				for _, got := range checked.Answers {
					epochs[got.Served.Shard] = got.Served.Epoch
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	for n := range 10 {
		c.changeUnrelatedCheck(n)
	}
}

func TestAnswersThatMayMissABurstSaySo(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	rule := burstRules[0]
	victim := c.primaryOf("c")
	outcome := rule.burst(t, c.client, "c", func() { must(t, c.Kill(victim)) })
	// The election may end before the second wave begins. Then no answer needs a flag, and each must be exact.
	if outcome.passesALimit() || outcome.flagged == 0 && !outcome.isExact() {
		t.Errorf("through a crash, the attempts saw %v, and %d answers were flagged", outcome.seen, outcome.flagged)
	}

	survivor, probes := c.Addrs()[c.primaryOf("c")], 0
	eventually(t, "the new primary to stop flagging its answers", replicaset.MayMissFor+waitTimeout, func() bool {
		probes++
		var reply struct {
			Values  struct{ Attempts int }
			MayMiss bool `json:"may_miss_concurrent"`
		}
		event := object{"id": fmt.Sprint("probe", probes), "time": time.Now().UnixMilli(), "card_id": "c"}
		must(t, post(t.Context(), survivor, "/v1/checks/including", object{"save": "after", "event": event}, &reply))
		if !reply.MayMiss && reply.Values.Attempts != burstAttempts+probes {
			t.Errorf("an answer without the flag has %d of %d attempts", reply.Values.Attempts, burstAttempts+probes)
		}
		return !reply.MayMiss
	})
}

// The sender's clock is a little over a minute ahead, so a primary counts its events and then rejects them.
func TestABurstThatIsJustTooEarlyIsFlagged(t *testing.T) {
	t.Parallel()
	c := startForBursts(t)
	for _, rule := range burstRules[:2] {
		card, answered, approved, givenUp := rule.String(), 0, 0, 0
		for i := range burstAttempts {
			event := payment(fmt.Sprint(card, i), card, 1, time.Now().Add(time.Minute+800*time.Millisecond))
			event.Fields = append(event.Fields, lately.String("device_id", "device of "+card))
			result := make(chan lately.Result, 1)
			checked, err := c.client.Check(t.Context(), lately.Check{Name: rule.check, Event: &event, Save: rule.save, OnResult: func(r lately.Result) { result <- r }})
			if err != nil { // the rejection came first
				continue
			}
			answered++
			if final := <-result; final.Status == lately.Rejected && len(final.SavedFor) == 0 {
				givenUp++
			}
			answer := checked.Answers[0]
			if rule.check == "excluding" {
				answer.Value++
			}
			if answer.Complete && !answer.Served.MayMissConcurrent && answer.Value <= burstLimit {
				approved++
			}
		}
		if answered == 0 || approved > burstLimit {
			t.Errorf("%v: %d attempts were answered, and %d approved with no flag", rule, answered, approved)
		}
		if givenUp > 0 {
			eventually(t, "the card to be incomplete", waitTimeout, func() bool { return !ask(t, c.client, attemptsOn(card)).Complete })
		}
	}
}
