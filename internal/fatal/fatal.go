// Package fatal keeps a panic from being swallowed.
package fatal

import (
	"fmt"
	"runtime/debug"
)

// OnPanic is to be deferred. It makes a panic end the process even if a caller would recover it, as net/http does for a
// handler. Use it where a panic leaves shared state locked and half changed: the process would live on and serve
// nobody, and nothing would restart it.
func OnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}
