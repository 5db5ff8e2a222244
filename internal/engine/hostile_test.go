package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These tests play a client that holds the cluster's secret, and so chooses every hash that it sends or that can be
// worked out from that.

const hostileSchema = `
fields: {k: string, m: string, n: int, x: float}
entities:
  e:
    key: k
    seen: {keep: 30d}
    objects:
      count: {counter: {}, keep: 4h, bucket: 1ms}
      set: {distinct: {of: m, first_seen: true}, keep: 30d, bucket: 1s}
      sum: {counter: {sum: n}, keep: 30d, bucket: 1s}
      float: {counter: {sum: x}, keep: 30d, bucket: 1s}
      log: {sequence: {fields: [m], limit: 1000}, keep: 30d}
`

// collidingKey returns the n-th of the keys that have one hash under k: its first factor is zero.
func collidingKey(k hashing.KeyHasher, n uint64) []byte {
	key := append([]byte{1}, "fifteen bytes.."...)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(key, k.Each), n)
}

// forgery is an update for hostileSchema, with its hashes as given.
type forgery struct {
	key    []byte
	time   int64
	id     uint64
	idHigh byte
	member uint64
	number int64
	text   int // bytes in its item
}

func (f forgery) data() []byte {
	data := binary.LittleEndian.AppendUint16(codec.AppendTime(nil, f.time), uint16(len(f.key)))
	data = append(binary.LittleEndian.AppendUint64(append(data, f.key...), f.id), f.idHigh, 0, 0, 0, 0b111111)
	data = binary.AppendVarint(binary.LittleEndian.AppendUint64(data, f.member), f.number)
	data = binary.LittleEndian.AppendUint64(data, uint64(f.number)&^(1<<52)) // any finite float
	return codec.AppendBytesCell(data, bytes.Repeat([]byte{byte(f.member)}, f.text))
}

func (r *rig) forge(encoder *codec.Encoder, n int, nth func(uint64) forgery) []byte {
	var builder codec.Builder
	builder.Reset(encoder)
	for i := range uint64(n) {
		builder.Add(nth(i).data())
	}
	return builder.AppendTo(nil)
}

func (r *rig) forgeLive(n int, nth func(uint64) forgery) []byte {
	return r.forge(r.codec.NewEncoder(), n, nth)
}

func (r *rig) wantCountOf(key []byte, want string) {
	r.t.Helper()
	r.want(question("e", string(key[1:]), "count", hour), want)
}

// checkIndexes fails if the directory is out of proportion, or if a search for some ID would go through many lines.
func checkIndexes(t testing.TB, st *store) {
	t.Helper()
	if x := &st.index; int64(len(x.Directory)) > 1+2*x.Records/keyindex.MinRecordsPerEntry {
		t.Fatalf("%d records have a directory of %d entries", x.Records, len(x.Directory))
	}
	if st.ids.Crowded() {
		t.Fatal("too many lines of the ID index in a row have spilled")
	}
}

func TestKeysAimedWithTheClustersSecretAllApply(t *testing.T) {
	r := newRig(t, hostileSchema)
	binder := r.shard.store.binder
	if binder.Hash(collidingKey(binder, 1)) != binder.Hash(collidingKey(binder, 2)) {
		t.Fatal("the keys don't collide")
	}
	aimed := func(i uint64) forgery {
		return forgery{key: collidingKey(binder, i), time: noon, id: mix(i), member: i}
	}
	r.must(r.forgeLive(400, aimed))
	// The first release survives this many, and its log must replay to the same state.
	if got := r.shard.Digest(); got != 0x1612b82399dfab01 {
		t.Fatalf("the digest is %#x", got)
	}
	r.must(r.forgeLive(20_000, func(i uint64) forgery { return aimed(400 + i) }))
	r.restart()
	checkIndexes(t, r.shard.store)
	for i := range uint64(20_400) {
		r.wantCountOf(collidingKey(binder, i), "1")
	}
}

func TestAnIndexWhoseSecretLeaksTakesAnother(t *testing.T) {
	r := newRig(t, hostileSchema)
	var keys [][]byte
	add := func(key func(uint64) []byte) {
		r.must(r.forgeLive(2000, func(i uint64) forgery {
			keys = append(keys, key(i))
			return forgery{key: key(i), time: noon, id: mix(uint64(len(keys)))}
		}))
	}
	add(func(i uint64) []byte { return fmt.Append([]byte{1}, i) })
	digest, sn := r.shard.Digest(), r.shard.Snapshot()
	first, _ := sn.next(nil, 100_000)
	for range 3 {
		leaked := r.shard.store.index.KeyHasher
		add(func(i uint64) []byte { return collidingKey(leaked, i) })
		checkIndexes(t, r.shard.store)
	}
	if rebuilds := r.shard.store.index.Rebuilds; rebuilds != 3 {
		t.Fatalf("three leaks caused %d rebuilds", rebuilds)
	}
	for _, key := range keys {
		r.wantCountOf(key, "1")
	}
	loaded := load(t, r.pool, append([][]byte{first}, drain(sn)...))
	defer loaded.Close()
	if loaded.Digest() != digest {
		t.Fatal("a snapshot that spans the rebuilds isn't the state at its cut")
	}
}

