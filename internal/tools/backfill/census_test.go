package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const dailySum = "{counter: {sum: amount}, keep: 30d, bucket: 1d}"

// someDay is a whole day, a week before noon.
var someDay = codec.Period{From: noon - 12*hour - 7*day, To: noon - 12*hour - 6*day}

func within(p codec.Period, payments []payment) []payment {
	return slices.DeleteFunc(slices.Clone(payments), func(e payment) bool { return !p.Contains(e.time) })
}

func (c *cluster) repairRefused(because string, payments []payment, repair Repair) (export codec.Period) {
	c.t.Helper()
	var err error
	c.refused(because, func() (report Report, _ error) {
		report, err = c.job(payments).Repair(c.t.Context(), repair)
		return report, err
	})
	refusal, _ := errors.AsType[*Refusal](err)
	return refusal.Export
}

func (c *cluster) mustRepair(payments []payment, repair Repair) {
	c.t.Helper()
	_, err := c.job(payments).Repair(c.t.Context(), repair)
	c.must(err)
}

// killAfter runs a job, and kills it once that many of its commands have been applied.
func (c *cluster) killAfter(commands int, run func() (Report, error)) {
	c.t.Helper()
	c.lives = commands + 1
	_, err := run()
	c.lives = 0
	if !errors.Is(err, errKilled) {
		c.t.Fatalf("got %v, want a killed job", err)
	}
}

// beforeCommand calls do just before a job's command of that number, from 1.
func (c *cluster) beforeCommand(number int, do func()) {
	c.onSubmit = func() {
		if number--; number == 0 {
			do()
		}
	}
}

func TestARepairStopsForAnImportThatLandsBesideIt(t *testing.T) {
	truth, late := series("e", 5, hour, someDay.To-hour), series("late", 2, hour, someDay.From+2*hour)
	for _, repair := range []Repair{repairOf(someDay), repairOfCard("c1", someDay.To)} {
		for _, whileReading := range []bool{true, false} {
			c := newCluster(t, 1, codec.NewestRules, onlyObject(dailySum))
			c.load(truth, Import{})
			var options Options
			if whileReading {
				options.OnNote = func(string, string) {
					options.OnNote = nil
					c.load(late, Import{})
				}
			} else { // between the last look at the ledger and the first step
				c.onSubmit = func() {
					if c.submitting == c.shardOf("c1") {
						c.onSubmit = nil
						c.load(late, Import{})
					}
				}
			}
			withNote := strings.ReplaceAll(csvOf(truth), "\n", ",ignored\n")
			_, err := c.jobOn(withNote, options).Repair(t.Context(), repair)
			if _, refused := errors.AsType[*Refusal](err); err == nil || !strings.Contains(err.Error(), "another command") || refused != whileReading {
				t.Fatalf("got %v", err)
			}
			c.want("c1", "x", 30*day, 70)
			c.repairRefused("files", truth, repair)
			c.mustRepair(slices.Concat(truth, late), repair)
			c.want("c1", "x", 30*day, 70)
		}
	}
}

func TestARepairGoesOnBesideAnImportOfAnotherDay(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject(dailySum))
	truth := series("e", 5, hour, someDay.To-hour)
	c.load(truth, Import{})
	c.beforeCommand(1, func() { c.load(series("other", 2, hour, noon-day), Import{}) })
	c.repair(someDay, truth)
	c.want("c1", "x", 30*day, 70)
}

func TestARepairCountsTheSpansAcrossItsEdges(t *testing.T) {
	all := series("e", 3000, 7*minute, noon-day) // enough for spans to merge across midnight
	ofDay := within(someDay, all)
	corrected := func(payments []payment) []payment { return changed(payments, func(p *payment) { p.amount = 11 }) }
	for _, cure := range []string{"a wider export", "--events", "a count"} {
		definition, repair := dailySum, repairOf(someDay)
		if cure == "a count" {
			definition += ", n: {counter: {}, keep: 30d, bucket: 1d}"
		}
		c := newCluster(t, 1, codec.NewestRules, onlyObject(definition))
		c.load(all, Import{})
		export := c.repairRefused("files", ofDay[:len(ofDay)-1], repair)
		file := ofDay
		switch cure {
		case "a wider export":
			file = within(export, all)
			last := slices.Index(file, ofDay[len(ofDay)-1])
			c.repairRefused("files", append(slices.Delete(slices.Clone(file), last, last+1), file[0]), repair)
		case "--events":
			repair.Events = len(ofDay)
			c.repairRefused("--events is", ofDay[:len(ofDay)-1], repair)
		}
		c.mustRepair(corrected(file), repair)
		c.want("c1", "x", 30*day, 30_000+len(ofDay))

		// The repaired day has a count of its own.
		c.repairRefused("lack at least 1 ", ofDay[1:], repairOf(someDay))
		c.repair(someDay, ofDay)
		c.want("c1", "x", 30*day, 30_000)
	}
}

