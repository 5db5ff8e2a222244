package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These are cases in which one command could mislead the next.

func changed(payments []payment, change func(*payment)) []payment {
	payments = slices.Clone(payments)
	for i := range payments {
		change(&payments[i])
	}
	return payments
}

func TestWhatARepairRemovedIsNotAlreadySaved(t *testing.T) {
	period := codec.Period{From: noon - hour, To: noon + second}
	for _, live := range []bool{false, true} {
		for removed := range 3 {
			for _, options := range []Import{{}, {Disjoint: true}, {UniqueIDs: true}} {
				c := start(t)
				file := series("e", 3, second, noon)
				if live {
					c.live(file...)
				} else {
					c.load(file, Import{})
				}
				c.pass(6 * minute)
				c.removeBy(period, slices.Delete(slices.Clone(file), removed, removed+1))
				c.failOver(c.shardOf("c1"))
				c.wantOutcomes(c.chunk(api.Import{Job: "api", Disjoint: true}, file[removed]), codec.IDConflict)
				c.repair(c.importRefused("lately repair", file, options), file)
				c.want("c1", "n", day, 3)
			}
		}
	}
}

func (c *cluster) shardOf(card string) int {
	key, err := c.codec.Key("card", []string{card})
	if err != nil {
		c.t.Fatal(err)
	}
	return c.codec.ShardOfKey(key)
}

func TestAFillFromAWrongFileLeavesNothingBehind(t *testing.T) {
	const total = "      total: {counter: {sum: amount}, keep: 24h, bucket: 1s}"
	file, fill := series("e", 3, hour, noon-10*hour), Fill{Objects: []string{"card.total"}}
	for because, wrong := range map[string][]payment{
		"other events or values": changed(file, func(p *payment) { p.amount /= 10 }),
		"lack events":            changed(file, func(p *payment) { p.time += 8 * hour }),
	} {
		c := start(t)
		c.chunk(api.Import{Job: "api"}, file...)
		c.evolve(cards(total))
		c.refused(because, func() (Report, error) { return c.job(wrong).Fill(t.Context(), fill) })
		c.must(c.fill(file, fill))
		c.want("c1", "total", day, 30)
		c.want("c1", "total", 9*hour, 0)
	}
}

func TestAFillSendsOnlyTheRowsFromSince(t *testing.T) {
	const total = "      total: {counter: {sum: amount}, keep: 24h, bucket: 1s}"
	c := start(t)
	file, fill := series("e", 3, hour, noon-hour), Fill{Objects: []string{"card.total"}}
	c.load(file, Import{})
	c.evolve(cards(total))
	c.refused("--since 2027-01-05T09:00:00.001Z", func() (Report, error) { return c.job(file[1:]).Fill(t.Context(), fill) })
	wrongAtFirst := slices.Clone(file)
	wrongAtFirst[0].amount = 1
	c.must(c.fill(wrongAtFirst, Fill{Objects: fill.Objects, Since: time.UnixMilli(file[0].time + 1)}))
	c.want("c1", "total", 150*minute, 20)
	c.want("c1", "total", day, "20?")
	c.must(c.fill(file, fill))
	c.want("c1", "total", day, 30)
}

func TestARowThatOnlyAFillBroughtCountsOnce(t *testing.T) {
	c := start(t)
	file := series("e", 2, 0, noon-hour)
	c.load(file[:1], Import{})
	c.evolve(cards(extra))
	c.must(c.fill(file, Fill{Objects: []string{"card.extra"}}))
	c.pass(11 * minute)
	c.importRefused("--disjoint is wrong", file[1:], Import{Disjoint: true})
	c.repair(c.importRefused("can't tell", file, Import{}), file)
	c.want("c1", "extra", day, 2)
	c.want("c1", "n", day, 2)
}

func TestAFillOfANewTypeNeedsWhatAnyTypeHasTaken(t *testing.T) {
	const shopType = "  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}"
	file, fill := changed(series("e", 3, hour, noon-hour), func(p *payment) { p.card, p.device = "", "d1" }), Fill{Objects: []string{"shop.n"}}
	for because, schemas := range map[string][]string{
		"lack events": {cards(devices, shopType)},
		"--since":     {cards(), cards(shopType)},
	} {
		c := start(t)
		c.evolve(cards(devices))
		c.load(file, Import{})
		for _, text := range schemas {
			c.evolve(text)
		}
		c.failOver(0)
		c.refused(because, func() (Report, error) { return c.job(file[1:]).Fill(t.Context(), fill) })
		c.must(c.fill(file, Fill{Objects: fill.Objects, Since: time.UnixMilli(noon - 2*day)}))
		c.wantOf(api.Question{Entity: "shop", Key: "s1", Object: "n", Window: 24 * time.Hour}, 3)
	}
}

