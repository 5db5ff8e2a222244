package transport

import (
	"context"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// A client follows its cluster into each later lineage. A job of many calls must not: its earlier calls may have gone to nodes
// that were given up, and it may hold a schema that the new lineage never had. So a job is pinned to the lineage in which it began.

var errJobCrossedRecovery = &api.Error{Code: api.CodeUnavailable, Message: "the cluster was recovered since this job began"}

type lineageKey struct{}

// pinLineage makes calls with the returned context fail once the client has left its present lineage.
func (c *Client) pinLineage(ctx context.Context) context.Context {
	return context.WithValue(ctx, lineageKey{}, c.directory.view().Lineage())
}

type shardsKey struct{}

// pinShards is for calls that name shards by their numbers, among so many. They fail once a doubling has given those another meaning.
func pinShards(ctx context.Context, shards int) context.Context {
	return context.WithValue(ctx, shardsKey{}, shards)
}

func (c *Client) pinnedLineage(ctx context.Context) (_ shardmap.Lineage, isPinned bool) {
	if c.oneJob {
		return c.dialer.Lineage, true
	}
	pinned, isPinned := ctx.Value(lineageKey{}).(shardmap.Lineage)
	return pinned, isPinned
}

// SuggestRefresh has the client fetch the map soon. It doesn't block.
func (c *Client) SuggestRefresh() { c.directory.request(client.Refresh{Suggested: true}) }

// noteRefusal has the next refresh start with a node that refused a connection, since that node may be of a later lineage.
func (d *directory) noteRefusal(addr string) {
	d.askFirst.Store(&addr)
	d.request(client.Refresh{Suggested: true})
}
