// Package workload generates the traffic of "lately bench" and "lately verify": events, the checks that come
// with them, and history. Everything follows from a seed.
//
// It describes each schema a second time, in plain Go, so that the oracle can
// judge answers without sharing a line with the system under test.
package workload

import (
	"math/rand/v2"
	"sync"
	"time"
)

// MaxFields is the most fields that a workload may declare.
const MaxFields = 8

// FieldSet has bit i set for field i.
type FieldSet uint8

// AllFields holds every field.
const AllFields = ^FieldSet(0)

// Fields returns the set of the given fields.
func Fields(fields ...int) FieldSet {
	var set FieldSet
	for _, f := range fields {
		set |= 1 << f
	}
	return set
}

// Has reports whether field is in the set.
func (s FieldSet) Has(field int) bool { return s>>field&1 != 0 }

// Event holds no pointers, so millions of them cost the collector nothing.
// Field.AppendText says how a value is written for a store.
type Event struct {
	ID       [2]uint64
	Time     int64 // Unix milliseconds
	Values   [MaxFields]uint64
	Carries  FieldSet
	Followed FieldSet // the key fields whose entities the model follows
	Checked  bool     // a check of the event's entities goes with it
}

// Set gives the event a field.
func (e *Event) Set(field int, value uint64) {
	e.Values[field] = value
	e.Carries |= 1 << field
}

// setKey gives the event a key field.
func (e *Event) setKey(field int, key uint64, followed bool) {
	e.Set(field, key)
	if followed {
		e.Followed |= 1 << field
	}
}

// Digest identifies what a sequence of the given fields would keep of e.
func (e *Event) Digest(fields FieldSet) uint64 {
	var digest uint64
	for f, value := range e.Values {
		if (e.Carries & fields).Has(f) {
			digest = Mix(Mix(digest+uint64(f)+1) ^ value)
		}
	}
	return digest
}

// Kind is the kind of an object.
type Kind uint8

// The kinds of object.
const (
	Count Kind = iota
	Sum
	Distinct
	Sequence
)

// Object is one object of one entity type.
type Object struct {
	Entity, Name string
	Key          int // the field that holds the entity's key
	Kind         Kind
	Input        int               // of a Sum or a Distinct
	Items        FieldSet          // of a Sequence
	Limit        int               // a Sequence's length, or a Distinct's max_members if it can be reached
	Where        func(*Event) bool // nil matches every event
	Keep, Bucket time.Duration
	OnDisk       bool
}

// Takes reports whether e updates the object.
func (o *Object) Takes(e *Event) bool {
	needsInput := o.Kind == Sum || o.Kind == Distinct
	if !e.Carries.Has(o.Key) || (needsInput && !e.Carries.Has(o.Input)) {
		return false
	}
	return o.Where == nil || o.Where(e)
}

// Question is asked about the entities of the event that it goes with.
type Question struct {
	Object int           // index in Workload.Objects
	Window time.Duration // zero for a Sequence, which is asked for its last Limit items
	Member bool          // is the event's own value in the set?
}

// Last returns how many items a question about the object asks for, or zero if it has none.
func (o *Object) Last() int {
	if o.Kind == Sequence {
		return o.Limit
	}
	return 0
}

// Workload is a schema, a population and the questions of one check.
type Workload struct {
	Name      string
	Schema    []byte // YAML
	Fields    []Field
	Objects   []Object
	Questions []Question

	// Accounts is the size of the population's main entity type.
	Accounts uint64
	// HistorySpan is the time over which history is spread.
	HistorySpan time.Duration
	// EventsPerCheck is the mean number of events for each one that is Checked.
	EventsPerCheck float64
	// LateShare of live events are stamped in the past, and ResentShare are sent twice.
	LateShare, ResentShare float64
	// Attack marks a bot's traffic, which is reported apart. Its sets may pass
	// max_members, so an answer that is flagged for that reason isn't a failure.
	Attack bool
	// Flood marks an attack that may be more than its senders can send.
	Flood bool
	// Tallies, of a bot that sends from many processes, are the Questions whose answer is the number of its events.
	Tallies []int
	// OnlyAsks is set if live events aren't saved, and only say what to ask about.
	OnlyAsks bool

	// Draw fills in a zeroed event, all but its ID and time.
	Draw func(r *rand.Rand, e *Event)
	// DrawHistory, if set, takes its place for history. Consecutive events have consecutive numbers, from a random start.
	DrawHistory func(r *rand.Rand, number uint64, e *Event)

	estimated     sync.Once
	followedShare float64
}

// Mix scrambles x, one to one. It is SplitMix64's finalizer.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// keyspace scatters ranks over keys. Two keyspaces share no key, in practice.
type keyspace uint64

func (k keyspace) key(field int, rank uint64) uint64 {
	return Mix(Mix(uint64(k)+1) + uint64(field)<<56 + rank)
}

// sample is the fixed set of ranks that the model follows: the hottest, and
// then every stride-th.
type sample struct{ stride uint64 }

// sampleOf follows about want of n ranks. The stride is odd, so that the sample
// holds even and odd ranks alike.
func sampleOf(n, want uint64) sample { return sample{stride: max(n/want, 8) | 1} }

func (s sample) has(rank uint64) bool { return rank%s.stride == 0 }
