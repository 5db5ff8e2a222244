package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const withTables = `
fields: {type: string, card: string, device: string, reason: string, more: string}
entities:
  card:
    key: card
    seen: {keep: 30d}
    objects:
      blocked:  {table: {fields: [reason, more, device], delete: {type: unblock}}, where: {type: [block, unblock]}}
      attempts: {counter: {}, where: {type: payment}, keep: 1h, bucket: 1s}
      profile:  {table: {fields: [reason]}}
  device:
    key: device
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
`

// tableRig loads tables as the tool does.
type tableRig struct {
	*diskRig
	loads codec.Origin
}

func newTableRig(t testing.TB, schemaText string) *tableRig {
	return &tableRig{diskRig: newDiskRig(t, schemaText), loads: codec.FirstLoad}
}

func (r *tableRig) begin(table string, asOf int64, replaces bool) *codec.Load {
	r.t.Helper()
	return r.beginOn("card."+table, asOf, replaces)
}

func (r *tableRig) beginOn(fullName string, asOf int64, replaces bool) *codec.Load {
	r.t.Helper()
	entity, slot, _ := r.codec.FindObject(fullName)
	r.loads++
	l := &codec.Load{Table: codec.ObjectRef{Entity: entity.ID, Object: slot.ID}, Number: r.loads, Run: uint64(r.loads), AsOf: asOf, Replaces: replaces}
	r.must(r.codec.BeginLoad(l))
	return l
}

func (r *tableRig) rows(l *codec.Load, rows ...[]api.Field) []byte {
	var b codec.Builder
	b.ResetImport(r.codec, l.Chunk())
	row, encoder := make(schema.Row, r.codec.Schema().RowLen()), r.codec.NewRowEncoder(l)
	for _, fields := range rows {
		r.codec.Schema().BindWhatFits(row, &api.Event{Fields: fields})
		data, _, _ := encoder.Append(nil, row)
		b.Add(data)
	}
	return b.AppendTo(nil)
}

func (r *tableRig) load(table string, asOf int64, replaces bool, rows ...[]api.Field) {
	r.t.Helper()
	l := r.begin(table, asOf, replaces)
	if len(rows) > 0 {
		r.must(r.rows(l, rows...))
	}
	r.must(r.codec.EndLoad(l))
}

func rowOf(card, reason string, more ...api.Field) []api.Field {
	return append(more, api.String("card", card), api.String("reason", reason))
}

func (r *tableRig) change(kind string, at int64, row []api.Field) api.Event {
	r.serial++
	return event(fmt.Sprint("e", r.serial), at, append(slices.Clip(row), api.String("type", kind))...)
}

func blockOf(card string) api.Question   { return question("card", card, "blocked", 0) }
func profileOf(card string) api.Question { return question("card", card, "profile", 0) }

func rowAt(at int64, reason string) string { return fmt.Sprintf("1 items\n%d reason=%s", at, reason) }

const noRow = "0 items"

// tableWorld gives a shard and the model the same random history. A second copy applies the same log, and never sweeps, merges or restarts.
type tableWorld struct {
	*tableRig
	random  *rand.Rand
	model   oracle.Table
	running *codec.Load
	end     func() // of a running load that replaces
	sent    [][]byte
}

const tableKeys = 12

func (w *tableWorld) someCard() string { return fmt.Sprint("c", w.random.IntN(tableKeys)) }

// someTime is often equal to another.
func (w *tableWorld) someTime() int64 { return w.now - w.random.Int64N(4)*second }

// someRow is now and then too large for a record.
func (w *tableWorld) someRow(card string) (row []api.Field, value string) {
	w.serial++
	row = rowOf(card, fmt.Sprint("r", w.serial))
	value = fmt.Sprint("reason=r", w.serial)
	if w.random.IntN(8) == 0 {
		long := strings.Repeat("x", api.MaxStringBytes)
		row, value = append(row, api.String("more", long)), value+" more="+long
	}
	return row, value
}

func (w *tableWorld) someEvent() (api.Event, string) {
	card, at := w.someCard(), w.someTime()
	row, value := w.someRow(card)
	deletes, kind := w.random.IntN(3) == 0, "block"
	if deletes {
		kind = "unblock"
	}
	w.model.Save(card, oracle.Version{Time: at, Value: value, Deleted: deletes})
	return w.change(kind, at, row), card
}

func (w *tableWorld) wanted(card string) string {
	if v := w.model.Newest(card); !v.Deleted {
		return fmt.Sprintf("1 items\n%d %s", v.Time, v.Value)
	}
	return noRow
}

