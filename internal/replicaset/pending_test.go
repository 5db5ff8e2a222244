package replicaset

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	cardSchema = `
fields: {card: string, note: string}
entities:
  card:
    key: card
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
      notes: {sequence: {fields: [note], limit: 1}, keep: 1h}
`
	noon = 1_800_000_000_000
)

// primary is the read path and the gatherer of a node that leads one shard.
type primary struct {
	*testing.T
	readPath *ReadPath
	gatherer *flow.Gatherer[int]
	view     *View
	codec    *codec.Codec
	applier  engine.Applier
	now      replica.Instant
	events   int
}

func newPrimary(t *testing.T) *primary {
	p := &primary{T: t, readPath: NewReadPath(1), now: time.Second}
	p.gatherer = flow.NewGatherer[int](1, p.readPath)
	p.view = &View{Machine: &store.Machine{Shard: engine.NewShard(engine.NewPool(), [16]byte{}, 0, 1)}}
	t.Cleanup(p.view.Machine.Shard.Close)
	p.view.Leads, p.view.Epoch, p.view.LeaseUntil = true, 1, flow.Never
	p.view.Rules = codec.NewestRules
	p.apply(codec.AppendCommand(nil, codec.SetRules(codec.NewestRules)))
	p.setSchema(1)
	p.readPath.views[0].Store(p.view)
	p.readPath.skew.Store(Time{WallMs: p.WallMs(), Mono: p.now}.skew())
	return p
}

func (p *primary) Now() Time             { return Time{Mono: p.now, WallMs: p.WallMs()} }
func (p *primary) WallMs() int64         { return noon + p.now.Milliseconds() }
func (p *primary) Mono() replica.Instant { return p.now }

func (p *primary) setSchema(version uint32) {
	s, err := schema.Parse([]byte(cardSchema))
	if err != nil {
		p.Fatal(err)
	}
	s.Version = version
	p.codec = codec.New(s, [16]byte{}, 1)
	p.view.SchemaVersion, p.view.LoggedSchema, p.view.OldestSchema = version, version, version
	p.apply(codec.AppendCommand(nil, codec.SetSchema(s)))
}

func (p *primary) apply(data []byte) {
	shard := p.view.Machine.Shard
	p.applier.Apply([]engine.Job{{Shard: shard, Index: shard.Index() + 1, Stamp: p.WallMs(), Data: data}})
}

func (p *primary) newEvent(card, note string) []codec.Update {
	p.events++
	event := api.Event{ID: fmt.Sprint(p.events), Time: time.UnixMilli(p.WallMs()), Fields: []api.Field{api.String("card", card), api.String("note", note)}}
	updates, _, _, err := p.codec.NewEncoder().Append(nil, nil, &event)
	if err != nil {
		p.Fatal(err)
	}
	return updates
}

func (p *primary) commandOf(event []codec.Update) []byte {
	var builder codec.Builder
	builder.ResetLive(p.codec)
	builder.Add(event[0].Data)
	return builder.AppendTo(nil)
}

// take admits an event, and returns its entry.
func (p *primary) take(event []codec.Update) *flow.Entry[int] {
	if !p.gatherer.Admit(p.now, flow.Write[int]{Command: p.commandOf(event)}) {
		p.Fatal("a write was refused")
	}
	return p.gatherer.Seal(p.now, flow.FullRound, nil)[0]
}

func (p *primary) commit(entry *flow.Entry[int]) {
	p.apply(entry.Data)
	p.gatherer.Finish(p.now, entry, true)
}

// eventAhead returns an event whose time is so far from the node's.
func (p *primary) eventAhead(card string, ahead time.Duration) []codec.Update {
	defer func(now replica.Instant) { p.now = now }(p.now)
	p.now += ahead
	return p.newEvent(card, "")
}

type admitter func() bool

func (a admitter) Admit(bool) bool { return a() }

