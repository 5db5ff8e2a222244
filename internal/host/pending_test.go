package host

import (
	"fmt"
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
	"github.com/latelydb/lately/internal/wire/varint"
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
	return p
}

func (p *primary) WallMs() int64         { return noon + p.now.Milliseconds() }
func (p *primary) Mono() replica.Instant { return p.now }

func (p *primary) setSchema(version uint32) {
	s, err := schema.Parse([]byte(cardSchema))
	if err != nil {
		p.Fatal(err)
	}
	s.Version = version
	p.codec = codec.New(s, [16]byte{}, 1)
	p.readPath.noteSchemaVersion(version)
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

// check returns a card's attempts with the event, followed by + if they are incomplete, and by ! if the event is taken.
func (p *primary) check(card string, event []codec.Update) string {
	var plan codec.Plan
	p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}})
	p.codec.SaveAfter(&plan, event)
	query, answers := &plan.Queries[0], make([]api.Answer, 1)
	data, _, _, err := p.readPath.readShard(nil, 0, p.view, query.Data, p, p.WallMs(), false)
	clear(query.Data) // a node reuses its buffer
	if err != nil || query.Decode(data, answers) != nil {
		p.Fatalf("the check failed: %v", err)
	}
	marks := map[bool]string{false: "+"}[answers[0].Complete] + map[bool]string{true: "!"}[query.Verdict.Taken()]
	return fmt.Sprint(answers[0].Value, marks)
}

func (p *primary) expect(card string, event []codec.Update, want any) {
	p.Helper()
	if got := p.check(card, event); got != fmt.Sprint(want) {
		p.Fatalf("at %v, %s has %s attempts, want %v", p.now, card, got, want)
	}
}

// wait does what the host does while time passes.
func (p *primary) wait(span time.Duration) {
	list := &p.readPath.pending[0]
	for end := p.now + span; p.now < end; {
		p.now += sweepInterval
		list.refresh(p.now, p.view)
		list.kept.markExpired(p.now, p.view, func(command []byte) Refusal {
			p.apply(codec.AppendCommand(nil, command))
			return Accepted
		})
	}
}

func (p *primary) expectNothingKept() {
	p.Helper()
	if used := p.readPath.keptBudget.used.Load(); used != 0 {
		p.Errorf("%d bytes are still kept", used)
	}
}

func TestRefusedEventsCountForAsLongAsTheirSendersTry(t *testing.T) {
	p := newPrimary(t)
	for n := 1; n <= 140; n++ {
		p.expect("c", p.newEvent("c", ""), n)
		p.now += 250 * time.Millisecond
	}
	p.view.Writes = DiskExhausted // no sender can have windows marked
	p.now += 2 * KeptFor
	p.expect("c", p.newEvent("c", ""), 141)
	p.view.Writes = Accepted
	p.wait(KeptFor + 2*markingTime)
	p.expect("c", p.newEvent("other", ""), "0+!")
	p.expectNothingKept()
}

func TestAPrimaryMarksTheEventsThatADeadSenderLeftUnsaved(t *testing.T) {
	p := newPrimary(t)
	refused, failed, savedElsewhere := p.newEvent("refused", ""), p.newEvent("failed", ""), p.newEvent("saved", "")
	p.expect("refused", refused, 1)
	entry := p.take(failed)
	p.expect("failed", failed, "1!")
	p.gatherer.Finish(p.now, entry, false)
	p.expect("saved", savedElsewhere, 1)
	p.apply(codec.AppendCommand(nil, p.commandOf(savedElsewhere)))

	// At no moment is an answer short and complete.
	for range 2 * KeptFor / time.Second {
		p.wait(time.Second)
		for _, card := range []string{"refused", "failed"} {
			if got := p.check(card, nil); got == "0!" {
				t.Fatalf("at %v, the event of %s has vanished", p.now, card)
			}
		}
	}
	p.expectNothingKept()
	p.expect("saved", nil, "1!")
	p.commit(p.take(refused))
	p.expect("refused", nil, "1!")
}

