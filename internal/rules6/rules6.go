// Package rules6 keeps pending events safe while a cluster is upgraded from rules 6. The next release can delete it.
//
// Under those rules, a client leaves a deposit of each update with a secondary, and a primary answers at once. A new primary is in doubt
// until enough copies have reported that they hold no deposit of an earlier epoch. This package is a node's part in that, beside peers
// and clients that know nothing of tails. It calls no roll of senders: its primaries list codec.Anyone, and rely on the reports alone.
//
// A shard is over with rules 6 once it has applied RulesV7, and a primary without doubt has replaced its roster of senders.
package rules6

import (
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Host is what the package needs of its node. It is used only under the host's lock.
type Host interface {
	Now() (mono replica.Instant, wallMs int64)
	Map() *shardmap.Map
	IsLeaving() bool
	// Copy returns nil if the node has none.
	Copy(shardmap.ShardID) *Copy
	Propose(id shardmap.ShardID, entry []byte) (replica.Index, bool)
	// MarkEntry returns the entry by which a serving primary marks its whole shard.
	MarkEntry(shardmap.ShardID) []byte
	Send(to shardmap.NodeID, report *DepositReport)
}

// Copy describes one of the node's copies.
type Copy struct {
	*replica.Copy
	Shard *engine.Shard
	Rules codec.Rules
	// The rest is about a serving primary. It has committed all that it has admitted so far once CoveredBatch has reached LastBatch.
	MayLog                  bool
	Admits                  func(command []byte) bool
	LastBatch, CoveredBatch tail.Number
}

// Node is one node's state. IsOver and Deposit are safe for concurrent use.
type Node struct {
	host   Host
	self   shardmap.NodeID
	nonce  uint64
	shards []shard
	// bytes is the size of all deposits.
	bytes atomic.Int64
}

type shard struct {
	isOver     atomic.Bool
	deposits   deposits
	holder     holder
	succession succession
	// kept is the last batch that has become deposits.
	kept tail.Place
}

// New returns the state of a node that has no deposits.
func New(host Host, self shardmap.NodeID, shards int, nonce uint64) *Node {
	n := &Node{host: host, self: self, nonce: nonce, shards: make([]shard, shards)}
	for i := range n.shards {
		n.shards[i].deposits.nodeBytes = &n.bytes
	}
	return n
}

// IsOver reports whether no primary of a shard will rely on deposits again.
func (n *Node) IsOver(id shardmap.ShardID) bool { return n.shards[id].isOver.Load() }

// HoldsDeposits reports whether any are neither saved nor marked.
func (n *Node) HoldsDeposits() bool { return n.bytes.Load() > 0 }

// Beat runs at each heartbeat.
func (n *Node) Beat() {
	for i := range n.shards {
		id, s := shardmap.ShardID(i), &n.shards[i]
		if s.isOver.Load() && !n.HoldsDeposits() && len(s.succession.reports) == 0 {
			continue
		}
		c := n.host.Copy(id)
		if c == nil {
			s.holder = holder{}
			n.reportLeftDeposits(id)
			continue
		}
		if c.Rules >= codec.RulesV7 && !s.isOver.Load() && (c.Shard.SettledAt() == 0 || !listsSenders(c.Shard.Roster())) {
			s.isOver.Store(true)
		}
		if report := n.nextReport(id, c); report != nil {
			n.send(s.holder.primary, report)
		}
		if c.Serves() {
			n.replyToReports(id, c)
			n.markIfDue(id, c)
		} else {
			s.succession.reports = nil
		}
	}
}

func listsSenders(roster codec.Roster) bool {
	return slices.ContainsFunc(roster, func(id uint64) bool { return tail.Holder(id).Node() == 0 })
}

func (n *Node) now() replica.Instant {
	mono, _ := n.host.Now()
	return mono
}

func (n *Node) send(to shardmap.NodeID, report *DepositReport) {
	if to == n.self {
		n.ReceiveReport(to, report)
	} else {
		n.host.Send(to, report)
	}
}
