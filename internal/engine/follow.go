package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file applies codec.Follow. While a shard follows, its own log only carries the archived shard's. Its own entries don't
// move its stamp, it takes no other control command but a change of the rules, and it answers only the queries of codec.IsFollowQuery.

// following is a shard's place in the archived shard's history. It counts while store.follows is set.
type following struct {
	checkpoint uint64
	at         codec.LogPosition
	// ownRules are those of the shard's own log, if they are later than the archived shard's, and else zero. The store has the
	// archived shard's rules, so that it applies each entry as that shard did. It takes its own when it stops following.
	ownRules codec.Rules
	// erasures is the answer to codec.InspectKeptErasures.
	erasures []byte
}

func (f following) appendTo(dst []byte) []byte {
	dst = f.at.AppendTo(varint.Append(dst, f.checkpoint))
	if f.ownRules != 0 || f.erasures != nil {
		dst = append(dst, byte(f.ownRules))
	}
	if f.erasures != nil {
		dst = codec.AppendBytes(dst, f.erasures)
	}
	return dst
}

func readFollowing(r *codec.Reader) following {
	f := following{checkpoint: r.Uvarint(), at: r.LogPosition()}
	if r.More() {
		f.ownRules = codec.Rules(r.Int(int(codec.NewestRules)))
	}
	if r.More() {
		f.erasures = append(f.erasures, r.Bytes()...)
	}
	return f
}

// controlWhileFollowing applies a control command of the shard's own log. It takes only a change of the rules.
func (s *Shard) controlWhileFollowing(command []byte) codec.Outcome {
	c, err := codec.ParseControl(command)
	if err != nil || c.Kind != codec.KindSetRules || c.Rules <= s.ownRules() || c.Rules > codec.NewestRules {
		return codec.Unavailable
	}
	s.following.ownRules = c.Rules
	return codec.Saved
}

func (s *Shard) ownRules() codec.Rules { return max(s.store.rules, s.following.ownRules) }

func (s *Shard) followState() codec.FollowState {
	state := codec.FollowState{Checkpoint: s.following.checkpoint, At: s.following.at}
	switch {
	case s.store.follows && s.restore != nil:
		state.Phase, state.Pages = codec.PhaseLoading, s.restore.pages
	case s.store.follows:
		state.Phase, state.Stamp = codec.PhaseFollowing, s.store.stamp
	case s.store.parsedSchema != nil || s.restore != nil:
		state.Phase = codec.PhaseOpen
	}
	return state
}

// describeFollowing answers codec.FollowQuery.
func (s *Shard) describeFollowing() codec.FollowState {
	state, unfinished := s.followState(), codec.Period{}
	if state.Seal = s.store.seal.For; state.Phase == codec.PhaseOpen {
		unfinished, state.Seal = s.store.undonePeriod(), s.store.seal.openedFrom
	} else if state.Phase != codec.PhaseFollowing {
		state.Seal = 0
	}
	if state.IsChild = s.store.isParent(); state.IsChild && state.Phase == codec.PhaseFollowing {
		state.AwaitsImport = s.store.awaitsImport()
	}
	for _, cutoff := range s.store.cutoffs.pending {
		unfinished = unfinished.Hull(codec.Period{From: cutoff.upTo - maxCutoffLead, To: cutoff.upTo})
	}
	if !unfinished.Empty() {
		state.UnfinishedFrom = max(unfinished.From, 1)
	}
	return state
}

// applyFollow needs no partial entry, since a shard that follows answers no reads.
func (a *Applier) applyFollow(job *Job, command []byte, last bool) {
	a.flush()
	a.endPartial()
	s, outcome := job.Shard, codec.Invalid
	s.pool.arena.Maintain()
	switch c, err := codec.ParseControl(command); {
	case err != nil || job.replayed:
	case s.closed || s.loader != nil:
		outcome = codec.Unavailable
	case c.Follow.Action == codec.Replay:
		outcome = a.replay(s, &c.Follow)
	default:
		s.change(func() { outcome = s.follow(&c.Follow, job.stamp()) })
	}
	job.Outcomes = append(job.Outcomes, outcome)
	s.change(func() {
		a.begin(job)
		s.publishStreams()
		if last {
			s.endEntry(job.Index)
		}
	})
}

