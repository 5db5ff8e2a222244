package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// gatheringHost has just taken many batches, and has one open.
func gatheringHost() *Host {
	const shards = 64
	h := &Host{now: Time{Mono: time.Hour}, readPath: NewReadPath(2 * shards)}
	for id := range shardmap.ShardID(shards) {
		h.readPath.awaitOpenBatch(shards + id)
	}
	h.tailsDue = h.takeAwaitedShards()
	h.readPath.awaitOpenBatch(0)
	return h
}

func TestBatchesGatherOnlyInOrdinarySteps(t *testing.T) {
	if h := gatheringHost(); !h.gathersBatches() || h.readPath.WantsStep() {
		t.Fatal("a busy node takes a batch at once")
	}
	for name, change := range map[string]func(*Host){
		"their time is up":          func(h *Host) { h.now.Mono += gatherTime },
		"an entry has failed":       func(h *Host) { h.readPath.NoteFailedEntry(0) },
		"an update is a debt":       func(h *Host) { h.readPath.owe(&Check{}, 1) },
		"a group is to be reviewed": func(h *Host) { h.touch(&group{isSteady: true}) },
		"a primary hands over":      func(h *Host) { h.servingOn = []*group{{}} },
		"there are many": func(h *Host) {
			for id := range shardmap.ShardID(gatheredBatches + 1) {
				h.readPath.awaitOpenBatch(id)
			}
		},
	} {
		h := gatheringHost()
		if change(h); h.gathersBatches() {
			t.Errorf("batches gather though %s", name)
		}
	}
}
