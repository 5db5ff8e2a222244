package engine

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var (
	seeds     = flag.Uint64("seeds", 4, "how many seeds the property test runs")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// randomSchema has every kind of object. Its keeps and limits, and which objects it has, vary from call to call.
func randomSchema(random *rand.Rand) string {
	keep := func() string { return []string{"3m", "20m", "1h", "1h", "3h"}[random.IntN(5)] }
	text := `
fields: {user: string, shop: int, kind: string, amount: int, score: float, flag: bool, item: string, note: string}
entities:
  pair:
    key: [user, shop]
    objects:
      visits: {counter: {}, keep: 20m, bucket: 1m}
      kinds: {sequence: {fields: [kind], limit: 3}, keep: 10m}
  user:
    key: user
`
	if random.IntN(5) > 0 {
		text += "    seen: {keep: " + keep() + "}\n"
	}
	text += "    objects:\n      all: {counter: {}, keep: " + keep() + ", bucket: 1ms}\n"
	for _, object := range []string{
		"buys: {counter: {}, where: {kind: [buy, gift]}, bucket: 1s",
		"spend: {counter: {sum: amount}, bucket: 100ms",
		"score: {counter: {sum: score}, bucket: 1s",
		"low: {counter: {min: amount}, where: {flag: true}, bucket: 100ms",
		"peak: {counter: {max: score}, bucket: 10ms",
		"dip: {counter: {min: score}, bucket: 1m",
		"mean: {counter: {mean: amount}, bucket: 100ms",
		"stddev: {counter: {stddev: amount}, bucket: 1s",
		"level: {counter: {mean: score}, bucket: 1m",
		"noise: {counter: {stddev: score}, bucket: 100ms",
		"items: {distinct: {of: item, list: 20}, bucket: 1s",
		"notes: {distinct: {of: note, list: 60}, bucket: 1m",
		"firsts: {distinct: {of: item, first_seen: true}, bucket: 1m",
		fmt.Sprintf("few: {distinct: {of: item, max_members: %d}, bucket: 1m", []int{5, 150}[random.IntN(2)]),
		"shops: {distinct: {of: shop}, bucket: 1m",
		"recent: {sequence: {fields: [kind, amount, score, flag, item], limit: 20}",
		"log: {sequence: {fields: [id, kind, note, shop], limit: 700}",
	} {
		if random.IntN(8) > 0 {
			text += "      " + object + ", keep: " + keep() + "}\n"
		}
	}
	return text
}

// world sends random entries to a model and to two copies. The rig's copy is never swept, saved or loaded; the
// other is, at random moments, and now and then restarts from an earlier snapshot and replays the log. Objects leave
// their records sooner on the rig's.
type world struct {
	*rig
	random *rand.Rand
	model  *model
	sent   []sentEvent
	serial int
	// switches says that the shard moves to RulesV2. The model doesn't know how those treat erasures, imported IDs and
	// first sightings, which the tests of history cover, so such a world leaves them out.
	switches bool

	other       *Shard
	otherPool   *Pool
	snapshot    *Snapshot
	pages       [][]byte
	idPages     [][]byte // detached by this snapshot and by earlier ones
	idsEnd      uint64
	detached    bool
	digestAtCut uint64
	tail        []Job // since the cut
}

type sentEvent struct {
	api.Event
	at int64
}

func TestAgainstAListOfEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for run := range 2 * *seeds {
		// Each seed runs under RulesV1 throughout, and with a switch at once or halfway.
		seed, switchAt := *firstSeed+run/2, uint64(500)
		if run%2 == 1 {
			switchAt = seed % 2 * 250
		}
		t.Run(fmt.Sprint("seed ", seed, " switching at ", switchAt), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.switches = switchAt < 500
			for step := range uint64(500) {
				if step == switchAt {
					w.must(codec.SetRules(codec.RulesV2))
					w.model.oldRulesUntil = w.model.stamp + minute
				}
				w.act()
				w.disturb()
				for range 4 {
					w.check()
				}
			}
			w.finish()
		})
	}
}

