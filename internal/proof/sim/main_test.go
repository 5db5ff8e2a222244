package sim

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a simulation's heap is small, and nearly all garbage
	m.Run()
}
