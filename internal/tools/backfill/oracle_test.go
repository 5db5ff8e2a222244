package backfill

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// firstPaidAt is the time of the derived field paid_at for an amount of 0.
var firstPaidAt = time.Date(2027, 1, 5, 8, 0, 0, 0, time.UTC).UnixMilli()

// askedKeys has the keys of each entity type. Those of one part have an empty second one.
var askedKeys = map[string][][2]string{
	"card":   {{"c0"}, {"c1"}, {"c2"}},
	"device": {{"d0"}, {"d1"}, {"d2"}},
	"pair":   {{"c0", "d0"}, {"c1", "d0"}, {"c2", "d1"}},
	"route":  {{"d0", "c0"}, {"d1", "c1"}, {"d1", "c2"}, {"d0", "shop0"}},
}

func (p payment) keyOf(entity string) [2]string {
	switch entity {
	case "card":
		return [2]string{p.card}
	case "device":
		return [2]string{p.device}
	case "pair":
		return [2]string{p.card, p.device}
	}
	return [2]string{p.device, p.shop}
}

// check asks about every object of every entity.
func (w *world) check(mustBeComplete bool) {
	w.t.Helper()
	if w.stream.isBehind() {
		w.stream.checkLag()
		return
	}
	payments := slices.SortedFunc(maps.Values(w.events), func(a, b payment) int { return cmp.Compare(b.time, a.time) })
	for _, entity := range w.codec.Layout().Entities {
		for _, key := range askedKeys[entity.Name] {
			own := slices.DeleteFunc(slices.Clone(payments), func(p payment) bool {
				return p.keyOf(entity.Name) != key || w.isErased(key[0], p) || w.isErased(key[1], p)
			})
			for i := range entity.Slots {
				for _, q := range w.questions(entity.Name, key, &entity.Slots[i]) {
					answer := w.ask(q)
					if mustBeComplete && !answer.Complete {
						w.t.Fatalf("%+v is still incomplete: %s", q, answer.Reason)
					}
					got := spell(answer)
					if entity.Slots[i].Grouping == schema.GroupedBy {
						got = w.spellGroups(answer)
					}
					if right := w.rightAnswers(q, &entity.Slots[i].Object, own, answer.From.UnixMilli()); answer.Complete && !slices.Contains(right, got) {
						w.t.Fatalf("%d: %+v: got %s, want %v", w.now, q, got, right)
					}
				}
			}
		}
	}
}

func (w *world) questions(entity string, key [2]string, slot *codec.Slot) (questions []api.Question) {
	q := api.Question{Entity: entity, KeyParts: strings.Fields(key[0] + " " + key[1]), Object: slot.Name}
	if slot.Table != nil {
		return []api.Question{q}
	}
	if slot.FirstSeen {
		asked := q
		if slot.ID != codec.SeenObject {
			asked.Member = api.StringValue(fmt.Sprint("shop", w.random.IntN(w.scale+2)))
		}
		first, last := asked, asked
		first.Seen, last.Seen = api.SeenFirst, api.SeenLast
		questions = append(questions, first, last)
	}
	for _, window := range []int64{slot.Keep, w.between(1, slot.Keep), w.between(1, 20*minute)} {
		q.Window = time.Duration(window) * time.Millisecond
		if slot.Kind == schema.Sequence {
			q.Last = int(w.between(1, int64(slot.Limit)+1))
		}
		if slot.ID != codec.SeenObject {
			questions = append(questions, q)
		}
		if earlier := q; slot.Grouping == schema.GroupedAt && window >= slot.Bucket && window <= slot.Keep-hour {
			earlier.Ago = time.Hour
			questions = append(questions, earlier)
		}
		if slot.List > 0 {
			listing := q
			listing.Last = int(w.between(1, int64(slot.List)+1))
			questions = append(questions, listing)
		}
	}
	return questions
}

func (w *world) spellGroups(answer api.Answer) string {
	totals := map[string]int64{}
	for item := range answer.Items.All() {
		totals[item.Get("shop").Text()] += item.Fields[len(item.Fields)-1].Value.Int()
	}
	return fmt.Sprint(totals)
}

// rightAnswers works a question out from an entity's events, newest first. Only a first sighting has several: it is the
// oldest within keep, or any that is earlier still, according to what had expired when.
func (w *world) rightAnswers(q api.Question, o *schema.Object, payments []payment, from int64) []string {
	if o.Table != nil {
		return w.rightRows(o.Name, q.KeyParts[0], payments)
	}
	if !q.Member.IsAbsent() {
		payments = slices.DeleteFunc(slices.Clone(payments), func(p payment) bool { return p.shop != q.Member.Text() })
	}
	within := slices.DeleteFunc(slices.Clone(payments), func(p payment) bool { return p.time < from })
	if o.Grouping == schema.GroupedAt {
		within = slices.DeleteFunc(within, func(p payment) bool {
			at := min(p.time, firstPaidAt+p.amount%1000*40*second)
			return at < from || q.Ago > 0 && at >= (w.now-q.Ago.Milliseconds())/o.Bucket*o.Bucket
		})
	}
	if o.Grouping == schema.GroupedBy {
		totals := map[string]int64{}
		for _, p := range within {
			if w.isErased(p.shop, p) {
				p.shop = ""
			}
			totals[p.shop] += map[schema.Kind]int64{schema.Count: 1, schema.Sum: p.amount}[o.Kind]
		}
		return []string{fmt.Sprint(totals)}
	}
	var (
		sum, largest int64 = 0, math.MinInt64
		shops              = map[string]bool{}
		items, times []string
	)
	for _, p := range within {
		shown := p.shop
		if w.isErased(p.shop, p) {
			shown = ""
		}
		if o.List == 0 {
			items = append(items, fmt.Sprint(p.amount, shown))
		} else if !shops[p.shop] {
			items = append(items, shown)
		}
		sum, largest, shops[p.shop] = sum+p.amount, max(largest, p.amount), true
	}
	switch {
	case len(within) == 0 && (q.Seen != "" || o.Kind == schema.Max || o.Kind == schema.Mean):
		return []string{"none"}
	case q.Seen == api.SeenLast:
		return []string{fmt.Sprint(within[0].time)}
	case q.Seen == api.SeenFirst:
		for _, p := range payments[len(within)-1:] {
			times = append(times, fmt.Sprint(p.time))
		}
		return times
	case o.Kind == schema.Mean:
		return []string{api.FloatValue(float64(sum) / float64(len(within))).String()}
	case q.Last > 0:
		return []string{strings.Join(items[:min(q.Last, len(items))], " ")}
	}
	return []string{fmt.Sprint(map[schema.Kind]int64{schema.Count: int64(len(within)), schema.Sum: sum, schema.Max: largest, schema.Distinct: int64(len(shops))}[o.Kind])}
}