func TestChosenIDHashesAreSpread(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	key := []byte("\x01key")
	for _, shift := range []int{0, 24, 47} {
		t.Run(fmt.Sprint("consecutive from bit ", shift), func(t *testing.T) {
			r := newRig(t, hostileSchema)
			command := r.forgeLive(50_000, func(i uint64) forgery { return forgery{key: key, time: noon, id: i << shift} })
			r.must(command)
			checkIndexes(t, r.shard.store)
			r.restart()
			checkIndexes(t, r.shard.store)
			r.expect(codec.Duplicate, command)
			r.wantCountOf(key, "50000")
		})
	}
}

func TestAWriteTrimsOneLeafOfAStaleSet(t *testing.T) {
	r, key := newRig(t, hostileSchema), []byte("\x01key")
	sighting := func(member uint64) func(uint64) forgery {
		return func(i uint64) forgery { return forgery{key: key, time: r.now, id: member + i, member: member + i} }
	}
	r.must(r.forgeLive(20_000, sighting(0)))
	r.pass(hour)
	r.must(r.forgeLive(1, sighting(1<<40)))
	r.evolve(strings.Replace(hostileSchema, "true}, keep: 30d", "true}, keep: 1m", 1))
	members := func() int64 {
		st := r.shard.store
		record := st.Block(st.index.Find(key, st.index.Hash(key)).Ref())
		return st.treeAt(record[record.Find(2).Start:], 0).Rows
	}
	r.must(r.forgeLive(1, func(uint64) forgery { return forgery{key: key, time: r.now, id: 1 << 50, member: 5} }))
	if members() < 19_900 {
		t.Fatalf("one write trimmed all but %d members", members())
	}
	r.want(question("e", "key", "set", minute), "2")
	r.restart()
	sweepAll(r.shard)
	if members() != 2 {
		t.Fatalf("%d members are left", members())
	}
}

func TestABackupThatRepeatsAnIDIsRefused(t *testing.T) {
	r := newRig(t, hostileSchema)
	r.must(codec.SetRules(codec.RulesV2))
	r.must(r.forgeLive(2, func(i uint64) forgery { return forgery{key: []byte("\x01key"), time: noon, id: i} }))
	ids := bytes.Clone(r.shard.store.ids.BytesFrom(0, 2))
	backup := bytes.Join(drain(r.shard.Snapshot()), nil)
	forged := bytes.Replace(backup[:len(backup)-crc32.Size], ids, bytes.Repeat(ids[:dedup.IDBytes], 2), 1)
	forged = binary.LittleEndian.AppendUint32(forged, crc32.Checksum(forged, castagnoli))
	r.must(codec.RestoreBegin())
	r.expect(codec.Invalid, codec.RestorePage(0, forged))
	r.must(codec.RestoreBegin())
	r.must(codec.RestorePage(0, backup))
}

func TestAForgedSchemaIsRefusedUndecoded(t *testing.T) {
	r := newRig(t, hostileSchema)
	command := append([]byte{byte(codec.KindSetSchema)}, `{"entities":[{"objects":[`+strings.Repeat("{},", 5<<20)+"{}]}]}"...)
	underCaps(t, len(command), func() { r.expect(codec.Invalid, command) })
}

func TestOversizedCommandsAreRefusedAtAdmission(t *testing.T) {
	r := newRig(t, hostileSchema)
	same := func(uint64) forgery { return forgery{key: []byte("\x01key"), time: noon} }
	if err := codec.Validate(r.forgeLive(codec.MaxLiveUpdates, same)); err != nil {
		t.Error(err)
	}
	if err := codec.Validate(codec.RestorePage(0, make([]byte, MaxPageBytes))); err != nil {
		t.Error(err)
	}
	for _, command := range [][]byte{r.forgeLive(codec.MaxLiveUpdates+1, same), codec.RestorePage(0, make([]byte, 8*MaxPageBytes))} {
		if err := codec.Validate(command); err == nil || !strings.Contains(err.Error(), "the limit is") {
			t.Errorf("a command of %d bytes: %v", len(command), err)
		}
	}
}

