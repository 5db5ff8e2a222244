package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// idleLookbackMs outlasts the time between two entries of an idle shard. If it is too short, a whole log seems to have a gap.
const idleLookbackMs = 60_000

// LaterErasures are the erasures that a restore may have undone, as far as the archive has them.
type LaterErasures struct {
	// Requests has one for each entity type and version of the schema.
	Requests []Repeat
	// MayLackSome says that the log has a gap, or that the archive lacks a catalog with the schema of some erasure, or with revocations.
	MayLackSome bool
	// From is the stamp from which the cluster may lack erasures. It precedes the restored time if the archived cluster still owed some.
	From int64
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
	s, from, ends := f.source, f.erasuresFrom, f.followedUpTo()
	later.From = min(from, s.until)
	for _, shard := range f.shards {
		from = min(from, shard.Stamp)
	}
	if err := f.addOwedErasures(ctx, &later, slices.Concat(s.earlier, s.timelines[:1]), from); err != nil {
		return later, err
	}
	for i, t := range s.timelines {
		checkpoints, err := checkpointsOf(ctx, t)
		if err != nil {
			return later, err
		}
		for shard, all := range checkpoints {
			if _, isKnown := ends[shard]; !isKnown && len(all) > 0 && i == 0 { // a later timeline counts from its opening
				ends[shard] = all[0].At
				later.MayLackSome = later.MayLackSome || all[0].Stamp > s.until // the archive has been pruned since an earlier run
			}
		}
		scan := logScan{timeline: t, checkpoints: checkpoints, from: from, ends: ends, held: newHeldSearches(f.erasuresFrom, len(checkpoints))}
		if i > 0 { // the shards have nothing of a later timeline
			scan.held = newHeldSearches(0, len(checkpoints))
		}
		if err := f.addErasuresIn(ctx, &later, scan); err != nil {
			return later, err
		}
		clear(ends)
	}
	return later, nil
}

// logScan is one search of a timeline's log for erasures, and for gaps that could hide some.
type logScan struct {
	timeline    archive.Timeline
	checkpoints [][]archive.Checkpoint // by shard
	from        int64
	// lookback, if set, is for how long before from the scan reads too. An entry of that time shows where its shard's log was.
	lookback int64
	// ends has the position up to which each shard's log needs no search, or has had it.
	ends map[int]codec.LogPosition
	held heldSearches
}

func (f *Follower) addErasuresIn(ctx context.Context, to *LaterErasures, scan logScan) error {
	log := scan.timeline.ReadLog(scan.from-scan.lookback, func(err error) {
		to.MayLackSome = true
		f.source.onUnreadable(err)
	})
	logged, hasGap, err := scan.read(ctx, log)
	if err != nil {
		return err
	}
	schemas, err := schemasOf(ctx, scan.timeline, log.Catalog, logged)
	if err != nil {
		return err
	}
	for shard, all := range scan.checkpoints { // a checkpoint past the log's end shows that its last segments are missing
		hasGap = hasGap || len(all) == 0 || all[len(all)-1].At.Compare(scan.ends[shard]) > 0
	}
	to.MayLackSome = to.MayLackSome || hasGap
	to.add(logged, schemas, scan.held)
	return nil
}

// PartialErasures follows a standby's Open. It returns the replaced cluster's archived erasures of which some shard may lack a part,
// since the shards have stopped at different moments.
func (c *Cluster) PartialErasures(ctx context.Context) (partial LaterErasures, _ error) {
	c.erasuresFrom = cmp.Or(c.Client.Map().Takeover.ErasuresFrom, c.erasuresFrom)
	if err := c.findErasuresFrom(ctx); err != nil || c.erasuresFrom == Newest {
		return partial, err
	}
	timelines, err := c.replacedTimelines(ctx)
	if len(timelines) == 0 {
		return partial, err
	}
	partial.From = c.erasuresFrom
	err = c.addErasuresOfLast(ctx, &partial, timelines, c.erasuresFrom, cmp.Or(c.Client.Map().Takeover.Latest, Newest))
	return partial, err
}

