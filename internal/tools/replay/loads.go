package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/tools/load"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Load is a snapshot that a table got.
type Load struct {
	load.Snapshot
	Table   string
	AsOf    time.Time
	At      time.Time // when it was loaded; zero for AsOf
	Replace bool
}

func (l *Load) arrival() int64 { return cmp.Or(l.At, l.AsOf).UnixMilli() }

// A load is replayed as the commands that lately load would have sent, all in one millisecond. They come before that millisecond's events, so
// their positions are those of the first batches, which no file gets.

// splitLoads is the part of the first stage that reads the snapshots.
func (r *Replay) splitLoads(ctx context.Context, byShard *shuffle) error {
	loads := slices.Clone(r.Loads)
	slices.SortStableFunc(loads, func(a, b Load) int { return cmp.Compare(a.arrival(), b.arrival()) })
	out := byShard.newWriter()
	for i := range loads {
		if err := r.splitLoad(ctx, out, &loads[i]); err != nil {
			return fmt.Errorf("--load %s: %w", loads[i].Table, err)
		}
	}
	return out.flush()
}

func (r *Replay) splitLoad(ctx context.Context, out *shuffleWriter, l *Load) error {
	table, err := load.FindTable(r.Schema, l.Table)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(r.objects, func(o askedObject) bool { return o.ID == table.ID }):
		return fmt.Errorf("the check %s doesn't ask that table", r.Check)
	case l.arrival() < l.AsOf.UnixMilli():
		return fmt.Errorf("it can't have been loaded before its as-of, %s", l.AsOf.Format(time.RFC3339Nano))
	}
	batch, commands := len(r.groupOf), 0
	r.groupOf = append(r.groupOf, 0)
	number := codec.FirstLoad + codec.Origin(batch)
	run := &codec.Load{Table: table.Ref(), Number: number, Run: uint64(number), AsOf: l.AsOf.UnixMilli(), Replaces: l.Replace}
	add := func(shard int, command []byte) error {
		out.add(shard, shardKey(l.arrival(), positionOf(batch, commands), stepCommand), codec.AppendCommand(nil, command))
		commands++
		return out.err
	}
	begin, end := r.codec.BeginLoad(run), r.codec.EndLoad(run)
	for shard := range shards {
		_ = add(shard, begin) // the writer keeps its error
	}
	l.OnBadRow, l.OnNote = r.OnBadRow, r.OnNote
	if _, err := l.Read(ctx, r.codec, table, run, add); err != nil {
		return err
	}
	for shard := range shards {
		_ = add(shard, end)
	}
	return out.err
}
