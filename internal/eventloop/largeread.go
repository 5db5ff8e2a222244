package eventloop

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/heaplimit"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// largeReadMaxWait is how long a large read may wait for its turn before it is refused.
	largeReadMaxWait = time.Second
	maxLargeReads    = 1024
	// Clients may leave maxUnsentBytes of answers untaken. An answer may fill two thirds of what is still free, so that slow
	// readers of long answers leave room for shorter ones.
	maxUnsentBytes = 2 * api.MaxRequestBytes
	// Building an answer is followed by largeReadPauseFactor times as long a pause, which also pays for sending it.
	largeReadPauseFactor = 3
	// A read with less than largeReadCredit of time left is urgent, unless it is hot. It goes first, and puts off that much of the pauses.
	largeReadCredit = 100 * time.Millisecond
	shortestPause   = time.Millisecond
	// A spare read waits for one part in spareShare of its time, since its client soon goes on without it.
	spareShare = 16
	// A client is a slow reader if, after slowReaderGrace, it is taking an answer at a pace that needs over slowReaderTime for all of it.
	slowReaderGrace, slowReaderTime = largeReadMaxWait / 2, 4 * time.Second
)

// largeRead is a read whose answer passes replicaset.SmallAnswerBytes, whose reductions are long, or whose client is slow to take its replies.
type largeRead struct {
	requests.DeferredRead
	entity uint64 // a hash of its key
	round  uint64
	until  time.Time
	urgent bool
	// needs is the size of its answer, if that has been built and found no room.
	needs int
}

// largeReader builds large answers one at a time, on a part of one core. So however many callers
// ask for them, they take bounded memory, and small reads don't queue behind them.
type largeReader struct {
	node    *Node
	refusal string // how its refusals are counted
	due     signal
	sending []sentAnswer // that clients may not have taken yet, oldest first; it belongs to run

	mu      sync.Mutex
	waiting largeReadQueue
}

// sentAnswer is a large answer of which so many bytes were unsent at first.
type sentAnswer struct {
	to         *requests.Session
	at         time.Time
	bytes      int
	isShutDown bool
}

func (a sentAnswer) isTakenSlowly(now time.Time) bool {
	elapsed := now.Sub(a.at)
	return elapsed >= slowReaderGrace && float64(a.to.Unsent()) > float64(a.bytes)*(1-elapsed.Seconds()/slowReaderTime.Seconds())
}

// largeReadQueue orders reads by rounds, in each of which an entity has one read at most. So the reads of a hot entity wait for
// each other, and another entity's read waits for two rounds at most.
type largeReadQueue []largeRead

// add inserts a read. If the queue is then too long, it takes out the last one, which is of the entity that has the most.
func (q *largeReadQueue) add(r largeRead) (displaced largeRead, isFull bool) {
	reads := *q
	if r.round = 0; len(reads) > 0 {
		r.round = reads[0].round + 1 // or a stream of newcomers could keep the present round from ending
	}
	for i := len(reads) - 1; i >= 0; i-- {
		if reads[i].entity == r.entity {
			r.round = reads[i].round + 1
			break
		}
	}
	// An entity has one urgent read at a time.
	r.urgent = r.urgent && !slices.ContainsFunc(reads, func(other largeRead) bool { return other.urgent && other.entity == r.entity })
	reads = slices.Insert(reads, sort.Search(len(reads), func(i int) bool { return reads[i].round > r.round }), r)
	if isFull = len(reads) > maxLargeReads; isFull {
		displaced = reads[maxLargeReads]
		reads = slices.Delete(reads, maxLargeReads, len(reads))
	}
	*q = reads
	return displaced, isFull
}

// choose returns the place of the read to answer while the reader owes such a pause, or -1.
func (q *largeReadQueue) choose(owed time.Duration, isReady func(largeRead) bool) int {
	if owed >= largeReadCredit {
		return -1
	}
	urgent := slices.IndexFunc(*q, func(r largeRead) bool { return r.urgent && isReady(r) })
	if urgent >= 0 || owed >= shortestPause {
		return urgent
	}
	return slices.IndexFunc(*q, isReady)
}

func (l *largeReader) init(n *Node, refusal string) {
	l.node, l.refusal, l.due = n, refusal, newSignal()
}

