package host

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/bloom"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A new primary has the whole log, but not the events that checks have counted and the log lacks. A primary that hands
// a shard over sends those to its successor. Any other new primary has to wait for their senders to try again, and its
// answers meanwhile say that they may miss concurrent attempts.

const (
	// MayMissFor is how long a new primary that got no transfer sets MayMissConcurrent. A sender that is paused, cut off or backing
	// off may take that long to bring its event, or to mark it as missing.
	MayMissFor = KeptFor
	// maxMayMissForV3 is the most that a node which doesn't know RulesV4 accepts in a transfer.
	maxMayMissForV3 = 33 * time.Second
	// maxTransferBytes bounds the updates of a transfer. The successor treats any older ones as dropped.
	maxTransferBytes = 1 << 20
)

// PendingTransfer is what the primary of an epoch knew of a shard's pending events, once it had stopped answering.
type PendingTransfer struct {
	Group shardmap.ShardID
	Epoch replica.Epoch
	// MayMissFor is how much longer its own answers would have said that they may miss concurrent attempts.
	MayMissFor time.Duration

	updates []transferredUpdate // oldest first
	dropped [2]bloom.Filter
	// marks are those that the dropped events will need if they stay unsaved. They are sent only once every node has RulesV4.
	marks []codec.Missing
}

type transferredUpdate struct {
	pendingUpdate
	keepFor time.Duration
}

// pendingSuccession tracks the transfers that a group must send or has received, and how long its answers may miss attempts.
type pendingSuccession struct {
	// owedTo is the successor that has yet to be sent the transfer of owedEpoch.
	owedTo    shardmap.NodeID
	owedEpoch replica.Epoch
	// servedEpoch is the last in which this copy has served as primary, or has handed over. Its answers may miss attempts until mayMissUntil.
	servedEpoch  replica.Epoch
	mayMissUntil replica.Instant
	// inheritedEpoch is that of the newest transfer received, whose sender may have missed attempts until inheritedDoubt.
	inheritedEpoch replica.Epoch
	inheritedDoubt replica.Instant
}

// mayMissUntil returns the View's MayMissUntil.
func (h *Host) mayMissUntil(g *group, v *View) replica.Instant {
	if v.LeaseUntil == 0 || g.id == shardmap.Catalog {
		return 0
	}
	s := &g.succession
	if s.servedEpoch != v.Epoch && v.SchemaVersion == 0 { // no earlier primary can have answered
		s.servedEpoch, s.mayMissUntil = v.Epoch, 0
	}
	return s.doubtIn(v.Epoch, h.now.Mono)
}

// doubtIn returns until when this copy, as the primary of an epoch, may not know of events that earlier primaries have counted.
func (s *pendingSuccession) doubtIn(epoch replica.Epoch, now replica.Instant) replica.Instant {
	if s.servedEpoch != epoch {
		s.servedEpoch, s.mayMissUntil = epoch, now+MayMissFor
	}
	if s.inheritedEpoch+1 == epoch {
		s.mayMissUntil = min(s.mayMissUntil, s.inheritedDoubt)
	}
	return s.mayMissUntil
}

// noteHandover schedules a transfer, if the change of view shows that this primary has just handed over. One that has not
// served yet passes on what it has inherited.
func (h *Host) noteHandover(g *group, before, after *View) {
	handedOver := before != nil && before.Leads && !after.Leads && before.Epoch == after.Epoch && after.Primary != 0
	if handedOver && g.id != shardmap.Catalog && h.shards.Rules >= codec.RulesV3 {
		g.succession.doubtIn(after.Epoch, h.now.Mono)
		g.succession.owedTo, g.succession.owedEpoch = after.Primary, after.Epoch
	}
}

// sendTransfer runs after the view without a lease is published, so no later answer of this epoch adds to the list.
func (h *Host) sendTransfer(g *group) {
	s := &g.succession
	if s.owedTo == 0 {
		return
	}
	p := &h.readPath.pending[g.id]
	if !p.mu.TryLock() {
		h.tickSoon()
		return
	}
	defer p.unlock()
	p.refresh(h.now.Mono, g.view)
	t := p.transfer(h.now.Mono)
	t.Group, t.Epoch, t.MayMissFor = g.id, s.owedEpoch, max(s.mayMissUntil-h.now.Mono, 0)
	if h.shards.Rules < codec.RulesV4 {
		t.MayMissFor = min(t.MayMissFor, maxMayMissForV3)
		t.marks = nil
	}
	h.frameTo(h.peer(s.owedTo)).Pending = t
	s.owedTo = 0
}

// transfer returns the kept updates for a successor. It includes the counted updates of unfinished entries, since any entry that
// is not yet proposed will be refused.
func (p *pendingList) transfer(now replica.Instant) *PendingTransfer {
	for _, e := range p.entries {
		for i, u := range e.updates {
			if u.counted {
				p.kept.add(e.hashes[i], u.pendingUpdate, now+KeptFor)
			}
		}
	}
	t, bytes := &PendingTransfer{marks: p.kept.droppedMarks()}, 0
	var cutOff codec.Missing
	for i, filter := range p.kept.dropped {
		t.dropped[i].Merge(filter)
	}
	for _, u := range slices.Backward(p.kept.queue) {
		bytes += len(u.key) + len(u.body)
		switch {
		case u.isGone():
		case bytes > maxTransferBytes:
			t.dropped[0].Add(u.id.entity)
			if u.savesAfter {
				cutOff.List(u.missingUpdate())
			}
			if cutOff.IsFull() {
				t.marks, cutOff = append(t.marks, cutOff), codec.Missing{}
			}
		default:
			t.updates = append(t.updates, transferredUpdate{u.pendingUpdate, max(u.forgetAt-now, markingTime)})
		}
	}
	if !cutOff.IsEmpty() {
		t.marks = append(t.marks, cutOff)
	}
	slices.SortFunc(t.updates, func(a, b transferredUpdate) int { return cmp.Compare(a.arrival, b.arrival) })
	return t
}

