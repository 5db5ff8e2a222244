package transport

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A fetch by HTTP costs both ends a TLS handshake, and a change of the map makes all clients fetch at once. So a refresh first asks
// on a connection that is open.

const (
	// changesWait is how long it waits there, before it turns to HTTP.
	changesWait = 200 * time.Millisecond
	// A node that leads no shard can't confirm the schema, nor can one that is about to hear of a new one. So it asks up to confirmationTries times.
	confirmationTries = 5
)

// takeChanges passes a node's reply to the refresher. It doesn't block.
func (d *directory) takeChanges(changes *client.MapChanges) {
	select {
	case d.changes <- changes:
	default:
	}
}

// askForChanges merges the map of a connected node. It returns nil unless one has given its changes.
func (c *Client) askForChanges(ctx context.Context) *shardmap.Delta {
	d := c.directory
	var source shardmap.NodeID
	if addr := d.askFirst.Load(); addr != nil {
		for _, n := range d.view().Nodes {
			if n.Addr == *addr {
				source = n.ID
			}
		}
	}
	asked := c.lock(now()).AskMapChanges(source)
	select {
	case <-d.changes: // the reply to an earlier question confirms nothing
	default:
	}
	c.unlock(thisGoroutine)
	if !asked {
		return nil
	}
	select {
	case changes := <-d.changes:
		if delta := parseChanges(changes.JSON); delta != nil && d.merge(delta) == nil {
			return delta
		}
	case <-time.After(changesWait):
	case <-ctx.Done():
	}
	return nil
}

// refreshCheaply is directory.refresh, which it calls only if an open connection doesn't serve the reason. The connected nodes may
// be cut off, or refuse the token, so that includes a second suggestion in a row for which they have nothing new.
func (c *Client) refreshCheaply(ctx context.Context, why client.Refresh, wasFruitless *bool) (confirmed bool, _ *api.Error) {
	d := c.directory
	before := d.view()
	isUnconfirmed := func(delta *shardmap.Delta) bool {
		return why.Awaited && !delta.SchemaIsNewest && d.view().Schema.Version == before.Schema.Version
	}
	delta := c.askForChanges(ctx)
	for tries := 1; tries < confirmationTries && delta != nil && isUnconfirmed(delta) && retry.Sleep(ctx, firstAwaitedGap); tries++ {
		d.askFirst.Store(nil)
		delta = c.askForChanges(ctx)
	}
	after := d.view()
	isFruitless := why.Suggested && after.Version == before.Version
	isDoubtful := isFruitless && *wasFruitless || after.Version < why.Announced
	*wasFruitless = isFruitless
	if delta == nil || isDoubtful || isUnconfirmed(delta) {
		return d.refresh(ctx, why.Awaited)
	}
	d.askFirst.Store(nil)
	return delta.SchemaIsNewest, nil
}
