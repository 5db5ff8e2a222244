package client

import (
	"log/slog"
	"runtime/debug"

	"github.com/latelydb/lately/internal/wire/api"
)

// errPanicked is not retryable, since another node runs the same code.
var errPanicked = &api.Error{Code: api.CodeUnavailable, Message: "this check met a bug in Lately, and the log of the process that ran it has the trace"}

// failOnPanic is deferred by the steps that plan, decode and compute a check. They change only that check's own memory, so a panic
// there fails the check and leaves the client whole. A panic anywhere else in the client ends the process (package fatal).
func failOnPanic(err **api.Error) {
	if cause := recover(); cause != nil {
		slog.Error("a check has panicked; please report this", "cause", cause, "stack", string(debug.Stack()))
		*err = errPanicked
	}
}
