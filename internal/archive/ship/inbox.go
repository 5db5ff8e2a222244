package ship

import (
	"sync"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

const blockEntries, blockBytes = 512, 64 << 10

// inbox takes the applied entries of all shards, one after another. It is all that an event loop touches: most entries are
// small, and putting each straight into its shard's tail would cost four cache misses (journal/one-archive.md).
type inbox struct {
	mu           adaptive.Mutex
	blocks       []*block
	bytes, limit int64
}

type block struct {
	heads []head
	data  []byte
}

// head describes an entry.
type head struct {
	replica.Position
	stamp int64
	shard shardmap.ShardID
	// size is dropped if the inbox had no room for the entry's data.
	size int32
}

const dropped = -1

var freeBlocks = sync.Pool{New: func() any { return &block{make([]head, 0, blockEntries), make([]byte, 0, blockBytes)} }}

func (in *inbox) add(shard shardmap.ShardID, entries []replica.Entry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for i := range entries {
		e := &entries[i]
		data, size := e.Data, int32(len(e.Data))
		if in.bytes > in.limit {
			data, size = nil, dropped
		}
		b := in.blockFor(len(data))
		b.heads, b.data = append(b.heads, head{e.Position, e.Stamp, shard, size}), append(b.data, data...)
		in.bytes += int64(len(data))
	}
}

func (in *inbox) blockFor(size int) *block {
	if n := len(in.blocks); n > 0 {
		if b := in.blocks[n-1]; len(b.heads) < cap(b.heads) && len(b.data)+size <= cap(b.data) {
			return b
		}
	}
	b := freeBlocks.Get().(*block)
	in.blocks = append(in.blocks, b)
	return b
}

// isWorthDraining waits for many entries of each shard, which share its cache misses, but for no more than a millisecond's work.
func (in *inbox) isWorthDraining() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.blocks) >= 16 || in.bytes > in.limit/2
}

// drain passes on all entries so far, in order, and holds no lock meanwhile.
func (in *inbox) drain(use func(head, []byte)) {
	in.mu.Lock()
	blocks := in.blocks
	in.blocks, in.bytes = nil, 0
	in.mu.Unlock()
	for _, b := range blocks {
		rest := b.data
		for _, h := range b.heads {
			size := max(h.size, 0)
			use(h, rest[:size])
			rest = rest[size:]
		}
		if b.heads, b.data = b.heads[:0], b.data[:0]; cap(b.data) == blockBytes {
			freeBlocks.Put(b)
		}
	}
}
