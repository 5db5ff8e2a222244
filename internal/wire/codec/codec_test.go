package codec

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func newCodec(t testing.TB, text []byte) *Codec {
	s, err := schema.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return New(s, [16]byte{1, 2, 3}, 384)
}

func payment(card string, at time.Time) *api.Event {
	return &api.Event{ID: "0b9d5a52-7f0e-4c1b-9d55-0d2f6a3c8e41", Time: at, Fields: []api.Field{
		api.String("type", "payment"), api.String("outcome", "ok"), api.Int("amount", 1299), api.String("card_id", card),
		api.String("device_id", "d1"), api.String("account_id", "a1"), api.String("merchant_id", "m1"), api.String("undeclared", "x"),
	}}
}

// batchOf puts all the updates of a few payments in one command.
func batchOf(t testing.TB, c *Codec, payments int) []byte {
	var b Builder
	encoder := c.NewEncoder()
	b.Reset(encoder)
	for i := range payments {
		updates, _, undeclared, err := encoder.Append(nil, nil, payment(strings.Repeat("c", 1+i), noon.Add(-time.Duration(i)*time.Hour)))
		if err != nil || undeclared != 1 || len(updates) != 4 {
			t.Fatalf("got %d updates and %d undeclared fields: %v", len(updates), undeclared, err)
		}
		for _, u := range updates {
			b.Add(u.Data)
		}
	}
	return b.AppendTo(nil)
}

func describe(c *Codec, command []byte) (updates []string) {
	var b Batch
	b.Open(command)
	for len(updates) < b.Count {
		key, body, at := b.Next()
		entity, parts := DescribeKey(c.schema, key)
		updates = append(updates, fmt.Sprintf("%s %s %v %x", entity, parts, noon.Sub(time.UnixMilli(at)), body))
	}
	return updates
}

// Logs and snapshots hold these bytes, and hashes decide where entities live: a change needs a new format.
func TestTheBytesOfAnEventStayTheSame(t *testing.T) {
	c := newCodec(t, examples.Tallowmere)
	const want = "01000004010072b8e5a201022e0163001422c982c53fb4c84b7f0e110ba614048a35e492f1f4f82b03026431001422c982c53fb4" +
		"c84b7f0e1106a08606238594e6c22903036131001422c982c53fb4c84b7f0e110102069c51096d312b03046d31001422c982c53fb4c84b" +
		"7f0e1102a08606238594e6c2"
	if got := fmt.Sprintf("%x", batchOf(t, c, 1)); got != want {
		t.Errorf("got %s", got)
	}
	if shard, _ := c.ShardOf("card", "c1"); shard != 84 {
		t.Errorf("c1 is on shard %d", shard)
	}
}

func TestFilterKeepsTheChosenUpdates(t *testing.T) {
	c := newCodec(t, examples.Tallowmere)
	command := batchOf(t, c, 50)
	all := describe(c, command)
	if !strings.HasPrefix(all[4], "card [cc] 1h0m0s ") || Count(command) != 200 {
		t.Fatalf("update 4 of %d is %s", Count(command), all[4])
	}
	var want []string
	filtered := Filter([]byte("prefix"), command, func(i int) bool {
		if i%3 == 1 {
			want = append(want, all[i])
		}
		return i%3 == 1
	})
	filtered = bytes.TrimPrefix(filtered, []byte("prefix"))
	if Validate(filtered) != nil || !slices.Equal(describe(c, filtered), want) {
		t.Errorf("got %q", describe(c, filtered))
	}
	if none := Filter(nil, command, func(int) bool { return false }); len(none) != 0 {
		t.Errorf("%d bytes are left of nothing", len(none))
	}
	for cut := range len(command) {
		if Validate(command[:cut]) == nil {
			t.Fatalf("%d of %d bytes are valid", cut, len(command))
		}
	}
}

func TestAChunkLeavesOutWhatHasExpired(t *testing.T) {
	c, now := newCodec(t, examples.Tallowmere), time.UnixMilli(1799143200000)
	for _, test := range []struct {
		age    time.Duration
		unique bool
		want   int // of the card, the device and the account
	}{
		{5*time.Minute + time.Second, true, 2}, // only the device's activity takes a view, and still may
		{7 * time.Minute, true, 1},
		{7 * time.Minute, false, 3}, // each remembers the ID
		{31 * api.Day, true, 1},     // for an outcome
	} {
		chunk, err := c.NewChunk(&api.Import{Job: "j", UniqueIDs: test.unique})
		if err != nil {
			t.Fatal(err)
		}
		chunk.SkipExpired(now)
		view := api.Event{ID: "e", Time: now.Add(-test.age), Fields: []api.Field{
			api.String("type", "view"), api.String("card_id", "c"), api.String("device_id", "d"), api.String("account_id", "a"),
		}}
		if updates, _, _, err := chunk.NewEncoder().Append(nil, nil, &view); err != nil || len(updates) != test.want {
			t.Errorf("%+v: got %d updates, %v", test, len(updates), err)
		}
	}
}

