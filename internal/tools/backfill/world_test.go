package backfill

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// world is a cluster, and the events that it must have.
type world struct {
	*cluster
	events           map[string]payment
	erased           map[string]int64 // by key, the time up to which its events don't count
	files            [][]payment      // that were imported
	features         [4]bool          // of the schema
	scale            int              // how many events come at once; with many, objects outgrow their records
	sparesBlocklists bool             // no erasure is pushed off them
	serial           int
	corrected        []int64        // the times at which the truth has lost or changed events that the cluster may have
	wrongBuckets     []codec.Period // the hours in which a repair could not remove a wrong event
	isHealing        bool           // the operator follows all advice
	vouchIsDue       bool           // the operator has not vouched since the last loss
	stream           *stream        // nil if the cluster consumes none
	tables           tables         // nil if the schema has none
	replaced         []payment      // the wrong versions of events that were corrected
	afterKill        func()         // unless nil, runs before a killed job is run again
	times            map[int64]bool // no two events share one, so that sequences have one right order
	// The operator's lists of what was done since the last backup, to do it again.
	erasures, revisions []func()
	undone              []func() // revisions that some loss has undone, and that are still due
}

func newWorld(t *testing.T, seed uint64) *world { return newWorldWith(t, seed, nil) }

func newWorldWith(t *testing.T, seed uint64, tables tables) *world {
	w := &world{tables: tables, events: map[string]payment{}, erased: map[string]int64{}, times: map[int64]bool{}, scale: []int{3, 12, 12, 400}[seed%4]}
	w.features = [4]bool{seed&1 != 0, seed&2 != 0, seed&4 != 0, seed&8 != 0}
	w.cluster = newCluster(t, seed, codec.NewestRules, w.schemaText())
	w.unsteady = true
	return w
}

func (w *world) schemaText() string {
	pick := func(feature int, with, without string) string {
		if w.features[feature] {
			return with
		}
		return without
	}
	return `
fields: {card: string, device: string, shop: string, amount: int, paid_at: {derive: "timestamp(` + fmt.Sprint(firstPaidAt) + ` + amount % 1000 * 40000)"}}
entities:
  card:
    key: card` + pick(0, "\n    seen: {keep: 3h}", "") + `
    objects:
      count:   {counter: {}, keep: ` + pick(1, "5h", "30m") + `, bucket: 1s}
      hourly:  {counter: {sum: amount}, keep: 5h, bucket: 1h}
      typical: {counter: {mean: amount}, keep: 5h, bucket: 1h}
      highest: {counter: {max: amount}, keep: 5h, bucket: 20m}
      visited: {distinct: {of: shop}, keep: 4h, bucket: 1h}
      largest: {counter: {max: amount}, keep: 2h, bucket: 1s}
      shops:   {distinct: {of: shop}, keep: 4h, bucket: 1m}
      known:   {distinct: {of: shop, first_seen: true}, keep: 2h, bucket: 1m}
      by_shop: {counter: {sum: amount, by: shop}, keep: ` + pick(1, "5h", "2h") + `, bucket: 1h}
      net:     {counter: {sum: amount, at: paid_at}, keep: 5h, bucket: 20m}
      long:    {sequence: {fields: [amount, shop], limit: 300}, keep: 4h}` + pick(2, `
      spend:   {counter: {sum: amount}, keep: 3h, bucket: 1m}
      average: {counter: {mean: amount}, keep: 3h, bucket: 1m}
      paid:    {counter: {at: paid_at}, keep: 3h, bucket: 1m}
      per_shop: {counter: {by: shop}, keep: 3h, bucket: 1m}
      listed:  {distinct: {of: shop, list: 3}, keep: 3h, bucket: 1m}
      recent:  {sequence: {fields: [amount, shop], limit: 4}, keep: 4h}`, "") + w.tables.schemaText(w.features[2]) + pick(3, `
  device:
    key: device
    objects:
      uses: {counter: {}, keep: 2h, bucket: 1s}
  pair:
    key: [card, device]
    objects:
      hourly: {counter: {sum: amount}, keep: 5h, bucket: 1h}
  route:
    key: [device, shop]
    objects:
      hourly: {counter: {sum: amount}, keep: 5h, bucket: 1h}`, "") + `
checks:
  transfer: {payee: {ask: card.count, window: 1m, key: shop}}`
}

func (w *world) between(from, to int64) int64 { return from + w.random.Int64N(max(to-from, 1)) }

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

// invent makes up some events of a period.
func (w *world) invent(from, to int64) (payments []payment) {
	for range 1 + w.random.IntN(w.scale) {
		w.serial++
		p := payment{
			id: fmt.Sprint("e", w.serial), time: w.between(from, to), amount: w.between(-50, 1000),
			card: fmt.Sprint("c", w.random.IntN(3)), shop: fmt.Sprint("shop", w.random.IntN(w.scale+2)),
		}
		if w.chance(2) {
			p.device = fmt.Sprint("d", w.random.IntN(2))
		}
		if w.chance(4) {
			p.shop = fmt.Sprint("c", w.random.IntN(3)) // a payee
		}
		if !w.times[p.time] {
			w.times[p.time], payments = true, append(payments, p)
		}
	}
	return payments
}

func (w *world) isErased(key string, p payment) bool { return p.time <= w.erased[key] }

func (w *world) accept(payments []payment) {
	for _, p := range payments {
		if old, known := w.events[p.id]; known && old != p {
			w.replaced = append(w.replaced, old)
		}
		w.events[p.id] = p
	}
}

// export returns the events of a period, in no useful order.
func (w *world) export(p codec.Period) (payments []payment) {
	for _, id := range slices.Sorted(maps.Keys(w.events)) {
		if p.Contains(w.events[id].time) {
			payments = append(payments, w.events[id])
		}
	}
	return payments
}

func (w *world) all() []payment { return w.export(codec.Period{To: api.MaxTimeMillis}) }

func (w *world) somePeriod() codec.Period {
	from := w.between(w.now-6*hour, w.now)
	if w.chance(2) {
		from = w.between(w.now-20*minute, w.now)
	}
	return codec.Period{From: from, To: min(from+[]int64{second, 3 * minute, 25 * minute, 5 * hour}[w.random.IntN(4)], w.now)}
}

func (w *world) some(payments []payment) []payment {
	return slices.DeleteFunc(slices.Clone(payments), func(payment) bool { return w.chance(3) })
}

func periodOf(payments []payment) (period codec.Period) {
	for _, p := range payments {
		period = period.Hull(codec.Period{From: p.time, To: p.time + 1})
	}
	return period
}
