package lately

import "github.com/latelydb/lately/internal/wire/api"

type (
	// Event is something that happened: an ID, a Time and Fields. Sending it
	// again with the same ID counts it once.
	Event = api.Event
	// Field is a Name and a Value. Make one with [String], [Int], [Float] or [Bool].
	Field = api.Field
	// Value is absent, a string, an int, a float or a bool.
	Value = api.Value
	// ValueKind says which of those a Value is.
	ValueKind = api.ValueKind
	// Result is the outcome of one event: its ID, its Status, the Err that
	// explains Rejected or Unknown, and the entity types that a rejected event
	// was SavedFor all the same.
	Result = api.Result
	// Status is what became of an event.
	Status = api.Status
	// Import is one Chunk of a Job that loads history: Events from Before a
	// cut-off, optionally for Only some objects.
	Import = api.Import

	// Check is a set of Questions, with an optional Event to save first, a Read
	// mode, and whether Partial answers will do.
	Check = api.Check
	// Question asks about one Object of the Entity with a Key (or KeyParts):
	// over a Window or Since a time, for the Last items, about one Member, or
	// when it was Seen.
	Question = api.Question
	// Seen turns a question into "when was it seen?".
	Seen = api.Seen
	// ReadMode says which copy may answer.
	ReadMode = api.ReadMode
	// CheckResult holds the Answers in the order of the questions, and the
	// Result of the check's event.
	CheckResult = api.CheckResult
	// Answer holds a Value, Float, Time or Items, as its Kind says. It covers
	// the saved events from From on, and is only a lower bound unless Complete.
	Answer = api.Answer
	// AnswerKind says which field of an Answer holds it.
	AnswerKind = api.AnswerKind
	// Items are a sequence's events, newest first. They are decoded when read.
	Items = api.Items
	// Item is one event of a sequence: its Time and Fields.
	Item = api.Item
	// Served says which copy answered, and from where in the shard's log.
	Served = api.Served

	// Error is the type of every error from this package. It has a Code, a
	// Message, and says whether the call is Retryable. errors.Is matches by Code.
	Error = api.Error
	// Code names the cause of an Error, for programs.
	Code = api.Code
)

// What became of an event.
const (
	Unknown   = api.Unknown   // it may count for none, some or all of its entities: send it again with the same ID
	Saved     = api.Saved     // durable on a majority of copies, for every entity that it updates
	Duplicate = api.Duplicate // the same, and all of it was saved before
	Rejected  = api.Rejected  // not saved, and sending it again won't help
)

// Which copy may answer a check.
const (
	ReadPrimary   = api.ReadPrimary   // the answer has every write acknowledged before the check began
	ReadSecondary = api.ReadSecondary // the answer may be up to 2 seconds behind
)

// The moments that Question.Seen can ask for.
const (
	SeenFirst = api.SeenFirst
	SeenLast  = api.SeenLast
)

// The kinds of answer.
const (
	AnswerInt   = api.AnswerInt   // Answer.Value
	AnswerFloat = api.AnswerFloat // Answer.Float
	AnswerItems = api.AnswerItems // Answer.Items
	AnswerTime  = api.AnswerTime  // Answer.Time
	AnswerNone  = api.AnswerNone  // the minimum or maximum of nothing, or something never seen
)

// The kinds of value.
const (
	KindAbsent = api.KindAbsent
	KindString = api.KindString
	KindInt    = api.KindInt
	KindFloat  = api.KindFloat
	KindBool   = api.KindBool
)

// The values of Served.Role.
const (
	RolePrimary   = api.RolePrimary
	RoleQuorum    = api.RoleQuorum
	RoleSecondary = api.RoleSecondary
)

// The causes of an Error. The last four are retryable.
const (
	CodeInvalid         = api.CodeInvalid
	CodeUnauthenticated = api.CodeUnauthenticated
	CodeForbidden       = api.CodeForbidden
	CodeTooLarge        = api.CodeTooLarge
	CodeOverflow        = api.CodeOverflow
	CodeTooLate         = api.CodeTooLate
	CodeTooEarly        = api.CodeTooEarly
	CodeIDConflict      = api.CodeIDConflict
	CodeOverloaded      = api.CodeOverloaded
	CodeUnavailable     = api.CodeUnavailable
	CodeNotPrimary      = api.CodeNotPrimary
	CodeTooStale        = api.CodeTooStale
)

// Limits on one call.
const (
	MaxEvents      = api.MaxEvents
	MaxQuestions   = api.MaxQuestions
	MaxStringBytes = api.MaxStringBytes
)

// String returns a string field. An empty string means that the field is absent.
func String(name, v string) Field { return api.String(name, v) }

// Int returns an integer field.
func Int(name string, v int64) Field { return api.Int(name, v) }

// Float returns a floating-point field.
func Float(name string, v float64) Field { return api.Float(name, v) }

// Bool returns a boolean field.
func Bool(name string, v bool) Field { return api.Bool(name, v) }

// StringValue returns a string, for Question.Member.
func StringValue(v string) Value { return api.StringValue(v) }

// IntValue returns an integer, for Question.Member.
func IntValue(v int64) Value { return api.IntValue(v) }

// FloatValue returns a floating-point number, for Question.Member.
func FloatValue(v float64) Value { return api.FloatValue(v) }

// BoolValue returns a boolean, for Question.Member.
func BoolValue(v bool) Value { return api.BoolValue(v) }
