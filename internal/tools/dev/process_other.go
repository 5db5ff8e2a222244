//go:build !linux

package dev

// awaitStop doesn't wait: only Linux offers a way that leaves the child for its other waiter.
func awaitStop(int) error { return nil }
