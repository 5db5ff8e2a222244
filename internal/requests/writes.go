package requests

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// writeQueue shares a flow.Gatherer between the workers that admit writes, propose them and acknowledge them.
type writeQueue struct {
	// roundMoved says that a write has brought the next round forward since the host's last step.
	roundMoved atomic.Bool
	// checkEvents holds the bits of what Gatherer.CheckEvents gave then.
	checkEvents atomic.Uint64
	// delaysLive holds what Gatherer.DelaysLive gave then.
	delaysLive atomic.Bool
	tardy      flow.TardyAnswers
	// lagsUntil is a round after applying was last behind, or an answer tardy.
	lagsUntil atomic.Int64
	// shortUntil is when the node next takes the writes that yield.
	shortUntil flow.Deadline
	// heldAnswerBytes is the size of the answers that wait for their writes.
	heldAnswerBytes atomic.Int64

	mu       adaptive.Mutex
	gatherer *flow.Gatherer[pendingWrite]
	// reported is what the host last heard to be waiting.
	reported flow.Waiting
	// The gatherer has refused live writes since refusingSince. A refusal after refusingUntil starts that anew.
	refusingSince, refusingUntil flow.Instant

	// round belongs to the host's lock. Between steps, it has the entries that wait for a handover to end.
	round []*flow.Entry[pendingWrite]
}

// pendingWrite is what it takes to acknowledge an admitted write.
type pendingWrite struct {
	session    *Session
	tag        uint64
	outcomes   int
	hasUpdates bool // or else its one outcome is of a command such as a stream's heartbeat
	// apart marks the event of a check that has come without its query.
	apart bool
	// yields is as in wire.Op.
	yields bool
	// unawaited marks the event of a check, if no caller is blocked on it.
	unawaited bool
	// deadline is how long the acknowledgement may wait to share a packet, and sessionAsks says that answers go its way.
	deadline    flow.Instant
	sessionAsks bool
	admittedAt  flow.Instant
	admittedIn  replica.Epoch
	// A check that saves first has its query, or if that excludes the event, the answer that it got before the write was admitted.
	query  []byte
	answer *heldAnswer
	// pushedBack, if set, marks the updates of the client's command that were left out, for want of memory or as hot.
	pushedBack    []bool
	shortOfMemory bool
}

// HeldAnswerBytes returns the size of the answers that wait for their checks' events to commit.
func (s *Server) HeldAnswerBytes() int { return int(s.writes.heldAnswerBytes.Load()) }

// vet finds the faults of a command that don't depend on the shard's data.
func (s *Server) vet(rights wire.Rights, shard shardmap.ShardID, command []byte) (status wire.Status, why string) {
	kind := codec.KindOf(command)
	if int(shard) >= len(s.config.Map.Shards) {
		return wire.Invalid, noSuchShard
	}
	allowing := rights & sendersOf[kind]
	if allowing == 0 && !rights.Has(wire.RightAdmin) {
		return wire.Forbidden, lacksRight
	}
	if err := codec.Validate(command); err != nil {
		return wire.Invalid, err.Error()
	}
	switch {
	case sendersOf[kind] == 0:
		return wire.Invalid, "only the cluster itself sends this command"
	case allowing == wire.RightExtend:
		return s.vetForExtend(shard, command)
	case kind.Restores():
		m := s.shards.Load()
		if !m.Restoring {
			return wire.Invalid, "a backup can only be restored into a cluster that was created for it"
		}
		// A command that knows of leases records its takeover first. It tries again if this node's map is behind.
		if codec.StopsFollowing(command) && m.Grants.Begun && !m.Takeover.Unfinished {
			return wire.Unavailable, "the first region may hold a lease, for which an earlier release's lately promote doesn't wait; use the nodes' release"
		}
	}
	return wire.OK, ""
}

