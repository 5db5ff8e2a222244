package requests

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// checkLimit shares the flow.CheckLimit of one class of timeouts between the workers.
type checkLimit struct {
	// cuts is nil while nothing is cut.
	cuts atomic.Pointer[publishedCuts]
	// cutsUntil is when clients would forget them, as a flow.Instant.
	cutsUntil atomic.Int64

	mu    sync.Mutex
	limit flow.CheckLimit
}

type publishedCuts struct {
	byRank [flow.Ranks]float64
	// sparesOthers says that some clients aren't hot. Otherwise the hot ones' checks are the ordinary ones.
	sparesOthers bool
	// isShort says that ordinary checks are cut too.
	isShort bool
}

// add reports whether the reads have shown the node to have too little time even for ordinary checks.
func (l *checkLimit) add(now flow.Instant, reads *flow.Reads, worked flow.Worked) (isShort bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.limit.Add(now, reads, worked) {
		return false
	}
	isShort = l.limit.Cuts[min(l.limit.FirstRank(), flow.RankOf(0, true))] > 0
	if l.limit.Cuts == [flow.Ranks]float64{} {
		l.cuts.Store(nil)
	} else {
		l.cuts.Store(&publishedCuts{l.limit.Cuts, l.limit.FirstRank() == 0, isShort})
		l.cutsUntil.Store(int64(now + flow.DecayTime))
	}
	return isShort
}

// cutsChecks reports whether the node has lately had clients hold checks back.
func (s *Server) cutsChecks(now flow.Instant) bool {
	for class := range s.limits {
		if int64(now) < s.limits[class].cutsUntil.Load() {
			return true
		}
	}
	return false
}

// cutsOrdinaryChecks reports whether its answers now ask for that of checks without a hot key or a hot client.
func (s *Server) cutsOrdinaryChecks(now flow.Instant) bool {
	for class := range s.limits {
		if cuts := s.limits[class].cuts.Load(); cuts != nil && cuts.isShort && int64(now) < s.limits[class].cutsUntil.Load() {
			return true
		}
	}
	return false
}

// HasBot reports whether the node has lately had checks with several hot keys.
func (s *Server) HasBot(now flow.Instant) bool { return int64(now) < s.botUntil.Load() }

// Worked counts a turn of one of so many loops that may run.
func (s *Server) Worked(turn flow.Worked, loops int64) {
	if s.loops.Load() != loops {
		s.loops.Store(loops)
	}
	s.worked.Add(int64(turn.All) / loops)
	s.answering.Add(int64(turn.Answering) / loops)
}

// AwaitRelief says that the node is asking the planner to move a hot shard's neighbours away. That takes a moment, in which the shard's sale must not be cut as a bot is.
func (s *Server) AwaitRelief(now flow.Instant) { s.awaitsReliefUntil.Extend(now + flow.DecayTime) }

func (s *Server) workedSoFar(now flow.Instant) flow.Worked {
	return flow.Worked{
		All: time.Duration(s.worked.Load()), Answering: time.Duration(s.answering.Load()), Loops: s.loops.Load(), NarrowAnswers: s.narrowAnswers.Load(),
		IsRelieved: s.leadsHotShard.Load() || int64(now) < s.awaitsReliefUntil.Load(),
	}
}

// keyRates is shared by the workers, since each sees only a part of a key's reads.
type keyRates struct {
	mu    sync.Mutex
	rates flow.KeyRates
}

// exceedsItsRate counts a read of a key that has a large share. It reports false while the key's type allows it so many.
func (s *Server) exceedsItsRate(now flow.Instant, key []byte, hash uint64, offered float64) bool {
	entity := s.shards.Load().Schema.EntityByID(codec.EntityOf(key))
	if entity == nil || entity.ChecksPerKey == 0 {
		return true
	}
	s.keyRates.mu.Lock()
	defer s.keyRates.mu.Unlock()
	return s.keyRates.rates.Add(now, hash, offered) > float64(entity.ChecksPerKey)
}

// readCounts is what one worker has counted for the limits.
type readCounts struct {
	// unreported holds, by class, the reads that the limits have yet to get.
	unreported       [flow.TimeoutClasses]flow.Reads
	hotKeys, clients flow.HotReads
}

func newReadCounts() readCounts {
	return readCounts{hotKeys: flow.HotReads{Share: flow.HotKeyShare}, clients: flow.HotReads{Share: flow.HotClientShare}}
}

// Reads queue if one has waited for queuesAfter, or for one part in queuesAfterShare of its time.
const queuesAfter, queuesAfterShare = 50 * time.Millisecond, 16