func (w *tableWorld) send(command []byte) {
	w.must(command)
	w.sent = append(w.sent, command)
}

func (w *tableWorld) stepLoad() {
	switch {
	case w.running == nil || w.random.IntN(12) == 0: // which gives the running one up
		w.running, w.end = w.begin("blocked", w.someTime(), w.random.IntN(2) == 0), func() {}
		if w.sent = append(w.sent, w.codec.BeginLoad(w.running)); w.running.Replaces {
			w.end = w.model.BeginReplacing(w.running.AsOf)
		}
	case w.random.IntN(5) == 0:
		w.send(w.codec.EndLoad(w.running))
		w.end()
		w.running = nil
	default:
		card := w.someCard()
		row, value := w.someRow(card)
		// A load has one row for a key, so only those of earlier loads come again.
		w.sent = slices.DeleteFunc(w.sent, func(command []byte) bool {
			var b codec.Batch
			return b.Open(command) && b.Chunk.Job == w.running.Run && b.Kind == codec.KindImport
		})
		w.send(w.rows(w.running, row))
		w.model.Save(card, oracle.Version{Time: w.running.AsOf, Value: value, Loaded: true})
	}
}

// race checks the answers that count pending events, and then saves those.
func (w *tableWorld) race() {
	waiting := w.wait()
	var events []api.Event
	for range 1 + w.random.IntN(6) {
		before := w.model
		e, card := w.someEvent()
		q, want := blockOf(card), w.wanted(card)
		if q.ExcludeEvent = w.random.IntN(3) == 0; q.ExcludeEvent {
			want = (&tableWorld{model: before}).wanted(card)
		}
		waiting.add(e)
		if got, _ := waiting.ask(q, e); strings.TrimSuffix(got, "+") != want {
			w.t.Fatalf("a check that saves after, and excludes its event: %v, got %.80s, want %.80s", q.ExcludeEvent, got, want)
		}
		events = append(events, e)
	}
	w.send(w.live(events...))
}

// changeSchema adds a field, and may move the table to the disk or back.
func (w *tableWorld) changeSchema() {
	w.serial++
	w.evolve(strings.Replace(tablesOnDiskIf(w.random.IntN(2) == 0), "more: string", fmt.Sprintf("more: string, f%d: int", w.serial), 1))
}

func tablesOnDiskIf(onDisk bool) string {
	if onDisk {
		return strings.Replace(withTables, "unblock]}", "unblock]}, store: disk", 1)
	}
	return withTables
}

func (w *tableWorld) step() {
	switch n := w.random.IntN(20); {
	case n < 5:
		e, _ := w.someEvent()
		w.send(w.live(e))
	case n < 12:
		w.stepLoad()
	case n < 14:
		w.race()
	case n < 15 && len(w.sent) > 0: // a retry that comes late
		w.apply(w.sent[w.random.IntN(len(w.sent))])
	case n < 17:
		w.pass(second)
		if w.random.IntN(8) == 0 {
			w.changeSchema()
		}
	case n < 18:
		w.restart()
	default:
		w.settle()
	}
}

func TestATableAgreesWithTheOracle(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, 24); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			text := tablesOnDiskIf(seed%2 == 1)
			w, other := &tableWorld{tableRig: newTableRig(t, text), random: rand.New(rand.NewPCG(seed, 0))}, newTableRig(t, text)
			w.onEntry = func(job Job) {
				jobs := []Job{{Shard: other.shard, Index: job.Index, Stamp: job.Stamp, Data: job.Data}}
				if other.applier.Apply(jobs); !slices.Equal(jobs[0].Outcomes, job.Outcomes) {
					t.Fatalf("the copies' outcomes are %v and %v", job.Outcomes, jobs[0].Outcomes)
				}
			}
			w.load("blocked", w.now-day, false) // so that a load which is making progress flags nothing
			for step := range 400 {
				w.step()
				for i := range tableKeys {
					card := fmt.Sprint("c", i)
					if got, want := show(w.ask(blockOf(card))), w.wanted(card); got != want {
						t.Fatalf("after step %d, %s has %.80s, want %.80s", step, card, got, want)
					}
				}
				if w.shard.Digest() != other.shard.Digest() {
					t.Fatalf("after step %d, the copies differ", step)
				}
			}
		})
	}
}

func (r *tableRig) wantGaps(want string) {
	r.t.Helper()
	var gaps []string
	for _, gap := range r.shard.Gaps(r.now) {
		gaps = append(gaps, gap.Why.Code()+" "+gap.Source)
	}
	if got := strings.Join(gaps, ", "); got != want {
		r.t.Fatalf("the gaps are %q, want %q", got, want)
	}
}