// admit puts a valid command into the next round, or else returns its reply without a tag.
func (s *Server) admit(op *operation, command []byte, answer *heldAnswer) *wire.Reply {
	now, from := op.now, op.session
	kind, view := codec.KindOf(command), s.readPath.View(op.Shard)
	if refusal := refusalOf(view, command); refusal != replicaset.Accepted {
		return new(s.RefusalReply(op.Shard, refusal))
	}
	if op.pastRegionLease || !s.readPath.HasRegionLease(now, s.config.Clock) {
		return new(s.RefusalReply(op.Shard, replicaset.NoRegionLease))
	}
	if kind.HasUpdates() && s.readPath.IsHeldForHistory() {
		return new(s.RefusalReply(op.Shard, replicaset.HistoryInDoubt))
	}
	if awaitsMerges(view, kind) || s.lacksMemoryForImport(view, command) {
		return new(s.RefusalReply(op.Shard, replicaset.MemoryShort))
	}
	weight, lag := s.readPath.Load(op.Shard)
	if isCurrent := codec.IsCurrent(command); kind.HasUpdates() && (lag == replicaset.RefusesAll || lag >= replicaset.RefusesHot && !isCurrent) {
		if isCurrent {
			s.readPath.NoteRefusal(op.Shard, now)
		}
		return new(s.RefusalReply(op.Shard, replicaset.SuccessorsLag))
	}
	if op.Yields && (lag >= replicaset.RefusesHot || int64(now) < s.writes.shortUntil.Load()) { // the client has named the keys, so the shard's other answers need no flag
		s.config.Metrics.Refused("hot_entity", codec.Count(command))
		return &wire.Reply{Status: wire.Overloaded, Congested: true, Primary: s.config.Self, Body: checksGoFirst}
	}
	w := flow.Write[pendingWrite]{
		Shard: op.Shard, Command: command, Urgent: op.Urgent || op.SavesEvent && view.AwaitsCommit, Lone: op.Lone, From: &from.sender,
		Counted: op.FromCheck, Apart: op.FromCheck && !op.SavesEvent, Weight: weight,
		Reply: pendingWrite{session: from, tag: op.AckTag, deadline: now + op.AckWithin, sessionAsks: op.sessionAsks, hasUpdates: kind.HasUpdates(), answer: answer},
	}
	w.Reply.admittedAt, w.Reply.apart, w.Reply.unawaited = now, w.Apart, op.FromCheck && op.AckWithin > 0
	w.Reply.yields, w.Reply.admittedIn = op.Yields, view.Epoch
	// If the client may not ask this query, it gets no answer here, and a refusal when it asks again as a read.
	if !op.readsNow() && len(op.Query) > 0 && op.rights.Has(rightToAsk(&op.check.Query)) {
		w.Reply.query = bytes.Clone(op.Query)
	}
	if kind == codec.KindLive {
		s.hot.sample(op.Shard, command, weight, op.FromCheck)
		w.Reply.pushedBack = s.refusedForMemory(op.Shard, command, op.Retry)
	}
	if refused := w.Reply.pushedBack; refused != nil {
		w.Reply.shortOfMemory = true
		w.Command = codec.Filter(nil, command, func(i int) bool { return !refused[i] })
		if len(w.Command) == 0 {
			return new(s.RefusalReply(op.Shard, replicaset.MemoryShort))
		}
	}
	return s.gather(now, &w, view, kind == codec.KindLive)
}

// refusalOf says why a copy, whose view may be nil, doesn't admit a command.
func refusalOf(view *replicaset.View, command []byte) replicaset.Refusal {
	if view == nil {
		return replicaset.NotPrimary
	}
	refusal, kind := view.RefusalOf(command), codec.KindOf(command)
	// A rerun of the restore may replace what any other command has changed.
	loadsBackup := kind.Restores()
	if !refusal.OnlyEvents() || kind.HasUpdates() || refusal == replicaset.Restoring && !loadsBackup {
		return refusal
	}
	return replicaset.Accepted
}

// awaitsMerges reports whether an import, a repair or an erasure must pause. They fill memory faster than merges empty it, and would
// take a node to the use at which it refuses live events. Memory that is short for another reason holds up no repair or erasure, since
// those may be the cure.
func awaitsMerges(view *replicaset.View, kind codec.Kind) bool {
	return view.AwaitsMerges && (kind == codec.KindImport || kind == codec.KindRepair || kind == codec.KindRedact)
}

