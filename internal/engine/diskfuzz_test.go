package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/engine/pagefile"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A backup comes from a client, who can make every checksum fit. Each -first-seed forges other bytes.
func TestARestoreSurvivesForgedBytesOfObjectsOnDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	text := strings.ReplaceAll(fuzzSchema, "keep: 1h", "keep: 1h, store: disk")
	b, r, random := newFuzzBase(t), newDiskRig(t, text), rand.New(rand.NewPCG(*firstSeed, 2))
	r.pool.inlineBytes = alwaysInlineBytes
	save := func(from, to int64) {
		for i := from; i < to; i++ {
			r.must(r.live(event(fmt.Sprint("d", i), noon-i*second, api.String("k", []string{"big", "small"}[oneIf(i%30 == 1)]),
				api.Int("n", i*1000), api.Float("x", float64(i%5)), api.String("s", "word"))))
		}
	}
	save(0, 180)
	r.settle()
	save(180, 183)
	r.evolve(text + "      added: {counter: {}, keep: 1h, bucket: 1m}\n")
	save(210, 212)

	file, snapshot := r.shard.store.disk.ranges[0].file, slices.Concat(drain(r.shard.Snapshot())...)
	var entries []fileEntry
	if err := r.shard.device.supply(nil, func(pages *Pages) (err error) {
		entries, _, err = r.shard.store.scan(nil, pages, file, 0)
		return err
	}); err != nil || len(entries) != 2 {
		t.Fatalf("the file has %d entries: %v", len(entries), err)
	}
	restores := func() bool {
		binary.LittleEndian.PutUint32(snapshot[len(snapshot)-crc32.Size:], crc32.Checksum(snapshot[:len(snapshot)-crc32.Size], castagnoli))
		stream, writer := AppendFileHeader(bytes.Clone(snapshot), file.File), new(pagefile.Writer)
		writer.Reset(file.ID)
		for _, e := range entries {
			stream = writer.Add(stream, e.hash, e.key, e.entry)
		}
		stream, _ = writer.Finish(stream)
		target := &rig{t: t, shard: NewShard(b.pool, testSecret, 0, 1), now: noon}
		target.shard.UseDisk(new(disktest.Disk))
		outcomes := target.apply(codec.SetRules(codec.NewestRules), codec.RestoreBegin(), codec.RestorePage(0, stream), codec.RestoreEnd())
		if random.IntN(2) == 0 {
			target.apply(r.erasure("e", "gone")...)
			target.shard.BeginPurge()
			(&merger{files: file.ID}).mergeAll(t, target.shard)
		}
		b.exercise(t, target.shard)
		return outcomes[3] == codec.Saved
	}
	if !restores() {
		t.Fatal("the true backup is refused")
	}
	for _, data := range [][]byte{snapshot, entries[0].entry, entries[1].entry} {
		for i := random.IntN(8); i < len(data); i += 1 + random.IntN(8) {
			flip := []byte{1 << random.IntN(8), byte(1 + random.IntN(255))}[random.IntN(2)]
			data[i] ^= flip
			restores()
			data[i] ^= flip
		}
	}
}
