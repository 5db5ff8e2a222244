// Package tail has the parts of a shard's tail that need no node: its memory, its messages, and the IDs by which the log names its holders.
//
// A tail is the updates of checks that a primary has admitted and the log has yet to commit. The primary numbers them in batches, and
// calls an event pending once a majority of the shard's copies holds its batch. Package replicaset runs that protocol, which
// docs/internals/pending.md explains.
package tail

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
)

// Number counts a primary's batches from 1, in each epoch.
type Number = replica.Index

// Place is a batch's epoch and, as its Index, its Number.
type Place = replica.Position

// Batch has the updates that a primary has admitted to one shard between two steps.
type Batch struct {
	Place
	// Commands is a run of live commands with one update each, as in a log entry.
	Commands []byte
}

// The memory has two halves. Records are appended to the active one, and when that is full, the live ones move to the other.
//
//	| holder 8 | active half 8 | half | half |
//	record: | size of the commands 4 | shard+1, or 0 once trimmed 4 | checksum of the rest 4 | epoch 8 | number 8 | commands |
//
// A size of 0 ends a half, and the heads of trimmed records may lie beyond it. A record's size is written last, so one that a kill has
// cut short ends its half too.
const headerBytes, recordBytes, checkedAt = 16, 28, 12

var order = binary.LittleEndian

// Store keeps the tails of a node's copies in memory that outlives the process. It is not safe for concurrent use.
type Store struct {
	memory []byte
	// used is the length of the active half's records, and live that of those which aren't trimmed.
	used, live int
	// debts is the part of live that debts.go describes.
	debts int
	// byShard has each shard's records in the active half, in order.
	byShard [][]storedBatch
	moved   []storedBatch // scratch space
}

// storedBatch locates a record in the memory.
type storedBatch struct {
	Place
	at, end uint32
}

func (s *Store) batch(b storedBatch) Batch { return Batch{b.Place, s.memory[b.at+recordBytes : b.end]} }

// Open takes over what an earlier process of the node has left in the memory. If that is zeros, is damaged or is another node's,
// the store starts empty, as the holder that is offered.
func Open(memory []byte, shards int, offered Holder) *Store {
	s := &Store{memory: memory, byShard: make([][]storedBatch, 2*shards)}
	if s.Holder().Node() != offered.Node() || !s.recover() {
		s.Forget(offered)
	}
	return s
}

// Holder names this memory.
func (s *Store) Holder() Holder { return Holder(order.Uint64(s.memory)) }

// Forget empties the store, and gives it a new name, so that it can't pass for the holder of what it had.
func (s *Store) Forget(as Holder) {
	order.PutUint64(s.memory, 0)
	clear(s.memory)
	clear(s.byShard)
	s.used, s.live, s.debts = 0, 0, 0
	order.PutUint64(s.memory, uint64(as))
}

func (s *Store) halves() (active, spare []byte) {
	size := (len(s.memory) - headerBytes) / 2
	active, spare = s.memory[headerBytes:][:size], s.memory[headerBytes+size:][:size]
	if s.memory[8] != 0 {
		return spare, active
	}
	return active, spare
}

// recover lists the active half's records, and finishes a move that a kill has interrupted. It reports false if a record is damaged.
func (s *Store) recover() bool {
	active, spare := s.halves()
	used, isWhole := s.scan(active, func(shard shardmap.ShardID, record []byte) bool {
		s.list(shard, record)
		return true
	})
	s.used = used
	clear(active[used:])
	_, isSpareWhole := s.scan(spare, func(shard shardmap.ShardID, record []byte) bool {
		b := batchIn(record)
		if !s.Last(shard).Before(b.Place) {
			return true
		}
		fits := s.used+len(record) <= len(active)
		if fits {
			s.write(shard, b)
		}
		return fits
	})
	wipe(spare)
	return isWhole && isSpareWhole
}

func (s *Store) scan(half []byte, take func(shardmap.ShardID, []byte) bool) (used int, isWhole bool) {
	for used+recordBytes <= len(half) && order.Uint32(half[used:]) != 0 {
		size := recordBytes + int(order.Uint32(half[used:]))
		if size > len(half)-used {
			return used, false
		}
		record := half[used:][:size]
		switch shard := int(order.Uint32(record[4:])) - 1; {
		case shard < 0:
			clear(record[checkedAt:])
		case shard >= len(s.byShard) || order.Uint32(record[8:]) != disk.Checksum(0, record[checkedAt:]) || !take(shardmap.ShardID(shard), record):
			return used, false
		}
		used += size
	}
	return used, true
}

// wipe ends the half at its first record before it clears the others.
func wipe(records []byte) {
	if len(records) > 0 {
		order.PutUint32(records, 0)
		clear(records)
	}
}

