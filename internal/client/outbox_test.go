package client

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestOrdinaryChecksEventsDoNotWaitUnlessThereIsAFlood(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(0.5)})
	l.payFor(time.Second)
	l.pass(l.client.longestGather())
	if l.serveAll(); l.apart == 0 || l.client.Unsaved() > 0 {
		t.Errorf("%d events were sent, and %d wait", l.apart, l.client.Unsaved())
	}
}

func TestAFloodsEventsWaitButNotUntilTheyAreGivenUp(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(0.8)})
	l.payFor(time.Second / 2)
	atFirst := l.apart
	if l.payFor(flow.MaxYield - time.Second); l.apart > atFirst {
		t.Errorf("%d events were sent to a full node", l.apart-atFirst)
	}
	l.payFor(flow.SaveAfterTimeout)
	l.cuts = wire.Cuts{}
	l.payFor(3 * time.Second)
	if stats := l.client.Stats(); stats.AbandonedEvents > 0 || l.client.Unsaved() > 0 || l.apart != int(stats.HeldBackChecks) {
		t.Errorf("%d events were sent and %d are unsaved: %+v", l.apart, l.client.Unsaved(), stats)
	}
}

func TestAnIdleNodeSoonGetsALargeBacklogOfSuchEvents(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	l.pay("c1", 8000)
	l.cuts = wire.Cuts{}
	for range 8 * time.Second / flow.ShortWait {
		l.pass(flow.ShortWait)
		l.serveAll()
	}
	if l.client.Unsaved() > 0 {
		t.Errorf("%d events still wait", l.client.Unsaved())
	}
}

func TestSuchEventsDoNotWaitIfThatCouldLoseThem(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(l *limited)
		mayWait       int
	}{
		"nearly too late": {before: func(l *limited) { l.age = api.MaxLateness - flow.MaxYield }},
		"little memory":   {before: func(l *limited) { l.client.config.MaxPendingBytes = 2 << 20 }, mayWait: 200},
		"closing":         {after: func(l *limited) { l.client.BeginClose() }},
	} {
		l := newLimited(t, wire.Cuts{wire.CutOf(0.8)})
		if c.before != nil {
			c.before(l)
		}
		if l.payFor(10 * time.Second); c.after != nil {
			c.after(l)
		}
		l.flush()
		l.pass(time.Millisecond)
		if l.serveAll(); l.client.Unsaved() > c.mayWait || l.client.Stats().AbandonedEvents > 0 {
			t.Errorf("%s: %d events wait, and %d were given up", name, l.client.Unsaved(), l.client.Stats().AbandonedEvents)
		}
	}
}

// botPays makes 500 checks a second of the hot card.
func (l *limited) botPays(d time.Duration) {
	for range d / flow.Gather {
		l.pay("bot", 5)
		l.pass(flow.Gather)
		l.serveAll()
	}
}

func TestAHotKeysEventsWaitWhileOrdinaryChecksAreCut(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(0.5), wire.CutOf(1)})
	l.client.config.MaxPendingBytes = 4 << 20
	var givenUp []GivenUp
	l.client.config.OnGiveUp = func(g GivenUp) { givenUp = append(givenUp, g) }
	l.botPays(2 * time.Second)
	if l.apart > 0 {
		t.Errorf("%d of the bot's events were sent to a node that is cutting ordinary checks", l.apart)
	}
	excess := len(givenUp)
	if excess == 0 || slices.ContainsFunc(givenUp, func(g GivenUp) bool { return g.LogOnly || len(g.HotFor) != 1 }) {
		t.Errorf("the bot's excess of %d events is not to be marked as a hot key's", excess)
	}
	l.payFor(time.Second)
	l.cuts = wire.Cuts{}
	if l.payFor(10 * time.Second); len(givenUp) > excess || l.client.Unsaved() > 0 {
		t.Errorf("%d more events were given up, and %d are unsaved", len(givenUp)-excess, l.client.Unsaved())
	}
}

// A merchant in its sale is the one hot entity of its payments.
func TestOneHotEntityOfSeveralLosesNoUpdate(t *testing.T) {
	for _, partial := range []bool{false, true} {
		for device, mayLose := range map[string]bool{"d1": false, "bot": true} {
			l := newLimited(t, wire.Cuts{wire.CutOf(0.5), wire.CutOf(0.9), wire.CutOf(0.9)})
			l.client.config.MaxPendingBytes, l.partial, l.device = 4<<20, true, device
			l.pay("bot", 20) // a partial check hears of both keys, though the node refuses the first
			l.partial = partial
			l.botPays(4 * time.Second)
			if givenUp := l.client.Stats().AbandonedEvents; givenUp > 0 != mayLose {
				t.Errorf("with the device %s, and partial %t, %d events were given up", device, partial, givenUp)
			}
		}
	}
}