func TestAnEventNearTheLimitsOfLatenessIsNotCalledTaken(t *testing.T) {
	p := newPrimary(t)
	for offset, want := range map[time.Duration]string{
		-api.MaxLateness + 10*time.Second: "1", -api.MaxLateness + 31*time.Second: "1!",
		api.MaxEarliness - time.Second: "1", api.MaxEarliness - 3*time.Second: "1!",
	} {
		card := offset.String()
		p.now += offset
		event := p.newEvent(card, "")
		p.now -= offset
		p.take(event)
		p.expect(card, event, want)
	}
}

// overflow checks a card until the node has dropped all the events that it kept before.
func (p *primary) overflow() {
	long := strings.Repeat("x", 1000)
	for range maxKeptBytes / len(long) {
		p.check("flood", p.newEvent("flood", long))
	}
}

func TestADroppedEventIsMarkedUnlessItsSenderSavesIt(t *testing.T) {
	p := newPrimary(t)
	saved := p.newEvent("saved", "")
	p.expect("saved", saved, 1)
	p.expect("lost", p.newEvent("lost", ""), 1)
	p.overflow()
	p.commit(p.take(saved))
	for range 3 * KeptFor / time.Second {
		p.wait(time.Second)
		p.expect("lost", nil, "0+!")
	}
	p.wait(KeptFor)
	p.expect("saved", nil, "1!")
	if used := p.readPath.keptBudget.droppedBytes.Load(); used != 0 {
		t.Errorf("%d bytes of marks are left", used)
	}
}

func TestADroppedEventIsMarkedThoughNoListHasRoomForIt(t *testing.T) {
	p := newPrimary(t)
	p.readPath.keptBudget.droppedBytes.Store(maxDroppedBytes + 1)
	p.expect("lost", p.newEvent("lost", ""), 1)
	p.overflow()
	p.wait(4 * KeptFor)
	p.expect("lost", nil, "0+!")
	p.expect("other", nil, "0!")
}

func TestASuccessorMarksTheEventsThatItWasNotHandedWhole(t *testing.T) {
	old, successor := newPrimary(t), newPrimary(t)
	saved := old.newEvent("saved", "")
	old.expect("saved", saved, 1)
	old.expect("dropped", old.newEvent("dropped", ""), 1)
	old.overflow()
	old.expect("cut off", old.newEvent("cut off", ""), 1)
	for long, n := strings.Repeat("x", 1000), 0; n < maxTransferBytes; n += len(long) {
		old.check("flood", old.newEvent("flood", long))
	}
	var received Frame
	if err := received.Decode(encode(&Frame{Pending: old.readPath.pending[0].transfer(old.now)})); err != nil {
		t.Fatal(err)
	}
	successor.readPath.pending[0].inbox.addTransfer(received.Pending)
	successor.wait(time.Second)
	successor.commit(successor.take(saved))
	successor.wait(4 * KeptFor)
	successor.expect("dropped", nil, "0+!")
	successor.expect("cut off", nil, "0+!")
	successor.expect("saved", nil, "1!")
}

func TestASuccessorMarksOnlyTheEventsOfChecksThatSaveAfter(t *testing.T) {
	old, successor := newPrimary(t), newPrimary(t)
	old.take(old.newEvent("recorded", "")) // its caller is told that the write failed
	old.expect("recorded", nil, "1!")
	old.expect("checked", old.newEvent("checked", ""), 1)
	r := varint.NewReader(old.readPath.pending[0].transfer(old.now).append(nil))
	successor.readPath.pending[0].inbox.addTransfer(readPendingTransfer(&r))
	successor.wait(2 * KeptFor)
	successor.expect("recorded", nil, "0!")
	successor.expect("checked", nil, "0+!")
}

func TestASuccessorDoesNotMarkWhatTheLastReleaseHandsOver(t *testing.T) {
	p := newPrimary(t)
	key, body, at := codec.SplitUpdate(p.newEvent("recorded", "")[0].Data)
	const group, epoch, mayMissFor, updates, version, emptyFilter = 0, 1, 0, 1, 1, 0
	data := varint.Append(nil, group, epoch, mayMissFor, updates, version, uint64(at), uint64(markingTime))
	r := varint.NewReader(varint.Append(codec.AppendBytes(codec.AppendBytes(data, key), body), emptyFilter, emptyFilter))
	p.readPath.pending[0].inbox.addTransfer(readPendingTransfer(&r))
	p.expect("recorded", nil, "1!")
	p.wait(2 * KeptFor)
	p.expect("recorded", nil, "0!")
}

