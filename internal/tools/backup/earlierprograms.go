package backup

import (
	"context"
	"errors"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// presumeRecovery treats a backup as one of a recovered catalog if it would not show that: its format is before 4, or the
// program that wrote it is, which then wrote no hashes. A --disjoint import whose note was lost could otherwise count twice.
func presumeRecovery(m *Manifest) {
	if m.Format < codec.RulesV4 || m.ShardSHA256 == nil {
		m.Jobs = append(m.Jobs, admin.PresumedRecoveryMark(m.Cluster))
	}
}

var errReadEnough = errors.New("the rest is not needed")

// completeFromShards corrects a manifest that an earlier release's program wrote. Such a program backs up a cluster of any
// release, but leaves out the parts of the schema that it doesn't know, and the first always writes format 1. The shards have both.
func completeFromShards(ctx context.Context, from Location, m *Manifest) error {
	pool := engine.NewPool()
	for number := range m.Shards {
		shard := engine.NewShard(pool, m.Secret, number, m.Shards)
		err := readShard(ctx, from, m, number, func(page []byte, _ bool) error {
			if err := shard.Load(page); err != nil || shard.Schema() == nil {
				return err
			}
			return errReadEnough
		})
		if held := shard.Schema(); held != nil && held.Version == m.Schema.Version {
			m.Schema = held
		}
		m.Format = max(m.Format, shard.Rules())
		shard.Close()
		if err != nil && !errors.Is(err, errReadEnough) {
			return err
		}
	}
	return nil
}
