package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// LaterErasures are the erasures that a restore may have undone, as far as the archive has them.
type LaterErasures struct {
	// Requests has one for each entity type and version of the schema.
	Requests []Repeat
	// MayLackSome says that the log has a gap, or that the archive lacks the schema of some erasure.
	MayLackSome bool
}

// Repeat is a request for erasures that were made under one version of the schema.
type Repeat struct {
	erasure.Request
	SchemaVersion uint32
}

// loggedErasure is the command that made an erasure's cutoff final.
type loggedErasure struct {
	schemaVersion uint32
	key           string
	cutoff        int64
}

// LaterErasures reads the log from where the shards are to its end, through all later timelines. It reads the whole log if some
// shard is open already, and so no longer knows where it stopped.
func (f *Follower) LaterErasures(ctx context.Context) (later LaterErasures, _ error) {
	if err := f.findErasuresFrom(ctx); err != nil {
		return later, err
	}
	s, from, ends := f.source, f.erasuresFrom, map[int]codec.LogPosition{}
	for _, shard := range f.shards {
		if from = min(from, shard.Stamp); shard.Phase == codec.PhaseFollowing {
			ends[shard.number] = shard.At
		}
	}
	for i, t := range s.timelines {
		checkpoints := make([][]archive.Checkpoint, len(f.shards))
		if err := f.each(ctx, loadsAtOnce, func(ctx context.Context, shard *shard) (err error) {
			checkpoints[shard.number], err = t.Checkpoints(ctx, shard.number)
			return err
		}); err != nil {
			return later, err
		}
		for shard, all := range checkpoints {
			if _, isKnown := ends[shard]; !isKnown && len(all) > 0 && i == 0 { // a later timeline counts from its opening
				ends[shard] = all[0].At
			}
		}
		log := t.ReadLog(from, func(err error) {
			later.MayLackSome = true
			s.onUnreadable(err)
		})
		held := newHeldSearches(f.erasuresFrom, len(f.shards))
		if i > 0 { // the shards have nothing of a later timeline
			held = newHeldSearches(0, len(f.shards))
		}
		logged, hasGap, err := scanForErasures(ctx, log, from, ends, held)
		if err != nil {
			return later, err
		}
		schemas, err := schemasOf(ctx, t, log.Catalog, logged)
		if err != nil {
			return later, err
		}
		for shard, all := range checkpoints { // a checkpoint past the log's end shows that its last segments are missing
			hasGap = hasGap || len(all) == 0 || all[len(all)-1].At.Compare(ends[shard]) > 0
		}
		later.MayLackSome = later.MayLackSome || hasGap
		later.add(logged, schemas, held)
		clear(ends)
	}
	return later, nil
}

// PartialErasures follows a standby's Open. It returns the replaced cluster's archived erasures of which some shard may lack a part,
// since the shards have stopped at different moments.
func (c *Cluster) PartialErasures(ctx context.Context) (partial LaterErasures, _ error) {
	c.erasuresFrom = cmp.Or(c.Client.Map().Takeover.ErasuresFrom, c.erasuresFrom)
	if err := c.findErasuresFrom(ctx); err != nil || c.erasuresFrom == Newest {
		return partial, err
	}
	timelines, err := c.source.archive.Timelines(ctx)
	own := c.Client.Map().FoundingLineage()
	if timelines = slices.DeleteFunc(timelines, func(t archive.Timeline) bool { return t.Lineage.Generation >= own.Generation }); len(timelines) == 0 {
		return partial, err
	}
	replaced := timelines[len(timelines)-1]
	log := replaced.ReadLog(c.erasuresFrom, c.source.onUnreadable)
	held := newHeldSearches(c.erasuresFrom, len(c.shards))
	logged, _, err := scanForErasures(ctx, log, c.erasuresFrom, map[int]codec.LogPosition{}, held)
	if len(logged) == 0 {
		return partial, err
	}
	schemas, err := schemasOf(ctx, replaced, log.Catalog, logged)
	partial.add(logged, schemas, held)
	return partial, err
}

