package engine

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func exactly(f float64) *big.Float { return new(big.Float).SetPrec(4096).SetFloat64(f) }

func TestAFloatSumIsRoundedOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var sum table.FloatSum
		want, exponent, spread := exactly(0), random.IntN(2200)-1130, 1+random.IntN(1<<random.IntN(10))
		for range random.IntN(8) {
			// Short mantissas make ties and cancellations likely.
			f := math.Ldexp(float64(random.Int64()>>random.IntN(64)*int64(1-2*random.IntN(2))), min(exponent+random.IntN(spread), 960))
			sum.Add(table.BitsOf(f), 1)
			want.Add(want, exactly(f))
		}
		if nearest, _ := want.Float64(); sum.Round() != nearest {
			t.Fatalf("%s was rounded wrongly", want.Text('p', 0))
		}
	}
}

const floatSchema = "{fields: {k: string, x: float}, entities: {e: {key: k, objects: {sum: {counter: {sum: x}, keep: 400d, bucket: 1m}}}}}"

// importFloats saves one value in each of so many buckets, in the given order, and returns them by age.
func (r *rig) importFloats(ages []int, random *rand.Rand) []float64 {
	values := make([]float64, len(ages))
	for start := 0; start < len(ages); start += 1000 {
		imported := api.Import{Job: "floats", Chunk: uint64(start), UniqueIDs: true}
		for _, age := range ages[start : start+1000] {
			values[age] = math.Ldexp(random.NormFloat64(), random.IntN(200)-100)
			imported.Events = append(imported.Events, event("e", noon-int64(age)*minute, api.String("k", "k"), api.Float("x", values[age])))
		}
		r.must(r.chunk(imported))
	}
	return values
}

func TestFloatWindowsAreExactInTreesOfAnyShape(t *testing.T) {
	const buckets = 30_000
	r, random := newRig(t, floatSchema), rand.New(rand.NewPCG(1, 1))
	newer := []*big.Float{exactly(0)} // the sum of so many of the newest buckets
	for age, value := range r.importFloats(random.Perm(buckets), random) {
		newer = append(newer, exactly(0).Add(newer[age], exactly(value)))
	}
	if height := r.shard.store.trees.At(0).Height; height < 3 {
		t.Fatalf("the tree has only %d levels of nodes", height)
	}
	for _, left := range []int{buckets, buckets, buckets / 3} {
		if left < buckets {
			r.pass(400*day - int64(left)*minute)
			sweepAll(r.shard)
		}
		for range 1000 {
			oldest := random.IntN(left)
			newest := random.IntN(oldest+1) * random.IntN(2)
			q := api.Question{Entity: "e", Key: "k", Object: "sum", Since: time.UnixMilli(noon - int64(oldest)*minute)}
			if newest > 0 {
				q.Until = time.UnixMilli(noon - int64(newest-1)*minute)
			}
			want, _ := exactly(0).Sub(newer[oldest+1], newer[newest]).Float64()
			r.want(q, fmt.Sprint(want))
		}
		// A snapshot that writes overtake has its leaves out of order.
		sn := r.shard.Snapshot()
		r.must(r.chunk(api.Import{Job: "zeros", Chunk: r.index, UniqueIDs: true, Events: zerosAt(random.Perm(buckets)[:500])}))
		r.restartFrom(drain(sn))
	}
}

func zerosAt(ages []int) (events []api.Event) {
	for _, age := range ages {
		events = append(events, event("e", noon-int64(age)*minute, api.String("k", "k"), api.Float("x", 0)))
	}
	return events
}

// BenchmarkFloatSum asks about 400 days of one-minute buckets.
func BenchmarkFloatSum(b *testing.B) {
	r, random, ages := newRig(b, floatSchema), rand.New(rand.NewPCG(1, 1)), make([]int, 576_000)
	for i := range ages {
		ages[i] = len(ages) - 1 - i
	}
	r.importFloats(ages, random)
	for _, windows := range []int{12, api.MaxQuestions} {
		questions := make([]api.Question, windows)
		for i := range questions {
			questions[i] = question("e", "k", "sum", 1+random.Int64N(400*day))
		}
		b.Run(fmt.Sprint(windows), func(b *testing.B) { r.benchmarkRead(b, questions...) })
	}
}

func (r *rig) query(questions ...api.Question) []byte {
	var plan codec.Plan
	r.codec.Plan(&plan, questions)
	return plan.Queries[0].Data
}