// run returns a card's attempts with the event. They are followed by + if they are incomplete, by ? if they may miss concurrent
// attempts, and by ! if the event is taken.
func (p *primary) run(check Check, card string, event []codec.Update) string {
	var plan codec.Plan
	p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}})
	p.codec.SaveAfter(&plan, event)
	query, answers := &plan.Queries[0], make([]api.Answer, 1)
	check.Query = *codec.ParseQuery(query.Data)
	next, reply := p.readPath.Answer(nil, &check, p), &check.Reply
	clear(query.Data) // a node reuses its buffer
	if next == Hold {
		return "held"
	}
	if reply.Status != wire.OK || query.Decode(reply.Body, answers) != nil {
		p.Fatalf("the check got %+v", reply)
	}
	marks := map[bool]string{false: "+"}[answers[0].Complete] + map[bool]string{true: "?"}[reply.MayMissConcurrent] +
		map[bool]string{true: "!"}[query.Verdict.Taken()]
	return fmt.Sprint(answers[0].Value, marks)
}

func (p *primary) expectOf(check Check, card string, event []codec.Update, want ...any) {
	p.Helper()
	if got := p.run(check, card, event); got != fmt.Sprint(want...) {
		p.Fatalf("at %v, %s has %s attempts, want %v", p.now, card, got, fmt.Sprint(want...))
	}
}

// expect runs a check whose event the node doesn't admit.
func (p *primary) expect(card string, event []codec.Update, want ...any) {
	p.Helper()
	p.expectOf(Check{}, card, event, want...)
}

// admit runs a check whose event the node admits, and returns that event's entry.
func (p *primary) admit(card string, event []codec.Update, want ...any) (entry *flow.Entry[int]) {
	p.Helper()
	p.expectOf(Check{MayWait: true, Event: admitter(func() bool { entry = p.take(event); return true })}, card, event, want...)
	return entry
}

// wait does what the host does while time passes.
func (p *primary) wait(span time.Duration) {
	for end := p.now + span; p.now < end; {
		p.now += sweepInterval
		(&Host{readPath: p.readPath, now: Time{Mono: p.now, WallMs: p.WallMs()}}).sweepPending()
	}
}

func (p *primary) expectNoHints() {
	p.Helper()
	if used := p.readPath.hintBudget.used.Load(); used != 0 {
		p.Errorf("%d bytes of hints are left", used)
	}
}

func TestNoChecksEventIsAdmittedBetweenAnotherChecksAnswerAndEvent(t *testing.T) {
	p := newPrimary(t)
	admitted := make(chan string, 2)
	p.expectOf(Check{Event: admitter(func() bool {
		go p.readPath.BetweenChecks(0, func() { admitted <- "other" })
		time.Sleep(20 * time.Millisecond)
		admitted <- "own"
		return true
	})}, "c", p.newEvent("c", ""), "1!")
	if order := <-admitted + ", " + <-admitted; order != "own, other" {
		t.Errorf("the events were admitted in the order %s", order)
	}
}

func TestRefusedEventsCountAndFlagTheirEntityForAsLongAsTheirSendersTry(t *testing.T) {
	p := newPrimary(t)
	for n := 1; n <= 140; n++ {
		p.expect("c", p.newEvent("c", ""), n, "?")
		p.now += 250 * time.Millisecond
	}
	p.commit(p.admit("c", p.newEvent("c", ""), "141?!"))
	p.commit(p.admit("other", p.newEvent("other", ""), "1!"))
	p.wait(HintLasts)
	p.expect("c", nil, "1!")
	p.expectNoHints()
}

func TestAHintLeavesOnceItsEventIsAdmitted(t *testing.T) {
	p := newPrimary(t)
	var events [][]codec.Update
	for n := 1; n <= 3*busyUpdates; n++ {
		events = append(events, p.newEvent("c", ""))
		p.expect("c", events[n-1], n, "?")
	}
	for i, event := range events {
		marks := map[bool]string{true: "!", false: "?!"}[i == len(events)-1]
		p.commit(p.admit("c", event, len(events), marks))
		p.expect("c", event, len(events), marks)
	}
	p.expectNoHints()
}

