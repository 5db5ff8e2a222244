package health

import (
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// gapNotes names the vouch and the repair that a recovery, a promotion or a restore still needs, in that order.
func (s *Survey) gapNotes() (notes []string) {
	if s.m.Restoring { // a standby's shards have the first region's gaps
		return nil
	}
	var unvouched, lacking []shardmap.ShardID
	var gap codec.Period
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		primary := s.group(id).primary
		if primary != nil && primary.AwaitsVouch {
			unvouched = append(unvouched, id)
		}
		if primary != nil && primary.GapTo != 0 {
			lacking, gap = append(lacking, id), gap.Hull(codec.Period{From: primary.GapFrom, To: primary.GapTo})
		}
	}
	if growing := s.AwaitingVouch(); growing != nil {
		return []string{fmt.Sprintf(`Every answer of %s is incomplete since a recovery, a promotion or a restore, until you run "lately vouch". `+
			`First repeat the erasures, imports and repairs that it undid. The vouch prints the "lately repair" that ends the gap.`, Groups(growing))}
	}
	if unvouched != nil {
		notes = append(notes, fmt.Sprintf(`Older windows of %s are incomplete since a recovery, a promotion or a restore. `+
			`Repeat the erasures, imports and repairs that it undid. Then, or if there were none, run "lately vouch".`, Groups(unvouched)))
	}
	if lacking != nil {
		gap = codec.New(s.m.Schema, s.m.Secret, len(s.m.Shards)).Layout().RepairPeriod(gap, s.now.UnixMilli())
		notes = append(notes, words.Capitalize(fmt.Sprintf(`%s may lack events since a recovery, a promotion or a restore, so windows that reach that gap are incomplete. `+
			`Unless you vouch for streams that carry them all, run "lately repair --from %s --to %s --events NUMBER FILE...".`,
			Groups(lacking), formatMillis(gap.From), formatMillis(gap.To))))
	}
	return notes
}

func formatMillis(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
