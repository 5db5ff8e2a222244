package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
)

func TestRemoveIfPresentTakesOutANodeThatJoinsMeanwhile(t *testing.T) {
	compiled, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	group := shardmap.Shard{Want: []shardmap.NodeID{1}}
	m := &shardmap.Map{Version: 1, Schema: compiled, Shards: []shardmap.Shard{group}, Catalog: group}
	join := func(id shardmap.NodeID, addr string) {
		m.Nodes = append(m.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", int(id)), Addr: addr, State: shardmap.Active})
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var reply any = struct{}{}
		switch {
		case r.URL.Path == "/v1/map":
			reply = m.Since(0)
		case strings.HasSuffix(r.URL.Path, "/n2/drain"):
			m.Version++
			join(3, r.Host)
		case r.Method == http.MethodDelete:
			m.Version, m.Removed = m.Version+1, append(m.Removed, m.Nodes[1])
			m.Nodes = append(m.Nodes[:1], m.Nodes[2:]...)
		}
		if err := json.NewEncoder(w).Encode(reply); err != nil {
			t.Error(err)
		}
	}))
	defer node.Close()
	addr := node.Listener.Addr().String()
	join(1, addr)
	join(2, addr)

	var out strings.Builder
	err = removeWhilePresent(t.Context(), &out, admin.NewClient([]string{addr}, "", nil), []string{"n2", "n3", "n4"})
	if want := "Removed n2.\nRemoved n3.\n"; err != nil || out.String() != want {
		t.Errorf("got %q and %v, want %q", out.String(), err, want)
	}
}
