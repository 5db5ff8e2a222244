package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// initWait is how long a node that "init" has reserved doesn't ask the --join nodes, which a whole new fleet would swamp.
const initWait = 10 * time.Second

// searchRetry has a node that waits for its cluster ask quickly at first, then seldom.
var searchRetry = retry.Policy{MinPause: 50 * time.Millisecond, MaxPause: 2 * time.Second, Share: 1}

// bootstrap takes a process from its start to membership. A node on an empty
// directory never starts a cluster by itself. Its empty disk is trusted only if
// "init" reserved this very process before any node of the cluster ran. Otherwise
// it may have voted before and been wiped, so its copies must catch up first.
type bootstrap struct {
	*server
	saved   *identity
	founded chan *shardmap.Map // the first map, from "init"
	callers chan wire.Hello    // nodes that took this address for a member's
	joined  chan struct{}      // closed once the process is a member
	// opening is the saved identity, or else the one that an empty directory is about to get.
	opening atomic.Pointer[identity]

	mu         sync.Mutex
	nonce      string // empty if the process may not found a cluster
	reserved   admin.Reservation
	reservedAt time.Time
}

func newBootstrap(s *server, saved *identity) *bootstrap {
	b := &bootstrap{
		server: s, saved: saved,
		founded: make(chan *shardmap.Map, 1), callers: make(chan wire.Hello, 1), joined: make(chan struct{}),
	}
	if b.opening.Store(saved); saved != nil {
		s.auth.setTokens(saved.Map.Tokens)
		s.auth.lookUp.Store(new(tokenLookUp(func(func() bool) bool { return false })))
	} else if !s.dir.used() {
		b.nonce = rand.Text()
	}
	return b
}

func (b *bootstrap) currentNonce() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.nonce
}

func (b *bootstrap) reserve(_ *http.Request, r admin.Reservation) (struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.nonce == "" || r.Nonce != b.nonce || r.Cluster == [16]byte{} {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node has restarted or joined a cluster since, or another init is running")
	}
	b.nonce, b.reserved, b.reservedAt = rand.Text(), r, time.Now()
	return struct{}{}, nil
}

func (b *bootstrap) init(r *http.Request, first *shardmap.Map) (struct{}, error) {
	if first == nil || first.Validate() != nil || first.Cluster == [16]byte{} || !b.isReservedFor(first) {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node is not reserved for this cluster")
	}
	trySend(b.founded, first)
	select {
	case <-b.joined:
	case <-r.Context().Done():
		return struct{}{}, r.Context().Err()
	}
	if b.member.Load().cluster != first.Cluster {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node has joined another cluster meanwhile")
	}
	return struct{}{}, nil
}

// await gives the member that the process becomes, or nil if it can't or the context ends.
func (b *bootstrap) await(ctx context.Context) (*member, error) {
	if b.saved != nil {
		if b.saved.Map.WasRemoved(b.saved.Self) {
			return nil, b.errBarred(b.saved)
		}
		if !b.saved.Missed.Empty() && b.config.Archive != nil && b.config.Archive.String() == b.saved.FormerArchive {
			return nil, errArchiveOfOtherHistory
		}
		if err := b.checkNotRunningElsewhere(ctx, b.saved.Map); err != nil {
			return nil, err
		}
		return b.resume(ctx, *b.saved)
	}
	b.log.Info("waiting for \"lately init\", or to find a cluster", "join", b.config.Join)
	var lastErr string
	began, searchDue := time.Now(), time.After(searchRetry.MinPause)
	for {
		pause := searchRetry.Pause(time.Since(began))
		var found *shardmap.Map
		var err error
		select {
		case <-ctx.Done():
			return nil, nil
		case found = <-b.founded:
		case caller := <-b.callers:
			found = b.mapOfCaller(ctx, caller)
		case <-searchDue: // callers that are ignored don't postpone it
			found, err = b.search(ctx)
			searchDue = time.After(pause)
		}
		if found != nil {
			return b.enter(ctx, found)
		}
		if retry.IsFinalRefusal(err) {
			return nil, fmt.Errorf("join the cluster: %w", err)
		}
		isNewFailure := err != nil && err.Error() != lastErr
		if isNewFailure && pause == searchRetry.MaxPause {
			lastErr = err.Error()
			b.log.Info("no cluster found yet", "error", err)
		}
	}
}

// resume opens a saved member. While its checkpoints load, it asks its archive, its peers and the --join nodes for a newer map: nodes that
// were given up while they were off may still be a majority by their own.
func (b *bootstrap) resume(ctx context.Context, saved identity) (*member, error) {
	return openMember(ctx, b.server, saved, false, func(inArchive context.Context) *shardmap.Map {
		if saved.Successor != nil {
			return saved.Successor
		}
		return cmp.Or(b.successorOf(inArchive, saved.Map, saved.Self), b.newestMap(ctx, saved.Map, b.withJoinNodes(peersOf(saved.Map, saved.Self))))
	})
}

