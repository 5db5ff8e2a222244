package consume

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An update that gives its row an ID which it had before is a new event, but a shard takes it for a resend. The order of the shard's
// IDs tells the two apart, whichever consumer sent them: a resend leads from an earlier ID to a later one, and a return leads back.
// After a return, the row may repeat its earlier steps, which do look like resends. So those are marked too.
//
// Only an entity that had the row's earlier event can tell, so it marks the event's other entities as well. If there is no such
// entity, or the record doesn't have the row before, each duplicate may be a return.

// idStep is an update that may bring back an older ID of its row.
type idStep struct {
	earlierID string // "" if no entity can be asked about it
	updates   []codec.Update
	keepsKey  []bool // for each update, whether the row's earlier event had its entity too
}

// lastStep returns nil unless the event that has just been encoded is such an update.
func (r *Reader) lastStep() *idStep {
	if !r.decoder.MayReturn() {
		return nil
	}
	step := &idStep{updates: slices.Clone(r.updates)}
	for _, u := range r.updates {
		step.keepsKey = append(step.keepsKey, r.decoder.KeepsKey(u.Entity))
	}
	if slices.Contains(step.keepsKey, true) {
		step.earlierID = r.decoder.EarlierID()
	}
	return step
}

// repeatedStep is an idStep whose ID a shard has already.
type repeatedStep struct {
	update
	partition *partition
	isMarked  bool // its entity
	leadsBack bool // as far as anyone can tell
}

// markReturnsAhead is markReturns for a wave. Its checks must see the marks, and afterwards its own IDs would look like returns.
func (f *Feed) markReturnsAhead(ctx context.Context, p *partition, wave []*candidate, byShard [][]update) error {
	if !slices.ContainsFunc(wave, func(c *candidate) bool { return c.step != nil }) {
		return nil
	}
	err := f.shards.each(ctx, func(ctx context.Context, shard int) error {
		updates := slices.DeleteFunc(slices.Clone(byShard[shard]), func(u update) bool { return u.Offset < wave[0].Offset || u.Offset > wave[len(wave)-1].Offset })
		return f.markReturns(ctx, []sentStretch{{partition: p, updates: updates}}, shard)
	})
	for _, c := range wave {
		c.isStepJudged = true
	}
	return err
}

// markReturns goes before a sender's command, and marks the entities whose events the shard is about to drop as duplicates.
func (f *Feed) markReturns(ctx context.Context, stretches []sentStretch, shard int) error {
	steps, err := f.repeatedSteps(ctx, stretches, shard)
	if err != nil || !slices.ContainsFunc(steps, func(s repeatedStep) bool { return s.leadsBack || s.isMarked }) {
		return err
	}
	if steps, err = f.withoutPassed(ctx, shard, steps); err != nil {
		return err
	}
	marked, err := f.markedEntities(ctx, steps)
	if err != nil {
		return err
	}
	missing := make([][]codec.RejectedUpdate, f.codec.Shards())
	for _, s := range steps {
		if !s.leadsBack && !marked[nameOf(s.data).key] {
			continue
		}
		for i, dropped := range s.step.updates {
			// If this step follows a return, then so did the row's earlier event, which has left a mark on each of its entities.
			if key := nameOf(dropped.Data).key; s.leadsBack || marked[key] || !s.step.keepsKey[i] {
				missing[dropped.Shard] = append(missing[dropped.Shard], rejectedUpdate(dropped.Data, atOwnTime(dropped.Data), codec.AllObjects))
				marked[key] = true
			}
		}
		f.logReturn(s.update)
	}
	for other := range missing {
		if err := f.markMissing(ctx, other, missing[other], new(codec.Missing)); err != nil {
			return err
		}
	}
	return nil
}