func TestAStandInCountsALongBurstOrSaysThatItCannot(t *testing.T) {
	p := newPrimary(t)
	p.view.Leads, p.view.LeaseUntil = false, 0
	saved := p.newEvent("saved", "")
	p.expect("saved", saved, 1)
	p.apply(codec.AppendCommand(nil, p.commandOf(saved)))
	for n := 1; n <= 150; n++ {
		p.view.FreshAsOf = p.now
		if got := p.check("c", p.newEvent("c", "")); got != fmt.Sprint(n) && (n <= 40 || !strings.HasSuffix(got, "+")) {
			t.Fatalf("attempt %d got %s", n, got)
		}
		p.now += time.Second
	}
	p.expect("saved", nil, "1!")
}

// Each check's first try finds that its answer is large. Their second tries come on either side of a sweep.
func TestRacingChecksWithLargeAnswersKeepOneOrder(t *testing.T) {
	p := newPrimary(t)
	p.now += time.Second // so that this stays the newest item
	newest := p.newEvent("c", strings.Repeat("x", 1000))
	p.now -= time.Second
	p.commit(p.take(newest))
	const earlier = 1 + busyUpdates
	for range busyUpdates {
		p.check("c", p.newEvent("c", ""))
	}
	excluding := func(event []codec.Update, large bool) int64 {
		questions := slices.Repeat([]api.Question{{Entity: "card", Key: "c", Object: "notes", Window: time.Hour, ExcludeEvent: true}}, 100)
		questions[0].Object = "attempts"
		var plan codec.Plan
		p.codec.Plan(&plan, questions)
		p.codec.SaveFirst(&plan, event)
		data, _, _, err := p.readPath.readShard(nil, 0, p.view, plan.Queries[0].Data, p, p.WallMs(), large)
		answers := make([]api.Answer, len(questions))
		if large && (err != nil || plan.Queries[0].Decode(data, answers) != nil) || !large && err == nil {
			t.Fatalf("with room %t, the read got %v", large, err)
		}
		return answers[0].Value
	}
	first, second := p.newEvent("c", ""), p.newEvent("c", "")
	excluding(first, false)
	excluding(second, false)
	p.check("c", second) // it saves after, and its event is refused
	firstSaw := excluding(first, true)
	p.now += sweepInterval
	if secondSaw := excluding(second, true); firstSaw != earlier || secondSaw != earlier+1 {
		t.Errorf("after %d attempts, the two saw %d and %d", earlier, firstSaw, secondSaw)
	}
}

func TestAKeptEventLeavesOnceItIsSaved(t *testing.T) {
	p := newPrimary(t)
	var events [][]codec.Update
	for n := 1; n <= 3*busyUpdates; n++ {
		events = append(events, p.newEvent("c", ""))
		p.expect("c", events[n-1], n)
	}
	for _, event := range events {
		entry := p.take(event)
		p.expect("c", event, fmt.Sprint(len(events), "!"))
		p.commit(entry)
		p.expect("c", event, fmt.Sprint(len(events), "!"))
	}
	p.expectNothingKept()
}

func TestACountedEventOutlastsItsEntry(t *testing.T) {
	for name, spoil := range map[string]func(*primary, *flow.Entry[int]){
		"that fails":                  func(p *primary, e *flow.Entry[int]) { p.gatherer.Finish(p.now, e, false) },
		"that a new schema overtakes": func(p *primary, e *flow.Entry[int]) { p.setSchema(p.codec.Schema().Version + 1); p.commit(e) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPrimary(t)
			for n := 1; n <= 6; n++ {
				event := p.newEvent("c", "")
				entry := p.take(event)
				p.expect("c", event, fmt.Sprint(n, "!"))
				spoil(p, entry)
				for range 3 { // these reuse the buffers
					other := p.newEvent("other", "")
					entry = p.take(other)
					p.check("other", other)
					p.commit(entry)
				}
			}
		})
	}
}

func TestAnUpdateIsPendingUntilItsOwnEntryIsFinished(t *testing.T) {
	p := newPrimary(t)
	p.take(p.newEvent("c", ""))
	p.gatherer.Finish(p.now, p.take(p.newEvent("other", "")), false)
	p.expect("c", p.newEvent("c", ""), 2)
	p.expect("other", p.newEvent("other", ""), 1)
}

