package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file keeps a shard's place in its streams. Offsets make a replay count once. IDs do the same for an event that
// is in a stream twice, or that also comes by another path, so the shard keeps an ID until every stream has passed it.

// streams is the part of a store that concerns them.
type streams struct {
	list []codec.Stream
	// reached is the time up to which every stream has been taken, and heldIDs the most that any asks for.
	reached int64
	heldIDs uint64
	slowest int // the index of a stream that has come no further
	// passed is the highest that reached has been, or the stamp at which the first stream came.
	passed int64
	// backlog has the IDs of streamed events that were old when they came, timed by the events. Behind those of other
	// paths, in one log, none of them could expire until the streams had caught up.
	backlog recentIDs
	// unremembered is the latest event time among the updates that left no ID.
	unremembered int64
	// retiredUpTo bounds the event times that streams which are gone had brought. Their offsets went with them, so a
	// later stream may bring the same events, whatever its Disjoint says. It is 0 before RulesV3.
	retiredUpTo int64
	// leapt sums the leaps of the stamp while there were streams, since the last rewind. It is 0 before RulesV4.
	leapt int64
	// repeats has an element for each of list, and recovered spans the losses that the streams have ended. Both are
	// empty before RulesV4.
	repeats   []possibleRepeats
	recovered codec.Period
	// proved is the last reading of reached that rests on no producer's timestamp. The operator has named all streams for
	// the losses that end by namedUpTo. Both are 0 before RulesV4.
	proved, namedUpTo int64
}

// maxStreamLateness is how far an event may be behind its partition's clock. Half of it is the event's lateness, and
// the rest is for records whose producers' timestamps are out of order.
const maxStreamLateness = 2 * maxLateness

// maxBacklogLead is how far ahead of the slowest partition the backlog takes IDs.
const maxBacklogLead = 2 * maxLateness

// StreamsReached returns a time up to which the shard has certainly taken all its streams, or 0 if it has none.
func (s *Shard) StreamsReached() int64 { return s.reached.Load() }

// Streams describes the shard's streams.
func (s *Shard) Streams() []codec.Stream {
	s.mu.RLock()
	defer s.mu.RUnlock()
	list := slices.Clone(s.store.streams.list)
	for i := range list {
		list[i].Partitions = slices.Clone(list[i].Partitions)
	}
	return list
}

func (s *Shard) publishStreams() { s.reached.Store(s.store.provedReached()) }

func (st *onceState) provedReached() int64 {
	if s := &st.streams; st.rules >= codec.RulesV4 {
		return min(s.reached, max(s.proved, 1))
	}
	return st.streams.reached
}

// isProof reports whether a stream's clock comes from the brokers' offsets. A consumer lets no record's timestamp move it
// to within maxLateness of the present, which it may read from another node's clock.
func (st *onceState) isProof(clock int64) bool { return clock > st.stamp-maxLateness+maxEarliness }

func (st *onceState) noteProof() {
	if s := &st.streams; st.rules >= codec.RulesV4 && st.isProof(s.reached) {
		s.proved = s.reached
	}
	for i := 0; i < len(st.streams.list) && st.rules >= codec.RulesV7; i++ {
		s := &st.streams.list[i]
		if clock := s.Clock(); st.isProof(clock) || clock < s.Proved {
			s.Proved = clock
		}
	}
}

// idClock is the "now" by which IDs age. Short of a rewind it never goes back, since copies sweep at different moments.
func (st *onceState) idClock() int64 {
	if st.streaming {
		return st.streams.passed
	}
	return st.stamp
}

// settled returns the time before which no live event, and no event of a stream, can still be saved.
func (st *onceState) settled(now int64) int64 {
	if st.streaming {
		return max(st.streams.reached-maxStreamLateness, 0)
	}
	return max(now-maxLateness, 0)
}

