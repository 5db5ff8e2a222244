package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// cards returns a schema whose cards have a count, a sum and the given lines.
func cards(lines ...string) string {
	return `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card:
    key: card
    objects:
      n:     {counter: {}, keep: 24h, bucket: 1s}
      spend: {counter: {sum: amount}, keep: 24h, bucket: 1m}
` + strings.Join(lines, "\n")
}

const (
	extra   = "      extra: {counter: {}, keep: 24h, bucket: 1s}"
	shops   = "      shops: {distinct: {of: shop, first_seen: true}, keep: 90d, bucket: 1h}"
	devices = "  device: {key: device, objects: {uses: {counter: {}, keep: 24h, bucket: 1s}}}"
)

func start(t *testing.T, lines ...string) *cluster {
	return newCluster(t, 1, codec.NewestRules, cards(lines...))
}

// series returns payments of 10 on card c1, a step apart, of which the last is at a time.
func series(name string, count int, step, last int64) (payments []payment) {
	for i := range count {
		payments = append(payments, payment{id: fmt.Sprint(name, i), time: last - int64(count-1-i)*step, card: "c1", shop: "s1", amount: 10})
	}
	return payments
}

func (c *cluster) load(payments []payment, options Import) Report {
	c.t.Helper()
	report, err := c.job(payments).Import(c.t.Context(), options)
	c.must(err)
	return report
}

// refused runs a job that must change nothing, and say why.
func (c *cluster) refused(because string, run func() (Report, error)) (repair codec.Period) {
	c.t.Helper()
	before := c.digests()
	_, err := run()
	refusal, ok := errors.AsType[*Refusal](err)
	if !ok || !strings.Contains(err.Error(), because) || !slices.Equal(before, c.digests()) {
		c.t.Fatalf("got %v, want a refusal with %q that changes nothing", err, because)
	}
	return refusal.Repair
}

func (c *cluster) importRefused(because string, payments []payment, options Import) (repair codec.Period) {
	c.t.Helper()
	return c.refused(because, func() (Report, error) { return c.job(payments).Import(c.t.Context(), options) })
}

func (c *cluster) repair(p codec.Period, payments []payment) Report {
	c.t.Helper()
	report, err := c.job(payments).Repair(c.t.Context(), repairOf(p))
	c.must(err)
	return report
}

// removeBy is repair for files that have less than the cluster, which takes --force.
func (c *cluster) removeBy(p codec.Period, payments []payment) {
	c.t.Helper()
	c.refused("may be the wrong ones", func() (Report, error) { return c.job(payments).Repair(c.t.Context(), repairOf(p)) })
	_, err := c.jobOn(csvOf(payments), Options{Force: true}).Repair(c.t.Context(), repairOf(p))
	c.must(err)
}

func (c *cluster) fill(payments []payment, options Fill) error {
	_, err := c.job(payments).Fill(c.t.Context(), options)
	return err
}

func (c *cluster) wantOutcomes(got []codec.Outcome, want ...codec.Outcome) {
	c.t.Helper()
	if !slices.Equal(got, want) {
		c.t.Fatalf("got %v, want %v", got, want)
	}
}

func (c *cluster) wantSummary(got Report, want Summary) {
	c.t.Helper()
	if got.Summary != want {
		c.t.Fatalf("got %+v, want %+v", got.Summary, want)
	}
}

func TestALateRetryMayCountAndAnImportTells(t *testing.T) {
	c := start(t)
	saved, never := series("saved", 1, 0, noon), series("never", 1, 0, noon-3*minute)
	c.live(saved...)
	c.pass(11 * minute)
	c.wantOutcomes(c.live(saved...), codec.TooLateForgotten)
	c.wantOutcomes(c.live(never...), codec.TooLate)
	c.wantOutcomes(c.chunk(api.Import{Job: "api"}, saved...), codec.Forgotten)
	c.wantSummary(c.load(append(never, saved...), Import{}), Summary{Saved: 1, Earlier: 1})
	c.want("c1", "n", day, 2)
}

