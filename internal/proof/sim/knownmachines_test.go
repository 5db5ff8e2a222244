package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

// tellKnown reports a violation of one rule to a known bug's mark. Any other fails the test.
func tellKnown(t *testing.T, name, rule string, script func(s *story)) {
	bug := knownbug.Open(t, name)
	s := newStory(1, threeNodes)
	err := s.catch(func() {
		s.expectSettled()
		script(s)
	})
	if v, ok := errors.AsType[*Violation](err); ok && v.Rule == rule {
		bug.Error(v.Detail)
	} else if err != nil {
		t.Fatal(err)
	}
}

func TestKnownACallerThatIsFrozenWithItsPrimaryGetsAStaleAnswer(t *testing.T) {
	tellKnown(t, "two-frozen-machines-agree-on-a-stale-answer", "fenced", func(s *story) {
		l, w := s.freezeWithCaller()
		s.awaitEnd(l.ask(5*time.Second, api.Check{}, w.key))
	})
}
