package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	firstCallerID = 101
	// looseTimeout is the client's default.
	looseTimeout = 2 * time.Second
)

// callers are the real clients, and the calls of theirs that the oracle judges.
type callers struct {
	c       *cluster
	all     []*caller
	created int
	// gap is the usual time between random calls; zero stops them.
	gap      time.Duration
	calls    []*call
	payments map[string]*payment
}

// add starts a client. The zero Config has the defaults of package transport.
func (s *callers) add(config client.Config) *caller {
	s.all = append(s.all, s.newCaller(config))
	return s.all[len(s.all)-1]
}

func (s *callers) newCaller(config client.Config) *caller {
	c := s.c
	config.MaxPendingBytes, config.IdleTimeout = cmp.Or(config.MaxPendingBytes, 256<<20), cmp.Or(config.IdleTimeout, 2*time.Minute)
	config.Rand, config.Boot = c.rand, cmp.Or(config.Boot, firstCallerID)
	config.OnGiveUp = func(g client.GivenUp) {
		if p := s.payments[g.Event.ID]; p != nil && !g.LogOnly {
			p.givenUp(c, g.SettledFor)
		}
	}
	l := &caller{
		c: c, id: nodeID(firstCallerID + s.created), config: config, view: &client.View{Map: c.planner.latest, Codec: c.codec},
		bornAt: c.now, rate: 1 + c.drift*pick(c.rand, -1.0, 0, 1), tickAt: flow.Never,
	}
	config.SendDatagram = l.sendDatagram
	l.core = client.New(config, l.view, l.mono())
	if l.changePort(); c.datagrams {
		l.useDatagrams()
	}
	s.created++
	return l
}

func (s *callers) addRandom() {
	r := s.c.rand
	for range 1 + r.IntN(3) {
		s.add(client.Config{
			Gather: pick(r, 0, 0, 0, -1, 40*time.Millisecond), MaxPendingBytes: pick(r, 0, 0, 0, 64<<10),
			IdleTimeout: pick(r, 0, 0, 0, 300*time.Millisecond),
		})
	}
}

// linksWith lists both directions between a node and every client.
func (s *callers) linksWith(m *machine) (links []link) {
	for _, l := range s.all {
		links = append(links, link{l.id, m.id}, link{m.id, l.id})
	}
	return links
}

// cut blocks links between clients and nodes, and returns the function that reconnects them.
func (s *callers) cut(links ...link) (reconnect func()) {
	troubled := slices.DeleteFunc(slices.Clone(s.all), func(l *caller) bool {
		return !slices.ContainsFunc(links, func(k link) bool { return k.from == l.id || k.to == l.id })
	})
	reconnectLinks := s.c.network.cut(links...)
	return func() {
		reconnectLinks()
		for _, l := range troubled {
			l.troubledUntil = s.c.now
		}
	}
}

// start makes random calls until gap is cleared, if the cluster has any clients.
func (s *callers) start(gap time.Duration) {
	if len(s.all) > 0 {
		s.gap = gap
		s.callAtRandom()
	}
}

func (s *callers) callAtRandom() {
	c := s.c
	if s.gap == 0 {
		return
	}
	c.after(c.between(0, 2*s.gap), s.callAtRandom)
	// A call without a timeout is canceled, as by its context.
	timeout := pick(c.rand, 0, 10*time.Millisecond, 10*c.latency, 100*time.Millisecond, looseTimeout, looseTimeout)
	switch shard := shardID(c.rand.IntN(c.shards)); c.rand.IntN(8) {
	case 0, 1:
		var payments []*payment
		for range 1 + c.rand.IntN(3) {
			payments = append(payments, s.randomPayment(shard))
		}
		s.any().record(timeout, payments...)
		s.repeatAtTimes(payments[0])
	case 2, 3:
		check := api.Check{Read: pick(c.rand, api.ReadPrimary, api.ReadPrimary, api.ReadPrimaryOnly, api.ReadSecondary), Partial: c.chance(0.2)}
		s.any().ask(timeout, check, c.oracle.anyKey(shard), c.oracle.deviceWithRoom(shardID(c.rand.IntN(c.shards)), 0))
	case 4, 5, 6:
		p, how := s.randomPayment(shard), s.randomCheck()
		s.any().check(timeout, how, p)
		s.repeatAtTimes(p)
	default:
		how := s.randomCheck()
		for range 2 + c.rand.IntN(7) {
			c.after(c.between(0, 5*time.Millisecond), func() { s.any().check(timeout, how, s.newPayment(shard, 0, false)) })
		}
	}
}

func (s *callers) any() *caller { return pick(s.c.rand, s.all...) }

func (s *callers) randomPayment(shard shardID) *payment {
	var age time.Duration
	if s.c.chance(0.05) {
		age = lateness + 10*time.Second
	}
	return s.newPayment(shard, age, s.c.chance(0.6))
}

func (s *callers) randomCheck() checkOptions {
	r := s.c.rand
	how := checkOptions{
		save: pick(r, api.SaveAfter, api.SaveAfter, api.SaveFirst), partial: r.IntN(5) == 0,
		read: pick(r, api.ReadPrimary, api.ReadPrimary, api.ReadPrimaryOnly, api.ReadAnyFresh),
	}
	how.excludes = r.IntN(3) == 0
	how.omitsIncluding = how.excludes && r.IntN(2) == 0
	return how
}

