package engine

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// errPanicked wraps ErrInvalid, so that no client takes the query to the shard's other copies.
var errPanicked = fmt.Errorf("%w: it met a bug in Lately, and the node's log has the trace", ErrInvalid)

// failOnPanic is deferred by the steps that answer a question. They change neither the shard nor its pending totals, so a panic there
// fails one query. Counting a check's event does change those totals, and a panic in that ends the node.
func failOnPanic(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("a read has panicked; please report this", "cause", cause, "stack", string(debug.Stack()))
		*err = errPanicked
	}
}