func peersOf(m *shardmap.Map, self shardmap.NodeID) (peers []shardmap.Node) {
	for _, id := range m.Peers(self) {
		peer, _ := m.Node(id)
		peers = append(peers, peer)
	}
	return peers
}

func (b *bootstrap) withJoinNodes(nodes []shardmap.Node) []shardmap.Node {
	for _, addr := range b.config.Join {
		if !slices.ContainsFunc(nodes, func(n shardmap.Node) bool { return n.Addr == addr }) {
			nodes = append(nodes, shardmap.Node{Addr: addr})
		}
	}
	return nodes
}

// mapOfCaller fetches the map of a node that dialled this one. It gives nil unless that map has this process's name
// for the node that was dialled.
func (b *bootstrap) mapOfCaller(ctx context.Context, caller wire.Hello) *shardmap.Map {
	m, err := b.fetchMap(ctx, b.peers.At(caller.FromAddr), nil, 0)
	if err == nil && !b.isReservedFor(m) {
		m = b.newestMap(ctx, m, b.withJoinNodes(nil)) // a recovery may have given up the caller, and this node's former self
	}
	if err != nil || m.Name(caller.To) != b.self.Name || m.WasRemoved(caller.To) {
		return nil // a stranger's call is no reason to stop waiting
	}
	return m
}

func (b *bootstrap) isReservedFor(m *shardmap.Map) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reserved.Covers(m)
}

// search looks for a cluster at the --join addresses, and asks to be added if it doesn't know this name.
func (b *bootstrap) search(ctx context.Context) (m *shardmap.Map, err error) {
	for _, addr := range b.config.Join {
		if b.expectsMap() {
			break
		}
		m, err = b.fetchMap(ctx, b.peers.At(addr), nil, 0)
		if err != nil {
			continue
		}
		if _, known := m.NodeNamed(b.self.Name); known {
			return m, nil
		}
		if b.dir.used() {
			return nil, api.Errorf(api.CodeInvalid, "%s holds another node's data; a new node needs an empty directory", b.config.Dir)
		}
		call, cancel := context.WithTimeout(ctx, 2*proposalTimeout)
		var whole shardmap.Delta
		err = b.peers.Of(m.Cluster).At(addr).Call(call, http.MethodPost, "/v1/peer/join", b.self, &whole)
		cancel()
		if err == nil {
			return (*shardmap.Map)(nil).Merge(&whole)
		}
	}
	return nil, err
}

// expectsMap reports whether a map has come, or is about to come from "init", so that a search would be wasted.
func (b *bootstrap) expectsMap() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.founded)+len(b.callers) > 0 || time.Since(b.reservedAt) < initWait
}

// enter makes the process the member of the map that has its name.
func (b *bootstrap) enter(ctx context.Context, m *shardmap.Map) (*member, error) {
	b.mu.Lock()
	b.nonce = ""
	fresh := b.reserved.Covers(m)
	b.mu.Unlock()
	self, known := m.NodeNamed(b.self.Name)
	if !known {
		return nil, fmt.Errorf("the cluster's map has no node named %s", b.self.Name)
	}
	if !fresh {
		if err := b.checkNotRunningElsewhere(ctx, m); err != nil {
			return nil, err
		}
	}
	if b.dir.used() {
		// Under an older map than the lost one, the node would drop copies that it must keep.
		m = b.newestMap(ctx, m, m.Nodes)
	}
	entered := identity{Self: self.ID, Map: m, Founding: fresh}
	b.opening.Store(new(entered))
	if err := b.dir.save(entered); err != nil {
		return nil, fmt.Errorf("save the map: %w", err)
	}
	b.log.Info("entering the cluster", "id", self.ID, "founder", fresh, "nodes", len(m.Nodes), "shards", len(m.Shards))
	return openMember(ctx, b.server, entered, fresh, func(context.Context) *shardmap.Map { return m })
}

// checkNotRunningElsewhere refuses a new address for a member that still runs at its old one.
func (b *bootstrap) checkNotRunningElsewhere(ctx context.Context, m *shardmap.Map) error {
	known, _ := m.NodeNamed(b.self.Name)
	if known.Addr == b.self.Addr {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	other, err := b.peers.At(known.Addr).Identity(ctx)
	isSameNode := err == nil && other.Cluster == m.Cluster && other.Node.ID == known.ID
	if isSameNode && other.Process != b.process {
		return fmt.Errorf("a node named %s is running at %s; a new node needs its own --name and an empty directory", known.Name, known.Addr)
	}
	return nil
}
