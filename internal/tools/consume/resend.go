package consume

import (
	"context"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/wire/codec"
)

// dropResends takes out of the rejections each untimely event that counts already, since a producer's resend is a
// duplicate however late it comes. It sets MayCount in those of which the shards can't tell.
func (f *Feed) dropResends(ctx context.Context, r *Reader, p *partition, rejections []Rejection) ([]Rejection, error) {
	if !slices.ContainsFunc(r.untimely, func(updates []update) bool { return len(updates) > 0 }) {
		return rejections, nil
	}
	outcomes := make([][]codec.Outcome, len(r.untimely))
	err := f.shards.each(ctx, func(ctx context.Context, shard int) (err error) {
		outcomes[shard], err = f.lookUp(ctx, p, shard, r.untimely[shard], r.byShard[shard])
		return err
	})
	if err != nil {
		return nil, err
	}
	type lookups struct {
		updates, duplicates int
		mayCount            bool
	}
	byEvent := map[*event]lookups{}
	for shard, updates := range r.untimely {
		for i, u := range updates {
			t, outcome := byEvent[u.event], outcomes[shard][i]
			t.updates++
			if u.isDuplicate(outcome) {
				t.duplicates++
			}
			if outcome == codec.IDConflict {
				key, _, _ := codec.SplitUpdate(u.data)
				u.reusingID = append(u.reusingID, codec.EntityOf(key))
			}
			t.mayCount = t.mayCount || outcome != codec.TooLate
			byEvent[u.event] = t
		}
	}
	kept := rejections[:0]
	for _, rejection := range rejections {
		t := byEvent[rejection.event]
		if t.updates > 0 && t.duplicates == t.updates {
			if step := rejection.event.step; step != nil { // it may be a return, which markReturns finds
				for _, u := range step.updates {
					r.insert(u.Shard, update{rejection.event, u.Data})
				}
			} else {
				f.Counts.Updates.Add(int64(t.updates))
				f.Counts.Duplicates.Add(int64(t.updates))
			}
			continue
		}
		rejection.MayCount = rejection.MayCount || t.mayCount
		kept = append(kept, rejection)
	}
	return kept, nil
}

// insert adds an update to those that are to be queued, after all with the same or an earlier offset.
func (r *Reader) insert(shard int, added update) {
	i := sort.Search(len(r.byShard[shard]), func(i int) bool { return r.byShard[shard][i].Offset > added.Offset })
	r.byShard[shard] = slices.Insert(r.byShard[shard], i, added)
}

// updateIdentity is equal for two updates of one entity, from events with the same ID and values.
type updateIdentity struct {
	key         string
	id          uint64
	fingerprint uint32
}

func (u update) identity() updateIdentity {
	key, body, _ := codec.SplitUpdate(u.data)
	id, fingerprint := codec.IdentityOf(body)
	return updateIdentity{string(key), id, fingerprint}
}

// lookUp returns what InspectIDs says of some updates of a shard, as if the shard had those that are still on their
// way there: in the partition's queue, or about to join it. A later record with the same ID and other values is a correction, and no conflict.
func (f *Feed) lookUp(ctx context.Context, p *partition, shard int, updates, joining []update) (outcomes []codec.Outcome, err error) {
	if len(updates) == 0 {
		return nil, nil
	}
	// The queue comes first: an update that has left it by now is in the shard.
	p.mu.Lock()
	waiting := slices.Concat(p.queues[shard].updates, joining)
	p.mu.Unlock()
	onItsWay, firstWithID := map[updateIdentity]bool{}, map[updateIdentity]int64{}
	for _, u := range slices.Backward(waiting) {
		onItsWay[u.identity()], firstWithID[nameOf(u.data)] = true, u.Offset
	}
	for some := range slices.Chunk(updates, codec.MaxInspectedUpdates) {
		answer, err := f.inspectIDs(ctx, shard, some)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, answer...)
	}
	for i, u := range updates {
		if first, isTaken := firstWithID[nameOf(u.data)]; onItsWay[u.identity()] {
			outcomes[i] = codec.Duplicate
		} else if isTaken && first < u.Offset && outcomes[i] != codec.Duplicate {
			outcomes[i] = codec.IDConflict
		}
	}
	return outcomes, nil
}

func (f *Feed) inspectIDs(ctx context.Context, shard int, updates []update) (outcomes []codec.Outcome, err error) {
	var b codec.Builder
	b.ResetLive(f.codec)
	for _, u := range updates {
		b.Add(u.data)
	}
	answer, err := query(ctx, f.shards, shard, codec.Inspection{Kind: codec.InspectIDs, Batch: b.AppendTo(nil)})
	if err == nil && len(answer) != len(updates) {
		err = codec.ErrMalformed
	}
	for _, outcome := range answer {
		outcomes = append(outcomes, codec.Outcome(outcome))
	}
	return outcomes, err
}
