package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire"
)

func TestKnownAPrimaryThatHandsOverSaysThatItRefusesWrites(t *testing.T) {
	bug := knownbug.Open(t, "a-primary-briefly-lacks-refusing-writes")
	tellKnown(t, bug, "", threeNodes, func(s *story) {
		s.run(time.Second)
		s.n1.process.applyStalled = true // the handover waits for the next entry to be applied
		s.offer(s.n1)
		s.run(10 * time.Millisecond)
		s.n3.memoryFull = true
		s.until("a refusal", func() bool { return s.n1.view(0).Writes == host.MemoryFull })
		s.expect(s.ask(s.n1, wire.Primary).reply.RefusingWrites, "an answer doesn't say that events are refused")
		s.planner.want(0, 2, 1, 3)
		s.until("a handover", func() bool { return s.n1.view(0).Successor != 0 })
		read := s.ask(s.n1, wire.Primary)
		s.expect(read.answered(), "the primary didn't answer")
		if !read.reply.RefusingWrites {
			bug.Errorf("while memory is full, the answer of a %v that hands over lacks refusing_writes", read.reply.Role)
		}
	})
}
