package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// manyRows make several chunks.
const manyRows = 8000

// interleaved returns a cluster that has payments and has forgotten their IDs, and logins of the same minutes.
func interleaved(t *testing.T, schemaText string) (_ *cluster, logins []payment) {
	c := newCluster(t, 1, codec.NewestRules, schemaText)
	onDevice := func(p *payment) { p.device = "d1" }
	c.load(changed(series("payment", 100, 10*second, noon-hour), onDevice), Import{})
	c.pass(11 * minute)
	return c, changed(series("login", manyRows, 100, noon-hour-1), onDevice)
}

func (c *cluster) killImport(commands int, text string, options Import) {
	c.t.Helper()
	c.killAfter(commands, func() (Report, error) { return c.jobOn(text, Options{}).Import(c.t.Context(), options) })
}

func (c *cluster) wantUses(want int) {
	c.t.Helper()
	c.wantOf(api.Question{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}, want)
}

func withCountry(schemaText string) string {
	return strings.Replace(schemaText, "amount: int}", "amount: int, country: string}", 1)
}

func csvWithCountry(payments []payment) string {
	return strings.Replace(strings.ReplaceAll(csvOf(payments), "\n", ",FR\n"), ",FR\n", ",country\n", 1)
}

func TestADisjointImportIsRunAgainAfterItsRowsEncodeDifferently(t *testing.T) {
	const pair = "\n  pair: {key: [card, device], objects: {shops: {distinct: {of: shop}, keep: 24h, bucket: 1h}}}"
	for name, change := range map[string]func(*cluster){
		"a new object": func(c *cluster) { c.evolve(cards(shops, devices) + pair) },
		"a new field":  func(c *cluster) { c.evolve(withCountry(cards(devices) + pair)) },
		"a new type": func(c *cluster) {
			c.evolve(cards(devices) + pair + "\n  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1h}}}")
		},
		"an erasure": func(c *cluster) { c.erase("card", "c1") },
	} {
		for _, commands := range []int{2, 7, 0} {
			t.Run(fmt.Sprint(name, commands), func(t *testing.T) {
				t.Parallel()
				c, logins := interleaved(t, cards(devices)+pair)
				text, options := csvWithCountry(logins), Import{Disjoint: true}
				run := func() {
					_, err := c.jobOn(text, Options{}).Import(t.Context(), options)
					c.must(err)
				}
				if commands > 0 {
					c.killImport(commands, text, options)
				} else {
					run()
				}
				change(c)
				c.pass(11 * minute)
				run()
				c.wantUses(100 + manyRows)
			})
		}
	}
}

func TestADisjointImportOfAnEarlierReleaseStopsAtAChangedChunk(t *testing.T) {
	c, logins := interleaved(t, cards())
	job := c.job(logins)
	book, err := job.prepare(t.Context(), selection{period: periodBefore(time.Time{})})
	c.must(err)
	c.must(job.survey(t.Context(), book, func() {}, func(context.Context, *shard, []update) error { return nil }))
	c.killAfter(1, func() (Report, error) { // its note has no plan
		return Report{}, job.sendImport(t.Context(), book.finish(noteUnverifiedImport), 0, false)
	})
	c.evolve(cards(shops))
	c.pass(11 * minute)
	before := c.ask(api.Question{Entity: "card", Key: "c1", Object: "n", Window: api.Day})
	for range 2 {
		if _, err := c.job(logins).Import(t.Context(), Import{Disjoint: true}); err == nil || !strings.Contains(err.Error(), "lately repair") {
			t.Fatalf("got %v", err)
		}
	}
	c.want("c1", "n", day, spell(before)+"?")
}

func TestAFileThatAnEarlierReleaseReadWithOtherIDsIsNotDisjoint(t *testing.T) {
	c, logins := interleaved(t, cards())
	job := c.job(changed(logins, func(p *payment) { p.id = "misread " + p.id }))
	book, err := job.prepare(t.Context(), selection{period: periodBefore(time.Time{})})
	c.must(err)
	c.must(job.survey(t.Context(), book, func() {}, func(context.Context, *shard, []update) error { return nil }))
	c.must(job.sendImport(t.Context(), book.finish(noteUnverifiedImport), 0, false))
	c.pass(11 * minute)
	c.importRefused("may be these rows under other IDs", logins, Import{Disjoint: true})
}

