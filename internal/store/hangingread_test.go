package store

import (
	"errors"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
)

func (b *busyShard) awaitDamage(want error) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); !errors.Is(b.machine.Damage(), want); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("the damage is %v, want %v", b.machine.Damage(), want)
		}
	}
}

func TestAMergeGivesUpOnAReadThatHangs(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.store.config.ReadHangsAfter = 30 * time.Millisecond
	end := b.files.HangReads()
	if err := b.merge(); !errors.Is(err, ErrReadHangs) {
		t.Fatalf("the merge ended with %v", err)
	}
	b.awaitDamage(ErrReadHangs)
	end()
	b.awaitDamage(nil)
	b.store.config.ReadHangsAfter = time.Hour
	b.mustMerge()
}

func TestAnEntryWaitsForAHangingReadUntilItsMachineIsReplaced(t *testing.T) {
	for _, want := range []error{nil, ErrReadHangs} {
		b := newShardOnDisk(t, 1)
		b.store.config.ReadHangsAfter = 30 * time.Millisecond
		page, result := engine.Page{File: b.machine.Files()[0].ID, Size: 1}, make(chan error)
		end := b.files.HangReads()
		go func() {
			result <- b.machine.withPages(waitUntilRetired, func(pages *engine.Pages) error {
				if len(pages.List) > 0 {
					return nil
				}
				pages.List = append(pages.List, page)
				return engine.ErrNeedsPages
			})
		}()
		b.awaitDamage(ErrReadHangs)
		if want == nil {
			end()
		} else {
			b.machine.Retire()
			t.Cleanup(end)
		}
		if err := <-result; !errors.Is(err, want) {
			t.Errorf("the wait ended with %v, want %v", err, want)
		}
	}
}
