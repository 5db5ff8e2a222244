package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
)

// overloadCodes are those with which nodes that can't keep up turn a call away.
var overloadCodes = []string{"overloaded", "hot_key"}

// faultCodes are the errors that a valid request may get from a cluster in trouble.
var faultCodes = append([]string{"transport", "unavailable", "not_primary", "too_stale"}, overloadCodes...)

// judgeCalls checks what each reply says about itself, and enters its answers
// in their entities' histories.
func (j *judge) judgeCalls() {
	for c := range j.Calls {
		call := &j.Calls[c]
		j.expect(WellFormed, call.Malformed == "", func() string { return call.Malformed + " (" + j.when(call) + ")" })
		if call.Failure != "" {
			j.Seen["calls failed as "+call.Failure]++
			j.expect(WellFormed, slices.Contains(faultCodes, call.Failure), func() string {
				return fmt.Sprintf("a valid request failed as %s (%s)", call.Failure, j.when(call))
			})
		}
		j.judgeHotKey(call)
		for i := range call.Reads {
			r := reading{&call.Reads[i], call}
			spec := specOf(r.Entity, r.Object)
			j.expect(WellFormed, spec != nil, func() string { return j.describe(r) + " names an object that the judge doesn't know" })
			if spec == nil {
				continue
			}
			if r.labelled() {
				j.Seen["answers as "+r.Role]++
			}
			if call.SaveAfter {
				j.Seen["answers to checks that save after"]++
			}
			if call.Named {
				j.Seen["answers to named checks"]++
			}
			j.judgeLabels(r, spec)
			l := j.entity(r.Entity, r.Key)
			if r.LacksDisk && j.OnDisk && spec.Keep >= history.LeastKeepOnDisk {
				j.Seen["answers that lack the disk"]++
				l.lackingDisk = append(l.lackingDisk, r)
				continue
			}
			j.judgeFlag(l, r)
			l.readings = append(l.readings, r)
		}
	}
}

// recoveryGap is how long after a recovery a window may begin and still be incomplete.
const recoveryGap = time.Minute

// judgeFlag checks that an answer is incomplete only for a cause, and always if its window begins before a recovery.
func (j *judge) judgeFlag(l *entityHistory, r reading) {
	if recovery := j.Recovery; recovery != nil && r.call.End > recovery.Start {
		if r.call.Start > recovery.End && r.call.End-r.Window+clockTolerance < recovery.Start {
			j.Seen["answers about the time before a recovery"]++
			j.expect(Durable, r.Incomplete, func() string { return j.describe(r) + " is complete, though its window begins before a recovery" })
		}
		if r.FromMs <= j.WallMs(recovery.End+recoveryGap+clockTolerance) { // a named check doesn't say from when
			return
		}
	}
	if lag := time.Duration(r.StreamLagMs) * time.Millisecond; lag > time.Minute-clockTolerance { // the stream is too far behind
		return
	}
	isExcused := !r.Incomplete || l.mayLackAnEvent(r) || j.beginsAfterOwnEvent(r) || j.awaitsImport(l, r)
	if !isExcused && j.mayReachAShardsMark(r) && !j.hasCompleteNeighbour(r) {
		j.Seen["incomplete answers after a crash of several nodes"]++
		isExcused = true
	}
	j.expect(WellFormed, isExcused, func() string { return j.describe(r) + " is marked incomplete" })
}

// awaitsImport reports whether an answer may be from while an import of its entity ran, and its window reaches one of that import's events.
// That may be another entity's event, since a shard flags one period for all that it loads.
func (j *judge) awaitsImport(l *entityHistory, r reading) bool {
	asOf := r.call.Start - time.Duration(r.StalenessMs)*time.Millisecond
	isInWindow := func(w history.Write) bool { return j.Events[w.Event].TimeMs >= r.FromMs } // a named check doesn't say from when
	isOfEntity := func(w history.Write) bool { return l.updateOf(w.Event) != nil }
	return slices.ContainsFunc(j.imports, func(c *history.Call) bool {
		return r.call.End >= c.Start && asOf <= c.End && slices.ContainsFunc(c.Writes, isInWindow) && slices.ContainsFunc(c.Writes, isOfEntity)
	})
}

// findImports spares awaitsImport a search of all calls, for each of the million incomplete answers that may follow a power cut.
func (j *judge) findImports() {
	for i := range j.Calls {
		if c := &j.Calls[i]; c.Via == "import" {
			j.imports = append(j.imports, c)
		}
	}
}

// judgeLabels checks everything about an answer but its value.
func (j *judge) judgeLabels(r reading, spec *workload.Object) {
	if r.call.Secondary {
		staleness := time.Duration(r.StalenessMs) * time.Millisecond
		j.MostStale = max(j.MostStale, staleness)
		j.expect(Fresh, staleness <= staleLimit, func() string {
			return fmt.Sprintf("%s is %s behind", j.describe(r), seconds(staleness))
		})
		j.expect(WellFormed, !r.labelled() || r.Role == history.RoleSecondary, func() string { return j.describe(r) + " should be from a secondary" })
	} else if r.labelled() {
		j.expect(Fresh, r.Role == history.RolePrimary || r.Role == history.RoleQuorum, func() string {
			return j.describe(r) + " should be from a primary or a quorum"
		})
	}
	j.expect(WellFormed, r.call.Only == "" || r.call.Only == r.Node, func() string { return j.describe(r) + " was forwarded" })
	j.judgeMayMiss(r)

	q := j.toOracle(r, spec)
	j.expectNil(Durable, r, q.CheckWindow(q.answer.From, j.WallMs(r.call.Start-clockTolerance), j.WallMs(r.call.End+clockTolerance)))
	j.expectNil(WellFormed, r, q.CheckOrder(q.widest))
}