func batchIn(record []byte) Batch {
	return Batch{Place{Epoch: replica.Epoch(order.Uint64(record[12:])), Index: Number(order.Uint64(record[20:]))}, record[recordBytes:]}
}

func (s *Store) list(shard shardmap.ShardID, record []byte) {
	at := cap(s.memory) - cap(record)
	s.byShard[shard] = append(s.byShard[shard], storedBatch{batchIn(record).Place, uint32(at), uint32(at + len(record))})
	s.charge(shard, len(record))
}

func (s *Store) charge(shard shardmap.ShardID, bytes int) {
	if s.live += bytes; s.holdsDebts(shard) {
		s.debts += bytes
	}
}

func (s *Store) write(shard shardmap.ShardID, b Batch) {
	active, _ := s.halves()
	record := active[s.used:][:recordBytes+len(b.Commands)]
	order.PutUint64(record[12:], uint64(b.Epoch))
	order.PutUint64(record[20:], uint64(b.Index))
	copy(record[recordBytes:], b.Commands)
	order.PutUint32(record[4:], uint32(shard)+1)
	order.PutUint32(record[8:], disk.Checksum(0, record[checkedAt:]))
	s.used += len(record)
	if rest := active[s.used:]; len(rest) >= recordBytes {
		order.PutUint32(rest, 0)
	}
	order.PutUint32(record, uint32(len(b.Commands)))
	s.list(shard, record)
}

// Add copies a batch, and reports whether there was room. It ignores one that is empty, or doesn't come after the shard's last.
func (s *Store) Add(shard shardmap.ShardID, b Batch) bool {
	if len(b.Commands) == 0 || !s.Last(shard).Before(b.Place) {
		return true
	}
	active, _ := s.halves()
	if s.live-s.debts+recordBytes+len(b.Commands) > len(active)/4*3 { // the rest keeps moves rare
		return false
	}
	s.append(shard, b)
	return true
}

func (s *Store) append(shard shardmap.ShardID, b Batch) {
	if active, _ := s.halves(); s.used+recordBytes+len(b.Commands) > len(active) {
		s.move()
	}
	s.write(shard, b)
}

// move overwrites only the live records of the old half. Clearing megabytes would hold up a step, and empty the processor's cache.
func (s *Store) move() {
	old, _ := s.halves()
	s.used, s.live, s.debts, s.moved = 0, 0, 0, s.moved[:0]
	s.memory[8] ^= 1
	for shard, batches := range s.byShard {
		s.byShard[shard], s.moved = batches[:0], append(s.moved, batches...)
		for _, b := range batches {
			s.write(shardmap.ShardID(shard), s.batch(b))
		}
	}
	order.PutUint32(old, 0)
	for _, b := range s.moved {
		clear(s.memory[b.at:b.end])
	}
}

// Trim drops a shard's batches up to a place. It overwrites them, so that no key outlasts its erasure here.
func (s *Store) Trim(shard shardmap.ShardID, through Place) {
	batches, n := s.byShard[shard], 0
	for ; n < len(batches) && !through.Before(batches[n].Place); n++ {
		record := s.memory[batches[n].at:batches[n].end]
		order.PutUint32(record[4:], 0)
		clear(record[checkedAt:])
		s.charge(shard, -len(record))
	}
	s.byShard[shard] = slices.Delete(batches, 0, n)
}

// Prefetch starts to load the ends of a shard's list of batches.
func (s *Store) Prefetch(shard shardmap.ShardID) {
	batches := s.byShard[shard]
	prefetch.Start(batches, 1)
	prefetch.Room(batches[:max(len(batches)-1, 0)], 2)
}

// PrefetchRoom starts to load the memory that so many usual batches would be written to.
func (s *Store) PrefetchRoom(batches int) {
	const usualBytes, mostBatches = 192, 8
	active, _ := s.halves()
	prefetch.Room(active[:s.used], min(batches, mostBatches)*usualBytes)
}

// Last returns the place of a shard's newest batch, or zero.
func (s *Store) Last(shard shardmap.ShardID) Place {
	if batches := s.byShard[shard]; len(batches) > 0 {
		return batches[len(batches)-1].Place
	}
	return Place{}
}

// IsEmpty reports whether no shard has a batch.
func (s *Store) IsEmpty() bool { return s.live == 0 }

// After calls visit with a shard's batches after a place, in order. Their commands are valid until the store changes.
func (s *Store) After(shard shardmap.ShardID, after Place, visit func(Batch)) {
	batches := s.byShard[shard]
	first := len(batches)
	for first > 0 && after.Before(batches[first-1].Place) {
		first--
	}
	for _, b := range batches[first:] {
		visit(s.batch(b))
	}
}

// Clone returns a batch that outlasts its store or its frame.
func (b Batch) Clone() Batch { return Batch{b.Place, bytes.Clone(b.Commands)} }