// gather is admit's last step. It leaves out the updates of hot entities if the node is behind.
func (s *Server) gather(now flow.Instant, w *flow.Write[pendingWrite], admittedBy *replicaset.View, live bool) *wire.Reply {
	q, metrics := &s.writes, s.config.Metrics
	q.mu.Lock()
	defer q.mu.Unlock()
	// Before a handover or a schema change, the host publishes a view and then takes a last round under this lock. A write that
	// has missed that round must see that view.
	if view := s.readPath.View(w.Shard); view != admittedBy {
		if refusal := refusalOf(view, w.Command); refusal != replicaset.Accepted {
			return new(s.RefusalReply(w.Shard, refusal))
		}
	}
	offered := w.Command
	if w.Apart && !w.Reply.yields && int64(now) < q.shortUntil.Load() {
		q.gatherer.NoteUnsavedLive(now)
	}
	if live && !w.Reply.shortOfMemory && s.pushesBackHot(now, w.Shard, w.Counted) {
		w.Command, w.Reply.pushedBack = s.hot.pushBack(w.Shard, w.Command, w.Counted)
	}
	if len(w.Command) > 0 {
		w.Reply.outcomes = codec.Count(w.Command)
	}
	if w.Reply.pushedBack != nil && !w.Reply.shortOfMemory {
		s.noteRefusedKeys(w.Shard, offered, w.Reply.pushedBack)
		metrics.Refused("hot_entity", len(w.Reply.pushedBack)-w.Reply.outcomes)
	}
	if len(w.Command) == 0 {
		return &wire.Reply{Primary: s.config.Self, Body: w.Reply.expandOutcomes(nil)}
	}
	if q.reported.Quiet {
		w.Reply.deadline = now // a packet of its own costs a quiet node nothing that it needs
	}
	if !q.gatherer.Admit(now, *w) {
		if !live {
			return new(s.importRefusal())
		}
		s.flagBacklogRefusal(now, w.Shard, w.Command)
		metrics.Refused("write_backlog", 1)
		return &wire.Reply{Status: wire.Overloaded, Congested: true, Primary: s.config.Self, Body: tooManyWrites}
	}
	w.Reply.session.out.unacknowledged.Add(1)
	if w.Reply.answer != nil {
		q.heldAnswerBytes.Add(w.Reply.answer.charged)
	}
	if q.reported.Bytes == 0 || (w.Urgent || w.Lone && flow.IsFleet(q.gatherer.Nodes)) && !q.reported.Urgent {
		q.roundMoved.Store(true)
	}
	return nil
}

// flagBacklogRefusal flags the answers about a refused command's entities. Its sender also holds back calls whose keys the node never sees,
// and in a lasting overload it gives those up. So the whole shard is flagged once refusals have gone on for longer than those after a stall do.
func (s *Server) flagBacklogRefusal(now flow.Instant, shard shardmap.ShardID, command []byte) {
	q := &s.writes
	if now >= q.refusingUntil {
		q.refusingSince = now
	}
	if q.refusingUntil = now + flow.MaxWait; now-q.refusingSince >= flow.MaxHold {
		s.readPath.NoteRefusal(shard, now)
		return
	}
	for key := range codec.Keys(command) {
		s.readPath.NoteRefusedKey(shard, key, now)
	}
}

var tooManyWrites, checksGoFirst = []byte("too many writes are waiting"), []byte("the node is busy; other checks go first")

func (s *Server) importRefusal() wire.Reply {
	s.config.Metrics.Refused("import_backlog", 1)
	return wire.Reply{Status: wire.Overloaded, Primary: s.config.Self, Body: []byte("the node is busy; live traffic goes first")}
}

// Proposal is the token of an entry of clients' writes.
type Proposal flow.Entry[pendingWrite]