func TestAnotherPartOfAnEarlierReleasesExportLoadsWithTheFlagThatIsNamed(t *testing.T) {
	c, part := interleaved(t, cards())
	job := c.job(changed(part, func(p *payment) { p.id, p.amount = "other "+p.id, p.amount+1 }))
	book, err := job.prepare(t.Context(), selection{period: periodBefore(time.Time{})})
	c.must(err)
	c.must(job.survey(t.Context(), book, func() {}, func(context.Context, *shard, []update) error { return nil }))
	c.must(job.sendImport(t.Context(), book.finish(noteUnverifiedImport), 0, false)) // its note has no plan, as that release's hadn't
	c.pass(11 * minute)
	c.importRefused("If it had other rows, give --force", part, Import{Disjoint: true})
	forced := c.job(part)
	forced.options.Force = true
	_, err = forced.Import(t.Context(), Import{Disjoint: true})
	c.must(err)
}

func TestADisjointImportIsNotResumedOverAnotherImportOfItsRows(t *testing.T) {
	c, logins := interleaved(t, cards())
	logins = append(logins, series("later", manyRows, 100, noon-30*minute)...)
	c.killImport(1, csvOf(logins), Import{Disjoint: true})
	c.load(logins[manyRows:], Import{})
	c.pass(11 * minute)
	c.importRefused("lately repair", logins, Import{Disjoint: true})
}

func TestAnImportIsFinishedFromALongerExport(t *testing.T) {
	for _, killed := range []bool{false, true} {
		c, logins := interleaved(t, cards(devices))
		first, options := logins[:manyRows-1000], Import{Disjoint: true}
		if killed {
			c.killImport(2, csvOf(first), options)
		} else {
			c.load(first, options)
		}
		c.pass(11 * minute)
		c.killImport(1, csvOf(logins), options)
		for _, file := range [][]payment{logins, first, logins} {
			c.pass(11 * minute)
			c.load(file, options)
			c.want("c1", "n", day, 100+manyRows)
			c.wantUses(100 + manyRows)
		}
	}
}

func TestAnImportIsFinishedFromFilesWhoseRowsHaveMoved(t *testing.T) {
	c, logins := interleaved(t, cards(devices))
	options := Import{Disjoint: true, Before: time.UnixMilli(noon)}
	c.killImport(2, csvOf(logins), options)
	leftOut := series("later", 1000, 1, noon+second)
	c.pass(11 * minute)
	c.load(slices.Concat(logins[:manyRows/2], leftOut, logins[manyRows/2:]), options)
	c.want("c1", "n", day, 100+manyRows)
	c.wantUses(100 + manyRows)
}

func TestAFileThatALongerOneFinishedIsAlreadySaved(t *testing.T) {
	c, all, options := start(t), series("e", manyRows, 100, noon-hour), Import{UniqueIDs: true}
	first := all[:manyRows-100]
	c.killImport(1, csvOf(first), options)
	c.load(all, options)
	c.wantSummary(c.load(first, options), Summary{Earlier: len(first)})
	c.want("c1", "n", day, manyRows)
}

func TestAnImportThatAChangeOfFieldsInterrupts(t *testing.T) {
	file := changed(series("e", manyRows, 100, noon-hour), func(p *payment) { p.device = "d1" })
	text := csvWithCountry(file)
	for _, wait := range []int64{0, 11 * minute} {
		c := start(t, devices)
		c.killImport(2, text, Import{})
		c.evolve(withCountry(cards(devices)))
		c.pass(wait)
		_, err := c.jobOn(text, Options{}).Import(t.Context(), Import{})
		c.must(err)
		c.want("c1", "n", day, manyRows)
		c.wantUses(manyRows)
	}

	// A dropped field can't be read any more, so only a repair can finish the import.
	c := newCluster(t, 1, codec.NewestRules, withCountry(cards(devices)))
	c.killImport(2, text, Import{})
	c.evolve(cards(devices))
	var period codec.Period
	for _, skip := range []bool{false, true} {
		period = c.refused("can't be finished", func() (Report, error) { return c.jobOn(text, Options{SkipBadRows: skip}).Import(t.Context(), Import{}) })
	}
	c.repairCounted(period, file)
	c.want("c1", "n", day, manyRows)
	c.wantUses(manyRows)
}

