package health

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAStopBesideABrokenLinkIsNotSafe(t *testing.T) {
	bug := knownbug.Open(t, "safe-to-stop-beside-a-broken-link")
	s := newScene()
	s.answers[1].Peers = []admin.PeerReport{{ID: 3, SilentMs: 60_000}}
	s.answers[2].Peers = []admin.PeerReport{{ID: 2, SilentMs: 60_000}}
	if NewSurvey(s.m, s.answers, time.Unix(0, 0)).Status().Nodes[0].SafeToStop {
		bug.Error("n1 is safe to stop, though n2 and n3 don't hear each other")
	}
}
