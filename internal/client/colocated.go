package client

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A pending event survives a crash because both its sender and its primary have it. The client that serves a node's HTTP calls
// is no second holder for the primaries on its own machine. So its checks that save after wait until those primaries have
// committed the event. They don't wait for other shards, so a slow shard delays only the checks that it must.

// commitWait is a write's part in that.
type commitWait struct {
	// needed says that a colocated primary has counted the update in an answer.
	needed bool
	// check, if set, is waiting for the write.
	check *Check
	// ended says that the write has been committed, refused or given up.
	ended bool
	// epoch is that of the primary that has committed it, or 0.
	epoch uint64
}

// isColocated reports whether one crash can take both a node and this client.
func (c *Client) isColocated(id shardmap.NodeID) bool {
	if c.config.InNode == 0 {
		return false
	}
	self, _ := c.view.Node(c.config.InNode)
	other, _ := c.view.Node(id)
	return id == c.config.InNode || self.Machine != "" && self.Machine == other.Machine
}

// awaitCommit keeps the check open if a colocated primary has answered a query, and counted an event that it has yet to commit.
func (k *Check) awaitCommit(c *Client, query *codec.Query, reply *wire.Reply, from *node) {
	if !c.isColocated(from.id) {
		return
	}
	w := k.saveAfter.writeOf(query)
	// A successor admits events before it serves, and then answers as one of a quorum.
	leads := reply.Role == wire.RolePrimary || query.Verdict.Taken()
	if w == nil || !leads || query.Verdict.Outcome() != codec.Saved {
		return
	}
	w.commit.needed = true
	if !w.commit.ended && w.commit.check == nil && w.conn != nil {
		w.commit.check = k
		k.unanswered++
	}
}

// endCommitWait takes a primary's reply to a write, or nil if the write was given up. A refusal ends the wait too, since the
// retries may take far longer than any check.
func (w *write) endCommitWait(c *Client, reply *wire.Reply) {
	k := w.commit.check
	w.commit.check, w.commit.ended = nil, true
	if reply != nil && len(w.outcomesIn(reply)) > 0 && codec.Outcome(reply.Body[0]).OK() {
		w.commit.epoch = reply.Epoch
	}
	if k != nil {
		k.settleOne(c)
	}
}

var errOnOneMachine = api.Errorf(api.CodeUnavailable, "the event is not saved yet, and only this node's machine is known to have it, so one crash would lose it")

// flagUncommitted runs when a check has ended. It flags each answer whose colocated primary has not committed the event, since
// a crash could undo what that answer counted. If no other primary has committed it either, the event is unknown.
func (k *Check) flagUncommitted() {
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		w := k.saveAfter.writeOf(query)
		if w == nil || !w.commit.needed {
			continue
		}
		if result := k.result.Result; w.commit.epoch == 0 && result.Status == api.Pending {
			result.Status, result.Err = api.Unknown, errOnOneMachine
		}
		for _, question := range query.Questions {
			if served := &k.result.Answers[question].Served; served.Role != "" && served.Epoch != w.commit.epoch {
				served.MayMissConcurrent = true
			}
		}
	}
}