func TestAChunkThatWasRefusedCanComeAgainAsDisjoint(t *testing.T) {
	c := start(t)
	c.load(series("a", 3, second, noon-hour), Import{})
	c.pass(11 * minute)
	other := series("b", 1, 0, noon-hour-second)
	c.wantOutcomes(c.chunk(api.Import{Job: "api"}, other...), codec.Forgotten)
	c.wantOutcomes(c.chunk(api.Import{Job: "api", Disjoint: true}, other...), codec.Saved)
	c.pass(11 * minute)
	c.wantOutcomes(c.chunk(api.Import{Job: "api"}, other...), codec.Duplicate)
	c.want("c1", "n", day, 4)
}

func TestAnExportThatOverlapsLiveTraffic(t *testing.T) {
	c := start(t)
	history, early := series("old", 5, hour, noon-hour), series("early", 1, 0, noon-minute)
	c.live(early...)
	c.pass(11 * minute)
	c.wantSummary(c.load(append(history, early...), Import{Before: time.UnixMilli(noon)}), Summary{Saved: 5, Earlier: 1})
	c.want("c1", "n", day, 6)
}

func TestTheGapAfterARestore(t *testing.T) {
	c := start(t)
	var all []payment
	traffic := func(name string) {
		payments := series(name, 50, second, c.now)
		c.live(payments...)
		all = append(all, payments...)
		c.pass(minute)
	}
	traffic("before")
	b := c.backUp()
	traffic("lost")
	c.pass(20 * minute)
	c.restore(b)
	c.want("c1", "n", day, "50?")
	advice, err := Advise(t.Context(), c)
	c.must(err)
	if len(advice) != 2 || !strings.Contains(advice[0], "--from 2027-01-05T11:56:00Z --to 2027-01-05T12:24:00Z") || !strings.Contains(advice[1], "lately vouch") {
		t.Fatalf("the advice is %q", advice)
	}
	gap := codec.Period{From: noon - 4*minute, To: noon + 24*minute}
	c.refused("can still arrive", func() (Report, error) { return c.job(all).Repair(t.Context(), repairOf(gap)) })
	c.pass(7 * minute)
	traffic("after")
	c.repairCounted(gap, all[:100])
	c.want("c1", "n", c.now-gap.From, "150?")
	c.want("c1", "n", day, "150?")
	c.vouch()
	c.want("c1", "n", c.now-gap.From, 150)
	c.want("c1", "n", day, 150)
	c.want("c1", "spend", day, 1500)
}

func TestACorrectedFileIsReportedAndRepaired(t *testing.T) {
	corrections := map[string]func(*payment){
		"other values": func(p *payment) { p.amount *= 100 },
		"other times":  func(p *payment) { p.time += 8 * hour },
	}
	for name, correct := range corrections {
		for _, wait := range []int64{0, 14 * minute} {
			t.Run(fmt.Sprint(name, wait), func(t *testing.T) {
				c := start(t)
				file := series("e", 2, hour, noon-10*hour)
				c.load(file, Import{})
				c.pass(wait)
				correct(&file[0])
				correct(&file[1])
				c.repair(c.importRefused("lately repair", file, Import{}), file)
				c.want("c1", "n", day, 2)
				c.want("c1", "spend", day, 2*file[0].amount)
				c.wantSummary(c.load(file, Import{}), Summary{Earlier: 2})
			})
		}
	}
}

func TestARepairOfTooShortAPeriodIsRefused(t *testing.T) {
	c := start(t)
	c.load(series("e", 2, hour, noon-10*hour), Import{})
	moved := series("e", 2, hour, noon-2*hour)
	wider := c.refused("other times", func() (Report, error) {
		return c.job(moved).Repair(t.Context(), repairOf(codec.Period{From: noon - 4*hour, To: noon - hour}))
	})
	c.repair(wider, moved)
	c.want("c1", "n", day, 2)
}

