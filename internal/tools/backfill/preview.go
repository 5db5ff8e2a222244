package backfill

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// Before a repair changes anything, it asks every shard what the repair would remove, and compares that with what the
// files would put back. A wrong, empty or truncated file shows up as a shortfall, which the operator must confirm.
//
// This file compares the objects, entity by entity. Only a count or a sequence knows how many events it holds, so census.go
// compares the ledgers too.

// preview is what a repair would do, summed over the shards.
type preview struct {
	mu      sync.Mutex
	inexact codec.Inexact
	// fewerEvents is, by entity type, how many more events the ledgers have than the files.
	fewerEvents map[schema.EntityID]uint64
	// shrinking is, by object, for how many entities the files have less than the cluster.
	shrinking map[codec.ObjectRef]int
	// wrongRows is, by table, how many rows an event of the period has set or deleted, and no true one replaces.
	wrongRows map[codec.ObjectRef]int
	// keysWithoutEvents counts the named entities for which the files have no event.
	keysWithoutEvents int
	// displaced covers the true events from outside the period that removed ones may have displaced.
	displaced codec.Period
	// families has the censuses that wait for those of their shards' relatives.
	families map[familyType][]census

	// Where the cluster has no count to compare the files with:
	interrupted bool         // an earlier repair of the period has begun and not ended
	unknown     codec.Period // covers the spans that have no count
	short       []shortfall  // those that need bystanders
	wider       codec.Period // covers those for which the bystanders weren't enough
	marked      codec.Period // covers the marks of missed events that the repair would end
	crossed     codec.Period // covers the times beside the period at which the cluster may have some of its events
}

func newPreview() *preview {
	return &preview{fewerEvents: map[schema.EntityID]uint64{}, shrinking: map[codec.ObjectRef]int{}, wrongRows: map[codec.ObjectRef]int{},
		families: map[familyType][]census{}}
}

// entityObject names one entity's object.
type entityObject struct {
	key    string
	object schema.ObjectID
}

// partID names a counter's bucket or a set's member. A sequence's row is 0.
type partID struct {
	entityObject
	row uint64
}

func (e entityObject) ref() codec.ObjectRef {
	return codec.ObjectRef{Entity: codec.EntityOf([]byte(e.key)), Object: e.object}
}

func idOf(part codec.Part) partID {
	return partID{entityObject{string(part.Key), part.Object}, part.Row}
}

// previewShard adds one shard to the preview. sorted has the shard's updates of the period.
func (r *repair) previewShard(ctx context.Context, s *shard, sorted []update) error {
	supplied, edges := r.measure(sorted)
	var inexact codec.Inexact
	replaced := map[entityObject]uint64{}
	slots := slotsOf(r.codec.Layout())
	isOverflow := func(id partID) bool { return id.row == codec.OverflowRow }
	refusedBefore := map[entityObject]int64{} // of the sets that have refused members since the period
	batch := s.job.codec.NewPartBatch(func(parts []codec.Part) error {
		answer, err := s.previewRemoval(ctx, r.period, parts)
		for i, amount := range answer.Replaced {
			if id := idOf(parts[i]); isOverflow(id) {
				refusedBefore[id.entityObject] = int64(amount)
			} else {
				replaced[id.entityObject] += amount
			}
		}
		inexact.Add(answer.Inexact)
		return err
	})
	sightings, rows, added := r.lastSightings(sorted), r.findTrueRows(sorted), map[partID]bool{}
	maps.Copy(sightings, edges)
	unreplaced := map[*codec.Slot][]codec.Part{} // members without a true sighting, and sequences that get fewer items than they lose
	add := func(part codec.Part) error {
		id := idOf(part)
		if added[id] { // a listing starts again after a failover
			return nil
		}
		added[id], part.Seen = true, sightings[id]
		if slot := slots[id.ref()]; slot != nil && slot.Kind == schema.Distinct && part.Seen == 0 && !isOverflow(id) {
			unreplaced[slot] = append(unreplaced[slot], codec.Part{Key: []byte(id.key), Object: id.object, Row: id.row})
		}
		return batch.Add(rows.describe(part))
	}
	for _, key := range r.keysOf(s) {
		if err := s.list(ctx, codec.Inspection{Kind: codec.InspectContents, Period: r.period, Key: key}, add); err != nil {
			return err
		}
	}
	for id := range edges {
		if err := add(codec.Part{Key: []byte(id.key), Object: id.object, Row: id.row}); err != nil {
			return err
		}
	}
	if err := batch.Flush(); err != nil {
		return err
	}
	shrinking, wrongRows := map[codec.ObjectRef]int{}, map[codec.ObjectRef]int{}
	for held, amount := range replaced {
		if slot := slots[held.ref()]; slot != nil && slot.Table != nil {
			wrongRows[held.ref()] += int(amount)
			continue
		}
		if amount <= supplied[held] {
			continue
		}
		shrinking[held.ref()]++
		if slot := slots[held.ref()]; slot != nil && slot.Kind == schema.Sequence {
			unreplaced[slot] = append(unreplaced[slot], codec.Part{Key: []byte(held.key), Object: held.object})
		}
	}
	displaced, err := r.findDisplaced(ctx, s, unreplaced)
	if err != nil {
		return err
	}
	displaced = displaced.Hull(r.findCrowdedOut(unreplaced, refusedBefore))

	r.preview.mu.Lock()
	defer r.preview.mu.Unlock()
	r.preview.inexact.Add(inexact)
	r.preview.displaced = r.preview.displaced.Hull(displaced)
	for ref, entities := range shrinking {
		r.preview.shrinking[ref] += entities
	}
	for ref, rows := range wrongRows {
		r.preview.wrongRows[ref] += rows
	}
	r.countKeysWithoutEvents(s, sorted)
	return nil
}

