package shardmap_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
)

type ids = []shardmap.NodeID

// history gives versions 1 to 5 of a map, each with another kind of change.
func history(t testing.TB) []*shardmap.Map {
	first, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	group := shardmap.Shard{Want: ids{1, 2}, Have: ids{1, 2}, Changed: 1}
	maps := []*shardmap.Map{{
		Cluster: [16]byte{1}, Version: 1, Schema: first, SchemaChanged: 1, Restoring: true,
		Nodes:  []shardmap.Node{{ID: 1, Name: "a", Changed: 1}, {ID: 2, Name: "b", Changed: 1}, {ID: 3, Name: "c", Changed: 1}},
		Shards: []shardmap.Shard{group, group}, Catalog: group,
		Tokens: []shardmap.Token{{Name: "old"}}, TokensChanged: 1,
	}}
	for _, change := range []func(*shardmap.Map){
		func(m *shardmap.Map) { m.SetNode(shardmap.Node{ID: 4, Name: "d", Changed: 2}) },
		func(m *shardmap.Map) { m.SetGroup(1, shardmap.Shard{Want: ids{4, 1}, Have: ids{1, 2}, Changed: 3}) },
		func(m *shardmap.Map) { m.RemoveNode(shardmap.Node{ID: 3, Name: "c", Changed: 4}) },
		func(m *shardmap.Map) { m.Tokens, m.TokensChanged, m.Restoring = nil, 5, false },
	} {
		next := maps[len(maps)-1].Clone()
		next.Version++
		change(next)
		maps = append(maps, next)
	}
	return maps
}

func encode(t testing.TB, v any) string {
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestEveryDeltaLeadsToTheSameMap(t *testing.T) {
	maps := history(t)
	for to, goal := range maps {
		for _, start := range append([]*shardmap.Map{nil}, maps[:to]...) {
			for since := uint64(0); since == 0 || start != nil && since <= start.Version; since++ {
				before := encode(t, start)
				var d shardmap.Delta
				if err := json.Unmarshal([]byte(encode(t, goal.Since(since))), &d); err != nil {
					t.Fatal(err)
				}
				got, err := start.Merge(&d)
				if err != nil || encode(t, got) != encode(t, goal) {
					t.Errorf("changes from %d to %d: %v\n got %s\nwant %s", since, goal.Version, err, encode(t, got), encode(t, goal))
				}
				if encode(t, start) != before {
					t.Error("Merge changed a published map")
				}
			}
		}
	}
}

func TestDeltaHoldsOnlyChanges(t *testing.T) {
	d := history(t)[2].Since(2)
	if d.Schema != nil || d.Nodes != nil || d.Tokens != nil || len(d.Groups) != 1 {
		t.Errorf("one shard changed, and the delta is %s", encode(t, d))
	}
}

func TestMergeRefusals(t *testing.T) {
	maps := history(t)
	if got, err := maps[3].Merge(maps[1].Since(0)); got != maps[3] || err != nil {
		t.Errorf("an older map replaced a newer one: %v", err)
	}
	if _, err := maps[0].Merge(maps[4].Since(3)); err == nil {
		t.Error("a delta was merged over a gap")
	}
	foreign := maps[4].Since(0)
	foreign.Cluster[0]++
	if _, err := maps[0].Merge(foreign); !errors.Is(err, shardmap.ErrOtherCluster) {
		t.Errorf("another cluster's map gave %v", err)
	}
}

func TestRecoveredMapReplacesAForkedOne(t *testing.T) {
	maps := history(t)
	recovered := maps[0].Clone()
	recovered.Version, recovered.Base = 100, 100
	got, err := maps[4].Merge(recovered.Since(maps[4].Version))
	if err != nil || encode(t, got) != encode(t, recovered) {
		t.Errorf("got %s, %v", encode(t, got), err)
	}
}

func TestLookups(t *testing.T) {
	m := history(t)[4]
	if _, ok := m.Node(3); ok || !m.WasRemoved(3) || m.Name(3) != "c" {
		t.Error("node 3 should be a former member named c")
	}
	if got := m.Peers(4); !slices.Equal(got, ids{1, 2}) {
		t.Errorf("the peers of node 4 are %v", got)
	}
	if got := m.Group(1).Holders(); !slices.Equal(got, ids{4, 1, 2}) {
		t.Errorf("the holders of shard 1 are %v", got)
	}
}

func FuzzMerge(f *testing.F) {
	maps := history(f)
	f.Add(encode(f, maps[4].Since(0)))
	f.Add(encode(f, maps[4].Since(1)))
	f.Fuzz(func(t *testing.T, text string) {
		var d shardmap.Delta
		if json.Unmarshal([]byte(text), &d) != nil {
			return
		}
		for _, start := range []*shardmap.Map{nil, maps[0]} {
			if m, err := start.Merge(&d); err == nil && m.Validate() != nil {
				t.Errorf("Merge gave an invalid map: %v", m.Validate())
			}
		}
	})
}