func TestAnEventNearTheLimitsOfLatenessIsNotCalledTaken(t *testing.T) {
	p := newPrimary(t)
	for ms, want := range map[int]string{
		-300_800: "1?", -299_500: "1?", -298_500: "1", -290_000: "1", -269_000: "1!", 0: "1!", 57_000: "1!", 58_500: "1", 59_500: "1?", 60_800: "1?",
	} {
		p.admit(fmt.Sprint(ms), p.eventAhead(fmt.Sprint(ms), time.Duration(ms)*time.Millisecond), want)
	}
	saved := p.eventAhead("c", -299_500*time.Millisecond)
	p.commit(p.take(saved))
	p.admit("c", saved, "1!")
}

// Each check's first try finds that its answer is large, and they are then answered in the other order.
func TestACheckWithALargeAnswerAdmitsItsEventOnlyOnceItHasLeftItOut(t *testing.T) {
	for _, earlier := range []int{1, 1 + busyUpdates, 1000} {
		p := newPrimary(t)
		p.now += time.Second // so that this stays the newest item
		newest := p.newEvent("c", strings.Repeat("x", 1000))
		p.now -= time.Second
		p.commit(p.take(newest))
		for n := 2; n <= earlier; n++ {
			p.admit("c", p.newEvent("c", ""), n, "!")
		}
		excluding := func(event []codec.Update, room int) int {
			questions := slices.Repeat([]api.Question{{Entity: "card", Key: "c", Object: "notes", Window: time.Hour, ExcludeEvent: true}}, 100)
			questions[0].Object = "attempts"
			var plan codec.Plan
			p.codec.Plan(&plan, questions)
			p.codec.SaveAfter(&plan, event)
			check := Check{Query: *codec.ParseQuery(plan.Queries[0].Data), Room: room, Event: admitter(func() bool { p.commit(p.take(event)); return true })}
			next, reply := p.readPath.Answer(nil, &check, p), &check.Reply
			answers := make([]api.Answer, len(questions))
			if next == Large {
				return -1
			}
			if plan.Queries[0].Decode(reply.Body, answers) != nil || !answers[0].Complete || reply.MayMissConcurrent {
				t.Fatalf("with room for %d bytes, the check got %v and %+v", room, reply.Status, answers[0])
			}
			return int(answers[0].Value)
		}
		first, second := p.newEvent("c", ""), p.newEvent("c", "")
		got := []int{excluding(second, 0), excluding(first, 0), excluding(second, SmallAnswerBytes), excluding(first, 1<<20), excluding(second, 1<<20)}
		if !slices.Equal(got, []int{-1, -1, -1, earlier, earlier + 1}) {
			t.Errorf("after %d attempts, the tries saw %v", earlier, got)
		}
	}
}

func TestACheckThatSavesFirstCountsNoHint(t *testing.T) {
	for _, admitted := range []int{1, 2 * busyUpdates} {
		p := newPrimary(t)
		for n := 1; n <= admitted; n++ {
			p.admit("c", p.newEvent("c", ""), n, "!")
		}
		refuses := Check{SavesFirst: true, Event: admitter(func() bool { return false })}
		p.expectOf(refuses, "c", p.newEvent("c", ""), admitted+1)
		hinted := p.newEvent("c", "")
		p.expect("c", hinted, admitted+1, "?")
		p.expectOf(refuses, "c", p.newEvent("c", ""), admitted+1, "?")
		p.apply(codec.AppendCommand(nil, p.commandOf(hinted)))
		p.expectOf(refuses, "c", p.newEvent("c", ""), admitted+2)
	}
}

func TestTheEventsOfAFailedEntryBecomeHints(t *testing.T) {
	p := newPrimary(t)
	for n := 1; n <= 2*busyUpdates; n++ {
		entry := p.admit("c", p.newEvent("c", ""), n, map[bool]string{true: "!", false: "?!"}[n == 1])
		p.gatherer.Finish(p.now, entry, false)
		for i := range 3 { // these reuse the buffers
			p.commit(p.admit("other", p.newEvent("other", ""), 3*n+i-2, "!"))
		}
	}
}

