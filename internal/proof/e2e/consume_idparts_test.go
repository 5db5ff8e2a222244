package e2e

import (
	"fmt"
	"testing"
)

func attemptWith(column string) func(int) string {
	return func(i int) string {
		return fmt.Sprintf(`{"session":"s",%q:%d,"time":NOW,"type":"payment","outcome":"ok","card_id":"c0","amount":1}`, column, i)
	}
}

func TestANewStreamIsRefusedIfItsRecordsLackAPartOfTheID(t *testing.T) {
	s := startStreamed(t)
	s.sendMany(5, attemptWith("attempt"))
	refusal := s.consume("--id-from", "session,retry")
	s.waitForLog(refusal, "--absent retry")
	<-refusal.Exited
	if got := s.consumeOnce("--id-from", "session,attempt,retry", "--absent", "retry"); got.Value != 5 || !got.Complete {
		t.Errorf("with an optional part, the sum is %d of 5, and complete is %t", got.Value, got.Complete)
	}
}

func TestARenamedPartOfTheIDMakesAnswersIncomplete(t *testing.T) {
	s := startStreamed(t)
	s.sendMany(5, attemptWith("attempt"))
	s.consumeOnce("--id-from", "session,attempt")
	s.sendMany(5, attemptWith("attempt_no"))
	if got := s.consumeOnce("--id-from", "session,attempt"); got.Complete {
		t.Errorf("the sum is %d of 10, and complete", got.Value)
	}
}
