package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// withNewestTypes adds a list and a time to randomSchema's fields. The time lies within 10 hours of the middle of a test.
func withNewestTypes(text string) string {
	return strings.Replace(text, "amount: int,", fmt.Sprintf(`amount: int, cart: list, paid_at: {derive: "timestamp(%d + amount %% 4001 * 9000)"},`, noon+hour), 1)
}

// groupsSchema has randomSchema's fields and entity types, with counters by a field of each type, and sets of a list.
func groupsSchema(random *rand.Rand, bound int) string {
	text, _, _ := strings.Cut(withNewestTypes(randomSchema(random)), "  user:\n")
	text += "  user:\n    key: user\n    objects:\n      all: {counter: {}, keep: 1h, bucket: 1s}\n"
	for _, counter := range []string{
		"kinds: {counter: {by: kind}, bucket: 15s",
		"items: {counter: {by: item}, bucket: 1m",
		fmt.Sprintf("few: {counter: {sum: amount, by: item, max_members: %d}, bucket: 1m", bound),
		"notes: {counter: {max: amount, by: note}, where: {flag: true}, bucket: 1m",
		"shops: {counter: {sum: score, by: shop}, bucket: 20s",
		"flags: {counter: {min: score, by: flag}, bucket: 15s",
		"carted: {distinct: {of: cart}, bucket: 1m",
		"some: {distinct: {of: cart, first_seen: true, max_members: 200}, bucket: 1m",
		"scores: {counter: {sum: amount, by: score}, bucket: 3m",
	} {
		if random.IntN(8) > 0 {
			text += "      " + counter + ", keep: " + []string{"3m", "20m", "1h", "1h", "3h"}[random.IntN(5)] + "}\n"
		}
	}
	for _, counter := range []string{"net: {counter: {sum: score, at: paid_at}, bucket: 1m", "paid: {counter: {at: paid_at}, bucket: 15s", "top: {counter: {max: shop, at: paid_at}, bucket: 5m"} {
		if random.IntN(8) > 0 {
			text += "      " + counter + ", keep: 3h}\n"
		}
	}
	return text
}

// addToGroup is add for a counter by a field.
func (m *model) addToGroup(key listKey, o *schema.Object, k kept) {
	groups := map[api.Value]bool{}
	for _, old := range m.lists[key] {
		if old.time >= floorTo(m.stamp-o.Keep, o) {
			groups[old.row[o.Fields[0]]] = true
		}
	}
	if len(groups) >= o.Limit && !groups[k.row[o.Fields[0]]] {
		m.overflow[key] = max(m.overflow[key], k.time)
	} else {
		m.lists[key] = append(m.lists[key], k)
	}
}

// groups answers each group's events as it would those of a counter without groups.
func (m *model) groups(o *schema.Object, from int64, window []kept) string {
	byValue := map[api.Value][]kept{}
	for _, k := range window {
		byValue[k.row[o.Fields[0]]] = append(byValue[k.row[o.Fields[0]]], k)
	}
	var rows [][]api.Field
	for value, events := range byValue {
		total, err := m.schema.TotalColumn(o).Type.Convert(api.StringValue(m.value(o, new(api.Question), events)))
		if err != nil {
			return string(api.CodeOverflow)
		}
		rows = append(rows, []api.Field{{Name: m.schema.FieldByID(o.Fields[0]).Name, Value: value}, {Name: string(o.Kind), Value: total}})
	}
	slices.SortFunc(rows, func(a, b []api.Field) int {
		order := cmp.Compare(b[1].Value.Int(), a[1].Value.Int())
		if a[1].Value.Kind() == api.KindFloat {
			order = cmp.Compare(b[1].Value.Float(), a[1].Value.Float())
		}
		return cmp.Or(order, bytes.Compare(codec.AppendCell(nil, a[0].Value), codec.AppendCell(nil, b[0].Value)))
	})
	text := fmt.Appendf(nil, "%d items", len(rows))
	for _, row := range rows {
		text = appendItem(text, from, row)
	}
	return string(text)
}