func TestAnInterruptedLoadNeverShowsAsAFinishedOne(t *testing.T) {
	r := newTableRig(t, withTables)
	r.want(profileOf("c1"), noRow+"+")
	first := r.begin("profile", noon, true)
	r.must(r.rows(first, rowOf("c1", "old"), rowOf("c2", "old")))
	r.want(profileOf("c3"), noRow+"+")
	r.wantGaps("not_loaded card.profile")
	r.must(r.codec.EndLoad(first))
	r.want(profileOf("c3"), noRow)
	r.wantGaps("")

	r.pass(day)
	next := r.begin("profile", r.now, true)
	r.pass(4 * second)
	r.must(r.rows(next, rowOf("c1", "new")))
	r.pass(4 * second)
	r.must(r.codec.ContinueLoad(next))
	r.pass(4 * second)
	r.want(profileOf("c2"), rowAt(noon, "old"))
	r.pass(2 * second)
	r.restart()
	r.want(profileOf("c1"), rowAt(noon+day, "new"))
	r.want(profileOf("c2"), rowAt(noon, "old")+"+")
	r.want(profileOf("c3"), noRow+"+")
	r.wantGaps("not_loaded card.profile")
	if answer := r.ask(profileOf("c2")); answer.Cause().Code != "not_loaded" || answer.Cause().Source != "card.profile" {
		t.Errorf("the cause is %+v", answer.Cause())
	}

	r.load("profile", noon+day, true, rowOf("c3", "new"))
	r.expect(codec.Overtaken, r.rows(next, rowOf("c2", "late")))
	r.expect(codec.Overtaken, r.codec.EndLoad(next))
	r.want(profileOf("c1"), noRow)
	r.want(profileOf("c2"), noRow)
	r.wantGaps("")
	r.pass(10 * 365 * day)
	r.want(profileOf("c3"), rowAt(noon+day, "new"))
}

func TestAnAddedTableIsCompleteAfterItsFirstLoad(t *testing.T) {
	r := newTableRig(t, "fields: {device: string}\nentities: {device: {key: device, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}}")
	r.evolveAlone(withTables)
	l := r.begin("blocked", r.now, false)
	r.expect(codec.Unavailable, r.codec.EndLoad(l)) // other shards may still save events without the new type
	r.must(codec.SchemaInForce(2))
	r.pass(2 * minute)
	r.must(r.live(r.change("block", r.now, rowOf("c1", "lost"))))
	r.want(blockOf("c1"), rowAt(r.now, "lost"))
	r.want(blockOf("c2"), noRow+"+")
	r.must(r.codec.EndLoad(l))
	r.want(blockOf("c2"), noRow)

	r.evolve(strings.Replace(withTables, "blocked:", "other:", 1))
	r.evolve(withTables)
	r.want(blockOf("c1"), noRow+"+")
	r.expect(codec.Overtaken, r.rows(&codec.Load{Table: r.begin("blocked", r.now, false).Table, Number: l.Number, Run: l.Run, AsOf: l.AsOf}, rowOf("c1", "lost")))
}

// newRigThatAddsBlocked saves a block at noon, and adds its table an hour later.
func newRigThatAddsBlocked(t *testing.T) *tableRig {
	r := newTableRig(t, strings.Replace(withTables, "blocked:", "other:", 1))
	r.must(r.live(r.change("block", noon, rowOf("c1", "lost"))))
	r.pass(hour)
	r.must(r.live(r.change("payment", r.now+50*second, rowOf("c9", ""))))
	r.evolve(withTables)
	return r
}

func (r *tableRig) markFilled(table string, since int64) {
	r.t.Helper()
	command, err := r.codec.MarkFilled([]string{"card." + table}, time.UnixMilli(since))
	if err != nil {
		r.t.Fatal(err)
	}
	r.must(command)
}

func TestASnapshotFromBeforeATableWasAddedLeavesItIncomplete(t *testing.T) {
	for name, cure := range map[string]func(*tableRig){
		"a later snapshot": func(r *tableRig) { r.load("blocked", r.now, true) },
		"a fill":           func(r *tableRig) { r.markFilled("blocked", noon-hour) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigThatAddsBlocked(t)
			r.load("blocked", noon-hour, true, rowOf("c2", "lost"))
			r.markFilled("blocked", noon+minute)
			r.restart()
			r.want(blockOf("c1"), noRow+"+")
			r.want(blockOf("c2"), rowAt(noon-hour, "lost")+"+")
			r.load("blocked", r.now, false) // c2 may have been unblocked
			r.want(blockOf("c2"), rowAt(noon-hour, "lost")+"+")
			r.load("profile", noon-hour, true)
			r.wantGaps("not_loaded card.blocked")
			cure(r)
			r.want(blockOf("c3"), noRow)
			r.wantGaps("")
		})
	}
}

