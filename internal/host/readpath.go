package host

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// View is a snapshot of a copy's state, for readers and writers. It never changes once published.
type View struct {
	replica.View
	Machine *store.Machine
	// Writes is why the copy would turn events away, if it would.
	Writes Refusal
	// Room is the shard's shortage of memory or disk, combined from its voters' nodes.
	Room
	// Successor is the node that a primary is handing over to.
	Successor shardmap.NodeID
	// StampAhead says that the stamp of the log, or of the state, is in the future.
	StampAhead bool
	// Rules are those that the shard has applied. They are refreshed only while they are older than the map's.
	Rules codec.Rules
	// SchemaVersion, of a serving primary, is the one that the shard has applied. It is refreshed in each epoch, and while it is
	// older than the map's.
	SchemaVersion uint32
	// LoggedSchema, of a serving primary, is the version that the shard will have when it applies the next write.
	LoggedSchema uint32
	// MayMissUntil, of a serving primary, is when it can rely on knowing every event that an earlier primary has counted.
	MayMissUntil replica.Instant
}

// ReadPath decides whether a copy may answer. It is safe for concurrent use, and has a lock of its own only for pending updates.
type ReadPath struct {
	views         []atomic.Pointer[View]
	refusingUntil []atomic.Int64 // a replica.Instant for each view
	pending       []pendingList  // by shard
	skew          atomic.Int64
	restoring     atomic.Bool
	schemaVersion atomic.Uint32 // the newest that the map or a shard has shown
	keptBudget    keptBudget
}

// NewReadPath returns the read path of a node that has no copies yet.
func NewReadPath(shards int) *ReadPath {
	rp := &ReadPath{views: make([]atomic.Pointer[View], shards+1), refusingUntil: make([]atomic.Int64, shards+1)}
	rp.pending = make([]pendingList, shards)
	rp.keptBudget.share = int64(maxKeptBytes / max(shards, 1))
	for i := range rp.pending {
		rp.pending[i].schemaVersion, rp.pending[i].kept.budget = &rp.schemaVersion, &rp.keptBudget
	}
	rp.skew.Store(inDoubt)
	return rp
}

// noteSchemaVersion is called only by the host.
func (rp *ReadPath) noteSchemaVersion(version uint32) {
	rp.schemaVersion.Store(max(version, rp.schemaVersion.Load()))
}

// slot numbers the shards, and then the catalog.
func (rp *ReadPath) slot(id shardmap.ShardID) (int, bool) {
	if id == shardmap.Catalog {
		return len(rp.views) - 1, true
	}
	return int(id), int(id) < len(rp.views)-1
}

// View returns nil if the node has no copy of the group.
func (rp *ReadPath) View(id shardmap.ShardID) *View {
	if slot, ok := rp.slot(id); ok {
		return rp.views[slot].Load()
	}
	return nil
}

// ConfirmsSchema reports whether the node holds the lease of a shard that has no schema after a version. A schema is in force only
// once every shard has it, so no later one is.
func (rp *ReadPath) ConfirmsSchema(version uint32, now replica.Instant) bool {
	for id := range shardmap.ShardID(len(rp.pending)) {
		if v := rp.View(id); v != nil && now < v.LeaseUntil && v.LoggedSchema <= version {
			return true
		}
	}
	return false
}

func (h *Host) publish(g *group) {
	v := View{View: g.copy.View(), Machine: g.machine, Successor: g.copy.Successor(), Rules: h.appliedRules(g)}
	v.StampAhead = g.id != shardmap.Catalog && max(g.copy.LastStamp(), g.copy.AppliedStamp()) > h.now.WallMs+futureStampMs
	v.Room = h.roomOf(g)
	v.SchemaVersion = h.appliedSchema(g, &v)
	v.LoggedSchema = v.SchemaVersion
	if v.Leads && g.schema.epoch == v.Epoch {
		v.LoggedSchema = max(v.LoggedSchema, g.schema.version)
	}
	v.MayMissUntil = h.mayMissUntil(g, &v)
	v.Writes = h.refusal(g, &v)
	if g.view != nil && v == *g.view {
		return
	}
	ledThisEpoch := g.view != nil && g.view.Leads && g.view.Epoch == v.Epoch
	if v.Leads && !ledThisEpoch {
		if g.copy.Invited() {
			h.counters.Handovers++
		} else {
			h.counters.Elections++
		}
		h.seekLease(g)
	}
	h.noteHandover(g, g.view, &v)
	published := v
	g.view = &published
	slot, _ := h.readPath.slot(g.id)
	h.readPath.views[slot].Store(g.view)
	h.out.Changed = append(h.out.Changed, g.id)
}

// Clock is the reader's clock. It has two methods, because the wall clock is needed before a read and the monotonic clock after
// it.
type Clock interface {
	WallMs() int64
	Mono() replica.Instant
}

// Next says what to do about a read.
type Next uint8

// What to do about a read.
const (
	// Reply sends the reply as it is.
	Reply Next = iota
	// Hold tries again when the view changes. The reply is for when it has waited too long.
	Hold
	// AskTicket calls Host.TicketFor, and then holds the read with that ticket.
	AskTicket
	// Large calls ReadPath.ReadLarge, where its time and memory delay no other read.
	Large
)

// SmallAnswerBytes is the longest answer that ReadPath.Read gives.
const SmallAnswerBytes = 64 << 10

