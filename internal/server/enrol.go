package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// A node that waits for its cluster asks quickly at first, then seldom.
	firstSearchDelay = 50 * time.Millisecond
	lastSearchDelay  = 2 * time.Second
	// initPatience is how long a reserved node leaves the --join nodes alone, which a whole fleet would swamp.
	initPatience = 10 * time.Second
)

// enrolment takes a process from its start to membership. An empty directory
// never starts a cluster. Its disk is trusted only if "init" reserved this very
// process before any node of the cluster ran; otherwise its copies are suspect.
type enrolment struct {
	*server
	saved   *identity
	founded chan *shardmap.Map // the first map, from "init"
	callers chan wire.Hello    // nodes that took this address for a member's
	open    chan struct{}      // closed once the process is a member

	mu         sync.Mutex
	nonce      string // empty if the process may not found a cluster
	reserved   [16]byte
	reservedAt time.Time
}

func newEnrolment(s *server, saved *identity) *enrolment {
	e := &enrolment{
		server: s, saved: saved,
		founded: make(chan *shardmap.Map, 1), callers: make(chan wire.Hello, 1), open: make(chan struct{}),
	}
	if saved != nil {
		s.gate.setTokens(saved.Map.Tokens)
		s.gate.lookUp.Store(new(func(func() bool) bool { return false }))
	} else if !s.dir.used() {
		e.nonce = rand.Text()
	}
	return e
}

func (e *enrolment) currentNonce() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.nonce
}

func (e *enrolment) reserve(_ *http.Request, r admin.Reservation) (struct{}, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.nonce == "" || r.Nonce != e.nonce || r.Cluster == [16]byte{} {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node has restarted or joined a cluster since, or another init is running")
	}
	e.nonce, e.reserved, e.reservedAt = rand.Text(), r.Cluster, time.Now()
	return struct{}{}, nil
}

func (e *enrolment) init(r *http.Request, first *shardmap.Map) (struct{}, error) {
	e.mu.Lock()
	reserved := e.reserved
	e.mu.Unlock()
	if first == nil || first.Validate() != nil || reserved == [16]byte{} || first.Cluster != reserved {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node is not reserved for this cluster")
	}
	offer(e.founded, first)
	select {
	case <-e.open:
	case <-r.Context().Done():
		return struct{}{}, r.Context().Err()
	}
	if e.member.Load().cluster != first.Cluster {
		return struct{}{}, api.Errorf(api.CodeInvalid, "the node has joined another cluster meanwhile")
	}
	return struct{}{}, nil
}

// await gives the member that the process becomes, or nil if it can't or the context ends.
func (e *enrolment) await(ctx context.Context) (*member, error) {
	if e.saved != nil {
		if e.saved.Map.WasRemoved(e.saved.Self) {
			return nil, fmt.Errorf("%s was removed from its cluster; to join again, start it on an empty directory", e.self.Name)
		}
		if err := e.checkNoTwin(ctx, e.saved.Map); err != nil {
			return nil, err
		}
		return openMember(e.server, *e.saved, false)
	}
	e.log.Info("waiting for \"lately init\", or to find a cluster", "join", e.config.Join)
	var lastErr string
	for delay := firstSearchDelay; ; delay = min(2*delay, lastSearchDelay) {
		var found *shardmap.Map
		var err error
		select {
		case <-ctx.Done():
			return nil, nil
		case found = <-e.founded:
		case caller := <-e.callers:
			found, err = e.answerCall(ctx, caller)
		case <-time.After(delay):
			found, err = e.search(ctx)
		}
		if found != nil {
			return e.enter(ctx, found)
		}
		if refusal, ok := errors.AsType[*api.Error](err); ok && !refusal.Retryable {
			return nil, fmt.Errorf("join the cluster: %w", err)
		}
		if err != nil && err.Error() != lastErr && delay == lastSearchDelay {
			lastErr = err.Error()
			e.log.Info("no cluster found yet", "error", err)
		}
	}
}

// answerCall fetches the map of a node that dialled this one, and keeps it if it means this node.
func (e *enrolment) answerCall(ctx context.Context, caller wire.Hello) (*shardmap.Map, error) {
	m, err := e.fetchMap(ctx, e.peers.At(caller.FromAddr), nil, 0)
	if err != nil || m.Name(caller.To) != e.self.Name || m.WasRemoved(caller.To) {
		return nil, nil //nolint:nilerr // a stranger's call is no reason to stop waiting
	}
	return m, nil
}

// search looks for a cluster at the --join addresses, and asks to be added if it doesn't know this name.
func (e *enrolment) search(ctx context.Context) (m *shardmap.Map, err error) {
	for _, addr := range e.config.Join {
		if e.expectsNews() {
			break
		}
		m, err = e.fetchMap(ctx, e.peers.At(addr), nil, 0)
		if err != nil {
			continue
		}
		if _, known := m.NodeNamed(e.self.Name); known {
			return m, nil
		}
		if e.dir.used() {
			return nil, api.Errorf(api.CodeInvalid, "%s holds another node's data; a new node needs an empty directory", e.config.Dir)
		}
		call, cancel := context.WithTimeout(ctx, 2*proposalPatience)
		var whole shardmap.Delta
		err = e.peers.At(addr).Call(call, http.MethodPost, "/v1/peer/join", e.self, &whole)
		cancel()
		if err == nil {
			return (*shardmap.Map)(nil).Merge(&whole)
		}
	}
	return nil, err
}

func (e *enrolment) expectsNews() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.founded)+len(e.callers) > 0 || time.Since(e.reservedAt) < initPatience
}

// enter makes the process the member of the map that has its name.
func (e *enrolment) enter(ctx context.Context, m *shardmap.Map) (*member, error) {
	e.mu.Lock()
	e.nonce = ""
	fresh := e.reserved == m.Cluster
	e.mu.Unlock()
	self, known := m.NodeNamed(e.self.Name)
	if !known {
		return nil, fmt.Errorf("the cluster's map has no node named %s", e.self.Name)
	}
	if !fresh {
		if err := e.checkNoTwin(ctx, m); err != nil {
			return nil, err
		}
	}
	if e.dir.used() {
		// Under an older map than the lost one, the node would drop copies that it must keep.
		m = e.newestMap(ctx, m, m.Nodes)
	}
	if err := e.dir.save(identity{self.ID, m}); err != nil {
		return nil, fmt.Errorf("save the map: %w", err)
	}
	e.log.Info("entering the cluster", "id", self.ID, "founder", fresh, "nodes", len(m.Nodes), "shards", len(m.Shards))
	return openMember(e.server, identity{self.ID, m}, fresh)
}

// checkNoTwin refuses a new address for a member that still runs at its old one.
func (e *enrolment) checkNoTwin(ctx context.Context, m *shardmap.Map) error {
	known, _ := m.NodeNamed(e.self.Name)
	if known.Addr == e.self.Addr {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	other, err := e.peers.At(known.Addr).Identity(ctx)
	if err == nil && other.Cluster == m.Cluster && other.Node.ID == known.ID && other.Process != e.process {
		return fmt.Errorf("a node named %s is running at %s; a new node needs its own --name and an empty directory", known.Name, known.Addr)
	}
	return nil
}

// offer sends a value unless the channel is full.
func offer[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
