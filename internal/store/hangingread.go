package store

import (
	"errors"
	"time"
)

// ErrReadHangs reports a read of a data file that has taken longer than Config.ReadHangsAfter. Until that read ends, its machine counts
// as damaged, so the node fetches a peer's copy. If the read succeeds after all, nothing is left of the damage.
var ErrReadHangs = errors.New("a read of a data file hangs")

// patience says what to do about a read that hangs.
type patience uint8

const (
	// giveUp is for work that can be left undone.
	giveUp patience = iota
	// waitUntilRetired is for work that the machine can't go on without.
	waitUntilRetired
)

// hangTicks is in how many steps a read is timed, so that a pause of the whole process counts as one.
const hangTicks = 30

// readPages runs a fetch's reads, one by one. If it fails, the fetch is released for the caller, once no read uses its buffers.
func (m *Machine) readPages(fetch *PageFetch, p patience) error {
	limit := m.files.store.config.ReadHangsAfter
	for i := range fetch.Reads {
		if limit == 0 {
			fetch.Reads[i].Run()
			continue
		}
		done := make(chan struct{})
		go func() {
			fetch.Reads[i].Run()
			close(done)
		}()
		ticks := 0
		if awaitClosed(done, limit/hangTicks, func() bool { ticks++; return ticks < hangTicks }) {
			continue
		}
		if report := m.files.store.config.OnDamage; m.files.hanging.Add(1) == 1 && report != nil {
			report(m.files.group, ErrReadHangs)
		}
		if p == giveUp || !awaitClosed(done, limit/hangTicks, func() bool { return !m.retired.Load() }) {
			go func() {
				<-done
				fetch.Release()
				m.files.hanging.Add(-1)
			}()
			return ErrReadHangs
		}
		m.files.hanging.Add(-1)
	}
	return nil
}

// awaitClosed reports whether the channel was closed before goesOn, which it calls at intervals, returned false.
func awaitClosed(done <-chan struct{}, interval time.Duration, goesOn func() bool) bool {
	for {
		select {
		case <-done:
			return true
		case <-time.After(interval):
			if !goesOn() {
				return false
			}
		}
	}
}
