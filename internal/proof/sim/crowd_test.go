package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/slowtest"
)

// crowded has a data centre's network and disks, and real rounds.
var crowded = shape{
	nodes: 3, shards: 12, copies: 3, logTail: 64 << 20, segmentBytes: 1 << 20,
	latency: 200 * time.Microsecond, syncTime: 300 * time.Microsecond,
	round: flow.RoundInterval, crowded: true, applyPerByte: 20 * time.Nanosecond,
}

// promised is the wait for an acknowledgement that the docs give.
const promised = 50 * time.Millisecond

func TestWithoutFaultsEveryWriteIsAnsweredByItsDeadline(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for _, c := range []struct{ nodes, clients, perSecond int }{{3, 1, 50}, {3, 2, 3000}, {3, 200, 3000}, {6, 20, 3000}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			tell(t, crowded.with(func(s *shape) { s.nodes = c.nodes }), func(s *story) {
				w := newCrowd(s.cluster, c.clients, 10)
				w.deadline = promised
				w.start(float64(c.perSecond))
				s.run(time.Second / 2)
				before := s.stats["fsyncs"]
				s.run(time.Second / 2)
				w.perSecond = 0
				perRound := float64(s.stats["fsyncs"]-before) / float64(c.nodes) / float64(time.Second/2/flow.RoundInterval)
				s.expect(perRound < 1.2 || c.perSecond < 100, "a node made %.1f fsyncs in a round", perRound)
				s.run(promised)
				s.expect(w.saved == w.sent && w.saved > 0, "%d of %d events were saved", w.saved, w.sent)
			})
		})
	}
}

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
				w := newCrowd(s.cluster, c.clients, payloadBytes)
				w.start(10 * capacity)
				s.run(2 * time.Second)
				before := w.saved
				s.run(2 * time.Second)
				share := float64(w.saved-before) / 2 / capacity
				t.Logf("%.0f%% of capacity was saved; %d refusals for %d saved", 100*share, s.stats["writes refused as too many"], w.saved)
				s.expect(share >= 0.9 && share < 1.2 && w.shed > 0, "%.0f%% of capacity was saved, and %d events shed", 100*share, w.shed)

				w.perSecond = capacity / 4
				s.run(2 * time.Second)
				w.deadline = promised
				s.run(time.Second / 2)
				w.perSecond = 0
				s.run(promised)
			})
		})
	}
}

func TestAFloodCostsFewPacketsAndSparesItsNeighbours(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a million events")
	}
	const payloadBytes, updateBytes = 10, 60
	packetsCost := crowded.with(func(s *shape) { s.applyPerByte, s.perPacket = 500*time.Nanosecond, 30*time.Microsecond })
	// This is what the nodes could save if packets were free.
	capacity := float64(time.Second) / float64(packetsCost.applyPerByte*updateBytes*updatesPerEvent)
	for clients, leastShare := range map[int]float64{2: 0.9, 200: 0.8} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			t.Parallel()
			tellOnce(t, packetsCost, func(s *story) {
				flood, neighbour := newCrowd(s.cluster, clients, payloadBytes), newCrowd(s.cluster, 1, payloadBytes)
				flood.start(10 * capacity)
				neighbour.start(capacity / float64(clients) / 5)
				s.run(2 * time.Second)
				saved, packets, shed := flood.saved+neighbour.saved, flood.packets, neighbour.shed
				s.run(2 * time.Second)
				share := float64(flood.saved+neighbour.saved-saved) / 2 / capacity
				perConnection := float64(flood.packets-packets) / 2 / float64(clients*len(s.machines))
				t.Logf("%.0f%% of capacity was saved, in %.1f packets a second on each connection", 100*share, perConnection)
				s.expect(share >= leastShare, "%.0f%% of capacity was saved", 100*share)
				// Ten flights a second would each have a refusal and an acknowledgement.
				s.expect(perConnection < 30, "a connection had %.0f packets a second", perConnection)
				s.expect(neighbour.shed == shed, "%d of the neighbour's events were shed", neighbour.shed-shed)

				flood.perSecond = 0
				s.run(2 * time.Second)
				neighbour.deadline = promised
				s.run(time.Second / 2)
				neighbour.perSecond = 0
				s.run(promised)
			})
		})
	}
}