func TestARepairNeedsTheColumnsOfWhatItReplaces(t *testing.T) {
	period := repairOf(codec.Period{From: noon - 2*hour, To: noon - minute*30})
	withoutShop := fmt.Sprintf("id,time,card,amount\ne0,%d,c1,10\n", noon-hour)
	withoutAmount := fmt.Sprintf("id,time,card,shop\ne0,%d,c1,s1\n", noon-hour)

	c := start(t, devices)
	c.load(series("e", 1, 0, noon-hour), Import{})
	c.refused("no column for amount", func() (Report, error) { return c.jobOn(withoutAmount, Options{}).Repair(t.Context(), period) })
	c.refused("no column for amount", func() (Report, error) {
		return c.jobOn(withoutAmount, Options{}).Repair(t.Context(), Repair{Entity: "card", Keys: [][]string{{"c1"}}, To: period.To})
	})
	_, err := c.jobOn(withoutShop, Options{}).Repair(t.Context(), period) // the cluster has no devices either
	c.must(err)
	c.want("c1", "spend", day, 10)

	c.evolve(cards(shops, devices))
	period.To = time.UnixMilli(noon + minute)
	c.pass(11 * minute)
	c.refused("no column for shop", func() (Report, error) { return c.jobOn(withoutShop, Options{}).Repair(t.Context(), period) })
	var options Options
	options.Mapping.Absent = []string{"shop"}
	_, err = c.jobOn(withoutShop, options).Repair(t.Context(), period)
	c.must(err)
}

func TestAnExportWithRoundedTimes(t *testing.T) {
	for _, unit := range []int64{second, minute} {
		for _, half := range []int64{0, unit / 2} {
			for _, wait := range []int64{7 * minute, 20 * minute} {
				c := newCluster(t, 1, codec.NewestRules, strings.Replace(cards(), "bucket: 1m", "bucket: 1s", 1))
				sent := series("e", 2, minute, noon-minute-unit/4)
				c.live(sent...)
				c.pass(wait)
				file := changed(sent, func(p *payment) { p.time = (p.time + half) / unit * unit })
				c.repair(c.importRefused("lately repair", file, Import{}), file)
				c.want("c1", "n", day, 2)
			}
		}
	}
}

func TestAFileOfTheFirstReleaseComesAgainInAnotherZone(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV1, cards())
	file := series("e", 2, hour, noon-10*hour)
	c.chunk(api.Import{Job: "first release"}, file...)
	c.pass(11 * minute)
	c.everywhere(codec.SetRules(codec.NewestRules))
	moved := changed(file, func(p *payment) { p.time += 8 * hour })
	c.importRefused("can't tell", moved, Import{})
}

func TestAnImportThatARecoveryLostIsNotAlreadySaved(t *testing.T) {
	c := start(t)
	first, lost := series("first", 2, 2*second, noon-hour+3*second), series("lost", 1, 0, noon-hour+2*second)
	c.load(first, Import{})
	shard := c.shardOf("c1")
	behind := pagesOf(c.copies[shard][0])
	c.load(lost, Import{})
	c.recoverFrom(shard, behind)
	c.pass(11 * minute)
	c.importRefused("can't tell", lost, Import{})
}

func TestAFillGivesASetNoRowsFromAfterItWasAdded(t *testing.T) {
	c := start(t)
	before, after := series("before", 1, 0, noon-hour), series("after", 1, 0, noon+minute)
	c.load(before, Import{})
	c.evolve(cards(shops))
	c.pass(minute)
	c.live(after...)
	after[0].shop = "wrong"
	c.must(c.fill(append(before, after...), Fill{Objects: []string{"card.shops"}}))
	c.want("c1", "shops", day, 1)
}

