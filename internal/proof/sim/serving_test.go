package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
)

// The read is put to sleep for long enough that a write which had gone ahead of it would be applied.
func TestAWriteDoesNotOvertakeAReadOfItsConnection(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		p, w := s.n1.process, s.probes.newWrite(0, 1, 0)
		r := &read{key: w.key, arrivedAt: s.now}
		p.stall = 200 * time.Millisecond
		p.serveProbe(p.server.NewWorker(), &probeConn{p: p, read: r, attempt: w.newAttempt()}, r.op(), w.op(0))
		s.expect(s.awaitReply(r).answered() && r.shown&w.events[0].bit == 0, "the read got %v, and counted %b", r.reply.Status, r.shown)
	})
}

// statusCounter is a connection that counts its replies.
type statusCounter struct {
	c      *cluster
	counts map[wire.Status]int
}

func (k statusCounter) Unsent() int { return 0 }

func (k statusCounter) Send(frames []byte) {
	for reply := range k.c.replies(frames) {
		k.counts[reply.Status]++
	}
}

func TestANodeHoldsOnlySoManyReads(t *testing.T) {
	const reads = 100_000
	tellOnce(t, threeNodes, func(s *story) {
		s.intercept(2, 0, replica.Level)
		p, conn := s.n2.process, statusCounter{s.cluster, map[wire.Status]int{}}
		ops := make([]wire.Op, reads)
		for i := range ops {
			ops[i] = (&read{key: s.oracle.anyKey(0), mode: wire.Quorum}).op()
		}
		p.serveRequest(p.worker, conn, ops)
		refused := conn.counts[wire.Overloaded]
		s.expect(refused > reads/4 && refused < reads*3/4, "of %d reads, %d were refused at once", reads, refused)
		s.run(flow.MaxHold + time.Millisecond)
		s.expect(refused+conn.counts[wire.Unavailable] == reads, "the reads got %v", conn.counts)
	})
}

// fleet has so many nodes that they hold the acknowledgements of checks' events for most of a second.
var fleet = datacentre.with(func(s *shape) { s.nodes = 13 })

func TestTheAcknowledgementOfACheckWaitsForAnAnswerUntilItsDeadline(t *testing.T) {
	tell(t, fleet, func(s *story) {
		l, hold := s.newClient(), flow.PaceFor(s.nodes, 0).AcknowledgeCheck
		before, packets := l.core.Stats(), l.packets
		first := s.pendingChecks(l, 1)[0]
		s.run(hold / 2)
		s.expect(first.payments[0].logged() && first.unfinished(), "the acknowledgement didn't wait")

		second := s.pendingChecks(l, 1)[0]
		s.expect(!first.unfinished() && l.packets-packets == 4, "two checks took %d packets, and the first has the results %v", l.packets-packets, first.results)
		s.expectSaved(first, second)
		took := second.settledAt - second.beganAt
		s.expect(took > hold/2 && took < hold+10*time.Millisecond, "the last acknowledgement took %v", took)
		after := l.core.Stats()
		s.expect(after.Retries == before.Retries && after.Silences == 0 && l.packets-packets == 5, "the client took the wait for a failure: %+v", after)
	})
}

func TestARecordInAFleetDoesNotWaitBehindTheEventOfACheck(t *testing.T) {
	tell(t, fleet, func(s *story) {
		l := s.newClient()
		s.pendingChecks(l, 1)
		s.run(100 * time.Millisecond)
		k := s.awaitEnd(l.record(looseTimeout, s.pay()))
		s.expect(k.endedAt-k.beganAt <= flow.PaceFor(s.nodes, 0).Acknowledge+5*time.Millisecond, "the record took %v", k.endedAt-k.beganAt)
	})
}

func TestAcknowledgementsThatAreLostWithTheirNodeAreFetchedAgain(t *testing.T) {
	for name, fail := range primaryFailures {
		t.Run(name, func(t *testing.T) {
			tell(t, fleet, func(s *story) {
				l := s.newClient()
				calls := s.pendingChecks(l, 5)
				s.run(100 * time.Millisecond)
				s.expect(calls[4].payments[0].logged() && calls[4].unfinished(), "no acknowledgement is being held")
				fail(s)
				failedAt := s.now
				s.expectSaved(calls...)
				s.expect(s.now-failedAt < recoveryLimit, "the results took %v", s.now-failedAt)
			})
		})
	}
}