// forEachGroupsWorld runs a test in a world for each seed. change applies another schema.
func forEachGroupsWorld(t *testing.T, test func(w *world, change func())) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, bound := rand.New(rand.NewPCG(seed, 60)), 3
			withoutGroups, _, _ := strings.Cut(groupsSchema(random, bound), "1s}\n")
			w := newWorldOf(t, random, withoutGroups+"1s}\n")
			w.switches = true
			w.must(codec.SetRules(codec.NewestRules))
			w.model.oldRulesUntil = w.model.stamp + minute
			change := func() {
				bound += w.skewed(60)
				w.evolve(groupsSchema(random, bound))
				w.model.setSchema(w.codec.Schema())
			}
			change()
			test(w, change)
		})
	}
}

func TestGroupsAgainstAListOfEvents(t *testing.T) {
	forEachGroupsWorld(t, func(w *world, change func()) {
		for range 200 {
			w.pass(int64(w.skewed(400_000)) - 20)
			switch n := w.random.IntN(100); {
			case n < 4:
				change()
			case n < 6:
				w.pass(w.random.Int64N(hour))
			default:
				w.send(n < 20)
			}
			w.disturb()
			for range 6 {
				w.check()
			}
		}
		w.finish()
	})
}

func TestCountingPendingGroupsEqualsApplyingThem(t *testing.T) {
	forEachGroupsWorld(t, func(w *world, change func()) {
		w.onEntry = nil
		for range 60 {
			if w.chance(20) {
				change()
			}
			w.now += int64(w.skewed(400_000))
			// A read and the entry after it may disagree about an ID that is being forgotten.
			w.sent = slices.DeleteFunc(w.sent, func(e sentEvent) bool { return e.Time.UnixMilli() < w.now-7*minute })
			w.race()
		}
	})
}

const shopsSchema = `
fields: {shop: string, card: string, country: string, amount: decimal(2), tens: {derive: "round(amount / 10) * 10"}}
entities:
  card: {key: card, seen: {keep: 1d}}
  shop:
    key: shop
    objects:
      spend:   {counter: {sum: amount, by: country, max_members: 3}, keep: 30d, bucket: 1d}
      cards:   {counter: {by: card}, keep: 30d, bucket: 1d}
      amounts: {counter: {by: tens}, keep: 30d, bucket: 1d}
checks:
  pay:
    here:   {ask: shop.spend, window: 30d, reduce: sum, of: sum, if: "country == event.country"}
    best:   {ask: shop.spend, window: 30d, reduce: largest, of: sum}
    name:   {expr: "best.country"}
    median: {ask: shop.amounts, window: 30d, reduce: quantile, of: tens, weight: count, q: 0.5}
    before: {ask: shop.spend, window: 30d, reduce: count, exclude_event: true}
  cards:
    total: {ask: shop.cards, window: 30d, reduce: sum, of: count}
`

func sale(id string, at int64, card, country string, amount int64) api.Event {
	return event(id, at, api.String("shop", "s"), api.String("card", card), api.String("country", country), api.Int("amount", amount))
}

func shopsRig(t testing.TB) *rig { return firstRig(t, shopsSchema) }

// firstRig has the newest rules from its first schema on, so that no object is incomplete.
func firstRig(t testing.TB, schemaText string) *rig {
	r := &rig{t: t, pool: NewSeededPool([32]byte{}), now: noon}
	r.shard = NewShard(r.pool, testSecret, 0, 1)
	t.Cleanup(func() { r.shard.Close() })
	r.must(codec.SetRules(codec.NewestRules))
	r.useSchema(mustParse(t, schemaText))
	return r
}

