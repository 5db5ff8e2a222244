package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// stopAsRules6Did leaves a roster of senders, and ends the logs of some nodes with the record of a clean stop. The first has a deposit of an event.
func (s *story) stopAsRules6Did(deposited *write, clean []*machine) {
	const sender = 7<<16 | 0xde90
	p := s.n1.process
	entry := codec.AppendCommand(codec.AppendCommand(nil, codec.ChangeRoster(codec.Roster{sender}, codec.Roster{codec.Anyone})), codec.PendingNote{Settled: true}.Command())
	p.step(func() { p.host.Propose(0, entry, nil, nil) })
	s.run(time.Second)
	var batch codec.Builder
	batch.ResetLive(s.codec)
	batch.Add(s.probes.updateOf(deposited.events[0]))
	deposits := codec.AppendCommand(binary.LittleEndian.AppendUint64(nil, codec.Anyone), batch.AppendTo(nil))
	for i, m := range clean {
		record := varint.Append(nil, 0, varint.Flags(true), 0, 0)
		if i == 0 {
			record = codec.AppendBytes(varint.Append(record[:3], 1, 1, uint64(m.WallMs()), 0), deposits)
		}
		m.process.store.SaveStop(record)
		s.expect(m.process.store.Close() == nil, "%v can't close its store", m)
	}
	for _, m := range s.machines {
		m.cutPower()
	}
}

func TestAShardOfRules6IsMarkedUnlessItsStopsHaveKeptEveryPendingEvent(t *testing.T) {
	for crashes := range 3 {
		tellTimes(t, datacentre.with(func(s *shape) { s.ticksAtStart = true }), 3, func(s *story) {
			deposited := s.probes.newWrite(0, 1, 0)
			s.stopAsRules6Did(deposited, s.machines[crashes:])
			s.heal()
			s.run(replicaset.MayMissFor + 10*time.Second)
			s.expect(s.oracle.marked[0] == (crashes == 2), "after %d crashes, the shard is marked: %t", crashes, s.oracle.marked[0])
			s.expect(deposited.events[0].logged > 0, "the deposit is not saved")
			s.expect(!slices.Contains(s.primary(0).view(0).Machine.Shard.Roster(), 7<<16|0xde90), "the roster still has the sender")
		})
	}
}

// Under rules 7 an answer needs a peer in any case.
func TestSuccessorAnswersBeforeItsHeartbeatsAreAnswered(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.oldRules = codec.RulesV6 }), func(s *story) {
		s.handOverToN2()
		s.intercept(0, 2, heartbeats)
		s.expectAnswers(150 * time.Millisecond)
	})
}

// tellUnderBothRules is for the stories of leases and clocks. Only under rules 6 does a primary's answer rest on those alone.
func tellUnderBothRules(t *testing.T, usual shape, script func(s *story)) {
	t.Helper()
	tell(t, usual, script)
	tell(t, usual.with(func(s *shape) { s.oldRules = codec.RulesV6 }), script)
}