func (h *Host) receiveTransfer(t *PendingTransfer) {
	g := h.group(t.Group)
	if g == nil || g.id == shardmap.Catalog || t.Epoch <= g.succession.inheritedEpoch {
		return
	}
	h.readPath.pending[g.id].inbox.addTransfer(t)
	g.succession.inheritedEpoch, g.succession.inheritedDoubt = t.Epoch, h.now.Mono+t.MayMissFor
	h.touch(g)
}

// NoteRefusedRetry is called when the node refuses the retry of a check's event, which comes without the check's query. A new
// primary counts that event from now on: an earlier primary may have counted it, and this retry is the only evidence.
// One that is out of time is left to its sender, since it may have been so from the start.
func (rp *ReadPath) NoteRefusedRetry(id shardmap.ShardID, command []byte, now replica.Instant, wallMs int64) {
	var batch codec.Batch
	if v := rp.View(id); v == nil || now >= v.MayMissUntil || !batch.Open(slices.Clone(command)) || batch.Kind != codec.KindLive {
		return
	}
	t := new(PendingTransfer)
	for range batch.Count {
		if key, body, time := batch.Next(); key != nil && !engine.MayBeOutOfTime(time, wallMs) {
			t.updates = append(t.updates, transferredUpdate{pendingUpdate{key: key, body: body, time: time, version: batch.Version, savesAfter: true}, KeptFor})
		}
	}
	rp.pending[id].inbox.addTransfer(t)
}

func (p *pendingList) inherit(now replica.Instant, t *PendingTransfer, shardVersion uint32) {
	// A predecessor counted its updates before any that this node has. Refused retries have no epoch, and arrive now.
	fromPredecessor := t.Epoch != 0
	if fromPredecessor {
		p.dropBusy()
	}
	for _, u := range t.updates {
		if !fromPredecessor && p.keepsReadableEncoding(hashKey(u.key), &u.pendingUpdate, shardVersion) {
			continue
		}
		update := p.arrive(u.pendingUpdate)
		if fromPredecessor {
			update.arrival += math.MinInt64
		}
		p.kept.add(hashKey(u.key), update, now+u.keepFor)
		if o := p.busy[string(u.key)]; o != nil {
			o.AddKept(u.version, u.time, u.body, u.savesAfter)
		}
	}
	p.kept.inheritMarks(t.marks, now+KeptFor)
	// The two nodes rotate their filters at different times, so both count as new.
	for _, filter := range t.dropped {
		p.kept.dropped[0].Merge(filter)
	}
}

// needsMark is a bit above a transferred update's schema version. Nodes that don't know RulesV4 neither set nor read it, so only
// their senders mark the events that such a node has passed on.
const needsMark = 1 << 32

func (t *PendingTransfer) append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(t.Group), uint64(t.Epoch), uint64(t.MayMissFor), uint64(len(t.updates)))
	for _, u := range t.updates {
		version := uint64(u.version)
		if u.savesAfter {
			version |= needsMark
		}
		dst = varint.Append(dst, version, uint64(u.time), uint64(u.keepFor))
		dst = codec.AppendBytes(codec.AppendBytes(dst, u.key), u.body)
	}
	return codec.AppendBytes(codec.AppendBytes(dst, t.dropped[0]), t.dropped[1])
}

func readPendingTransfer(r *varint.Reader) *PendingTransfer {
	t := &PendingTransfer{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint()), MayMissFor: time.Duration(r.AtMost(uint64(MayMissFor)))}
	for range r.Count() {
		var u transferredUpdate
		version := r.Uvarint()
		u.version, u.savesAfter = uint32(version), version&needsMark != 0
		u.time = int64(r.Uvarint())
		u.keepFor = min(time.Duration(r.Uvarint()), KeptFor)
		u.key, u.body = r.Bytes(), r.Bytes()
		if len(u.key) == 0 || len(u.body) < codec.IDBytes {
			r.Fail()
			return t
		}
		t.updates = append(t.updates, u)
	}
	for i := range t.dropped {
		t.dropped[i] = r.Bytes()
		if !t.dropped[i].Valid() {
			r.Fail()
		}
	}
	return t
}

func (t *PendingTransfer) appendMarks(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(t.marks)))
	for _, missing := range t.marks {
		dst = codec.AppendBytes(dst, missing.Command())
	}
	return dst
}

func (t *PendingTransfer) readMarks(r *varint.Reader) {
	for range r.Count() {
		control, err := codec.ParseControl(r.Bytes())
		if err != nil || control.Kind != codec.KindMarkMissing {
			r.Fail()
			return
		}
		t.marks = append(t.marks, control.Missing)
	}
}
