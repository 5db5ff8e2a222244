package eventloop

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

const adminPoll = 5 * time.Millisecond

// errNotPrimary reports a call that only a group's primary takes. Nothing was logged.
var errNotPrimary = errors.New("this node is not the primary")

// adminCall is a proposal that one goroutine waits for.
type adminCall chan wire.Reply

func (c adminCall) succeed(result []byte) { c <- wire.Reply{Body: bytes.Clone(result)} }
func (c adminCall) fail(reply wire.Reply) { c <- reply }

func (n *Node) call(ctx context.Context, group shardmap.ShardID, propose func(*replicaset.Host, adminCall) replicaset.Refusal) ([]byte, error) {
	c := make(adminCall, 1)
	n.step(func(h *replicaset.Host) {
		if refusal := propose(h, c); refusal != replicaset.Accepted {
			c.fail(n.server.RefusalReply(group, refusal))
		}
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.Done():
		return nil, n.Err()
	case reply := <-c:
		switch reply.Status {
		case wire.OK:
			return reply.Body, nil
		case wire.NotPrimary:
			return nil, errNotPrimary
		}
		return nil, errors.New(string(reply.Body))
	}
}

// ProposeCatalog logs a command in the catalog and returns its reply. After any
// error but errNotPrimary, the command may yet take effect.
func (n *Node) ProposeCatalog(ctx context.Context, command []byte) ([]byte, error) {
	if len(command) > wire.MaxMessageBytes {
		return nil, api.Errorf(api.CodeTooLarge, "the change takes %d bytes, and nodes can pass on %d", len(command), wire.MaxMessageBytes)
	}
	reply, err := n.call(ctx, shardmap.Catalog, func(h *replicaset.Host, c adminCall) replicaset.Refusal {
		return h.Propose(shardmap.Catalog, command, nil, c)
	})
	// The applier replies before it announces the map, and the caller relies on having the change.
	if v := n.readPath.View(shardmap.Catalog); err == nil && v != nil {
		n.announceCatalog(v.Machine)
	}
	return reply, err
}

// Rewind resets a stamp that was left in the future, on the shard's primary.
func (n *Node) Rewind(ctx context.Context, shard shardmap.ShardID) error {
	_, err := n.call(ctx, shard, func(h *replicaset.Host, c adminCall) replicaset.Refusal { return h.Rewind(shard, c) })
	return err
}

// Leads reports whether this node is the group's serving primary.
func (n *Node) Leads(group shardmap.ShardID) bool {
	v := n.readPath.View(group)
	return v != nil && systemClock{}.Mono() < v.LeaseUntil
}

// ConfirmedAgo returns how long ago a majority last confirmed that this node leads the group. Its copy has committed all that was
// acknowledged before then.
func (n *Node) ConfirmedAgo(group shardmap.ShardID) time.Duration {
	var confirmedAt replica.Instant
	if v := n.readPath.View(group); v != nil {
		confirmedAt = replica.LeaseStart(v.LeaseUntil)
	}
	return max(systemClock{}.Mono()-confirmedAt, 0)
}

// confirmLeads fails unless a majority confirms, after the call, that this node leads the shard. A lease alone may have been revoked.
func (n *Node) confirmLeads(ctx context.Context, shard shardmap.ShardID) error {
	var isConfirmed bool
	calledAt := systemClock{}.Mono()
	err := n.await(ctx, func(h *replicaset.Host) bool {
		h.RenewAfter(shard, calledAt)
		v := n.readPath.View(shard)
		isConfirmed = v != nil && replica.LeaseStart(v.LeaseUntil) > calledAt
		return isConfirmed || !n.Leads(shard)
	})
	if err == nil && !isConfirmed {
		return errNotPrimary
	}
	return err
}

// ConfirmsSchema reports whether this node can tell that no schema after a version is in force.
func (n *Node) ConfirmsSchema(version uint32) bool {
	return n.readPath.ConfirmsSchema(version, systemClock{}.Mono())
}

// Primary returns the node that this node's copy takes for the group's primary, or zero.
func (n *Node) Primary(group shardmap.ShardID) shardmap.NodeID {
	if v := n.readPath.View(group); v != nil {
		return v.Primary
	}
	return 0
}

// await polls the host until it is satisfied. Only rare calls use it.
func (n *Node) await(ctx context.Context, satisfied func(*replicaset.Host) bool) error {
	for {
		var done bool
		if !n.step(func(h *replicaset.Host) { done = satisfied(h) }) {
			return ErrClosed
		}
		if done {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		retry.Sleep(n.ctx, adminPoll)
	}
}

// TrustSurvivingClocks is as in replicaset.Host.
func (n *Node) TrustSurvivingClocks() { n.step((*replicaset.Host).TrustSurvivingClocks) }

// Recover makes this node's copy the whole of its group, in an epoch above the
// given one. Whatever the copy lacks is lost, and its windows become incomplete. fork is as in replicaset.Host.Recover.
func (n *Node) Recover(ctx context.Context, group shardmap.ShardID, aboveEpoch uint64, fork []byte) error {
	refusal := replicaset.NotPrimary
	n.step(func(h *replicaset.Host) { refusal = h.Recover(group, replica.Epoch(aboveEpoch), fork) })
	switch refusal {
	case replicaset.Accepted:
		n.log.Warn("an operator recovered a group from this copy alone", "group", group.String())
		return n.await(ctx, func(h *replicaset.Host) bool {
			c, _ := h.CopyStatus(group)
			return c.View != nil && (c.LeaseUntil != 0 || !c.Leads)
		})
	case replicaset.NotPrimary:
		return fmt.Errorf("this node has no copy of %v", group)
	}
	return errors.New(refusal.String())
}

// Backup streams a checkpoint that holds every write acknowledged before the call.
//
// While it waits for that checkpoint, it calls onProgress in each second in which the node writes some of one, until one fails.
func (n *Node) Backup(ctx context.Context, shard shardmap.ShardID, out io.Writer, onProgress func()) error {
	if err := n.awaitCheckpoint(ctx, shard, onProgress); err != nil {
		return err
	}
	return n.sendCheckpoint(shard, out, nil)
}

// awaitCheckpoint also waits until the checkpoint's data files hold nothing that those writes have erased.
func (n *Node) awaitCheckpoint(ctx context.Context, shard shardmap.ShardID, onProgress func()) error {
	v := n.readPath.View(shard)
	if v == nil {
		return errNotPrimary
	}
	if err := n.confirmLeads(ctx, shard); err != nil {
		return err
	}
	isPurged := v.Machine.Purge(now().WallMs)
	var (
		from    replicaset.CopyStatus
		askedAt time.Time
		lost    bool
	)
	isWritten := func(h *replicaset.Host) bool {
		c, held := h.CopyStatus(shard)
		if from.View == nil {
			from = c
		}
		lost = !held || c.Machine != v.Machine
		if lost || c.Checkpoint >= from.Commit {
			last, _ := h.Checkpoint(shard)
			return lost || isPurged(last)
		}
		if c.Applied >= from.Commit && time.Since(askedAt) > time.Second {
			askedAt = time.Now()
			h.RequestCheckpoint(shard)
		}
		return false
	}
	failures := n.checkpointFailures.Load()
	for {
		steps := n.checkpointSteps.Load()
		second, cancel := context.WithTimeout(ctx, time.Second)
		err := n.await(second, isWritten)
		cancel()
		if err == nil {
			break
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if n.checkpointSteps.Load() > steps && n.checkpointFailures.Load() == failures {
			onProgress()
		}
	}
	if lost {
		return errNotPrimary
	}
	return nil
}

// Digest hashes a copy's live contents. Copies at one position have one digest.
func (n *Node) Digest(_ context.Context, group shardmap.ShardID) (position, digest uint64, err error) {
	v := n.readPath.View(group)
	if v == nil {
		return 0, 0, fmt.Errorf("this node has no copy of %v", group)
	}
	index, digest, err := v.Machine.Digest()
	return uint64(index), digest, err
}

// handOverSettle lets successors finish the elections that need this node's vote,
// and clients hear of them, before it stops.
const handOverSettle = 150 * time.Millisecond

// Stay lets the node lead again after HandOver.
func (n *Node) Stay() { n.step((*replicaset.Host).Stay) }

// HandOver passes on every group that another copy can take, before a planned stop.
func (n *Node) HandOver(ctx context.Context) {
	n.step((*replicaset.Host).Leave)
	quietSince := time.Now()
	_ = n.await(ctx, func(h *replicaset.Host) bool { // the node stops either way
		if h.Counters().HandingOver > 0 {
			quietSince = time.Now()
		}
		return time.Since(quietSince) > handOverSettle
	})
}