func (s *Server) proposeRound(h *replicaset.Host, now flow.Instant, applying flow.ApplyBacklog) {
	q := &s.writes
	q.mu.Lock()
	q.roundMoved.Store(false)
	cutsChecks := s.cutsChecks(now)
	q.gatherer.SlowsImports = cutsChecks || q.delaysLive.Load() || h.PeerIsBehind()
	q.gatherer.Nodes = len(s.shards.Load().Nodes)
	expired := q.gatherer.AdmitWaiting(now, applying)
	q.round = q.gatherer.Seal(now, h.BeginRound(s.waiting(now)), q.round)
	q.reported = s.waiting(now)
	q.checkEvents.Store(math.Float64bits(q.gatherer.CheckEvents(now)))
	delaysLive := q.gatherer.DelaysLive(now, applying)
	if q.gatherer.IsSaturated(now) || s.cutsOrdinaryChecks(now) {
		h.NoteOverloaded()
	}
	q.mu.Unlock()
	if applying.Behind() {
		q.lagsUntil.Store(int64(now + flow.RoundInterval))
	}
	if delaysLive {
		q.shortUntil.Extend(now + flow.RoundInterval)
	}
	if q.delaysLive.Store(delaysLive); delaysLive || cutsChecks {
		h.NoteBehind()
	}

	h.Prefetch(len(q.round), func(i int) shardmap.ShardID { return q.round[i].Shard })
	q.round = slices.DeleteFunc(q.round, func(e *flow.Entry[pendingWrite]) bool {
		p := (*Proposal)(e)
		if h.DefersProposals(p.Shard) {
			return false
		}
		if v := s.readPath.View(p.Shard); v != nil && v.Epoch != p.Replies[0].admittedIn || h.HasLoggedTailSince(p.Shard, p.Replies[0].admittedAt) {
			p.markResent() // a primary may have saved some of its updates from the tail
		}
		if refusal := h.Propose(p.Shard, p.Data, p.Buffer, p); refusal != replicaset.Accepted {
			s.fail(now, p, s.RefusalReply(p.Shard, refusal))
		}
		return true
	})
	for i := range expired {
		s.refuseAdmitted(now, &expired[i], s.importRefusal())
	}
}

// markResent has the shard tell a sender whose own batch has saved an update from one whose update is a duplicate.
func (p *Proposal) markResent() {
	for command := range codec.Commands(p.Data) {
		codec.MarkResent(command)
	}
}

// waiting is called under the writeQueue's lock.
func (s *Server) waiting(now flow.Instant) flow.Waiting {
	w := s.writes.gatherer.Waiting(now)
	w.Quiet = w.Quiet && !s.config.NeverQuiet
	return w
}

// fail gives each write of an entry the same reply.
func (s *Server) fail(now flow.Instant, p *Proposal, reply wire.Reply) {
	for i := range p.Replies {
		s.refuseAdmitted(now, &p.Replies[i], reply)
	}
	shard := p.Shard // finish recycles the entry
	s.writes.finish(now, p, false)
	s.readPath.NoteFailedEntry(shard)
}

func (s *Server) refuseAdmitted(now flow.Instant, w *pendingWrite, reply wire.Reply) {
	w.deadline, reply.Tag = now, w.tag
	s.acknowledge(now, w, reply)
}

func (s *Server) acknowledge(now flow.Instant, w *pendingWrite, reply wire.Reply) {
	if w.answer != nil {
		s.writes.heldAnswerBytes.Add(-w.answer.charged)
	}
	s.acks.acknowledge(now, w, reply)
}

func (q *writeQueue) finish(now flow.Instant, p *Proposal, applied bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gatherer.Finish(now, (*flow.Entry[pendingWrite])(p), applied)
}

// outcomesOfUpdates leaves out those of the commands that have none.
func (p *Proposal) outcomesOfUpdates(outcomes []byte) (ofUpdates []byte) {
	if !slices.ContainsFunc(p.Replies, func(w pendingWrite) bool { return !w.hasUpdates }) {
		return outcomes
	}
	for i := range p.Replies {
		write := &p.Replies[i]
		if write.hasUpdates {
			ofUpdates = append(ofUpdates, outcomes[:write.outcomes]...)
		}
		outcomes = outcomes[write.outcomes:]
	}
	return ofUpdates
}