func TestKeysSpreadEvenlyAndDependOnTheSecret(t *testing.T) {
	c := newCodec(t, examples.Tallowmere)
	other := New(c.schema, [16]byte{9}, c.shards)
	counts, same := make([]int, c.shards), 0
	for i := range 1000 * c.shards {
		shard, _ := c.ShardOf("card", fmt.Sprint(i))
		if elsewhere, _ := other.ShardOf("card", fmt.Sprint(i)); elsewhere == shard {
			same++
		}
		counts[shard]++
	}
	if slices.Min(counts) < 850 || slices.Max(counts) > 1150 || same > 1150 {
		t.Errorf("shards have %d to %d keys, and %d stay under another secret", slices.Min(counts), slices.Max(counts), same)
	}
}

var twelve = func() (questions []api.Question) {
	for _, q := range strings.Split("card attempts,card attempts,card spend,card declines,card merchants,device failed_logins,"+
		"device activity,device cards,device accounts,account actions,merchant declines,merchant cards", ",") {
		entity, object, _ := strings.Cut(q, " ")
		questions = append(questions, api.Question{Entity: entity, Key: "0123456789abcdef", Object: object, Window: time.Minute})
	}
	questions[8].Member = api.StringValue("a1")
	return questions
}()

func TestEncodingAllocatesNothing(t *testing.T) {
	c := newCodec(t, examples.Tallowmere)
	var (
		encoder, event = c.NewEncoder(), payment("c1", noon)
		updates        []Update
		buf            []byte
		plan           Plan
	)
	if n := testing.AllocsPerRun(10, func() {
		updates, buf, _, _ = encoder.Append(updates[:0], buf[:0], event)
		c.Plan(&plan, twelve)
	}); n != 0 || len(plan.Queries) != 4 {
		t.Errorf("%v allocations, for %d queries", n, len(plan.Queries))
	}
}

func TestQuestionsAreGroupedByEntityAndRefusedOneByOne(t *testing.T) {
	c := newCodec(t, []byte(`{fields: {a: int, b: string}, entities: {e: {key: [a, b], objects: {
		n: {counter: {}, keep: 1h, bucket: 1s}, set: {distinct: {of: a}, keep: 1h, bucket: 1s}, log: {sequence: {fields: [b], limit: 5}, keep: 1h}}}}}`))
	for want, change := range map[string]func(*api.Question){
		`entity: the schema has no "x"`:   func(q *api.Question) { q.Entity = "x" },
		`object: e has no "x"`:            func(q *api.Question) { q.Object = "x" },
		"key: has 1 parts":                func(q *api.Question) { q.Key, q.KeyParts = "1", nil },
		"key: is given both":              func(q *api.Question) { q.Key = "1" },
		"key: is missing":                 func(q *api.Question) { q.KeyParts = []string{"1", ""} },
		`key: "x" can't be taken`:         func(q *api.Question) { q.KeyParts = []string{"x", "b"} },
		"key: is 1025 bytes long":         func(q *api.Question) { q.KeyParts = []string{"1", strings.Repeat("b", 1025)} },
		"window: is missing":              func(q *api.Question) { q.Window = 0 },
		"window: must be a positive":      func(q *api.Question) { q.Window = time.Microsecond },
		"window: 36500d is longer than":   func(q *api.Question) { q.Window = 100 * 365 * api.Day },
		"since: can't go with window":     func(q *api.Question) { q.Since = noon },
		"looks like Unix seconds":         func(q *api.Question) { q.Since, q.Window = time.UnixMilli(noon.Unix()), 0 },
		"member: goes only with":          func(q *api.Question) { q.Member = api.IntValue(1) },
		`member: "x" can't be taken`:      func(q *api.Question) { q.Object, q.Member = "set", api.StringValue("x") },
		"last: goes only with":            func(q *api.Question) { q.Last = 1 },
		"last: must be from 1 to 5":       func(q *api.Question) { q.Object, q.Last = "log", 6 },
		"seen: needs a member":            func(q *api.Question) { q.Seen = api.SeenLast },
		"seen: set doesn't keep":          func(q *api.Question) { q.Object, q.Member, q.Seen = "set", api.IntValue(1), api.SeenFirst },
		"seen: the schema doesn't keep":   func(q *api.Question) { q.Object, q.Seen = "", api.SeenFirst },
		`seen: must be "first" or "last"`: func(q *api.Question) { q.Seen = "never" },
	} {
		good := api.Question{Entity: "e", KeyParts: []string{"12", "b"}, Object: "n", Window: time.Hour}
		questions := []api.Question{good, good, good, good}
		change(&questions[1])
		questions[2].KeyParts, questions[3].KeyParts = []string{"13", "b"}, []string{"012", "b"}
		var plan Plan
		c.Plan(&plan, questions)
		if len(plan.Refused) != 1 || plan.Refused[0].Question != 1 || !strings.Contains(plan.Refused[0].Err.Message, want) {
			t.Errorf("want %s, got %v", want, plan.Refused)
		}
		if len(plan.Queries) != 2 || !slices.Equal(plan.Queries[0].Questions, []int{0, 3}) {
			t.Errorf("%s: the queries are %v", want, plan.Queries)
		}
	}
}