func newWorld(t *testing.T, seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	return newWorldOf(t, random, randomSchema(random))
}

func newWorldOf(t *testing.T, random *rand.Rand, schemaText string) *world {
	w := &world{random: random, otherPool: NewSeededPool([32]byte{1})}
	w.rig = newRig(t, schemaText)
	w.model = newModel(w.codec.Schema())
	w.model.stamp = w.now
	w.other = load(t, w.otherPool, drain(w.shard.Snapshot()))
	w.onEntry = func(job Job) {
		w.model.stamp = max(w.model.stamp, job.Stamp)
		w.tail = append(w.tail, job)
		w.replay(w.other, w.tail[len(w.tail)-1:])
	}
	return w
}

func (w *world) replay(shard *Shard, log []Job) {
	jobs := slices.Clone(log)
	for i := range jobs {
		jobs[i].Shard, jobs[i].Outcomes = shard, nil
	}
	new(Applier).Apply(jobs)
	for i := range jobs {
		if !slices.Equal(jobs[i].Outcomes, log[i].Outcomes) {
			w.t.Fatalf("entry %d gave %v on one copy and %v on the other", jobs[i].Index, log[i].Outcomes, jobs[i].Outcomes)
		}
	}
}

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

// skewed returns a number below n, and small ones most often.
func (w *world) skewed(n int) int { return int(math.Pow(float64(n+1), w.random.Float64())) - 1 }

func (w *world) user() string {
	if w.chance(2) {
		return "u0"
	}
	return fmt.Sprint("u", w.skewed(900))
}

func (w *world) item() api.Value { return api.StringValue(fmt.Sprint("i", w.skewed(1_000_000))) }

func (w *world) newEvent(at int64) api.Event {
	w.serial++
	e := event(fmt.Sprint("e", w.serial), at, api.String("user", w.user()))
	amount := int64(w.skewed(1<<40)) * int64(w.random.IntN(3)-1)
	if w.chance(200) {
		amount = []int64{math.MaxInt64, math.MinInt64}[w.random.IntN(2)]
	}
	for _, f := range []api.Field{
		api.Int("shop", int64(w.skewed(9))-2),
		api.String("kind", []string{"buy", "gift", "view", "x", "refund"}[w.skewed(5)]),
		api.Int("amount", amount),
		api.Float("score", float64(w.random.IntN(2001)-1000)/8),
		api.Bool("flag", w.chance(2)),
		{Name: "item", Value: w.item()},
		api.String("note", strings.Repeat(string(rune('a'+w.skewed(9))), w.skewed(1+w.skewed(1024)))),
	} {
		if !w.chance(5) {
			e.Fields = append(e.Fields, f)
		}
	}
	if w.codec.Schema().Field("cart") != nil {
		var cart []string
		for range w.skewed(1 + w.skewed(100)) {
			cart = append(cart, fmt.Sprintf("%q", w.item()))
		}
		e.Fields = append(e.Fields, api.Field{Name: "cart", Value: api.ArrayValue("[" + strings.Join(cart, ",") + "]")})
	}
	return e
}

func (w *world) act() {
	w.pass(int64(w.skewed(90_000)) - 20) // a stamp may be behind the last
	switch n := w.random.IntN(200); {
	case n < 160:
		w.send(false)
	case n < 185:
		w.send(true)
	case n < 192:
		w.evolve(randomSchema(w.random))
		w.model.setSchema(w.codec.Schema())
	case n < 197 && !w.switches:
		user := fmt.Sprint("u", w.skewed(900))
		w.erase("user", user)
		w.model.erase(w.codec.Schema().Entity("user"), []string{user})
	case n >= 197:
		w.pass(w.random.Int64N(hour))
	}
}

