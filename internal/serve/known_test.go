package serve

import (
	"reflect"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire"
)

func TestKnownAClientOfVersion2CanTellThatAnAnswerMayMissAttempts(t *testing.T) {
	bug := knownbug.Open(t, "old-clients-lose-the-burst-flag")
	a := newAdmitting(t)
	a.session.out.v2.Store(true)
	a.session.out.add(wire.Reply{MayMissConcurrent: true})
	a.session.out.add(wire.Reply{})
	a.session.out.flush()
	if reflect.DeepEqual(a.conn.replies[0], a.conn.replies[1]) {
		bug.Error("a doubtful answer and a sure one look the same")
	}
}
