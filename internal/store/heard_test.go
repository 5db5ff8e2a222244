package store

import (
	"testing"

	"github.com/latelydb/lately/internal/store/mark"
)

// A peer counts round trips for each ID. The count for the old one would make it believe that it has gone back.
func TestANodeThatJoinsAgainEchoesNothingThatItHeardUnderItsOldID(t *testing.T) {
	kept := &mark.Mem{}
	old, joined := &Store{config: Config{Self: 1, Mark: kept}}, &Store{config: Config{Self: 4, Mark: kept}}
	old.NoteHeard(mark.Peer{ID: 2, Rounds: 9})
	if old.HeardOf(2).Rounds != 9 || joined.HeardOf(2) != (mark.Peer{}) {
		t.Errorf("the old ID has heard %+v, and the new one %+v", old.HeardOf(2), joined.HeardOf(2))
	}
}