// repeatedSteps returns those of a sender's command, in its order.
func (f *Feed) repeatedSteps(ctx context.Context, stretches []sentStretch, shard int) (steps []repeatedStep, err error) {
	var probes [][]byte
	for _, sent := range stretches {
		for _, u := range sent.updates {
			if u.step == nil || u.isStepJudged {
				continue
			}
			if probes = append(probes, u.data); u.step.earlierID != "" {
				probes = append(probes, f.codec.WithID(u.data, u.step.earlierID))
			}
		}
	}
	orders, err := f.inspectOrders(ctx, shard, probes)
	if err != nil || len(orders) == 0 {
		return nil, err
	}
	next := uint64(inCommand)
	for _, sent := range stretches {
		for _, u := range sent.updates {
			name := nameOf(u.data)
			if own := orders[name]; own.Position == 0 {
				own.Position, next = next, next+1
				orders[name] = own
			} else if u.step != nil && !u.isStepJudged {
				leadsBack := u.step.earlierID == "" || mayFollow(orders[nameOf(f.codec.WithID(u.data, u.step.earlierID))], own)
				steps = append(steps, repeatedStep{u, sent.partition, own.IsMarked, leadsBack})
			}
		}
	}
	return steps, nil
}

// withoutPassed drops the records that the shard has taken from another consumer, which has judged them before it added their IDs.
// It must follow the inspection of those IDs.
func (f *Feed) withoutPassed(ctx context.Context, shard int, steps []repeatedStep) ([]repeatedStep, error) {
	held, err := inspect(ctx, f.shards, shard)
	if err != nil {
		return nil, err
	}
	stream := held.Named(f.settings.Name)
	if stream == nil || stream.ID != f.stream {
		return nil, ErrMoved
	}
	return slices.DeleteFunc(steps, func(s repeatedStep) bool {
		return s.partition.number < len(stream.Partitions) && s.partition.generation+s.Offset < stream.Partitions[s.partition.number].Offset
	}), nil
}

// markedEntities returns the keys that have a recent mark, among all the entities of each step that meets one.
func (f *Feed) markedEntities(ctx context.Context, steps []repeatedStep) (map[string]bool, error) {
	probes := map[int][][]byte{}
	for _, s := range steps {
		if s.isMarked && !s.leadsBack {
			for _, u := range s.step.updates {
				probes[u.Shard] = append(probes[u.Shard], u.Data)
			}
		}
	}
	marked := map[string]bool{}
	for _, shard := range slices.Sorted(maps.Keys(probes)) {
		orders, err := f.inspectOrders(ctx, shard, probes[shard])
		if err != nil {
			return nil, err
		}
		for name, order := range orders {
			marked[name.key] = marked[name.key] || order.IsMarked
		}
	}
	return marked, nil
}

// inCommand is the position of the first ID that a command is about to add, which is past all that a shard has.
const inCommand = math.MaxUint64 / 2

// mayFollow reports whether one ID may have come after another. The order of a shard's two tables is unknown, as is that of a missing event.
func mayFollow(id, other codec.IDOrder) bool {
	return id.Position > other.Position || id.Position == 0 && id.IsMarked || id.Position > 0 && other.Position < inCommand && id.InBacklog != other.InBacklog
}

// nameOf is equal for two updates of one entity, from events with the same ID.
func nameOf(data []byte) updateIdentity {
	name := update{data: data}.identity()
	name.fingerprint = 0
	return name
}

// inspectOrders asks a shard about the IDs of some updates.
func (f *Feed) inspectOrders(ctx context.Context, shard int, probes [][]byte) (map[updateIdentity]codec.IDOrder, error) {
	orders := map[updateIdentity]codec.IDOrder{}
	for some := range slices.Chunk(probes, codec.MaxInspectedUpdates) {
		var b codec.Builder
		b.ResetLive(f.codec)
		for _, probe := range some {
			b.Add(probe)
		}
		answer, err := query(ctx, f.shards, shard, codec.Inspection{Kind: codec.InspectIDOrder, Batch: b.AppendTo(nil)})
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(answer)
		for _, probe := range some {
			orders[nameOf(probe)] = r.IDOrder()
		}
		if !r.Done() {
			return nil, codec.ErrMalformed
		}
	}
	return orders, nil
}

func (f *Feed) logReturn(u update) {
	const cause = "an update gives its row an ID that it had before, and is dropped as a duplicate"
	if _, logged := f.skipsLogged.LoadOrStore(cause, true); !logged {
		f.Log.Error(cause+"; the stream goes on, and its entities' windows are incomplete until a repair. "+ingest.AdviceOnReturns, "partition", u.Partition, "offset", u.Offset)
	}
}