// findErasuresFrom asks the shards only once, since their answer is up to 5 minutes earlier after they have opened.
func (f *Follower) findErasuresFrom(ctx context.Context) error {
	if f.erasuresFrom != 0 {
		return nil
	}
	from := slices.Repeat([]int64{Newest}, len(f.shards))
	if err := f.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		state, err := f.stateOf(ctx, s)
		for _, stamp := range []int64{state.Stamp, state.UnfinishedFrom} {
			if stamp != 0 {
				from[s.number] = min(from[s.number], max(stamp-clockSkewMs, 1))
			}
		}
		return err
	}); err != nil {
		return err
	}
	f.erasuresFrom = slices.Min(from)
	return nil
}

// scanForErasures keeps in ends how far it has seen each shard's log.
func scanForErasures(ctx context.Context, log *archive.LogReader, from int64, ends map[int]codec.LogPosition, held heldSearches) (_ []loggedErasure, hasGap bool, err error) {
	found := map[loggedErasure]bool{}
	var runs []archive.Run
	for err = log.Refresh(ctx); err == nil; runs, err = log.Next(ctx) {
		for _, run := range runs {
			end := ends[run.Shard]
			at, joins := run.After, run.After.Compare(end) <= 0
			for stamp, entry := range codec.StampedEntries(run.Entries) {
				joins = joins || bytes.Equal(entry, archive.OpeningEntry)
				held.note(run.Shard, stamp, entry)
				if at.Index++; stamp >= from {
					noteErasures(found, entry)
				}
			}
			if hasGap = hasGap || !joins; at.Compare(end) > 0 {
				ends[run.Shard] = at
			}
		}
	}
	if !errors.Is(err, archive.ErrEnd) {
		return nil, false, err
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b loggedErasure) int {
		return cmp.Or(cmp.Compare(a.schemaVersion, b.schemaVersion), cmp.Compare(a.key, b.key), cmp.Compare(a.cutoff, b.cutoff))
	}), hasGap, nil
}

// noteErasures also takes an erasure that only ends in the entry, since other shards may lack their parts of it.
func noteErasures(found map[loggedErasure]bool, entry []byte) {
	for command := range codec.Commands(entry) {
		if codec.KindOf(command) != codec.KindErasure {
			continue
		}
		if c, err := codec.ParseControl(command); err == nil && (c.Erasure.Action == codec.DropEntity || c.Erasure.Action == codec.EndErasure) {
			found[loggedErasure{c.Erasure.Version, string(c.Erasure.Key), c.Erasure.Time}] = true
		}
	}
}

// schemasOf reads catalogs, newest first, until it has the schema of the oldest erasure. It fails if the one that the log names is gone.
func schemasOf(ctx context.Context, t archive.Timeline, named archive.CatalogName, logged []loggedErasure) (map[uint32]*codec.Codec, error) {
	names, err := t.Catalogs(ctx, named)
	if err != nil {
		return nil, err
	}
	schemas := map[uint32]*codec.Codec{}
	for i, name := range slices.Backward(names) {
		c, err := t.Catalog(ctx, name)
		if errors.Is(err, archive.ErrUnreadable) && i < len(names)-1 {
			continue
		} else if err != nil {
			return nil, err
		}
		version := c.Map.Schema.Version
		if schemas[version] = codec.New(c.Map.Schema, c.Map.Secret, len(c.Map.Shards)); len(logged) == 0 || version <= logged[0].schemaVersion {
			break
		}
	}
	return schemas, nil
}

// add takes erasures in the order of their schemas and keys. It leaves out those that every shard has whole.
func (l *LaterErasures) add(logged []loggedErasure, schemas map[uint32]*codec.Codec, held heldSearches) {
	var places erasure.Places
	for _, e := range logged {
		then := schemas[e.schemaVersion]
		if then == nil {
			l.MayLackSome = true
			continue
		}
		if held.hasWhole(e, then) {
			continue
		}
		entity, parts := codec.DescribeKey(then.Schema(), []byte(e.key))
		if last := len(l.Requests) - 1; last < 0 || l.Requests[last].SchemaVersion != e.schemaVersion || l.Requests[last].Entity != entity {
			l.Requests, places = append(l.Requests, Repeat{erasure.Request{Entity: entity}, e.schemaVersion}), erasure.PlacesOf(then.Schema(), entity)
		}
		request := &l.Requests[len(l.Requests)-1]
		request.Keys = append(request.Keys, erasure.Key{Parts: parts, AsOf: e.cutoff, In: places})
	}
}
