package engine

import (
	"cmp"
	"slices"
)

// Stats describes a shard's contents. Expired data counts until it is swept.
type Stats struct {
	Bytes    int64 // of all its blocks, IDBytes included
	IDBytes  int64
	IDs      int64
	Entities int64
	Newest   int64 // the latest event time, or 0
	Objects  []ObjectStats

	// The fields above describe memory, and these the objects on disk. An entity may count in both.
	FileBytes, FiledEntities int64
	UnmergedBytes            int64 // about how much of Bytes merges would free
}

// ObjectStats is the size of one object over all of a shard's entities, without keys, indexes and rounding.
type ObjectStats struct {
	Entity, Object string // Object is "(seen)" for the entity's own first and last times
	Bytes          int64
	// LastSaved is when an event that was not history last counted in it, or 0 if none has since the shard was loaded.
	LastSaved int64
	// LoadedAsOf is the time of the newest snapshot that a table has all of, or 0.
	LoadedAsOf int64
}

// objectUsage is what a shard keeps for ObjectStats. It is in no checkpoint and no digest.
type objectUsage struct{ bytes, lastSaved int64 }

// usagesPerLine is how many of those a cache line holds.
const usagesPerLine = 4

// Bytes is Stats().Bytes, without a look at each object.
func (s *Shard) Bytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.totalBytes()
}

// UnmergedBytes is the part of Bytes that merges into data files would free.
func (s *Shard) UnmergedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.unmergedBytes()
}

func (st *store) unmergedBytes() (bytes int64) {
	for _, r := range st.disk.ranges {
		bytes += r.unmerged
	}
	return bytes
}

func (st *store) totalBytes() int64 { return st.Bytes + st.idHeap.Bytes }

// Stats takes time in proportion to the schema only.
func (s *Shard) Stats() Stats {
	s.mu.RLock()
	defer s.mu.RUnlock()
	st := s.store
	stats := Stats{
		Bytes: st.totalBytes(), IDBytes: st.idHeap.Bytes, IDs: int64(st.ids.Len() + st.streams.backlog.Len()),
		Entities: st.index.Records - st.notes, Newest: st.newest, UnmergedBytes: st.unmergedBytes(),
	}
	for _, r := range st.disk.ranges {
		if f := r.file; f != nil && f.index != nil {
			stats.FileBytes += f.Size
			stats.FiledEntities += f.entries
		}
	}
	stats.Objects = slices.Grow(stats.Objects, len(st.allObjects()))
	for _, o := range st.allObjects() {
		if !o.hidden {
			stats.Objects = append(stats.Objects, ObjectStats{
				Entity: st.entity(o.entity).Name, Object: cmp.Or(o.Name, "(seen)"), Bytes: st.sizeOf(o), LastSaved: st.usage[o.ordinal].lastSaved,
				LoadedAsOf: st.loadsOf(o).LoadedAsOf,
			})
		}
	}
	return stats
}
