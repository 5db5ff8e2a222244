package lately

import (
	"iter"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Answer answers one question. Its Kind says which of Value, Float, Time, Text and Items to read.
type Answer struct {
	Value    int64
	Float    float64
	Kind     AnswerKind
	Places   uint8 // of an AnswerDecimal, which is Value divided by ten to this power
	Complete bool  // false when the value may be inexact
	Time     time.Time
	Text     string
	Items    Items
	From     time.Time // the answer covers exactly the saved events at or after this time
	Until    time.Time // and before this one, if the question has Until or Ago
	Reason   string    // why it is not Complete
	Served   Served
	// Took is the time from the start of the check until this answer arrived. It includes the network, any retries, and
	// the wait for an event that is saved first. It is zero if no node was asked.
	Took time.Duration
	Err  *Error // only in a Partial check; the rest of the Answer is then meaningless

	cause *Cause //nolint:unused // the twin in package api uses it
}

// Number returns an int, float or decimal answer as a Value, which prints exactly. Any other answer gives an absent one.
func (a *Answer) Number() Value { return Value{as[*api.Answer](a).Number()} }

// Doubt says why the answer can't be relied on: it has an Err, isn't Complete, or its Served has a flag. Otherwise it returns "".
func (a *Answer) Doubt() string { return as[*api.Answer](a).Doubt() }

// Cause describes the answer's Doubt for programs. It is zero if there is none.
func (a *Answer) Cause() Cause { return Cause(as[*api.Answer](a).Cause()) }

// Cause describes a doubt.
type Cause struct {
	// Code never changes its meaning, as in "stream_behind". docs/gaps.md has each code's cause and cure.
	Code string
	// Source is a stream's name, an object such as "card.spend", a shard such as "shard 7", or "check".
	Source string
	// From and Until bound the period that is in doubt. A zero time leaves that end open.
	From, Until time.Time
}

// IsTrue reports whether the answer is a condition that holds. One that is null, or has an Err, does not.
func (a *Answer) IsTrue() bool { return a.Kind == AnswerBool && a.Value != 0 }

// AnswerKind says which field of an Answer holds it.
type AnswerKind uint8

// The kinds of answer.
const (
	AnswerInt     AnswerKind = iota // Value
	AnswerFloat                     // Float: a mean, a standard deviation, or the sum, minimum or maximum of a float field
	AnswerItems                     // Items
	AnswerTime                      // Time
	AnswerNone                      // a statistic of too few events, something never seen, or a value whose key the event lacks
	AnswerDecimal                   // Value and Places: an exact number, such as the sum of a decimal field
	AnswerBool                      // Value is 1 for true and 0 for false: a condition in a named check
	AnswerString                    // Text: the result of an expression, such as a reason
)

// Served says which copy answered, and from where in the shard's log.
type Served struct {
	Role      string // RolePrimary, RoleSecondary or RoleQuorum
	Node      string
	Shard     int
	Epoch     uint64        // rises with each new primary
	Position  uint64        // in the shard's log; it rises across epochs, and is 0 if the check saved first and excluded its event
	Staleness time.Duration // the answer has every write acknowledged longer ago than this
	// RefusingWrites says that the shard is turning events away. The answer has all that
	// was acknowledged, but events that were sent lately may not have been.
	RefusingWrites bool
	// MayMissConcurrent says that the answer may lack attempts that raced with its check, so a burst may pass a limit.
	// It is set if the check saves an event, and another copy answered for the primary, a primary has
	// lately failed or refused one of the entity's events, or the event may yet be rejected as late or early.
	// The answer still has every acknowledged write.
	MayMissConcurrent bool
	// StreamLag is how far behind the slowest stream is: the answer has every record that reached
	// its stream longer ago than this. It is zero only if the cluster consumes no stream.
	StreamLag time.Duration
}

// The roles in which a copy answers.
const (
	RolePrimary   = "primary"
	RoleSecondary = "secondary"
	RoleQuorum    = "quorum" // a majority of copies, while the primary is slow or silent
	// RoleComputed marks the value of an expression or a second hop. No one copy gave it, and the rest of its Served has only the worst flags and lags of its inputs.
	RoleComputed = "computed"
)

// Items are the events of a sequence, newest first. They are decoded when read, so unread ones cost nothing.
type Items struct{ items api.Items }

// Len returns the number of items.
func (s Items) Len() int { return s.items.Len() }

// All yields the items, newest first. Each has a Fields slice of its own.
func (s Items) All() iter.Seq[Item] {
	return func(yield func(Item) bool) { s.items.All()(as[func(api.Item) bool](yield)) }
}

// Scan is All without the copying: an Item's Fields slice is valid only until yield returns.
func (s Items) Scan(yield func(Item) bool) { s.items.Scan(as[func(api.Item) bool](yield)) }

// Item is one event of a sequence. It leaves out absent fields.
type Item struct {
	Time   time.Time
	Fields []Field
}

// Get returns the value of the named field, or an absent one.
func (it Item) Get(name string) Value { return Value{as[api.Item](it).Get(name)} }
