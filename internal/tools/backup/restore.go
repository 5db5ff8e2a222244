package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loadsAtOnce is how many shards are loaded at a time. Each waits for three disks after every page.
const loadsAtOnce = 32

// Restore creates a cluster out of the empty nodes at config.Addrs, loads a backup that has passed Check, and opens the cluster.
// That then saves events, but answers no check until its Finish, since the backup has the entities that were erased after it.
// After a failure, Restore can be run again on the same nodes. The caller closes the target. shards is as for follow.CreateTarget.
func Restore(ctx context.Context, config transport.Config, from Location, m *Manifest, shards int, progress *Progress, tokens FirstTokens) (*follow.Target, error) {
	target, err := follow.CreateTarget(ctx, config, admin.InitRequest{
		Schema: m.Schema, Shards: m.Shards, Secret: m.Secret, BackupID: m.ID(), Needs: m.Format,
		Takeover: shardmap.Takeover{Unfinished: true, WithoutArchive: true, ErasuresFrom: m.Started.UnixMilli()},
	}, shards, func() ([]int64, error) { return m.shardBytes, nil })
	if err != nil {
		return nil, explainToken(err)
	}
	defer target.Close()
	if target.IsOpen() {
		return nil, follow.ErrNotNew
	}
	if err := tokens.check(ctx, target.Admin(), m); err != nil {
		return nil, err
	}
	if err := eachShard(ctx, target.Client.Shards(), loadsAtOnce, progress, func(ctx context.Context, shard int) error {
		return loadShard(ctx, target.Client, from, m, shard, progress)
	}); err != nil {
		return nil, err
	}
	if err := target.CopyJobs(ctx, append(slices.Clip(m.Jobs), admin.RestoreMark(m.ID(), m.Started))); err != nil {
		return nil, err
	}

	// Each shard's gap must last until the cluster opens. Ending its restore again extends it, and proves that the shard is loaded.
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	if err := eachShard(ctx, target.Client.Shards(), loadsAtOnce, new(Progress), func(ctx context.Context, shard int) error {
		return submit(ctx, target.Client, shard, codec.RestoreEnd())
	}); err != nil {
		return nil, err
	}
	newAdmin, err := tokens.revoke(ctx, target.Admin())
	if err != nil {
		return nil, fmt.Errorf("revoking the first tokens: %w", err)
	}
	config.Token = cmp.Or(newAdmin, config.Token)
	opened, err := target.Redial(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := opened.OpenCatalog(ctx); err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// FindRestored returns the cluster at config.Addrs if Restore has opened it with this backup, or else nil. It reads only the manifest.
func FindRestored(ctx context.Context, config transport.Config, from Location) (*follow.Target, *Manifest, error) {
	m, err := readManifest(ctx, from)
	if err != nil {
		return nil, nil, err
	}
	target, err := follow.FindTarget(ctx, config, m.ID())
	if target != nil && !target.IsOpen() {
		target.Close()
		return nil, m, nil
	}
	return target, m, explainToken(err)
}

func explainToken(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeUnauthenticated {
		return fmt.Errorf("%w; if an earlier run printed an admin token, give that one", err)
	}
	return err
}

func loadShard(ctx context.Context, client *transport.Client, from Location, m *Manifest, shard int, progress *Progress) error {
	if err := submit(ctx, client, shard, codec.RestoreResume()); err != nil {
		return err
	}
	var number uint64
	var turn archive.DataTurn
	defer turn.End()
	if err := readShard(ctx, from, m, codec.AncestorOf(shard, client.Shards(), m.Shards), func(page []byte, ofDataFile bool) error {
		if ofDataFile {
			turn.Await(ctx)
		}
		err := submit(ctx, client, shard, codec.RestorePage(number, page))
		number++
		progress.Bytes.Add(int64(len(page)))
		return err
	}); err != nil {
		return err
	}
	return submit(ctx, client, shard, codec.RestoreEnd())
}

func submit(ctx context.Context, client *transport.Client, shard int, command []byte) error {
	outcomes, err := client.Submit(ctx, shard, command)
	if err == nil && !outcomes[0].OK() {
		return outcomes[0].Err()
	}
	return err
}
