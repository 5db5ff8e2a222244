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
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const fuzzSchema = `
fields: {k: string, n: int, x: float, s: string}
entities:
  e:
    key: k
    seen: {keep: 1h}
    objects:
      sum: {counter: {sum: n}, where: {s: [word, other]}, keep: 1h, bucket: 1s}
      top: {counter: {max: x}, keep: 1h, bucket: 1m}
      spread: {counter: {stddev: x}, keep: 1h, bucket: 1m}
      mean: {counter: {mean: n}, keep: 1h, bucket: 1m}
      set: {distinct: {of: n, max_members: 150, list: 5}, keep: 1h, bucket: 1m}
      log: {sequence: {fields: [s, n, x], limit: 160}, keep: 1h}
`

// newestFuzzSchema adds the kinds of object and field that only later rules have.
var newestFuzzSchema = strings.Replace(fuzzSchema, "s: string", `s: string, b: bool, d: decimal(2), t: time, l: list, hour: {derive: "n % 24"}`, 1) + `      first: {distinct: {of: s, first_seen: true}, keep: 1h, bucket: 1m}
      cart: {distinct: {of: l}, keep: 1h, bucket: 1m}
      by: {counter: {sum: d, by: hour}, keep: 1h, bucket: 10m}
      at: {counter: {at: t}, keep: 1h, bucket: 10m}
      row: {table: {fields: [s, b, d, t], delete: {s: other}}, where: {s: [word, other]}}
`

// fuzzBase is a shard with inline sections, trees, notes and a fill, and inputs that are good for it.
type fuzzBase struct {
	pool     *Pool
	rules    codec.Rules
	snapshot []byte
	commands [][]byte
	queries  [][]byte
}

func newFuzzBase(f testing.TB) *fuzzBase { return newFuzzBaseUnder(f, codec.NewestRules) }

func newFuzzBaseUnder(f testing.TB, rules codec.Rules) *fuzzBase {
	r, text, objects := newRig(f, fuzzSchema), fuzzSchema, []string{"sum", "top", "spread", "mean", "set", "log", "added"}
	isNewest := rules == codec.NewestRules
	if isNewest {
		r.must(codec.SetRules(rules))
		text, objects = newestFuzzSchema, append(objects, "first", "cart", "by", "at", "row")
	}
	r.evolve(text + "      added: {counter: {}, keep: 1h, bucket: 1m}\n")
	var events []api.Event
	for i := range int64(180) {
		events = append(events, event(fmt.Sprint(i), noon-i*second, api.String("k", []string{"big", "small"}[i/175]),
			api.Int("n", i*1000), api.Float("x", float64(i%5)), api.String("s", []string{"word", "other", "plain"}[i%3]),
			api.Bool("b", i%2 == 0), api.String("d", "1.25"), api.Int("t", noon-i%4*10*minute), api.String("l", fmt.Sprintf(`["a", "%d"]`, i%3))))
	}
	r.must(r.chunk(api.Import{Job: "j", UniqueIDs: true, Events: events[5:]}))
	r.must(r.live(events[:3]...))
	var newest [][]byte
	if isNewest {
		newest = newestFuzzCommands(r, events[4])
	}
	r.erase("e", "gone")
	sn := r.shard.Snapshot()
	sn.DetachIDs(sn.IDs().First)
	ids, _ := sn.NextIDs(nil)
	b := &fuzzBase{pool: NewPool(), rules: rules, snapshot: append(bytes.Join(drain(sn), nil), ids...)}

	filled, _ := r.codec.MarkFilled([]string{"e.added"}, time.Time{})
	next := *r.codec.Schema()
	next.Version++
	b.commands = [][]byte{
		r.live(events[2], events[3], events[179]), r.chunk(api.Import{Job: "k", Only: []string{"e.added", "e.set"}, Events: events[3:6]}),
		filled, codec.SetSchema(&next), codec.Rewind(), codec.AcceptLoss(),
		codec.Vouch(noon + day), codec.BackedUp(1),
	}
	b.commands = slices.Concat(newest, b.commands, r.erasure("e", "big"))
	for _, key := range []string{"big", "small"} {
		var plan codec.Plan
		questions := []api.Question{{Seen: api.SeenFirst}, {Object: "set", Member: api.IntValue(7000), Seen: api.SeenLast}, {Object: "log", Last: 100}}
		questions = append(questions, api.Question{Object: "set", Last: 3}, api.Question{Object: "log", Skip: 5, Ago: time.Second},
			api.Question{Object: "sum", Window: time.Minute, Ago: time.Minute})
		for _, object := range objects {
			questions = append(questions, api.Question{Object: object, Window: time.Minute})
		}
		for i := range questions {
			questions[i].Entity, questions[i].Key = "e", key
		}
		r.codec.Plan(&plan, questions)
		b.queries = append(b.queries, plan.Queries[0].Data)
	}
	return b
}

// newestFuzzCommands begins a load, a stream and a repair, and returns the commands that go on with them.
func newestFuzzCommands(r *rig, streamed api.Event) [][]byte {
	tables := &tableRig{diskRig: &diskRig{rig: r}, loads: codec.FirstLoad}
	l := tables.beginOn("e.row", noon-minute, true)
	r.openStream(codec.Stream{ID: 1})
	repair := codec.RepairStep{Version: r.codec.Schema().Version, Run: 1, Revision: r.shard.store.revision, Period: codec.Period{From: noon - hour, To: noon - 20*minute}}
	r.must(repair.Command())
	repair.Action, repair.Number = codec.RepairEnd, 1
	lack := codec.Lack{Value: codec.NeededValue{Name: "s"}, Object: l.Table, Period: codec.Period{From: noon - second, To: noon}}
	return [][]byte{
		tables.rows(l, []api.Field{api.String("k", "small"), api.String("s", "word")}), codec.OnHistory(r.codec.EndLoad(l), 0), r.streamed(false, streamed),
		(&codec.StreamLacks{Stream: "s1", Noted: []codec.Lack{lack}}).Command(), repair.Command(), codec.TopUp{Period: repair.Period}.Command(),
	}
}

