package engine

import (
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/wire/codec"
)

// TryRemoveSaved takes a run of commands, and removes in place the live ones whose updates' IDs the shard remembers. settledAt is as
// in SettledAt. It reports false if it would have to wait for the shard.
func (s *Shard) TryRemoveSaved(commands []byte) (unsaved []byte, settledAt int64, ok bool) {
	if !s.mu.TryRLock() {
		return commands, 0, false
	}
	defer s.mu.RUnlock()
	if !s.serving() {
		return commands, 0, true
	}
	unsaved = commands[:0]
	for command := range codec.Commands(commands) {
		if u, isUpdate := codec.FirstUpdate(command); !isUpdate || !s.store.holdsID(dedup.NewID(u.ID, s.store.boundHash(u.Key))) {
			unsaved = codec.AppendCommand(unsaved, command)
		}
	}
	return unsaved, int64(s.store.settledAt), true
}
