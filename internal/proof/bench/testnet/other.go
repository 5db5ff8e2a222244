//go:build !linux

package testnet

import (
	"errors"
	"io"
	"os"
)

var errNeedsLinux = errors.New("a test network needs Linux")

// Isolate fails.
func Isolate() error { return errNeedsLinux }

// RealTime fails.
func RealTime() error { return errNeedsLinux }

// Background fails.
func Background() error { return errNeedsLinux }

// Route fails.
func Route(io.Reader, io.Writer) error { return errNeedsLinux }

// Apply fails.
func (*SlowDisk) Apply() error { return errNeedsLinux }

func openNamespace(bool) (*os.File, error) { return nil, errNeedsLinux }

func enter(*os.File) error { return errNeedsLinux }