func (a *Applier) replay(s *Shard, c *codec.Follow) codec.Outcome {
	if s.followState().Phase != codec.PhaseFollowing || !s.following.at.Reaches(c.At) {
		return codec.Overtaken
	}
	defer s.change(func() { s.keepErasures(c.Data, int64(c.Number)) })
	var jobs []Job
	for stamp, entry := range codec.StampedEntries(codec.SkipStamped(c.Data, s.following.at.Index-c.At.Index)) {
		jobs = append(jobs, Job{Shard: s, Index: s.index, Stamp: stamp, Data: entry, replayed: true})
	}
	if len(jobs) == 0 {
		return codec.Duplicate
	}
	if a.replayer == nil {
		a.replayer = new(Applier)
	}
	a.replayer.Apply(jobs)
	s.change(func() { s.following.at.Index += uint64(len(jobs)) })
	return codec.Saved
}

func (s *Shard) follow(c *codec.Follow, now int64) codec.Outcome {
	phase := s.followState().Phase
	switch {
	case c.Action == codec.StopFollowing:
		return s.stopFollowing(phase, c.Number, now)
	case c.Action == codec.BeginCheckpoint:
		return s.beginCheckpoint(phase, c)
	case phase != codec.PhaseLoading || c.Checkpoint != s.following.checkpoint:
		return codec.Overtaken
	case c.Action == codec.LoadPage:
		return s.restorePage(c.Number, c.Data)
	case !s.restore.whole() || s.restore.format < codec.RulesV5:
		return codec.Invalid
	}
	if s.restore.format < s.store.rules {
		s.following.ownRules, s.store.rules = s.ownRules(), s.restore.format
	}
	if s.store.finishLoad(nil) != nil {
		return codec.Invalid
	}
	s.store.stamp, s.restore = s.restore.stamp, nil
	return codec.Saved
}

func (s *Shard) beginCheckpoint(phase codec.FollowPhase, c *codec.Follow) codec.Outcome {
	goesBack := phase == codec.PhaseFollowing && c.At.Compare(s.following.at) <= 0
	if phase == codec.PhaseOpen || goesBack || c.Number != s.following.checkpoint {
		return codec.Overtaken
	}
	s.restore = &restore{loader: loader{thorough: true}}
	s.replaceStore().release(nil)
	s.store.rules = s.ownRules()
	s.store.stamp, s.store.follows, s.following = 0, true, following{checkpoint: c.Checkpoint, at: c.At}
	return codec.Saved
}

// stopFollowing opens the shard. sealedFor is the standby whose seal counts, or 0.
func (s *Shard) stopFollowing(phase codec.FollowPhase, sealedFor uint64, now int64) codec.Outcome {
	st := s.store
	if phase == codec.PhaseOpen {
		return codec.Duplicate
	} else if phase != codec.PhaseFollowing {
		return codec.Overtaken
	}
	st.setRules(s.ownRules())
	st.leaveParent()
	st.follows, s.following = false, following{}
	if st.openLoss != 0 { // the archived cluster's stop says nothing of the nodes that it had itself replaced
		st.openLoss = openUntilVouch
	}
	if st.isSealed && st.seal.For == sealedFor {
		st.openFromSeal()
	} else {
		st.resumeAfterGap(st.stamp, now)
		st.openSourcesLoss()
	}
	st.roster, st.settledAt = roster{}, 0 // the senders were another cluster's
	st.advance(now)
	st.endOverlap()
	return codec.Saved
}

// openSourcesLoss lets the gap grow, since the archived cluster may still be acknowledging events.
func (st *store) openSourcesLoss() {
	st.openLoss, st.cutoffs.recoveredAt = st.openLoss|openForSource, st.stamp
}