func TestAnEntityWhoseEventsWereDroppedIsIncomplete(t *testing.T) {
	p := newPrimary(t)
	p.expect("early", p.newEvent("early", ""), 1)
	dropped := p.newEvent("dropped", "")
	p.expect("dropped", dropped, 1)
	long := strings.Repeat("x", 1000)
	for n := range maxKeptBytes / len(long) {
		card := fmt.Sprint("flood", n)
		p.check(card, p.newEvent(card, long))
	}
	if used := p.readPath.keptBudget.used.Load(); used > maxKeptBytes {
		t.Errorf("%d bytes are kept", used)
	}
	p.expect("untouched", p.newEvent("untouched", ""), 1)
	p.now += KeptFor - time.Second
	p.expect("early", p.newEvent("early", ""), "1+")
	p.commit(p.take(dropped))
	p.wait(2 * KeptFor)
	p.expect("dropped", p.newEvent("dropped", ""), 2)
}

func TestAReadThatIsHeldUpDelaysNoWrite(t *testing.T) {
	p := newPrimary(t)
	for n := 1; n <= busyUpdates; n++ {
		p.expect("c", p.newEvent("c", ""), n)
	}
	key, _, _ := codec.SplitUpdate(p.newEvent("c", "")[0].Data)
	p.readPath.pending[0].read(p.now, p.WallMs(), p.view, pendingUpdate{key: key}, func(*engine.Overlay) (codec.Verdict, bool) {
		// Each of these would wait for this very goroutine, if it needed the list's lock.
		p.commit(p.take(p.newEvent("c", "")))
		(&Host{readPath: p.readPath, now: Time{Mono: p.now + time.Second}}).sweepPending()
		return 0, false
	})
	p.expect("c", p.newEvent("c", ""), busyUpdates+2)
}

func TestASuccessorCountsWhatItIsHanded(t *testing.T) {
	old, successor := newPrimary(t), newPrimary(t)
	long := strings.Repeat("x", 1000)
	old.expect("dropped", old.newEvent("dropped", ""), 1)
	for range maxTransferBytes / len(long) {
		old.check("flood", old.newEvent("flood", long))
	}
	old.expect("c", old.newEvent("c", ""), 1)
	gathered := old.newEvent("c", "")
	old.take(gathered)
	old.expect("c", gathered, "2!")

	r := varint.NewReader(old.readPath.pending[0].transfer(old.now).append(nil))
	successor.readPath.pending[0].inbox.addTransfer(readPendingTransfer(&r))
	if !r.Done() {
		t.Fatal("the transfer is malformed")
	}
	successor.events = old.events
	successor.expect("c", successor.newEvent("c", ""), 3)
	successor.expect("c", gathered, 3)
	successor.expect("dropped", successor.newEvent("dropped", ""), "1+")
}

func TestANewPrimaryCountsTheRetriesThatItRefuses(t *testing.T) {
	p := newPrimary(t)
	p.view.MayMissUntil = p.now + MayMissFor
	p.readPath.views[0].Store(p.view)
	for n := 1; n <= busyUpdates; n++ {
		retry := p.commandOf(p.newEvent("c", ""))
		p.readPath.NoteRefusedRetry(0, retry, p.now, p.WallMs())
		p.readPath.NoteRefusedRetry(0, retry, p.now, p.WallMs())
		clear(retry)
		p.expect("c", p.newEvent("c", ""), 2*n)
	}
}

func TestAnImportIsNotPendingThoughItSharesAnEntry(t *testing.T) {
	p := newPrimary(t)
	var chunk, live codec.Builder
	chunk.ResetImport(p.codec, codec.ChunkHeader{})
	chunk.Add(p.newEvent("c", "")[0].Data)
	live.ResetLive(p.codec)
	live.Add(p.newEvent("c", "")[0].Data)
	p.readPath.Taken(0, 1, codec.AppendCommand(codec.AppendCommand(nil, chunk.AppendTo(nil)), live.AppendTo(nil)))
	p.expect("c", p.newEvent("c", ""), 2)
}

