package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A client doesn't know whether it shares a machine or a zone with a primary. So beside each query that brings an update, it sends the
// update to one of the shard's secondaries, in another zone if there is one. If the client and the primary both die, that copy has it saved.

// deposit is the read that does so. It moves on to the other secondary as any read of a secondary does.
type deposit struct {
	read
	check *Check
	write *write
	query codec.Query
	// metNoCopy says that a node which the map takes for a secondary has no copy.
	metNoCopy bool
}

// depositState is a write's part in that.
type depositState struct {
	// underWay is the last deposit that was sent, until it ends.
	underWay *deposit
	// holder, if not 0, has taken the update while heldIn was the newest epoch that it knew.
	holder shardmap.NodeID
	heldIn uint64
}

func (o *op) isDeposit() bool {
	r, isRead := o.self.(*read)
	return isRead && r.policy == depositing
}

// takesDeposits reports whether a shard has secondaries that can.
func (c *Client) takesDeposits(shard shardmap.ShardID) bool {
	return c.view.Rules >= codec.RulesV6 && len(c.view.Shards[shard].Want) > 1
}

// needsSecondHolder reports whether an update of a shard is pending only with a deposit or a commit. A client that has heard of a newer
// map must assume that it has the rules under which primaries rely on deposits. Nodes announce a new node, but not its copies, so
// a shard's only copy may have a secondary by now.
func (c *Client) needsSecondHolder(shard shardmap.ShardID) bool {
	return c.takesDeposits(shard) || c.sender.announcedMap > c.view.Version || c.view.Rules > codec.RulesV5 && c.mayHaveGrown(shard)
}

func (c *Client) mayHaveGrown(shard shardmap.ShardID) bool {
	return slices.ContainsFunc(c.view.Nodes, func(n shardmap.Node) bool {
		return !n.IsGivenUp() && !slices.Contains(c.view.Shards[shard].Want, n.ID)
	})
}

// hasMovedTo reports whether the client's map is too old to have a shard's copy on a node that others have named as its primary.
func (c *Client) hasMovedTo(shard shardmap.ShardID, id shardmap.NodeID) bool {
	group := &c.view.Shards[shard]
	return !slices.Contains(group.Want, id) && !slices.Contains(group.Have, id)
}

// secondariesAreDown reports whether the client can dial none of those in its map. They may have been replaced since.
func (c *Client) secondariesAreDown(shard shardmap.ShardID) bool {
	for id := range c.secondaries(shard, 0) {
		if n := c.node(id); n != nil && n.down == nil {
			return false
		}
	}
	return true
}

// sendDeposits follows the check's queries, whose packets the deposits may share. A check for one node makes its deposits only once
// that node has answered as the primary.
func (k *Check) sendDeposits(c *Client) {
	for i := range k.reads {
		if w := k.reads[i].event; w != nil && w.conn != nil && w.deposit.holder == 0 && k.Only == 0 {
			k.sendDeposit(c, w)
		}
	}
}

// sendDeposit does nothing if one is under way.
func (k *Check) sendDeposit(c *Client, w *write) {
	if w.deposit.underWay != nil || w.done || !k.waiting() || !c.takesDeposits(w.shard) {
		return
	}
	var d *deposit
	if k.deposits < len(k.inlineDeposits) {
		d = &k.inlineDeposits[k.deposits]
	} else {
		d = new(deposit)
	}
	k.deposits++
	d.check, d.write, d.query = k, w, codec.Query{Shard: int(w.shard), Data: w.eventQuery}
	d.init(d, &k.call, &d.query, depositing)
	d.only, d.metNoCopy, w.deposit = 0, false, depositState{underWay: d}
	c.tryNextCopy(&d.op)
}

func (d *deposit) send(c *Client, n *node) {
	encoded := wire.Op{Shard: d.shard, Asks: true, Mode: wire.Secondary, Query: d.query.Data, Deposits: true, Salt: d.write.salt}
	d.write.possibleDeposits++
	c.send(c.connTo(n, readOp), &d.read, nil, &encoded)
}

func (d *deposit) answered(c *Client, _ *read, reply *wire.Reply, from *node) {
	c.retire(&d.op)
	if reply.Status != wire.OK {
		d.end(c, depositState{})
		return
	}
	d.end(c, depositState{holder: from.id, heldIn: reply.Epoch})
}

func (d *deposit) refused(c *Client, _ *read, _ *api.Error) { d.end(c, depositState{}) }

