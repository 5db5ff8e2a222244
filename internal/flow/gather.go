package flow

import (
	"bytes"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/refcount"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Write is a client's command, with whatever its node needs in order to reply.
type Write[R any] struct {
	Shard   shardmap.ShardID
	Command []byte
	Urgent  bool
	// Lone says that its client had no other write in flight, and in a fleet also that a caller is blocked on it.
	Lone bool
	// Counted marks the event of a check that saves after.
	Counted bool
	// Apart says that such an event has come without its query, so it is part of a client's backlog.
	Apart bool
	// Weight is that of its shard.
	Weight Weight
	// From, if set, is its client.
	From  *Sender
	Reply R
}

// Sender is one client's part of a node's backlog. It belongs to the Gatherer.
type Sender struct{ held int }

// share is what one live write adds to its Sender.
type share struct {
	sender *Sender
	bytes  int
}

// EntryNumber tells a Gatherer's entries apart. None is 0.
type EntryNumber uint64

// Observer is told which live updates a Gatherer has in hand, so that checks can count them.
type Observer interface {
	// Taken gets all the commands that an entry has so far, of which those that are [codec.IsCurrent] count. The bytes
	// are valid only during the call.
	Taken(now Instant, shard shardmap.ShardID, entry EntryNumber, commands []byte)
	Finished(now Instant, shard shardmap.ShardID, entry EntryNumber, applied bool)
}

// Entry is one shard's writes of one round.
type Entry[R any] struct {
	Shard shardmap.ShardID
	// Data is for the log, which may keep it if it retains Buffer.
	Data   []byte
	Buffer *refcount.Buffer
	// Replies has one element for each command in Data.
	Replies []R
	// ProposedAt is when its round began.
	ProposedAt Instant

	// buffer is where its commands gather.
	buffer []byte
	number EntryNumber
	size   load
	shares []share
	urgent bool
}

// Prefetch starts to load what replying to the entry's first writes will read.
func (e *Entry[R]) Prefetch() {
	prefetch.Start(e.Replies, min(len(e.Replies), 8))
	prefetch.Start(e.shares, len(e.shares))
}

// Gatherer admits a node's writes, and merges those of each shard into an entry.
type Gatherer[R any] struct {
	// SlowsImports lets in only one chunk of history in each MaxBacklog, which keeps an import from stopping for good. The
	// shell sets it.
	SlowsImports bool
	chunks       chunkPace
	// Nodes is the size of the cluster. The shell sets it.
	Nodes int

	observer Observer
	entries  EntryNumber // how many there have been
	backlog  backlog
	// loneWrites is counted only in a fleet.
	writes, loneWrites decayingSum
	// alone is the recent share of arrivals that found no other write in flight on either side, and arrivedAt is when the last came.
	alone     float64
	arrivedAt Instant

	open    []*Entry[R] // by shard
	pending []*Entry[R] // the open entries, oldest first
	spare   []*Entry[R]
	// gathered is the size of the open entries. Of the urgent entries, urgentOpen are open and urgentInFlight proposed.
	gathered, urgentOpen, urgentInFlight int
	// gatheredImports is the part of gathered that isn't live events.
	gatheredImports int
	slowestCommit   time.Duration

	// imports wait for room. A refusal would cost their client a pause and another transfer.
	imports     []waitingImport[R]
	importBytes int
	unapplied   int
}

type waitingImport[R any] struct {
	Write[R]
	since Instant
}

// NewGatherer returns a gatherer for a cluster of so many shards.
func NewGatherer[R any](shards int, observer Observer) *Gatherer[R] {
	return &Gatherer[R]{observer: observer, open: make([]*Entry[R], shards), backlog: backlog{byShard: make([]int, shards), weights: make([]Weight, shards)}}
}

// Admit copies a write into the next round, and reports whether there was room. Any command but live events,
// or a stream's that has caught up, counts as an import, and may first wait for room.
func (g *Gatherer[R]) Admit(now Instant, w Write[R]) bool {
	if codec.IsCurrent(w.Command) {
		size := liveLoad(len(w.Command), w.Counted, w.Apart)
		if g.backlog.weights[w.Shard] = w.Weight; g.backlog.isTooCostly(w.Shard) {
			return false
		}
		if !g.backlog.takesLive(now, w.Shard, w.From, size) || !g.fits(&w) {
			g.NoteUnsavedLive(now)
			return false
		}
		g.add(now, &w, size)
		g.observer.Taken(now, w.Shard, g.open[w.Shard].number, g.open[w.Shard].buffer)
		return true
	}
	if codec.KindOf(w.Command) == codec.KindImport && g.chunks.givesWay(now) {
		return false
	}
	if len(g.imports) == 0 && g.addImport(now, &w) {
		return true
	}
	if g.importBytes > 2*minBacklogBytes {
		return false
	}
	w.Command = bytes.Clone(w.Command)
	g.imports = append(g.imports, waitingImport[R]{w, now})
	g.importBytes += len(w.Command) + writeOverhead
	return true
}

// NoteUnsavedLive says that live events wait in their clients, which may have to give them up. Imports then all but stop.
func (g *Gatherer[R]) NoteUnsavedLive(now Instant) { g.chunks.givesWayUntil = now + DecayTime }

// Upcoming describes a write that is about to be offered. Its shard need not exist.
type Upcoming struct {
	Shard shardmap.ShardID
	Bytes int
}

// Prefetch starts to load the memory that some writes would change.
func (g *Gatherer[R]) Prefetch(writes []Upcoming) {
	for _, w := range writes {
		if int(w.Shard) < len(g.open) {
			prefetch.ToWrite(g.open[w.Shard])
			prefetch.ToWrite(&g.backlog.byShard[w.Shard])
		}
	}
	for _, w := range writes {
		if int(w.Shard) < len(g.open) && g.open[w.Shard] != nil {
			e := g.open[w.Shard]
			prefetch.Room(e.buffer, w.Bytes)
			prefetch.Room(e.Replies, 1)
			prefetch.Room(e.shares, 1)
		}
	}
}

// RefusesHot reports whether the shard's hot entities must be left out of a write before it is offered.
func (g *Gatherer[R]) RefusesHot(now Instant, shard shardmap.ShardID) bool {
	return g.backlog.refusesHot(now, shard)
}

// IsHot reports whether an entity with this share of a node's bytes is hot.
func IsHot(share float64) bool { return share > hotShare }

// AdmitWaiting takes note of how far behind applying is, and lets in the waiting imports that there is now room for.
// It returns the replies of those that have waited too long.
func (g *Gatherer[R]) AdmitWaiting(now Instant, applying ApplyBacklog) (expired []R) {
	g.unapplied = applying.Bytes
	g.chunks.noteLag(applying.Lag)
	g.backlog.noteLag(now, applying.Lag)
	gone := 0
	for ; gone < len(g.imports); gone++ {
		w := &g.imports[gone]
		if now-w.since > MaxWait {
			expired = append(expired, w.Reply)
		} else if !g.addImport(now, &w.Write) {
			break
		}
		g.importBytes -= len(w.Command) + writeOverhead
	}
	g.imports = slices.Delete(g.imports, 0, gone)
	return expired
}

// IsSaturated reports whether the node has lately been offered more writes than it could apply.
func (g *Gatherer[R]) IsSaturated(now Instant) bool { return now < g.backlog.saturatedUntil }

// DelaysLive reports whether the node has live writes, and is too far behind with applying to answer them by their deadlines.
func (g *Gatherer[R]) DelaysLive(now Instant, applying ApplyBacklog) bool {
	return now < g.backlog.liveUntil && applying.Lag > NodeDeadline
}

func (g *Gatherer[R]) addImport(now Instant, w *Write[R]) bool {
	isChunk := codec.KindOf(w.Command) == codec.KindImport
	besideLive := now < g.backlog.liveUntil
	if isDue := g.chunks.isDue(now, g.SlowsImports, besideLive); isChunk && !isDue || !g.backlog.takesImport(now, g.unapplied) || !g.fits(w) {
		return false
	}
	if isChunk {
		g.chunks.admit(now, besideLive)
	}
	g.add(now, w, load{imported: len(w.Command) + writeOverhead})
	return true
}

// fits reports whether the shard's entry would still fit in a frame to a peer.
func (g *Gatherer[R]) fits(w *Write[R]) bool {
	size := len(w.Command)
	if open := g.open[w.Shard]; open != nil {
		size += len(open.buffer)
	}
	return size <= wire.MaxMessageBytes
}

func (g *Gatherer[R]) add(now Instant, w *Write[R], size load) {
	g.noteArrival(now, w.Lone)
	open := g.open[w.Shard]
	if open == nil {
		g.entries++
		open = g.newEntry(w.Shard)
		open.number = g.entries
		g.open[w.Shard], g.pending = open, append(g.pending, open)
	}
	if (w.Urgent || w.Lone && g.hurriesLoneWrite(now)) && !open.urgent {
		open.urgent = true
		g.urgentOpen++
	}
	open.buffer, open.Replies = codec.AppendCommand(open.buffer, w.Command), append(open.Replies, w.Reply)
	open.size.add(size)
	if w.From != nil {
		g.backlog.hold(w.From, size.live)
		open.shares = append(open.shares, share{w.From, size.live})
	}
	g.gathered += size.total()
	g.gatheredImports += size.imported
	g.backlog.add(now, w.Shard, size)
	g.writes.add(now, 1)
}

// noteArrival counts the writes of one moment, such as the updates of one call, as one arrival.
func (g *Gatherer[R]) noteArrival(now Instant, lone bool) {
	if now == g.arrivedAt {
		return
	}
	g.arrivedAt = now
	g.alone *= 7.0 / 8
	if lone && g.backlog.total() == 0 {
		g.alone += 1.0 / 8
	}
}

// hurriesLoneWrite counts a lone write, and reports whether it is urgent. In a fleet it is, unless so many callers are blocked that
// they do better to share rounds.
func (g *Gatherer[R]) hurriesLoneWrite(now Instant) bool {
	if !IsFleet(g.Nodes) {
		return false
	}
	g.loneWrites.add(now, 1)
	return g.loneWrites.value(now) < quietWrites || g.quiet(now)
}

// quiet reports whether a round would gain nothing by waiting: writes are rare, or each comes only after the last was
// acknowledged, as from a caller that loops over the nodes.
func (g *Gatherer[R]) quiet(now Instant) bool {
	return g.alone > 0.75 || g.writes.value(now) < quietWrites
}

func (g *Gatherer[R]) newEntry(shard shardmap.ShardID) *Entry[R] {
	if len(g.spare) == 0 {
		return &Entry[R]{Shard: shard}
	}
	e := g.spare[len(g.spare)-1]
	g.spare, e.Shard = g.spare[:len(g.spare)-1], shard
	return e
}

// Waiting describes what the next round would take.
func (g *Gatherer[R]) Waiting(now Instant) Waiting {
	return Waiting{
		Bytes: g.gathered, Urgent: g.urgentOpen > 0, UrgentInFlight: g.urgentInFlight > 0, Quiet: g.quiet(now), Imports: g.gatheredImports > 0,
		SlowestCommit: g.slowestCommit,
	}
}

// Seal appends the entries of a round to dst. Each must come back to Finish.
func (g *Gatherer[R]) Seal(now Instant, kind RoundKind, dst []*Entry[R]) []*Entry[R] {
	if kind == NoRound {
		return dst
	}
	if kind != UrgentRound {
		g.slowestCommit = 0
	}
	first, size := len(dst), 0
	g.pending = slices.DeleteFunc(g.pending, func(e *Entry[R]) bool {
		if kind == UrgentRound && !e.urgent {
			return false
		}
		if dst = append(dst, e); len(e.buffer) <= FullBytes {
			size += len(e.buffer)
		}
		return true
	})
	g.urgentInFlight, g.urgentOpen = g.urgentInFlight+g.urgentOpen, 0

	shared := refcount.New(size) // one for the whole round, but a large entry gives up its own buffer
	defer shared.Release()
	data := shared.Bytes
	for _, e := range dst[first:] {
		if n := len(e.buffer); n <= FullBytes {
			copy(data, e.buffer)
			e.Data, e.Buffer, data = data[:n:n], shared, data[n:]
			shared.Retain()
		} else {
			e.Data = e.buffer[:n:n]
		}
		e.ProposedAt = now
		g.gathered -= e.size.total()
		g.gatheredImports -= e.size.imported
		g.open[e.Shard] = nil
		if cap(e.buffer) > FullBytes {
			e.buffer = nil
		}
	}
	return dst
}

// Finish takes back an entry whose writes have had their replies, and reuses it.
func (g *Gatherer[R]) Finish(now Instant, e *Entry[R], applied bool) {
	g.observer.Finished(now, e.Shard, e.number, applied)
	g.backlog.finish(now, e.Shard, e.size)
	g.slowestCommit = max(g.slowestCommit, now-e.ProposedAt)
	e.Buffer.Release()
	for _, s := range e.shares {
		g.backlog.hold(s.sender, -s.bytes)
	}
	if e.urgent {
		g.urgentInFlight--
	}
	if len(g.spare) < 2*len(g.open) {
		clear(e.Replies)
		clear(e.shares)
		*e = Entry[R]{Replies: e.Replies[:0], shares: e.shares[:0], buffer: e.buffer[:0]}
		g.spare = append(g.spare, e)
	}
}

// InFlight returns the size of the writes that are admitted and unanswered.
func (g *Gatherer[R]) InFlight() int { return g.backlog.total() }

// CheckEvents returns the share of the backlog's limit that the events of checks fill. It may pass 1.
func (g *Gatherer[R]) CheckEvents(now Instant) float64 {
	return float64(g.backlog.counted+g.backlog.apart) / float64(g.backlog.limit(now))
}