// exercise uses a shard in every way, closes it, and checks that nothing leaked.
func (b *fuzzBase) exercise(t *testing.T, s *Shard) {
	for i, command := range b.commands {
		for _, query := range b.queries {
			_, _, _ = s.Read(nil, query, noon)
		}
		new(Applier).Apply([]Job{{Shard: s, Stamp: noon + int64(i%4)*19*minute, Data: codec.AppendCommand(nil, command)}})
		sweepAll(s)
	}
	s.Digest()
	drain(s.Snapshot())
	s.Close()
	if b.pool.Used() != 0 {
		t.Fatalf("%d bytes leaked", b.pool.Used())
	}
}

func (b *fuzzBase) tryEntry(t *testing.T, entry []byte) {
	s, want := load(t, b.pool, [][]byte{b.snapshot}), 0
	for command := range codec.Commands(entry) {
		want += codec.Count(command)
	}
	jobs := []Job{{Shard: s, Index: 100, Stamp: noon, Data: entry}}
	new(Applier).Apply(jobs)
	if len(jobs[0].Outcomes) != want || s.Index() != 100 {
		t.Fatalf("got %d outcomes, want %d", len(jobs[0].Outcomes), want)
	}
	loaded := load(t, b.pool, drain(s.Snapshot()))
	if loaded.Digest() != s.Digest() {
		t.Fatal("the shard changed by being saved and loaded")
	}
	loaded.Close()
	b.exercise(t, s)
}

func (b *fuzzBase) tryPages(t *testing.T, stream []byte, cut int) {
	s := NewShard(b.pool, testSecret, 0, 1)
	if (s.Load(stream[:cut]) == nil && s.Load(stream[cut:]) == nil && s.FinishLoad() == nil) != bytes.Equal(stream, b.snapshot) {
		t.Fatal("a damaged snapshot loaded, or a whole one didn't")
	}
	s.Close()

	// A restore must survive damage with a fitting checksum too, and can be saved wherever it stops.
	stream = stream[:max(0, len(stream)-crc32.Size)]
	stream = binary.LittleEndian.AppendUint32(bytes.Clone(stream), crc32.Checksum(stream, castagnoli))
	s = NewShard(b.pool, testSecret, 0, 1)
	entry := codec.AppendCommand(codec.AppendCommand(nil, codec.RestoreBegin()), codec.RestorePage(0, stream))
	entry = append(codec.AppendCommand(nil, codec.SetRules(b.rules)), codec.AppendCommand(entry, codec.RestoreEnd())...)
	new(Applier).Apply([]Job{{Shard: s, Stamp: noon, Data: entry}})
	load(t, b.pool, drain(s.Snapshot())).Close()
	b.exercise(t, s)
}

func FuzzApply(f *testing.F) {
	b := newFuzzBase(f)
	for _, command := range b.commands {
		f.Add(codec.AppendCommand(nil, command))
	}
	f.Fuzz(b.tryEntry)
}

func FuzzRead(f *testing.F) {
	b := newFuzzBase(f)
	for _, query := range b.queries {
		f.Add(query, noon)
	}
	s := load(f, b.pool, [][]byte{b.snapshot})
	f.Fuzz(func(t *testing.T, query []byte, now int64) {
		answer, _, err := s.Read(nil, query, now)
		if asksNothing := !codec.ParseQuery(query).Questions.More(); (err == nil) == (len(answer) == 0) && (err != nil || !asksNothing) {
			t.Fatalf("got %d bytes with %v", len(answer), err)
		}
	})
}

func FuzzLoad(f *testing.F) {
	b := newFuzzBase(f)
	f.Add(b.snapshot, uint16(100))
	f.Fuzz(func(t *testing.T, stream []byte, cut uint16) { b.tryPages(t, stream, min(int(cut), len(stream))) })
}

// The fuzzer rarely gets far into a long input, so this damages each byte in turn.
func TestEveryDamagedByteIsSurvived(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// The newest shard is larger, and has more commands to try. So a seed chooses a sixth of its bytes.
	for rules, step := range map[codec.Rules]int{codec.RulesV1: 1, codec.NewestRules: 6} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			newFuzzBaseUnder(t, rules).damageBytes(t, step)
		})
	}
}

func (b *fuzzBase) damageBytes(t *testing.T, step int) {
	first, random := int(*firstSeed)%step, rand.New(rand.NewPCG(*firstSeed, 1))
	damage := func(good []byte, i int) []byte {
		bad := bytes.Clone(good)
		bad[i] ^= []byte{1 << random.IntN(8), byte(1 + random.IntN(255))}[random.IntN(2)]
		return bad
	}
	for i := first; i < len(b.snapshot); i += step {
		b.tryPages(t, damage(b.snapshot, i), random.IntN(len(b.snapshot)))
	}
	for _, command := range b.commands {
		for i := first; i < len(command); i += step {
			b.tryEntry(t, codec.AppendCommand(nil, damage(command, i)))
		}
	}
}