// wantGroups checks a shop's groups, spelt without their times.
func (r *rig) wantGroups(object string, window int64, want string) {
	r.t.Helper()
	answer := r.ask(question("shop", "s", object, window))
	if got := strings.ReplaceAll(show(answer), fmt.Sprint("\n", answer.From.UnixMilli()), ";"); got != want {
		r.t.Errorf("%s has %q, want %q", object, got, want)
	}
}

func TestReductionsReadGroupsWithTheirPendingEvents(t *testing.T) {
	r := shopsRig(t)
	r.must(r.live(sale("1", noon, "c", "FR", 9), sale("2", noon, "c", "FR", 12), sale("3", noon, "c", "DE", 31)))
	r.pass(day)
	racer, own := sale("4", r.now, "c", "FR", 49), sale("5", r.now, "c", "IT", 70)
	from := fmt.Sprint(noon - 12*hour - 29*day)
	r.wantValues("pay", own, r.wait(racer, own), "70", "["+from+" country=FR sum=70]", "FR", "30", "2")
	r.must(r.live(racer, own))
	r.wantValues("pay", own, r.wait(), "70", "["+from+" country=FR sum=70]", "FR", "30", "3+")

	crowded := sale("6", r.now, "c", "ES", 99)
	r.wantValues("pay", crowded, r.wait(crowded), "0+", "["+from+" country=FR sum=70]+", "FR+", "40", "3")
}

func TestAShardRefusesGroupsUnderEarlierRules(t *testing.T) {
	r := newRig(t, loginsSchema)
	r.must(codec.SetRules(codec.RulesV6))
	next, _, err := schema.Evolve(r.codec.Schema(), mustParse(t, shopsSchema), true)
	if err != nil {
		t.Fatal(err)
	}
	r.expect(codec.Invalid, codec.SetSchema(next))
}

func TestErasedGroupsBecomeOneWithoutAValue(t *testing.T) {
	r := shopsRig(t)
	r.must(r.live(sale("1", noon, "c1", "FR", 1), sale("2", noon, "c2", "FR", 1), sale("3", noon, "c2", "FR", 1), sale("4", noon, "c3", "FR", 1)))
	r.pass(day)
	key, _ := r.codec.Key("shop", []string{"s"})
	s, cutoff := r.codec.Schema(), r.now
	r.erase("card", "c1")
	r.erase("card", "c2")
	r.pass(second)
	r.must(r.live(sale("before the search", r.now, "c2", "FR", 1)))
	for _, card := range []string{"c1", "c2"} {
		_, hash, _ := r.codec.MentionHashes(s.Field("card").ID, card)
		part := codec.Part{Key: key, Object: s.Entity("shop").Object("cards").ID, Row: hash, Seen: cutoff + 1}
		r.must((&codec.Redaction{Version: s.Version, Field: s.Field("card").ID, Parts: []codec.Part{part}}).Command())
	}
	r.wantGroups("cards", 2*day, "3 items; count=3; card=c2 count=1; card=c3 count=1")
	r.apply(r.live(sale("late", cutoff, "c1", "FR", 1), sale("returns", r.now, "c1", "FR", 1)))
	r.restart()
	r.wantGroups("cards", 2*day, "4 items; count=4; card=c1 count=1; card=c2 count=1; card=c3 count=1")
}

