package engine

import (
	cryptorand "crypto/rand"
	"math"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/hashing"
)

// Pool is the memory that a node's shards share. It is safe for concurrent use.
type Pool struct {
	arena   *arena.Pool
	schema  atomic.Pointer[parsedSchema] // the last one parsed, which the next shard will likely want too
	scratch sync.Pool
	secrets *hashing.Secrets
	// inlineBytes is maxInlineBytes. Tests lower it, so that fewer events make trees.
	inlineBytes int
	// entryBytes and fileBytes are maxEntryBytes and maxFileBytes, which tests lower too.
	entryBytes, fileBytes int64
	spillBytes            int // the size past which a record takes no deferred update
	workspaces            sync.Pool
	returnLimit           int64
	flagged               flagCounters
}

// NewPool returns an empty pool.
func NewPool() *Pool {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return NewSeededPool(seed)
}

// NewSeededPool returns a pool whose shards lay themselves out alike in every run, for simulations.
func NewSeededPool(seed [32]byte) *Pool {
	p := &Pool{
		arena: arena.NewPool(), scratch: sync.Pool{New: func() any { return new(scratch) }},
		secrets: hashing.NewSecrets(seed), inlineBytes: maxInlineBytes,
		spillBytes: largeRecordBytes, entryBytes: maxEntryBytes, fileBytes: maxFileBytes, returnLimit: math.MaxInt64,
	}
	p.workspaces.New = func() any { return newWorkspace(p) }
	return p
}

// UseSmallFiles makes merges split files at a size, so that a simulation has several with little data.
func (p *Pool) UseSmallFiles(bytes int64) { p.fileBytes = bytes }

// LimitReturns makes objects move from disk back to memory only while Used is below some bytes. Call it before any merge.
func (p *Pool) LimitReturns(bytes int64) { p.returnLimit = bytes }

// Arena is for state that is kept beside the shards, and counts toward Used as theirs does.
func (p *Pool) Arena() *arena.Pool { return p.arena }

// Used returns how many bytes the pool's shards and snapshots take, with the free space among them.
func (p *Pool) Used() int64 { return p.arena.Used() }

// Resident is Used plus the spare memory that the pool holds.
func (p *Pool) Resident() int64 { return p.arena.Resident() }

// GrowsSoon reports whether applying will soon wait for the kernel to supply memory, which can take milliseconds.
func (p *Pool) GrowsSoon() bool { return p.arena.GrowsSoon() }

// Grow takes that wait now.
func (p *Pool) Grow() { p.arena.Grow() }

// GrowInSmallPages spreads that wait over the updates that use the memory.
func (p *Pool) GrowInSmallPages() { p.arena.GrowInSmallPages() }
