package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
)

// crowded has a data centre's network and disks, and real rounds.
var crowded = shape{
	nodes: 3, shards: 12, copies: 3, logTail: 64 << 20, segmentBytes: 1 << 20,
	latency: 200 * time.Microsecond, syncTime: 300 * time.Microsecond,
	round: flow.RoundInterval, crowded: true, applyPerByte: 20 * time.Nanosecond,
}

// promised is the wait for an acknowledgement that the docs give.
const promised = 50 * time.Millisecond

// updatesPerEvent makes a call need several nodes, as a real one does.
const updatesPerEvent = 2

// crowd is many separate real clients, with more traffic than the oracle could judge. It counts how their calls end.
type crowd struct {
	*story
	callers []*caller
	// send makes one call, and calls done when it has ended.
	send func(l *caller, done func(*api.Error))
	// perSecond is the calls of all clients together. Zero stops them.
	perSecond float64
	// timeout is that of each call, or zero. deadline, unless it is zero, is how soon each must succeed.
	timeout, deadline time.Duration
	// blocking says that each write blocks its caller.
	blocking bool

	// isBot allows its calls to fail as hot_key.
	isBot bool

	sent, served, shed, shedAsHot, timedOut int
	// doubted counts the checks that were served with a flag.
	doubted int
	// shedWait is how long the shed calls have waited in all.
	shedWait time.Duration
}

func (s *story) newCrowd(clients int) *crowd {
	w := &crowd{story: s}
	for range clients {
		w.callers = append(w.callers, s.callers.add(client.Config{}))
	}
	return w
}

// newEvent returns an event that the oracle doesn't know.
func (w *crowd) newEvent(l *caller, card string, part int, payload string) api.Event {
	id := fmt.Sprint(l, ".", w.sent, ".", part)
	return api.Event{ID: id, Time: time.UnixMilli(w.trueMs()), Fields: []api.Field{api.String("key", card), api.String("ballast", payload)}}
}

// cardsPerShard is enough for none of a crowd's cards to be hot.
const cardsPerShard = 8

func (s *story) crowdCards() (cards []string) {
	for i := range s.shards * cardsPerShard {
		cards = append(cards, s.oracle.nameIn(shardID(i%s.shards), card, fmt.Sprint("w", i)))
	}
	return cards
}

// newWriters returns a crowd whose calls each record updates in random shards.
func (s *story) newWriters(clients, payloadBytes int) *crowd {
	w, cards, payload := s.newCrowd(clients), s.crowdCards(), strings.Repeat("p", payloadBytes)
	w.send = func(l *caller, done func(*api.Error)) {
		events := make([]api.Event, updatesPerEvent)
		for i := range events {
			events[i] = w.newEvent(l, pick(s.rand, cards...), i, payload)
		}
		options := l.options(w.timeout)
		options.Blocking = w.blocking
		l.start(client.NewRecord(l.view, options, events, receiver[[]api.Result](func(results []api.Result, err *api.Error) {
			for _, r := range results {
				s.expect(r.Status == api.Saved || r.Status == api.Unknown, "the new event %s was called %v", r.ID, r.Status)
			}
			done(err)
		})), updatesPerEvent)
	}
	return w
}

// start makes calls at random moments, from random clients.
func (w *crowd) start(perSecond float64) {
	w.perSecond = perSecond
	w.arrive()
}

func (w *crowd) arrive() {
	if w.perSecond == 0 {
		return
	}
	w.after(time.Duration(w.rand.ExpFloat64()/w.perSecond*float64(time.Second)), w.arrive)
	w.sent++
	began, succeeded := w.now, false
	var failure *api.Error
	w.send(pick(w.rand, w.callers...), func(err *api.Error) {
		switch succeeded, failure = err == nil, err; {
		case succeeded:
			w.served++
		case errors.Is(err.Cause, context.DeadlineExceeded):
			w.timedOut++
		default:
			w.expect(err.Code == api.CodeOverloaded || w.isBot && err.Code == api.CodeHotKey, "a call failed: %v", err)
			if err.Code == api.CodeHotKey {
				w.shedAsHot++
			}
			w.shed++
			w.shedWait += w.now - began
		}
	})
	if deadline := w.deadline; deadline > 0 {
		w.after(deadline, func() {
			if !succeeded {
				w.fail("deadline", "the call of %v has not succeeded in %v, without any fault: %v", began, deadline, failure)
			}
		})
	}
}

// packets counts those to and from the crowd's clients.
func (w *crowd) packets() (n int) {
	for _, l := range w.callers {
		n += l.packets
	}
	return n
}

