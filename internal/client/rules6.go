package client

import (
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A primary of the last release answers a check before any other copy has its event. So until a cluster has RulesV7, a check that saves
// after waits for its event's commit. Nodes are upgraded first, so only their own HTTP clients should need this. It goes with package rules6.

// commitWait is a write's part in that.
type commitWait struct {
	// isNeeded says that the check began before RulesV7, and isCounted that a primary has since counted the update.
	isNeeded, isCounted bool
	// check, if set, is waiting for the write.
	check *Check
	// ended says that the write has been committed, refused or given up.
	ended bool
	// epoch is that of the primary that has committed it, or 0.
	epoch uint64
}

func (c *Client) hasRules6() bool { return c.view.Rules < codec.RulesV7 }

// discountOldNode has a write try another copy, if a node of the last release can't read its wide salt. Such a node may come back
// after the switch. Its peers shut it out, but it checks a command's form before it looks whether it leads.
func (c *Client) discountOldNode(w *write, reply *wire.Reply) {
	if reply.Status == wire.Invalid && !c.hasRules6() && string(reply.Body) == codec.ErrMalformed.Error() && (w.fromCheck || codec.KindOf(w.command) == codec.KindLive) {
		reply.Status, reply.Body = wire.Unavailable, []byte("it can't read the event, and probably runs an older release")
	}
}

// introduce tells a node once that no later primary need wait for this client. The ping's reply shows whether the map is newer by now.
func (c *Client) introduce(conn *Conn) {
	if conn.named || !c.hasRules6() {
		return
	}
	conn.named = true
	conn.frames.AddPresence(wire.Presence{Sender: codec.DepositorID(uint64(c.phase)), AwaitsCommits: true})
	var ping wire.Op
	ping.SetSlot(mapVersionSlot)
	c.appendOp(conn, &ping)
}

// awaitCommit keeps the check open if a primary has answered a query, and admitted its update.
func (k *Check) awaitCommit(query *codec.Query, reply *wire.Reply) {
	w := k.saveAfter.writeOf(query)
	if w == nil || !w.commit.isNeeded || query.Verdict.Outcome() != codec.Saved || reply.MayMissConcurrent && !query.Verdict.Taken() {
		return
	}
	if w.commit.isCounted = true; !w.commit.ended && w.conn != nil && w.commit.check == nil {
		w.commit.check = k
		k.unanswered++
	}
}

// endCommitWait takes a primary's reply to a write, or nil if the write was given up. A refusal ends the wait too, since the
// retries may take far longer than any check.
func (w *write) endCommitWait(c *Client, reply *wire.Reply) {
	w.commit.ended = true
	if reply != nil && len(w.outcomesIn(reply)) > 0 && codec.Outcome(reply.Body[0]).OK() {
		w.commit.epoch = reply.Epoch
	}
	if k := w.commit.check; k != nil {
		w.commit.check = nil
		k.settleOne(c)
	}
}

var errUncommitted = api.Errorf(api.CodeUnavailable, "the event is not saved yet, and only one of its shard's copies is known to have it, so one crash could lose it")

// flagUncommitted runs when a check has ended. It flags each answer whose update its primary has not committed, since
// a crash could undo what that answer counted. If no other primary has committed it either, the event is unknown.
func (k *Check) flagUncommitted() {
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		w := k.saveAfter.writeOf(query)
		if w == nil || !w.commit.isCounted {
			continue
		}
		if result := k.result.Result; w.commit.epoch == 0 && result.Status == api.Pending {
			result.Status, result.Err = api.Unknown, errUncommitted
		}
		for _, question := range query.Questions {
			if served := &k.result.Answers[question].Served; served.Role != "" && served.Epoch != w.commit.epoch {
				served.MayMissConcurrent = true
			}
		}
	}
}
