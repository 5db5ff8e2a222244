package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// newRewindRig keeps its counter for longer than the clocks are wrong by, so that no event expires.
func newRewindRig(t *testing.T) *rig {
	r := newRig(t, counters("n 30d"))
	r.must(codec.SetRules(codec.NewestRules))
	r.pass(hour)
	return r
}

// setClocksRight rewinds the shard to a time.
func (r *rig) setClocksRight(now int64) {
	r.restart()
	r.now = now
	r.must(codec.Rewind())
	r.restart()
}

func TestARetryAfterARewindCountsTwiceOnlyInIncompleteWindows(t *testing.T) {
	r := newRewindRig(t)
	saved := r.now
	r.must(r.live(hit("e", saved)))
	r.pass(day)
	r.setClocksRight(saved + 10*second)
	r.pass(9 * minute)
	r.must(r.live(hit("e", r.now)))
	r.want(hits("n", 10*minute), "2+")
	r.want(hits("n", 30*second), "1+")
	r.pass(5 * minute)
	r.want(hits("n", minute), "0")
}

func TestARewindLongAfterTheLastEventLeavesWindowsComplete(t *testing.T) {
	r := newRewindRig(t)
	saved := r.now
	r.must(r.live(hit("e", saved)))
	r.pass(day)
	r.setClocksRight(saved + 16*minute)
	r.want(hits("n", 30*minute), "1")
}

func TestAnErasureOfTheFutureKeepsNoLaterEventOut(t *testing.T) {
	r := newRewindRig(t)
	before := r.now
	r.pass(day)
	r.erase("e", "key")
	r.setClocksRight(before + 10*second)
	r.pass(2 * minute)
	r.erase("e", "another")
	r.must(r.live(hit("after", r.now-second)))
	r.expect(codec.Erased, r.live(hit("before", before)))
}

func TestARewindMarksWhatAStreamHasYetToBring(t *testing.T) {
	r := newRewindRig(t)
	reached := r.now
	r.must(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, Partitions: []codec.Partition{{Position: codec.Position{Clock: reached}}}}, 0))
	r.pass(day)
	r.must(new(codec.Builder).AppendStream(nil, &codec.Progress{Stream: 1, Stretches: []codec.Stretch{{To: codec.Position{Clock: r.now}}}}))
	r.setClocksRight(reached + hour)
	between := func(since, until int64) api.Question {
		q := hits("n", until-since)
		q.Ago = duration(r.now - until)
		return q
	}
	r.want(between(reached, reached+minute), "0+")
	r.want(between(reached-30*minute, reached-20*minute), "0")
}

func TestARewindEndsTheMarkOfLostPendingEventsAtThePresent(t *testing.T) {
	r := newRewindRig(t)
	cut := r.now
	r.pass(day)
	r.must(codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: codec.Period{From: cut - minute, To: r.now + minute}}.Command())
	r.setClocksRight(cut + minute)
	r.pass(20 * minute)
	r.want(hits("n", 10*minute), "0")
	r.want(hits("n", hour), "0+")
	r.repairWithNothing(codec.Period{From: cut - 10*minute, To: cut + 10*minute})
	r.want(hits("n", hour), "0")
}
