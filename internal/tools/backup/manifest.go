// Package backup copies a running cluster to a Location, and loads such a copy into a new cluster.
//
// A backup is one checkpoint for each shard, exactly as a node would write it, and a manifest that is written last.
// Each checkpoint is an exact cut of its shard, and holds every write acknowledged before the backup began.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	bufferBytes = 1 << 20
	// retryTimeout is how long a step may fail before the command gives up: several failovers' worth.
	retryTimeout = 30 * time.Second
)

// Manifest describes a whole backup.
type Manifest struct {
	// Format is the version of the rules that the cluster had.
	Format   codec.Rules `json:"format"`
	Started  time.Time   `json:"started"`
	Finished time.Time   `json:"finished"`
	Bytes    int64       `json:"bytes"`

	Cluster [16]byte       `json:"cluster"`
	Secret  [16]byte       `json:"secret"` // the pages hold hashes that were made with it
	Shards  int            `json:"shards"`
	Schema  *schema.Schema `json:"schema"`
	Jobs    []admin.Job    `json:"jobs,omitempty"`
	// ShardSHA256 has the hash of each shard's stream. Earlier releases wrote none.
	ShardSHA256 []string `json:"shard_sha256,omitempty"`
	// Checkpoints has one for each shard. Earlier releases wrote none.
	Checkpoints []archive.Checkpoint `json:"checkpoints,omitempty"`
	// Tokens give no access, since a restore must not bring back one that was revoked after the backup.
	Tokens []admin.TokenName `json:"tokens,omitempty"`
	// RevokedTokens are the fingerprints of the first tokens that the cluster no longer accepted.
	RevokedTokens []string `json:"revoked_tokens,omitempty"`

	// shardBytes has the size of each shard's pages without its data files, as Check found it.
	shardBytes []int64
}

// ID tells the backup from any other.
func (m *Manifest) ID() []byte {
	sum := sha256.Sum256(fmt.Append(nil, m.Cluster, m.Started.UnixNano(), m.Finished.UnixNano()))
	return sum[:6]
}

func readManifest(ctx context.Context, from Location) (*Manifest, error) {
	path := fmt.Sprintf("the %s in %v", archive.BackupManifest, from.Archive)
	text, err := from.Archive.ReadBackup(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%v has no %s: it is not a backup, or the backup never finished, or it is an archive and needs --archive-key", from.Archive, archive.BackupManifest)
	} else if err != nil {
		return nil, err
	}
	var sealed envelope
	var m Manifest
	if err := json.Unmarshal(text, &sealed); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if sealed.SHA256 != digest(sealed.Manifest) {
		return nil, fmt.Errorf("%s is damaged or has been edited: its checksum is wrong", path)
	}
	switch err := json.Unmarshal(sealed.Manifest, &m); {
	case m.Format > codec.NewestRules:
		return nil, fmt.Errorf("%s has format %d, which needs a newer version of Lately", path, m.Format)
	case err != nil || m.Schema == nil || m.Shards < 1 || m.Shards > admin.MaxShards || !m.hasShardFiles() && len(m.Checkpoints) != m.Shards:
		return nil, fmt.Errorf("%s describes no cluster", path)
	}
	return &m, nil
}

func writeManifest(ctx context.Context, run archive.BackupRun, m *Manifest) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	text, err = json.MarshalIndent(envelope{digest(text), text}, "", "  ")
	if err != nil {
		return err
	}
	return run.Finish(ctx, append(text, '\n'))
}

// envelope guards the manifest, since one wrong digit of the secret would make every key look new.
type envelope struct {
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

// digest ignores the white space between JSON's tokens.
func digest(text json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, text) // text that isn't JSON matches no checksum
	return fmt.Sprintf("%x", sha256.Sum256(compact.Bytes()))
}