func TestAnUpdateIsPendingUntilItsOwnEntryIsFinished(t *testing.T) {
	p := newPrimary(t)
	p.take(p.newEvent("c", ""))
	p.gatherer.Finish(p.now, p.take(p.newEvent("other", "")), false)
	p.expect("c", nil, "1!")
	p.expect("other", nil, "1?!")
}

func TestAnEntityWhoseHintsWereDroppedStaysFlagged(t *testing.T) {
	p := newPrimary(t)
	p.expect("dropped", p.newEvent("dropped", ""), "1?")
	long := strings.Repeat("x", 1000)
	for n := range maxHintBytes / len(long) {
		card := fmt.Sprint("flood", n)
		p.run(Check{}, card, p.newEvent(card, long))
	}
	if used := p.readPath.hintBudget.used.Load(); used > maxHintBytes {
		t.Errorf("hints use %d bytes", used)
	}
	p.expect("untouched", nil, "0!")
	p.wait(HintLasts - time.Second)
	p.expect("dropped", nil, "0?!")
	p.wait(2 * HintLasts)
	p.expect("dropped", nil, "0!")
}

func TestACheckThatIsHeldUpDelaysNoWrite(t *testing.T) {
	p := newPrimary(t)
	event := p.newEvent("c", "")
	p.expectOf(Check{Event: admitter(func() bool {
		// Each of these would wait for this very goroutine, if it needed the list's lock.
		p.commit(p.take(event))
		p.wait(time.Second)
		return true
	})}, "c", event, "1!")
	p.expect("c", nil, "1!")
}

func TestACheckWaitsWhileItsPrimaryAdmitsNothing(t *testing.T) {
	for name, begin := range map[string]func(*primary){
		"a handover":             func(p *primary) { p.view.Successor = 2 },
		"a change to its schema": func(p *primary) { p.view.SchemaVersion-- },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPrimary(t)
			begin(p)
			event := p.newEvent("c", "")
			p.admit("c", event, "held")
			p.expectOf(Check{Event: admitter(func() bool { return !p.view.pausesAdmission(p.view.LoggedSchema) })}, "c", event, "1?")
		})
	}
}

func TestACheckOfTheSchemaThatIsBeingReplacedIsRefusedAtOnce(t *testing.T) {
	for _, mayWait := range []bool{true, false} {
		p := newPrimary(t)
		p.view.LoggedSchema++
		p.view.OldestSchema++
		var plan codec.Plan
		p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour}})
		p.codec.SaveAfter(&plan, p.newEvent("c", ""))
		check := Check{Query: *codec.ParseQuery(plan.Queries[0].Data), MayWait: mayWait, Event: admitter(func() bool { return false })}
		if next, reply := p.readPath.Answer(nil, &check, p), &check.Reply; next != Reply || reply.Status != wire.WrongSchema {
			t.Errorf("a check that may wait (%t) got %v, and is to do %v", mayWait, reply.Status, next)
		}
		p.expectNoHints()
	}
}

func TestACheckWaitsIfAHandoverBeginsBetweenItsAnswerAndItsEvent(t *testing.T) {
	p := newPrimary(t)
	p.expectOf(Check{MayWait: true, Event: admitter(func() bool { p.view.Successor = 2; return false })}, "c", p.newEvent("c", ""), "held")
	p.expectNoHints()
}

// handOver returns how long the primary tells its successor to flag answers.
func (p *primary) handOver() time.Duration {
	list := &p.readPath.pending[0]
	(&Host{readPath: p.readPath, now: Time{Mono: p.now, WallMs: p.WallMs()}}).sweepPending()
	return max(list.flagsUntil()-p.now, 0)
}

func TestAHandoverWaitsForNoCheckAndPassesOnItsFlags(t *testing.T) {
	p := newPrimary(t)
	besideACheck := func(want time.Duration) {
		t.Helper()
		p.readPath.pending[0].mu.Lock()
		defer p.readPath.pending[0].unlock()
		if got := p.handOver(); got != want {
			t.Errorf("the successor is to flag for %v, want %v", got, want)
		}
	}
	besideACheck(0)
	refused := p.newEvent("c", "")
	p.expect("c", refused, "1?")
	p.wait(time.Second)
	besideACheck(HintLasts - time.Second)
	p.commit(p.take(refused))
	if got := p.handOver(); got != 0 {
		t.Errorf("once the event is saved, the successor is to flag for %v", got)
	}
}

