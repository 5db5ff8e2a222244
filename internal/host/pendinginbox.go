package host

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
)

// pendingInbox passes admitted and finished entries from the write path to a pendingList. Its lock is held only to copy, so a
// slow read never delays a write.
type pendingInbox struct {
	// watched makes the inbox keep an entry that finishes before the list has seen it.
	watched atomic.Bool

	mu        sync.Mutex
	entries   []entryState // oldest first
	transfers []*PendingTransfer
}

// entryState is the write path's record of one admitted entry.
type entryState struct {
	entry  *admittedEntry
	number flow.EntryNumber
	// commands is a copy that only grows, since the gatherer reuses its buffer while a read may still need the bytes.
	commands          []byte
	seen              bool // by the list
	finished, applied bool
}

// admittedEntry has an entry's updates, which are listed only when a check needs them. The list's lock guards it.
type admittedEntry struct {
	listedBytes int
	hashes      []uint64 // of the updates' keys; apart, for a quick scan
	updates     []admittedUpdate
	spare       []byte // a buffer for the commands of the next entry that reuses this struct
}

type admittedUpdate struct {
	pendingUpdate
	// counted says that a check has counted it, so it must not vanish if its entry fails.
	counted bool
}

// countIn doesn't let an update outlive its entry if that may reject it for its time, since an early one would count once it
// is on time. The event of a check is kept all the same, if its own read has counted it.
func (u *admittedUpdate) countIn(o *engine.Overlay, wallMs int64) {
	u.counted = u.counted || !engine.MayBeOutOfTime(u.time, wallMs)
	o.Add(u.version, u.time, u.body, true)
}

// admittedEntries starts each with room for a usual round, since growing it step by step costs more than listing its updates.
var admittedEntries = sync.Pool{New: func() any {
	const updates = 64
	return &admittedEntry{hashes: make([]uint64, 0, updates), updates: make([]admittedUpdate, 0, updates), spare: make([]byte, 0, 64*updates)}
}}

func (s *entryState) recycle() {
	if e := s.entry; cap(s.commands) <= flow.FullBytes {
		*e = admittedEntry{hashes: e.hashes[:0], updates: emptied(e.updates), spare: s.commands[:0]}
		admittedEntries.Put(e)
	}
}

// Taken implements flow.Observer. It copies the commands that the node has admitted into an entry.
func (rp *ReadPath) Taken(shard shardmap.ShardID, entry flow.EntryNumber, commands []byte) {
	in := &rp.pending[shard].inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if n := len(in.entries); n == 0 || in.entries[n-1].number != entry {
		e := admittedEntries.Get().(*admittedEntry)
		in.entries = append(in.entries, entryState{entry: e, number: entry, commands: e.spare})
	}
	s := &in.entries[len(in.entries)-1]
	s.commands = append(s.commands, commands[len(s.commands):]...)
}

// Finished implements flow.Observer.
func (rp *ReadPath) Finished(_ flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, applied bool) {
	in := &rp.pending[shard].inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	i := slices.IndexFunc(in.entries, func(s entryState) bool { return s.number == entry })
	if i < 0 {
		return
	}
	s := &in.entries[i]
	s.finished, s.applied = true, applied
	if !s.seen && !in.watched.Load() {
		s.recycle()
		in.entries = slices.Delete(in.entries, i, i+1)
	}
}

func (in *pendingInbox) addTransfer(t *PendingTransfer) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.transfers = append(in.transfers, t)
}

// inboxNews is a copy of an inbox's contents.
type inboxNews struct {
	entries   []entryState
	transfers []*PendingTransfer
}

// peek copies the state of the entries.
func (in *pendingInbox) peek(news *inboxNews) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.copyEntries(news)
}

// drain is peek, but also removes the finished entries and the transfers.
func (in *pendingInbox) drain(news *inboxNews) {
	in.watched.Store(true)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.copyEntries(news)
	in.entries = slices.DeleteFunc(in.entries, func(s entryState) bool { return s.finished })
	news.transfers, in.transfers = in.transfers, nil
}

func (in *pendingInbox) copyEntries(news *inboxNews) {
	for i := range in.entries {
		in.entries[i].seen = true
	}
	news.entries = append(emptied(news.entries), in.entries...)
}
