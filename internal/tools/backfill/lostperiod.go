package backfill

import (
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The cluster has no count of the events that a restore or a recovery has lost, so it can't show that the files have them
// all. It can tell files that end before the loss, as an old or lagging export does: they have no event of the gap that the
// cluster lacks, and none too new to have been saved before the loss.

// unreachedLoss returns the newest gap of a restore or a recovery that the repair would close, unless the files have an
// event that is newer than that loss. A repair of entities closes no such gap.
func (r *repair) unreachedLoss() (gap codec.Period) {
	for _, ledger := range r.ledgers {
		for _, l := range ledger.Losses {
			if (l.Gap == codec.GapRestore || l.Gap == codec.GapLoss) && l.Overlaps(r.period) && l.From >= gap.From {
				gap = l.Period
			}
		}
	}
	lateness, earliness := api.MaxLateness.Milliseconds(), api.MaxEarliness.Milliseconds()
	filesEnd := r.rows.extent.To
	if filesEnd > r.ledgers[0].Now+earliness { // a row from the future shows nothing
		filesEnd = r.rows.period.To
	}
	// A gap begins lateness before the loss, and ends earliness after the cluster's return.
	if r.keys != nil || filesEnd > min(gap.From+lateness+earliness, gap.To-earliness) {
		return codec.Period{}
	}
	return gap
}

// addsEvents reports whether a shard's updates have an event of a gap that its ledger lacks.
func (r *repair) addsEvents(shard int, sorted []update, gap codec.Period) bool {
	ledger := r.ledgers[shard]
	return slices.ContainsFunc(r.codec.Layout().Entities, func(entity codec.EntityLayout) bool {
		if entity.AddedIn > 1 { // its ledger lacks the events from before it was added, even after a fill, although they weren't lost
			return false
		}
		count := func(p codec.Period) uint64 {
			from := sort.Search(len(sorted), func(i int) bool { return sorted[i].time >= p.From })
			to := sort.Search(len(sorted), func(i int) bool { return sorted[i].time >= p.To })
			return countIn(sorted[from:max(from, to)], entity.ID, p)
		}
		var inSpans uint64
		for _, span := range ledger.Spans[entity.ID] {
			if !span.Period().Overlaps(gap) {
				continue
			}
			if !span.Unverifiable && count(span.Period()) > span.Count {
				return true
			}
			inSpans += count(span.Period().Intersect(gap))
		}
		return count(gap) > inSpans
	})
}