func TestAFillIsNotHeldUpByLateEvents(t *testing.T) {
	for _, added := range []string{extra, devices} {
		c := start(t)
		onBoth := func(payments []payment) []payment { return changed(payments, func(p *payment) { p.device = "d1" }) }
		before, exported, missed := onBoth(series("e", 9, 20*second, noon-second)), onBoth(series("exported", 2, minute, noon-30*second)), onBoth(series("missed", 3, minute, noon-10*second))
		fill, q := Fill{Objects: []string{"card.extra"}}, api.Question{Entity: "card", Key: "c1", Object: "extra", Window: time.Hour}
		if added == devices {
			fill, q = Fill{Objects: []string{"device.uses"}}, api.Question{Entity: "device", Key: "d1", Object: "uses", Window: time.Hour}
		}
		c.live(before...)
		c.evolve(cards(added))
		c.pass(second)
		c.live(exported...)
		c.live(missed...)
		c.failOver(c.shardOf("c1"))
		// As many rows as the spans had at the change, but a late one stands in for one that the object lacks.
		c.refused("can't be filled", func() (Report, error) { return c.job(slices.Concat(before[1:], exported[:1])).Fill(t.Context(), fill) })
		c.must(c.fill(slices.Concat(before, exported), fill))
		c.wantOf(q, 14)
	}
}

func TestAFillAsksOnlyAboutTheEventsThatCameLate(t *testing.T) {
	c, fill := start(t), Fill{Objects: []string{"card.extra"}}
	before, late := series("e", 5000, 20, noon-second), series("late", 40, second, noon-second)
	c.live(before...)
	c.evolve(cards(extra))
	c.pass(second)
	c.live(late[:20]...)
	c.failOver(c.shardOf("c1"))
	c.failOver(c.shardOf("c1")) // so that a copy which was loaded answers
	c.live(late[20:]...)
	c.live(series("missed", 3, minute, noon-10*second)...)
	asked := 0
	c.onQuery = func(query []byte) {
		var batch codec.Batch
		if q, _ := codec.ParseInspection(query); len(q.Batch) > 0 && batch.Open(q.Batch) {
			asked += batch.Count
		}
	}
	c.must(c.fill(slices.Concat(before, late), fill))
	c.want("c1", "extra", hour, 5043)
	if asked != len(late) {
		t.Errorf("the fill asked about %d updates, of which %d came late", asked, len(late))
	}
}

func TestAFileThatHasGrownInAnyOrderIsImportedOnce(t *testing.T) {
	for _, options := range []Import{{UniqueIDs: true}, {}} {
		c := start(t)
		const rows = 6000 // several commands' worth
		all := series("e", rows, 1, noon-hour-second)
		c.random.Shuffle(rows-2, func(i, j int) { all[i+1], all[j+1] = all[j+1], all[i+1] })
		all[1], all[rows-1] = all[rows-1], all[1]
		c.load(all[:2], options)
		c.pass(11 * minute)
		c.wantSummary(c.load(all[:3], options), Summary{Saved: 1, Earlier: 2})
		c.pass(11 * minute)
		c.lives = 2
		if _, err := c.job(all).Import(t.Context(), options); !errors.Is(err, errKilled) {
			t.Fatalf("got %v", err)
		}
		c.lives = 0
		c.pass(11 * minute)
		if report := c.load(all, options); report.Saved == 0 || report.Earlier <= 3 {
			t.Fatalf("the import was not killed midway: %+v", report)
		}
		c.want("c1", "n", day, rows)
	}
}

func TestAFillIsRefusedIfALateEventHasOtherValues(t *testing.T) {
	c := start(t)
	c.evolve(cards(shops))
	late := series("late", 1, 0, noon-minute)
	c.live(late...)
	late[0].shop = "wrong"
	c.refused("can't be filled", func() (Report, error) { return c.job(late).Fill(t.Context(), Fill{Objects: []string{"card.shops"}}) })
}

func TestAFillAfterARaisedKeepIsNotHeldUpByLiveEvents(t *testing.T) {
	c, fill := start(t, strings.Replace(extra, "24h", "5s", 1)), Fill{Objects: []string{"card.extra"}}
	var sent []payment
	flow := func(seconds int) {
		for range seconds {
			payments := series(fmt.Sprint(c.now), 2, 2500, c.now+2500)
			c.live(payments...)
			sent = append(sent, payments...)
			c.pass(second)
		}
	}
	flow(15)
	c.evolve(cards(extra))
	flow(3)
	export := slices.Clone(sent)
	flow(5)
	c.refused("can't be filled", func() (Report, error) { return c.job(export[1:]).Fill(t.Context(), fill) })
	c.must(c.fill(export, fill))
	c.pass(3 * second)
	c.want("c1", "extra", hour, len(sent))
}
