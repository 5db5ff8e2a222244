package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/server/standby"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// newStandby prepares both of a node's parts in package standby.
func (m *member) newStandby() {
	peers := m.peers.Counting(nil)
	m.data.standbyHolder = standby.NewHolder(m.saveOrphans)
	m.data.standbySender = standby.NewSender(func(ctx context.Context, n int, message standby.Message) error {
		return m.postToStandby(ctx, peers, n, message)
	})
}

// postToStandby counts from the node after this one, so that each node is the standby of one other.
func (m *member) postToStandby(ctx context.Context, peers *admin.Client, n int, message standby.Message) error {
	nodes := m.latest.Load().Nodes
	self := max(slices.IndexFunc(nodes, func(node shardmap.Node) bool { return node.ID == m.id }), 0)
	others := slices.Concat(nodes[self+1:], nodes[:self])
	if len(others) == 0 {
		return errors.New("the cluster has no other node")
	}
	return peers.At(m.addresses.of(others[n%len(others)])).Call(ctx, http.MethodPost, standby.Path, message, nil)
}

func (m *member) holdForPeer(_ *http.Request, message standby.Message) (struct{}, error) {
	return struct{}{}, m.data.standbyHolder.Receive(message)
}

// orphanWait outlasts an election.
const orphanWait = 10 * time.Second

// saveOrphans becomes the sender of the events of another node's checks. It waits for their results, so that a node that is
// stopping goes on voting until then: with the first sender dead, the events' shards may need it for a majority.
func (m *member) saveOrphans(checks []standby.Check) {
	m.log.Info("saving the pending events of another node, since that has fallen silent or this one is stopping", "events", len(checks))
	client, failure := m.openData(context.Background())
	results, started := make(chan struct{}, len(checks)), 0
	for _, check := range checks {
		request, malformed := new(apijson.Buffers).DecodeCheck(check.Body, check.Name)
		switch {
		case malformed != nil || request.Check.Event == nil:
			m.log.Error("a peer handed over a check that can't be read", "error", malformed)
		case failure != nil:
			m.log.Error("gave up a peer's pending event; send it again, or repair its period", "id", request.Check.Event.ID, "error", failure)
		default:
			ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
			save := api.Check{Event: request.Check.Event, Save: api.SaveAfter, OnResult: func(api.Result) { results <- struct{}{} }}
			started++
			client.CheckAsync(ctx, save, func(checked api.CheckResult, _ error) {
				cancel()
				// The client takes a rejection for known to its caller, but this event's caller was told pending.
				if r := checked.Result; r != nil && r.Status == api.Rejected && r.Err.Code != api.CodeErased && r.Err.Code != api.CodeIDConflict {
					client.GiveUp(request.Check.Event, r.Err)
				}
			})
		}
	}
	for limit := time.After(orphanWait); started > 0; started-- {
		select {
		case <-results:
		case <-limit:
			return
		}
	}
}