// addErasuresOfLast adds those that the last of the timelines has from a stamp on, after those that it owed at that stamp.
// No shard of its successor had followed it past stoppedBy.
func (f *Follower) addErasuresOfLast(ctx context.Context, to *LaterErasures, timelines []archive.Timeline, from, stoppedBy int64) error {
	to.From = min(to.From, from)
	if err := f.addOwedErasures(ctx, to, timelines, from); err != nil {
		return err
	}
	last, ends := timelines[len(timelines)-1], map[int]codec.LogPosition{}
	checkpoints, err := checkpointsOf(ctx, last)
	if err != nil {
		return err
	}
	for shard, all := range checkpoints {
		for i, c := range all {
			if c.Stamp < from || i == 0 && c.Stamp <= stoppedBy { // the successor had at least the first
				ends[shard] = c.At
			}
		}
	}
	return f.addErasuresIn(ctx, to, logScan{last, checkpoints, from, idleLookbackMs, ends, newHeldSearches(from, len(checkpoints))})
}

// addOwedErasures adds those that the cluster of the last timeline had yet to repeat at a stamp, since its own promotion or restore was unfinished.
func (f *Follower) addOwedErasures(ctx context.Context, to *LaterErasures, timelines []archive.Timeline, at int64) error {
	earlier, last := timelines[:len(timelines)-1], timelines[len(timelines)-1]
	names, err := last.Catalogs(ctx, "")
	if err != nil {
		return err
	}
	then, err := last.Catalog(ctx, cmp.Or(archive.CatalogAt(names, at), names[0]))
	if errors.Is(err, archive.ErrUnreadable) {
		then, err = last.NewestCatalog(ctx)
	}
	switch {
	case err != nil || !then.Map.Takeover.Unfinished || then.Map.Takeover.ErasuresFrom == Newest:
		return err
	case len(earlier) == 0:
		to.MayLackSome, to.From = true, min(to.From, then.Map.Takeover.ErasuresFrom)
		return nil
	}
	err = f.addErasuresOfLast(ctx, to, earlier, then.Map.Takeover.ErasuresFrom, then.Map.Takeover.Latest)
	if errors.Is(err, archive.ErrUnreadable) { // the operator's records can make up for a replaced cluster's catalog
		to.MayLackSome = true
		f.source.onUnreadable(err)
		return nil
	}
	return err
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

func (s logScan) read(ctx context.Context, log *archive.LogReader) (_ []loggedErasure, hasGap bool, err error) {
	found := map[loggedErasure]bool{}
	if err := eachRun(ctx, log, func(run archive.Run) {
		end := s.ends[run.Shard]
		at, joins := run.After, run.After.Compare(end) <= 0
		for stamp, entry := range codec.StampedEntries(run.Entries) {
			joins = joins || bytes.Equal(entry, archive.OpeningEntry) || s.lookback > 0 && stamp < s.from
			s.held.note(run.Shard, stamp, entry)
			if at.Index++; stamp >= s.from {
				for e := range erasuresIn(entry) {
					found[e] = true
				}
			}
		}
		if hasGap = hasGap || !joins; at.Compare(end) > 0 {
			s.ends[run.Shard] = at
		}
	}); err != nil {
		return nil, false, err
	}
	return slices.SortedFunc(maps.Keys(found), loggedErasure.compare), hasGap, nil
}

func (e loggedErasure) compare(other loggedErasure) int {
	return cmp.Or(cmp.Compare(e.schemaVersion, other.schemaVersion), cmp.Compare(e.key, other.key), cmp.Compare(e.cutoff, other.cutoff))
}

// eachRun reads a log to its present end.
func eachRun(ctx context.Context, log *archive.LogReader, visit func(archive.Run)) (err error) {
	var runs []archive.Run
	for err = log.Refresh(ctx); err == nil; runs, err = log.Next(ctx) {
		for _, run := range runs {
			visit(run)
		}
	}
	if errors.Is(err, archive.ErrEnd) {
		return nil
	}
	return err
}

// erasuresIn says of each erasure whether it ends in the entry. Other shards may lack their parts even of one that does.
func erasuresIn(entry []byte) iter.Seq2[loggedErasure, bool] {
	return func(yield func(loggedErasure, bool) bool) {
		for e := range codec.FinalErasures(entry) {
			if !yield(loggedErasure{e.Version, string(e.Key), e.Time}, e.Action == codec.EndErasure) {
				return
			}
		}
	}
}

// add takes erasures in the order of their schemas and keys. It leaves out those that every shard has whole.
func (l *LaterErasures) add(logged []loggedErasure, schemas schemaVersions, held heldSearches) {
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
