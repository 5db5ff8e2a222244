package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
)

// Code names the cause of an Error, for programs.
type Code string

// Codes of requests that failed, and of events that were not saved.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated"
	CodeForbidden       Code = "forbidden"
	CodeNotFound        Code = "not_found"
	CodeTooLarge        Code = "too_large"
	CodeOverflow        Code = "overflow"
	CodeTooLate         Code = "too_late"
	CodeTooEarly        Code = "too_early"
	CodeIDConflict      Code = "id_conflict"
	CodeErased          Code = "erased"
	CodeHotKey          Code = "hot_key"
	CodeOverloaded      Code = "overloaded"
	CodeUnavailable     Code = "unavailable"
	CodeNotPrimary      Code = "not_primary"
	CodeTooStale        Code = "too_stale"
)

// Retryable reports whether the same request may succeed later.
func (c Code) Retryable() bool {
	return c == CodeOverloaded || c == CodeUnavailable || c == CodeNotPrimary || c == CodeTooStale
}

// Error is a refusal or a failure. Its message names the field and the cause.
type Error struct {
	Code      Code   `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
	// Entities, with CodeHotKey, names the types of the check's entities that are hot.
	Entities []string `json:"entities,omitempty"`
	// Cause is context.Canceled or context.DeadlineExceeded if that ended a Go client's call.
	Cause error `json:"-"`

	// loggable, if set, is the message without the refusal that it cites.
	loggable string
}

// Errorf returns an Error that is retryable if its code is.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Retryable: code.Retryable()}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Citing returns a copy of e whose message goes on with some words, and then with the message of a refusal. Use it wherever
// one error includes another, since it keeps the refusal's text out of the logs.
func (e *Error) Citing(words string, refusal *Error) *Error {
	both := *e
	both.Message = e.Message + words + refusal.Message
	both.loggable = e.Loggable() + words + cmp.Or(refusal.Loggable(), string(refusal.Code))
	return &both
}

// Loggable returns as much of the message as a log may hold. A retryable error describes the cluster. Any other may quote a
// caller's key or value, so it gives nothing.
func (e *Error) Loggable() string {
	if !e.Code.Retryable() {
		return ""
	}
	return cmp.Or(e.loggable, e.Message)
}

// LogValue has package slog write only the code and the loggable text.
func (e *Error) LogValue() slog.Value {
	if text := e.Loggable(); text != "" {
		return slog.StringValue(string(e.Code) + ": " + text)
	}
	return slog.StringValue(string(e.Code))
}

// DeniesToken reports whether the error refuses the caller's token or its rights. e may be nil.
func (e *Error) DeniesToken() bool {
	return e != nil && (e.Code == CodeForbidden || e.Code == CodeUnauthenticated)
}

// TimedOut reports whether the call's timeout ended it.
func (e *Error) TimedOut() bool { return errors.Is(e.Cause, context.DeadlineExceeded) }

func (e *Error) Unwrap() error { return e.Cause }

// Is makes errors.Is match any Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Quote makes a caller's text fit for a message: quoted, escaped and short.
func Quote(text string) string {
	const most = 64
	if len(text) > most {
		return strconv.Quote(text[:most]) + "..."
	}
	return strconv.Quote(text)
}
