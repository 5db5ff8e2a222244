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

// countGathers takes six batches at a time for ten seconds. length returns how long the nth gather lasts.
func countGathers(length func(n int) time.Duration) (gathers, takes int) {
	var s batchSpacing
	for now := time.Hour; now < time.Hour+10*time.Second; takes++ {
		if s.noteTaken(now, 6) {
			now += length(gathers)
			gathers++
		} else {
			now += 60 * time.Microsecond
		}
	}
	return gathers, takes
}

func TestBatchesDoNotGatherForCallersThatWait(t *testing.T) {
	const sleep = 1100 * time.Microsecond
	for _, every := range []int{1, 2, 3} {
		gathers, takes := countGathers(func(n int) time.Duration {
			if n%every == 0 {
				return sleep
			}
			return gatherTime
		})
		if gathers > 100 {
			t.Errorf("%d of %d takes gathered, though the node slept through one gather in %d", gathers, takes, every)
		}
	}
}

func TestBatchesOfAnOpenLoadGatherInSpiteOfStalls(t *testing.T) {
	gathers, takes := countGathers(func(n int) time.Duration {
		if n%100 < 3 {
			return 2 * time.Millisecond
		}
		return gatherTime
	})
	if gathers < takes*9/10 {
		t.Errorf("only %d of %d takes gathered", gathers, takes)
	}
}
