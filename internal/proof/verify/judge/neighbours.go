package judge

import "github.com/latelydb/lately/internal/proof/verify/history"

// objectState is one object of all of a shard's entities, at one position of its log.
type objectState struct {
	entity, object  string
	shard           int
	epoch, position uint64
	// losses counts the faults so far that have lost two memories. After one, each copy flags its answers before the log has the mark.
	losses int
}

func stateOf(r *history.Read, losses int) objectState {
	return objectState{r.Entity, r.Object, r.Shard, r.Epoch, r.Position, losses}
}

func (j *judge) countLosses(counts func(*history.Fault) bool) (n int) {
	for i := range j.History.Faults {
		if f := &j.History.Faults[i]; f.LosesMemories && counts(f) {
			n++
		}
	}
	return n
}

// namesItsState leaves out a check with an event, whose answer may be from before that event's position.
func (r reading) namesItsState() bool { return r.labelled() && len(r.call.Writes) == 0 }

// findCompleteWindows leaves out the answers that needn't depend on all of their windows: the newest items, and whether a set has a member.
func (j *judge) findCompleteWindows() {
	j.completeFromMs = map[objectState]int64{}
	for c := range j.Calls {
		losses := j.countLosses(func(f *history.Fault) bool { return f.End <= j.Calls[c].Start })
		for i := range j.Calls[c].Reads {
			r := reading{&j.Calls[c].Reads[i], &j.Calls[c]}
			if r.Incomplete || !r.namesItsState() || len(r.Items) > 0 || r.Member != "" {
				continue
			}
			if from, ok := j.completeFromMs[stateOf(r.Read, losses)]; !ok || r.FromMs < from {
				j.completeFromMs[stateOf(r.Read, losses)] = r.FromMs
			}
		}
	}
}

// hasCompleteNeighbour reports whether a reading's shard, in the same state, called so long a window complete. It then had no mark for all its entities.
// An answer from before the last loss of memories doesn't count.
func (j *judge) hasCompleteNeighbour(r reading) bool {
	all := j.countLosses(func(*history.Fault) bool { return true })
	for losses := j.countLosses(func(f *history.Fault) bool { return f.Start <= r.call.End }); losses <= all; losses++ {
		if from, ok := j.completeFromMs[stateOf(r.Read, losses)]; ok && r.namesItsState() && from <= r.FromMs {
			return true
		}
	}
	return false
}