// Read answers a query, if the copy may. The reply's body is appended to dst. An
// empty query only asks whether the copy is the serving primary.
func (rp *ReadPath) Read(dst []byte, r wire.Read, ticket replica.Ticket, clock Clock) (wire.Reply, Next) {
	return rp.read(dst, r, ticket, clock, false)
}

// ReadLarge is Read for an answer of any legal length. Its reply is final.
func (rp *ReadPath) ReadLarge(r wire.Read, ticket replica.Ticket, clock Clock) wire.Reply {
	reply, _ := rp.read(nil, r, ticket, clock, true)
	return reply
}

func (rp *ReadPath) read(dst []byte, r wire.Read, ticket replica.Ticket, clock Clock, large bool) (wire.Reply, Next) {
	reply := wire.Reply{Tag: r.Tag, Status: wire.NotPrimary}
	refuse := func(status wire.Status, why string, next Next) (wire.Reply, Next) {
		reply.Status, reply.Body = status, append(dst, why...)
		return reply, next
	}
	// FreshAsOf and Confirmed describe what was applied when the view was published, so the view must be loaded before the state
	// is read.
	v := rp.View(r.Shard)
	if v == nil || v.Machine.Shard == nil {
		return reply, Reply
	}
	reply.Primary, reply.Epoch = v.Primary, uint64(v.Epoch)
	interim := false
	switch {
	case r.Mode == wire.Secondary && v.Leads:
		return refuse(wire.TooStale, "this copy is the primary", Reply)
	case v.LeaseUntil != 0:
		reply.Role = wire.RolePrimary
	case r.Mode == wire.Secondary && v.FreshAsOf != 0:
		reply.Role = wire.RoleSecondary
	case r.Mode == wire.Secondary:
		return refuse(wire.TooStale, "this copy has not caught up", Reply)
	case ticket != 0 && v.Confirmed >= ticket:
		reply.Role = wire.RoleQuorum
	case v.InterimUntil != 0 && len(r.Query) > 0 && r.Mode != wire.PrimaryOnly:
		reply.Role, interim = wire.RoleQuorum, true
	case v.Leads || v.Standing && r.Mode != wire.Quorum:
		return refuse(wire.Unavailable, "the shard's new primary is not serving yet", Hold)
	case r.Mode != wire.Quorum || !v.CanExchange || len(r.Query) == 0:
		return reply, Reply
	case ticket == 0:
		return reply, AskTicket
	default:
		return refuse(wire.Unavailable, "neither the primary nor a majority of copies can be reached", Hold)
	}

	now, streamsReached := Time{WallMs: clock.WallMs()}, v.Machine.Shard.StreamsReached()
	var (
		pending pendingUse
		err     error
	)
	reply.Body = dst
	if len(r.Query) > 0 {
		reply.Body, reply.Position, pending, err = rp.readShard(dst, r.Shard, v, r.Query, clock, now.WallMs, large)
	}
	// The process may have been paused at any point so far, so time is checked last.
	now.Mono = clock.Mono()
	after := rp.View(r.Shard)
	switch staleness := now.Mono - v.FreshAsOf; {
	case reply.Role == wire.RolePrimary && (after == nil || after.Epoch != v.Epoch || now.Mono >= after.LeaseUntil):
		return refuse(wire.Unavailable, "the primary's lease has run out", Hold)
	case interim && now.Mono >= v.InterimUntil:
		return refuse(wire.Unavailable, "the shard's new primary is not serving yet", Hold)
	case reply.Role == wire.RoleSecondary && staleness > replica.MaxStaleness:
		return refuse(wire.TooStale, "this copy is more than 2 s behind", Reply)
	case !rp.clockAgrees(now):
		return refuse(wire.Unavailable, ClockInDoubt.String(), Reply)
	case v.StampAhead:
		return refuse(wire.Unavailable, StampAhead.String(), Reply)
	case rp.restoring.Load():
		return refuse(wire.Unavailable, Restoring.String(), Reply)
	case errors.Is(err, engine.ErrWrongSchema):
		return refuse(wire.WrongSchema, err.Error(), Reply)
	case err != nil && errors.As(err, new(engine.NeedsRoom)):
		return refuse(wire.Overloaded, "the answer is large", Large)
	case errors.Is(err, engine.ErrInvalid):
		return refuse(wire.Invalid, err.Error(), Reply)
	case err != nil:
		return refuse(wire.Unavailable, err.Error(), Reply)
	case reply.Role == wire.RoleSecondary:
		// Rounded up, with the allowance for a slow clock.
		reply.StalenessMs = uint32(min((staleness+staleness/9)/time.Millisecond+1, 2000))
	}
	if streamsReached != 0 {
		reply.StreamLagMs = uint64(max(now.WallMs-streamsReached, 1))
	}
	reply.Status, reply.RefusingWrites = wire.OK, rp.refusesWrites(r.Shard, v, now.Mono)
	reply.MayMissConcurrent = pending.counts && (reply.Role != wire.RolePrimary || now.Mono < v.MayMissUntil || pending.mayLoseOwn)
	return reply, Reply
}

// TicketFor requests the tail exchange that a newly arrived quorum read must wait for. The ticket is zero if the copy is gone.
func (h *Host) TicketFor(id shardmap.ShardID) replica.Ticket {
	g := h.group(id)
	if g == nil {
		return 0
	}
	h.touch(g)
	h.tickSoon()
	return g.copy.AskQuorum()
}
