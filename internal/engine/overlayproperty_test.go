package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// busyUser keeps one entity's overlay from read to read, on the twin that has objects on disk, while anything happens to the shard.
type busyUser struct {
	*twins
	tables  *tableRig
	waiting *waitingEvents
	pending []api.Event
	text    string // of the schema, without its last entity type
	changes int
}

const (
	busyObjects = `      status:  {table: {fields: [item, amount], delete: {kind: refund}}, where: {kind: [buy, refund]}, keep: 3h}
      listed:  {distinct: {of: item, list: 4}, bucket: 1m, keep: 3h}
      grouped: {counter: {by: item}, bucket: 1m, keep: 3h}
`
	busyItems = 6
)

func TestAKeptOverlayAnswersAsItsEventsWouldOnceApplied(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := &busyUser{twins: newTwins(t, seed)}
			w.tables = &tableRig{diskRig: &diskRig{rig: w.rig}, loads: codec.FirstLoad}
			w.waiting, w.text = w.wait(), w.schemaText()
			w.changeSchema()
			w.pass(4 * hour) // so that the added objects are complete
			for range 150 {
				w.admit()
				w.compare()
				w.meanwhile()
				w.compare()
			}
		})
	}
}

func (w *busyUser) someItem() string { return fmt.Sprint("i", w.random.IntN(busyItems)) }

func (w *busyUser) someEvent(at int64) api.Event {
	e := w.newEvent(at)
	e.Fields = slices.DeleteFunc(e.Fields, func(f api.Field) bool { return f.Name == "user" || f.Name == "item" })
	e.Fields = append(e.Fields, api.String("user", "u0"), api.String("item", w.someItem()))
	return e
}

func (w *busyUser) admit() {
	for range 1 + w.skewed(6) {
		e := w.someEvent(w.now - int64(w.skewed(60_000)))
		w.pending = append(w.pending, e)
		w.waiting.add(e)
	}
}

// savePending applies the oldest pending events.
func (w *busyUser) savePending(count int) {
	if count > 0 {
		w.apply(w.live(w.pending[:count]...))
	}
	w.pending = w.pending[count:]
}

// changeSchema moves some objects between memory and disk, and may add and drop others. The senders then encode their events again.
func (w *busyUser) changeSchema() {
	if w.changes++; w.chance(4) {
		w.text = w.schemaText()
	}
	for range 1 + w.skewed(20) {
		w.moveOne(w.codec.Schema())
	}
	w.onDisk["user.hourly"], w.onDisk["user.grouped"] = true, w.changes%2 == 1
	w.evolve(w.text + busyObjects + fmt.Sprintf("  item: {key: item, objects: {uses%d: {counter: {}, bucket: 1m, keep: 1h}}}\n", w.changes))
	w.waiting.add(w.pending...)
}

func (w *busyUser) meanwhile() {
	switch n := w.random.IntN(20); {
	case n < 5:
		w.savePending(w.random.IntN(len(w.pending)))
	case n < 8:
		w.mergeAll(w.t, w.other)
	case n < 10:
		w.disturb()
	case n < 12:
		w.changeSchema()
	case n < 14:
		w.eraseItem()
	case n < 15:
		w.erase("user", "u0")
	case n < 16:
		w.loadStatus()
	case n < 17:
		w.repair()
	case n < 18:
		w.apply(w.chunk(api.Import{Job: "history", Chunk: uint64(w.serial), Events: []api.Event{w.someEvent(w.now - w.random.Int64N(hour))}, Disjoint: true}))
	default:
		w.savePending(len(w.pending))
		w.pass(int64(w.skewed(int(20 * minute))))
		w.admit()
	}
	w.now += w.random.Int64N(20)
	w.sendStream(nil)
}

// eraseItem puts a key on the blocklist, and takes it out of the user's objects.
func (w *busyUser) eraseItem() {
	item, s := w.someItem(), w.codec.Schema()
	w.erase("item", item)
	field := s.Field("item").ID
	_, hash, _ := w.codec.MentionHashes(field, item)
	mentions := codec.NewMentions(field, []uint64{hash})
	for _, part := range w.list(w.shard, codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}) {
		part.Seen = w.now + 1
		w.must((&codec.Redaction{Version: s.Version, Field: field, Parts: []codec.Part{part}}).Command())
	}
}

func (w *busyUser) loadStatus() {
	l := w.tables.beginOn("user.status", w.now-int64(w.skewed(60_000)), w.chance(2))
	if w.chance(2) {
		w.apply(w.tables.rows(l, []api.Field{api.String("user", "u0"), api.String("item", w.someItem())}))
	}
	w.must(w.codec.EndLoad(l))
}

// questions asks every object of the user, in each way that it can be asked.
func (w *busyUser) questions() (all []api.Question) {
	for _, o := range w.codec.Schema().Entity("user").Objects {
		q := question("user", "u0", o.Name, o.Keep)
		listed, member, first := q, q, q
		listed.Last = max(o.List, 2)
		member.Member, member.Seen = api.StringValue(w.someItem()), api.SeenLast
		first.Member, first.Seen = member.Member, api.SeenFirst
		for _, q := range []api.Question{q, listed, member, first} {
			var plan codec.Plan
			if w.codec.Plan(&plan, []api.Question{q}); len(plan.Refused) == 0 {
				all = append(all, q)
			}
		}
	}
	return all
}

func (w *busyUser) compare() {
	applied := load(w.t, w.pool, drain(w.shard.Snapshot()))
	defer applied.Close()
	new(Applier).Apply([]Job{{Shard: applied, Index: w.index + 1, Stamp: w.now, Data: codec.AppendCommand(nil, w.live(w.pending...))}})
	onDisk := *w.rig
	onDisk.shard = w.other
	kept := &waitingEvents{&onDisk, w.waiting.overlays}
	for _, q := range w.questions() {
		got, _ := kept.ask(q, w.pending[len(w.pending)-1])
		if want := show(w.askShard(applied, q)); !alike(w.codec.Schema().Entity("user").Object(q.Object), got, want) {
			w.t.Fatalf("at entry %d, %+v got\n%s\nfrom the overlay, and once its events are applied\n%s", w.index, q, got, want)
		}
		// An object says where it is stored, so an overlay that kept one from before a move would look in the wrong place.
		running := w.other.store.parsedSchema
		for _, o := range kept.overlays {
			if o.basis.schema == running && slices.ContainsFunc(o.inputs, func(in input) bool { return !slices.Contains(running.objects, in.object) }) {
				w.t.Fatalf("at entry %d, an overlay has been read with the objects of an earlier schema", w.index)
			}
		}
	}
}