func TestBadRowsLoadNothingUnlessSkipped(t *testing.T) {
	c := start(t)
	file := series("e", 4, hour, noon-hour)
	file[2].id = file[1].id
	text := csvOf(file) + "x,yesterday,c1,,,1\n"
	var lines []int
	options := Options{OnBadRow: func(row BadRow) { lines = append(lines, row.Line) }}
	c.refused("2 rows are bad", func() (Report, error) { return c.jobOn(text, options).Import(t.Context(), Import{}) })
	slices.Sort(lines)
	if !slices.Equal(lines, []int{4, 6}) {
		t.Errorf("lines %v were reported", lines)
	}
	report, err := c.jobOn(text, Options{SkipBadRows: true}).Import(t.Context(), Import{})
	c.must(err)
	c.wantSummary(report, Summary{Saved: 3, Bad: 2})
	c.want("c1", "n", day, 3)
}

func TestRowsThatNoObjectKeeps(t *testing.T) {
	c := start(t)
	c.importRefused("no object keeps", series("e", 2, day, noon-300*day), Import{})
	c.wantSummary(c.load(series("e", 3, day, noon-hour), Import{}), Summary{Saved: 1, TooOld: 2})
}

func TestOtherEventsOfATakenPeriodNeedTheSendersWord(t *testing.T) {
	c := start(t)
	payments, logins := series("p", 100, second, noon-hour), series("l", 100, second, noon-hour-500)
	c.load(payments, Import{})
	c.pass(11 * minute)
	c.importRefused("--disjoint", logins, Import{})
	c.importRefused("--disjoint is wrong", append(slices.Clone(logins), payments[40]), Import{Disjoint: true})
	c.wantSummary(c.load(logins, Import{Disjoint: true}), Summary{Saved: 100})
	c.pass(11 * minute)
	for _, file := range [][]payment{payments, logins} {
		c.wantSummary(c.load(file, Import{Disjoint: true}), Summary{Earlier: 100})
	}
	c.want("c1", "n", day, 200)
}

// The file is long enough for the ledger to merge its spans, and the next starts within the same minute.
func TestImportsKilledAndRunAgainMuchLater(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, unique := range []bool{false, true} {
		c := start(t)
		all := series("e", 12_000, 5*second, noon-hour)
		for _, file := range [][]payment{all[:6001], all[6001:]} {
			for lives := 2; ; lives++ {
				c.lives = lives
				_, err := c.job(file).Import(t.Context(), Import{UniqueIDs: unique})
				c.lives = 0
				c.pass(11 * minute)
				if !errors.Is(err, errKilled) {
					c.must(err)
					break
				}
			}
		}
		c.want("c1", "n", day, 12_000)
		c.wantSummary(c.load(append(all, series("appended", 1, 0, noon-hour)...), Import{}), Summary{Saved: 1, Earlier: 12_000})
	}
}

func TestAFillAfterTheSameObjectWasThereBefore(t *testing.T) {
	file := series("e", 10, hour, noon-2*hour)
	for _, between := range []string{strings.Replace(extra, "24h", "1h", 1), ""} {
		c := start(t, extra)
		c.load(file, Import{})
		c.evolve(cards(between))
		c.evolve(cards(extra))
		c.want("c1", "extra", day, "0?")
		c.must(c.fill(file, Fill{Objects: []string{"card.extra"}}))
		c.want("c1", "extra", day, 10)
	}
}

