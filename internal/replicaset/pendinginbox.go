package replicaset

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
)

// pendingInbox passes admitted and finished entries from the write path to a pendingList. Its lock is held only to copy, so a
// slow read never delays a write.
type pendingInbox struct {
	// watched makes the inbox keep an entry that is applied before the list has seen it.
	watched atomic.Bool

	mu adaptive.Mutex
	// entries are oldest first. They lie in few whenever a check has found them to fit, so that loading the inbox loads them too.
	entries []entryState
	few     [fewEntries]entryState
}

// fewEntries is how many entries a shard has under way on a node that keeps up.
const fewEntries = 4

// entryState is the write path's record of one admitted entry.
type entryState struct {
	entry    *admittedEntry
	number   flow.EntryNumber
	openedAt flow.Instant
	// commands is a copy that only grows, since the gatherer reuses its buffer while a read may still need the bytes.
	commands          []byte
	seen              bool // by the list
	finished, applied bool
}

func (s *entryState) recycle() { s.entry.recycle(s.commands) }

// Taken implements flow.Observer. It copies the commands that the node has admitted into an entry.
func (rp *ReadPath) Taken(now flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, commands []byte) {
	in := &rp.pending[shard].inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if n := len(in.entries); n == 0 || in.entries[n-1].number != entry {
		e := admittedEntries.Get().(*admittedEntry)
		in.entries = append(in.entries, entryState{entry: e, number: entry, openedAt: now, commands: e.listed})
	}
	s := &in.entries[len(in.entries)-1]
	s.commands = append(s.commands, commands[len(s.commands):]...)
}

// Finished implements flow.Observer.
func (rp *ReadPath) Finished(now flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, applied bool) {
	in := &rp.pending[shard].inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	i := slices.IndexFunc(in.entries, func(s entryState) bool { return s.number == entry })
	if i < 0 {
		return
	}
	s := &in.entries[i]
	s.finished, s.applied = true, applied
	if applied && !s.seen && !in.watched.Load() {
		s.recycle()
		in.entries = slices.Delete(in.entries, i, i+1)
	}
}

// peek appends the state of the entries to news.
func (in *pendingInbox) peek(news []entryState) []entryState {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.appendEntries(news)
}

// drain is peek, but also removes the finished entries.
func (in *pendingInbox) drain(news []entryState) []entryState {
	in.watched.Store(true)
	in.mu.Lock()
	defer in.mu.Unlock()
	news = in.appendEntries(news)
	in.entries = slices.DeleteFunc(in.entries, func(s entryState) bool { return s.finished })
	if len(in.entries) <= fewEntries/2 && unsafe.SliceData(in.entries) != &in.few[0] {
		clear(in.few[:])
		in.entries = append(in.few[:0], in.entries...)
	}
	return news
}

func (in *pendingInbox) appendEntries(news []entryState) []entryState {
	for i := range in.entries {
		in.entries[i].seen = true
	}
	return append(news, in.entries...)
}

// newestEntry returns the number of the last entry that may be unfinished, or 0.
func (in *pendingInbox) newestEntry() flow.EntryNumber {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.entries) == 0 {
		return 0
	}
	return in.entries[len(in.entries)-1].number
}

// oldestUnfinished returns a number below which all entries are finished.
func (in *pendingInbox) oldestUnfinished() flow.EntryNumber {
	in.mu.Lock()
	defer in.mu.Unlock()
	for i := range in.entries {
		if !in.entries[i].finished {
			return in.entries[i].number
		}
	}
	return ^flow.EntryNumber(0)
}
