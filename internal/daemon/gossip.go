package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Heartbeats carry the map's version, and a node that sees a newer one fetches
// the changes from that peer. Polling is for a node that hears no heartbeats:
// one that is new, drained, or back with a map so old that its peers have changed.
const (
	pollWhileAlone = time.Second
	pollOtherwise  = 15 * time.Second

	// peerTimeout bounds a call that a node answers from memory.
	peerTimeout = 2 * time.Second
)

// mapRequest asks a peer for the changes to its map, tokens included.
type mapRequest struct {
	// Cluster and From are zero if the caller is no member yet.
	Cluster [16]byte        `json:"cluster"`
	From    shardmap.NodeID `json:"from"`
	Addr    string          `json:"addr"`
	Since   uint64          `json:"since"`
}

// mapReply has those changes, and the addresses that the catalog has yet to record.
type mapReply struct {
	shardmap.Delta
	Moved []movedNode `json:"moved,omitempty"`
}

// fetchMap gives the newer of known, which may be nil, and the map of a node. It notes the addresses that the node passes on.
func (s *server) fetchMap(ctx context.Context, from *admin.Client, known *shardmap.Map, self shardmap.NodeID) (*shardmap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request := mapRequest{From: self, Addr: s.self.Addr}
	if known != nil {
		request.Cluster, request.Since = known.Cluster, known.Version
		from = from.In(known.Lineage)
	}
	var reply mapReply
	asked := time.Now()
	if err := from.Of(request.Cluster).Call(ctx, http.MethodPost, peerMapPath, request, &reply); err != nil {
		return nil, err
	}
	merged, err := known.Merge(&reply.Delta)
	if err == nil {
		s.addresses.merge(reply.Moved, asked)
	}
	return merged, err
}

// newestMap gives the newest among known and the maps of the nodes that answer.
func (s *server) newestMap(ctx context.Context, known *shardmap.Map, nodes []shardmap.Node) *shardmap.Map {
	var mu sync.Mutex
	newest := known
	eachNode(nodes, func(_ int, n shardmap.Node) {
		if theirs, err := s.fetchMap(ctx, s.peers.At(s.addresses.of(n)), known, 0); err == nil {
			mu.Lock()
			defer mu.Unlock()
			if theirs.Supersedes(newest) {
				newest = theirs
			}
		}
	})
	return newest
}

func (m *member) peerMap(call *http.Request, r mapRequest) (*mapReply, error) {
	current := m.latest.Load()
	if r.Cluster != m.cluster && r.Cluster != [16]byte{} {
		return nil, m.errOtherCluster()
	}
	if !sharesLineage(call, current) {
		return &mapReply{*current.Since(0), m.addresses.movedAmong(current.Nodes)}, nil
	}
	if peer, ok := current.Node(r.From); ok {
		m.addresses.note(peer, r.Addr)
	}
	if r.Since > current.Version {
		trySend(m.newerAt, r.Addr)
	}
	if self, ok := current.Node(m.id); ok {
		m.addresses.note(self, m.self.Addr)
	}
	return &mapReply{*current.Since(r.Since), m.addresses.movedAmong(current.Nodes)}, nil
}

// clientMap gives a client the changes since its version.
func (m *member) clientMap(r *http.Request) (*shardmap.Delta, error) {
	if err := refuseOldCommand(r); err != nil {
		return nil, err
	}
	var since uint64
	if text := r.URL.Query().Get("since"); text != "" {
		var err error
		since, err = strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, api.Errorf(api.CodeInvalid, "since: must be a version of the map")
		}
	}
	current := m.latest.Load()
	if !sharesLineage(r, current) {
		since = 0
	}
	return current.Since(since).ForClient(m.shipper != nil, m.node.ConfirmsSchema(current.Schema.Version)), nil
}

// updateMap makes a map the node's latest, unless it has a newer one. It doesn't block.
func (m *member) updateMap(next *shardmap.Map) {
	m.updatingMap.Lock()
	defer m.updatingMap.Unlock()
	old := m.latest.Load()
	if next == nil || !next.Supersedes(old) {
		return
	}
	if _, excluded := next.GivesUp(m.id, old); excluded {
		trySend(m.givenUp, next)
		return
	}
	if next.TokensChanged != old.TokensChanged || next.Base != old.Base {
		m.auth.setTokens(next.Tokens)
	}
	m.arrivals.note(old, next)
	m.latest.Store(next)
	trySend(m.unsaved, struct{}{})
}

// syncMap fetches the map of a node, and reports whether it answered.
func (m *member) syncMap(ctx context.Context, from *admin.Client) bool {
	next, err := m.fetchMap(ctx, from, m.latest.Load(), m.id)
	if err != nil {
		m.log.Debug("fetching the map failed", "error", err)
		return false
	}
	m.updateMap(next)
	return true
}