// underCaps fails if applying so many bytes takes CPU time or Go memory out of all proportion. The time is a hundred
// times the usual, and is there to catch what grows with the square. It is the thread's own, so a busy machine adds none.
func underCaps(t testing.TB, size int, apply func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	started := threadCPUTime(t)
	apply()
	took := threadCPUTime(t) - started
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(32<<20+16*size) || took > 2*time.Second+time.Duration(size)*3*time.Microsecond {
		t.Fatalf("%d bytes took %v, and allocated %d", size, took, allocated)
	}
}

func threadCPUTime(t testing.TB) time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
		t.Fatal(err)
	}
	return time.Duration(used.Nano())
}

// pattern returns a sequence of numbers of a kind that upsets hash tables or search trees.
func pattern(kind byte, random *rand.Rand) func(uint64) uint64 {
	start, shift := []uint64{0, math.MaxUint64 - 500, random.Uint64()}[random.IntN(3)], random.IntN(64)
	return []func(uint64) uint64{
		func(uint64) uint64 { return start },
		func(i uint64) uint64 { return start + i },
		func(i uint64) uint64 { return start - i },
		func(i uint64) uint64 { return i << shift },
		func(i uint64) uint64 { return start ^ i ^ -(i & 1) }, // from both ends inward
		func(i uint64) uint64 { return 1<<(i%64) + i/64 },
		func(i uint64) uint64 { return start + i%300 },
		func(i uint64) uint64 { return mix(start + i) },
	}[kind%8]
}

// FuzzChosenHashes reads each six bytes as the patterns of a command's keys, IDs, members, times, numbers and sizes.
// A second copy, with other secrets, must give the same outcomes.
func FuzzChosenHashes(f *testing.F) {
	slowtest.SkipUnlessRace(f)
	random := rand.New(rand.NewPCG(1, 1))
	for range 8 {
		f.Add(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.Uint64()), random.Uint64())
	}
	f.Add([]byte{9, 1, 1, 1, 7, 0, 0, 1, 2, 2, 3, 1, 0, 3, 4, 4, 5, 7}, uint64(0))
	f.Fuzz(func(t *testing.T, script []byte, seed uint64) {
		r, twin, random, sent := newRig(t, hostileSchema), newRig(t, hostileSchema), rand.New(rand.NewPCG(seed, 0)), 0
		if seed%4 > 0 {
			r.must(codec.SetRules(codec.RulesV2))
			twin.must(codec.SetRules(codec.RulesV2))
		}
		twin.restart() // which draws other secrets
		for ; len(script) >= 6 && sent < 4<<20; script = script[6:] {
			command := r.hostileCommand(script, random)
			sent += len(command)
			var outcomes []codec.Outcome
			underCaps(t, len(command), func() { outcomes = r.apply(command) })
			if spell(twin.apply(command)) != spell(outcomes) {
				t.Fatal("two copies gave different outcomes")
			}
			if used := r.shard.Stats().Bytes; used > int64(1<<20+8*sent) {
				t.Fatalf("%d bytes of commands take %d", sent, used)
			}
			checkIndexes(t, r.shard.store)
			twin.restart()
		}
		checkAccounts(t, r.shard)
		if r.shard.Digest() != twin.shard.Digest() {
			t.Fatal("two copies differ")
		}
	})
}

func (r *rig) hostileCommand(kinds []byte, random *rand.Rand) []byte {
	var patterns [6]func(uint64) uint64
	for i := range patterns {
		patterns[i] = pattern(kinds[i], random)
	}
	encoder, reach, hasher := r.codec.NewEncoder(), uint64(6*minute), r.shard.store.binder
	if kinds[3]&8 != 0 {
		chunk, _ := r.codec.NewChunk(&api.Import{Job: "forged", Chunk: random.Uint64(), Disjoint: r.shard.Rules() >= codec.RulesV2})
		encoder, reach = chunk.NewEncoder(), uint64(31*day)
	}
	if kinds[0]&16 != 0 {
		hasher = r.shard.store.index.KeyHasher
	}
	return r.forge(encoder, 5000, func(i uint64) forgery {
		key := binary.LittleEndian.AppendUint64([]byte{1}, patterns[0](i))
		if kinds[0]&8 != 0 {
			key = collidingKey(hasher, patterns[0](i))
		}
		return forgery{
			key: key, id: patterns[1](i), idHigh: byte(i) * (kinds[1] >> 7), member: patterns[2](i),
			time: noon + minute - int64(patterns[3](i)%reach), number: int64(patterns[4](i)), text: int(patterns[5](i) % (4 << (kinds[5] >> 5))),
		}
	})
}
