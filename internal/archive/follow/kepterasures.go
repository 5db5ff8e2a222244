package follow

import (
	"context"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A standby's shard keeps the keys of the erasures that another shard may yet lack, for a promotion without the archive.

// resendErasures gives a shard the keys of the erasures that it has only from its checkpoint. It applies none of them again.
func (f *Follower) resendErasures(ctx context.Context, s *shard, runs []archive.Run, slowest int64) error {
	if !f.mayLoseArchive || s.Phase != codec.PhaseFollowing {
		return nil
	}
	var commands []codec.Follow
	start := codec.LogPosition{Branch: s.At.Branch} // so that the shard skips each as its first entry
	for _, run := range runs {
		at := run.After
		for stamp, entry := range codec.StampedEntries(run.Entries) {
			if at.Index++; !s.At.Reaches(at) {
				break
			}
			var erasures []byte
			for e := range codec.FinalErasures(entry) {
				erasures = codec.AppendCommand(erasures, e.Command())
			}
			if erasures != nil {
				commands = append(commands, codec.Follow{Action: codec.Replay, Number: uint64(slowest), At: start, Data: codec.AppendStamped(nil, stamp, erasures)})
			}
		}
	}
	for _, command := range commands {
		if err := f.send(ctx, s, command); err != nil {
			return err
		}
	}
	return nil
}

// keptErasures must precede Stop, at which the shards forget them. It reads their keys by the map's schema, the only one at hand.
func (f *Follower) keptErasures(ctx context.Context, m *shardmap.Map) (kept LaterErasures, _ error) {
	runs := make([][]byte, len(f.shards))
	err := f.each(ctx, loadsAtOnce, func(ctx context.Context, s *shard) (err error) {
		runs[s.number], err = f.cluster.Query(ctx, s.number, codec.Inspection{Kind: codec.InspectKeptErasures}.Query())
		return err
	})
	found, schemas := map[loggedErasure]bool{}, schemaVersions{}
	for _, entry := range codec.StampedEntries(slices.Concat(runs...)) {
		for e := range codec.FinalErasures(entry) {
			if m.Schema.EntityByID(codec.EntityOf(e.Key)) != nil {
				found[loggedErasure{m.Schema.Version, string(e.Key), e.Time}] = true
			}
		}
	}
	schemas.add(m.Schema, m)
	kept.add(slices.SortedFunc(maps.Keys(found), loggedErasure.compare), schemas, heldSearches{})
	return kept, err
}
