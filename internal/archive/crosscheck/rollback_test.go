package crosscheck

import (
	"testing"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The node starts at time 100, and the archive ends with index 10, stamped 90.
func TestOnlyALogThatContradictsTheArchiveCountsAsRolledBack(t *testing.T) {
	recovered := replica.Epoch(1).BeforeRecoveryBy(1) + 1
	for name, c := range map[string]struct {
		epoch                   replica.Epoch
		first                   replica.Index
		stamps                  []int64
		leads, held, rolledBack bool
	}{
		"a restart":                       {first: 9, stamps: []int64{80, 90, 101}, leads: true},
		"an archive that was behind":      {first: 10, stamps: []int64{90, 95, 101}, leads: true},
		"a copy that is catching up":      {first: 3, stamps: []int64{30, 40}},
		"a recovery":                      {epoch: recovered, first: 5, stamps: []int64{101}, leads: true},
		"a time that was set back":        {first: 7, stamps: []int64{500, 70, 80, 90, 101}, leads: true},
		"a time that may yet be set back": {first: 7, stamps: []int64{500}, held: true},
		"a primary on a snapshot":         {first: 4, stamps: []int64{40, 101}, leads: true, held: true, rolledBack: true},
		"a secondary on a snapshot":       {first: 8, stamps: []int64{70, 101, 102, 103}, held: true, rolledBack: true},
		"one lost entry":                  {first: 9, stamps: []int64{80, 101}, held: true, rolledBack: true},
	} {
		for _, archiveAnswersAfter := range []int{0, len(c.stamps) - 1} {
			check, held := NewRollbackCheck([]shardmap.ShardID{0}, 100), false
			for i, stamp := range c.stamps {
				check.Applied(0, []replica.Entry{{Position: replica.Position{Epoch: c.epoch, Index: c.first + replica.Index(i)}, Stamp: stamp}})
				if i == archiveAnswersAfter {
					check.SetArchived(map[shardmap.ShardID]archive.LogEnd{0: {At: codec.LogPosition{Index: 10}, Stamp: 90}}, func(holds bool) { held = holds })
				}
			}
			if _, rolledBack := check.Verdict(func(shardmap.ShardID) bool { return c.leads }); rolledBack != c.rolledBack || held != c.held {
				t.Errorf("%s, with the archive read after entry %d: held %v, rolled back %v", name, archiveAnswersAfter, held, rolledBack)
			}
		}
	}
}

// The archive ends with index 10, stamped 90, on the branch of a recovery through node 2.
func TestALogThatGoesOnFromBeforeAnArchivedRecoveryCountsAsRolledBack(t *testing.T) {
	recovered := func(from replica.Epoch, by replica.NodeID) replica.Epoch { return from.BeforeRecoveryBy(by) + 1 }
	for name, c := range map[string]struct {
		epoch      replica.Epoch
		stamp      int64
		rolledBack bool
	}{
		"a snapshot from before it":  {1, 101, true},
		"a copy that is catching up": {1, 50, false},
		"the recovered log":          {recovered(1, 2), 101, false},
		"a rival":                    {recovered(1, 1), 101, false},
		"a later recovery":           {recovered(recovered(1, 2), 1), 101, false},
	} {
		check, held := NewRollbackCheck([]shardmap.ShardID{0}, 100), false
		end := archive.LogEnd{At: codec.LogPosition{Branch: recovered(1, 2).Branch(), Index: 10}, Stamp: 90}
		check.SetArchived(map[shardmap.ShardID]archive.LogEnd{0: end}, func(holds bool) { held = holds })
		check.Applied(0, []replica.Entry{{Position: replica.Position{Epoch: c.epoch, Index: 11}, Stamp: c.stamp}})
		if _, rolledBack := check.Verdict(func(shardmap.ShardID) bool { return true }); rolledBack != c.rolledBack || held != c.rolledBack {
			t.Errorf("%s: held %v, rolled back %v", name, held, rolledBack)
		}
	}
}

// Shard 1 is in none of the archive's last segments, so it shows nothing.
func TestTheCatalogWaitsUntilAShardAgreesWithTheArchive(t *testing.T) {
	held := []shardmap.ShardID{0, 1}
	for stamp, staysUndecided := range map[int64]bool{90: false, 101: true} {
		check := NewRollbackCheck(held, 100)
		check.SetArchived(map[shardmap.ShardID]archive.LogEnd{0: {At: codec.LogPosition{Index: 10}, Stamp: 90}}, func(bool) {})
		if !check.IsUndecided(held) || check.IsUndecided(held[1:]) {
			t.Error("the check must wait for shard 0 exactly as long as the node holds it")
		}
		check.Applied(0, []replica.Entry{{Position: replica.Position{Index: 10}, Stamp: stamp}})
		if got := check.IsUndecided(held); got != staysUndecided {
			t.Errorf("after an entry stamped %d: undecided %v", stamp, got)
		}
	}
}

// rollbackProcess is one run of a node with shard 0.
type rollbackProcess struct {
	*RollbackCheck
	held bool
}

func startRollbackProcess(at int64, last *rollbackProcess) *rollbackProcess {
	var saved KeptStarts
	if last != nil {
		saved = last.Starts()
	}
	p := &rollbackProcess{RollbackCheck: NewRollbackCheck([]shardmap.ShardID{0}, at)}
	if p.Resume(saved); last == nil || len(saved.Uncompared) > 0 { // only the first start follows a reboot
		p.SuspectSnapshot(false)
	}
	return p
}

// meet takes index 0 for an empty location.
func (p *rollbackProcess) meet(index uint64, stamp int64) {
	p.SetArchived(map[shardmap.ShardID]archive.LogEnd{0: {At: codec.LogPosition{Index: index}, Stamp: stamp}}, func(holds bool) { p.held = holds })
}

func (p *rollbackProcess) apply(first replica.Index, stamps ...int64) {
	for i, stamp := range stamps {
		p.Applied(0, []replica.Entry{{Position: replica.Position{Index: first + replica.Index(i)}, Stamp: stamp}})
	}
}

// The snapshot ends with index 8, stamped 80. The true archive ends with index 10, stamped 90.
func TestAnEmptyLocationHidesNoRollbackFromTheArchiveThatFollowsIt(t *testing.T) {
	for name, restart := range map[string]func(p *rollbackProcess, index uint64, stamp int64){
		"an empty location":     func(p *rollbackProcess, _ uint64, _ int64) { p.meet(0, 0) },
		"a new one, rebooted":   func(p *rollbackProcess, _ uint64, _ int64) { p.SuspectSnapshot(true); p.meet(0, 0) },
		"what the node wrote":   (*rollbackProcess).meet,
		"a location that fails": func(*rollbackProcess, uint64, int64) {},
	} {
		for restarts := range int64(12) {
			p := startRollbackProcess(100, nil)
			p.meet(0, 0)
			p.apply(8, 80, 101, 102, 103)
			for i := range restarts {
				p = startRollbackProcess(110+i, p)
				restart(p, uint64(11+i), 103)
				p.apply(replica.Index(12+i), 110+i)
			}
			if p.held {
				t.Fatalf("%d restarts on %s hold the node", restarts, name)
			}
			p.meet(10, 90)
			p.apply(replica.Index(12+restarts), 200)
			intactUntil, rolledBack := p.Verdict(func(shardmap.ShardID) bool { return true })
			if kept := p.Starts().Blind; !p.held || !rolledBack || intactUntil > 80 || len(kept[0]) != 1 && !p.isElsewhere {
				t.Errorf("after %d restarts on %s: held %v, rolled back %v, intact until %d, kept %v", restarts, name, p.held, rolledBack, intactUntil, kept)
			}
			if asOf, unmixed := p.BeforeOwnHistory(p.StartedAt), p.BeforeOwnHistory(85); asOf != 100 || unmixed != 0 {
				t.Errorf("after %d restarts on %s: the times to restore are %d, and %d for an archive that the node had begun earlier", restarts, name, asOf, unmixed)
			}
		}
	}
}

func TestAMoveToANewArchiveNeitherAccusesNorHidesAnythingLater(t *testing.T) {
	moved := func(stamps ...int64) *rollbackProcess {
		p := startRollbackProcess(100, nil)
		p.meet(0, 0)
		p.apply(8, stamps...)
		return p
	}
	for name, stamps := range map[string][]int64{"a healthy log": {80, 101, 102, 103}, "a time that was set back": {80, 500, 501, 103}} {
		p := startRollbackProcess(200, moved(stamps...))
		if p.meet(11, 103); p.held {
			t.Errorf("%s holds the node", name)
		}
	}
	p := startRollbackProcess(200, moved(80, 101))
	p.apply(10, 102, 201, 202, 203)
	p = startRollbackProcess(300, p)
	p.apply(13, 203)
	if p.meet(12, 150); !p.held {
		t.Error("a later rollback, in an outage of the archive, went unnoticed")
	}
}

// The snapshot, and the location that it knows, both end with index 8. The cluster had then moved to an archive that ends with index 10.
func TestAFormerArchiveHidesNoRollbackFromTheTrueOne(t *testing.T) {
	for reboots := range int64(3 * maxConfirmed) {
		for name, c := range map[string]struct {
			index uint64
			stamp int64
			held  bool
		}{"the true archive": {10, 90, true}, "a copy of the former": {10, 102, false}, "an early copy": {8, 80, false}, "a new one": {}} {
			p := startRollbackProcess(100, nil)
			p.meet(8, 80)
			if p.apply(8, 80, 101, 102, 103); p.held {
				t.Fatal("the node is held, though a healthy reboot has just these inputs")
			}
			for i := range reboots { // while the other nodes go on
				p = startRollbackProcess(110+10*i, p)
				p.SuspectSnapshot(false)
				p.meet(uint64(12+2*i), 109+10*i)
				p.apply(replica.Index(13+2*i), 111+10*i)
			}
			p = startRollbackProcess(300, p)
			p.DoubtConfirmed()
			p.meet(c.index, c.stamp)
			p.apply(replica.Index(12+2*reboots), 301)
			intactUntil, rolledBack := p.Verdict(func(shardmap.ShardID) bool { return true })
			if kept := p.Starts().Confirmed[0]; p.held != c.held || rolledBack != c.held || c.held && intactUntil > 80 || len(kept) > maxConfirmed {
				t.Errorf("%s, after %d reboots: held %v, rolled back %v, intact until %d, kept %v", name, reboots, p.held, rolledBack, intactUntil, kept)
			}
		}
	}
}
