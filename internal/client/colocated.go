package client

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A pending event must survive the loss of the primary that has counted it, together with its sender. So a check that saves after waits
// until a secondary has the update's deposit (deposit.go), or else until the primary has committed the update.
//
// The client that serves a node's HTTP calls always waits for the commits of the primaries on its own machine, since no roll call waits
// for it there. It doesn't wait for the commits of other shards, so a slow shard delays only the checks that it must. If such a
// primary reaches no secondary, its answers are withheld, since the node's crash would leave no trace of the attempt.

// commitWait is a write's part in that.
type commitWait struct {
	// primary, if not 0, has counted the update in an answer of the epoch countedIn.
	primary     shardmap.NodeID
	countedIn   uint64
	isColocated bool
	// isOptional says that the answer promises nothing which needs a second holder: it is flagged, or the event isn't new.
	isOptional bool
	// isTooEarly says that only the refusal of its deposit shows that the event will never count, so no acknowledgement ends the wait.
	isTooEarly bool
	// reachedSecondary says that a copy has taken or refused a deposit.
	reachedSecondary bool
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

// boot returns what requests say of the client's kernel.
func (c *Client) boot() wire.Boot {
	if c.view.Rules < codec.RulesV6 {
		return 0
	}
	return c.config.Boot
}

// awaitSecondHolder keeps the check open if a primary has answered a query, and counted an update that no other copy is known to have.
func (k *Check) awaitSecondHolder(c *Client, query *codec.Query, reply *wire.Reply, from *node) {
	w := k.saveAfter.writeOf(query)
	// A successor admits events before it serves, and then answers as one of a quorum.
	leads := reply.Role == wire.RolePrimary || query.Verdict.Taken()
	if w == nil || !leads {
		return
	}
	isNew := query.Verdict.Outcome() == codec.Saved
	isColocated := isNew && c.isColocated(from.id)
	if wasRefused := reply.MayMissConcurrent && !query.Verdict.Taken(); !isColocated && (wasRefused || !c.needsSecondHolder(w.shard)) {
		return
	}
	if isNew {
		w.commit.primary, w.commit.countedIn, w.commit.isColocated = from.id, reply.Epoch, isColocated
	}
	if w.commit.isOptional = !isColocated && (reply.MayMissConcurrent || !isNew); w.needsNoWait() {
		return
	}
	if !isColocated && !w.commit.ended || w.isConfined(c) {
		k.sendDeposit(c, w)
	}
	w.commit.isTooEarly = query.Verdict.Outcome() == codec.TooEarly
	if (w.commit.isTooEarly || !w.commit.ended && w.conn != nil || w.awaitsSecondary(c)) && w.commit.check == nil {
		w.commit.check = k
		k.unanswered++
		if !c.takesDeposits(w.shard) || c.hasMovedTo(w.shard, from.id) || c.secondariesAreDown(w.shard) { // no deposit will end the wait
			w.hurryAcks(c)
		}
	}
}

// hurryAcks asks the write's node not to put off the acknowledgements of the writes that it has. Its reply has the version of its map.
func (w *write) hurryAcks(c *Client) {
	if w.urgent || w.conn == nil {
		return
	}
	ping := wire.Op{Urgent: true}
	ping.SetSlot(mapVersionSlot)
	c.appendOp(w.conn, &ping)
}

// isConfined reports whether a primary on the client's own machine has counted the update, and no other copy is known to have heard of it.
func (w *write) isConfined(c *Client) bool {
	return w.commit.isColocated && w.commit.epoch == 0 && !w.commit.reachedSecondary && c.takesDeposits(w.shard)
}

func (w *write) awaitsSecondary(c *Client) bool { return w.deposit.underWay != nil && w.isConfined(c) }

// endCommitWait takes a primary's reply to a write, or nil if the write was given up. A refusal ends the wait too, since the
// retries may take far longer than any check.
func (w *write) endCommitWait(c *Client, reply *wire.Reply) {
	w.commit.ended = true
	if reply != nil && len(w.outcomesIn(reply)) > 0 && codec.Outcome(reply.Body[0]).OK() {
		w.commit.epoch = reply.Epoch
	}
	if !w.commit.isTooEarly && !w.awaitsSecondary(c) {
		w.releaseCheck(c)
	}
}

func (w *write) releaseCheck(c *Client) {
	if k := w.commit.check; k != nil {
		w.commit.check = nil
		k.settleOne(c)
	}
}

var errOnOneMachine = api.Errorf(api.CodeUnavailable, "the event is not saved yet, and only one of its shard's copies is known to have it, so one crash could lose it")

// flagUncommitted runs when a check has ended. It flags each answer whose update is neither deposited nor committed by its primary, since
// a crash could undo what that answer counted. If no other primary has committed it either, the event is unknown.
func (k *Check) flagUncommitted(c *Client) {
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		w := k.saveAfter.writeOf(query)
		if w == nil || w.commit.primary == 0 || w.isDeposited() {
			continue
		}
		if result := k.result.Result; w.commit.epoch == 0 && result.Status == api.Pending {
			result.Status, result.Err = api.Unknown, errOnOneMachine
		}
		if w.isConfined(c) {
			k.refuseAll(query, errOnOneMachine)
		}
		for _, question := range query.Questions {
			if served := &k.result.Answers[question].Served; served.Role != "" && served.Epoch != w.commit.epoch {
				served.MayMissConcurrent = true
			}
		}
	}
}