// The node has time for so many updates a second beside its ordinary checks, and cuts those while it gets more.
func TestAHotKeysEventsGetAllThatOrdinaryChecksLeave(t *testing.T) {
	const step, seconds = 100 * time.Millisecond, 40
	for _, capacity := range []int{200, 5000} {
		l := newLimited(t, wire.Cuts{0, wire.CutOf(0.9)})
		l.client.config.MaxPendingBytes, l.isBehind = 32<<20, true
		var overloaded time.Duration
		for range seconds * time.Second / step {
			before := l.apart
			l.botPays(step)
			if l.cuts[0] = 0; float64(l.apart-before) > float64(capacity)*step.Seconds() {
				l.cuts[0], overloaded = wire.CutOf(0.5), overloaded+step
			}
		}
		givenUp := l.client.Stats().AbandonedEvents
		if overloaded > seconds*time.Second/20 || l.apart < seconds*min(capacity, 450)/3 || capacity > 450 && givenUp > 0 {
			t.Errorf("a node with time for %d a second was overloaded for %v; %d were sent and %d given up", capacity, overloaded, l.apart, givenUp)
		}
	}
}

func TestABotLosesNoUpdateThatItsNodeTakes(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(0.9)})
	l.client.config.MaxPendingBytes, l.isBehind = 32<<20, true
	l.botPays(40 * time.Second)
	if givenUp := l.client.Stats().AbandonedEvents; givenUp > 0 {
		t.Errorf("%d events were given up", givenUp)
	}
}

func TestABotsUpdatesShareTheirCommands(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	l.botPays(time.Second)
	if l.apart < 450 || l.commands > l.apart/4 {
		t.Errorf("%d updates came in %d commands", l.apart, l.commands)
	}
}

func TestHotKeysTakeTurns(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	l.pay("bot", 1000)
	hot := l.client.limits.hotKeys
	for key, state := range hot {
		hot[strings.Replace(key, "bot", "two", 1)] = state
	}
	l.pay("two", 1)
	l.pass(flow.Gather)
	flight := l.takeSent()
	for key := range codec.Keys(flight[0].Command) {
		if wire.HashKey(key) == l.hashOf("card_id", "two") {
			return
		}
	}
	t.Errorf("the second key is not among the first %d updates", codec.Count(flight[0].Command))
}

func TestOrdinaryUpdatesDoNotWaitBehindThoseOfHotChecks(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(0.5), wire.CutOf(1)})
	l.device = "d1"
	l.pay("bot", 2000)
	l.device = ""
	before := l.client.Unsaved()
	l.pay("c1", 10)
	l.pass(l.client.longestGather())
	if l.serveAll(); l.client.Unsaved() > before || before < 1900 {
		t.Errorf("%d ordinary events wait, beside %d of the bot's", l.client.Unsaved()-before, before)
	}
}

func TestANewPrimaryGetsTheUpdatesThatWaitedInItsPredecessorsFlood(t *testing.T) {
	l := &limited{harness: newHarnessOf(t, 0, 1, 2), cuts: wire.Cuts{wire.CutOf(0.8)}}
	l.client.view.Rules = codec.RulesV7
	l.payFor(time.Second / 2)
	l.client.learn(wire.Leadership{Primary: 2, Epoch: 9})
	l.cuts = wire.Cuts{}
	l.flush()
	l.pass(l.client.longestGather())
	if l.serveAll(); l.apart == 0 || l.client.Unsaved() > 0 {
		t.Errorf("%d events still wait", l.client.Unsaved())
	}
}

// claimsOf returns what a shard knows the command's updates by, if they are sent again.
func claimsOf(command []byte) (claims []codec.Claim) {
	var batch codec.Batch
	for batch.Open(command); len(claims) < batch.Count; {
		key, body, _ := batch.Next()
		claims = append(claims, batch.ClaimOf(uint64(crc32.ChecksumIEEE(slices.Concat(key, body[:codec.IDHashBytes])))))
	}
	return claims
}

