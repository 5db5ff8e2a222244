package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
)

// askPair asks the nodes for a half each, at once.
func (s *story) askPair(nodes ...*machine) *pairRead {
	pair := &pairRead{}
	for _, m := range nodes {
		s.askHalf(pair, m)
	}
	return pair
}

func (s *story) askHalf(pair *pairRead, m *machine) {
	if m.process != nil {
		m.process.readWith(&read{key: s.oracle.keyWithRoom(0, 0), mode: wire.Half, pair: pair, arrivedAt: s.now}, m)
	}
}

func (p *pairRead) counts(w *write) bool {
	return len(p.joined) > 0 && p.joined[0].shown&w.events[0].bit != 0
}

func TestPairReadShowsAWriteThatOnlyOneSecondaryHas(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 2, replica.Append)
		w := s.save()
		s.n1.process.pause()
		for _, pair := range []*pairRead{s.askPair(s.n2, s.n3), s.askPair(s.n3, s.n2)} {
			s.run(15 * time.Millisecond)
			s.expect(pair.counts(w), "the secondaries didn't answer without the primary")
		}
	})
}

func TestPairReadWaitsForWhatIsFsyncedAndNotApplied(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n2.process.applyStalled, s.n3.process.applyStalled = true, true
		w := s.save()
		pair := s.askPair(s.n2, s.n3)
		s.run(50 * time.Millisecond)
		s.expect(len(pair.joined) == 0, "the secondaries answered")
		s.n2.process.applyStalled, s.n3.process.applyStalled = false, false
		s.run(50 * time.Millisecond)
		s.expect(pair.counts(w), "the secondaries never answered")
	})
}

// The entity always has a write in flight, and the primary hears no acknowledgement, so it can announce no commit.
func TestPairReadsOfAHotEntityNeedNoRoundTrip(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(0, 1, replica.Ack)
		slowestNotice := 15 * (s.syncTime + s.latency)
		for range 50 {
			s.clients.newWrite(0, 1, 0).send(s.n1)
			s.run(2 * time.Millisecond)
			pair := s.askPair(s.n2, s.n3)
			s.expect(s.runUntil(slowestNotice, func() bool { return len(pair.joined) > 0 }), "a read waited for more than the primary's notice")
		}
	})
}

func TestSecondaryCommitsOnNoticeOnlyWhatAMajorityHasFsynced(t *testing.T) {
	applies := func(s *story, m *machine) bool {
		before := s.state(m).Applied
		s.offer(s.primary(0))
		s.run(200 * time.Millisecond)
		return s.state(m).Applied > before
	}
	t.Run("the primary's disk is stalled", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.intercept(1, 3, replica.Append)
			s.n1.diskStalled = true
			s.expect(!applies(s, s.n2), "n2 applied what only it has fsynced")
		})
	})
	t.Run("the notice is of an earlier primary", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.intercept(1, 0, replica.Append)
			s.intercept(2, 0, replica.Notice)
			for range 8 {
				s.offer(s.n1)
			}
			s.n1.kill()
			s.keepFromStanding(s.n3)
			s.save()
			s.run(200 * time.Millisecond)
			s.n2.diskStalled = true
			s.expect(!applies(s, s.n3), "n3 applied what only it has fsynced")
		})
	})
	t.Run("its entry is of an earlier epoch", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.intercept(0, 0, replica.Append)
			s.offer(s.n1)
			s.n1.kill()
			s.untilLeads(s.n2)
			s.n1.start()
			s.until("n1's return", func() bool { return s.state(s.n1).Primary == 2 })
			before, p, primary := s.state(s.n1).Commit, s.n1.process, s.state(s.n2)
			notice := replica.Message{Kind: replica.Notice, Epoch: primary.Epoch, Trust: replica.Trusted, End: primary.End}
			p.step(func() {
				p.host.Receive(&host.Frame{From: 2, To: 1, Incarnation: s.n2.process.incarnation, Messages: []replica.Message{notice}})
			})
			s.expect(s.state(s.n1).Commit <= max(before, primary.Commit), "n1 committed an entry that the primary lacks")
		})
	})
	t.Run("it is suspect", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.intercept(2, 0, replica.Probe)
			s.n2.wipe()
			s.n2.start()
			s.save()
			s.run(time.Second)
			s.intercept(1, 3, replica.Append)
			s.expect(!applies(s, s.n2), "n2 counted itself")
		})
	})
	t.Run("its own disk is stalled", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.n2.diskStalled, s.n3.diskStalled = true, true
			s.expect(!applies(s, s.n2), "n2 applied what only the primary has fsynced")
		})
	})
	t.Run("there are five voters", func(t *testing.T) {
		tell(t, fiveCopies, func(s *story) {
			for _, other := range []nodeID{3, 4, 5} {
				s.intercept(1, other, replica.Append)
			}
			s.expect(!applies(s, s.n2), "n2 applied what two of five have fsynced")
		})
	})
}

