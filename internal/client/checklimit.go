package client

import (
	"math"

	"github.com/latelydb/lately/internal/wire/api"
)

var errOverLimit = api.Errorf(api.CodeOverloaded, "a node has more checks than it can answer in time, so this one was not sent")

// isOverLimit reports whether a new check is among those that the client refuses in order to spare an overloaded node (see
// flow.CheckLimit). A partial check is always sent, since the other nodes' answers are of use to it.
func (k *Check) isOverLimit(c *Client) bool {
	if k.check.Partial || k.reads != nil || k.Only != 0 || k.check.Read == api.ReadSecondary || k.check.Saves() && !k.savesAfter() {
		return false
	}
	share := 1.0
	for i := range k.plan.Queries {
		share = min(share, c.nodeFor(k.plan.Queries[i].Shard).checks.Share(c.now))
	}
	if share == 1 {
		return false
	}
	// Multiples of the golden ratio spread evenly over the range, without the runs that random numbers have.
	_, c.limitDraw = math.Modf(c.limitDraw + math.Phi)
	return c.limitDraw >= share
}
