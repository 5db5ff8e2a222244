package engine

import (
	"cmp"
	"math"
	"sort"

	"github.com/latelydb/lately/internal/engine/pagefile"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An object with `store: disk` has its contents in one of two forms, which may differ from entity to entity and from copy to copy:
//
//   - It is resident: a section of the entity's record, like any other object. What a file has of it is then outdated.
//   - It is the entity's entry in a file, followed by the updates that the record has deferred since (deferred.go).
//
// A read puts the second form together in a workspace (workspace.go). A merge does the same, writes the result to a new file, and evicts it
// from memory (merge.go). A command that must read or remove contents first adopts the entity, which makes all its objects
// resident (adopt.go). None of this changes an answer, an outcome or the digest, so each copy merges and adopts when it likes.

// diskState says where a copy keeps its objects on disk. It is in snapshots, but not in the digest.
type diskState struct {
	*device
	// generation dates deferred updates and changes to resident objects. It rises when a merge or an era begins.
	generation uint32
	ranges     []hashRange // in order; they cover all hashes
	eras       []era       // the past ones that a deferred update may still be of

	// The files that were merged up to generation erasedIn may hold erased data. Those up to purgeUpTo are due.
	erasedIn, purgeUpTo uint32

	importedAt   int64             // the stamp of the last batch of an import
	crowded      map[string]bool   // keys with so many deferred updates that they should be adopted
	spilled      map[string][]byte // by key, the deferred updates that precede those of its record
	spilledBytes int
	returns      uint64 // how often objects have finished returning to memory
	merge        *Merge // the one under way
	buffer       []byte

	workspace *workspace // set only in a workspace's own state
}

// hashRange is the keys whose placement hashes lie from its own start up to the next range's.
type hashRange struct {
	from uint64
	file *baseFile // nil before its first merge; it may also have outdated entries for hashes before from
	// The file has all changes from before generation merged. Memory has none from before evicted.
	merged, evicted uint32
	trimmedAt       int64 // a stamp
	unmerged        int64 // about how many bytes of memory a merge would free
	mergesOwed      int   // to returning objects
}

// File is one of the immutable files that hold a shard's objects on disk.
type File struct {
	ID   uint64
	Size int64
}

type baseFile struct {
	File
	footerAt, entries int64
	index             *pagefile.Index // nil until a load has read it
	awaited           bool            // the restore under way has yet to bring it
}

// UseDisk lets a new shard keep objects on disk. Without it, all objects stay in memory.
func (s *Shard) UseDisk(disk Disk) { s.device.Disk = disk }

// Err returns why the disk has failed the shard, or nil. After such a failure the outcomes of the last Apply and the last
// digest are void, and the shard is good only for closing.
func (s *Shard) Err() error { return s.device.err }

// HasFiles reports whether any read or entry can need the disk. It takes no lock.
func (s *Shard) HasFiles() bool { return s.device.hasFiles.Load() }

// Files lists the files that the shard needs.
func (s *Shard) Files() []File {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.disk.list()
}

// FileBytes is the size of the shard's Files.
func (s *Shard) FileBytes() (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for f := range s.store.disk.files {
		if !f.awaited {
			bytes += f.Size
		}
	}
	return bytes
}

// Files lists the files that the snapshot needs.
func (sn *Snapshot) Files() []File { return sn.files }

func (d *diskState) list() (files []File) {
	for f := range d.files {
		if !f.awaited {
			files = append(files, f.File)
		}
	}
	return files
}

func (d *diskState) files(yield func(*baseFile) bool) {
	for i := range d.ranges {
		if f := d.ranges[i].file; f != nil && !yield(f) {
			return
		}
	}
}

// fileHash returns the hash by which files are ordered.
func (p *placement) fileHash(key []byte) uint64 {
	_, within := codec.Place(p.hasher.Sum64(key), p.fileShards())
	return within
}

func (d *diskState) rangeNumber(hash uint64) int {
	return sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].from > hash }) - 1
}

func (d *diskState) rangeOf(hash uint64) *hashRange { return &d.ranges[d.rangeNumber(hash)] }

// lastOf returns the last hash of the i-th range.
func (d *diskState) lastOf(i int) uint64 {
	if i+1 == len(d.ranges) {
		return math.MaxUint64
	}
	return d.ranges[i+1].from - 1
}

// mayHave is true of every hash for which the range's file has an entry.
func (r *hashRange) mayHave(hash uint64) bool { return r.file != nil && r.file.index.MayHave(hash) }

// noteErasure makes the next purge rewrite all present files. An erasure's search sees only what counts, on one copy, and any file
// may hold the key in items that have expired or been displaced.
func (d *diskState) noteErasure() { d.erasedIn = d.generation }

// moveToDisk precedes a change to the next schema. The objects that it moves are resident until their ranges are merged.
func (st *recordState) moveToDisk(next *parsedSchema) {
	d := st.disk
	if !st.usesDisk && d.Disk != nil && next.schema.UsesDisk() {
		st.usesDisk, d.generation, d.ranges = true, 1, []hashRange{{trimmedAt: st.stamp}}
		d.crowded, d.spilled = map[string]bool{}, map[string][]byte{}
		st.overflows = true // a set may overflow in a workspace
	}
	var moved int64
	for _, old := range st.allObjects() {
		switch o := next.entity(old.entity).object(old.ID); {
		case old.OnDisk && (o == nil || o.Keep < old.Keep):
			d.noteErasure()
		case !st.entity(old.entity).filed.has(old) && o != nil && o.OnDisk:
			moved += st.usage[old.ordinal].bytes
		}
	}
	for i := range d.ranges {
		d.ranges[i].unmerged += share(moved, d.lastOf(i)-d.ranges[i].from, math.MaxUint64)
	}
}

// share returns the part of some bytes that belongs to a part of their hashes.
func share(bytes int64, part, whole uint64) int64 {
	return int64(math.Ceil(float64(bytes) * float64(cmp.Or(part, 1)) / float64(cmp.Or(whole, 1))))
}