func TestCellsKeepEveryValue(t *testing.T) {
	values := map[schema.Type][]api.Value{
		schema.Int:    {api.IntValue(0), api.IntValue(-1), api.IntValue(1 << 60), api.IntValue(math.MinInt64), api.IntValue(math.MaxInt64)},
		schema.Float:  {api.FloatValue(0), api.FloatValue(-0.1)},
		schema.Bool:   {api.BoolValue(false), api.BoolValue(true)},
		schema.String: {api.StringValue("word"), api.StringValue("8 bytes."), api.StringValue(strings.Repeat("\xff", 1024))},
	}
	for kind, values := range values {
		slot := &Slot{Object: schema.Object{Fields: []schema.FieldID{0, 1}, Words: []string{"word"}}, Columns: []schema.Field{{}, {Name: "f", Type: kind}}}
		for _, value := range values {
			block := Block{Newest: noon.UnixMilli(), Items: AppendItem(nil, 0, slot.appendCells(nil, schema.Row{{}, value}))}
			items := slices.Collect(api.NewItems(slot, block.AppendTo(nil), 1).All())
			if len(items) != 1 || !slices.Equal(items[0].Fields, []api.Field{{Name: "f", Value: value}}) || !items[0].Time.Equal(noon) {
				t.Errorf("%v came back as %v", value, items)
			}
		}
	}
}

func FuzzCommand(f *testing.F) {
	c := newCodec(f, examples.Tallowmere)
	filled, _ := c.MarkFilled([]string{"card.spend"}, noon)
	for _, command := range [][]byte{batchOf(f, c, 2), filled, RestorePage(1, []byte("page")), Rewind()} {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		keys := 0
		for key := range Keys(command) {
			DescribeKey(c.schema, key)
			keys++
		}
		filtered := Filter(nil, command, func(i int) bool { return i%2 == 0 })
		if Validate(command) == nil && KindOf(command) == KindLive && (keys != Count(command) || Validate(filtered) != nil || Count(filtered) != (keys+1)/2) {
			t.Errorf("%d keys for %d outcomes, and %d after filtering", keys, Count(command), Count(filtered))
		}
	})
}

func FuzzAnswer(f *testing.F) {
	var plan Plan
	newCodec(f, examples.Tallowmere).Plan(&plan, twelve[9:10])
	block := Block{Newest: 5, Sizes: []byte{4}, Names: []byte("view"), Items: AppendItem(AppendItem(nil, 0, []byte{CellName, CellWord}), 3, nil)}
	answer := BeginItems(nil, GapNone, 1)
	start := len(answer)
	answer = block.AppendTo(answer)
	EndItems(answer, start, 2)
	f.Add(answer)
	f.Add(AppendAnswer(nil, FormInt, GapAdded, 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		answers := make([]api.Answer, 1)
		if plan.Queries[0].Decode(data, answers) == nil && len(slices.Collect(answers[0].Items.All())) > len(data) {
			t.Error("there are more items than bytes")
		}
	})
}

func BenchmarkEncodePayment(b *testing.B) {
	encoder, event := newCodec(b, examples.Tallowmere).NewEncoder(), payment("0123456789abcdef", noon)
	var (
		updates []Update
		buf     []byte
	)
	for b.Loop() {
		updates, buf, _, _ = encoder.Append(updates[:0], buf[:0], event)
	}
}

func BenchmarkPlanTwelveQuestions(b *testing.B) {
	c := newCodec(b, examples.Tallowmere)
	var plan Plan
	for b.Loop() {
		c.Plan(&plan, twelve)
	}
}
