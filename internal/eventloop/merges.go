package eventloop

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// A merge rests for up to maxMergeRest after each pacerSlice, which makes about 30 MB/s. The rest shrinks while merges stay due.
	maxMergeRest = 8 * time.Millisecond
	// mergePoll is how often a node looks for a merge, and pressedMergePoll how often if its memory is nearly short.
	mergePoll, pressedMergePoll = 500 * time.Millisecond, 10 * time.Millisecond
	// mergePatience is how long bulk commands wait for merges that fail, hang or can't begin.
	mergePatience = 30 * time.Second
	// verifyEvery is how often each data file is read whole, so that damage is found while the other copies are good.
	verifyEvery = 24 * time.Hour
	// recheckEvery is how often a copy reads its data files again after a read has failed.
	recheckEvery = 5 * time.Second
)

func (n *Node) dataBytes() (bytes int64) {
	for _, m := range n.machines() {
		bytes += m.DataBytes()
	}
	return bytes
}

// isPressed reports whether the node is near the use of memory at which it begins to refuse.
func (n *Node) isPressed() bool { return n.pool.Used() > n.pressedAbove() }

func (n *Node) pressedAbove() int64 { return pressure.ReserveStart(n.config.MemoryBudget) / 8 * 7 }

// runMerges runs on every node, whatever its schema: a shard that has once had an object on disk needs merges for good.
func (n *Node) runMerges() {
	n.mergeProgress.note()
	for rest := maxMergeRest; n.ctx.Err() == nil; {
		machines := n.machines()
		isLate, pressed := n.purge(machines), n.isPressed()
		areNeeded := pressed && slices.ContainsFunc(machines, (*store.Machine).MergesAreBehind)
		if n.mergesCannotHelp.Store(pressed && !areNeeded); !areNeeded {
			n.mergeProgress.note()
		}
		rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		if merge := n.store.NextMerge(machines, now().WallMs, pressed); merge != nil {
			n.runMerge(merge, rest, isLate)
			rest = rest * 7 / 8
		} else {
			rest = min(2*rest+pacerSlice, maxMergeRest)
			n.awaitMergeWork(pressed)
		}
	}
}

func (n *Node) awaitMergeWork(pressed bool) {
	poll := mergePoll
	if pressed {
		poll = pressedMergePoll
	}
	select {
	case <-n.ctx.Done():
	case <-n.mergesDue:
	case <-time.After(poll):
	}
}

// mergeProgress tells merges that will free memory from those that are stuck.
type mergeProgress struct {
	at atomic.Pointer[time.Time] // when merges last got on, or weren't needed
	// failing says that the last merge failed, so only the end of one is progress. It belongs to runMerges.
	failing bool
}

func (p *mergeProgress) note() { p.at.Store(new(time.Now())) }

func (p *mergeProgress) isStuck() bool {
	at := p.at.Load()
	return at != nil && time.Since(*at) > mergePatience
}

// awaitsMerges is as in replicaset.Room. Stuck merges free nothing, and would hold up the erasures and repairs of all the node's shards.
func (n *Node) awaitsMerges() bool {
	return n.isPressed() && !n.mergesCannotHelp.Load() && !n.mergeProgress.isStuck()
}

// runMerge rests between the steps, unless memory is short or a purge is late.
func (n *Node) runMerge(merge *store.Merge, rest time.Duration, isLate bool) {
	pace := n.newPacer(flow.UpkeepShare)
	done, err := merge.Step()
	for ; !done; done, err = merge.Step() {
		if n.ctx.Err() != nil {
			merge.Close()
			return
		}
		n.checkpointSteps.Add(1) // a backup may be waiting for it
		if !n.mergeProgress.failing {
			n.mergeProgress.note()
		}
		if !isLate && !n.isPressed() {
			pace.rest(rest)
		}
	}
	n.metrics.mergeBytes.Add(float64(merge.Written()))
	if err == nil {
		n.mergeProgress.failing = false
		n.mergeProgress.note()
	} else if !errors.Is(err, store.ErrRetired) && !errors.Is(err, engine.ErrMergeOvertaken) {
		n.mergeProgress.failing = true
		n.log.Error("merging updates into a data file failed", "error", err)
		retry.Sleep(n.ctx, time.Second)
	}
}

// verifyDataFiles spreads each pass over verifyEvery. It takes the shards in any order, so that restarts favour none.
func (n *Node) verifyDataFiles() {
	n.goroutines.Go(n.recheckDamage)
	for retry.Sleep(n.ctx, time.Second) {
		machines, perPage := n.machines(), verifyEvery/time.Duration(n.dataBytes()/engine.MaxPageBytes+1)
		for _, i := range rand.Perm(len(machines)) {
			machines[i].Verify(func() error {
				retry.Sleep(n.ctx, min(perPage, time.Second))
				return n.ctx.Err()
			})
		}
	}
}

// recheckDamage rests four times as long as it reads, since each try at a bad sector may read most of a shard.
func (n *Node) recheckDamage() {
	for took := time.Duration(0); retry.Sleep(n.ctx, recheckEvery+4*took); {
		began := time.Now()
		for _, m := range n.machines() {
			if m.Recheck(n.ctx.Err) {
				n.log.Info("a copy's data files can be read again")
			}
		}
		took = time.Since(began)
	}
}
