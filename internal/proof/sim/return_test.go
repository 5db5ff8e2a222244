package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

// These stories are about what a returning node may cost the others.

func TestNodeThatStillReplaysIsHandedNoPrimary(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.kill()
		s.untilLeads(s.n2)
		s.saveMany(3)
		s.n1.start() // its first heartbeats go out before it knows what it missed
		s.n1.process.applyStalled = true
		s.neverLeads(s.n1, 3*time.Second)
	})
}

func TestACopyThatCatchesUpHoldsNoRead(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.kill()
		s.saveMany(40)
		s.n3.start()
		s.n3.process.applyStalled = true
		s.run(time.Second)
		asked := s.now
		r := s.awaitReply(s.ask(s.n3, wire.Quorum))
		s.expect(!r.answered() && s.now-asked < 10*time.Millisecond, "n3 replied after %v", s.now-asked)

		s.n3.process.applyStalled = false
		s.run(time.Second)
		s.expect(s.awaitReply(s.ask(s.n3, wire.Quorum)).answered(), "n3 has caught up, and still doesn't answer")
	})
}

func TestANodeThatWasCutOffLeadsOnlyOnceItsClientsCanHaveReconnected(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		reconnect := s.isolate(s.n1)
		s.run(2 * time.Second)
		reconnect()
		s.neverLeads(s.n1, 2*time.Second)
		s.untilLeads(s.n1)
	})
}

func TestQuorumReadDoesNotFetchALongBacklog(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 3, replica.Append)
		s.saveMany(100)
		s.run(300 * time.Millisecond)
		entries := 0
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Messages {
				if m.Kind == replica.Level || m.Kind == replica.LevelReply {
					entries += len(m.Entries)
				}
			}
		})
		r := s.ask(s.n3, wire.Quorum)
		s.run(300 * time.Millisecond)
		s.expect(entries == 0 && !r.answered(), "a read had %d entries fetched", entries)
	})
}

func TestBacklogIsPacedUnlessCommitsWaitForIt(t *testing.T) {
	const backlog = 1500
	for name, needed := range map[string]bool{"paced": false, "needed": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				s.n3.kill()
				s.run(time.Second)
				for range backlog {
					s.n1.process.step(func() { s.n1.process.host.Propose(0, nil, nil, nil) })
				}
				s.run(300 * time.Millisecond)
				largest := 0
				s.watch(func(f *replicaset.Frame) {
					entries := 0
					for _, m := range f.Messages {
						entries += len(m.Entries)
					}
					if f.To == s.n3.id {
						largest = max(largest, entries)
					}
				})
				if needed {
					s.n2.kill()
					s.run(450 * time.Millisecond)
				}
				s.n3.start()
				s.until("n3's catching up", func() bool { return s.state(s.n3).Applied > backlog })
				s.expect(largest >= backlog == needed, "n3 was sent %d entries at once", largest)
			})
		})
	}
}