func (r *rig) benchmarkRead(b *testing.B, questions ...api.Question) {
	var (
		answer []byte
		err    error
	)
	for query := r.query(questions...); b.Loop(); {
		answer, _, err = r.shard.Read(answer[:0], query, r.now)
		if err != nil {
			b.Fatal(err)
		}
	}
}

const shortSequence = "{fields: {k: string, x: decimal(2)}, entities: {e: {key: k, objects: {log: {sequence: {fields: [id], limit: 3}, keep: 2h}, " +
	"prices: {sequence: {fields: [x], limit: 3}, keep: 2h}, sum: {counter: {sum: x}, keep: 2h, bucket: 1m}}}}}"

func (r *rig) saveEverySecond(events int) {
	for range events {
		r.pass(second)
		r.must(r.live(event(fmt.Sprint(r.now), r.now, api.String("k", "k"), api.String("x", "19.99"))))
	}
}

func (r *rig) wantItems(q api.Question, items int, complete bool) {
	r.t.Helper()
	q.Entity, q.Key, q.Object = "e", "k", "log"
	if a := r.ask(q); a.Items.Len() != items || a.Complete != complete {
		r.t.Fatalf("%+v: got %s; want %d items, complete %v", q, show(a), items, complete)
	}
}

func TestASequenceThatWasCutOffSaysSo(t *testing.T) {
	r := newRig(t, shortSequence)
	r.must(codec.SetRules(codec.RulesV2))
	r.pass(day)
	r.saveEverySecond(3)
	r.wantItems(api.Question{Window: time.Hour}, 3, true)
	r.saveEverySecond(2)
	for range 2 {
		r.wantItems(api.Question{Window: time.Hour}, 3, false)
		r.wantItems(api.Question{}, 3, false)
		r.wantItems(api.Question{Window: 3 * time.Second}, 3, false)
		r.wantItems(api.Question{Window: 2 * time.Second}, 3, true)
		r.wantItems(api.Question{Window: time.Hour, Last: 3}, 3, true)
		r.wantItems(api.Question{Last: 2, Ago: time.Millisecond}, 2, true)
		r.wantItems(api.Question{Last: 3, Ago: time.Millisecond}, 2, false)
		sweepAll(r.shard)
		r.restart()
	}
}

func TestAFullSequenceFromTheOldRulesIsNotCalledWhole(t *testing.T) {
	r := newRig(t, shortSequence)
	r.saveEverySecond(5)
	sweepAll(r.shard)
	r.wantItems(api.Question{Window: time.Hour}, 3, false)
	r.must(codec.SetRules(codec.RulesV2))
	r.wantItems(api.Question{Window: time.Hour}, 3, false)
	r.wantItems(api.Question{Last: 3}, 3, true)
	r.pass(61 * minute)
	r.saveEverySecond(3)
	r.wantItems(api.Question{Window: time.Hour}, 3, true)
}

func TestASequenceOfAnySizeCanBeReadInParts(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const items, part = 9000, 2500
	r := newRig(t, "{fields: {k: string, a: string, b: string}, entities: {e: {key: k, objects: {log: {sequence: {fields: [id, a, b], limit: 10000}, keep: 1h}}}}}")
	text := strings.Repeat("x", api.MaxStringBytes)
	for i := range items { // all at one time, so that no window could divide them
		r.must(r.live(event(fmt.Sprint(i), noon, api.String("k", "k"), api.String("a", text), api.String("b", text))))
	}
	q := api.Question{Entity: "e", Key: "k", Object: "log"}
	if _, _, err := r.shard.Read(nil, r.query(q), noon); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("18 MB at once: %v", err)
	}
	next := items - 1
	for q.Last = part; q.Skip < items; q.Skip += part {
		_, _, err := r.shard.ReadWithin(nil, codec.ParseQuery(r.query(q)), nil, nil, noon, smallAnswerBytes)
		answer, _, _ := r.shard.Read(nil, r.query(q), noon)
		if needed, _ := errors.AsType[NeedsRoom](err); int(needed) < len(answer) || int(needed) > len(answer)*101/100 {
			t.Fatalf("%d bytes were measured as %v", len(answer), err)
		}
		for item := range r.ask(q).Items.All() {
			if id := item.Get("id").Text(); id != fmt.Sprint(next) {
				t.Fatalf("got item %s, want %d", id, next)
			}
			next--
		}
	}
	if next != -1 {
		t.Fatalf("%d items were never read", next+1)
	}
	q.Last, q.Skip = 1, items-1
	if _, _, err := r.shard.Read(nil, r.query(q, q, q), noon); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("three walks through the whole sequence: %v", err)
	}
}
