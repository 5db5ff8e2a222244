package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownARunOfDeadLettersIsFlaggedAcrossARestart(t *testing.T) {
	bug := knownbug.Open(t, "answers-lack-dead-letters")
	s := startStreamed(t)
	s.sendValues(paymentJSON("first", "c0", 1, time.Now()))
	var got lately.Answer
	for session := range 2 {
		s.sendMany(9, func(i int) string {
			return fmt.Sprintf(`{"id":"e%d-%d","time":NOW,"type":"payment","outcome":"ok","card_id":"c0","amount":"$1"}`, session, i)
		})
		got = s.consumeOnce("--dead-letter", "rejected")
	}
	s.deadLetters(18)
	if got.Complete {
		bug.Error("18 records in a row are dead letters, and the answer is complete")
	}
}
