package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replica"
)

// ErrRetired reports work on a state machine that has been replaced or dropped.
var ErrRetired = errors.New("the copy was replaced or dropped")

// Machine is one copy's state in memory: a shard of the engine, or the catalog.
type Machine struct {
	// Shard is nil for the catalog. Anyone may read from it.
	Shard   *engine.Shard
	retired atomic.Bool
	// saved is the size of its last checkpoint, and savedFrom what Bytes was when that was taken.
	saved, savedFrom atomic.Int64
	shrunk           atomic.Bool
	files            machineFiles

	// mu is held by whoever applies, sweeps or takes a slice of a snapshot. Readers don't take it.
	mu        sync.Mutex
	closed    bool
	index     replica.Index
	recent    RecentBatches
	snapshot  *engine.Snapshot
	savedIDs  idChain // of its last checkpoint
	catalog   *catalog.State
	published atomic.Pointer[shardmap.Map]
}

// NewMachine returns the state of a group before its first entry.
func (s *Store) NewMachine(group shardmap.ShardID) *Machine {
	if group == shardmap.Catalog {
		return &Machine{catalog: catalog.New()}
	}
	m := &Machine{
		Shard:  engine.NewShard(s.config.Pool, s.config.Map.Secret, int(group), len(s.config.Map.Shards)),
		recent: NewRecentBatches(s.config.Pool), files: machineFiles{store: s, group: group},
	}
	m.Shard.UseDisk(&m.files)
	return m
}

// Retire says that the machine's copy no longer needs it, nor its entries in the log. Unlike Close, it never waits.
func (m *Machine) Retire() { m.retired.Store(true) }

// Map returns the catalog's map, or nil for a shard or an empty catalog.
func (m *Machine) Map() *shardmap.Map { return m.published.Load() }

// CatalogAfter returns the index that the catalog has applied. Unless that is the given one, it also returns the contents.
func (m *Machine) CatalogAfter(index replica.Index) (replica.Index, catalog.Contents) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.index == index {
		return m.index, catalog.Contents{}
	}
	return m.index, m.catalog.Contents()
}

// Bytes is about how large a checkpoint of the machine would be.
func (m *Machine) Bytes() int64 {
	if m.Shard == nil {
		return 0
	}
	return m.Shard.Bytes()
}

// Sweep does one slice of expiry, and reports whether the pass has more.
func (m *Machine) Sweep() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || m.Shard == nil {
		return false
	}
	more := m.Shard.Sweep()
	if !more {
		m.recent.compact()
		m.closeReplacedFiles()
	}
	return more
}

// Digest hashes the live contents. Copies at one index must agree. It holds up
// the copy's writes for as long as it takes.
func (m *Machine) Digest() (index replica.Index, digest uint64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.closed:
		return 0, 0, ErrRetired
	case m.Shard == nil:
		return m.index, xxh3.Hash(m.catalog.Marshal()), nil
	case m.AwaitsFiles():
		return 0, 0, m.Damage()
	}
	digest = m.Shard.Digest()
	return m.index, digest, m.files.noteDamage(m.Shard.Err())
}

// Close frees the memory. Work that is queued for the machine fails with ErrRetired.
func (m *Machine) Close() { m.CloseInPieces(nil) }

// CloseInPieces is Close with pauses, in which it holds no lock.
func (m *Machine) CloseInPieces(between pause.Func) {
	if free := m.beginClose(); free != nil {
		free(between)
	}
}

func (m *Machine) beginClose() (free func(pause.Func)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed && m.Shard != nil {
		m.endSnapshot()
		free = m.Shard.BeginClose()
		m.recent.Close()
		m.files.keepOnly(nil)
	}
	m.closed = true
	return free
}

func (m *Machine) endSnapshot() {
	if m.snapshot != nil {
		m.snapshot.Close()
		m.snapshot = nil
	}
}

func (m *Machine) load(page []byte, between pause.Func) (err error) {
	if m.Shard != nil {
		for ; between != nil && len(page) > pause.PieceBytes; page = page[pause.PieceBytes:] {
			if err := m.Shard.Load(page[:pause.PieceBytes]); err != nil {
				return err
			}
			between()
		}
		return m.Shard.Load(page)
	}
	m.catalog, err = catalog.Unmarshal(page)
	if err == nil {
		m.published.Store(m.catalog.Map())
	}
	return err
}
