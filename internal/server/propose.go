package server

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
	return m.proposeWithin(ctx, proposalTimeout, command)
}

func (m *member) proposeWithin(ctx context.Context, timeout time.Duration, command catalog.Command) (catalog.Reply, error) {
	var reply catalog.Reply
	proposeAt := func(ctx context.Context, addr string) (err error) {
		if addr == "" {
			reply, err = m.proposeHere(ctx, command)
			return err
		}
		err = m.peers.At(addr).Call(ctx, http.MethodPost, "/v1/peer/propose", proposal{m.cluster, command}, &reply)
		if err == nil && reply.Version > m.latest.Load().Version {
			m.syncMap(ctx, m.peers.At(addr))
		}
		return err
	}
	err := proposalRetry.Within(ctx, timeout, func(ctx context.Context) error { return m.atCatalogPrimary(ctx, proposeAt) })
	if err != nil {
		return reply, api.Errorf(api.CodeUnavailable,
			"the catalog has no primary that %s can reach, so the change may not have been made; see \"lately status\"", m.self.Name)
	}
	if reply.Err != nil {
		return reply, reply.Err
	}
	return reply, nil
}

// atCatalogPrimary tries the catalog's holders, the likeliest first, until a
// call succeeds. An empty address stands for this node.
func (m *member) atCatalogPrimary(ctx context.Context, call func(ctx context.Context, addr string) error) error {
	current := m.latest.Load()
	holders := current.Catalog.Holders()
	if i := slices.Index(holders, shardmap.NodeID(m.catalogPrimary.Load())); i > 0 {
		holders = slices.Concat(holders[i:], holders[:i])
	}
	if m.node.Leads(shardmap.Catalog) {
		holders = []shardmap.NodeID{m.id}
	}
	var err error = errNotCatalogPrimary
	for i, id := range holders {
		holder, _ := current.Node(id)
		addr := m.addresses.of(holder)
		if id == m.id {
			addr = ""
		}
		attempt, cancel := context.WithTimeout(ctx, peerTimeout)
		err = call(attempt, addr)
		cancel()
		if err == nil {
			m.catalogPrimary.Store(uint32(id))
			return nil
		}
		m.catalogPrimary.Store(uint32(holders[(i+1)%len(holders)]))
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

func (m *member) peerPropose(r *http.Request, p proposal) (catalog.Reply, error) {
	if p.Cluster != m.cluster {
		return catalog.Reply{}, errNotCatalogPrimary
	}
	return m.proposeHere(r.Context(), p.Command)
}

// proposeHere runs a command on the catalog that this node leads. A catalog
// that is behind this node's map, being new or recovered, is first given that map.
// One that was given up, as the map of its successor shows, takes nothing.
func (m *member) proposeHere(ctx context.Context, command catalog.Command) (catalog.Reply, error) {
	current, lineage := m.latest.Load(), m.node.Lineage(shardmap.Catalog)
	if !m.node.Leads(shardmap.Catalog) || lineage < catalog.LineageOf(current) {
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
	command.Seen = max(current.Version, catalog.FirstVersion(lineage))
	reply, err := apply(command)
	if err != nil || !reply.Behind {
		return reply, err
	}
	if current.Version < reply.Version {
		return reply, errors.New("this node's map lacks some of the catalog's changes")
	}
	if _, err := apply(catalog.Command{Adopt: catalog.InLineage(current, lineage)}); err != nil {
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
