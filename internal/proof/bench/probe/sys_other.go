//go:build !linux

package probe

import (
	"os"
	"runtime"
)

// AllowedCPUs returns the empty set: only Linux pins processes.
func AllowedCPUs() CPUs { return nil }

// Pin does nothing.
func (CPUs) Pin(int) error { return nil }

// ProcessorName returns the architecture.
func ProcessorName() string { return runtime.GOARCH }

func syncData(f *os.File) error { return f.Sync() }

// Meter counts nothing: only Linux gives a process's counts.
type Meter struct{}

// NewMeter returns a Meter.
func NewMeter(int, bool) *Meter { return new(Meter) }

// Read returns zeros.
func (*Meter) Read() Work { return Work{} }

// Close does nothing.
func (*Meter) Close() {}

// FaultIn touches memory.
func FaultIn(memory []byte) { touch(memory) }
