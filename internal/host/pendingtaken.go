package host

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// takenLog has the live updates in a shard's unfinished entries, and finds those of an entity without a look at the rest.
// No check asks about most of them, so they lie in one array, and cost little to add and to drop.
type takenLog struct {
	entries []takenEntry // oldest first
	// An update keeps its number, which is its index plus dropped plus one.
	updates  []takenUpdate
	dropped  int
	finished int // the number up to which all are
	// buckets is a hash table of entities, with the number of each bucket's newest update. Nothing is ever taken out of it,
	// since a chain ends at the first that is finished.
	buckets []int
}

// takenEntry has an entry's commands, in the gatherer's buffer. Their updates are listed only when a check needs them.
type takenEntry struct {
	number     flow.EntryNumber
	commands   []byte
	listed     int // how many of those bytes
	first, end int // the numbers of their updates
}

type takenUpdate struct {
	entity   entityHash
	body     []byte // nil if it is finished, though later than the log's finished
	time     int64
	version  uint32
	older    uint32         // how far back the next in its bucket is
	forgetAt flow.Instant   // in case its entry fails; 0 unless it is the event of a check
	counted  *pendingUpdate // nil unless its entity's overlay has it
}

type entityHash uint64

var entitySeed = maphash.MakeSeed()

func hashEntity(key []byte) entityHash { return entityHash(maphash.Bytes(entitySeed, key)) }

func (l *takenLog) at(number int) *takenUpdate { return &l.updates[number-l.dropped-1] }

func (l *takenLog) newest() int { return l.dropped + len(l.updates) }

func (l *takenLog) bucket(entity entityHash) *int {
	return &l.buckets[entity&entityHash(len(l.buckets)-1)]
}

func (l *takenLog) take(entry flow.EntryNumber, commands []byte) {
	if n := len(l.entries); n == 0 || l.entries[n-1].number != entry {
		l.entries = append(l.entries, takenEntry{number: entry})
	}
	l.entries[len(l.entries)-1].commands = commands
}

// list adds the updates of the commands that were taken since it last ran.
func (l *takenLog) list() {
	i := len(l.entries)
	for i > 0 && l.entries[i-1].listed < len(l.entries[i-1].commands) {
		i--
	}
	for ; i < len(l.entries); i++ {
		e := &l.entries[i]
		if e.listed == 0 {
			e.first = l.newest() + 1
		}
		for command := range codec.Commands(e.commands[e.listed:]) {
			l.listCommand(command)
		}
		e.listed, e.end = len(e.commands), l.newest()+1
	}
}

func (l *takenLog) listCommand(command []byte) {
	var batch codec.Batch
	if !codec.IsCurrent(command) || !batch.Open(command) {
		return
	}
	linked := l.newest()
	for range batch.Count {
		if key, body, time := batch.Next(); key != nil {
			l.updates = append(l.updates, takenUpdate{entity: hashEntity(key), body: body, time: time, version: batch.Version})
		}
	}
	if len(l.updates) > len(l.buckets) {
		l.buckets, linked = make([]int, 1<<bits.Len(uint(len(l.updates)))), l.dropped
	}
	for number := linked + 1; number <= l.newest(); number++ {
		u := l.at(number)
		bucket := l.bucket(u.entity)
		u.older, *bucket = uint32(number-max(*bucket, l.dropped)), number
	}
}

// since appends the numbers of an entity's listed updates that are newer than one, from new to old.
func (l *takenLog) since(dst []int, entity entityHash, after int) []int {
	if len(l.updates) == 0 {
		return dst
	}
	for number := *l.bucket(entity); number > max(after, l.finished); number -= int(l.at(number).older) {
		if u := l.at(number); u.entity == entity && u.body != nil {
			dst = append(dst, number)
		}
	}
	return dst
}

// finish drops an entry, after it has shown each of its listed updates to visit, which may be nil.
func (l *takenLog) finish(entry flow.EntryNumber, visit func(*takenUpdate)) {
	i := slices.IndexFunc(l.entries, func(e takenEntry) bool { return e.number == entry })
	if i < 0 {
		return // it has only imports
	}
	e := l.entries[i]
	for number := e.first; number < e.end && visit != nil; number++ {
		if counted := l.at(number).counted; counted != nil {
			arena.PrefetchValue(counted, int(unsafe.Sizeof(*counted)))
		}
	}
	for number := e.first; number < e.end && (visit != nil || i > 0); number++ {
		u := l.at(number)
		if visit != nil {
			visit(u)
		}
		u.body = nil
	}
	l.entries, l.finished = slices.Delete(l.entries, i, i+1), l.newest()
	if len(l.entries) > 0 && l.entries[0].listed > 0 {
		l.finished = l.entries[0].first - 1
	}
	if n := l.finished - l.dropped; 2*n >= len(l.updates) { // so no more are moved than dropped
		l.updates, l.dropped = l.updates[:copy(l.updates, l.updates[n:])], l.finished
	}
	if len(l.updates) == 0 && cap(l.updates) > flow.MaxUntaken {
		l.updates, l.buckets = nil, nil
	}
}
