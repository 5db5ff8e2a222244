package transport

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Only the shards that took a part of a chunk remember it. After a schema change, the same chunk can reach further shards: those
// of a new entity type, or with UniqueIDs those that had no use for its events. A fill may have given them the events since.

// queriesAtOnce bounds the shards that one call asks together.
const queriesAtOnce = 64

// FollowEarlierTry changes a Disjoint chunk that some shard took under an earlier schema, so that it can't count twice. If every shard
// of that try has the chunk, it goes to no others. Otherwise it is no longer Disjoint, and the shards that lack it check their ledgers.
func FollowEarlierTry(ctx context.Context, cluster erasure.Cluster, chunk *client.Import) error {
	c := cluster.Codec()
	present := c.Schema().Version
	mayReachOthers := chunk.UniqueIDs && present > 1 || hasTypesSince(c, 1)
	if !chunk.Disjoint || len(chunk.Only) > 0 || !mayReachOthers {
		return nil
	}
	encoded, refusal := c.NewChunk(&chunk.Import)
	if refusal != nil {
		return refusal
	}
	encoded.SkipExpired(chunk.Recorded)
	takenUnder := make([]uint32, c.Shards())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(queriesAtOnce)
	history, _ := c.NewHistoryEncoder(nil) // it reaches every shard that any try can have reached
	for shard := range shardsOf(history, chunk) {
		group.Go(func() error {
			answer, err := cluster.Query(ctx, shard, encoded.Inspection().Query())
			version := codec.NewReader(answer)
			takenUnder[shard] = uint32(version.Uvarint())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	first := present
	for _, version := range takenUnder {
		if version != 0 {
			first = min(first, version)
		}
	}
	if first == present || !chunk.UniqueIDs && !hasTypesSince(c, first) {
		return nil
	}
	encoded.RouteAsOf(first)
	for shard := range shardsOf(encoded.NewEncoder(), chunk) {
		if takenUnder[shard] == 0 {
			chunk.Disjoint = false
			return nil
		}
	}
	chunk.TakenUnder = first
	return nil
}

func hasTypesSince(c *codec.Codec, version uint32) bool {
	return slices.ContainsFunc(c.Schema().Entities, func(e schema.Entity) bool { return e.AddedIn > version })
}

// shardsOf returns the shards to which an encoder sends a chunk's events.
func shardsOf(encoder *codec.Encoder, chunk *client.Import) map[int]bool {
	var (
		updates []codec.Update
		buffer  []byte
	)
	shards := map[int]bool{}
	for i := range chunk.Events {
		if event := &chunk.Events[i]; event.Time.UnixMilli() < chunk.Before.UnixMilli() {
			updates, buffer, _, _ = encoder.Append(updates[:0], buffer[:0], event) // an invalid event has no updates
			for _, u := range updates {
				shards[u.Shard] = true
			}
		}
	}
	return shards
}