func TestNoEventsMakeUpForLoadedRowsThatHaveExpired(t *testing.T) {
	r := newTableRig(t, strings.Replace(withTables, "unblock]}", "unblock]}, keep: 1d", 1))
	r.load("blocked", noon, false, rowOf("c1", "lost"))
	r.pass(2 * day)
	r.evolve(withTables)
	r.markFilled("blocked", 0)
	r.want(blockOf("c1"), noRow+"+")
	r.load("blocked", r.now, true)
	r.want(blockOf("c1"), noRow)
}

func TestAGapFlagsOnlyTheRowsThatItCouldHaveChanged(t *testing.T) {
	r := newTableRig(t, withTables)
	r.load("profile", noon, true, rowOf("c1", "vip"))
	r.must(r.live(r.change("block", noon, rowOf("c1", "lost"))))
	r.pass(hour)
	r.must(codec.ExtendLoss(codec.Period{From: noon + minute, To: noon + 2*minute}))
	r.want(profileOf("c1"), rowAt(noon, "vip")+"+") // the recovery may have undone a load
	r.must(codec.Vouch(r.now))
	r.must(r.live(r.change("block", r.now, rowOf("c2", "stolen"))))
	r.want(profileOf("c1"), rowAt(noon, "vip"))
	r.want(blockOf("c1"), rowAt(noon, "lost")+"+")
	r.want(blockOf("c2"), rowAt(r.now, "stolen"))
	r.want(blockOf("c3"), noRow+"+")

	r.pass(40 * day)
	r.load("blocked", r.now, false)
	r.want(blockOf("c3"), noRow+"+")
	touched := func() string { return fmt.Sprint(r.shard.Gaps(r.now)[0].Objects) }
	before := touched()
	r.load("blocked", r.now, true)
	r.want(blockOf("c3"), noRow)
	if after := touched(); before != "[card.blocked card.seen]" || after != "[card.seen]" {
		t.Errorf("the gap touches %s, and after the load %s", before, after)
	}
}

func TestATableLeavesSeenAsItWas(t *testing.T) {
	r := newTableRig(t, withTables)
	seen := api.Question{Entity: "card", Key: "c1", Seen: api.SeenLast}
	r.load("profile", noon, true, rowOf("c1", "vip"))
	r.want(seen, "none")
	r.must(r.live(r.change("block", noon, rowOf("c1", "lost"))))
	r.want(seen, fmt.Sprint(noon))
	r.want(profileOf("c1"), rowAt(noon, "vip"))
}

func TestAnEarlierSnapshotBringsNoErasedKeyBack(t *testing.T) {
	r := newTableRig(t, withTables)
	rows := [][]api.Field{rowOf("c1", "lost"), rowOf("c2", "lost", api.String("device", "d1"))}
	r.load("blocked", noon, true, rows...)
	r.pass(hour)
	r.erase("card", "c1")
	r.erase("device", "d1")
	r.want(blockOf("c1"), noRow)
	r.pass(hour)
	l := r.begin("blocked", noon+minute, true)
	mixed := r.rows(&codec.Load{Table: l.Table, Number: l.Number, AsOf: r.now}, append(rows, rowOf("c3", "lost", api.String("device", "d2")))...)
	if count, _, err := r.shard.Read(nil, codec.InspectionOfRows(mixed).Query(), r.now); err != nil || !slices.Equal(count, []byte{2}) {
		t.Errorf("%v rows have erased keys: %v", count, err)
	}
	if got := spell(r.apply(r.rows(l, rows...))); got != spell([]codec.Outcome{codec.Erased, codec.Saved}) {
		t.Fatalf("the outcomes are %s", got)
	}
	r.must(r.codec.EndLoad(l))
	r.want(blockOf("c1"), noRow)
	r.want(blockOf("c2"), rowAt(noon+minute, "lost"))

	r.shard.store.cutoffs.unblockedBefore = noon + hour // as if the blocklist had since been full
	r.expect(codec.TooLate, r.rows(r.begin("blocked", noon+2*minute, true), rows...))
}

