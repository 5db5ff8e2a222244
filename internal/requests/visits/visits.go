// Package visits remembers which checks have lately come to a list's owner and to one of its members. A check's second round learns
// from that whether another event of the same owner has raced with its own. Package codec plans the visits.
package visits

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A generation ends after generationLasts, or with generationSize places. A check whose visit has been forgotten is flagged.
const generationLasts, generationSize = 2 * time.Second, 1 << 15

// Log is safe for concurrent use. The zero value is empty.
type Log struct{ ofServed, ofShadows hopLog }

// hopLog has the visits of one kind of hop, so that a shadow hop neither ends a served one's turn nor takes its room.
type hopLog struct {
	mu    sync.Mutex
	pairs recent[place, visitors]
	// latest has each owner's present turn, and taken the number of the turn in which each check first came.
	latest   recent[entity, turn]
	taken    recent[caller, uint64]
	lastTurn uint64
}

// entity has the shard's epoch, since another node has had the visits of any epoch in between.
type entity struct{ key, epoch uint64 }

type place struct {
	entity
	pair uint32
}

type caller struct {
	entity
	visit codec.Visit
}

type visitors struct {
	first   codec.Visit
	areMany bool
	// isOver says that the only visitor has made its second round, so the next one doesn't race with it.
	isOver bool
}

// turn is a run of checks that have come to one owner with the same members. Those members put such checks in order.
type turn struct {
	number uint64
	pair   uint32
}

// Take handles the notes of a query that is about to be answered, and reports whether the answer must be flagged.
func (l *Log) Take(now time.Duration, epoch uint64, query *codec.ParsedQuery) (mayMissRacer bool) {
	for kind, value := range query.Notes.All() {
		log := &l.ofServed
		if kind&codec.NoteOfShadow != 0 {
			log, kind = &l.ofShadows, kind&^codec.NoteOfShadow
		}
		if kind != codec.NoteKeepAnswer && kind != codec.NoteSpare {
			mayMissRacer = log.take(now, caller{entity{xxh3.Hash(query.Key), epoch}, codec.Visit(value)}, kind) || mayMissRacer
		}
	}
	return mayMissRacer
}

func (l *hopLog) take(now time.Duration, c caller, kind codec.NoteKind) (mayMissRacer bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch at := (place{c.entity, c.visit.Pair()}); kind {
	case codec.NoteVisit:
		l.visit(now, at, c.visit)
	case codec.NoteTakeTurn:
		l.takeTurn(now, c)
	case codec.NoteEndTurn:
		latest, _ := l.latest.get(c.entity)
		taken, isKnown := l.taken.get(c)
		return !isKnown || taken != latest.number
	default:
		return l.revisit(at, c.visit, kind)
	}
	return false
}

func (l *hopLog) visit(now time.Duration, at place, visit codec.Visit) {
	l.pairs.rotateIfDue(now)
	known, isKnown := l.pairs.get(at)
	if !isKnown || known.isOver {
		known.first = visit
	}
	l.pairs.newer[at] = visitors{first: known.first, areMany: known.areMany || known.first != visit}
}

func (l *hopLog) revisit(at place, visit codec.Visit, kind codec.NoteKind) (mayMissRacer bool) {
	switch known, isKnown := l.pairs.get(at); {
	case known.areMany:
		return kind != codec.NoteRevisit
	case !isKnown || known.first != visit:
		return true
	}
	l.pairs.newer[at] = visitors{first: visit, isOver: true}
	return false
}

// takeTurn leaves a check that is sent again in its first turn, since it may get its first answer.
func (l *hopLog) takeTurn(now time.Duration, c caller) {
	l.latest.rotateIfDue(now)
	l.taken.rotateIfDue(now)
	latest, isKnown := l.latest.get(c.entity)
	if !isKnown || latest.pair != c.visit.Pair() {
		l.lastTurn++
		latest = turn{l.lastTurn, c.visit.Pair()}
	}
	l.latest.newer[c.entity] = latest
	if _, isKnown := l.taken.get(c); !isKnown {
		l.taken.newer[c] = latest.number
	}
}

// recent is a map that forgets what was put in before its last two generations.
type recent[K comparable, V any] struct {
	newer, older map[K]V
	rotateAt     time.Duration
}

func (r *recent[K, V]) get(key K) (value V, isKnown bool) {
	if value, isKnown = r.newer[key]; !isKnown {
		value, isKnown = r.older[key]
	}
	return value, isKnown
}

func (r *recent[K, V]) rotateIfDue(now time.Duration) {
	if now < r.rotateAt && len(r.newer) < generationSize {
		return
	}
	r.newer, r.older = map[K]V{}, r.newer
	if now >= r.rotateAt+generationLasts {
		r.older = nil
	}
	r.rotateAt = now + generationLasts
}