func TestAnInterruptedRepairTakesNoShorterFile(t *testing.T) {
	truth := series("e", 10, hour, someDay.To-hour)
	for _, repair := range []Repair{repairOf(someDay), repairOfCard("c1", someDay.To)} {
		c := newCluster(t, 1, codec.NewestRules, onlyObject(dailySum))
		c.load(truth, Import{})
		begins := len(c.copies)
		if repair.Entity != "" {
			begins = 1
		}
		c.killAfter(begins, func() (Report, error) { return c.job(truth).Repair(t.Context(), repair) })
		c.repairRefused("was interrupted", truth[:6], repair)
		c.mustRepair(truth, repair)
		c.want("c1", "x", 30*day, 100)
	}
}

func TestARepairOfAnEntityWithOnlyASumNeedsACount(t *testing.T) {
	own := series("e", 10, hour, someDay.To-hour)
	others := changed(series("other", 30, minute, someDay.To-hour), func(p *payment) { p.card = p.id })
	right := changed(own, func(p *payment) { p.amount = 1 })
	for _, stated := range []bool{false, true} {
		c, repair := newCluster(t, 1, codec.NewestRules, onlyObject(dailySum)), repairOfCard("c1", someDay.To)
		c.load(slices.Concat(own, others), Import{})
		c.repairRefused("can't confirm", right[:1], repair)
		file := others
		if stated {
			file, repair.Events = nil, len(own)
		}
		c.repairRefused("files", slices.Concat(right[1:], file), repair)
		c.mustRepair(slices.Concat(right, file), repair)
		c.want("c1", "x", 30*day, 10)

		// The shard's spans have no count any more.
		period := repairOf(someDay)
		c.repairRefused("no count", slices.Concat(right[1:], others), period)
		period.Events = len(own) + len(others)
		c.mustRepair(slices.Concat(own, others), period)
		c.want("c1", "x", 30*day, 100)
	}
}

func TestARepairOfSeveralEntitiesOfOneShard(t *testing.T) {
	c, repair := start(t), Repair{Entity: "card", To: repairOfCard("", noon-hour).To}
	truth := changed(series("e", 10, second, noon-2*hour), func(p *payment) { p.card = p.id })
	for _, p := range truth {
		repair.Keys = append(repair.Keys, []string{p.card})
	}
	c.load(truth, Import{})
	c.mustRepair(changed(truth, func(p *payment) { p.amount = 1 }), repair)
	c.want("e9", "spend", day, 1)
}

func TestARepairNeedsEachColumnInEachFile(t *testing.T) {
	source := func(name, text string) ingest.Source {
		return ingest.Source{Name: name, Data: strings.NewReader(text), Size: int64(len(text))}
	}
	truth := series("e", 2, hour, someDay.To-hour)
	for definition, want := range map[string]any{dailySum: 20, "{sequence: {fields: [amount, shop], limit: 5}, keep: 30d}": "10s1 10s1"} {
		c := newCluster(t, 1, codec.NewestRules, onlyObject(definition))
		c.load(truth, Import{})
		run := func(second string) (Report, error) {
			otherDay := fmt.Sprintf("id,time,card\nx,%d,c1\n", noon-day)
			j := NewJob(c, c, []ingest.Source{source("am", csvOf(truth[:1])), source("pm", second), source("another day", otherDay)}, Options{})
			j.atOnce = 1
			return j.Repair(t.Context(), repairOf(someDay))
		}
		c.refused("pm has no column for amount", func() (Report, error) { return run(fmt.Sprintf("id,time,card,shop\ne1,%d,c1,s1\n", truth[1].time)) })
		_, err := run(csvOf(truth[1:]))
		c.must(err)
		q := api.Question{Entity: "card", Key: "c1", Object: "x", Window: 30 * api.Day}
		if want != 20 {
			q.Last = 5
		}
		c.wantOf(q, want)
	}
}

func TestAStatedCountIncludesTheRowsWithoutAKey(t *testing.T) {
	c, repair := start(t), repairOf(codec.Period{From: noon - 2*hour, To: noon - hour})
	saved := series("e", 10, second, noon-hour-minute)
	c.load(saved, Import{})
	keyless := []payment{{id: "inside", time: saved[0].time}, {id: "outside", time: noon - 3*hour}}
	file := slices.Concat(keyless, changed(saved, func(p *payment) { p.amount = 20 }))
	run := func(file []payment) (Report, error) {
		return c.jobOn(csvOf(file), Options{SkipBadRows: true}).Repair(t.Context(), repair)
	}
	repair.Events = 11
	c.refused("9 to load and 1 without a key", func() (Report, error) { return run(file[:len(file)-1]) })
	_, err := run(file)
	c.must(err)
	c.want("c1", "spend", day, 200)
}
