package health

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func TestAStopBesideABrokenLinkIsNotSafe(t *testing.T) {
	s := newScene()
	s.answers[1].Peers = []admin.PeerReport{{ID: 3, SilentMs: 60_000}}
	nodes := NewSurvey(s.m, s.answers, time.Unix(0, 0)).Status().Nodes
	if nodes[0].SafeToStop || !strings.Contains(nodes[0].Why, "between n2 and n3") {
		t.Errorf("n2 doesn't hear n3, and n1 is safe to stop: %v, %q", nodes[0].SafeToStop, nodes[0].Why)
	}
	if !nodes[1].SafeToStop {
		t.Errorf("n2 is not safe to stop: %s", nodes[1].Why)
	}
}
