package client

import (
	"sync"

	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/wire/api"
)

// A call's memory serves another call once nothing can point at it, so that a client makes next to no garbage. Slots, queues and
// lists keep pointing at an operation that has met any trouble, even after it is done. So only a call that met none is reused:
// each of its operations was sent once, and ended by the reply to that. All others are left to the garbage collector.

var (
	checks  = sync.Pool{New: func() any { return new(Check) }}
	saves   = sync.Pool{New: func() any { return new(eventSave) }}
	records = sync.Pool{New: func() any { return new(Write) }}
)

// reusable is a Call that comes from a pool.
type reusable interface{ reuse() }

// wentStraight reports whether an operation that has got its reply had no other attempt, and waited in no queue.
func (o *op) wentStraight() bool {
	return o.done && o.attempts == 1 && o.replies == 1 && !o.rerouted && o.backoff == 0
}

// decideReuse runs as the check ends.
func (k *Check) decideReuse() {
	askedOnce := len(k.reads) > 0 && &k.reads[0] == &k.inlineReads[0]
	// A bot's checks are held back by the thousand, and collecting them would slow the client's other callers.
	k.reusable = k.reusable && (askedOnce && k.unanswered == 0 && k.err == nil || k.heldBack) && k.saveFirst == nil && len(k.plan.Refused) == 0
	for i := range k.reads {
		k.reusable = k.reusable && k.reads[i].wentStraight()
	}
	if s := k.saveAfter; s != nil && s.waiting() {
		s.reusable, s.outlivesCheck = s.reusable && k.reusable, true
	}
}

func (k *Check) reuse() {
	*k = Check{}
	checks.Put(k)
}

func (s *eventSave) reuse() {
	const maxKeptBytes = 2 * bytesPerSave
	if !s.outlivesCheck || s.heldBytes > maxKeptBytes {
		return
	}
	fields, queries := s.event[0].Fields, s.queries
	clear(fields)
	*s = eventSave{}
	s.event[0], s.queries = api.Event{Fields: fields[:0]}, queries[:0]
	poison.Bytes(queries)
	saves.Put(s)
}

func (w *Write) reuse() {
	const maxKeptUpdates = 4096
	updates := w.updates
	if cap(updates) <= len(w.inlineUpdates) || cap(updates) > maxKeptUpdates {
		updates = w.spareUpdates
	}
	clear(updates)
	*w = Write{}
	w.spareUpdates = updates[:0]
	records.Put(w)
}
