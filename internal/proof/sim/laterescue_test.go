package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

func TestATailThatComesAfterANewSchemaFlagsItsCardUntilItsSenderSavesIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		resume, appends := s.dropForwards(s.n2), s.intercept(1, 0, replica.Append)
		calls := s.pendingChecks(sender, 1)
		sender.pause()
		s.n1.kill()
		s.n3.kill()
		clear(s.n3.mark.Tails())
		s.oracle.lostMemory[s.n3.id] = true
		s.n3.start()
		resume()
		appends.lift()
		s.run(electionLimit)
		s.planner.changeSchema()
		s.run(2 * time.Second)
		s.n1.start()
		s.run(2 * time.Second)
		got := s.answerAbout(other, calls[0])
		s.expect(!got.complete && !s.oracle.marked[0], "the card has %+v, and the whole shard is marked: %v", got, s.oracle.marked[0])
		sender.resume()
		s.run(3 * time.Second)
		s.expectCounted(other, calls)
	})
}
