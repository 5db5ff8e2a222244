package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/refcount"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Refusal is why a write was not logged.
type Refusal uint8

// The refusals up to TooFewCopies hold for every command. The others hold only
// for events, so that an erasure or a restore still gets through.
const (
	Accepted Refusal = iota
	NotPrimary
	ClockInDoubt
	StampAhead
	DiskBehind
	DiskExhausted
	OldRules
	OldSchema
	NewSchema
	RestoreTooLarge // only of a restore's pages
	NoRegionLease
	Sealed
	HistoryInDoubt
	TooFewCopies
	Restoring
	MemoryShort // only of imports, and of the updates that package pressure picks
	MemoryFull
	DiskFull
	SuccessorsLag // only of the updates that a Lag concerns
)

var refusals = [...]struct {
	status wire.Status
	label  string
	text   string
}{
	Accepted:        {wire.OK, "accepted", ""},
	NotPrimary:      {wire.NotPrimary, "not_primary", ""},
	ClockInDoubt:    {wire.Unavailable, "clock", "this node's clock is more than a second from its peers', or has not been compared with them yet"},
	StampAhead:      {wire.Unavailable, "stamp_ahead", "the shard's time is in the future, since all clocks were wrong together; see `lately recover`"},
	DiskBehind:      {wire.Overloaded, "disk_behind", "the primary's disk is not keeping up"},
	DiskExhausted:   {wire.Overloaded, "disk_full", "a disk that the shard needs is full, and its reserve is used up"},
	OldRules:        {wire.Unavailable, "old_rules", "the shard takes this command once every node has been upgraded; see `lately status`"},
	OldSchema:       {wire.WrongSchema, "old_schema", "the shard has yet to apply the schema that the events were encoded with"},
	NewSchema:       {wire.WrongSchema, "new_schema", "the shard has a newer schema than the one that the events were encoded with"},
	RestoreTooLarge: {wire.Overloaded, "memory_full", "the data doesn't fit into a node's memory budget; restart the nodes with more --memory, and run the command again, or promote a standby --without-archive"},
	HistoryInDoubt:  {wire.Unavailable, "history", "this node's disk lacks acknowledged writes; see its log"},
	NoRegionLease:   {wire.Unavailable, "region_lease", "this region's lease has run out, so its standby may have been promoted; see `lately status`"},
	Sealed:          {wire.Unavailable, "sealed", "this region is sealed, since its standby is taking over; see `lately status`"},
	TooFewCopies:    {wire.Unavailable, "too_few_copies", "the shard was recovered from one copy, and takes writes once it has a second"},
	Restoring:       {wire.Unavailable, "restoring", "a backup is being restored"},
	MemoryShort:     {wire.Overloaded, "memory_short", "a node that holds this shard is near its memory budget, and keeps the rest for known entities"},
	MemoryFull:      {wire.Overloaded, "memory_full", "a node that holds this shard has reached its memory budget"},
	DiskFull:        {wire.Overloaded, "disk_full", "the disks that hold this shard are full"},
	SuccessorsLag:   {wire.Overloaded, "secondaries_behind", "the shard's secondaries can't apply its updates this fast"},
}

func (r Refusal) String() string { return refusals[r].text }

// Label names the refusal in metrics.
func (r Refusal) Label() string { return refusals[r].label }

// Status is how the refusal goes over the wire.
func (r Refusal) Status() wire.Status { return refusals[r].status }

// OnlyEvents reports whether commands other than events may still be proposed.
func (r Refusal) OnlyEvents() bool { return r > TooFewCopies }

func (r Refusal) refusesEverything() bool { return r > NotPrimary && !r.OnlyEvents() }

// Lasting reports whether the refusal is likely to outlast a caller's timeout.
func (r Refusal) Lasting() bool { return r >= TooFewCopies || r == DiskExhausted }

func (h *Host) refusal(g *group, v *View) Refusal {
	if !v.Leads || v.RedirectsWrites() {
		return NotPrimary
	}
	if g.id != shardmap.Catalog && h.isSealed(g, v) {
		return Sealed
	}
	return h.refusalAsPrimary(g, v)
}