// forgottenUpTo returns a time after which every update that the shard has taken is known by its ID.
func (st *onceState) forgottenUpTo() int64 {
	return max(st.ids.forgotten, st.streams.backlog.forgotten, st.streams.unremembered)
}

func (st *onceState) expireIDs() {
	heldFrom := int64(0)
	if st.ids.hasOverdue(st.stamp, st.rememberIDs) {
		heldFrom = st.heldFrom()
		st.ids.expire(st.idClock(), st.rememberIDs, heldFrom)
	}
	if !st.streaming && !st.backlogged {
		return
	}
	s, reached := &st.streams, st.stamp
	periods := s.backlog.periods
	if st.streaming {
		reached = s.reached
		if heldFrom == 0 {
			st.ids.limitOverdue(st.stamp, st.rememberIDs, s.heldIDs)
		}
		if st.rules >= codec.RulesV4 {
			// A current stream would hold the younger ones too, so only a shortage of memory ends those (shed.go).
			s.backlog.limitOverdue(s.backlog.last(), st.rememberIDs+maxLateness, 2*s.heldIDs)
		} else {
			s.backlog.limitOverdue(math.MaxInt64, 0, 2*s.heldIDs)
		}
	}
	if s.backlog.hasOverdue(reached, st.rememberIDs+maxLateness) {
		s.backlog.expire(reached, st.rememberIDs+maxLateness, st.heldFrom())
	}
	st.backlogged = s.backlog.Len() > 0
	s.noteForgotten(periods[:len(periods)-len(s.backlog.periods)])
}

// backlogRevision is what an update of a backlog adds to the shard's revision under RulesV4. Any other change adds 1, so the
// low bits count those alone.
const backlogRevision = 1 << 20

func (st *onceState) reviseForBacklog() {
	if st.rules >= codec.RulesV4 {
		st.revision += backlogRevision
	} else {
		st.revision++
	}
}

// isAtRevision reports whether a comparison with the ledger of that revision still holds. One of settled times outlasts
// any updates of a backlog, since those are later. Whatever moves the settled time back must therefore add 1.
func (st *onceState) isAtRevision(revision uint64, ofSettled bool) bool {
	return revision == st.revision || ofSettled && (st.revision-revision)%backlogRevision == 0
}

// reviewStreams follows any change to the list.
func (st *onceState) reviewStreams() {
	s := &st.streams
	st.streaming, st.backlogged = len(s.list) > 0, s.backlog.Len() > 0
	s.reached, s.heldIDs = 0, 0
	if !st.streaming {
		return
	}
	s.reached = math.MaxInt64
	for i := range s.list {
		if clock := max(s.list[i].Clock(), 1); clock < s.reached {
			s.reached, s.slowest = clock, i
		}
		s.heldIDs = max(s.heldIDs, s.list[i].HeldIDs)
	}
	s.passed = max(s.passed, s.reached)
}

// registerStream applies a command of KindOpenStream or KindMoveStream.
func (st *onceState) registerStream(c *codec.Control) codec.Outcome {
	if !c.Declares {
		st.keepEarlierMarksFromStreams()
	}
	if c.Kind == codec.KindMoveStream {
		return st.moveStream(&c.Stream, c.Number)
	}
	return st.openStream(&c.Stream, c.Number, nil)
}

