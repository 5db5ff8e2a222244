package follow

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// emptyUnloadedShards gives each shard that has no whole checkpoint that of a new shard, from the beginning of time. Its gap will
// then cover all of its history, and it keeps no other shard from serving.
func (f *Follower) emptyUnloadedShards(ctx context.Context, m *shardmap.Map) (emptied []int, _ error) {
	if err := f.each(ctx, replaysAtOnce, f.inspect); err != nil {
		return nil, err
	}
	for _, s := range f.shards {
		if s.Phase < codec.PhaseFollowing {
			emptied = append(emptied, s.number)
		}
	}
	if len(emptied) == len(f.shards) {
		return nil, errors.New("the standby has loaded no shard yet, and needs the archive; nothing was promoted")
	}
	return emptied, f.each(ctx, loadsAtOnce, func(ctx context.Context, s *shard) error {
		if s.Phase >= codec.PhaseFollowing {
			return nil
		}
		for _, command := range loadOfEmptyShard(m, s) {
			if err := f.send(ctx, s, command); err != nil {
				return err
			}
		}
		return f.inspect(ctx, s)
	})
}

func loadOfEmptyShard(m *shardmap.Map, s *shard) []codec.Follow {
	empty := engine.NewShard(engine.NewPool(), m.Secret, s.number, len(m.Shards))
	defer empty.Close()
	for _, command := range [][]byte{codec.SetRules(m.Rules), codec.SetSchema(m.Schema)} {
		new(engine.Applier).Apply([]engine.Job{{Shard: empty, Index: empty.Index() + 1, Stamp: 1, Data: codec.AppendCommand(nil, command)}})
	}
	snapshot, id := empty.Snapshot(), rand.Uint64()|1
	defer snapshot.Close()
	commands := []codec.Follow{{Action: codec.BeginCheckpoint, Checkpoint: id, Number: s.Checkpoint}}
	for number, isLast := uint64(0), false; !isLast; number++ {
		var page []byte
		page, isLast = snapshot.Next(nil)
		commands = append(commands, codec.Follow{Action: codec.LoadPage, Checkpoint: id, Number: number, Data: page})
	}
	return append(commands, codec.Follow{Action: codec.EndCheckpoint, Checkpoint: id})
}