func (w *world) send(imported bool) {
	var (
		events []api.Event
		want   []codec.Outcome
	)
	sameTime := w.chance(8)
	for range 1 + w.skewed(250) {
		at := w.now
		switch {
		case sameTime:
		case imported:
			at -= w.random.Int64N(4*hour) - 2*minute
		case w.chance(4):
			at -= w.random.Int64N(7*minute) - 70*second
		default:
			at -= w.random.Int64N(second)
		}
		e := w.newEvent(at)
		if old := len(w.sent) - 1 - w.skewed(3000); old >= 0 && w.chance(10) && (!imported || !w.switches) && w.model.remembers(w.sent[old].at) {
			e.ID, e.Fields = w.sent[old].ID, w.sent[old].Fields
			if w.chance(3) {
				e.Fields = w.newEvent(at).Fields
			}
		} else if !imported || !w.switches {
			w.sent = append(w.sent, sentEvent{e, w.model.stamp})
		}
		events, want = append(events, e), append(want, w.model.save(&e, imported)...)
	}
	command := w.live(events...)
	if imported {
		command = w.chunk(api.Import{Job: "history", Chunk: uint64(w.serial), Events: events, Disjoint: w.shard.Rules() >= codec.RulesV2})
	}
	got := slices.Clone(w.apply(command))
	for i := range got {
		if got[i] == codec.TooLateForgotten || got[i] == codec.PredatesType {
			got[i] = codec.TooLate
		}
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("entry %d: outcomes are\n%v, want\n%v", w.index, got, want)
	}
	if imported && w.chance(3) {
		for i := range want {
			if want[i] == codec.Saved {
				want[i] = codec.Duplicate
			}
		}
		if got := w.apply(command); !slices.Equal(got, want) {
			w.t.Fatalf("entry %d: a chunk sent again gave\n%v, want\n%v", w.index, got, want)
		}
	}
}

func (w *world) disturb() {
	for range w.skewed(30) {
		w.other.Sweep()
	}
	switch {
	case w.snapshot == nil && w.chance(5):
		w.snapshot, w.pages, w.tail, w.digestAtCut = w.other.Snapshot(), nil, nil, w.shard.Digest()
		w.detached = w.chance(2)
		if w.detached {
			w.snapshot.DetachIDs(max(w.idsEnd, w.snapshot.IDs().First))
		}
	case w.snapshot == nil || !w.chance(3):
	case w.chance(15):
		w.snapshot.Close()
		w.snapshot = nil
	default:
		page, done := w.snapshot.next(nil, 20_000+w.skewed(MaxPageBytes-20_000))
		w.pages = append(w.pages, page)
		if done {
			w.restartOther()
		}
	}
}

func (w *world) takeIDs() {
	ids := w.snapshot.IDs()
	if w.idsEnd < ids.First {
		w.idPages = nil
	}
	for done := false; !done; {
		var page []byte
		page, done = w.snapshot.NextIDs(nil)
		w.idPages = append(w.idPages, page)
	}
	w.pages, w.idsEnd = append(w.pages, w.idPages...), ids.End
}

func (w *world) restartOther() {
	if w.detached {
		w.takeIDs()
	}
	w.snapshot.Close()
	w.snapshot = nil
	loaded := load(w.t, w.otherPool, w.pages)
	if loaded.Digest() != w.digestAtCut {
		w.t.Fatalf("the snapshot at %d isn't the state at its cut", loaded.Index())
	}
	w.replay(loaded, w.tail)
	if want := w.shard.Digest(); loaded.Digest() != want || w.other.Digest() != want {
		w.t.Fatalf("digests differ at %d", w.index)
	}
	checkAccounts(w.t, w.other)
	if w.chance(2) {
		loaded, w.other = w.other, loaded
	}
	loaded.Close()
}

