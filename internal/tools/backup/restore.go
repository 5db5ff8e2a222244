package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// loadsAtOnce is how many shards are loaded at a time. Each waits for three disks after every page.
const loadsAtOnce = 32

// Restore creates a cluster out of the empty nodes at config.Addrs, and loads a backup that has passed Check. The
// cluster serves nobody until all of it is loaded. After a failure, Restore can be run again on the same nodes.
//
// First tokens that had been revoked are revoked again. If an admin's is among them, onNewAdmin is given a token to use in its place.
func Restore(ctx context.Context, config transport.Config, dir string, m *Manifest, progress *Progress, onNewAdmin func(name, token string)) error {
	cluster := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer cluster.Close()
	if err := createCluster(ctx, cluster, m); err != nil {
		return err
	}
	config.Timeout = retryTimeout
	client, err := transport.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()

	if err := eachShard(ctx, m.Shards, loadsAtOnce, progress, func(ctx context.Context, shard int) error {
		return loadShard(ctx, client, dir, m, shard, progress)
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
	if cluster, err = revokeAgain(ctx, cluster, m, onNewAdmin); err != nil {
		return fmt.Errorf("revoking the tokens that had been revoked: %w", err)
	}
	return retry.Within(ctx, retryTimeout, cluster.FinishRestore)
}

// createCluster creates the cluster, or accepts one that an interrupted restore of the same cluster's backup created.
func createCluster(ctx context.Context, cluster *admin.Client, m *Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	_, err := cluster.Init(ctx, admin.InitRequest{Schema: m.Schema, Shards: m.Shards, Secret: m.Secret, Restoring: true, Needs: m.Format})
	if !errors.Is(err, admin.ErrInitialised) {
		return err
	}
	existing, mapErr := cluster.Map(ctx)
	if mapErr != nil || !isRestoring(existing, m) {
		return fmt.Errorf("%w; a backup is restored into new nodes, with empty directories and no lately init", err)
	}
	return nil
}

// isRestoring reports whether a cluster was created for this backup, and has not finished loading it.
func isRestoring(cluster *shardmap.Map, m *Manifest) bool {
	sameSchema := bytes.Equal(codec.SetSchema(cluster.Schema), codec.SetSchema(m.Schema))
	return cluster.Restoring && cluster.Secret == m.Secret && len(cluster.Shards) == m.Shards && sameSchema
}

func loadShard(ctx context.Context, client *transport.Client, dir string, m *Manifest, shard int, progress *Progress) error {
	submit := func(command []byte) error {
		outcomes, err := client.Submit(ctx, shard, command)
		if err == nil && !outcomes[0].OK() {
			return outcomes[0].Err()
		}
		return err
	}
	if err := submit(codec.RestoreBegin()); err != nil {
		return err
	}
	var number uint64
	if err := readShard(dir, m, shard, func(page []byte) error {
		err := submit(codec.RestorePage(number, page))
		number++
		progress.Bytes.Add(int64(len(page)))
		return err
	}); err != nil {
		return err
	}
	return submit(codec.RestoreEnd())
}
