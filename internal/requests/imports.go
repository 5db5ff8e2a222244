package requests

import (
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/codec"
)

// bytesBesideRow is about what a record and its place in the index add to a row.
const bytesBesideRow = 64

// lacksMemoryForImport reports whether a command is part of an import or a load, and would take memory that is kept for live events.
func (s *Server) lacksMemoryForImport(view *replicaset.View, command []byte) bool {
	if view.Memory == pressure.None || codec.KindOf(command) != codec.KindImport {
		return false
	}
	var rows codec.Batch
	if !rows.Open(command) || rows.Chunk.Mode != codec.Loading {
		return true
	}
	loads, m := view.Machine.Shard.LoadsWithRun(rows.Chunk.Job), s.shards.Load()
	if !loads.Last.Replaces {
		return true
	}
	share := float64(m.Held(s.config.Self)) / float64(len(m.Shards))
	bytes := min(float64(loads.Last.Keys)*float64(len(command)/rows.Count+bytesBesideRow)*share, float64(s.config.MemoryBudget))
	snapshot := pressure.Snapshot{Rows: loads.Last.Keys, LastRows: loads.ReplacedKeys, Bytes: int64(bytes)}
	return !snapshot.MayUseReserve(view.Memory, s.config.MemoryUsed(), s.config.MemoryBudget)
}