// saveMaps gives the data plane each new map only once its part of it is durable: a
// node that restarted with an older one would drop the copies that it has taken on since.
//
// A primary with an old map never logs a new schema, so its shards would refuse all events. A node whose disk is full hands
// them over by itself. After any other lasting error, saveMaps has the node stop.
func (m *member) saveMaps(ctx context.Context) {
	const maxFailures, retryGap = 5, 250 * time.Millisecond
	saved, failures := m.opened, 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.unsaved:
		}
		next := m.latest.Load()
		if affectsNode(m.id, saved, next) {
			_ = m.node.MakeRoom() // if the disk is at fault, saving fails too
			if err := m.saveMap(next); err != nil {
				gap := time.Second
				if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
					gap, failures = retryGap, failures+1
				}
				if failures == maxFailures {
					m.cannotSave <- fmt.Errorf("saving the cluster's map: %w", err)
					return
				}
				m.log.Error("saving the map failed; trying again", "error", err)
				retry.Sleep(ctx, gap)
				trySend(m.unsaved, struct{}{})
				continue
			}
			saved, failures = next, 0
		}
		if next.WasRemoved(m.id) {
			close(m.removed)
			return
		}
		m.installMap(next)
	}
}

func (m *member) saveMap(next *shardmap.Map) error {
	return errors.Join(m.fence.raise(next.Rules), m.dir.save(identity{Self: m.id, Map: next}))
}

func (m *member) installMap(next *shardmap.Map) {
	m.leases.SetStandbys(next.Standbys)
	m.node.SetMap(next)
	if old := m.installed.Swap(next); old.Lineage() != next.Lineage() {
		m.clients.endAll() // so that each client's next handshake is checked against this map
	}
	trySend(m.newMap, struct{}{})
}

// affectsNode reports whether two maps differ in anything but groups that the node has no part in. In a
// large fleet nearly all changes are of such groups, and aren't worth a write on every disk.
func affectsNode(id shardmap.NodeID, old, next *shardmap.Map) bool {
	d := next.Since(old.Version)
	isWholeMap := d.From == 0
	membersChanged := d.Nodes != nil || d.Removed != nil
	settingsChanged := d.Schema != nil || d.SchemaInForce != old.SchemaInForce || d.ReplacedAt != old.ReplacedAt ||
		d.TokensChanged != old.TokensChanged || d.Restoring != old.Restoring || d.Takeover != old.Takeover || d.Rules != old.Rules
	standbysChanged := !reflect.DeepEqual(old.Standbys, next.Standbys)
	ownGroupChanged := slices.ContainsFunc(d.Groups, func(g shardmap.GroupChange) bool {
		return g.ID == shardmap.Catalog || g.Holds(id) || old.Group(g.ID).Holds(id)
	})
	return isWholeMap || membersChanged || settingsChanged || standbysChanged || ownGroupChanged
}

// gossip fetches the map from each peer whose heartbeat shows a newer one.
func (m *member) gossip(ctx context.Context) {
	// Peers are few and changes come in bursts, so these connections are worth keeping.
	neighbours := m.peers.WithIdleTimeout(time.Minute)
	defer neighbours.Close()
	// A frozen node holds up one fetch, and not those from the others.
	var fetches errgroup.Group
	fetches.SetLimit(4)
	defer func() { _ = fetches.Wait() }()
	for {
		select {
		case <-ctx.Done():
			return
		case addr := <-m.newerAt:
			fetches.TryGo(func() error {
				m.syncMap(ctx, neighbours.At(addr))
				return nil
			})
		}
		// Every peer soon shows the same version; one fetch of it is enough.
		retry.Sleep(ctx, 20*time.Millisecond)
		select {
		case <-m.newerAt:
		default:
		}
	}
}

// poll asks members at random. The --join nodes, which a whole fleet may share,
// are asked only when the map's addresses may be out of date.
func (m *member) poll(ctx context.Context) {
	recorded, _ := m.opened.Node(m.id)
	started := time.Now()
	for {
		// If this node has moved, others may have too, and may be starting just now.
		moved := recorded.Addr != m.self.Addr && time.Since(started) < pollOtherwise
		current := m.latest.Load()
		alone := !m.node.Ready() || !hasVote(current, m.id)
		other := current.Nodes[rand.N(len(current.Nodes))]
		reached := other.ID == m.id || m.syncMap(ctx, m.peers.At(m.addresses.of(other)))
		addressesInDoubt := moved || (alone && !reached)
		if seeds := m.config.Join; len(seeds) > 0 && addressesInDoubt {
			m.syncMap(ctx, m.peers.At(seeds[rand.N(len(seeds))]))
		}
		interval := pollOtherwise
		if alone || moved {
			interval = pollWhileAlone
		}
		if !retry.Sleep(ctx, interval/2+rand.N(interval)) {
			return
		}
	}
}

// hasVote reports whether the node is a voter anywhere, and so has peers that know it.
func hasVote(current *shardmap.Map, id shardmap.NodeID) bool {
	for _, s := range current.Groups() {
		if slices.Contains(s.Have, id) {
			return true
		}
	}
	return false
}