func TestAClashOfIDsIsFoundBeforeAnythingIsSaved(t *testing.T) {
	c := start(t)
	monday, tuesday := series("", 2000, second, noon-10*hour), changed(series("", 2000, second, noon-5*hour), func(p *payment) { p.card = "c2" })
	tuesday[5].card, tuesday[5].amount = "c1", 900
	c.load(monday, Import{})
	for _, dry := range []bool{true, false} {
		c.refused("1 row is bad", func() (Report, error) {
			return c.jobOn(csvOf(tuesday), Options{DryRun: dry}).Import(t.Context(), Import{})
		})
	}
	var options Options
	options.Mapping.IDFrom = []string{"id", "time"}
	_, err := c.jobOn(csvOf(tuesday), options).Import(t.Context(), Import{})
	c.must(err)
	c.want("c1", "spend", day, 20_900)
}

func TestAnImportThatLeftARowOutIsNotNotedAsDone(t *testing.T) {
	c, file := start(t), series("e", 3, second, noon-hour-second) // in one span
	c.beforeCommand(1, func() { c.live(payment{id: file[1].id, time: noon, card: "c1", amount: 1}) })
	if _, err := c.job(file).Import(t.Context(), Import{}); err == nil || !strings.Contains(err.Error(), "lately repair") {
		t.Fatalf("got %v", err)
	}
	c.pass(11 * minute)
	c.repair(c.importRefused("lately repair", file, Import{}), file)
	c.want("c1", "spend", day, 31)
}

func TestUniqueIDsAloneDoNotStateThatEventsAreNew(t *testing.T) {
	c, file := start(t), series("e", 1, 0, noon)
	c.live(file...)
	c.pass(6 * minute)
	c.wantOutcomes(c.chunk(api.Import{Job: "soon", UniqueIDs: true}, file...), codec.Duplicate)
	c.pass(6 * minute)
	c.wantOutcomes(c.chunk(api.Import{Job: "later", UniqueIDs: true}, file...), codec.Forgotten)
	c.want("c1", "n", day, 1)
}

func TestARepairStopsTheJobsThatComparedBeforeIt(t *testing.T) {
	period := codec.Period{From: noon - 2*hour, To: noon - 30*minute}
	force := func(c *cluster, truth []payment) func() {
		return func() {
			_, err := c.jobOn(csvOf(truth), Options{Force: true}).Repair(t.Context(), repairOf(period))
			c.must(err)
		}
	}
	c, logins := interleaved(t, cards())
	c.beforeCommand(2, force(c, logins))
	c.pass(11 * minute)
	if _, err := c.job(logins).Import(t.Context(), Import{Disjoint: true, UniqueIDs: true}); !errors.Is(err, errOvertaken) {
		t.Fatalf("the import gave %v", err)
	}
	c.want("c1", "n", day, manyRows)

	c = start(t)
	truth, fill := series("e", 5, hour, noon-hour), Fill{Objects: []string{"card.extra"}}
	flooded := slices.Concat(truth, series("flood", 5, second, noon-90*minute))
	c.load(flooded, Import{})
	c.evolve(cards(extra))
	c.beforeCommand(1, force(c, truth))
	if err := c.fill(flooded, fill); !errors.Is(err, errOvertaken) {
		t.Fatalf("the fill gave %v", err)
	}
	c.must(c.fill(truth, fill))
	c.want("c1", "extra", day, 5)
}

func TestANewObjectGetsEventsThatWereRemovedAndCameAgain(t *testing.T) {
	kept, removed := series("kept", 2, hour, noon-5*hour), series("removed", 3, minute, noon-hour)
	for name, again := range map[string]func(*cluster){
		"import": func(c *cluster) { c.load(removed, Import{}) },
		"chunk":  func(c *cluster) { c.chunk(api.Import{Job: "api"}, removed...) },
	} {
		t.Log(name)
		c := start(t)
		c.evolve(cards(extra))
		c.load(slices.Concat(kept, removed), Import{})
		c.removeBy(codec.Period{From: noon - 2*hour, To: noon - 30*minute}, nil)
		c.pass(11 * minute)
		c.failOver(c.shardOf("c1"))
		again(c)
		c.must(c.fill(slices.Concat(kept, removed), Fill{Objects: []string{"card.extra"}}))
		c.want("c1", "extra", day, 5)
	}
}

