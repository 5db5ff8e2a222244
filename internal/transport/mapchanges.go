package transport

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// A fetch by HTTP costs both ends a TLS handshake, and a change of the map makes all clients fetch at once. So a refresh first asks
// on a connection that is open.

// changesWait is how long it waits there, before it turns to HTTP.
const changesWait = 200 * time.Millisecond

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
	delta := c.askForChanges(ctx)
	after := d.view()
	isFruitless := why.Suggested && after.Version == before.Version
	isDoubtful := isFruitless && *wasFruitless || after.Version < why.Announced
	*wasFruitless = isFruitless
	if delta == nil || isDoubtful || why.Awaited && !delta.SchemaIsNewest && after.Schema.Version == before.Schema.Version {
		return d.refresh(ctx, why.Awaited)
	}
	d.askFirst.Store(nil)
	return delta.SchemaIsNewest, nil
}
