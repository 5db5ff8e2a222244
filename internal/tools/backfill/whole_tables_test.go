package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/load"
	"github.com/latelydb/lately/internal/wire/codec"
)

// tables has the snapshots that each of the cards' tables was given. Only loads change "profile". In the other two, a payment
// with the device d0 sets the row, and one with d1 deletes it. "later" comes and goes with a feature of the schema.
type tables map[string]*table

type table struct {
	addedAt int64
	loaded  []snapshot
}

type snapshot struct {
	asOf     int64
	datedAt  int64 // the time that the load gave the rows, which is earlier by a margin beside a stream
	rows     []payment
	replaces bool
}

func (t tables) schemaText(withLater bool) string {
	const takesEvents = `{table: {fields: [amount, shop], delete: {device: d1}}, where: {device: [d0, d1]}}`
	if t == nil {
		return ""
	}
	text := "\n      profile: {table: {fields: [amount, shop]}}\n      latest: " + takesEvents
	if withLater {
		text += "\n      later: " + takesEvents
	}
	return text
}

// follow follows each change of the schema.
func (t tables) follow(withLater bool, now int64) {
	if !withLater {
		delete(t, "later")
	} else if t != nil && t["later"] == nil {
		t["later"] = &table{addedAt: now}
	}
}

// rightRows gives a card's row, from its events that aren't erased. No repair removes a row, so a newer wrong version passes too.
func (w *world) rightRows(table, card string, events []payment) (right []string) {
	var versions []payment
	setsRow := func(p payment) bool {
		return table != "profile" && p.device != "" && p.card == card && !w.isErased(card, p)
	}
	for _, p := range events {
		if setsRow(p) {
			versions = append(versions, p)
		}
	}
	fromEvents := len(versions)
	for _, s := range w.tables[table].loaded {
		row := payment{device: "d1"}
		if i := slices.IndexFunc(s.rows, func(p payment) bool { return p.card == card }); i >= 0 {
			row = s.rows[i]
		} else if !s.replaces {
			continue
		}
		if row.time = s.datedAt; !w.isErased(card, row) {
			versions = append(versions, row)
		}
	}
	newest := payment{device: "d1"}
	slices.Reverse(versions[fromEvents:]) // in a tie an event wins, and then the later load
	for _, p := range versions {
		if p.time > newest.time {
			newest = p
		}
	}
	outlived := slices.DeleteFunc(slices.Clone(w.replaced), func(p payment) bool { return !setsRow(p) || p.time < newest.time })
	for _, p := range append(outlived, newest) {
		switch {
		case p.device == "d1":
			right = append(right, "")
		case w.isErased(p.shop, p):
			right = append(right, fmt.Sprint(p.amount))
		default:
			right = append(right, fmt.Sprint(p.amount, p.shop))
		}
	}
	return right
}

// loadSomeTable loads a snapshot that may be older than the last one, and than the table.
func (w *world) loadSomeTable() {
	table := []string{"profile", "latest", "later"}[w.random.IntN(3)]
	if w.tables[table] != nil {
		w.loadTable(table, w.inventSnapshot(w.now-w.between(0, []int64{second, 20 * minute}[w.random.IntN(2)]), w.chance(2)))
	}
}

func (w *world) loadAfresh(table string) {
	w.pass(1)
	if !w.loadTable(table, w.inventSnapshot(w.now, true)) {
		w.t.Fatalf("a new snapshot of %s was refused", table)
	}
}

// inventSnapshot makes up a snapshot. Only one that replaces lacks some cards, since the others' rows would be the table's own.
func (w *world) inventSnapshot(asOf int64, replaces bool) snapshot {
	if later := w.tables["later"]; later != nil && asOf >= later.addedAt {
		asOf = max(asOf, later.addedAt+minute) // or it would have to agree with the events that were stamped ahead
	}
	for w.times[asOf] {
		asOf++
	}
	w.times[asOf] = true
	w.pass(max(asOf-w.now, 0))
	s := snapshot{asOf: asOf, replaces: replaces}
	for n := range 4 {
		if n == 3 || !replaces || !w.chance(3) {
			s.rows = append(s.rows, payment{card: fmt.Sprint("c", n), shop: fmt.Sprint("c", w.random.IntN(5)), amount: w.between(0, 1000)})
		}
	}
	return s
}

func (w *world) loadTable(table string, s snapshot) (isLoaded bool) {
	given, text := w.tables[table], "card,shop,amount\n"
	for _, p := range s.rows {
		text += fmt.Sprintf("%s,%s,%d\n", p.card, p.shop, p.amount)
	}
	hasBegun, runs, hasLostLoad := false, 0, w.hasShardLostALoad(table)
	err := w.persist(func() (err error) {
		runs++
		w.onTheClock(func() {
			job := load.Job{Cluster: &inTurn{cluster: w.cluster}, Table: "card." + table, AsOf: time.UnixMilli(s.asOf), Replace: s.replaces}
			job.Sources = []ingest.Source{{Name: "file", Data: strings.NewReader(text), Size: int64(len(text))}}
			var report load.Report
			report, err = job.Run(w.t.Context())
			s.datedAt = report.AsOf.UnixMilli()
		})
		hasBegun = hasBegun || errors.As(err, new(load.UnfinishedError))
		return err
	})
	w.t.Logf("%d: load of %s with %+v: %v", w.now, table, s, err)
	if err != nil && !s.replaces && table == "later" && strings.Contains(err.Error(), "load the whole table, with --replace") {
		s.replaces = true // it has every card
		return w.loadTable(table, s)
	}
	// The second case is the needless refusal of TestKnownALoadThatIsKilledTwiceBeforeAVouchIsRefused.
	mayBeRefused := hasLostLoad || hasBegun && runs > 2 && w.hasShardLostALoad(table)
	if err != nil && !s.replaces && mayBeRefused && strings.Contains(err.Error(), "has lost loads") {
		w.loadAfresh(table)
		return true
	}
	if err != nil && (hasBegun || !containsAny(err.Error(), "a later snapshot", "take a newer one", "has not ended")) {
		w.t.Fatal(err)
	} else if err != nil {
		return false
	}
	if s.datedAt > s.asOf || s.datedAt < s.asOf-minute || (w.stream == nil || table == "profile") && s.datedAt != s.asOf {
		w.t.Fatal("the rows are dated outside the margin")
	}
	given.loaded = append(slices.DeleteFunc(given.loaded, func(earlier snapshot) bool { return earlier.asOf == s.asOf }), s)
	w.revisions = append(w.revisions, func() {
		if w.tables[table] == given && !w.loadTable(table, s) {
			w.loadAfresh(table)
		}
	})
	return true
}

// hasShardLostALoad reports whether a shard that awaits a vouch is behind another in a table's loads.
func (w *world) hasShardLostALoad(table string) bool {
	found, err := load.FindTable(w.codec.Schema(), "card."+table)
	w.must(err)
	query := codec.InspectionOfTable(found.Ref()).Query()
	var numbers []codec.Origin
	for shard := range w.copies {
		answer, err := w.Query(w.t.Context(), shard, query)
		w.must(err)
		state, err := codec.ParseTableState(answer)
		w.must(err)
		numbers = append(numbers, state.Last.Number)
	}
	for shard, number := range numbers {
		if w.copies[shard][0].AwaitsVouch() && number < slices.Max(numbers) {
			return true
		}
	}
	return false
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}