// Applied acknowledges the writes of an entry that has been applied. The replies leave in RunDue, or with an answer.
func (w *Worker) Applied(p *Proposal, position replica.Position, outcomes []byte, known codec.KnownClaims) {
	s := w.server
	for i := range p.Replies {
		p.Replies[i].session.Prefetch()
	}
	now := s.config.Clock.Mono()
	s.config.Metrics.Acknowledged(p.Shard, p.outcomesOfUpdates(outcomes), now-p.ProposedAt)
	// A shard that has no schema yet, or another, logs updates and doesn't apply them. Checks must go on counting those.
	applied := !slices.ContainsFunc(outcomes, func(outcome byte) bool { return codec.Outcome(outcome).Retryable() })
	// It also refuses a stream's batch that doesn't go on from its offsets. An answer that has counted either has more than is durable.
	shard, refusesSome := p.Shard, !applied || slices.Contains(outcomes, byte(codec.Overtaken))
	origin := s.readPath.OriginOf(p.Shard, position.Epoch)
	for i := range p.Replies {
		write := &p.Replies[i]
		reply := wire.Reply{Tag: write.tag, Primary: s.config.Self, Epoch: uint64(position.Epoch), Position: uint64(position.Index), Origin: origin}
		reply.RefusingWrites, reply.Congested = write.shortOfMemory, write.apart && s.isBehind(now, write)
		reply.Body = write.expandOutcomes(outcomes[:write.outcomes])
		inDoubt := slices.Contains(reply.Body, byte(codec.Unattributed))
		outcomes = outcomes[write.outcomes:]
		if inDoubt { // the reply has no room for an answer's staleness, so the client asks that as a read
			reply.ForgottenUpTo, reply.StalenessMs = known.After, known.ForMs
		} else if write.query != nil {
			reply = w.answerAfterSaving(p.Shard, write, reply)
		} else if a := write.answer; a != nil && !refusesSome && a.Epoch == reply.Epoch && a.failedEntries == s.readPath.FailedEntries(p.Shard) {
			s.acknowledgeWithAnswer(now, write, reply)
			continue
		}
		s.acknowledge(now, write, reply)
	}
	s.writes.finish(now, p, applied)
	if refusesSome {
		s.readPath.NoteRefusedUpdates(shard)
	}
}

// answerAfterSaving adds the answer to a write's query, unless that would have to wait. The client then asks again, as a read.
func (w *Worker) answerAfterSaving(shard shardmap.ShardID, write *pendingWrite, saved wire.Reply) wire.Reply {
	if write.session.Unsent() > 0 {
		return saved
	}
	s, check := w.server, replicaset.Check{Tag: write.tag, Shard: shard, SavesFirst: true, Pages: &w.unreadPages}
	w.unreadPages.Reset()
	check.Query.Parse(write.query)
	mayLackHeldBack := s.heldBack.mayLackHeldBack(&check, s.config.Clock.Mono())
	s.readPath.Answer(append(w.answerBuffer[:0], saved.Body...), &check, s.config.Clock)
	reply := check.Reply
	if reply.Status != wire.OK || len(reply.Body) > flow.FullBytes {
		return saved
	}
	s.config.Metrics.Answered(shard)
	reply.MayMissConcurrent = reply.MayMissConcurrent || mayLackHeldBack
	w.answerBuffer = reply.Body
	return reply
}

// expandOutcomes returns one outcome for each update that the client sent.
func (w *pendingWrite) expandOutcomes(outcomes []byte) []byte {
	if w.pushedBack == nil {
		return outcomes
	}
	all := slices.Repeat([]byte{byte(codec.Overloaded)}, len(w.pushedBack))
	for i, left := range w.pushedBack {
		if !left {
			all[i], outcomes = outcomes[0], outcomes[1:]
		}
	}
	return all
}

// InFlight returns the size of the writes that are admitted and not yet acknowledged.
func (s *Server) InFlight() int {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	return s.writes.gatherer.InFlight()
}

// isBehind tells a client to send fewer events without their queries. Those that yield may fill the loops, since reads go ahead of applying,
// and the node can push them back. A client sends its other events in any case, and learns from false that it may stop holding ordinary checks back.
func (s *Server) isBehind(now flow.Instant, w *pendingWrite) bool {
	return s.cutsOrdinaryChecks(now) || w.yields && int64(now) < s.writes.lagsUntil.Load()
}

// CheckEvents returns the share of the backlog's limit that the events of checks filled at the host's last step.
func (s *Server) CheckEvents() float64 { return math.Float64frombits(s.writes.checkEvents.Load()) }

func (s *Server) refusesHot(e *hotEntity) bool {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	now := s.config.Clock.Mono()
	return e.isHotFor(false) && s.pushesBackHot(now, e.shard, false) || e.isHotFor(true) && s.pushesBackHot(now, e.shard, true)
}

// pushesBackHot is called under the writeQueue's lock. A check's event is pushed back only as a last resort, since its entity's later checks
// must count it all the same.
func (s *Server) pushesBackHot(now flow.Instant, shard shardmap.ShardID, isOfCheck bool) bool {
	_, lag := s.readPath.Load(shard)
	if isOfCheck {
		return lag >= replicaset.RefusesHotChecks
	}
	return lag >= replicaset.RefusesHot || s.writes.gatherer.RefusesHot(now, shard)
}
