package daemon

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
)

func TestAnEmptyNodeDoesNotFollowACallerThatWasGivenUp(t *testing.T) {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	group := shardmap.Shard{Want: []shardmap.NodeID{1, 2}}
	old := &shardmap.Map{Cluster: [16]byte{1}, Version: 1, Schema: s, Nodes: []shardmap.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}, Catalog: group, Shards: []shardmap.Shard{group}}
	recovered := old.Clone()
	recovered.Version, recovered.Forks, recovered.Nodes[1].GivenUpAt = 2, shardmap.Forks{{ID: 7, After: 1}}, 1
	nodeWith := func(m *shardmap.Map) string {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(m.Since(0)) }))
		t.Cleanup(node.Close)
		return node.Listener.Addr().String()
	}
	peers := admin.NewClient(nil, "", nil)
	defer peers.Close()
	for atJoin, wantFollowed := range map[*shardmap.Map]bool{old: true, recovered: false} {
		b := &bootstrap{server: &server{config: Config{Join: []string{nodeWith(atJoin)}}, self: shardmap.Node{Name: "n2"}, peers: peers}}
		if found := b.mapOfCaller(t.Context(), wire.Hello{To: 2, FromAddr: nodeWith(old)}); (found != nil) != wantFollowed {
			t.Errorf("with --join in lineage %v, the node followed its caller: %v", atJoin.Lineage(), found != nil)
		}
	}
}
