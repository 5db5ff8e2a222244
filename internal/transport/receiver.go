package transport

import "github.com/latelydb/lately/internal/wire/api"

// A Receiver takes a call's outcome, exactly once, and must not block. It is an interface so that the public package
// can adapt its callers' callbacks without allocating a closure for each call.
type Receiver[T any] interface {
	Receive(result T, err *api.Error)
}

// callback makes a Receiver of a function.
type callback[T any] func(T, error)

func (done callback[T]) Receive(result T, err *api.Error) {
	if err == nil { // a nil *api.Error is not a nil error
		done(result, nil)
		return
	}
	done(result, err)
}

// wait turns a call with a callback into a blocking one.
func wait[T any](start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	finished := make(chan outcome, 1)
	start(func(value T, err error) { finished <- outcome{value, err} })
	o := <-finished
	return o.value, o.err
}