func TestAFillLeavesTheMarkOfAGivenUpEvent(t *testing.T) {
	c, file := start(t), series("e", 2, 0, noon-second)
	c.live(file[0])
	event := file[1].event()
	updates, _, _, _ := c.codec.NewEncoder().Append(nil, nil, &event)
	var missing codec.Missing
	c.codec.AddMissing(&missing, updates[0])
	c.apply(updates[0].Shard, missing.Command())
	c.evolve(cards(extra))
	c.must(c.fill(file, Fill{Objects: []string{"card.extra"}}))
	c.want("c1", "n", day, "1?")
}

func TestAnExportOfLiveEventsAtOtherTimesIsRefused(t *testing.T) {
	for name, move := range map[string]func(*payment){
		"rounded up":   func(p *payment) { p.time++ },
		"another zone": func(p *payment) { p.time -= 5*hour + 45*minute },
	} {
		for _, step := range []int64{0, 77, minute} {
			t.Log(name, step)
			c, sent := start(t), series("e", 3, step, noon-123)
			c.live(sent...)
			c.pass(11 * minute)
			file := changed(sent, move)
			c.repair(c.importRefused("lately repair", file, Import{}), file)
			c.want("c1", "n", day, 3)
		}
	}
}

func TestAFileWithAFewCorrectedTimesIsRefused(t *testing.T) {
	for _, grown := range [][]payment{nil, series("more", 2, second, noon-hour)} {
		c := start(t)
		file := append(series("wrong", 2, second, noon-20*hour-second), series("e", 5000, second, noon-10*hour)...)
		c.load(file, Import{UniqueIDs: true})
		file[0].time, file[1].time = noon-3*hour, noon-2*hour
		file = append(file, grown...)
		c.repair(c.importRefused("other times", file, Import{}), file)
		c.want("c1", "n", day, len(file))
	}
}

func TestTheRepairThatARefusedImportPrintsLoadsAllItsRows(t *testing.T) {
	saved, older := series("saved", 30, second, noon-hour), series("older", 20, minute, noon-5*hour)
	between := series("between", 1, 0, noon-hour-5*second-1)
	for because, c := range map[string]struct {
		file    []payment
		options Import
	}{
		"can't tell which rows": {slices.Concat(between, saved), Import{}},
		"--disjoint is wrong":   {slices.Concat(between, saved), Import{Disjoint: true}},
		"with other values":     {changed(saved, func(p *payment) { p.amount++ }), Import{}},
	} {
		cluster, file := start(t), slices.Concat(older, c.file)
		cluster.load(saved, Import{})
		cluster.pass(11 * minute)
		cluster.repair(cluster.importRefused(because, file, c.options), file)
		cluster.want("c1", "n", day, len(file))
	}
}

func TestAnImportAmongSparseEventsCanBeRunAgain(t *testing.T) {
	c := start(t)
	few, many := series("few", 200, 5*minute, noon-hour-37), series("many", 20_000, 3*second, noon-hour-501)
	c.load(few, Import{UniqueIDs: true})
	c.batchBytes = 4 << 10
	c.killImport(100, csvOf(many), Import{})
	c.load(many, Import{})
	c.want("c1", "n", day, len(few)+len(many))
}

func TestARowWithACorrectedTimeIsRefusedUntilItsRepair(t *testing.T) {
	c, saved := start(t), series("p", 3, second, noon+2*second)
	c.live(saved...)
	c.pass(hour)
	for shard := range c.copies {
		c.failOver(shard)
	}
	truth := slices.Clone(saved)
	truth[1].time -= 7 * minute
	period := c.importRefused("with other times", truth[1:2], Import{})

	truth = append(truth, payment{id: "late", time: noon - 8*minute, card: "c1"})
	c.load(truth[3:], Import{})

	c.repair(period, truth)
	c.pass(hour)
	c.load(truth[1:2], Import{})
	c.want("c1", "n", day, 4)
}

func TestAStreamedRowWithACorrectedTimeIsRefused(t *testing.T) {
	for _, lag := range []int64{0, hour} {
		s := streamOfCards(t, codec.NewestRules)
		saved := series("p", 3, 1, s.now)
		for _, p := range saved {
			s.appendRecord(0, jsonOf(p), s.now)
		}
		s.passAndCatchUp(lag)
		s.passAndCatchUp(hour)
		saved[1].time -= 7 * minute
		s.importRefused("with other times", saved[1:2], Import{})

		saved[1].amount++ // another event, under the same ID
		s.cluster.load(saved[1:2], Import{})
		s.want("c1", "n", day, 4)
	}
}
