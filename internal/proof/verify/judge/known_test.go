package judge

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/proof/verify/history"
)

func TestKnownARetryThatGetsUnknownWithNoFaultIsCaught(t *testing.T) {
	bug := knownbug.Open(t, "the-judges-excuse-bugs")
	s := newStory()
	s.call("retry after every fault", history.Call{Writes: wrote(0, history.Unknown, "unavailable")})
	if Judge(&s.History).Err() == nil {
		bug.Error("a healthy cluster couldn't say that a saved event is a duplicate, and passed")
	}
}
