package follow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A cluster may have more shards than the archive or the backup that it is built from (codec/doubling.go). Each shard is then sent its
// parent's checkpoint and log, unchanged, and keeps its own part of them.

// CheckShards fails unless a cluster of so many shards can be built from a source. 0 stands for as many as the source has.
func CheckShards(shards, source int) error {
	allowed := slices.DeleteFunc(append([]int{source}, codec.Doublings(source)...), func(n int) bool { return n > admin.MaxShards })
	if shards == 0 || slices.Contains(allowed, shards) {
		return nil
	}
	var list []string
	for _, n := range allowed {
		list = append(list, strconv.Itoa(n))
	}
	return api.Errorf(api.CodeInvalid, "--shards: the source has %d, so it must be one of %s", source, strings.Join(list, ", "))
}

// withShards turns the request for a cluster with its source's shards into one for so many, unless that is 0.
func withShards(request admin.InitRequest, shards int) admin.InitRequest {
	if shards = cmp.Or(shards, request.Shards); shards == request.Shards {
		return request
	}
	sizes := request.ShardBytes
	request.Needs, request.ShardBytes = max(request.Needs, codec.RulesV7), nil
	for _, size := range sizes {
		children := shards / request.Shards
		request.ShardBytes = append(request.ShardBytes, slices.Repeat([]int64{size / int64(children)}, children)...)
	}
	request.Shards = shards
	return request
}

// checkBuiltWith fails if an earlier run has made the cluster with other shards than the wanted ones.
func checkBuiltWith(built, wanted int) error {
	if wanted != 0 && built != wanted {
		return api.Errorf(api.CodeInvalid, "--shards: an earlier run has given the nodes at --addr %d; go on with those, or empty the nodes' directories", built)
	}
	return nil
}

// Follows says how many shards the timeline has, if that may differ from the cluster's number.
func (f *Follower) Follows(archived int) {
	f.archivedShards = archived
	for _, s := range f.shards {
		s.parent = codec.AncestorOf(s.number, len(f.shards), archived)
	}
}

// partOf returns about how many of an archived shard's bytes each of its children needs.
func (f *Follower) partOf(bytes int64) int64 { return bytes / int64(len(f.shards)/f.archivedShards) }

// checkpointsOf lists a timeline's checkpoints, by shard. The timelines of one archive may differ in their numbers of shards.
func checkpointsOf(ctx context.Context, t archive.Timeline) ([][]archive.Checkpoint, error) {
	newest, err := t.NewestCatalog(ctx)
	if err != nil {
		return nil, err
	}
	f, checkpoints := &Follower{shards: newShards(len(newest.Map.Shards))}, make([][]archive.Checkpoint, len(newest.Map.Shards))
	return checkpoints, f.each(ctx, loadsAtOnce, func(ctx context.Context, s *shard) (err error) {
		checkpoints[s.number], err = t.Checkpoints(ctx, s.number)
		return err
	})
}

// followedUpTo returns, for each archived shard whose children all follow it, the position that they have all reached.
func (f *Follower) followedUpTo() map[int]codec.LogPosition {
	ends := map[int]codec.LogPosition{}
	for siblings := range slices.Chunk(f.shards, len(f.shards)/f.archivedShards) {
		if !slices.ContainsFunc(siblings, func(s *shard) bool { return s.Phase != codec.PhaseFollowing }) {
			ends[siblings[0].parent] = slices.MinFunc(siblings, func(a, b *shard) int { return a.At.Compare(b.At) }).At
		}
	}
	return ends
}

// checkDoubling comes before a planned switch, and refuses one that an import could not follow.
func (c *Cluster) checkDoubling(ctx context.Context) error {
	if c.archivedShards == len(c.shards) || c.Client.Map().EndedLease != 0 {
		return nil
	}
	return c.refuseUnfinishedImports(ctx)
}

// refuseUnfinishedImports is needed since an import knows how far it has come by the positions of each shard's updates.
func (c *Cluster) refuseUnfinishedImports(ctx context.Context) error {
	return c.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		state, err := c.stateOf(ctx, s)
		if err == nil && state.AwaitsImport {
			err = fmt.Errorf("an import has begun and not ended, and might not be able to go on with %d shards; nothing was promoted. "+
				"Let it end, run it again or repair its period, as \"lately status\" says, and then run this command again", len(c.shards))
		}
		return err
	})
}
