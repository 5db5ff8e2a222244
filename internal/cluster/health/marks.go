package health

import (
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// noteMarks gives one note for all marked shards, since one repair ends all their marks.
func noteMarks(status *admin.Status) {
	var shards []shardmap.ShardID
	var from, to time.Time
	for _, shard := range status.Shards {
		for _, mark := range shard.Marks {
			if from.IsZero() || mark.From.Before(from) {
				from = mark.From
			}
			if mark.To.After(to) {
				to = mark.To
			}
		}
		if len(shard.Marks) > 0 {
			shards = append(shards, shard.ID)
		}
	}
	if shards == nil {
		return
	}
	note := fmt.Sprintf(`%s may have lost pending events in a crash, so windows that reach the period from %s to %s are incomplete. `+
		`Run "lately repair" for all entities, with whole buckets that cover it.`, Groups(shards), from.Format(time.RFC3339), to.Format(time.RFC3339))
	status.Notes, status.LacksEvents = append(status.Notes, words.Capitalize(note)), true
}