// anyQuestion returns a question and its object.
func (w *world) anyQuestion() (api.Question, schema.Object) {
	e := &w.codec.Schema().Entities[min(w.random.IntN(10), 1)]
	objects := objectsOf(e)
	o := objects[w.random.IntN(len(objects))]
	q := api.Question{Entity: e.Name, KeyParts: []string{w.user(), fmt.Sprint(w.skewed(9) - 2)}[:len(e.Key)], Object: o.Name}
	switch w.random.IntN(4) {
	case 0:
		q.Since = time.UnixMilli(w.now - w.random.Int64N(o.Keep*11/10))
	case 1:
		q.Window = duration(o.Keep)
	default:
		q.Window = duration(1 + w.random.Int64N(o.Keep))
	}
	switch seen := []api.Seen{"", api.SeenLast, api.SeenFirst}; {
	case o.ID == codec.SeenObject:
		q.Seen = seen[1+w.random.IntN(2)]
	case o.Kind == schema.Sequence:
		q.Last, q.Skip = w.random.IntN(2)*w.skewed(o.Limit+1), w.random.IntN(2)*w.skewed(o.Limit)
	case o.List > 0 && w.chance(2):
		q.Last = 1 + w.random.IntN(o.List)
	case o.Kind == schema.Distinct && o.Name != "shops" && w.chance(2):
		q.Member, q.Seen = w.item(), seen[w.random.IntN(2+int(oneIf(o.FirstSeen)))]
	}
	if q.Seen == api.SeenFirst && w.switches {
		q.Seen = api.SeenLast
	}
	if bounded := w.withEnd(q, o.Keep); w.chance(2) && o.CheckOptions(&bounded) == nil {
		q = bounded
	}
	return q, o
}

func (w *world) check() {
	q, o := w.anyQuestion()
	want, from := w.model.answer(&q, w.now)
	for _, shard := range []*Shard{w.shard, w.other} {
		if a := w.askShard(shard, q); !alike(&o, show(a), want) || (a.Err == nil && a.From.UnixMilli() != from) {
			w.t.Fatalf("at entry %d, %+v (swept: %v) got\n%s from %d, want\n%s from %d",
				w.index, q, shard == w.other, show(a), a.From.UnixMilli(), want, from)
		}
	}
}

// alike lets a standard deviation differ in its last two bits, and nothing else at all.
func alike(o *schema.Object, got, want string) bool {
	var x, y float64
	_, gotErr := fmt.Sscan(strings.TrimSuffix(got, "+"), &x)
	_, wantErr := fmt.Sscan(strings.TrimSuffix(want, "+"), &y)
	if o.Kind != schema.Stddev || gotErr != nil || wantErr != nil {
		return got == want
	}
	return strings.HasSuffix(got, "+") == strings.HasSuffix(want, "+") && math.Abs(x-y) <= y*0x1p-51
}

// withEnd gives a question an end, which its object may refuse.
func (w *world) withEnd(q api.Question, keep int64) api.Question {
	if ago := int64(w.skewed(int(keep))); w.chance(2) {
		q.Ago = duration(ago)
	} else {
		q.Until = time.UnixMilli(w.now + minute - ago)
	}
	return q
}

// finish checks that everything goes once it has expired, but for the notes.
func (w *world) finish() {
	if w.snapshot != nil {
		for done := false; !done; {
			var page []byte
			page, done = w.snapshot.Next(nil)
			w.pages = append(w.pages, page)
		}
		w.restartOther()
	}
	w.pass(day)
	w.pass(second) // a leap of the clock expires no ID by itself
	for range 3 {
		sweepAll(w.other)
	}
	checkAccounts(w.t, w.other)
	if stats := w.other.Stats(); stats.Entities != 0 || stats.IDBytes != 0 || w.other.Digest() != w.shard.Digest() {
		w.t.Errorf("after everything expired: %+v", stats)
	}
	w.other.Close()
	if w.otherPool.Used() != 0 {
		w.t.Errorf("%d bytes leaked", w.otherPool.Used())
	}
}