// slotsOf indexes the schema's objects. The engine's hidden objects are not among them.
func slotsOf(layout *codec.Layout) map[codec.ObjectRef]*codec.Slot {
	slots := map[codec.ObjectRef]*codec.Slot{}
	for _, entity := range layout.Entities {
		for i := range entity.Slots {
			slots[codec.ObjectRef{Entity: entity.ID, Object: entity.Slots[i].ID}] = &entity.Slots[i]
		}
	}
	return slots
}

// keysOf returns the named entities of a shard. For a repair of all entities it returns one nil key, which lists them all.
func (r *repair) keysOf(s *shard) [][]byte {
	if r.keys == nil {
		return [][]byte{nil}
	}
	return r.keys[s.number]
}

// measure returns what the updates give to each entity's objects, in the units of codec.RemovalPreview.Replaced. It also
// returns codec.Part.Seen for the buckets that they reach at the period's edges, which the shard may not have yet.
func (r *repair) measure(sorted []update) (supplied map[entityObject]uint64, edges map[partID]int64) {
	supplied, edges = map[entityObject]uint64{}, map[partID]int64{}
	reader, counted := engine.NewUpdateReader(r.codec.Schema()), map[partID]bool{}
	for _, u := range sorted {
		key, body, _ := codec.SplitUpdate(u.data)
		reader.Inputs(key, body, func(object *codec.Slot, member uint64) {
			if u.time < horizon(&object.Object, r.ledgers[0].Now) {
				return
			}
			part := codec.Part{Key: key, Object: object.ID, Row: member}
			if object.Kind.IsCounter() {
				part.Row = uint64(u.time / object.Bucket)
			}
			id := idOf(part)
			if object.Kind == schema.Count || object.Kind == schema.Sequence || !counted[id] {
				supplied[id.entityObject]++
			}
			start := int64(part.Row) * object.Bucket
			if object.Kind.IsCounter() && !r.period.Covers(codec.Period{From: start, To: start + object.Bucket}) {
				edges[id] = u.time + 1
			}
			counted[id] = true
		})
	}
	return supplied, edges
}

// countKeysWithoutEvents is for a repair of named entities. The caller holds the preview's lock.
func (r *repair) countKeysWithoutEvents(s *shard, sorted []update) {
	if r.keys == nil {
		return
	}
	missing := map[string]bool{}
	for _, key := range r.keys[s.number] {
		missing[string(key)] = true
	}
	for _, u := range sorted {
		delete(missing, string(u.key()))
	}
	r.preview.keysWithoutEvents += len(missing)
}

func (s *shard) previewRemoval(ctx context.Context, period codec.Period, parts []codec.Part) (codec.RemovalPreview, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectRemoval, Period: period, Batch: codec.AppendParts(nil, parts)})
	if err != nil {
		return codec.RemovalPreview{}, err
	}
	return codec.ParseRemovalPreview(answer, len(parts))
}

// shortfalls lists the ways in which the files have less than the cluster.
func (r *repair) shortfalls() (lines []string) {
	switch {
	case r.preview.keysWithoutEvents > 0:
		lines = append(lines, fmt.Sprintf("they have no event for %d of the keys", r.preview.keysWithoutEvents))
	case r.keys == nil && r.rows.period.Empty():
		lines = append(lines, "they have no event of the period")
	}
	for _, entity := range r.codec.Layout().Entities {
		if fewer := r.preview.fewerEvents[entity.ID]; fewer > 0 {
			lines = append(lines, fmt.Sprintf("they lack at least %s of the events that the cluster has for %s", humanize.Comma(int64(fewer)), entity.Name))
		}
		for i := range entity.Slots { // which leaves out the engine's hidden objects
			if entities := r.preview.shrinking[codec.ObjectRef{Entity: entity.ID, Object: entity.Slots[i].ID}]; entities > 0 {
				lines = append(lines, fmt.Sprintf("they give less to %s, for %s", objectName(&entity, &entity.Slots[i]), words.Count(entities, "key")))
			}
		}
	}
	return lines
}

// objectName returns "card.spend", or "card" for the entity type's own first and last times.
func objectName(entity *codec.EntityLayout, slot *codec.Slot) string {
	return strings.TrimSuffix(entity.Name+"."+slot.Name, ".")
}
