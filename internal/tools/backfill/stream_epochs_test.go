package backfill

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/tools/consume"
)

func TestAPartitionThatIsCutAndGrowsAgainIsReadFromTheCutThoughNoRecordWasTaken(t *testing.T) {
	for _, how := range []string{"the stream starts at its end", "retention has taken all that was unread"} {
		s := steadyStream(t, 1000)
		if how == "the stream starts at its end" {
			s.restart(s.now+hour, 20, 0)
		}
		s.mayLose = true
		s.appendPayments(0, 20)
		s.pass(hour + minute)
		if how != "the stream starts at its end" {
			s.logs[0].first, s.logs[0].records = 20, nil
		}
		s.catchUp()
		s.passAndCatchUp(hour)
		s.logs[0].first, s.logs[0].end, s.logs[0].records = 0, 0, nil // its only broker comes back with an empty disk
		s.truncateAt(&s.logs[0], 0)
		s.appendPayments(0, 30)
		s.catchUp()
		s.want("c1", "count", 30*minute, "30?")
	}
}

func TestAStreamIsNotRetiredIfItsLogWasCutAndHasGrownAgain(t *testing.T) {
	for _, c := range []struct{ cut, grown int }{{20, 0}, {10, 5}, {10, 10}} {
		s := steadyStream(t, 1000)
		s.appendPayments(0, 20)
		s.catchUp()
		s.truncateAt(&s.logs[0], int64(c.cut))
		s.appendPayments(0, c.grown)
		topic, _ := s.describe(t.Context())
		_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Retire(t.Context(), "payments", topic, false)
		if c.grown == 0 && err != nil || c.grown > 0 && !errors.Is(err, consume.ErrUnread) {
			t.Errorf("with %+v, the retirement gave %v", c, err)
		}
	}
}