func TestTheRetriesOfAMergedWriteAreKnownAsItsOwn(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	for i := range 5 {
		l.age = time.Duration(i) * time.Second
		l.pay(fmt.Sprint("c", i), 1)
	}
	l.pass(l.client.longestGather())
	merged := l.takeSent()[0]
	l.reply(merged.conn, wire.Reply{Tag: merged.AckTag, Status: wire.Unknown})
	var retried []codec.Claim
	for range 10 {
		l.pass(flow.Gather)
		for _, op := range l.takeSent() {
			if _, resent, _ := codec.Unsalt(op.Command); resent {
				retried = append(retried, claimsOf(op.Command)...)
			}
			l.serve(op)
		}
	}
	if first := claimsOf(merged.Command); len(first) != 5 || !slices.Equal(retried, first) || l.client.Unsaved()+l.client.Pending() > 0 {
		t.Errorf("the first try had the claims %x, and the retries %x", first, retried)
	}
}

func TestEachPartOfAMergedWriteGetsItsOwnOutcome(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	l.pay("c1", 3)
	l.pass(l.client.longestGather())
	merged := l.takeSent()[0]
	l.reply(merged.conn, wire.Reply{Tag: merged.AckTag, Body: []byte{byte(codec.Saved), byte(codec.Overloaded), byte(codec.Saved)}})
	waiting := l.client.Unsaved()
	l.cuts = wire.Cuts{}
	l.pass(flow.MaxHold)
	if l.serveAll(); waiting != 1 || l.apart != 1 || l.client.Unsaved() > 0 {
		t.Errorf("%d events waited, and %d were sent again", waiting, l.apart)
	}
}

// The checks end before their node can be dialed, so no query has brought their updates, and those are merged.
func TestABacklogThatWasNeverSentWidensItsWindow(t *testing.T) {
	const events = 5000
	h := newHarness(t, time.Millisecond)
	h.client.view.Rules = codec.RulesV7
	h.shell = func(out *Output) {
		for _, conn := range out.Dial {
			h.client.Disconnected(conn, errNoCopy, true)
		}
	}
	h.check(time.Second)
	for i := range events {
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", fmt.Sprint(i))}}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Millisecond, Expires: true}, api.Check{Event: &event, Save: api.SaveAfter}, nil, ignored[api.CheckResult]{}))
	}
	h.pass(3 * time.Second)
	h.shell = nil
	trips := 0
	for ; h.client.Unsaved() > 0; h.pass(flow.Gather) {
		sent := h.takeSent()
		if slices.ContainsFunc(sent, func(op sentOp) bool { return op.Writes() }) {
			trips++
		}
		for _, op := range sent {
			h.serve(op)
		}
	}
	if trips > 20 || h.client.Stats().AbandonedEvents > 0 {
		t.Errorf("%d events took %d round trips: %+v", events, trips, h.client.Stats())
	}
}

func TestABotsBacklogStillYieldsAfterAChangeOfTheSchema(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	l.pay("bot", 50)
	refused := l.client.retries.refusedEvents
	l.pass(l.client.longestGather())
	for _, op := range l.takeSent() {
		l.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.WrongSchema})
	}
	l.refreshTo(string(examples.Tallowmere))
	sent := slices.DeleteFunc(l.takeSent(), func(op sentOp) bool { return op.isPing() })
	if len(sent) != 50 || slices.ContainsFunc(sent, func(op sentOp) bool { return !op.Yields }) || l.client.retries.refusedEvents < refused {
		t.Errorf("of %d updates, some no longer yield, or %d bytes of held-back events count as %d", len(sent), refused, l.client.retries.refusedEvents)
	}
}

// Copies may name another primary without a new epoch.
func TestAMergedWriteGoesToTheNodeWhoseWindowCountsIt(t *testing.T) {
	l := &limited{harness: newHarnessOf(t, 0, 1, 2), cuts: wire.Cuts{0, wire.CutOf(1)}}
	l.client.view.Rules = codec.RulesV7
	l.pay("bot", 10)
	l.client.learn(wire.Leadership{Primary: 2, Epoch: l.client.shards[0].epoch})
	l.pass(l.client.longestGather())
	sent := slices.DeleteFunc(l.takeSent(), func(op sentOp) bool { return op.isPing() })
	if len(sent) != 1 || sent[0].conn.Node != 2 || !sent[0].Yields {
		t.Errorf("of %d writes, the first went to node %d", len(sent), sent[0].conn.Node)
	}
}

// A bot's garbage would have the collector slow the client's other callers.
func TestMergedWritesAreUsedAgain(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	l.botPays(flow.MaxBacklog)
	spare := slices.Clone(l.client.gatherer.spare)
	if l.botPays(time.Second); len(spare) == 0 || l.commands < 20 || len(l.client.gatherer.spare) > 2 || !slices.Contains(l.client.gatherer.spare, spare[0]) {
		t.Errorf("after %d commands, the client has %d spare writes, and had %d after the first", l.commands, len(l.client.gatherer.spare), len(spare))
	}
}
