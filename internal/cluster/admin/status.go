package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Condition sums up a shard, or a cluster by its worst shard.
type Condition string

// Conditions, from the best to the worst.
const (
	Healthy Condition = "healthy"
	// Moving is healthy, while copies or primaries go to other nodes.
	Moving Condition = "moving"
	// Degraded serves, with fewer copies than it should have.
	Degraded Condition = "degraded"
	// Waiting refuses writes, and perhaps reads too.
	Waiting Condition = "waiting"
)

// Status describes a cluster, as one node found it by asking all the others.
type Status struct {
	// NeverServed says that every node answers, and that no copy has ever logged anything.
	NeverServed bool `json:"never_served,omitempty"`

	Time    time.Time `json:"time"`
	Cluster string    `json:"cluster"`
	// Lineage is empty unless the catalog has been recovered.
	Lineage       string `json:"lineage,omitempty"`
	SeenFrom      string `json:"seen_from"`
	MapVersion    uint64 `json:"map_version"`
	SchemaVersion uint32 `json:"schema_version"`
	// Rules are the cluster's. UpgradeWaitsFor names the nodes that keep it from later ones.
	Rules           codec.Rules `json:"rules"`
	UpgradeWaitsFor []string    `json:"upgrade_waits_for,omitempty"`

	Condition Condition `json:"condition"`
	// LacksEvents says that answers are affected by Gaps or by a stream's lag, which Condition leaves out.
	LacksEvents bool `json:"lacks_events,omitempty"`
	// Gaps has the one that flags the most reads first.
	Gaps []Gap `json:"gaps,omitempty"`
	// Summary is a sentence or two, and Notes are what an operator should know, the most urgent first.
	Summary string   `json:"summary"`
	Notes   []string `json:"notes"`
	// Balanced says that the planner has a plan for the present nodes, and that all of it is done.
	Balanced bool `json:"balanced"`
	// CopiesToMake is what remains of that plan.
	CopiesToMake int `json:"copies_to_make"`
	// ArchivedUpTo, unless it is 0, is a time in Unix milliseconds before which every acknowledged change is in the archive.
	ArchivedUpTo int64 `json:"archived_up_to,omitempty"`
	// StandbyLagMs is how far a standby's slowest shard is behind, or nil if "lately standby" hasn't said.
	StandbyLagMs *int64 `json:"standby_lag_ms,omitempty"`

	Nodes   []NodeStatus   `json:"nodes"`
	Shards  []ShardStatus  `json:"shards"`
	Catalog ShardStatus    `json:"catalog"`
	Streams []StreamReport `json:"streams,omitempty"`
}

// NodeStatus describes a member. Its Vitals are zero unless it is Up.
type NodeStatus struct {
	shardmap.Node
	Up bool `json:"up"`
	// Starting is set on a process that is not Up yet, as it is reading its disk.
	Starting bool `json:"starting,omitempty"`
	Ready    bool `json:"ready"`
	// Version is that of its program.
	Version   string `json:"version,omitempty"`
	Copies    int    `json:"copies"`
	Primaries int    `json:"primaries"`
	Peers     int    `json:"peers"`
	// SafeToStop says that every group would keep a majority without this node, and that a drained one holds no unsaved events. If not, Why says why.
	SafeToStop bool   `json:"safe_to_stop"`
	Why        string `json:"why,omitempty"`
	Vitals
}

// ShardStatus describes a shard or the catalog.
type ShardStatus struct {
	ID        shardmap.ShardID `json:"id"`
	Condition Condition        `json:"condition"`
	// Why explains, in plain words, any condition but Healthy.
	Why string `json:"why,omitempty"`
	// Primary is empty if none serves. Nodes are the holders, preferred primary first.
	Primary  string      `json:"primary,omitempty"`
	Nodes    []string    `json:"nodes"`
	Epoch    uint64      `json:"epoch"`
	Position uint64      `json:"position"`
	Marks    []ShardMark `json:"marks,omitempty"`

	Bytes            int64   `json:"bytes"`
	ReadsPerSecond   float64 `json:"reads_per_s"`
	UpdatesPerSecond float64 `json:"updates_per_s"`
}

// ShardMark is a period in which a shard may have lost pending events, and which is incomplete for all its entities.
type ShardMark struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// FreshStatus is a Status for which every node was asked after the call began.
func (c *Client) FreshStatus(ctx context.Context) (*Status, error) {
	return call[*Status](ctx, c, http.MethodGet, "/v1/admin/status?fresh", nil)
}

// Status describes the whole cluster. Watchers share one, which in a large fleet may be some seconds old.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return call[*Status](ctx, c, http.MethodGet, "/v1/admin/status", nil)
}

// Digest is a hash of one copy's live contents. Copies at one index have the same.
type Digest struct {
	Index  uint64 `json:"index"`
	Digest uint64 `json:"digest,string"`
}

// Digest asks a node for the digest of its own copy of a shard.
func (c *Client) Digest(ctx context.Context, shard shardmap.ShardID) (Digest, error) {
	return call[Digest](ctx, c, http.MethodGet, fmt.Sprintf("/v1/admin/digest?shard=%d", shard), nil)
}
