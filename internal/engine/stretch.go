package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/codec"
)

// streamCommand takes a stream's command, stretch by stretch, as codec.Progress describes.
type streamCommand struct {
	codec.Progress
	stream       *codec.Stream // the shard's own
	isUnfed      []bool        // by the ordinal of an object; empty unless the stream has a declaration
	repeatsUpTo  int64         // the event time up to which Disjoint proves nothing
	movedAt      int64         // as in streamTime
	newest       int64         // event time, among the updates that the shard has taken
	newestRepeat int64         // among those whose IDs it had
	stretch      int           // the current one
	left         int           // of its updates
	update       int           // the next, of all
	halted       bool          // one of its updates was rejected
}

// open returns Saved if the command joins what the shard has.
func (c *streamCommand) open(st *store, progress []byte, updates int) codec.Outcome {
	if !c.Parse(progress, updates) || len(c.Stretches) == 0 || c.Schema != 0 && st.rules < codec.RulesV4 || c.MarksRejections && st.rules < codec.RulesV7 {
		return codec.Invalid
	}
	if c.Schema != 0 && c.Schema != st.schema.Version {
		return codec.WrongSchema
	}
	i := slices.IndexFunc(st.streams.list, func(s codec.Stream) bool { return s.ID == c.Stream })
	if i < 0 {
		return codec.Overtaken
	}
	c.stream = &st.streams.list[i]
	c.repeatsUpTo, c.movedAt, c.newest = st.mayRepeatUpTo(i), st.streamTimes[c.Stream].movedAt, 0
	if slices.ContainsFunc(c.Stretches, func(s codec.Stretch) bool {
		return s.Partition >= len(c.stream.Partitions) || s.From > c.stream.Partitions[s.Partition].Offset
	}) {
		return codec.Overtaken
	}
	if isRoutine := updates > 0 || c.Schema != 0; isRoutine && !c.MarksRejections {
		st.keepEarlierMarksFromStreams()
	}
	if updates > 0 {
		c.listUnfed(st)
	}
	c.stretch, c.newestRepeat = 0, 0
	c.left = c.Stretches[0].Updates
	c.update = 0
	c.halted = false
	c.finishStretches(st)
	return codec.Saved
}

// finishStretches moves the shard past those that have no update left.
func (c *streamCommand) finishStretches(st *store) {
	for c.left == 0 {
		s := &c.Stretches[c.stretch]
		if p := &c.stream.Partitions[s.Partition]; !c.halted && s.To.Offset >= p.Offset {
			st.loseStreamed(c.stream, s.Lost)
			p.Position = codec.Position{Offset: s.To.Offset, Epoch: s.To.Epoch, Clock: max(p.Clock, min(s.To.Clock, st.stamp))}
		} else if s.To.Offset == 0 && st.rules >= codec.RulesV4 {
			st.loseStreamed(c.stream, s.Lost) // see codec.OnlyLoss
		}
		c.stretch++
		if c.stretch == len(c.Stretches) {
			st.noteNewestOf(c.Stream, c.newest)
			st.noteRepeat(c.Stream, c.newestRepeat)
			st.reviewStreams()
			st.recoverByStreams()
			return
		}
		c.left, c.halted = c.Stretches[c.stretch].Updates, false
	}
}

// apply is told whether the update is well formed, and the shard's own.
func (c *streamCommand) apply(st *store, u *update, valid bool, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	stretch, offset := &c.Stretches[c.stretch], c.Offsets[c.update]
	p := &c.stream.Partitions[stretch.Partition]
	outcome := codec.Invalid
	switch {
	case offset < p.Offset:
		outcome = codec.Duplicate
	case valid:
		c.testDeclaration(u)
		if outcome = c.save(st, u, p.Clock, s, line); outcome.OK() {
			c.newest = max(c.newest, min(u.time, st.stamp))
		}
	}
	if !c.halted && !outcome.OK() && outcome != codec.Erased {
		c.halted = true
		if offset > p.Offset {
			st.loseStreamed(c.stream, stretch.Lost)
			p.Offset, p.Epoch = offset, -1
		}
	}
	c.update++
	c.left--
	c.finishStretches(st)
	return outcome
}

