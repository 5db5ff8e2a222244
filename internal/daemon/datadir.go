package daemon

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/archive/crosscheck"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The map file is replaced whole, by a rename:
//
//	| preamble 32 | identity, as JSON | CRC-32C of the JSON 4 |
//
// Its version is that of the rules which the node requires, so a release that doesn't know them refuses the directory.
const (
	mapMagic  = "LATELYMP"
	mapFile   = "map"
	copiesDir = "copies"
)

// identity is what makes a directory a node's.
type identity struct {
	Self shardmap.NodeID `json:"self"`
	Map  *shardmap.Map   `json:"map"`
	// Successor is the map of the recovery or the promotion that has given the node up, until the node has made its report there.
	Successor *shardmap.Map `json:"successor,omitempty"`
	// Founding is set from when "init" has given the node its first map until the node has written its first log.
	Founding bool `json:"founding,omitempty"`
	// RolledBack says that the Map bars the node because its archive had more, and not because it was given up.
	RolledBack bool `json:"rolled_back,omitempty"`
	// MixedSince is when such a node began a history of its own, if it has archived that to a location that may since have been given a copy of the true one.
	MixedSince int64 `json:"mixed_since,omitempty"`
	// FormerArchive is the location of a barred node's archive, which holds a history that the directory lacks.
	FormerArchive string `json:"former_archive,omitempty"`
	unreported
}

// unreported holds the losses of which a member has yet to tell every shard, and what it needs to find more.
type unreported struct {
	// Missed runs from when a reinstated directory left its cluster's history until it was reinstated.
	Missed codec.Period `json:"missed,omitzero"`
	// MissedByRollback says that other nodes' snapshots may be older than this one's, so that they have missed more.
	MissedByRollback bool                   `json:"missed_by_rollback,omitempty"`
	Voided           []replicaset.VoidedLog `json:"voided,omitempty"`
	crosscheck.KeptStarts
	// NewArchiveSince is the last blind start that began an archive. What is older there has been mounted or copied since.
	NewArchiveSince int64 `json:"new_archive_since,omitempty"`
	// ArchivedAt is where the node has last found its cluster's archive.
	ArchivedAt shardmap.ArchivePlace `json:"archived_at,omitzero"`
}

// dataDir is a node's directory, locked against other processes until it is closed.
type dataDir struct {
	path string
	lock *os.File

	mu sync.Mutex
	// saved and rules are what the map file holds.
	saved identity
	rules codec.Rules
}

func openDataDir(path string) (*dataDir, error) {
	if path == "" {
		return nil, errors.New("--data: name the node's data directory")
	}
	if err := disk.OS.MkdirAll(path); err != nil {
		return nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := retryWhileInUse(unix.EWOULDBLOCK, func() error { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		_ = lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("another node is running on %s", path)
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return &dataDir{path: path, lock: lock, rules: codec.RulesV1}, nil
}

func (d *dataDir) Close() error { return d.lock.Close() }

// copies is the data plane's part of the directory.
func (d *dataDir) copies() string { return filepath.Join(d.path, copiesDir) }

// used reports whether the directory has ever been a member's.
func (d *dataDir) used() bool {
	_, err := os.Stat(d.copies())
	return !errors.Is(err, fs.ErrNotExist)
}

// load gives nil if no identity has been saved.
func (d *dataDir) load() (*identity, error) {
	path := filepath.Join(d.path, mapFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := decodeIdentity(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	d.saved, d.rules = *saved, codec.Rules(binary.LittleEndian.Uint32(data[len(mapMagic):]))
	return saved, nil
}

// save keeps what is unreported.
func (d *dataDir) save(saved identity) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved.unreported = d.saved.unreported
	return d.write(saved, max(d.rules, saved.Map.Rules))
}

func (d *dataDir) unreported() unreported {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.saved.unreported
}

func (d *dataDir) changeUnreported(change func(*unreported)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved := d.saved
	change(&saved.unreported)
	return d.write(saved, d.rules)
}

// require closes the directory, for good, to releases that don't know the rules.
func (d *dataDir) require(rules codec.Rules) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if rules <= d.rules {
		return nil
	}
	return d.write(d.saved, rules)
}

func (d *dataDir) write(saved identity, rules codec.Rules) error {
	data, err := encodeIdentity(saved, rules)
	if err != nil {
		return err
	}
	path := filepath.Join(d.path, mapFile)
	file, err := disk.OS.Create(path + ".new")
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		file.Abandon()
		return err
	}
	if err := file.Finish(); err != nil {
		return err
	}
	if err := disk.OS.Rename(path+".new", path); err != nil {
		return err
	}
	if err := disk.OS.SyncDir(d.path); err != nil {
		return err
	}
	d.saved, d.rules = saved, rules
	return nil
}

func mapFormat(rules codec.Rules) disk.Format {
	return disk.Format{Magic: mapMagic, Version: uint32(rules)}
}

func encodeIdentity(saved identity, rules codec.Rules) ([]byte, error) {
	body, err := json.Marshal(saved)
	if err != nil {
		return nil, err
	}
	data := append(mapFormat(rules).AppendPreamble(nil, saved.Map.Cluster), body...)
	return binary.LittleEndian.AppendUint32(data, disk.Checksum(0, body)), nil
}

func decodeIdentity(data []byte) (*identity, error) {
	// This file is where the cluster's ID comes from, so it is checked against its own.
	const clusterAt, sumBytes = 12, 4
	if len(data) < disk.PreambleBytes+sumBytes {
		return nil, disk.ErrDamaged
	}
	if err := mapFormat(codec.NewestRules).CheckPreamble(data, [16]byte(data[clusterAt:])); errors.Is(err, disk.ErrNewerFormat) {
		return nil, err
	} else if err != nil {
		return nil, disk.ErrDamaged
	}
	body, sum := data[disk.PreambleBytes:len(data)-sumBytes], data[len(data)-sumBytes:]
	if disk.Checksum(0, body) != binary.LittleEndian.Uint32(sum) {
		return nil, disk.ErrDamaged
	}
	var saved identity
	if json.Unmarshal(body, &saved) != nil || saved.Map == nil || saved.Map.Validate() != nil {
		return nil, disk.ErrDamaged
	}
	return &saved, nil
}