// count notes a read, and finds out whether its entity or its client is hot, and whether there is time for it.
// A spare read counts for nothing, so that it gets no served check held back, and is refused as soon as reads queue.
func (c *readCounts) count(op *operation) {
	query := &op.check.Query
	if query.NodeIsBusy = op.now-op.arrival > min(cmp.Or(op.TimeLeft, flow.Never)/queuesAfterShare, queuesAfter); query.IsSpare {
		op.outOfTime = query.NodeIsBusy || op.server.cutsChecks(op.now)
		return
	}
	s, offered := op.session, 1/(1-op.Cut.Share())
	// An outage's backlog comes all at once, and would make any busy key seem to have a bot's rate.
	if key := op.check.Query.Key; len(key) > 0 && !op.Rerouted {
		hash := xxh3.Hash(key)
		op.hotKey = c.hotKeys.Add(op.now, hash, offered) && op.server.exceedsItsRate(op.now, key, hash, offered)
	}
	// A client answers only for the checks that no key answers for, or a gateway's other callers would pay for one bot.
	if op.HotKeys == 0 && c.clients.Add(op.now, s.number, offered) {
		s.hotUntil = op.now + flow.DecayTime
	}
	op.hotClient = op.now < s.hotUntil
	hotKeys := op.HotKeys
	if op.hotKey {
		hotKeys = max(hotKeys, 1) // as its client is about to hear
	}
	if hotKeys > 1 {
		op.server.botUntil.Extend(op.now.Truncate(flow.DecayTime) + 2*flow.DecayTime) // the loops then seldom write it
	}
	class, rank, waited := flow.ClassOf(op.TimeLeft), flow.RankOf(hotKeys, op.hotClient), op.now-op.arrival
	op.outOfTime = flow.IsLate(waited, op.TimeLeft)
	c.unreported[class].Add(waited, op.TimeLeft, rank, offered)
	// A bot's reads that left before their client heard of the cut are ahead of ordinary ones in the queue.
	if !op.outOfTime && hotKeys > 0 && op.Cut == 0 && flow.IsSlow(waited, op.TimeLeft) {
		if cuts := op.server.limits[class].cuts.Load(); cuts != nil && cuts.byRank[rank] > 0.5 {
			op.outOfTime = true
			c.unreported[class].NoteRefused()
		}
	}
}

func (w *Worker) reportReads() {
	for class := range w.counts.unreported {
		if reads := &w.counts.unreported[class]; !reads.Empty() {
			if w.server.limits[class].add(w.now, reads, w.server.workedSoFar(w.now)) {
				w.server.writes.shortUntil.Extend(w.now + flow.MaxBacklog)
			}
			*reads = flow.Reads{}
		}
	}
}

// isOrdinary reports false for a read that may itself be a bot's, for a spare one, and for one whose wait is that of a write.
func (op *operation) isOrdinary() bool {
	return !op.hotKey && op.HotKeys == 0 && !op.savesFirst() && !op.check.Query.IsSpare
}

// narrowAt returns when the answer to an ordinary read would count among flow.Worked.NarrowAnswers, or flow.Never.
func (op *operation) narrowAt() flow.Instant {
	if !op.isOrdinary() {
		return flow.Never
	}
	return op.arrival + flow.NarrowAfter(op.TimeLeft)
}

// tardyAt returns flow.Never unless the read is ordinary. The usual wait for other nodes doesn't count, since fewer writes would not shorten it.
// Nor does an answer that is flagged for want of those writes, as all are after a flood.
func (op *operation) tardyAt(usualWait time.Duration) flow.Instant {
	if !op.isOrdinary() || op.mayLackHeldBack {
		return flow.Never
	}
	return op.arrival + usualWait + flow.TardyAfter(op.TimeLeft)
}

// noteAnswer has the node slow the writes that yield, and then push them back, before ordinary checks fail. Where nodes share cores, those writes delay
// the node itself and the peers that confirm its answers, which no queue of reads shows.
func (s *Server) noteAnswer(now, tardyAt flow.Instant) {
	if now <= tardyAt {
		return
	}
	q := &s.writes
	if q.lagsUntil.Store(int64(now + flow.RoundInterval)); q.tardy.Note(now) {
		q.shortUntil.Extend(now + flow.RoundInterval)
	}
}

// addLimit tells a read's client, in the reply, which checks to hold back.
func (op *operation) addLimit(reply *wire.Reply) {
	if !op.TakesCuts {
		return
	}
	cuts := op.server.limits[flow.ClassOf(op.TimeLeft)].cuts.Load()
	// A client takes the refusal of a hot key for an overload. But a node that cuts nothing, and finds a read late, has only stalled.
	if reply.HotKey = op.hotKey && (cuts != nil || !op.outOfTime); cuts != nil {
		for hotKeys := range reply.Cuts {
			reply.Cuts[hotKeys] = wire.CutOf(cuts.byRank[flow.RankOf(uint8(hotKeys), op.hotClient)])
		}
		reply.Cuts = reply.Cuts.ForClient(op.hotClient && cuts.sparesOthers)
	}
}