func TestAnImportIsNotPendingThoughItSharesAnEntry(t *testing.T) {
	p := newPrimary(t)
	var chunk, live codec.Builder
	chunk.ResetImport(p.codec, codec.ChunkHeader{})
	chunk.Add(p.newEvent("c", "")[0].Data)
	live.ResetLive(p.codec)
	live.Add(p.newEvent("c", "")[0].Data)
	p.readPath.Taken(p.now, 0, 1, codec.AppendCommand(codec.AppendCommand(nil, chunk.AppendTo(nil)), live.AppendTo(nil)))
	p.expect("c", nil, "1!")
}

func TestARefusedEventThatBecomesTooLateStillFlagsItsEntity(t *testing.T) {
	for _, attempts := range []int{1, 2 * busyUpdates} {
		p := newPrimary(t)
		for i := range attempts {
			p.expect("c", p.eventAhead("c", -295*time.Second), i+1, "?")
		}
		p.wait(8 * time.Second)
		p.admit("c", p.newEvent("c", ""), "1?!")

		// No check has counted an event that was late when it came.
		p.take(p.eventAhead("other", -310*time.Second))
		p.admit("other", p.newEvent("other", ""), "1!")
	}
}

func TestAFailedEntrysEventThatIsNearlyTooLateFlagsItsEntity(t *testing.T) {
	for failsAfter, want := range map[time.Duration]string{0: "2?!", 4 * time.Second: "1?!"} {
		p := newPrimary(t)
		entry := p.admit("c", p.eventAhead("c", -299_500*time.Millisecond), "1?")
		p.wait(failsAfter)
		p.gatherer.Finish(p.now, entry, false)
		p.admit("c", p.newEvent("c", ""), want)
	}
}

func TestAFailedEntrysEventThatIsNearlyTooEarlyFlagsItsEntityUntilItIsSaved(t *testing.T) {
	for _, ahead := range []time.Duration{59_500 * time.Millisecond, 61 * time.Second} {
		p := newPrimary(t)
		event := p.eventAhead("c", ahead)
		p.gatherer.Finish(p.now, p.admit("c", event, "1?"), false)
		p.commit(p.admit("c", p.newEvent("c", ""), "2?!"))
		p.wait(4 * time.Second)
		p.commit(p.take(event))
		p.admit("c", p.newEvent("c", ""), "3!")
		p.expectNoHints()
	}
}

// An early event would count once it is on time, though its check has called it rejected.
func TestEventsThatAreOutOfTimeBecomeNoHints(t *testing.T) {
	for _, ahead := range []time.Duration{64 * time.Second, -310 * time.Second} {
		p := newPrimary(t)
		p.expect("c", p.eventAhead("c", ahead), 0)
		p.gatherer.Finish(p.now, p.take(p.eventAhead("c", ahead)), false)
		p.admit("c", p.newEvent("c", ""), "1!")
		p.wait(5 * time.Second)
		p.admit("c", p.newEvent("c", ""), "2!")
	}
}

// The event's entry is stamped in time, and its commit is slow.
func TestAnAdmittedEventThatBecomesTooLateFlagsItsEntity(t *testing.T) {
	p := newPrimary(t)
	p.admit("c", p.eventAhead("c", -298*time.Second), 1)
	p.wait(4 * time.Second)
	p.admit("c", p.newEvent("c", ""), "1?!")
}

func TestAStandInCountsALongBurstAndFlagsEveryAnswer(t *testing.T) {
	p := newPrimary(t)
	p.view.Leads, p.view.LeaseUntil, p.view.Confirmed = false, 0, 1
	for n := 1; n <= 150; n++ {
		p.expectOf(Check{Mode: wire.Quorum, Ticket: 1}, "c", p.newEvent("c", ""), min(n, 40), "?")
		p.wait(time.Second)
	}
}