// end leaves a check that still needs a second holder to wait for the commit.
func (d *deposit) end(c *Client, result depositState) {
	w := d.write
	if w.deposit.underWay != d {
		return
	}
	switch w.deposit = result; {
	case w.needsNoWait():
		w.releaseCheck(c)
	case w.commit.check != nil && result.holder == c.Primary(w.shard): // the holder has been elected meanwhile
		d.check.sendDeposit(c, w)
	case w.commit.check != nil && (d.metNoCopy || c.secondariesAreDown(w.shard)): // not after every refusal, which would feed an overload
		w.hurryAcks(c)
	}
}

// needsNoWait reports whether a check may end, as far as this update goes. An answer that is flagged in any case waits only for a
// deposit that is under way, since an election may have left it little time.
func (w *write) needsNoWait() bool {
	return w.isDeposited() || (w.commit.isOptional || w.commit.isColocated && w.commit.ended) && w.deposit.underWay == nil
}

// isDeposited reports whether a secondary's deposit would make up for the loss of the primary that has counted the update. A holder that
// knew of a later epoch may have told that epoch's primary already that it holds nothing.
func (w *write) isDeposited() bool {
	d, counted := &w.deposit, &w.commit
	return d.holder != 0 && !counted.isColocated && d.holder != counted.primary && d.heldIn <= counted.countedIn
}

// noteReply takes the reply to any of its attempts.
func (d *deposit) noteReply(c *Client, reply *wire.Reply, from *node, took time.Duration) {
	from.deposits.measure(c.now, took)
	if !d.wanted() {
		return
	}
	if d.write.commit.reachedSecondary = true; reply.Status != wire.OK {
		d.write.possibleDeposits--
		d.metNoCopy = d.metNoCopy || reply.Status == wire.TooStale && reply.Role != wire.RoleSecondary
	}
}

// depositTrip is how long a node has lately taken for a deposit.
type depositTrip struct {
	took       time.Duration
	measuredAt flow.Instant
}

// estimate fades, so that a node which was once slow gets another try.
func (t *depositTrip) estimate(now flow.Instant) time.Duration {
	const halfLife = 10 * time.Second
	return t.took >> uint64((now-t.measuredAt)/halfLife)
}

func (t *depositTrip) measure(now flow.Instant, sample time.Duration) {
	t.took, t.measuredAt = (3*t.estimate(now)+sample)/4, now
}

// chooseHolder returns the usable secondary that is likely to reply first, or nil. It gives up a little time to spare a dial or a packet.
func (c *Client) chooseHolder(o *op, lenient bool) (best *node) {
	const forDial, forPacket = 3 * time.Millisecond, time.Millisecond
	least, distance := flow.Never, c.farthestHolder(o.shard)
	for id := range c.secondaries(o.shard, 0) {
		if c.distanceToPrimary(id, o.shard) < distance {
			continue
		}
		n := c.usable(o, id, lenient)
		if n == nil {
			continue
		}
		wait := max(n.deposits.estimate(c.now), n.silence(c.now), c.now-cmp.Or(n.owedSince, c.now))
		if conn := n.conns[readOp]; conn == nil || !conn.connected {
			wait += forDial
		} else if conn.frames.Len() == 0 {
			wait += forPacket
		}
		if wait < least {
			best, least = n, wait
		}
	}
	return best
}

// distance says which failures spare one node when they take another.
type distance uint8

const (
	sameMachine distance = iota
	otherMachine
	otherZone
)

func (c *Client) distanceToPrimary(id shardmap.NodeID, shard shardmap.ShardID) distance {
	secondary, _ := c.view.Node(id)
	switch primary, _ := c.view.Node(c.Primary(shard)); {
	case secondary.Zone != primary.Zone:
		return otherZone
	case secondary.Machine != primary.Machine:
		return otherMachine
	}
	return sameMachine
}

// farthestHolder returns the greatest distance between a primary and a secondary that isn't known to be down.
func (c *Client) farthestHolder(shard shardmap.ShardID) (farthest distance) {
	for id := range c.secondaries(shard, 0) {
		if n := c.node(id); n != nil && n.down == nil && !n.isReported() {
			farthest = max(farthest, c.distanceToPrimary(id, shard))
		}
	}
	return farthest
}

// mayBeSaved reports whether an earlier try, a deposit or a hint may have saved the write's updates.
func (w *write) mayBeSaved() bool { return w.inDoubt || w.possibleDeposits > 0 || w.wasAsked }