// save takes an update of a partition whose clock has come to a time.
func (c *streamCommand) save(st *store, u *update, clock int64, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	outcome := c.judge(st, u, clock)
	switch {
	case outcome == codec.Duplicate && st.rules >= codec.RulesV6 && st.repaired.Contains(u.time): // its ID may now have the corrected values
	case outcome != codec.Saved:
		outcome = st.recognise(u, outcome)
	case c.halted:
		if st.markCorrectedBy(u) != nil {
			return codec.Overtaken
		}
		return st.recognise(u, codec.Overtaken)
	case !st.admitStreamed(u, line):
		outcome = st.recognise(u, codec.Duplicate)
		c.newestRepeat = max(c.newestRepeat, u.time)
	}
	if u.time <= st.erasedUpTo {
		if st.erasedOrExempt(u, outcome == codec.Saved) {
			return codec.Erased
		}
		s = st.findAgain(u)
	}
	if outcome == codec.IDConflict && !c.halted {
		return st.correct(u)
	}
	if outcome == codec.Saved {
		st.markUnblocked(u)
		st.noteLateFirsts(u, ledger.NoWriter, false)
		// With a short keep, a backlog's sightings expire before they are as old as a live event may be.
		mayBeHistory := u.time < st.stamp-maxLateness || st.rules >= codec.RulesV4
		if mayBeHistory && st.entities[u.entity].keepsFirstSeen && st.backdate(u, true) {
			s = st.findAgain(u)
		}
		st.write(u, s, noteInFill)
		if clock < c.movedAt {
			st.doubtRepeat(c.Stream, u)
		}
	}
	return outcome
}

// judge returns Saved if an update counts, should its ID be unknown.
func (c *streamCommand) judge(st *store, u *update, clock int64) codec.Outcome {
	unsure := u.time <= st.forgottenUpTo() && st.forgot(u.entity, u.time)
	switch {
	case u.time < 0:
		return codec.Invalid
	case u.time > st.stamp+maxEarliness:
		return codec.TooEarly
	case wasTakenBeforeMove(u.time, clock, c.movedAt, unsure):
		return codec.Duplicate
	case unsure && u.time < clock-maxLateness:
		return codec.TooLateForgotten
	case u.time < clock-maxStreamLateness:
		return codec.TooLate
	case unsure && (!c.Disjoint || u.time <= c.repeatsUpTo):
		return codec.Forgotten
	case u.time < st.cutoffs.unblockedBefore: // it may name an erased key that the blocklist no longer has
		return codec.TooLate
	case len(st.losses) > 0 && st.underRepair(u.key, u.time):
		return codec.UnderRepair
	}
	return codec.Saved
}

// admitStreamed takes note of a streamed update, and reports whether it was new.
func (st *onceState) admitStreamed(u *update, line *dedup.Line) bool {
	// An ID from far ahead of the slowest partition would keep all that follow it in the backlog.
	if u.time >= st.stamp-st.rememberIDs || u.time > st.streams.reached+maxBacklogLead {
		if !st.remember(u, line) {
			return false
		}
		st.addToLedger(u, 0, true)
		return true
	}
	backlog := &st.streams.backlog
	if _, found := st.ids.Find(u.id); found || !backlog.Add(&u.id) {
		return false
	}
	backlog.stampNewest(max(u.time, backlog.last()), u.time, st.rememberIDs, true)
	// To an import this is an update without an ID, since the backlog keeps another pace than the log that it goes by.
	st.backlogged = true
	st.reviseForBacklog()
	span := st.spanFor(u, 0)
	span.Add(u.event, u.id.Fingerprint, u.time)
	if span.FirstID = 0; span.Count <= codec.SparseSpanEvents {
		st.noteSparse(u)
	}
	return true
}
