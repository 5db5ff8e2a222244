// Package judge decides whether a recorded history kept Lately's promises.
//
// It works from the clients' side alone and imports none of the product. Package
// oracle bounds each answer. This one adds what only a whole record can show: that
// answers never go back, that copies agree, and who may take writes. Traced cards, whose
// answers name the very events that they hold, are also checked for linearizability.
package judge

import (
	"fmt"
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// The limits that the promises state.
const (
	lateLimit  = 5 * time.Minute
	earlyLimit = time.Minute
	staleLimit = 2 * time.Second
	// clockTolerance is how far a stamp may be from the recorder's clock. A
	// node stops at one second from its peers, and so may the recorder be.
	clockTolerance = 3 * time.Second
)

// never is the instant of something that didn't happen.
const never history.Instant = math.MaxInt64

type judge struct {
	*history.History
	*Report
	entities []*entityHistory // in order of first appearance, so that reports repeat
	byKey    map[entityKey]*entityHistory
	numbers  map[string]uint64
	strained []*history.Call
	imports  []*history.Call
	epochs   map[int][]epochSighting // by shard
	// completeFromMs has the earliest start of a complete answer's window.
	completeFromMs map[objectState]int64
}

// Judge returns a verdict on each promise.
func Judge(h *history.History) *Report {
	j := &judge{History: h, Report: NewReport(), byKey: map[entityKey]*entityHistory{}, numbers: map[string]uint64{}}
	j.judgeWrites()
	j.findStrain()
	j.findImports()
	j.findCompleteWindows()
	j.judgeCalls()
	for _, l := range j.entities {
		j.judgeAnswers(l)
		j.judgeTraced(l)
	}
	j.judgeFencing()
	j.judgeRefusals()
	return j.Report
}

// when describes a call's time and route, and the fault that preceded its end.
func (j *judge) when(c *history.Call) string {
	text := fmt.Sprintf("%s to %s by %s", seconds(c.Start), seconds(c.End), c.Via)
	if c.Only != "" {
		text += " to " + c.Only + " alone"
	}
	if f := j.faultBefore(c.End); f != nil {
		text += fmt.Sprintf(", after %s (%s) at %s", f.Kind, f.Detail, seconds(f.Start))
	}
	return text
}

// faultBefore returns the last fault that began by an instant, or nil.
func (j *judge) faultBefore(at history.Instant) *history.Fault {
	var last *history.Fault
	for i := range j.History.Faults {
		if f := &j.History.Faults[i]; f.Start <= at && (last == nil || f.Start > last.Start) {
			last = f
		}
	}
	return last
}

// describe names a read, who answered it, and when.
func (j *judge) describe(r reading) string {
	return fmt.Sprintf("%s %s %s = %d from %s as %s (shard %d, epoch %d, position %d; %s)",
		r.Entity, r.Key, r.Object, r.Value, r.Node, r.Role, r.Shard, r.Epoch, r.Position, j.when(r.call))
}
