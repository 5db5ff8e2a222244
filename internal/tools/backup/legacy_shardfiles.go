package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The releases before RulesV5 keep a backup as one plain file for each shard.

const shardFiles = "shard-*.checkpoint"

func shardFile(dir string, shard int) string {
	return filepath.Join(dir, fmt.Sprintf("shard-%05d.checkpoint", shard))
}

func (m *Manifest) hasShardFiles() bool { return m.Checkpoints == nil }

// needsShardFiles reports whether the cluster can still be rolled back to such a release, whose program must then restore the backup.
func (l Location) needsShardFiles(rules codec.Rules) bool {
	return l.dir != "" && rules < codec.RulesV5
}

func writeShardFile(dir string, shard int, send func(io.Writer) error) error {
	if err := disk.OS.MkdirAll(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(shardFile(dir, shard), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(send(file), file.Sync(), file.Close(), disk.OS.SyncDir(dir))
}

func openShardFile(dir string, shard int) (_ io.ReadCloser, name string, _ error) {
	name = shardFile(dir, shard)
	file, err := os.Open(name)
	return file, name, err
}

// checkSize is all that shows a mix of files in the backup of an earlier release, whose manifest has no hashes.
func checkSize(dir string, m *Manifest) error {
	var size int64
	for shard := range m.Shards {
		info, err := os.Stat(shardFile(dir, shard))
		if err != nil {
			return err
		}
		size += info.Size()
	}
	if size != m.Bytes {
		return fmt.Errorf("the shards in %s take %d bytes, and its manifest says %d: some are from another backup; copy the backup again", dir, size, m.Bytes)
	}
	return nil
}
