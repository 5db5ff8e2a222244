package replicaset

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/store"
)

func TestAFetchMayFailAfterItsCopyWasDropped(t *testing.T) {
	h, dropped := &Host{fetching: []shardmap.NodeID{2}}, &group{fetching: true}
	h.Fetched(Fetch{From: 2, asker: dropped}, store.Checkpoint{}, nil)
	if len(h.fetching) != 0 {
		t.Error("the fetch still counts toward the node's limit")
	}
}