func TestPairReadNeedsTwoOfThePresentThreeVoters(t *testing.T) {
	t.Run("one went back", func(t *testing.T) { tell(t, threeNodes, lastHolderOfAWriteWentBack) })
	t.Run("two of five", func(t *testing.T) {
		tell(t, fiveCopies, func(s *story) {
			s.intercept(1, 2, replica.Append)
			s.intercept(1, 3, replica.Append)
			s.save()
			s.expect(len(s.askPair(s.n2, s.n3).joined) == 0, "two of five answered")
		})
	})
	t.Run("one is a learner", func(t *testing.T) {
		tell(t, spareNodes, func(s *story) {
			n4 := s.node(4)
			s.planner.want(0, 1, 2, 4)
			s.until("n4's first answer", func() bool { return n4.view(0) != nil && n4.view(0).MembershipDigest != 0 })
			s.expect(s.votes(n4, 4), "n4 answers, and is no voter")
		})
	})
	t.Run("one was replaced, and hasn't heard", func(t *testing.T) {
		tell(t, spareNodes, func(s *story) {
			s.n3.process.pause()
			s.planner.want(0, 1, 2, 4)
			s.until("the move", func() bool { return !s.planner.latest.Shards[0].Moving() })
			s.run(300 * time.Millisecond)
			s.intercept(1, 2, replica.Append)
			s.save()
			s.expect(len(s.askPair(s.n2, s.n3).joined) == 0, "a voter and a former one answered")
		})
	})
	t.Run("one has a clone, and hasn't heard", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.n2.process.pause()
			clone := s.n2.newClone()
			s.run(10 * time.Millisecond)
			clone.start()
			s.until("the clone's recovery", func() bool { return clone.view(0) != nil && clone.view(0).Trusted })
			s.intercept(1, 3, replica.Append)
			s.save()
			s.expect(len(s.askPair(s.n2, s.n3).joined) == 0, "a superseded copy answered")
		})
	})
}

// A read that took its ticket under one membership may be answered under the next.
func TestNewMembershipAnswersOnceAllThatWasFsyncedIsApplied(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		before := s.n2.view(0).MembershipDigest
		s.n2.process.applyStalled = true
		s.save()
		s.run(50 * time.Millisecond)
		s.n3.wipe()
		s.n3.start()
		s.until("n2's hearing of it", func() bool { return s.n2.view(0).MembershipDigest != before })
		s.expect(s.n2.view(0).MembershipDigest == 0, "n2 answers")
	})
}

func TestNoticeIsOnlyOfWhatOutlivesAPowerCut(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(0, 1, replica.Ack, replica.Append)
		var noticed replica.Index
		s.watch(func(f *host.Frame) {
			for _, m := range f.Messages {
				if m.Kind == replica.Notice && f.From == 1 {
					noticed = m.End.Index
				}
			}
		})
		for noticed == 0 {
			s.clients.newWrite(0, 1, 0).send(s.n1)
			s.runUntil(100*time.Microsecond, func() bool { return noticed != 0 })
		}
		s.n1.cutPower()
		s.n1.start()
		s.until("n1's start", func() bool { return s.n1.view(0) != nil })
		s.expect(s.state(s.n1).End.Index >= noticed, "n1 gave notice of entry %d, and lost it", noticed)
	})
}

// A real node's fsync runs beside its steps, and can end between two entries of one step.
func TestPairReadKnowsOfAnFsyncBeforeThePrimaryDoes(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		var frames []host.Frame
		s.watch(func(f *host.Frame) {
			if f.To == 2 && slices.ContainsFunc(f.Messages, func(m replica.Message) bool { return len(m.Entries) > 0 }) {
				frames = append(frames, host.Frame{From: 1, To: 2, Incarnation: f.Incarnation, Messages: slices.Clone(f.Messages)})
			}
		})
		s.intercept(1, 0, replica.Append)
		w := s.offer(s.n1)
		s.offer(s.n1)
		p := s.n2.process
		s.n2.diskStalled = true
		p.step(func() {
			p.host.Receive(&frames[0])
			p.synced, _ = p.store.Sync()
			p.host.Receive(&frames[1])
		})
		p.step(func() { p.host.Synced(p.synced) })
		s.intercept(1, 2, heartbeats)
		s.until("the acknowledgement", func() bool { return w.outcomes != nil })
		s.askPair(s.n2, s.n3)
	})
}
