package judge

import (
	"fmt"
	"slices"
)

// judgeSequences checks sequence answers item by item. owed[i] is how many
// acknowledged events are new enough that readings[i] must hold them.
func (j *judge) judgeSequences(l *ledger, readings []reading, owed []int64) {
	byAmount := make(map[int64]*update, len(l.updates))
	for _, u := range l.updates {
		byAmount[u.Amount] = u
	}
	// Of two events with one time, every answer must put the same one first.
	precedes := map[[2]int64]bool{}
	for i, r := range readings {
		ordered := len(r.Items) <= r.Last
		var held []*update
		var present int64
		for k, item := range r.Items {
			u := byAmount[item.Amount]
			sent := u != nil && u.TimeMs == item.TimeMs && u.sent < r.call.End
			j.expect(Once, sent && !slices.Contains(held, u), func() string {
				return fmt.Sprintf("%s: item %d of %v is repeated, rejected or was never sent", j.describe(r), k, r.Items)
			})
			if !sent || slices.Contains(held, u) {
				continue
			}
			if u.acked < r.owed() && u.TimeMs >= coveredFrom(r) {
				present++
			}
			if len(held) > 0 {
				above := held[len(held)-1]
				ordered = ordered && mayPrecede(above, u) && !precedes[[2]int64{u.Amount, above.Amount}]
				if above.TimeMs == u.TimeMs {
					precedes[[2]int64{above.Amount, u.Amount}] = true
				}
			}
			ordered = ordered && u.TimeMs >= r.FromMs
			held = append(held, u)
		}
		j.expect(WellFormed, ordered, func() string {
			return fmt.Sprintf("%s: %v are not the last %d in order", j.describe(r), r.Items, r.Last)
		})
		own := l.ownUpdate(r)
		hasOwn := own == nil || own.TimeMs < coveredFrom(r) || slices.Contains(held, own)
		j.expect(r.shortfall(), present >= owed[i] && hasOwn, func() string {
			return fmt.Sprintf("%s: %v lack an acknowledged event", j.describe(r), r.Items)
		})
	}
}

// mayPrecede reports whether a can come before b: it is newer, or as new and
// not known to have been saved first.
func mayPrecede(a, b *update) bool {
	return a.TimeMs > b.TimeMs || a.TimeMs == b.TimeMs && a.acked >= b.sent
}