func TestANewPrimaryFlagsAnswersForAsLongAsEarlierSendersTry(t *testing.T) {
	p := newPrimary(t)
	elected := p.now
	p.readPath.skew.Store(Time{WallMs: p.WallMs(), Mono: p.now}.skew())
	p.view.SchemaVersion = 1
	p.view.MayMissUntil = (&Host{now: Time{Mono: elected}}).mayMissUntil(&group{succession: pendingSuccession{inheritedEpoch: 5}}, p.view)
	p.readPath.views[0].Store(p.view)
	for _, after := range []time.Duration{time.Second, 5 * time.Second, flow.SaveAfterTimeout + markingTime, time.Minute} {
		p.now = elected + after
		var plan codec.Plan
		p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour}})
		p.codec.SaveAfter(&plan, p.newEvent("c", ""))
		reply, _ := p.readPath.Read(nil, wire.Read{Query: plan.Queries[0].Data}, 0, p)
		if reply.Status != wire.OK || reply.MayMissConcurrent != (after < time.Minute) {
			t.Errorf("%v after the election: got %+v", after, reply)
		}
	}
}

// Later checks stop counting such an event as soon as its entry has rejected it, and its sender marks it only afterwards.
func TestACheckWhoseEventMayEndOutOfTimeSaysThatItMayMissAttempts(t *testing.T) {
	p := newPrimary(t)
	p.readPath.skew.Store(Time{WallMs: p.WallMs(), Mono: p.now}.skew())
	p.readPath.views[0].Store(p.view)
	mayMiss := func(event []codec.Update) bool {
		var plan codec.Plan
		p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour}})
		p.codec.SaveAfter(&plan, event)
		reply, _ := p.readPath.Read(nil, wire.Read{Query: plan.Queries[0].Data}, 0, p)
		if reply.Status != wire.OK {
			t.Fatalf("got %+v", reply)
		}
		return reply.MayMissConcurrent
	}
	eventAhead := func(ms int) []codec.Update {
		defer func(now replica.Instant) { p.now = now }(p.now)
		p.now += time.Duration(ms) * time.Millisecond
		return p.newEvent("c", "")
	}
	for ms, want := range map[int]bool{
		-300_800: true, -299_500: true, -298_500: false, 0: false, 58_500: false, 59_500: true, 60_800: true,
	} {
		if got := mayMiss(eventAhead(ms)); got != want {
			t.Errorf("an event %d ms ahead: flagged %t, want %t", ms, got, want)
		}
	}
	saved := eventAhead(-299_500)
	p.commit(p.take(saved))
	if mayMiss(saved) {
		t.Error("the retry of a saved event was flagged")
	}
}

// The sender hears only refusals, so it marks nothing before it gives up.
func TestARefusedEventThatBecomesTooLateMakesAnswersIncomplete(t *testing.T) {
	for _, attempts := range []int{1, 2 * busyUpdates} {
		p := newPrimary(t)
		eventBehind := func(card string, age time.Duration) []codec.Update {
			p.now -= age
			defer func() { p.now += age }()
			return p.newEvent(card, "")
		}
		for i := range attempts {
			p.expect("c", eventBehind("c", 295*time.Second), i+1)
		}
		p.wait(4 * time.Second)
		p.expect("c", p.newEvent("c", ""), attempts+1)
		p.wait(4 * time.Second)
		p.expect("c", p.newEvent("c", ""), "2+")

		// No check has counted an event that was late when it came.
		p.take(eventBehind("other", 310*time.Second))
		p.expect("other", p.newEvent("other", ""), 1)
	}
}

// The node can't tell whether the shard has rejected such an event for its time or refused it for its schema.
func TestEventsThatAreOutOfTimeAreNotKeptThroughAChangeOfTheSchema(t *testing.T) {
	for _, ahead := range []time.Duration{64 * time.Second, -310 * time.Second} {
		for _, isApplied := range []bool{true, false} {
			p := newPrimary(t)
			p.now += ahead
			event := p.newEvent("c", "")
			p.now -= ahead
			entry := p.take(event)
			p.setSchema(2)
			p.expect("c", p.newEvent("c", ""), 1)
			if isApplied {
				p.commit(entry)
			} else {
				p.gatherer.Finish(p.now, entry, false)
			}
			p.wait(5 * time.Second)
			p.expect("c", p.newEvent("c", ""), 2)
		}
	}
}
