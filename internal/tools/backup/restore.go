package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// loadsAtOnce is how many shards are loaded at a time. Each waits for three disks after every page.
const loadsAtOnce = 32

// Restore creates a cluster out of the empty nodes at config.Addrs, and loads a backup that has passed Check. The
// cluster serves nobody until all of it is loaded. After a failure, Restore can be run again on the same nodes.
func Restore(ctx context.Context, config transport.Config, from Location, m *Manifest, progress *Progress, tokens FirstTokens) error {
	cluster := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer cluster.Close()
	if err := createCluster(ctx, cluster, m); err != nil {
		return err
	}
	if err := tokens.check(ctx, cluster, m); err != nil {
		return err
	}
	config.Timeout = retryTimeout
	client, err := transport.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()

	if err := eachShard(ctx, m.Shards, loadsAtOnce, progress, func(ctx context.Context, shard int) error {
		return loadShard(ctx, client, from, m, shard, progress)
	}); err != nil {
		return err
	}
	for _, job := range m.Jobs {
		if err := retry.Within(ctx, retryTimeout, func(ctx context.Context) error {
			_, err := cluster.Job(ctx, job)
			return err
		}); err != nil {
			return fmt.Errorf("restoring the record of the import %s: %w", job.Name, err)
		}
	}
	// Each shard's gap must last until the cluster opens. Ending its restore again extends it, and proves that the shard is loaded.
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	if err := eachShard(ctx, m.Shards, loadsAtOnce, new(Progress), func(ctx context.Context, shard int) error {
		return submit(ctx, client, shard, codec.RestoreEnd())
	}); err != nil {
		return err
	}
	if cluster, err = tokens.revoke(ctx, cluster); err != nil {
		return fmt.Errorf("revoking the first tokens: %w", err)
	}
	return retry.Until(ctx, func(ctx context.Context) error {
		_, err := cluster.FinishRestore(ctx)
		return err
	})
}

// createCluster creates the cluster, or accepts one that an interrupted restore of the same backup created.
func createCluster(ctx context.Context, cluster *admin.Client, m *Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	_, err := cluster.Init(ctx, admin.InitRequest{
		Schema: m.Schema, Shards: m.Shards, Secret: m.Secret, Restoring: true, BackupID: m.ID(), Needs: m.Format, ShardBytes: m.shardBytes,
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeUnauthenticated {
		return fmt.Errorf("%w; if an interrupted restore printed an admin token, give that one", err)
	}
	if !errors.Is(err, admin.ErrInitialised) {
		return err
	}
	var existing *shardmap.Map
	if err := retry.Until(ctx, func(ctx context.Context) (err error) { // the nodes may be restarting
		existing, err = cluster.Map(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("the nodes belong to a cluster, which may be this restore's, but asking them failed: %w", err)
	}
	if !isRestoring(existing, m) {
		return fmt.Errorf("%w; a backup is restored into new nodes, with empty directories and no lately init", err)
	}
	return nil
}

// isRestoring reports whether a cluster was created for this backup, and has not finished loading it.
func isRestoring(cluster *shardmap.Map, m *Manifest) bool {
	return cluster.Restoring && bytes.HasSuffix(cluster.Cluster[:], m.ID())
}

func loadShard(ctx context.Context, client *transport.Client, from Location, m *Manifest, shard int, progress *Progress) error {
	if err := submit(ctx, client, shard, codec.RestoreResume()); err != nil {
		return err
	}
	var number uint64
	var turn archive.DataTurn
	defer turn.End()
	if err := readShard(ctx, from, m, shard, func(page []byte, ofDataFile bool) error {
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
