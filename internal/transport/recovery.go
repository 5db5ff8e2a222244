package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Nodes that a recovery has given up may be cut off from the survivors, and go on serving. No call of their clients then fails, or
// goes to a survivor. So a client asks the members that its nodes have lost for their maps.
// A member that is merely slow, or waits for its primaries, replies to a ping instead. A fetch would cost it a TLS handshake with each client.

// RecoveryPoll is how often a client asks them. A fleet's client asks only one each time.
const RecoveryPoll = time.Second

func (c *Client) watchForRecovery() {
	d := c.directory
	httpClient := d.httpClient.WithOneConnection()
	defer httpClient.Close()
	for wait := RecoveryPoll; retry.Sleep(c.lifetime, wait); {
		pinged := c.lock(now()).PingLostMembers()
		c.unlock(thisGoroutine)
		if wait = RecoveryPoll; pinged && retry.Sleep(c.lifetime, changesWait) {
			wait -= changesWait
		}
		lost := c.lock(now()).LostMembers()
		c.unlock(thisGoroutine)
		if len(lost) > 0 && flow.IsFleet(len(d.view().Nodes)) {
			lost = lost[rand.IntN(len(lost)):][:1]
		}
		for _, member := range lost {
			go func() {
				ctx, cancel := context.WithTimeout(c.lifetime, refreshTimeout)
				defer cancel()
				if _, err := d.fetchWith(ctx, httpClient, member.Addr); err == nil {
					c.lock(now()) // the step takes the new view
					c.unlock(thisGoroutine)
				}
			}()
		}
	}
}
