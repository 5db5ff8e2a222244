package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
)

func openBench(b *testing.B, dir string, visit func(LSN, []byte) error) *Log {
	log, _, err := Open(disk.OS, dir, Options{}, visit)
	if err != nil {
		b.Fatal(err)
	}
	return log
}

// inBackground repeats work until the benchmark ends.
func inBackground(b *testing.B, pause time.Duration, work func() error) {
	var done atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for ; !done.Load(); time.Sleep(pause) {
			if err := work(); err != nil {
				b.Error(err)
				return
			}
		}
	})
	b.Cleanup(func() {
		done.Store(true)
		worker.Wait()
	})
}

func timeCommits(b *testing.B, dir string, batchBytes int) {
	log := openBench(b, dir, nil)
	b.Cleanup(func() { _ = log.Close() })
	inBackground(b, 10*time.Millisecond, func() error {
		if err := log.Trim(log.End()); err != nil {
			return err
		}
		return log.Prepare()
	})
	record := make([]byte, 256)
	var waits []time.Duration
	b.SetBytes(int64(batchBytes))
	for b.Loop() {
		start := time.Now()
		for range batchBytes / len(record) {
			log.Append(record)
		}
		if _, err := log.Sync(); err != nil {
			b.Fatal(err)
		}
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
		b.ReportMetric(float64(waits[int(share*float64(len(waits)-1))].Microseconds()), unit)
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, kib := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(kib, "KiB"), func(b *testing.B) { timeCommits(b, b.TempDir(), kib<<10) })
	}
}

// BenchmarkCommitBesideCheckpoints commits 16 KiB batches while checkpoints of 64 MiB are written flat out.
func BenchmarkCommitBesideCheckpoints(b *testing.B) {
	dir, page := b.TempDir(), make([]byte, 200<<10)
	var written atomic.Int64
	var serial uint64
	inBackground(b, 0, func() error {
		serial++
		w, err := checkpoint.Create(disk.OS, dir, [16]byte{}, 0, serial, nil)
		if err != nil {
			return err
		}
		for w.Size() < 64<<20 && w.Page(page) == nil {
			written.Add(int64(len(page)))
		}
		return errors.Join(w.Commit(), checkpoint.Remove(disk.OS, dir, 0, serial-1))
	})
	timeCommits(b, dir, 16<<10)
	b.ReportMetric(float64(written.Load())/1e6/b.Elapsed().Seconds(), "checkpoint-MB/s")
}

func BenchmarkOpen(b *testing.B) {
	const logBytes = 512 << 20
	for _, size := range []int{100, 4000} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			dir, record := b.TempDir(), make([]byte, size)
			log := openBench(b, dir, nil)
			for log.End() < logBytes {
				for range 1 << 20 / size {
					log.Append(record)
				}
				if _, err := log.Sync(); err != nil {
					b.Fatal(err)
				}
			}
			b.SetBytes(logBytes)
			for _ = log.Close(); b.Loop(); _ = log.Close() {
				log = openBench(b, dir, func(LSN, []byte) error { return nil })
			}
		})
	}
}
