package engine

import (
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// watch is how the applier tells a tally what it has written to the tally's entity. The applier fills it under the shard's
// lock, and a read empties it under the same.
type watch struct {
	ids     []identity
	members []memberKey
	// lost says that those are not all the changes.
	lost bool
	// on belongs to the overlay's caller.
	on bool
}

// watches has a lock of its own, since a tally may end while nobody holds the shard's.
type watches struct {
	mu      sync.Mutex
	byBound map[uint64]*watch
}

// watch starts the reports to a tally. The caller has held the shard's lock since it brought that up to date.
func (s *Shard) watch(t *tally) {
	if t.watch.on {
		return
	}
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	if s.watches.byBound == nil {
		s.watches.byBound = map[uint64]*watch{}
	}
	t.watch.on, t.watch.lost = true, s.watches.byBound[t.bound] != nil
	if !t.watch.lost { // a second overlay of an entity gets no reports, and is reviewed for each read
		s.watches.byBound[t.bound] = &t.watch
		s.watched.Add(1)
	}
}

func (s *Shard) unwatch(t *tally) {
	if !t.watch.on {
		return
	}
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	if s.watches.byBound[t.bound] == &t.watch {
		delete(s.watches.byBound, t.bound)
		s.watched.Add(-1)
	}
	t.watch = watch{ids: t.watch.ids[:0], members: t.watch.members[:0]}
}

// report tells the watches of updates that have just been applied, whatever came of them.
func (s *Shard) report(kind codec.Kind, updates []update) {
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	for i := range updates {
		u := &updates[i]
		if w := s.watches.byBound[u.id.low^u.event]; w != nil && u.key != nil {
			w.note(kind, u)
		}
	}
}

func (w *watch) note(kind codec.Kind, u *update) {
	if kind == codec.KindImport || len(w.ids) == MaxPending { // an import may also take things away
		w.lost = true
		return
	}
	w.ids = append(w.ids, identity{u.event, uint8(u.id.high)})
	for _, in := range u.inputs {
		if in.object.content == holdsMembers {
			w.members = append(w.members, memberKey{in.object, uint64(in.value)})
		}
	}
}

// takeWrites marks for another look all that the applier has reported.
func (t *tally) takeWrites() {
	w := &t.watch
	t.unsettled = append(t.unsettled, w.ids...)
	for _, key := range w.members {
		if member := t.members[key]; member != nil {
			t.memberChanged(member)
		}
	}
	w.ids, w.members = w.ids[:0], w.members[:0]
}