func (h *Host) refusalAsPrimary(g *group, v *View) Refusal {
	voters := g.copy.Voters()
	switch {
	case !h.readPath.clockAgrees(h.now):
		return ClockInDoubt
	case v.StampAhead:
		return StampAhead
	case g.id != shardmap.Catalog && (h.store.Space().Exhausted || g.copy.AwaitsRoom()):
		return DiskExhausted
	case g.id != shardmap.Catalog && g.copy.Ballot().Epoch.TooFewVoters(len(voters), len(h.shards.Group(g.id).Want)):
		return TooFewCopies
	case h.diskBacklogged():
		return DiskBehind
	case g.id == shardmap.Catalog:
		return Accepted
	case h.shards.Restoring:
		return Restoring
	case v.Memory == pressure.Full:
		return MemoryFull
	case v.DiskFull:
		return DiskFull
	}
	return Accepted
}

// Propose logs one entry, whose data the host keeps, retaining its buffer if it has one. Unless it is refused, the token comes back once: in a task, or abandoned. It
// doesn't enforce the refusals that hold only for events, so the caller must check View.RefusalOf first.
//
// A check may have called an admitted event pending, so neither a handover that began in this step nor a disk that has fallen
// behind since the admission keeps a shard's entry out of the log.
func (h *Host) Propose(id shardmap.ShardID, data []byte, buffer *refcount.Buffer, token any) Refusal {
	g := h.group(id)
	if g == nil {
		return NotPrimary
	}
	r := Accepted
	if !h.staysSteady(g) || h.refusalAsPrimary(g, g.view) != Accepted {
		h.touch(g)
		h.publish(g)
		r = h.refusalAsPrimary(g, g.view)
	}
	if !g.view.Leads {
		return NotPrimary
	}
	if r.refusesEverything() && (r != DiskBehind || id == shardmap.Catalog) {
		return r
	}
	if id != shardmap.Catalog && !h.store.Fits(replica.Entry{Data: data}) {
		return DiskExhausted
	}
	h.logRules(g)
	g.tail.wroteIn = g.view.Epoch
	return h.propose(g, replica.Entry{Data: data, Buffer: buffer}, token, false)
}

func (h *Host) propose(g *group, e replica.Entry, token any, rewind bool) Refusal {
	at, ok := g.copy.Propose(e.Data, e.Buffer, rewind)
	if !ok {
		return NotPrimary
	}
	if token != nil {
		g.proposals = append(g.proposals, proposal{at, token})
	}
	h.moveOn(g)
	return Accepted
}

// Rewind sets a shard's stamp back to the clock, and marks its windows incomplete.
func (h *Host) Rewind(id shardmap.ShardID, token any) Refusal {
	g := h.group(id)
	switch {
	case g == nil || id == shardmap.Catalog:
		return NotPrimary
	case !h.readPath.clockAgrees(h.now):
		return ClockInDoubt
	}
	return h.propose(g, replica.Entry{Data: codec.AppendCommand(nil, codec.Rewind())}, token, true)
}

// idleTick is how often an idle shard logs the time, so that its data can expire.
const idleTick = 10 * time.Second

// logHousekeeping has each primary log what no client sends: new rules, a new schema, and the time.
func (h *Host) logHousekeeping() {
	period := idleTick.Milliseconds()
	for _, g := range h.groups {
		if g.id != shardmap.Catalog && g.view != nil && g.view.LeaseUntil != 0 && h.readPath.clockAgrees(h.now) {
			h.logRules(g)
			h.logSchema(g)
			h.logSchemaInForce(g)
			h.logShedding(g)
			h.logSeal(g)
			// All shards tick in the same step, and so share one fsync.
			if g.copy.LastStamp()/period < h.now.WallMs/period-1 {
				h.propose(g, replica.Entry{}, nil, false)
			}
		}
	}
}

// closeAdmission publishes a view that refuses some or all new writes, and makes this step's round take every write that was
// admitted under an earlier view. Whatever the host logs or decides in Flush then comes after those writes.
func (h *Host) closeAdmission(g *group) {
	h.publish(g)
	h.touch(g)
	h.round.forced = true
}