// openStream calls onMove, if that is set, where it would otherwise take the stream that it replaces for lost.
func (st *onceState) openStream(opened *codec.Stream, replaces uint64, onMove func(first *codec.Stream)) codec.Outcome {
	s := &st.streams
	i := slices.IndexFunc(s.list, func(held codec.Stream) bool { return held.Name == opened.Name })
	partitions, settled := len(opened.Partitions), st.settled(st.stamp)
	for n := range s.list {
		if n != i {
			partitions += len(s.list[n].Partitions)
		}
	}
	for n := range opened.Partitions {
		opened.Partitions[n].Clock = min(opened.Partitions[n].Clock, st.stamp)
	}
	switch {
	case partitions > codec.MaxPartitions || (i < 0 && len(s.list) == codec.MaxStreams):
		return codec.Invalid
	case i < 0:
		s.passed, s.list = st.idClock(), append(s.list, *opened)
		if st.rules >= codec.RulesV4 {
			s.repeats = append(s.repeats, possibleRepeats{s.retiredUpTo, s.backlog.Tail})
			st.noteRevision() // a restore from an earlier backup would not know of this stream
			// Only timestamps date the records that wait for a new stream, so any window may lack them.
			if !st.isProof(opened.Clock()) {
				s.proved = st.longestHorizon()
			}
		}
	case s.list[i].ID == opened.ID:
		held := &s.list[i]
		held.HeldIDs, held.CarriesAll, held.Carries = opened.HeldIDs, opened.CarriesAll, opened.Carries
		held.Partitions = append(held.Partitions, opened.Partitions[min(len(held.Partitions), len(opened.Partitions)):]...)
	case s.list[i].ID == replaces && onMove != nil:
		onMove(&s.list[i])
		s.list[i] = *opened
		st.dropRetiredTallies()
		st.dropRetiredTimes()
	case s.list[i].ID == replaces:
		// Nobody can tell what was written to the old topic after the last that was read of it.
		st.loseStreamed(&s.list[i], codec.Period{From: max(s.list[i].Clock()-maxLateness, 0), To: math.MaxInt64})
		s.list[i] = *opened
		st.noteRetirement()
		if st.rules >= codec.RulesV4 {
			s.repeats[i].upTo = max(s.repeats[i].upTo, s.retiredUpTo)
		}
	default:
		return codec.Overtaken
	}
	st.reviewStreams()
	if st.rules >= codec.RulesV4 && st.settled(st.stamp) < settled {
		st.revision++
	}
	st.noteProof()
	return codec.Saved
}

func (st *onceState) retireStream(name string) codec.Outcome {
	s := &st.streams
	i := slices.IndexFunc(s.list, func(held codec.Stream) bool { return held.Name == name })
	if i < 0 {
		return codec.Duplicate
	}
	s.list, st.missing.healing.areAllThere = slices.Delete(s.list, i, i+1), false
	if st.rules >= codec.RulesV4 {
		s.repeats = slices.Delete(s.repeats, i, i+1)
	}
	st.noteRetirement()
	st.reviewStreams()
	st.noteProof()
	return codec.Saved
}

func (st *onceState) loseStreamed(s *codec.Stream, p codec.Period) {
	p.To = min(p.To, st.stamp+maxEarliness+1)
	if !p.Empty() {
		st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapStream, Period: p}, streamSource: st.sourceOf(s)})
	}
}

// recoverByStreams ends the losses of a restore or a recovery that the streams have made good. Both take the shard's
// offsets back with its events, so the streams bring again all that they carry.
//
// The shard doesn't know of a stream that began after the state which it went back to. So it waits until the operator
// has named all streams to lately vouch.
func (st *onceState) recoverByStreams() {
	st.noteProof()
	brought := st.settled(st.stamp) // the streams have brought every event before this time
	if st.rules >= codec.RulesV4 {
		if slices.ContainsFunc(st.losses, isUndone) {
			return
		}
		brought = min(st.provedReached()-maxStreamLateness, st.streams.namedUpTo)
	}
	covered, carryAll := st.streamsCarryAllSince()
	if !carryAll {
		return
	}
	st.healByStreams(false)
	for i := range st.losses {
		if l := &st.losses[i]; l.streamsMayEnd() && l.To <= brought {
			if st.rules >= codec.RulesV4 {
				st.streams.recovered = st.streams.recovered.Hull(l.Period)
			}
			l.To = min(l.To, covered)
		}
	}
	st.losses = slices.DeleteFunc(st.losses, func(l loss) bool { return l.Empty() })
}

