package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately"
)

func invalidPayment(i int) string {
	return fmt.Sprintf(`{"id":"e%d","time":NOW,"type":"payment","outcome":"ok","card_id":"c0","amount":"$1"}`, i)
}

func (s *streamed) wantOnlyFirstCardFlagged() {
	s.t.Helper()
	s.wantEach(func(card int) bool { return card != 0 })
}

func keylessPayment(i int) string {
	return fmt.Sprintf(`{"id":"e%d","time":NOW,"type":"payment","outcome":"ok","card_id":[],"amount":1}`, i)
}

// splitFlood has one consumer reject nine records, and the next, with more arguments, nine more.
func (s *streamed) splitFlood(record func(i int) string, more ...string) lately.Answer {
	s.t.Helper()
	s.sendValues(paymentJSON("first", "c0", 1, time.Now()))
	s.sendMany(9, record)
	if got := s.consumeOnce("--dead-letter", "rejected", "--unreadable-is-junk"); !got.Complete {
		s.t.Fatalf("nine dead letters made the answer incomplete: %s", got.Reason)
	}
	s.sendMany(9, func(i int) string { return record(9 + i) })
	got := s.consumeOnce(append(more, "--dead-letter", "rejected", "--unreadable-is-junk")...)
	s.deadLetters(18)
	return got
}

func TestDeadLettersAreFlaggedAcrossARestart(t *testing.T) {
	t.Parallel()
	t.Run("junk", func(t *testing.T) {
		if startStreamed(t).splitFlood(keylessPayment).Complete {
			t.Error("18 records in a row are dead letters, and the answer is complete")
		}
	})
	for name, record := range map[string]func(int) string{
		"invalid":    invalidPayment,
		"reused IDs": func(i int) string { return paymentJSON("first", "c0", int64(2+i), time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startStreamed(t)
			s.sendValues(paymentJSON("first", "c0", 1, time.Now()))
			s.spent[0] = 1
			s.sendMany(9, record)
			consumer := s.consume("--dead-letter", "rejected")
			s.wantOnlyFirstCardFlagged()
			s.interrupt(consumer)
			s.sendMany(9, func(i int) string { return record(9 + i) })
			s.consume("--dead-letter", "rejected")
			s.wantOnlyFirstCardFlagged()
			s.deadLetters(18)
		})
	}
}

func TestLateRecordsFromBeforeARestartAreFlaggedForTheirOwnEntities(t *testing.T) {
	s := startStreamed(t)
	s.sendValues(paymentJSON("first", "c0", 1, time.Now()))
	for _, first := range []int{1, 10} {
		s.sendMany(9, func(i int) string {
			return paymentJSON(fmt.Sprint("e", first+i), fmt.Sprint("c", first+i), 1, time.Now().Add(-20*time.Minute))
		})
		s.consumeOnce("--dead-letter", "rejected")
	}
	for card := range streamCards {
		if got, want := s.spendOf(card).Complete, card < 1 || card > 18; got != want {
			t.Errorf("card %d: complete is %v, want %v", card, got, want)
		}
	}
}

func TestRecordsThatAnEarlierMappingAcceptedAreNoJunk(t *testing.T) {
	s := startStreamed(t)
	s.sendMany(9, func(i int) string {
		return fmt.Sprintf(`{"id":"old%d","at":NOW,"type":"payment","outcome":"ok","card_id":"c0","amount":1}`, i)
	})
	s.consumeOnce("--dead-letter", "rejected", "--unreadable-is-junk", "--rename", "at=time")
	s.sendValues(paymentJSON("new", "c0", 1, time.Now()))
	s.sendMany(9, keylessPayment)
	if got := s.consumeOnce("--dead-letter", "rejected", "--unreadable-is-junk"); got.Value != 10 || !got.Complete {
		t.Errorf("the sum is %d (complete: %v), want a complete 10", got.Value, got.Complete)
	}
}

// A new group lacks the last commit, as the group of a consumer that was killed just before it does.
func TestAFloodOfJunkIsFlaggedWithoutTheLastCommit(t *testing.T) {
	if startStreamed(t).splitFlood(keylessPayment, "--group", "another").Complete {
		t.Error("18 records in a row are dead letters, and the answer is complete")
	}
}
