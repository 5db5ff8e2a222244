package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// MaxShards bounds the number of a cluster's shards.
	MaxShards = 1 << 16
	// fanOut is how many nodes are called at once.
	fanOut = 64
)

// ErrInitialised means that a node already belongs to a cluster.
var ErrInitialised = errors.New("it already belongs to a cluster")

// Identity is what a node says of itself. Its ID and Cluster are zero until it is a member.
type Identity struct {
	Node    shardmap.Node `json:"node"`
	Cluster [16]byte      `json:"cluster"`
	// Process tells two processes apart that claim to be one node.
	Process string `json:"process"`
	// Nonce is drawn by a process that found its directory empty, and is good for one Reservation.
	Nonce string `json:"nonce,omitempty"`
	// FirstTokens are those that came with the node's certificate.
	FirstTokens []shardmap.Token `json:"first_tokens,omitempty"`
	// NewestRules are the newest that the node's release knows.
	NewestRules codec.Rules `json:"newest_rules,omitempty"`
	// MemoryBudget is 0 from a release that doesn't report it.
	MemoryBudget int64 `json:"memory_budget,omitempty"`
}

// Reservation makes a process a founder of a cluster whose ID was drawn after
// the process gave its nonce. So it can't have voted there before, and its empty
// disk may be trusted; sent again to a node that was wiped, it is refused.
type Reservation struct {
	Nonce   string   `json:"nonce"`
	Cluster [16]byte `json:"cluster"`
	// Lineage was drawn in the ID's place for a standby, which has the ID of the cluster that it follows.
	Lineage shardmap.Lineage `json:"lineage,omitzero"`
}

// Covers reports whether a map is of the reserved cluster.
func (r Reservation) Covers(m *shardmap.Map) bool {
	return r.Cluster == m.Cluster && r.Lineage == m.FoundingLineage()
}

// InitRequest describes a new cluster.
type InitRequest struct {
	// Addrs are the first nodes, all running on empty directories. By default they are the client's.
	Addrs  []string
	Schema *schema.Schema
	// Shards is the number of shards; 0 picks it from the number of nodes.
	Shards int
	// Secret is drawn at random if it is zero. A restored cluster needs its backup's.
	Secret [16]byte
	// Restoring keeps the cluster closed to users until FinishRestore.
	Restoring bool
	// Takeover is what the cluster will have left to do once it is open. A cluster that follows an archive records that later.
	Takeover shardmap.Takeover
	// BackupID ends the cluster's ID, which is otherwise random, so that a restore can go on only from the same backup.
	BackupID []byte
	// Forks, of a cluster that is built from an archive, end with one whose ID was drawn a moment ago. Only a standby gives Cluster.
	Forks   shardmap.Forks
	Cluster [16]byte
	// ReplacedAt and RestoredAt are those of the map which a standby follows.
	ReplacedAt, RestoredAt int64
	// Needs are the rules that the backup to be restored was made under.
	Needs codec.Rules
	// ShardBytes has the size of each of that backup's shards, which the nodes must have the memory for.
	ShardBytes []int64
	// Proxied says that the nodes advertise proxies, so that even a lone node is not called at its advertised address.
	Proxied bool
	// AnyRelease accepts nodes that are too old to work with this release. The upgrade tests use them to write old data.
	AnyRelease bool
}

// Identity asks a node who it is.
func (c *Client) Identity(ctx context.Context) (Identity, error) {
	return call[Identity](ctx, c, http.MethodGet, "/v1/admin/identity", nil)
}