func TestAFillFromAShortExportStaysIncomplete(t *testing.T) {
	all := append(series("e", 23, hour, noon-hour), series("ahead", 1, 0, noon+20*second)...)
	for name, short := range map[string]struct {
		file []payment
		Fill
	}{
		"cut off":           {all, Fill{Before: time.UnixMilli(noon - 5*hour)}},
		"ends early":        {all[:6], Fill{}},
		"starts late":       {all[19:], Fill{}},
		"lacks one ahead":   {all[:23], Fill{}},
		"lacks one, and is": {slices.Delete(slices.Clone(all), 9, 10), Fill{Since: time.UnixMilli(noon - 2*day)}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.load(all[:23], Import{})
			c.live(all[23])
			c.evolve(cards(extra))
			short.Objects = []string{"card.extra"}
			if err := c.fill(short.file, short.Fill); err == nil || !strings.Contains(err.Error(), "lack events") {
				t.Fatalf("got %v", err)
			}
			if c.ask(api.Question{Entity: "card", Key: "c1", Object: "extra", Window: 24 * time.Hour}).Complete {
				t.Fatal("it is complete")
			}
			c.pass(11 * minute)
			c.must(c.fill(all, Fill{Objects: short.Objects}))
			c.want("c1", "extra", day, 24)
		})
	}
}

func TestAFillNeedsTheObjectsColumn(t *testing.T) {
	c := start(t)
	c.evolve(cards(shops))
	text := fmt.Sprintf("id,time,card,amount\ne1,%d,c1,5\n", noon-hour)
	c.refused("no column for shop", func() (Report, error) {
		return c.jobOn(text, Options{}).Fill(t.Context(), Fill{Objects: []string{"card.shops"}})
	})
}

func TestAFillStopsWhenTheSchemaChanges(t *testing.T) {
	c := start(t)
	file := series("e", 10, 2*hour, noon-hour)
	c.load(file, Import{})
	c.evolve(cards(strings.Replace(extra, "24h", "6h", 1)))
	submitted := 0
	c.onSubmit = func() {
		submitted++
		if submitted == 2 {
			c.evolve(cards(extra))
		}
	}
	if err := c.fill(file, Fill{Objects: []string{"card.extra"}}); !errors.Is(err, errSchemaChanged) {
		t.Fatalf("got %v", err)
	}
	c.must(c.fill(file, Fill{Objects: []string{"card.extra"}}))
	c.want("c1", "extra", day, 10)
}

func TestAFillAfterARestoreDoesNotClaimToBeComplete(t *testing.T) {
	c := start(t)
	file := series("e", 3, hour, noon-hour)
	c.load(file, Import{})
	c.restore(c.backUp())
	c.evolve(cards(extra))
	report, err := c.job(file).Fill(t.Context(), Fill{Objects: []string{"card.extra"}})
	if said := strings.Join(report.Advice, "\n"); err != nil || strings.Contains(said, "Marked") || !strings.Contains(said, "lately repair") {
		t.Fatalf("got %v: %s", err, said)
	}
}

func TestWhatAFillBroughtIsNotImportedIntoItAgain(t *testing.T) {
	c := start(t)
	c.evolve(cards(extra))
	file := series("e", 3, hour, noon-hour)
	c.must(c.fill(file, Fill{Objects: []string{"card.extra"}}))
	c.pass(11 * minute)
	c.repair(c.importRefused("can't tell", file, Import{}), file)
	c.want("c1", "extra", day, 3)
	c.want("c1", "n", day, 3)
}

func TestImportedFirstSightingsAreThoseOfLiveEvents(t *testing.T) {
	text := strings.Replace(cards(shops), "    objects:", "    seen: {keep: 90d}\n    objects:", 1)
	first := func(c *cluster, want any) {
		t.Helper()
		c.wantOf(api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}, want)
		c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst}, want)
	}
	// The first event is more than keep before the second, so live traffic would have forgotten it.
	file := append(series("forgotten", 1, 0, noon-300*day), series("e", 6, 40*day, noon-day)...)
	for seed := range uint64(5) {
		c := newCluster(t, seed, codec.NewestRules, text)
		shuffled := slices.Clone(file)
		c.random.Shuffle(len(file), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		c.load(shuffled, Import{})
		first(c, noon-201*day)
	}

	c := newCluster(t, 1, codec.NewestRules, text)
	c.load(file[:3], Import{})
	if report := c.load(file[3:], Import{}); len(report.Advice) != 1 {
		t.Errorf("the advice is %q", report.Advice)
	}
	first(c, fmt.Sprint(noon-121*day, "?"))
	c.repair(codec.Period{From: noon - 301*day, To: noon - hour}, file)
	first(c, noon-201*day)
}

