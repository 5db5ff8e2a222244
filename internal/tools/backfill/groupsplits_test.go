package backfill

import (
	"errors"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// splitWorld does within an hour what TestTheWhole spreads over a day, so that its repairs and erasures meet in one split.
type splitWorld struct {
	*world
	next    codec.Period    // that the last unfinished repair has printed
	erasing map[string]bool // the keys whose erasures have begun and not ended
}

// Every complete answer must be right through erasures as of any time, keys that return, and repeated repairs of open buckets.
func TestErasuresAndRepairsOfOpenBucketsLeaveEveryGroupRight(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := &splitWorld{world: newWorld(t, seed), erasing: map[string]bool{}}
		w.scale = min(w.scale, 6)
		w.pass(w.between(0, hour))
		steps := []func(){w.pay, w.pay, w.pay, w.pause, w.pause, w.eraseAsOf, w.eraseAsOf, w.repairOpen, w.repairOpen, w.repairOpen}
		for range 40 {
			steps[w.random.IntN(len(steps))]()
			w.check(false)
		}
	})
}

func (w *splitWorld) pay() {
	payments := w.invent(w.now-[]int64{4 * minute, second}[w.random.IntN(2)], w.now+1)
	for i := range payments {
		payments[i].shop = fmt.Sprint("c", w.random.IntN(3))
	}
	w.t.Logf("%d: paid %+v", w.now, payments)
	w.live(payments...)
	w.accept(payments)
}

func (w *splitWorld) pause() {
	w.pass([]int64{second, minute, 3 * minute, 7 * minute}[w.random.IntN(4)])
	w.failOver(w.random.IntN(len(w.copies)))
}

// repairOpen mostly runs the printed repair, also if that has ended before.
func (w *splitWorld) repairOpen() {
	p := w.next
	if p.Empty() || w.chance(5) {
		p.From = w.now - w.between(6*minute, 90*minute)
		p.To = w.between(p.From+1, w.now-5*minute)
	}
	w.pass(max(p.To+5*minute-w.now, 0))
	w.pay()
	_, err := w.jobOn(csvOf(w.all()), Options{Force: true}).Repair(w.t.Context(), counted(repairOf(p), w.all()))
	w.t.Logf("%d: repair of %v: %v", w.now, p, err)
	if unfinished, ok := errors.AsType[*Unfinished](err); ok {
		w.next = unfinished.Repair
	}
}

// eraseAsOf erases a card as of now, of its last erasure or of an earlier time. Anything may happen between the commands.
func (w *splitWorld) eraseAsOf() {
	key := fmt.Sprint("c", w.random.IntN(3))
	if w.erasing[key] {
		return
	}
	request := requestNow("card", key)
	if w.chance(2) {
		request = requestFor("card", max(w.now-w.between(1, 20*minute), w.erased[key]), key)
	}
	var interrupt func([]byte)
	interrupt = func(command []byte) {
		if w.onCommand = nil; codec.KindOf(command) != codec.KindRedact || w.chance(2) {
			w.onCommand = interrupt
			return
		}
		for range 1 + w.random.IntN(4) {
			[]func(){w.pay, w.pay, w.pause, w.pause, w.eraseAsOf}[w.random.IntN(5)]()
		}
	}
	w.erasing[key], w.onCommand = true, interrupt
	report, err := w.eraser().Erase(w.t.Context(), request)
	w.erasing[key], w.onCommand = false, nil
	if !errors.Is(err, erasure.ErrTimeNeeded) {
		w.must(err)
		w.erased[key] = max(w.erased[key], report.Results[0].Time)
	}
	w.t.Logf("%d: erased %s up to %d", w.now, key, w.erased[key])
}