// vouchForStreams notes that the shard's streams are all that there are. upTo is as in vouch.
func (st *onceState) vouchForStreams(upTo int64) {
	st.streams.namedUpTo = max(st.streams.namedUpTo, min(upTo, st.stamp+maxEarliness+1))
}

func (l *loss) streamsMayEnd() bool { return l.Gap == codec.GapRestore || l.Gap == codec.GapLoss }

// mayHaveLost reports whether a restore or a recovery may have lost events of a time, which streams are trusted to bring back.
func (st *onceState) mayHaveLost(time int64) bool {
	return st.streams.recovered.Contains(time) || slices.ContainsFunc(st.losses, func(l loss) bool { return l.streamsMayEnd() && l.Contains(time) })
}

func (st *onceState) describeStreams(now int64) *codec.Streams {
	s := &st.streams
	crowded := st.ids.Len()+s.backlog.Len() > s.heldIDs/4
	return &codec.Streams{Now: max(now, st.stamp), Forgotten: st.forgottenUpTo(), Crowded: crowded, Streams: s.list}
}

func (s *streams) rewind(stamp int64) {
	for i := range s.list {
		for n := range s.list[i].Partitions {
			p := &s.list[i].Partitions[n]
			p.Clock = min(p.Clock, stamp)
		}
		s.list[i].Proved = min(s.list[i].Proved, stamp)
	}
	s.passed, s.unremembered = min(s.passed, stamp), min(s.unremembered, stamp+maxEarliness)
	s.retiredUpTo = min(s.retiredUpTo, stamp+maxEarliness)
	s.proved, s.namedUpTo = min(s.proved, stamp), min(s.namedUpTo, stamp)
	for i := range s.repeats {
		s.repeats[i].upTo = min(s.repeats[i].upTo, stamp+maxEarliness)
	}
	s.backlog.rewind(stamp)
}

func (st *onceState) appendStreams(dst []byte) []byte {
	s := &st.streams
	dst = s.backlog.appendTo(varint.Append(codec.AppendStreams(dst, s.list), uint64(s.passed), uint64(s.unremembered)))
	if st.rules >= codec.RulesV3 {
		dst = varint.Append(dst, uint64(s.retiredUpTo))
	}
	if st.rules >= codec.RulesV4 {
		dst = varint.Append(dst, uint64(s.leapt))
		for _, r := range s.repeats {
			dst = varint.Append(dst, uint64(r.upTo), r.backlogFrom)
		}
		dst = varint.Append(s.recovered.AppendTo(dst), uint64(s.proved), uint64(s.namedUpTo))
	}
	for i := 0; i < len(s.list) && st.rules >= codec.RulesV7; i++ {
		dst = varint.Append(codec.AppendDeclaration(dst, s.list[i].Carries), uint64(s.list[i].Proved))
	}
	return dst
}

func (st *onceState) readStreams(r *codec.Reader, format codec.Rules) streams {
	s := streams{list: r.Streams(), passed: readTime(r), unremembered: readTime(r), backlog: st.readRecentIDs(r)}
	if format >= codec.RulesV3 {
		s.retiredUpTo = readTime(r)
	}
	if format >= codec.RulesV4 {
		s.leapt = readTime(r)
		for range s.list {
			s.repeats = append(s.repeats, possibleRepeats{readTime(r), readPosition(r)})
		}
		s.recovered = r.Period()
		s.proved, s.namedUpTo = readTime(r), readTime(r)
	}
	for i := 0; i < len(s.list) && format >= codec.RulesV7; i++ {
		s.list[i].Carries, s.list[i].Proved = r.Declaration(), readTime(r)
	}
	return s
}

func (st *onceState) hasPartition(p codec.PartitionRef) bool {
	return slices.ContainsFunc(st.streams.list, func(s codec.Stream) bool { return s.ID == p.Stream && p.Partition < len(s.Partitions) })
}
