package sim

import (
	"encoding/json"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// If one holder has lost its memory and another is away, a primary may log a new schema before it has all tails. The shard refuses the
// updates that then arrive in the old encoding. They may have been pending, so their entities are marked until their senders save them.

// noteLateRescues finds those updates in a committed entry. Only an entry that saves tails or hints has both updates and a mark.
func (l *oracle) noteLateRescues(shard shardID, entry []byte) {
	commands := slices.Collect(codec.Commands(entry))
	isRescue := slices.ContainsFunc(commands, func(command []byte) bool { return codec.KindOf(command) == codec.KindMarkMissing })
	for _, command := range commands {
		var batch codec.Batch
		if codec.KindOf(command) == codec.KindSetSchema {
			var s schema.Schema
			if err := json.Unmarshal(command[1:], &s); err != nil {
				panic(err)
			}
			l.schemas[shard] = max(l.schemas[shard], s.Version)
		} else if isRescue && len(l.lostMemory) > 0 && batch.Open(command) && batch.Version < l.schemas[shard] {
			for e := range l.eventsIn(codec.AppendCommand(nil, command)) {
				if e != nil {
					e.rescuedLate = true
				}
			}
		}
	}
}

// lacksLateRescue reports whether such an event was still unsaved for this answer.
func (a *answer) lacksLateRescue(e *event) bool {
	return e.rescuedLate && (a.shown&e.bit == 0 || e.ackedAt >= a.askedAt)
}
