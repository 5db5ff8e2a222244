package sim

import "github.com/latelydb/lately/internal/replicaset"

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

// wasInDoubt reports whether a copy of an answer's shard has had that doubt since the question was asked.
func (l *oracle) wasInDoubt(a *answer) bool {
	for id, until := range l.doubts {
		if id.shard == a.key.shard && until >= a.askedAt {
			return true
		}
	}
	return false
}
