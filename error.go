package lately

import (
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// Error is the type of every error from this package. Its message names the field and the cause.
type Error struct {
	Code      Code   `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"` // the same call may succeed later
	// Entities, with CodeHotKey, names the types of the check's entities that are hot, such as "card".
	Entities []string `json:"entities,omitempty"`
	// Cause is context.Canceled or context.DeadlineExceeded if that ended the call.
	Cause error `json:"-"`

	loggable string //nolint:unused // its twin in package api uses it
}

// Error returns the code and the message.
func (e *Error) Error() string { return as[*api.Error](e).Error() }

// Unwrap returns the Cause.
func (e *Error) Unwrap() error { return e.Cause }

// Is makes errors.Is match any Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Code names the cause of an Error, for programs.
type Code string

// The causes of an Error. The last four are retryable.
const (
	CodeInvalid         Code = "invalid"         // the message says what is wrong with the call or the event
	CodeUnauthenticated Code = "unauthenticated" // the token is missing or unknown
	CodeForbidden       Code = "forbidden"       // the token's role doesn't allow the call
	CodeNotFound        Code = "not_found"       // the cluster has nothing of that name
	CodeTooLarge        Code = "too_large"       // the call passes a limit, such as MaxEvents
	CodeOverflow        Code = "overflow"        // a sum doesn't fit in 64 bits
	CodeTooLate         Code = "too_late"        // the event is over 5 minutes behind the cluster's clock
	CodeTooEarly        Code = "too_early"       // the event is over 1 minute ahead of it
	CodeIDConflict      Code = "id_conflict"     // the event's ID was saved with other values
	CodeErased          Code = "erased"          // the event is from before the erasure of one of its entities
	CodeHotKey          Code = "hot_key"         // nodes are overloaded, and one of the check's keys has far more than its share of checks
	CodeOverloaded      Code = "overloaded"      // a node, or the client, has too much to do
	CodeUnavailable     Code = "unavailable"     // no copy of a shard could serve the call in time
	CodeNotPrimary      Code = "not_primary"     // the node of WithOnlyNode is not the shard's primary
	CodeTooStale        Code = "too_stale"       // no secondary is fresh enough
)

// Retryable reports whether a call that failed with this code may succeed later.
func (c Code) Retryable() bool { return api.Code(c).Retryable() }

// HTTPStatus returns the status that the HTTP interface gives for this code.
func (c Code) HTTPStatus() int { return wire.HTTPStatus(api.Code(c)) }
