package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

const testDir = "/log"

var testCluster = [16]byte{1, 2, 3}

type record struct {
	at   LSN
	data []byte
}

// fixture is a log on a crashing disk, beside a plain list of what was appended.
type fixture struct {
	t        testing.TB
	fs       *disk.Mem
	source   *rand.ChaCha8
	rand     *rand.Rand
	log      *Log
	recovery Recovery
	appended []record
	synced   LSN
	trimmed  LSN

	segmentBytes int64
}

func newFixture(t testing.TB, seed uint64) *fixture {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	f := &fixture{t: t, fs: disk.NewMem(seed), source: source, rand: rand.New(source), segmentBytes: 600}
	f.open()
	return f
}

func (f *fixture) tryOpen() (found []record, err error) {
	options := Options{Cluster: testCluster, SegmentBytes: f.segmentBytes, Rand: f.source}
	f.log, f.recovery, err = Open(f.fs, testDir, options, func(at LSN, data []byte) error {
		found = append(found, record{at, slices.Clone(data)})
		return nil
	})
	return found, err
}

func (f *fixture) open() []record {
	f.t.Helper()
	found, err := f.tryOpen()
	f.must(err)
	return found
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) append(size int) {
	data := make([]byte, size)
	_, _ = f.source.Read(data)
	f.appended = append(f.appended, record{f.log.Append(data[:size/2], data[size/2:]), data})
}

func (f *fixture) sync() (err error) {
	f.synced, err = f.log.Sync()
	return err
}

// fill appends and syncs so many batches of three records.
func (f *fixture) fill(batches int) {
	f.t.Helper()
	for range batches {
		for range 3 {
			f.append(20 + f.rand.IntN(60))
		}
		f.must(f.sync())
	}
}

// step does one random operation.
func (f *fixture) step() error {
	switch n := f.rand.IntN(40); {
	case n < 20:
		f.append(f.rand.IntN(200))
	case n < 21:
		f.append(5000)
	case n < 30:
		return f.sync()
	case n < 34:
		return f.log.Prepare()
	case n < 37:
		f.trimmed = max(f.trimmed, LSN(f.rand.Uint64N(uint64(f.synced)+1)))
		return f.log.Trim(f.trimmed)
	case n < 38:
		f.log.Rotate()
	case n < 39:
		return f.log.NewID()
	default:
		return f.log.Scrub()
	}
	return nil
}

// expectPrefix checks that found is a gapless run of what was appended, from
// the log's start, and makes it the list from which the test goes on.
func (f *fixture) expectPrefix(found []record) {
	f.t.Helper()
	want := slices.DeleteFunc(f.appended, func(r record) bool { return r.at < f.recovery.Start || r.at >= f.recovery.End })
	if !slices.EqualFunc(found, want, func(a, b record) bool { return a.at == b.at && bytes.Equal(a.data, b.data) }) {
		f.t.Fatalf("recovered %d records that are not the %d appended in %+v", len(found), len(want), f.recovery)
	}
	f.expectReadable(found)
	f.appended, f.synced = found, f.recovery.End
	f.trimmed = min(f.trimmed, f.synced)
}

func (f *fixture) expectReadable(records []record) {
	f.t.Helper()
	for _, r := range records {
		if data, err := f.log.Read(r.at, nil); err != nil || !bytes.Equal(data, r.data) {
			f.t.Fatalf("Read(%d) = %d bytes, %v; want the %d that were appended", r.at, len(data), err, len(r.data))
		}
	}
}

// expectWhole checks that a reopened log has every synced record that was not trimmed.
func (f *fixture) expectWhole(found []record) {
	f.t.Helper()
	if r := f.recovery; r.Damaged || r.End < f.synced || r.Start > max(f.trimmed, firstLSN) {
		f.t.Fatalf("recovered %+v; want no damage, and all of [%d, %d)", r, f.trimmed, f.synced)
	}
	f.expectPrefix(found)
}

func (f *fixture) expectDamage() {
	f.t.Helper()
	f.fs.Restart()
	found := f.open()
	if !f.recovery.Damaged {
		f.t.Fatalf("recovered %+v; want damage", f.recovery)
	}
	f.expectPrefix(found)
}

func (f *fixture) paths(suffix string) []string {
	return slices.DeleteFunc(f.fs.Paths(), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

func forSeeds(t *testing.T, seeds int, test func(f *fixture)) {
	for seed := range uint64(seeds) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(newFixture(t, seed)) }) {
			return
		}
	}
}
