package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// TestTheLogOwnsPendingEvents draws bursts of every kind of check, beside planned changes, events that are not admitted, operations
// that are repeated and reordered, and the loss of a primary together with a sender. The oracle holds each check to one moment, and
// one that saves first to durable events. The test adds what the oracle can't know in a run with any fault:
//
//   - An answer is flagged while its entity has an event that is not admitted, and a planned change flags none.
//   - Of any two unflagged checks of a card, however far apart, one has counted the other.
//   - Every pending event is saved.
func TestTheLogOwnsPendingEvents(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		b := &bursts{story: s, clients: []*caller{s.newClient(), s.newClient(), s.newClient()}}
		for range 3 {
			pick(s.rand, b.besideAHandover, b.besideASchemaChange, b.besideRepeatedOperations, b.besideAnUnadmittedEvent)()
		}
		if s.chance(0.3) {
			b.acrossAPartition()
		}
	})
}

type bursts struct {
	*story
	clients []*caller
}

// start has some clients race on the newest card.
func (b *bursts) start(clients []*caller, saves ...api.SaveMode) (calls []*call) {
	for range 4 + b.rand.IntN(12) {
		how := checkOptions{save: pick(b.rand, saves...), excludes: b.chance(0.6)}
		calls = append(calls, pick(b.rand, clients...).check(looseTimeout, how, b.pay()))
		b.story.run(b.between(0, pick(b.rand, time.Microsecond, 10*time.Millisecond)))
	}
	return calls
}

// run returns the checks of start once those have succeeded.
func (b *bursts) run(clients []*caller, saves ...api.SaveMode) []*call {
	calls := b.start(clients, saves...)
	for _, k := range calls {
		b.expect(b.awaitEnd(k).err == nil, "%v failed: %v", k, k.err)
	}
	return calls
}

func (b *bursts) expectFlags(flagged bool) {
	calls := b.run(b.clients, api.SaveAfter, api.SaveFirst)
	for _, k := range calls {
		for _, a := range k.answers {
			racing := a.countsPending || len(k.answers) > 1
			b.expect(a.complete && a.served.MayMissConcurrent == (flagged && racing), "%v got %+v", k, a)
			b.expect(k.pending == a.countsPending, "%v called its event pending: %t", k, k.pending)
		}
	}
	b.expectSaved(calls...)
}

func (b *bursts) newCard() *key { return b.oracle.keyWithRoom(0, eventsPerKey) }

// besideAChange goes on with bursts until the change has ended.
func (b *bursts) besideAChange(ended func() bool) {
	for limit := b.now + refusalLimit; !ended(); b.expect(b.now < limit, "the change never ended") {
		b.newCard()
		b.expectFlags(false)
	}
}

func (b *bursts) besideAHandover() {
	old := b.primary(0).id
	successor := old%3 + 1
	b.planner.want(0, successor, old, successor%3+1)
	b.besideAChange(func() bool { return b.node(successor).view(0).LeaseUntil != 0 })
}

func (b *bursts) besideASchemaChange() {
	b.planner.changeSchema()
	b.besideAChange(func() bool { return b.primary(0).view(0).SchemaVersion == b.planner.latest.Schema.Version })
}

func (b *bursts) besideRepeatedOperations() {
	b.newCard()
	for range 10 {
		first := b.probes.newCheck(0, wire.PrimaryOnly, 0)
		for range 1 + b.rand.IntN(3) {
			b.after(b.between(0, 30*time.Millisecond), func() { b.probes.checkOf(first.saves, wire.PrimaryOnly).send(b.cluster, b.primary(0)) })
		}
	}
	b.expectFlags(false)
	b.story.run(100 * time.Millisecond)
}

func (b *bursts) besideAnUnadmittedEvent() {
	b.newCard()
	unadmitted := b.probes.newCheck(0, wire.PrimaryOnly, 0)
	unadmitted.arrivedAt, unadmitted.withholdsWrite = b.now, true
	b.primary(0).process.readStalling(unadmitted, 0)
	b.expectFlags(true)
	unadmitted.saves.send(b.primary(0))
	b.until("the event's commit", func() bool { return unadmitted.saves.outcomes != nil })
	b.expectFlags(false)
}

// acrossAPartition cuts the primary off together with one client, for longer than an unknown event is tried.
func (b *bursts) acrossAPartition() {
	card, primary, near, far := b.newCard(), b.primary(0), b.clients[:1], b.clients[1:]
	b.expectSaved(b.run(near, api.SaveAfter)...) // so that it knows the primary and the schema
	links := b.network.around(primary.id, true, true)
	for _, m := range b.machines {
		for _, l := range b.clients {
			if (m == primary) != (l == near[0]) {
				links = append(links, link{l.id, m.id}, link{m.id, l.id})
			}
		}
	}
	reconnect := b.callers.cut(links...)
	cutOff := b.start(near, api.SaveAfter)
	for _, k := range cutOff {
		b.expect(b.awaitEnd(k).err != nil && !k.pending, "a primary that is cut off has answered %v", k)
	}
	b.story.run(b.between(time.Second, 50*time.Second))
	b.expectSaved(b.run(far, api.SaveAfter, api.SaveFirst)...)
	reconnect()
	for _, k := range cutOff {
		b.awaitResults(k)
	}
	for i, r := range card.racers {
		for _, other := range card.racers[:i] {
			b.expect(r.seen&other.own.bit != 0 || other.seen&r.own.bit != 0, "%v and %v missed each other, with no flag", r.call, other.call)
		}
	}
}