func TestAnErasureKeepsEarlierEventsOutByEveryPath(t *testing.T) {
	c := start(t, devices)
	saved, underWay, ahead := series("saved", 1, 0, noon-second), series("under way", 1, 0, noon-2*second), series("ahead", 1, 0, noon+20*second)
	old := series("old", 1, 0, noon-hour)
	all := slices.Concat(old, underWay, saved, ahead)
	c.live(append(saved, ahead...)...)
	c.erase("card", "c1")
	c.wantOutcomes(c.live(all[1:]...), codec.Erased, codec.Erased, codec.Erased)
	c.wantSummary(c.load(all, Import{}), Summary{Erased: 4})
	c.pass(20 * minute)
	c.wantSummary(c.load(all, Import{}), Summary{Erased: 4})
	c.repair(codec.Period{From: noon - 2*hour, To: noon + minute}, all)
	c.want("c1", "n", day, 0)
	c.wantOutcomes(c.live(series("new", 1, 0, c.now)...), codec.Saved)
}

func TestAnErasureLetsInWhatHappensNext(t *testing.T) {
	c := start(t)
	for i := range 30 { // some share its shard
		c.live(payment{id: fmt.Sprint(i), time: noon + 50*second, card: fmt.Sprint("other", i)})
	}
	c.erase("card", "c1")
	c.wantSummary(c.load(series("next", 1, 0, c.now), Import{}), Summary{Saved: 1})
	c.want("c1", "n", day, 1)
}

func TestAnErasureOutlastsItsEntityType(t *testing.T) {
	c := start(t, devices)
	c.erase("device", "d1")
	c.evolve(cards())
	c.evolve(cards(devices))
	c.wantSummary(c.load([]payment{{id: "e", time: noon - hour, device: "d1"}}, Import{}), Summary{Erased: 1})
}

func TestAnswersAreFlaggedUntilAKilledRepairIsFinished(t *testing.T) {
	c := start(t)
	file, period := series("e", 5, minute, noon-hour), codec.Period{From: noon - 2*hour, To: noon - 30*minute}
	c.load(append(series("garbage", 3, second, noon-90*minute), file...), Import{})
	c.lives = 1 + len(c.copies)
	if _, err := c.jobOn(csvOf(file), Options{Force: true}).Repair(t.Context(), repairOf(period)); !errors.Is(err, errKilled) {
		t.Fatalf("got %v", err)
	}
	c.lives = 0
	c.want("c1", "n", day, "8?")
	c.want("c1", "n", 30*minute, 0)
	c.importRefused("has begun and not ended", series("more", 1, 0, noon-100*minute), Import{})
	c.removeBy(period, file)
	c.want("c1", "n", day, 5)
}

