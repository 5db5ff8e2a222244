package wal

import (
	"errors"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

func TestCrashAtEveryWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(12) {
		for crashAt, crashed := 1, true; crashed; crashAt++ {
			passed := t.Run(fmt.Sprintf("seed=%d/crash=%d", seed, crashAt), func(t *testing.T) {
				f := newFixture(t, seed)
				f.fs.CrashAt(crashAt)
				for i := 0; i < 120 && f.step() == nil; i++ {
					continue
				}
				crashed = f.fs.Crashed()
				f.fs.PowerCut()
				f.expectWhole(f.open())
				f.fill(3)
				f.fs.PowerCut()
				f.expectWhole(f.open())
			})
			if !passed {
				return
			}
		}
	}
}

// Kills, power cuts, failed syncs and full disks follow each other, and strike during recovery too.
func TestFaultsInARow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forSeeds(t, 300, func(f *fixture) {
		for range 20 {
			f.runUntilFailure()
			for {
				if f.rand.IntN(2) == 0 {
					f.fs.PowerCut()
				} else {
					f.fs.Restart()
				}
				f.fs.CrashAt(f.rand.IntN(12))
				found, err := f.tryOpen()
				if err == nil {
					f.fs.CrashAt(0)
					f.expectWhole(found)
					break
				}
				if !errors.Is(err, disk.ErrCrashed) {
					f.t.Fatal(err)
				}
			}
		}
	})
}

func (f *fixture) runUntilFailure() {
	f.fs.CrashAt(1 + f.rand.IntN(60))
	for {
		switch f.rand.IntN(60) {
		case 0:
			f.fs.SetFree(f.rand.Int64N(6000))
		case 1, 2, 3:
			f.fs.SetFree(-1)
		case 4:
			f.fs.FailSync(true)
		case 5:
			f.fs.KeepFull()
		}
		switch err := f.step(); {
		case errors.Is(err, disk.ErrCrashed), errors.Is(err, disk.ErrSyncFailed):
			return
		case !errors.Is(err, ErrFull):
			f.must(err)
		}
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	forSeeds(t, 50, func(f *fixture) {
		f.fill(2)
		f.fs.SetFree(f.rand.Int64N(10000))
		for range 100 {
			f.append(200)
		}
		for range 3 {
			if err := f.sync(); !errors.Is(err, ErrFull) {
				f.t.Fatalf("Sync = %v, want ErrFull", err)
			}
			f.append(30)
		}
		f.fs.SetFree(-1)
		f.must(f.sync())
		if f.synced != f.log.End() {
			f.t.Fatalf("synced %d of %d", f.synced, f.log.End())
		}
		f.fs.PowerCut()
		f.expectWhole(f.open())
	})
}

func TestFailedSyncIsFinal(t *testing.T) {
	f := newFixture(t, 1)
	f.fill(1)
	durable := f.synced
	f.append(20)
	f.fs.FailSync(true)
	for range 2 {
		if err := f.sync(); !errors.Is(err, disk.ErrSyncFailed) || f.synced != durable {
			t.Fatalf("Sync = %d, %v; want %d and the failure", f.synced, err, durable)
		}
	}
	f.fs.Restart()
	f.open()
	if f.recovery.End != durable {
		t.Fatalf("recovered up to %d from the page cache, but the device ends at %d", f.recovery.End, durable)
	}
}
