package daemon

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

func TestARecoveryWaitsForASurvivorThatLacksItsMap(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var calls atomic.Int32
	survivor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(wire.HeaderLineage) != "" {
			t.Error("a node of the earlier lineage would refuse this call")
		}
		if calls.Add(1) == 3 {
			giveUp()
		}
		_, _ = fmt.Fprint(w, `{"version": 1}`)
	}))
	defer survivor.Close()
	peers := admin.NewClient(nil, "", nil)
	defer peers.Close()
	m := &member{server: &server{}, id: 1}
	m.peers = peers.In(m.lineage)
	m.latest.Store(&shardmap.Map{Version: 2, Forks: shardmap.Forks{{ID: 7, After: 1}}, Nodes: []shardmap.Node{
		{ID: 1, Name: "n1"}, {ID: 2, Name: "n2", Addr: survivor.Listener.Addr().String()}, {ID: 3, Name: "n3", GivenUpAt: 1},
	}})
	if err := m.announceGivenUp(ctx); err == nil || !strings.Contains(err.Error(), "n2 runs and hasn't fetched the map") {
		t.Errorf("after %d calls, the recovery got %v", calls.Load(), err)
	}
}