// expectPrompt has every call of the next half second succeed by a deadline, and then stops the crowd.
func (w *crowd) expectPrompt(deadline time.Duration) {
	w.deadline = deadline
	w.run(time.Second / 2)
	w.perSecond = 0
	w.run(deadline)
}

func TestWithoutFaultsEveryWriteIsAnsweredByItsDeadline(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for _, c := range []struct{ nodes, clients, perSecond int }{{3, 1, 50}, {3, 2, 3000}, {3, 200, 3000}, {6, 20, 3000}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			tell(t, crowded.with(func(s *shape) { s.nodes = c.nodes }), func(s *story) {
				w := s.newWriters(c.clients, 10)
				w.deadline = promised
				w.start(float64(c.perSecond))
				s.run(time.Second / 2)
				before := s.stats["fsyncs"]
				s.run(time.Second / 2)
				w.perSecond = 0
				perRound := float64(s.stats["fsyncs"]-before) / float64(c.nodes) / float64(time.Second/2/flow.RoundInterval)
				s.expect(perRound < 1.2 || c.perSecond < 100, "a node made %.1f fsyncs in a round", perRound)
				s.run(promised)
				s.expect(w.served == w.sent && w.served > 0, "%d of %d events were saved", w.served, w.sent)
			})
		})
	}
}

// floodTimeout is that of "lately bench --scenario overload". The floods outlast it.
const floodTimeout = 2 * time.Second

func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates half a million events")
	}
	const payloadBytes, updateBytes = 1000, 1050
	// The slower nodes need almost a second for the least backlog that a node with CPU to spare takes.
	const slow, slower = 100 * time.Nanosecond, 400 * time.Nanosecond
	for _, c := range []struct {
		applyPerByte time.Duration
		clients      int
	}{{slow, 2}, {slow, 200}, {slower, 2}, {slower, 200}} {
		// Each of the three nodes applies every update.
		capacity := float64(time.Second) / float64(c.applyPerByte*updateBytes*updatesPerEvent)
		t.Run(fmt.Sprintf("%d clients at %v a byte", c.clients, c.applyPerByte), func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.applyPerByte = c.applyPerByte }), func(s *story) {
				w := s.newWriters(c.clients, payloadBytes)
				w.timeout = floodTimeout
				w.start(10 * capacity)
				s.run(2 * time.Second)
				before := w.served
				s.run(2 * time.Second)
				share := float64(w.served-before) / 2 / capacity
				t.Logf("%.0f%% of capacity was saved; %d refusals for %d saved", 100*share, s.stats["refused: write_backlog"], w.served)
				s.expect(share >= 0.9 && share < 1.2 && w.shed > 0, "%.0f%% of capacity was saved, and %d events shed", 100*share, w.shed)

				w.perSecond = capacity / 4
				s.run(2 * time.Second)
				w.expectPrompt(promised)
			})
		})
	}
}

func TestAFloodCostsFewPacketsAndSparesItsNeighbours(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a million events")
	}
	const payloadBytes = 10
	packetsCost := crowded.with(func(s *shape) {
		s.applyPerByte, s.applyPerUpdate, s.perPacket = 0, 30*time.Microsecond, 30*time.Microsecond
	})
	// This is what the nodes could save if packets were free.
	capacity := float64(time.Second) / float64(packetsCost.applyPerUpdate*updatesPerEvent)
	for clients, leastShare := range map[int]float64{2: 0.9, 200: 0.8} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			t.Parallel()
			tellOnce(t, packetsCost, func(s *story) {
				flood, neighbour := s.newWriters(clients, payloadBytes), s.newWriters(1, payloadBytes)
				flood.timeout, neighbour.timeout = floodTimeout, floodTimeout
				flood.start(10 * capacity)
				neighbour.start(capacity / float64(clients) / 5)
				s.run(2 * time.Second)
				saved, packets, shed := flood.served+neighbour.served, flood.packets(), neighbour.failed()
				s.run(2 * time.Second)
				share := float64(flood.served+neighbour.served-saved) / 2 / capacity
				perConnection := float64(flood.packets()-packets) / 2 / float64(clients*len(s.machines))
				t.Logf("%.0f%% of capacity was saved, in %.1f packets a second on each connection", 100*share, perConnection)
				s.expect(share >= leastShare, "%.0f%% of capacity was saved", 100*share)
				// Ten flights a second would each have a refusal and an acknowledgement.
				s.expect(perConnection < 30, "a connection had %.0f packets a second", perConnection)
				s.expect(neighbour.failed() == shed, "%d of the neighbour's events were shed", neighbour.failed()-shed)

				flood.perSecond = 0
				s.run(2 * time.Second)
				neighbour.expectPrompt(promised)
			})
		})
	}
}
