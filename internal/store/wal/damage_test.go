package wal

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	whole := newFixture(t, 1)
	whole.fill(8)
	segments := slices.Clone(whole.log.segments)
	whole.must(whole.log.Close())
	for i, s := range segments {
		end := int(s.offset(s.end))
		if i == len(segments)-1 {
			end -= barrierBytes // nothing follows the closing barrier to vouch for it
		}
		for offset := range end {
			if offset >= headerBytes && offset < bodyOffset {
				continue
			}
			f := *whole
			f.fs, f.appended = whole.fs.Clone(), slices.Clone(whole.appended)
			f.fs.FlipBit(whole.log.files.path(s.number, segmentSuffix), offset*8+offset%8)
			f.expectDamage()
		}
	}
}

func TestLostSectorsAndSegments(t *testing.T) {
	for name, spoil := range map[string]func(f *fixture, paths []string){
		"zeroed header":          func(f *fixture, p []string) { f.fs.Zero(p[1], 0, 512) },
		"zeroed first header":    func(f *fixture, p []string) { f.fs.Zero(p[0], 0, 512) },
		"zeroed body":            func(f *fixture, p []string) { f.fs.Zero(p[1], bodyOffset, 4096) },
		"zeroed end":             func(f *fixture, p []string) { f.fs.Zero(p[1], bodyOffset+200, 4096) },
		"missing middle segment": func(f *fixture, p []string) { f.must(f.fs.Remove(p[2])) },
		"segment under another's name": func(f *fixture, p []string) {
			f.must(f.fs.Rename(p[2], p[1]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.fill(20)
			spoil(f, f.paths(segmentSuffix))
			f.expectDamage()

			f.must(f.log.NewID())
			id := f.log.ID()
			f.fill(10)
			f.fs.PowerCut()
			f.expectWhole(f.open())
			if f.recovery.ID != id {
				t.Fatalf("ID = %x, want the new one, %x", f.recovery.ID, id)
			}
		})
	}
}

// The caller answers damage with records of its own. It must not lose both.
func TestDamageIsReportedUntilTheAnswerIsDurable(t *testing.T) {
	forSeeds(t, 200, func(f *fixture) {
		f.fill(10)
		f.fs.Zero(f.paths(segmentSuffix)[1], bodyOffset+100, 10)
		f.expectDamage()
		f.must(f.log.NewID())
		f.append(200)
		f.append(200)
		end := f.log.End()
		f.fs.CrashAt(1 + f.rand.IntN(16))
		_ = f.sync()
		f.fs.PowerCut()
		f.open()
		if !f.recovery.Damaged && f.recovery.End != end {
			f.t.Fatalf("recovered %+v: neither the damage nor the answer, which ends at %d", f.recovery, end)
		}
	})
}

func TestReadNoticesDamage(t *testing.T) {
	f := newFixture(t, 1)
	f.fill(1)
	at := f.appended[1].at
	f.fs.FlipBit(f.paths(segmentSuffix)[0], int(f.log.segments[0].offset(at)+10)*8)
	if _, err := f.log.Read(at, nil); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("Read = %v, want ErrDamaged", err)
	}
}

func TestForeignFilesAreRefusedAndLeftAlone(t *testing.T) {
	newer := disk.Format{Magic: format.Magic, Version: format.Version + 1}
	for want, preamble := range map[error][]byte{
		disk.ErrOtherCluster: format.AppendPreamble(nil, [16]byte{9}),
		disk.ErrNewerFormat:  newer.AppendPreamble(nil, testCluster),
	} {
		f := newFixture(t, 1)
		f.fill(10)
		f.must(f.log.Prepare())
		before := f.fs.Paths()
		file, err := f.fs.Open(before[1])
		f.must(err)
		_, err = file.WriteAt(preamble, 0)
		f.must(err)
		if found, err := f.tryOpen(); !errors.Is(err, want) || len(found) > 0 {
			t.Errorf("Open = %v after %d records, want %v", err, len(found), want)
		}
		if after := f.fs.Paths(); !slices.Equal(before, after) {
			t.Errorf("files changed from %v to %v", before, after)
		}
	}
}

// FuzzOpen overwrites part of a segment. Whatever is recovered must be what was
// appended, and the log must go on working.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte("LATELYLG"), false)
	f.Add(uint8(1), uint16(bodyOffset+openingBytes+4), bytes.Repeat([]byte{0xff}, 12), false)
	f.Add(uint8(3), uint16(bodyOffset+20), []byte{}, true)
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, garbage []byte, truncate bool) {
		x := newFixture(t, 1)
		x.fill(10)
		paths := x.paths(segmentSuffix)
		file, err := x.fs.Open(paths[int(which)%len(paths)])
		x.must(err)
		at := int64(offset) % (bodyOffset + 700)
		_, err = file.WriteAt(garbage, at)
		x.must(err)
		if truncate {
			x.must(file.Truncate(at + int64(len(garbage))))
		}
		x.must(file.Sync())
		x.expectPrefix(x.open())
		x.must(x.log.NewID())
		x.trimmed = x.recovery.Start
		x.fill(2)
		x.fs.PowerCut()
		x.expectWhole(x.open())
	})
}