// repeatAtTimes may send a payment again, at once or later, as a caller would that had lost the result.
func (s *callers) repeatAtTimes(p *payment) {
	c := s.c
	if !c.chance(0.15) {
		return
	}
	c.after(c.between(0, pick(c.rand, 5*time.Millisecond, time.Second)), func() {
		switch {
		case s.gap == 0:
		case c.chance(0.5):
			s.any().record(looseTimeout, p)
		default:
			s.any().check(looseTimeout, checkOptions{save: pick(c.rand, api.SaveAfter, api.SaveFirst)}, p)
		}
	})
}

var errCanceled = &api.Error{Code: api.CodeUnavailable, Message: "the context was canceled", Retryable: true, Cause: context.Canceled}

// idle reports whether every call of a living client has ended, with its event, and has given its memory back.
func (s *callers) idle() bool {
	return !slices.ContainsFunc(s.all, func(l *caller) bool { return l.core.Pending() != 0 || l.core.Unsaved() != 0 }) &&
		!slices.ContainsFunc(s.calls, (*call).unfinished)
}

func (s *callers) expectIdle(by time.Duration) {
	c := s.c
	if c.await(by-c.now, s.idle) {
		s.expectFewMessages()
		return
	}
	if i := slices.IndexFunc(s.calls, (*call).unfinished); i >= 0 {
		c.fail("progress", "%v has not ended, or its event has no result", s.calls[i])
	}
	for _, l := range s.all {
		if l.core.Pending() != 0 || l.core.Unsaved() != 0 {
			c.fail("leak", "%v has no call, but is charged %d bytes and has %d unsaved events", l, l.core.Pending(), l.core.Unsaved())
		}
	}
}

// expectFewMessages bounds what each client has sent, dialed and woken for by its calls and its age. Beyond the first
// try of each copy, requests come out of the retry budget.
func (s *callers) expectFewMessages() {
	c := s.c
	for _, l := range s.all {
		seconds := int((c.now-l.bornAt)/time.Second) + 1
		requests := int(l.core.Stats().Requests)
		if requests > c.nodes*(l.operations+100*seconds) || l.dials > c.nodes*10*seconds || l.ticks > 10*l.operations+1000*seconds {
			c.fail("flood", "in %d s, %v took %d requests, %d dials and %d ticks for %d operations", seconds, l, requests, l.dials, l.ticks, l.operations)
		}
		if stats := l.core.Stats(); int(stats.Datagrams) > 2*int(stats.Flushes)+c.nodes*20*seconds {
			c.fail("flood", "in %d s, %v sent %d datagrams for %d flushes", seconds, l, stats.Datagrams, stats.Flushes)
		}
	}
}

// expectNormal waits until a time, by which nothing may be left of an outage. Every kind of call must then succeed.
func (s *callers) expectNormal(at time.Duration) {
	c := s.c
	if len(s.all) == 0 {
		return
	}
	// The last calls may be younger than that.
	s.expectIdle(max(at, c.now+recoveryLimit))
	c.run(at - c.now)
	s.calls = nil
	for _, l := range s.all {
		for shard := range shardID(c.shards) {
			l.record(looseTimeout, s.newPayment(shard, 0, true))
			l.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true}, s.newPayment(shard, 0, true))
			l.check(looseTimeout, checkOptions{save: api.SaveFirst}, s.newPayment(shard, 0, true))
		}
	}
	// This allows for a dial, a redirect, a new map, two rounds and two fsyncs, and for a rare tenfold delay among them.
	// That of a map would take all of the messages' allowance by itself, so it doesn't count.
	limit := 10*time.Millisecond + 2*max(c.round, flow.RoundInterval) + 40*c.latency + 25*c.syncTime
	s.expectIdle(c.now + limit + flow.PaceFor(c.nodes, 0).AcknowledgeCheck + recoveryLimit)
	for _, k := range s.calls {
		acknowledge := flow.PaceFor(c.nodes, k.caller.config.Gather).Acknowledge
		took := k.endedAt - k.beganAt - k.caller.mapDelayWithin(k.beganAt, k.endedAt)
		if slices.ContainsFunc(k.answers, func(a answer) bool { return a.lacksDisk }) && 20*c.syncTime < flow.MaxHold {
			c.fail("progress", "without any fault, %v was answered without the disk", k)
		}
		if k.err != nil || took > limit+acknowledge || k.results[0].Status != api.Saved {
			c.fail("progress", "without any fault, %v took %v: %v, %v", k, took, k.results[0].Status, k.err)
		}
	}
}

// expectPendingSavedOrMarked follows any faults, once the cluster is at rest.
func (s *callers) expectPendingSavedOrMarked() {
	calls := s.calls
	s.c.await(time.Second, func() bool {
		return !slices.ContainsFunc(calls, func(k *call) bool { return k.pending && !k.payments[0].logged() })
	})
	for _, k := range calls {
		for i := 0; k.pending && i < len(k.payments[0].parts); i++ {
			if e, oracle := k.payments[0].parts[i], &s.c.oracle; e.logged == 0 && !oracle.marked[e.key.shard] && !oracle.recovered[e.key.shard] {
				s.c.fail("durable", "%v was pending in %v, and is neither saved nor marked", e, k)
			}
		}
	}
}

// expectPendingSaved follows a single failure. Every event that was called pending must count, even if its client is dead.
func (s *callers) expectPendingSaved(by time.Duration) {
	c := s.c
	lost := func(k *call) bool { return k.pending && !k.payments[0].logged() }
	if !c.await(by-c.now, func() bool { return !slices.ContainsFunc(s.calls, lost) }) {
		c.fail("durable", "the event of %v was pending, and one failure has lost it", s.calls[slices.IndexFunc(s.calls, lost)])
	}
	s.expectIdle(by + recoveryLimit)
}
