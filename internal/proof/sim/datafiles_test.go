package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var threeNodesOnDisk = threeNodes.with(func(s *shape) { s.onDisk = true })

// moveToDisk saves events, and waits until every copy has them only in a data file that its checkpoint lists.
func (s *story) moveToDisk() {
	s.saveMany(5)
	s.expectSettled()
	for _, m := range s.machines {
		s.until("a merge", func() bool { return m.view(0).Machine.Shard.Stats().UnmergedBytes == 0 })
		s.checkpoint(m)
	}
}

// damageData spoils the first entity in each data file.
func (m *machine) damageData() {
	m.lose(subtleLoss)
	for _, path := range m.dataFiles() {
		m.disk.FlipBit(path, 8*30)
	}
}

func TestAStalledDiskCostsOnlyTheAnswersThatAreOnIt(t *testing.T) {
	tell(t, threeNodesOnDisk, func(s *story) {
		const timeout = 40 * time.Millisecond
		l := s.connectedClient()
		s.expectSaved(s.pendingChecks(l, 1)...)
		s.moveToDisk()
		s.n1.diskStalled = true
		k := s.awaitEnd(l.check(timeout, checkOptions{save: api.SaveAfter, read: api.ReadPrimaryOnly}, s.pay()))
		s.expect(k.err == nil && k.answers[0].lacksDisk && k.pending, "%v ended with %v and %+v", k, k.err, k.answers)
		s.expectSaved(k)

		s.n1.diskStalled = false
		s.run(100 * time.Millisecond)
		k = s.awaitEnd(l.ask(looseTimeout, api.Check{}, k.answers[0].key))
		s.expect(k.answers[0].complete && k.counted() == len(k.answers[0].key.events), "afterwards, %v got %+v", k, k.answers)
	})
}

func TestACopyWithADamagedDataFileIsReplacedAndStaysTrusted(t *testing.T) {
	tell(t, threeNodesOnDisk, func(s *story) {
		s.moveToDisk()
		s.saveMany(3) // which the peer's checkpoint lacks
		damaged := s.n1.view(0).Machine
		s.n1.damageData()
		r := s.readOnce(s.n1, s.oracle.keyWithRoom(0, 0), wire.Primary)
		s.expect(r.answered() && r.lacksDisk, "the damaged page gave %v, with %b", r.reply.Status, r.shown)
		s.until("the repair", func() bool {
			s.readEverywhere(time.Millisecond)
			s.expect(s.n1.view(0).Trusted, "the copy lost its vote")
			return s.n1.view(0).Machine != damaged
		})
		s.run(50 * time.Millisecond)
		s.restart(s.n1)
		s.expect(s.n1.view(0).Trusted, "the repaired copy didn't survive a restart")
	})
}

func TestTwoDamagedCopiesWaitForTheThirdAndTakeNothingFromEachOther(t *testing.T) {
	tell(t, threeNodesOnDisk, func(s *story) {
		s.moveToDisk()
		s.n3.kill()
		s.saveMany(3) // which only the damaged copies have
		for _, m := range s.machines[:2] {
			m.damageData()
			m.process.verifyData()
		}
		isRepaired := func(m *machine) bool { return m.view(0).Machine.Damage() == nil }
		s.expect(!s.runUntil(2*time.Second, func() bool { return slices.ContainsFunc(s.machines[:2], isRepaired) }), "a damaged file passed for a good one")
		for _, m := range s.machines[:2] {
			_, _, err := m.view(0).Machine.Digest() // it stops the shard, as an entry that needs the damaged page does
			s.expect(err != nil, "%v has a digest", m)
		}
		s.expectWait()
	})
}

func (s *story) damageTwoWithoutTheThird() {
	s.moveToDisk()
	s.n3.kill()
	for _, m := range s.machines[:2] {
		m.damageData()
		m.process.verifyData()
	}
}