func TestAReplacedTableGivesItsMemoryBack(t *testing.T) {
	r := newTableRig(t, withTables)
	for night := range 3 {
		var rows [][]api.Field
		for i := range 1000 {
			rows = append(rows, rowOf(fmt.Sprint("c", 500*night+i), "lost"))
		}
		r.pass(day)
		r.load("blocked", r.now, true, rows...)
		sweepAll(r.shard)
		checkAccounts(t, r.shard)
		if stats := r.shard.Stats(); stats.Entities != 1000 || stats.Objects[0].Bytes > 40*1000 || stats.Objects[0].LoadedAsOf != r.now {
			t.Fatalf("after night %d, the shard has %+v", night, stats)
		}
	}
}

func TestARowFromTheFutureIsFlaggedAfterARewind(t *testing.T) {
	r := newTableRig(t, withTables)
	r.pass(day)
	r.must(r.live(r.change("block", r.now, rowOf("c1", "lost"))))
	r.now = noon
	r.must(codec.Rewind())
	r.pass(20 * hour)
	r.must(r.live(r.change("unblock", r.now, rowOf("c1", ""))))
	r.want(blockOf("c1"), rowAt(noon+day, "lost")+"+")
}

func TestTablesNeedRules7(t *testing.T) {
	r := newRig(t, "fields: {card: string}\nentities: {card: {key: card, seen: {keep: 30d}}}")
	r.must(codec.SetRules(codec.RulesV6))
	next, _, err := schema.Evolve(r.codec.Schema(), mustParse(t, withTables), false)
	if err != nil {
		t.Fatal(err)
	}
	r.expect(codec.Invalid, codec.SetSchema(next))
	tables := newTableRig(t, withTables)
	l := tables.begin("blocked", noon, true)
	for _, command := range [][]byte{tables.codec.BeginLoad(l), tables.rows(l, rowOf("c1", "lost"))} {
		if rules := codec.RulesOfCommand(command); rules != codec.RulesV7 {
			t.Errorf("a command of kind %v needs the rules %d", codec.KindOf(command), rules)
		}
	}
}

// BenchmarkRowInACheck plans, answers, decodes and computes a check of one of a million cards, with and without a table's row.
func BenchmarkRowInACheck(b *testing.B) {
	const cards = 1 << 20
	r := newTableRig(b, withTables+`checks:
  without: {n: {ask: card.attempts, window: 1m}, review: {expr: "n > 3"}}
  with:    {n: {ask: card.attempts, window: 1m}, review: {expr: "n > 3 || p.reason == 'watched'"}, p: {ask: card.profile}}
`)
	l, events := r.begin("profile", noon, true), make([]api.Event, cards)
	var rows [][]api.Field
	for i := range events {
		events[i].Fields = rowOf(fmt.Sprint("c", i*7919%cards), "retail")
		if rows = append(rows, events[i].Fields); len(rows) == 1024 {
			r.must(r.rows(l, rows...))
			rows = nil
		}
	}
	r.must(r.codec.EndLoad(l))
	rand.New(rand.NewPCG(1, 1)).Shuffle(cards, func(i, j int) { events[i], events[j] = events[j], events[i] })
	for _, name := range []string{"without", "with"} {
		b.Run(name, func(b *testing.B) {
			check, _ := r.codec.Check(name)
			var plan codec.Plan
			var data []byte
			answers, now := make([]api.Answer, len(check.Names)), event("", noon).Time
			for i := 0; b.Loop(); i++ {
				e := &events[i%cards]
				if err := check.Plan(&plan, e, now, answers); err != nil {
					b.Fatal(err)
				}
				data, _, _ = r.shard.Read(data[:0], plan.Queries[0].Data, noon)
				if err := plan.Queries[0].Decode(data, answers); err != nil {
					b.Fatal(err)
				}
				check.Compute(&plan, e, now, answers)
			}
			if name == "with" && answers[2].Items.Len() != 1 {
				b.Fatal("the check has no row")
			}
		})
	}
}

func TestAnUnknownValueStillDeletesARow(t *testing.T) {
	r := newTableRig(t, `
fields: {type: string, card: string, revoked_ms: int, revoked_at: {derive: "timestamp(revoked_ms)"}}
entities:
  card: {key: card, objects: {blocked: {table: {fields: [revoked_at], delete: {revoked_at: {exists: true}}}, where: {type: block}}}}
`)
	r.must(r.live(r.change("block", noon-second, []api.Field{api.String("card", "c1")})))
	revocation := r.change("block", noon, []api.Field{api.String("card", "c1"), api.Int("revoked_ms", 1<<60)})
	updates, _, _, err := r.codec.NewEncoder().AppendCheckEvent(nil, nil, &revocation)
	if err != nil {
		t.Fatal(err)
	}
	var b codec.Builder
	b.ResetLive(r.codec)
	b.Add(updates[0].Data)
	r.must(b.AppendTo(nil))
	r.want(blockOf("c1"), noRow)
}
