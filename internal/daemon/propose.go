package daemon

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// proposalTimeout is how long a change waits for the catalog: longer than an election takes.
const proposalTimeout = 5 * time.Second

// proposalRetry tries again after any failure to reach the catalog. The catalog's own refusals come in its reply.
var proposalRetry = retry.Policy{MinPause: 100 * time.Millisecond, MaxPause: time.Second, Share: 1, IsFinal: retry.NeverFinal}

var errNotCatalogPrimary = api.Errorf(api.CodeNotPrimary, "this node doesn't lead the catalog")

// proposal carries a command to the catalog's primary.
type proposal struct {
	Cluster [16]byte        `json:"cluster"`
	Command catalog.Command `json:"command"`
}

// propose has the catalog apply a command. When it succeeds, this node's map shows the change.
func (m *member) propose(ctx context.Context, command catalog.Command) (catalog.Reply, error) {
	proposeAt := func(ctx context.Context, addr string) (reply catalog.Reply, err error) {
		if addr == "" {
			return m.proposeHere(ctx, command)
		}
		err = m.peers.At(addr).Call(ctx, http.MethodPost, "/v1/peer/propose", proposal{m.cluster, command}, &reply)
		if err == nil && reply.Version > m.latest.Load().Version {
			m.syncMap(ctx, m.peers.At(addr))
		}
		return reply, err
	}
	var reply catalog.Reply
	err := proposalRetry.Within(ctx, proposalTimeout, func(ctx context.Context) (err error) {
		reply, err = atCatalogPrimary(ctx, m, proposeAt)
		return err
	})
	if err != nil {
		return reply, api.Errorf(api.CodeUnavailable,
			"the catalog has no primary that %s can reach, so the change may not have been made; see \"lately status\"", m.self.Name)
	}
	if reply.Err != nil {
		return reply, reply.Err
	}
	return reply, nil
}

// likeliestHeadStart is how long only the holder that last led the catalog is called.
const likeliestHeadStart = 250 * time.Millisecond

// atCatalogPrimary calls the likeliest of the catalog's holders, and all the others if that one fails or is slow, so silent
// holders don't add up their timeouts. It gives the first success. An empty address stands for this node.
func atCatalogPrimary[T any](ctx context.Context, m *member, call func(ctx context.Context, addr string) (T, error)) (T, error) {
	current := m.latest.Load()
	holders := current.Catalog.Holders()
	if m.node.Leads(shardmap.Catalog) {
		holders = []shardmap.NodeID{m.id}
	}
	likeliest := max(slices.Index(holders, shardmap.NodeID(m.catalogPrimary.Load())), 0)
	ctx, cancel := context.WithTimeout(ctx, likeliestHeadStart+peerTimeout)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, likeliestHeadStart)
	defer endHeadStart()

	type result struct {
		holder shardmap.NodeID
		reply  T
		err    error
	}
	results := make(chan result, len(holders))
	for i, id := range holders {
		holder, _ := current.Node(id)
		addr := m.addresses.of(holder)
		if id == m.id {
			addr = ""
		}
		go func() {
			if i != likeliest {
				<-headStart.Done()
			}
			r := result{holder: id, err: ctx.Err()}
			if r.err == nil {
				r.reply, r.err = call(ctx, addr)
			}
			results <- r
		}()
	}
	var r result
	for range holders {
		if r = <-results; r.err == nil {
			m.catalogPrimary.Store(uint32(r.holder))
			cancel()
			break
		}
		endHeadStart()
	}
	return r.reply, r.err
}

func (m *member) peerPropose(r *http.Request, p proposal) (catalog.Reply, error) {
	if p.Cluster != m.cluster {
		return catalog.Reply{}, errNotCatalogPrimary
	}
	return m.proposeHere(r.Context(), p.Command)
}

// proposeHere runs a command on the catalog that this node leads. A new catalog is first given this node's map.
func (m *member) proposeHere(ctx context.Context, command catalog.Command) (catalog.Reply, error) {
	current := m.latest.Load()
	if !m.node.Leads(shardmap.Catalog) {
		return catalog.Reply{}, errNotCatalogPrimary
	}
	apply := func(c catalog.Command) (catalog.Reply, error) {
		data, err := m.node.ProposeCatalog(ctx, c.Encode())
		if err != nil {
			return catalog.Reply{}, err
		}
		return catalog.ParseReply(data)
	}
	if refusal := checkRules(current, command); refusal != nil {
		return catalog.Reply{Version: current.Version, Err: refusal}, nil
	}
	if err := m.fence.raise(max(current.Rules, command.Rules)); err != nil {
		return catalog.Reply{}, err
	}
	command.Seen = current.Version
	reply, err := apply(command)
	if err != nil || !reply.Behind {
		return reply, err
	}
	if current.Version < reply.Version {
		return reply, errors.New("this node's map lacks some of the catalog's changes")
	}
	if _, err := apply(catalog.Command{Adopt: current}); err != nil {
		return reply, err
	}
	reply, err = apply(command)
	if err == nil && reply.Behind {
		err = errors.New("the catalog refused this node's map")
	}
	return reply, err
}

// changed is the reply to a call that changes the map.
type changed struct {
	MapVersion uint64 `json:"map_version"`
}

func (m *member) change(r *http.Request, command catalog.Command) (changed, error) {
	reply, err := m.propose(r.Context(), command)
	return changed{reply.Version}, err
}

// confirmedMap gives a map with every change that the catalog has acknowledged.
func (m *member) confirmedMap(ctx context.Context) (*shardmap.Map, error) {
	_, err := m.propose(ctx, catalog.Command{})
	return m.latest.Load(), err
}