// saveOfNewKey needs no page of a data file.
func (s *story) saveOfNewKey() {
	s.resend(s.probes.newWrite(0, eventsPerKey, 0), codec.Saved, codec.Duplicate)
}

// outrunThird damages two copies while the third is down, and saves about so many bytes without it. All three must then be whole again.
// bulky is the share of writes that add much to the log, and little to the state.
func (s *story) outrunThird(bytes replica.Address, bulky float64) {
	s.damageTwoWithoutTheThird()
	s.probes.bulky = bulky
	for end := s.n1.process.store.End() + bytes; s.n1.process.store.End() < end; {
		s.saveOfNewKey()
	}
	s.probes.bulky = 0
	s.run(2 * time.Second)
	s.n3.start()
	s.until("the repair of both copies", func() bool {
		return !slices.ContainsFunc(s.machines[:2], func(m *machine) bool { return m.view(0).Machine.Damage() != nil })
	})
}

func TestADamagedPrimarySendsItsLogInPlaceOfACheckpointThatItCannotRead(t *testing.T) {
	const tail = 4 << 20
	tellOnce(t, threeNodesOnDisk.with(func(s *shape) { s.logTail, s.segmentBytes, s.sparesDamaged = tail, 256<<10, true }), func(s *story) {
		s.outrunThird(tail/2, 1)
	})
}

func TestDamagedCopiesKeepTheirLogsForTheGoodOne(t *testing.T) {
	const tail = 8 << 10
	tell(t, threeNodesOnDisk.with(func(s *shape) { s.logTail, s.sparesDamaged = tail, true }), func(s *story) { s.outrunThird(2*tail, 0) })
}

func TestAnErasureTakesTheLogThatADamagedCopyKeeps(t *testing.T) {
	const age = time.Second
	s := newStory(1, threeNodesOnDisk.with(func(s *shape) { s.checkpointAge, s.sparesDamaged = age, true }))
	if err := s.catch(func() {
		s.expectSettled()
		s.run(3 * age) // a start begins a purge
		s.damageTwoWithoutTheThird()
		p := s.n1.process
		s.saveOfNewKey()
		savedAt := p.store.End()
		isTrimmed := func() bool {
			s.saveOfNewKey()
			s.run(age / 2)
			return replica.Address(p.store.Log().Start()) >= savedAt
		}
		for range 6 {
			s.expect(!isTrimmed(), "the log was trimmed with nothing erased")
		}
		key, _ := s.codec.Key("card", []string{s.oracle.nameIn(0, card, "erased")})
		drop := codec.Erasure{Version: s.codec.Schema().Version, Action: codec.DropEntity, Key: key, Time: s.trueMs()}
		p.step(func() { p.host.Propose(0, codec.AppendCommand(nil, drop.Command()), nil, nil) })
		s.run(age / 2)
		s.expect(isTrimmed(), "the log has outlasted an erasure")
	}); err != nil {
		t.Fatalf("%v\n%s", err, s.describe())
	}
}

func TestADiskThatFallsBehindGetsNoReadWhoseCheckIsOver(t *testing.T) {
	tell(t, threeNodesOnDisk, func(s *story) {
		const checks, mostAtDisk = 500, 64
		s.moveToDisk()
		s.n1.diskStalled = true
		var reads []*read
		for range checks {
			reads = append(reads, s.ask(s.n1, wire.Primary))
		}
		s.run(flow.MaxHold + 50*time.Millisecond)
		s.expect(!slices.ContainsFunc(reads, func(r *read) bool { return !r.lacksDisk }), "a read had no answer by its deadline")
		before := s.stats["pages read"]
		s.n1.diskStalled = false
		r := s.readOnce(s.n1, reads[0].key, wire.Primary)
		s.run(time.Second)
		s.expect(r.answered() && !r.lacksDisk && s.stats["pages read"]-before == mostAtDisk+1, "%d pages were read", s.stats["pages read"]-before)
	})
}