// deferRead never blocks. The reads of shadow values have a reader of their own, so that no other waits behind one or for its pause.
func (n *Node) deferRead(r requests.DeferredRead) {
	read := largeRead{DeferredRead: r, entity: xxh3.Hash(r.Key())}
	if r.IsSpare() {
		read.until = time.Now().Add(min(r.TimeLeft()/spareShare, largeReadMaxWait))
		n.spareReader.enqueue(read)
		return
	}
	read.setDeadline(time.Now(), r.TimeLeft(), r.IsHot())
	n.largeReader.enqueue(read)
}

// setDeadline has a hot read refused early, so that its client hears in time that its key is the cause.
func (r *largeRead) setDeadline(now time.Time, timeLeft time.Duration, isHot bool) {
	if isHot {
		timeLeft /= 2
	}
	r.until, r.urgent = now.Add(min(timeLeft, largeReadMaxWait)), !isHot && timeLeft < largeReadCredit
}

func (l *largeReader) enqueue(r largeRead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if displaced, isFull := l.waiting.add(r); isFull {
		l.refuse(displaced.DeferredRead)
	}
	l.due.raise()
}

func (l *largeReader) refuse(r requests.DeferredRead) {
	l.node.metrics.Refused(l.refusal, 1)
	l.node.server.RefuseDeferred(r)
	l.node.wakeLoop()
}

func (l *largeReader) run() {
	var pauseUntil time.Time
	for l.node.ctx.Err() == nil {
		room := l.room()
		r, found, othersWait := l.next(room, time.Until(pauseUntil))
		switch {
		case found:
			heaplimit.AwaitRoom()
			started := time.Now()
			if r.needs = l.node.server.AnswerDeferred(r.DeferredRead, room); r.needs > 0 {
				l.enqueue(r)
			} else {
				l.sending = append(l.sending, sentAnswer{to: r.Session, at: time.Now(), bytes: r.Session.Unsent()})
				l.node.wakeLoop()
			}
			owed := max(pauseUntil.Sub(started), 0) + largeReadPauseFactor*time.Since(started)
			pauseUntil = time.Now().Add(min(owed, largeReadMaxWait))
		case othersWait:
			l.makeRoom(room)
			select {
			case <-l.due:
			case <-time.After(shortestPause):
			}
		default:
			select {
			case <-l.due:
			case <-l.node.ctx.Done():
			}
		}
	}
}

// room returns how long the next answer may be.
func (l *largeReader) room() int {
	unsent := l.node.server.HeldAnswerBytes()
	l.sending = slices.DeleteFunc(l.sending, func(a sentAnswer) bool {
		bytes := a.to.Unsent()
		unsent += bytes
		return bytes == 0
	})
	return (maxUnsentBytes - unsent) * 2 / 3
}

// makeRoom ends the connection of the oldest slow reader, if another client's answer doesn't fit. A read that is being tried again ends
// none, or two slow readers would end each other's connections in turn, and neither would finish.
func (l *largeReader) makeRoom(room int) {
	now := time.Now()
	slow := slices.IndexFunc(l.sending, func(a sentAnswer) bool { return a.isTakenSlowly(now) })
	if slow < 0 || l.sending[slow].isShutDown { // its room is about to be free
		return
	}
	l.mu.Lock()
	isNeeded := slices.ContainsFunc(l.waiting, func(r largeRead) bool { return r.needs >= room && r.Session.Unsent() == 0 && !r.IsRerouted() })
	l.mu.Unlock()
	if isNeeded {
		l.sending[slow].isShutDown = true
		l.sending[slow].to.Shutdown()
		l.node.metrics.Refused("stalled_connection", 1)
	}
}

// next refuses the reads that have waited too long, and takes one that may fit and whose client is taking its replies.
func (l *largeReader) next(room int, owed time.Duration) (r largeRead, found, othersWait bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.waiting = slices.DeleteFunc(l.waiting, func(r largeRead) bool {
		expired := now.After(r.until)
		if expired {
			l.refuse(r.DeferredRead)
		}
		return expired
	})
	i := l.waiting.choose(owed, func(r largeRead) bool { return r.needs < room && r.Session.Unsent() == 0 })
	if i < 0 {
		return r, false, len(l.waiting) > 0
	}
	r = l.waiting[i]
	l.waiting = slices.Delete(l.waiting, i, i+1)
	return r, true, len(l.waiting) > 0
}