func TestARepairFlagsOnlyWhatItCannotMakeExact(t *testing.T) {
	c := start(t, "      shops: {distinct: {of: shop}, keep: 24h, bucket: 1m}", "      last: {sequence: {fields: [amount], limit: 2}, keep: 24h}")
	var truth, garbage []payment
	for i, card := range []string{"hit", "spared"} {
		for n := range int64(4) {
			truth = append(truth, payment{id: fmt.Sprint(card, n), time: noon - (5-n)*hour + int64(i), card: card, shop: "s1", amount: n})
		}
	}
	for n := range int64(2) {
		garbage = append(garbage, payment{id: fmt.Sprint("garbage", n), time: noon - 2*hour + minute + n, card: "hit", shop: "s2", amount: 99})
	}
	c.load(append(garbage, truth...), Import{})
	c.unfinished(truth, repairOf(codec.Period{From: noon - 2*hour, To: noon - hour}), Options{Force: true})
	for _, card := range []string{"hit", "spared"} {
		c.want(card, "n", day, 4)
		c.want(card, "shops", 2*hour, 1)
		c.wantOf(api.Question{Entity: "card", Key: card, Object: "last", Last: 1}, 3)
	}
	c.want("spared", "shops", day, 1)
	c.wantOf(api.Question{Entity: "card", Key: "spared", Object: "last", Last: 2}, "3 2")
	c.want("hit", "shops", day, "1?")
	c.wantOf(api.Question{Entity: "card", Key: "hit", Object: "last", Last: 2}, "3?")

	c.live(payment{id: "newer", time: noon, card: "hit", shop: "s1", amount: 4})
	report, err := c.job(truth).Repair(t.Context(), Repair{Entity: "card", Keys: [][]string{{"hit"}}, Written: time.UnixMilli(noon)})
	if err != nil || !strings.Contains(strings.Join(report.Advice, " "), "Newer events were kept") {
		t.Fatalf("got %v: %q", err, report.Advice)
	}
	c.want("hit", "n", day, 5)
	c.want("hit", "shops", day, 1)
	c.wantOf(api.Question{Entity: "card", Key: "hit", Object: "last", Last: 2}, "4 3")
}

func TestAfterAnUpgradeAllEarlierTimeIsTaken(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV1, cards())
	file := series("e", 5, hour, noon-hour)
	c.chunk(api.Import{Job: "first release"}, file...)
	c.pass(11 * minute)
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.importRefused("can't tell", file, Import{})
	c.evolve(cards(extra))
	fill := Fill{Objects: []string{"card.extra"}}
	if err := c.fill(file, fill); err == nil || !strings.Contains(err.Error(), "--since") {
		t.Fatalf("got %v", err)
	}
	fill.Since = time.UnixMilli(noon - 2*day)
	if err := c.fill(file[:2], fill); err == nil {
		t.Fatal("an export that ends early was taken on trust")
	}
	c.must(c.fill(file, fill))
	c.want("c1", "extra", day, 5)
	c.want("c1", "n", day, 5)
}

func TestARowIsNotNewJustBecauseItsIDIsMadeInAnotherWay(t *testing.T) {
	own, made, joined := ingest.Mapping{}, ingest.Mapping{MakeIDs: true}, ingest.Mapping{IDFrom: []string{"id", "time"}}
	file := series("e", 3, second, noon-17)
	run := func(c *cluster, payments []payment, mapping ingest.Mapping, options Import) (Report, error) {
		return c.jobOn(csvOf(payments), Options{Mapping: mapping}).Import(c.t.Context(), options)
	}
	for _, order := range [][2]ingest.Mapping{{own, made}, {own, joined}, {made, own}, {joined, own}, {made, joined}} {
		c := start(t)
		c.pass(6 * minute)
		_, err := run(c, file[:2], order[0], Import{})
		c.must(err)
		c.refused("made from", func() (Report, error) { return run(c, file, order[1], Import{}) })
		_, err = run(c, file, order[0], Import{})
		c.must(err)
		c.want("c1", "n", day, 3)
	}

	c := start(t)
	c.refused("can still arrive", func() (Report, error) { return run(c, file, made, Import{}) })
	c.live(file...)
	c.pass(6 * minute)
	rounded := changed(file[:1], func(p *payment) { p.time -= p.time % second })
	for _, export := range [][]payment{file, rounded} {
		c.refused("made from", func() (Report, error) { return run(c, export, made, Import{}) })
	}
	_, err := run(c, series("login", 1, 0, noon-second), made, Import{Disjoint: true})
	c.must(err)
	c.want("c1", "n", day, 4)
}