// Init creates a cluster and gives its first map. It waits, until the context
// ends, for nodes that aren't listening yet. It reserves every node before it
// starts any, so a failure before that changes nothing, and after it a node
// that was missed is started by the first peer that calls it.
func (c *Client) Init(ctx context.Context, r InitRequest) (*shardmap.Map, error) {
	if r.Addrs == nil {
		r.Addrs = c.addrs
	}
	if r.Schema == nil || len(r.Addrs) == 0 {
		return nil, errors.New("a cluster needs a schema and at least one node")
	}
	if r.Shards < 0 || r.Shards > MaxShards {
		return nil, fmt.Errorf("shards: %d is not between 1 and %d", r.Shards, MaxShards)
	}
	founders := make([]Identity, len(r.Addrs))
	err := c.each(ctx, r.Addrs, func(ctx context.Context, i int, node *Client) (err error) {
		founders[i], err = node.awaitIdentity(ctx)
		if err == nil && founders[i].Nonce == "" {
			return ErrInitialised
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if first := founders[0].Node; len(founders) == 1 && first.Addr != r.Addrs[0] && !r.Proxied {
		return nil, api.Errorf(api.CodeInvalid, "%s is not the address that %s advertises, and may stand for several nodes; "+
			"list every node in --addr, or give %s for a cluster of one", r.Addrs[0], first.Name, first.Addr)
	}
	m, err := firstMap(r, founders)
	if err != nil {
		return nil, err
	}
	err = c.each(ctx, r.Addrs, func(ctx context.Context, i int, node *Client) error {
		return node.Call(ctx, http.MethodPost, "/v1/admin/reserve", Reservation{founders[i].Nonce, m.Cluster, m.Lineage()}, nil)
	})
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(m)
	if err != nil {
		return nil, fmt.Errorf("encode the map: %w", err)
	}
	// One node's failure cancels no other's call. A node that missed the map, and restarts, would count as a lost disk.
	err = c.each(ctx, r.Addrs, func(_ context.Context, _ int, node *Client) error {
		reply, err := node.open(ctx, http.MethodPost, "/v1/admin/init", body)
		if err != nil {
			return err
		}
		return reply.Close()
	})
	if err != nil {
		return nil, fmt.Errorf("the cluster may exist already (see \"lately status\"), but not every node confirmed it: %w", err)
	}
	return m, nil
}

// AwaitMembers is for an Init that failed with ErrInitialised. It waits until all the client's nodes are members of one
// cluster, since some may be reading their disks or joining, and returns that cluster's map.
func (c *Client) AwaitMembers(ctx context.Context) (*shardmap.Map, error) {
	clusters := make([][16]byte, len(c.addrs))
	err := c.each(ctx, c.addrs, func(ctx context.Context, i int, node *Client) error {
		notMember := errors.New("it has not joined a cluster; see its log and its --join")
		if retry.Until(ctx, func(ctx context.Context) error {
			identity, _ := node.Identity(ctx) // a node that doesn't answer is waited for too
			if clusters[i] = identity.Cluster; clusters[i] == [16]byte{} {
				return notMember
			}
			return nil
		}) != nil {
			return notMember
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if other := slices.IndexFunc(clusters, func(id [16]byte) bool { return id != clusters[0] }); other >= 0 {
		return nil, fmt.Errorf("the nodes at %s and %s belong to different clusters", c.addrs[0], c.addrs[other])
	}
	return c.Map(ctx)
}

// awaitIdentity waits only for a node that isn't listening yet.
func (c *Client) awaitIdentity(ctx context.Context) (identity Identity, err error) {
	unreached := retry.Until(ctx, func(ctx context.Context) error {
		identity, err = c.Identity(ctx)
		if IsUnreachable(err) {
			return err
		}
		return nil
	})
	return identity, cmp.Or(unreached, err)
}

// IsUnreachable reports whether a call failed because no connection could be made.
func IsUnreachable(err error) bool {
	opErr, ok := errors.AsType[*net.OpError](err)
	return ok && opErr.Op == "dial"
}

// each calls every address, and stops at the first failure.
func (c *Client) each(ctx context.Context, addrs []string, visit func(context.Context, int, *Client) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fanOut)
	for i, addr := range addrs {
		group.Go(func() error {
			if err := visit(ctx, i, c.At(addr)); err != nil {
				return fmt.Errorf("node at %s: %w", addr, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func firstMap(r InitRequest, founders []Identity) (*shardmap.Map, error) {
	m := &shardmap.Map{
		Secret: r.Secret, Version: 1, Restoring: r.Restoring, Schema: r.Schema, SchemaChanged: 1, Rules: codec.NewestRules,
		Tokens: founders[0].FirstTokens, TokensChanged: 1, ReplacedAt: r.ReplacedAt, RestoredAt: r.RestoredAt, Takeover: r.Takeover,
	}
	_, _ = rand.Read(m.Cluster[:]) // never fails
	copy(m.Cluster[len(m.Cluster)-len(r.BackupID):], r.BackupID)
	m.Cluster, m.Forks = cmp.Or(r.Cluster, m.Cluster), r.Forks
	if m.Secret == [16]byte{} {
		_, _ = rand.Read(m.Secret[:])
	}
	for i, founder := range founders {
		if founder.NewestRules < codec.OldestServedRules && !r.AnyRelease {
			return nil, api.Errorf(api.CodeInvalid, "the node at %s %v", r.Addrs[i], wire.ErrOldRelease)
		}
		if founder.NewestRules.OrFirst() < r.Needs {
			return nil, api.Errorf(api.CodeInvalid, "the node at %s runs a release of Lately that is too old for this backup; upgrade it", r.Addrs[i])
		}
		m.Rules = min(m.Rules, founder.NewestRules)
		n := founder.Node
		if twin := slices.IndexFunc(m.Nodes, func(o shardmap.Node) bool { return o.Name == n.Name || o.Addr == n.Addr }); twin >= 0 {
			return nil, api.Errorf(api.CodeInvalid, "the nodes at %s and %s have the same name or advertised address (%s at %s)",
				r.Addrs[twin], r.Addrs[i], n.Name, n.Addr)
		}
		n.ID, n.State, n.Changed = shardmap.NodeID(i+1), shardmap.Active, 1
		m.Nodes = append(m.Nodes, n)
	}
	placement.First(m, cmp.Or(r.Shards, placement.DefaultShards(len(m.Nodes))))
	return m, checkMemory(m, founders, r.ShardBytes)
}

func checkMemory(m *shardmap.Map, founders []Identity, shardBytes []int64) error {
	needed := map[shardmap.NodeID]int64{}
	for shard, bytes := range shardBytes {
		for _, id := range m.Shards[shard].Want {
			needed[id] += bytes
		}
	}
	for i, n := range m.Nodes {
		if budget := founders[i].MemoryBudget; budget > 0 && needed[n.ID] > budget {
			return api.Errorf(api.CodeInvalid, "the backup doesn't fit: %s would need over %d MiB, and has a budget of %d MiB; raise --memory, or use more nodes",
				n.Name, needed[n.ID]>>20, budget>>20)
		}
	}
	return nil
}
