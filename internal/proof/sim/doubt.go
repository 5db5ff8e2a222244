package sim

import (
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/replicaset"
)

type copyID struct {
	machine *machine
	shard   shardID
}

// noteDoubt takes a copy's new view. Only a machine that has lost its memory, or a clone with another, is a reason to doubt a shard's pending events.
func (l *oracle) noteDoubt(p *process, shard shardID, v *replicaset.View) {
	switch id := (copyID{p.machine, shard}); {
	case v != nil && v.MayLackPending && len(l.lostMemory) == 0 && len(l.c.machines) == l.c.nodes && !l.recovered[shard]:
		l.c.fail("durable", "%v makes the answers of %v incomplete, though no machine has lost its memory", p, shard)
	case v != nil && v.MayLackPending:
		l.doubts[id] = never
	case l.doubts[id] == never:
		l.doubts[id] = l.c.now
	}
}

// endDoubts keeps a dead process's last view from excusing the answers of other copies.
func (l *oracle) endDoubts(p *process) {
	for shard := range shardID(l.c.shards) {
		l.noteDoubt(p, shard, nil)
	}
}

// expectNoDoubt is for a cluster at rest, whose shards have either found every pending event or been marked.
func (l *oracle) expectNoDoubt() {
	if !l.c.await(recoveryLimit, func() bool { return !slices.Contains(slices.Collect(maps.Values(l.doubts)), never) }) {
		l.c.fail("progress", "a copy still makes its answers incomplete for lost memories, %v after the cluster came to rest", recoveryLimit)
	}
}

// wasInDoubt reports whether a copy of an answer's shard has had that doubt since the question was asked.
func (l *oracle) wasInDoubt(a *answer) bool {
	for id, until := range l.doubts {
		if id.shard == a.key.shard && until >= a.askedAt {
			return true
		}
	}
	return false
}
