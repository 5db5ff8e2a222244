package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// latenessDoubt is how far past the limit of lateness a check that saves after may still count an event.
	latenessDoubt = time.Second
	// raceSpan is within the time for which a primary counts a check's event, whatever becomes of the write.
	raceSpan = triesFor
	// triesFor is a little less than the time for which a sender tries an event that its primaries have taken.
	triesFor = 25 * time.Second
	// settleTime is how long a pending event may take to be saved or flagged, once its sender and its shards are well.
	settleTime = 2 * time.Second
)

// provisional reports whether the answer may count events that are never saved, so that no other answer is bound by it.
func (r reading) provisional() bool { return r.call.SaveAfter }

func withoutProvisional(readings []reading) []reading {
	return slices.DeleteFunc(slices.Clone(readings), reading.provisional)
}

// surelyOnTime reports whether no clock can have taken an update for late before a call ended.
func (j *judge) surelyOnTime(u *update, c *history.Call) bool {
	return j.WallMs(c.End+clockTolerance)-u.TimeMs < lateLimit.Milliseconds()
}

// perhapsOnTime reports whether an update's first try was near enough to being on time for a check to count it.
func (j *judge) perhapsOnTime(u *update) bool {
	const doubt = clockTolerance + latenessDoubt
	return j.WallMs(u.sent-doubt-lateLimit) <= u.TimeMs && u.TimeMs <= j.WallMs(u.sent+doubt+earlyLimit)
}

// judgeRacingAfter checks that, of the checks that save after on one card, the k-th sees at least k events beyond those that
// were acknowledged before. That holds of one primary's answers in one epoch, and of all that don't say that they may miss some.
func (j *judge) judgeRacingAfter(l *entityHistory, spec *workload.Object, totals []reading) {
	type racer struct {
		reading
		own *update
	}
	var racers []racer
	for _, r := range totals {
		u := l.ownUpdate(r)
		isNew := u != nil && !slices.ContainsFunc(racers, func(other racer) bool { return other.own == u })
		if isNew && r.provisional() && r.Role == history.RolePrimary && spec.Takes(u.restated) && j.surelyOnTime(u, r.call) {
			racers = append(racers, racer{r, u})
		}
	}
	slices.SortFunc(racers, func(a, b racer) int { return cmp.Compare(a.Value, b.Value) })
	for _, first := range racers {
		start, acknowledged := first.call.Start, int64(0)
		for _, u := range l.updates {
			if u.acked < start && spec.Takes(u.restated) {
				acknowledged++
			}
		}
		judgeRace := func(with string, takesPart func(racer) bool) {
			least := acknowledged
			for _, r := range racers {
				if !takesPart(r) || r.call.Start < start || r.call.End > start+raceSpan || r.own.acked < start {
					continue
				}
				least++
				if r.Epoch != first.Epoch {
					j.Seen["races of checks that save after, across epochs"]++
				} else if r.own != first.own {
					j.Seen["races of checks that save after"]++
				}
				j.expect(Bursts, r.Value >= least, func() string {
					return fmt.Sprintf("%s: with the checks that raced it %s, it should have seen %d", j.describe(r.reading), with, least)
				})
			}
		}
		judgeRace("in its epoch", func(r racer) bool {
			return r.Epoch == first.Epoch && (!r.MayMiss || !j.changesSchemaWithin(start, r.call.End))
		})
		if !first.MayMiss {
			judgeRace("in any epoch", func(r racer) bool { return !r.MayMiss })
		}
	}
}

// changesSchemaWithin reports whether the schema changes in a period. A primary then stops counting the events that it has refused.
func (j *judge) changesSchemaWithin(from, to history.Instant) bool {
	return slices.ContainsFunc(j.SchemaChanges, func(change history.Span) bool { return from <= change.End && change.Start <= to })
}