func TestEndlessGroupsTakeBoundedMemoryAndNoEventLoop(t *testing.T) {
	r := shopsRig(t)
	sizeAfter := func(first int) int64 {
		for batch := range 20 {
			var events []api.Event
			for i := range 100 {
				id := fmt.Sprintf("%0500d", first+100*batch+i)
				events = append(events, sale(id, r.now, id, "FR", 1))
			}
			r.must(r.live(events...))
		}
		return r.shard.store.sizeOf(r.shard.store.entities[1].object(r.codec.Schema().Entity("shop").Object("cards").ID))
	}
	if full, later := sizeAfter(0), sizeAfter(10_000); later != full || full > 1000*600 {
		t.Errorf("the counter takes %d bytes when it is full, and %d after as many groups again", full, later)
	}
	own := sale("own", r.now, "c", "FR", 1)
	r.wantValues("cards", own, nil, "1000+")

	r.evolve(strings.Replace(shopsSchema, "by: card}", "by: card, max_members: 5000}", 1))
	sizeAfter(20_000)
	_, plan, _ := r.planCheck("cards", &own)
	_, _, err := r.shard.ReadWithin(nil, codec.ParseQuery(plan.Queries[0].Data), nil, nil, r.now, smallAnswerBytes)
	if _, isLarge := errors.AsType[NeedsRoom](err); !isLarge {
		t.Errorf("an event loop has added up 3,000 groups itself: %v", err)
	}
	r.wantValues("cards", own, nil, "3000+")
	r.pass(2 * day)
	r.wantGroups("cards", day, "0 items")
}

func TestForgedGroupsAreRefused(t *testing.T) {
	r := shopsRig(t)
	r.must(r.live(sale("1", noon, "c", "FR", 1)))
	st := r.shard.store
	key, _ := r.codec.Key("shop", []string{"s"})
	o := st.entityOf(key).object(r.codec.Schema().Entity("shop").Object("spend").ID)
	stored := slices.Clone(st.viewOf(key, o).data)
	if !o.validSection(block.FormInline, stored) {
		t.Fatal("a true group is refused")
	}
	item := st.keptItems(new(st.viewOf(key, o)))[0].Cells
	stored[len(stored)-len(storedGroupOf(item).buckets)] = 0 // the widths of its table's columns
	if o.validSection(block.FormInline, stored) {
		t.Error("a snapshot may hold a group whose table is malformed")
	}
	for _, cells := range [][]byte{item, nil, codec.AppendBytesCell(nil, "FR")} {
		if o.validCells(cells) {
			t.Errorf("an update may have the input %x", cells)
		}
	}
}

// BenchmarkGroups measures a shop that has had a sale to each of its cards on each of 30 days.
func BenchmarkGroups(b *testing.B) {
	for _, size := range []struct{ groups, nameBytes int }{{10, 8}, {250, 8}, {1000, 8}, {1000, 1000}} {
		r := firstRig(b, strings.Replace(shopsSchema, "by: card}", fmt.Sprintf("by: card, max_members: %d}", size.groups), 1))
		names := make([]string, size.groups+1)
		for i := range names {
			names[i] = fmt.Sprintf("%0*d", size.nameBytes, i)
		}
		for range 30 {
			r.pass(day)
			for _, name := range names[:size.groups] {
				r.must(r.live(sale(fmt.Sprint(r.index), r.now, name, "FR", 1)))
			}
		}
		st := r.shard.store
		key, _ := r.codec.Key("shop", []string{"s"})
		o := st.entityOf(key).object(r.codec.Schema().Entity("shop").Object("cards").ID)
		for _, write := range []struct {
			name  string
			names []string
		}{{"busy", names[:5]}, {"coldest", names[:size.groups]}, {"refused", names[size.groups:]}} {
			b.Run(fmt.Sprintf("%v/write %s", size, write.name), func(b *testing.B) {
				var cells []byte
				for i := 0; b.Loop(); i++ {
					cells = codec.AppendBytesCell(cells[:0], write.names[i%len(write.names)])
					r.shard.change(func() { st.writeInput(key, &input{object: o, cells: cells}, r.now) })
				}
			})
		}
		b.Run(fmt.Sprintf("%v/sum", size), func(b *testing.B) {
			_, plan, _ := r.planCheck("cards", new(sale("own", r.now, "c", "FR", 1)))
			var answer []byte
			for b.Loop() {
				answer, _, _ = r.shard.Read(answer[:0], plan.Queries[0].Data, r.now)
			}
			b.ReportMetric(float64(st.sizeOf(o))/float64(size.groups), "B/group")
		})
	}
}
