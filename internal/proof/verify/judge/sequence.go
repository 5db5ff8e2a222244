package judge

import "fmt"

// judgeTies checks the order of a sequence's items that have one time, which the oracle leaves open.
// One that is known to have been saved later comes first, and all answers must agree.
func (j *judge) judgeTies(l *entityHistory, readings []reading) {
	byAmount := make(map[int64]*update, len(l.updates))
	for _, u := range l.updates {
		byAmount[u.Amount] = u
	}
	precedes := map[[2]*update]bool{}
	for _, r := range readings {
		for k := 1; k < len(r.Items); k++ {
			above, below := byAmount[r.Items[k-1].Amount], byAmount[r.Items[k].Amount]
			if above == nil || below == nil || above == below || above.TimeMs != below.TimeMs {
				continue
			}
			j.expect(WellFormed, above.acked >= below.sent && !precedes[[2]*update{below, above}], func() string {
				return fmt.Sprintf("%s: %v are not in order", j.describe(r), r.Items)
			})
			precedes[[2]*update{above, below}] = true
		}
	}
}
