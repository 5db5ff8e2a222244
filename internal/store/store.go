// Package store is a node's durable state: the records of its write-ahead log,
// its checkpoints, and the state machines that they rebuild.
//
// The log is the only manifest. A checkpoint file counts once a record names it,
// and the log's head may go once a later record says so, so the mark that covers
// the log covers everything.
//
// Every call is synchronous, and the package starts no goroutine and reads no
// clock. The Save methods only buffer, and take one caller at a time. The others
// touch the disk, and may run beside them.
package store

import (
	"errors"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/store/wal"
)

// Config describes a node's store.
type Config struct {
	FS   disk.FS
	Dir  string
	Mark mark.Mark
	Pool *engine.Pool
	Self shardmap.NodeID
	Map  *shardmap.Map
	// Bootstrap starts the copies that the map wants here as empty and trusted. It
	// is only safe for a cluster ID that was drawn a moment ago.
	Bootstrap bool
	// WasFounding says that an earlier process was to Bootstrap this directory, and stopped before it had talked to any peer.
	WasFounding bool
	// WallMs seeds a new incarnation number, so that it is most likely the highest yet.
	WallMs int64

	// SegmentBytes goes to the log, and Rand supplies salts; zero values mean the defaults.
	SegmentBytes int64
	Rand         io.Reader
	// MinIDFileBytes of remembered IDs, or more, are kept apart from a checkpoint; zero means the default.
	MinIDFileBytes int64
	// Each calls work(0) to work(n-1), side by side if it likes. Nil means in turn.
	Each func(n int, work func(i int))
	// OnApplied, if set, gets a shard's entries once they are applied, and before they are acknowledged. It must not block, or keep
	// their data.
	OnApplied func(shardmap.ShardID, []replica.Entry)
	// ReadHangsAfter is how long a merge or an entry waits for one read before that has ErrReadHangs. Zero means for ever.
	ReadHangsAfter time.Duration
	// Build names the program. OnCrash, if set, gets each note of entries that an Applier has panicked on, with any failure to save it.
	Build   string
	OnCrash func(Crash, error)
	// OnDamage, if set, gets a machine's first failure to read a data file. It must not block.
	OnDamage func(shardmap.ShardID, error)
}

// Store is an open store.
type Store struct {
	trustedSkew atomic.Int64

	config  Config
	log     *wal.Log
	serial  atomic.Uint64
	header  []byte
	idFiles idFiles
	data    dataFiles
	ballast ballast
	space   atomic.Pointer[Space]

	// checkpoints has the checkpoint.Ref of each checkpoint that is held.
	checkpoints sync.Map

	// crashes are the notes of earlier processes.
	crashes []Crash

	incarnationSalt uint64
	// incarnation is the node's own, as last saved.
	incarnation atomic.Uint64
	// keepsMark leaves the mark to another directory; see setAside.
	keepsMark atomic.Bool
}

func (s *Store) checkpointDir() string { return filepath.Join(s.config.Dir, "checkpoints") }

// Log gives the write-ahead log, for trimming and maintenance.
func (s *Store) Log() *wal.Log { return s.log }

// End is the address that the next record gets.
func (s *Store) End() replica.Address { return replica.Address(s.log.End()) }

// Sync makes all saves durable, and moves the mark before anything can rely on
// them. It returns how far the log is durable, also with an error.
func (s *Store) Sync() (replica.Address, error) {
	synced, err := s.log.Sync()
	length := uint64(synced)
	// The next process may write other records in the place of those that failed. A snapshot with the old ones would then be long enough.
	if err != nil && !errors.Is(err, wal.ErrFull) && !errors.Is(err, wal.ErrClosed) {
		length |= setAside
	}
	if !s.keepsMark.Load() {
		s.config.Mark.Set(mark.Value{Log: s.log.ID(), Synced: length, Incarnation: s.incarnation.Load(), TrustedSkew: s.TrustedSkew()})
	}
	return replica.Address(synced), err
}

// Close syncs and closes the log. The state machines stay usable.
func (s *Store) Close() error { return s.log.Close() }
