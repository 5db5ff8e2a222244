package flow

import (
	"testing"
	"time"
)

func TestOnlyALastingCostWeighsAShardsBytes(t *testing.T) {
	var c ApplyCost
	for range 1000 {
		c.Note(100, taskOverhead) // cold caches
		c.Note(4000, 4000*applyTimePerByte)
	}
	if c.Note(16<<10, time.Second); c.Weight() != 0 {
		t.Errorf("after one stall, 1000 bytes count as %d", c.Weight().Of(1000))
	}
	for range 20 {
		c.Note(32<<10, (32<<10)*10*costlyTimePerByte)
	}
	if w := c.Weight(); w.Of(1000) < 9000 || w.Of(1000) > 10_000 || w.Within(10_000) < 1000 || w.Within(10_000) > 1100 {
		t.Errorf("at ten times the cost, 1000 bytes count as %d, and %d count as 10,000", w.Of(1000), w.Within(10_000))
	}
	for range 20 {
		c.Note(32<<10, (32<<10)*applyTimePerByte)
	}
	if c.Weight() != 0 {
		t.Errorf("afterwards, 1000 bytes still count as %d", c.Weight().Of(1000))
	}
}

func TestImportsAllButStopWhileLiveEventsWaitUnsaved(t *testing.T) {
	g := NewGatherer[int](1, unwatched{})
	g.SlowsImports = true
	chunksIn := func(from Instant, span time.Duration, eventsWait bool) (admitted int) {
		for at := from; at < from+span; at += 10 * ms {
			if eventsWait {
				g.NoteUnsavedLive(at)
			}
			g.Admit(at, imported(1000, 0))
			g.AdmitWaiting(at, ApplyBacklog{})
			for _, e := range g.Seal(at, FullRound, nil) {
				admitted += len(e.Replies)
				g.Finish(at, e, true)
			}
		}
		return admitted
	}
	if during, after := chunksIn(start, 10*MaxWait, true), chunksIn(start+10*MaxWait, 10*MaxWait, false); during < 5 || during > 10 || after < 80 {
		t.Errorf("%d chunks were admitted while events waited, and %d in as long afterwards", during, after)
	}
}