func TestPendingUpdatesOfKeysWithOneTagAreCountedApart(t *testing.T) {
	p := newPrimary(t)
	var first, second string
	for byTag := map[keyTag]string{}; first == ""; {
		second = fmt.Sprint("card", len(byTag))
		key, _, _ := codec.SplitUpdate(p.newEvent(second, "")[0].Data)
		tag := keyTag(hashKey(key))
		first, byTag[tag] = byTag[tag], second
	}
	p.take(p.newEvent(second, ""))
	for count := 1; count <= 2*busyUpdates; count++ {
		p.take(p.newEvent(first, ""))
		p.expect(first, nil, count, "!")
		p.expect(second, nil, "1!")
	}
}

func TestABusyEntityKeepsItsOverlaysMemoryUntilItIsQuiet(t *testing.T) {
	p := newPrimary(t)
	list := &p.readPath.pending[0]
	for n := 1; n <= 2*busyUpdates; n++ {
		p.admit("c", p.newEvent("c", ""), n, "!")
	}
	before := slices.Collect(maps.Values(list.busy))
	p.wait(sweepInterval)
	if !slices.Equal(slices.Collect(maps.Values(list.cleared)), before) || len(before) != 1 {
		t.Fatal("the sweep has let the overlay go")
	}
	p.admit("c", p.newEvent("c", ""), 2*busyUpdates+1, "!")
	if !slices.Equal(slices.Collect(maps.Values(list.busy)), before) {
		t.Error("the entity has a new overlay")
	}
	for range 2 {
		p.wait(sweepInterval)
		p.admit(fmt.Sprint(p.now), p.newEvent(fmt.Sprint(p.now), ""), 1, "!")
	}
	if len(list.busy)+len(list.cleared) > 0 {
		t.Error("a quiet entity still has its overlay")
	}
}

// The first try's entry is stamped in time, and its commit is slow.
func TestAResendThatIsTooLateMayCountWhileItsFirstTryMayBeInTheLog(t *testing.T) {
	verdictOf := func(p *primary, check Check, event []codec.Update) codec.Verdict {
		var plan codec.Plan
		p.codec.Plan(&plan, nil)
		p.codec.SaveAfter(&plan, event)
		check.Query = *codec.ParseQuery(plan.Queries[0].Data)
		p.readPath.Answer(nil, &check, p)
		return codec.Verdict(check.Reply.Body[0])
	}
	for name, check := range map[string]Check{"the primary": {}, "a stand-in": {Mode: wire.Quorum, Ticket: 1}} {
		p := newPrimary(t)
		event, lateAtFirst := p.eventAhead("c", -298*time.Second), p.eventAhead("other", -310*time.Second)
		if check.Mode == wire.Quorum {
			p.view.Leads, p.view.LeaseUntil, p.view.Confirmed = false, 0, 1
		} else {
			p.admit("c", event, 1)
		}
		p.wait(4 * time.Second)
		if v := verdictOf(p, check, event); v.Outcome() != codec.TooLate || !v.MayCount() {
			t.Errorf("%s calls the resend %v, and says that it may count: %t", name, v.Outcome(), v.MayCount())
		}
		if v := verdictOf(p, check, lateAtFirst); v.Outcome() != codec.TooLate || v.MayCount() {
			t.Errorf("%s calls an event that was never on time %v, and says that it may count: %t", name, v.Outcome(), v.MayCount())
		}
	}
}

func TestAHintLastsForAsLongAsItsNodeOwesTheEvent(t *testing.T) {
	p := newPrimary(t)
	p.expect("c", p.newEvent("c", ""), "1?")
	p.readPath.pending[0].owedSince.Store(int64(p.now))
	p.wait(3 * HintLasts)
	p.expect("c", nil, "1?!")
	p.readPath.pending[0].owedSince.Store(int64(flow.Never))
	p.wait(sweepInterval)
	p.expect("c", nil, "0!")
}
