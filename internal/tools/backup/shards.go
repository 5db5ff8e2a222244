package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/store/checkpoint"
)

// Progress counts a backup's, a check's or a restore's work. It may be read while that runs.
type Progress struct {
	Shards, Done, Bytes atomic.Int64
}

// Check reads a whole backup, and verifies every checksum.
func Check(ctx context.Context, from Location, progress *Progress) (*Manifest, error) {
	m, err := readManifest(ctx, from)
	if err != nil {
		return nil, err
	}
	presumeRecovery(m)
	m.shardBytes = make([]int64, m.Shards)
	err = eachShard(ctx, m.Shards, runtime.GOMAXPROCS(0), progress, func(ctx context.Context, shard int) error {
		return readShard(ctx, from, m, shard, func(page []byte, ofDataFile bool) error {
			if !ofDataFile {
				m.shardBytes[shard] += int64(len(page))
			}
			progress.Bytes.Add(int64(len(page)))
			return ctx.Err()
		})
	})
	if err == nil && m.ShardSHA256 == nil {
		err = checkSize(from.dir, m)
	}
	if err == nil {
		err = completeFromShards(ctx, from, m)
	}
	return m, err
}

func eachShard(ctx context.Context, shards, atOnce int, progress *Progress, work func(context.Context, int) error) error {
	progress.Shards.Store(int64(shards))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for shard := 0; shard < shards && groupCtx.Err() == nil; shard++ {
		group.Go(func() error {
			if err := work(groupCtx, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			progress.Done.Add(1)
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// pageVisitor gets a shard's pages in turn. Those of its data files come last, and take no memory in a node.
type pageVisitor func(page []byte, ofDataFile bool) error

func readShard(ctx context.Context, from Location, m *Manifest, shard int, visit pageVisitor) error {
	file, name, err := from.openShard(ctx, m, shard)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if err := readPages(bufio.NewReaderSize(io.TeeReader(file, hash), bufferBytes), m.Cluster, shard, visit); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if shard < len(m.ShardSHA256) && hex.EncodeToString(hash.Sum(nil)) != m.ShardSHA256[shard] {
		return fmt.Errorf("%s is from another backup than its manifest; copy the backup again", name)
	}
	return nil
}

// readPages succeeds only if in holds a whole checkpoint of the shard.
func readPages(in io.Reader, cluster [16]byte, shard int, visit pageVisitor) error {
	pages, err := checkpoint.NewStreamReader(in, cluster)
	if err != nil {
		return err
	}
	if got := pages.Ref().Group; got != uint32(shard) {
		return fmt.Errorf("it holds shard %d", got)
	}
	for {
		page, err := pages.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(page, pages.Attachment() != 0); err != nil {
			return err
		}
	}
}