// pendingSince returns when a check was first told that its event is pending, if from then on the event must come to count.
// It need not if more than one process failed while a node was its sender.
func (j *judge) pendingSince(tries []attempt) history.Instant {
	since := never
	for _, t := range tries {
		senderMayBeLost := t.call.Via == "http" && slices.ContainsFunc(j.History.Faults, func(f history.Fault) bool {
			return f.Majority && f.Start <= t.call.End+settleTime && t.call.Start <= f.End
		})
		acknowledged := slices.ContainsFunc(tries, func(other attempt) bool { return other.Acknowledged() })
		if t.Status == history.Pending && (acknowledged || !senderMayBeLost) {
			since = min(since, t.call.End)
		}
	}
	return since
}

// flaggableSince returns when a sender may first have given an event up. If a check calls its event unknown, that may be
// at once, since a sender whose memory for writes is full doesn't try at all.
func flaggableSince(tries []attempt) history.Instant {
	since := never
	for _, t := range tries {
		// The Go client's final result is recorded as another call with the check's start.
		savedByItsSender := slices.ContainsFunc(tries, func(result attempt) bool {
			return result.Acknowledged() && result.call.Start == t.call.Start && result.call.Via == t.call.Via
		})
		switch {
		case !t.call.SaveAfter || !t.Open() || savedByItsSender:
		case t.Status == history.Pending:
			since = min(since, t.call.Start+triesFor)
		default:
			since = min(since, t.call.Start)
		}
	}
	return since
}

// mayLackAnEvent reports whether a reading may be incomplete, because of an event that was given up and not saved since.
func (l *entityHistory) mayLackAnEvent(r reading) bool {
	return slices.ContainsFunc(l.updates, func(u *update) bool { return u.flaggable < r.call.End && u.acked >= r.owed() })
}

// mayReachAShardsMark reports whether a reading's shard may have marked all its entities, for a period that the window reaches.
// That takes two copies that have lost their memory.
func (j *judge) mayReachAShardsMark(r reading) bool {
	from := r.FromMs
	if !r.labelled() && r.Window > 0 { // a named check doesn't say from when
		from = j.WallMs(r.call.Start - staleLimit - clockTolerance - r.Window - specOf(r.Entity, r.Object).Bucket)
	}
	for shard, until := range j.MarkedUntilMs {
		if from < until && (shard == r.Shard || !r.labelled()) {
			return true
		}
	}
	faults := j.History.Faults
	for i, f := range faults {
		if !f.LosesMemories || r.call.End < f.Start {
			continue
		}
		// The period ends a minute after the last election, and each fault before the mark can cause another.
		elected := max(f.End, f.Whole) + primariesReturn
		for _, next := range faults[i+1:] {
			if next.Start <= min(elected+mayMissAfterFault, r.call.End) {
				elected = max(next.End, next.Whole) + primariesReturn
			}
		}
		if from <= j.WallMs(elected+earlyLimit+clockTolerance) {
			return true
		}
	}
	return false
}

// beginsAfterOwnEvent reports whether a reading's window may begin after the event that its check saves.
func (j *judge) beginsAfterOwnEvent(r reading) bool {
	from := r.FromMs
	if !r.labelled() { // a named check doesn't say from when
		from = j.WallMs(r.call.End + clockTolerance - r.Window)
	}
	return len(r.call.Writes) == 1 && j.Events[r.call.Writes[0].Event].TimeMs < from
}

// judgePending checks that the audit counts every event that was called pending, unless it says that it is incomplete.
func (j *judge) judgePending(l *entityHistory, spec *workload.Object, readings []reading) {
	if !slices.ContainsFunc(l.updates, func(u *update) bool { return u.pending != never }) {
		return
	}
	for _, r := range readings {
		if r.call.Purpose == history.Audit && r.Incomplete && j.mayReachAShardsMark(r) {
			j.Verdicts[PendingCounts].Marked++
		}
	}
	audits := slices.DeleteFunc(slices.Clone(readings), func(r reading) bool { return r.call.Purpose != history.Audit || r.Incomplete })
	dueAt := func(u *update) history.Instant {
		if u.pending == never {
			return u.acked
		}
		return min(u.acked, u.pending+settleTime)
	}
	for r, object := range l.replay(oracle.Acknowledged, dueAt, spec, audits) {
		q := j.toOracle(r, spec)
		j.expectNil(PendingCounts, r, object.AtLeast(q.Question, nil, q.answer))
	}
}
