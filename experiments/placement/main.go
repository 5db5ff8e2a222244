// Command placement compares ways to place 384 shards as a cluster in three zones grows:
// rendezvous hashing, fresh copysets at each size, and the planner's search.
package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const shards, zones = 384, 3

type method struct {
	name  string
	place func(*shardmap.Map)
}

func main() {
	fmt.Println("| method | nodes | copies made (least) | copies a node | peers: mean, most | pairs that stall a shard |")
	fmt.Println("| --- | --- | --- | --- | --- | --- |")
	for _, method := range []method{
		{"rendezvous hashing", rendezvous},
		{"fresh copysets", func(m *shardmap.Map) { placement.First(m, shards) }},
		{"search", search},
	} {
		for _, stride := range []int{1, 0} {
			grow(method, stride)
		}
	}
}

// grow goes from 3 nodes to 96, a stride at a time or, with none, by doubling.
func grow(method method, stride int) {
	m := &shardmap.Map{}
	made, least := 0, 0
	for nodes := 3; nodes <= 96; nodes += cmp.Or(stride, nodes) {
		before := m.Clone()
		for i := len(m.Nodes); i < nodes; i++ {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Zone: fmt.Sprint(i % zones), State: shardmap.Active})
			least += min(len(before.Shards), shards/((nodes-i%zones+zones-1)/zones))
		}
		m.Version++
		method.place(m)
		for i, old := range before.Shards {
			made += len(slices.DeleteFunc(slices.Clone(m.Shards[i].Want), old.Holds))
		}
	}
	m.Catalog = shardmap.Shard{}
	var copies, peers []int
	links := 0
	for _, n := range m.Nodes {
		copies, peers = append(copies, m.Held(n.ID)), append(peers, len(m.Peers(n.ID)))
		links += len(m.Peers(n.ID))
	}
	fmt.Printf("| %s | %s | %d (%d) | %d-%d | %.1f, %d | %.0f%% |\n", method.name, map[int]string{1: "one by one", 0: "doubling"}[stride],
		made, least, slices.Min(copies), slices.Max(copies), float64(links)/96, slices.Max(peers), 100*float64(links)/(96*95))
}

func rendezvous(m *shardmap.Map) {
	m.Shards = make([]shardmap.Shard, shards)
	for i := range m.Shards {
		var best [zones]uint64
		want := make([]shardmap.NodeID, zones)
		for n, node := range m.Nodes {
			if score := rand.NewPCG(uint64(i), uint64(node.ID)).Uint64(); score >= best[n%zones] {
				best[n%zones], want[n%zones] = score, node.ID
			}
		}
		m.Shards[i].Want = want
	}
}

func search(m *shardmap.Map) {
	if m.Shards == nil {
		placement.First(m, shards)
		return
	}
	for i, set := range placement.Plan(m).Shards {
		m.Shards[i] = shardmap.Shard{Want: set}
	}
}
