// Package load sends one process's share of a workload to a store, on schedule
// whatever the store does, and records waits and answers.
package load

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// Store is one client of a system under test. Record and Check are each called from one
// goroutine, must not block, and end every call with its Done, from any goroutine.
type Store interface {
	Record(*Batch)
	Check(*Check)
	// Import saves one chunk of history. It is called from many goroutines.
	Import(ctx context.Context, h workload.History, chunk uint64, events []workload.Event) error
	Close() error
}

// Batch is a few events to save.
type Batch struct {
	Events   []workload.Event
	Failures []string // for each event, why it isn't known to be saved; left empty if it is
	Scratch  any      // the store's own; kept when the Batch is reused

	due    []time.Duration
	resent bool
	ended  func(*Batch)
}

// Check is the workload's questions about one event's entities.
type Check struct {
	Event     workload.Event
	SaveFirst bool // save Event in the same request
	SaveAfter bool // the same, but answer at once; the store must call Saved or Unacknowledged, as well as Done

	// Answers has a place for each question, if the event has followed entities.
	// The store fills in at least the answers about those.
	Answers    []oracle.Answer
	Failure    string // why there are no answers
	Incomplete bool   // some answer is flagged as a lower bound
	Neighbour  bool   // the check touched the shard that is being watched
	Scratch    any    // the store's own; kept when the Check is reused
	// Some answer has the flag of that name.
	MayMissConcurrent, RefusingWrites bool

	due     time.Duration
	judged  *oracle.Check
	attempt *report.Attempt
	ended   func(*Check)
	saved   func(c *Check, failure string, told bool)
	ends    int32 // how many of Done and Saved are yet to be called
}

// Done ends the batch. The store may not touch it afterwards.
func (b *Batch) Done() { b.ended(b) }

// Fail ends the batch with one cause for all its events.
func (b *Batch) Fail(cause string) {
	for i := range b.Failures {
		b.Failures[i] = cause
	}
	b.Done()
}

// Done ends the check. The store may not touch it afterwards.
func (c *Check) Done() { c.ended(c) }

// Saved ends the saving of a check's event, with why it isn't known to be durable, or with "".
func (c *Check) Saved(failure string) { c.saved(c, failure, true) }

// Unacknowledged is Saved for a store that is never told what became of the event.
func (c *Check) Unacknowledged() { c.saved(c, "", false) }

// SaveOne saves an event, alone or with its check, and reports whether that succeeded.
// Unlike the store's own methods it waits. The store must have been dialed for blocking calls.
func SaveOne(store Store, e workload.Event, withCheck bool) bool {
	failure := make(chan string, 1)
	if withCheck {
		store.Check(&Check{Event: e, SaveFirst: true, ended: func(c *Check) { failure <- c.Failure }})
	} else {
		store.Record(&Batch{Events: []workload.Event{e}, Failures: []string{""}, ended: func(b *Batch) { failure <- b.Failures[0] }})
	}
	return <-failure == ""
}
