package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAHalfDoneImportFlagsJustTheObjectsAndThePeriodThatItLoads(t *testing.T) {
	const large = "      large: {counter: {}, where: {amount: {gt: 1000}}, keep: 24h, bucket: 1s}"
	file := series("p", manyRows, 100, noon-hour)
	for name, cure := range map[string]func(*cluster){
		"a rerun": func(c *cluster) { c.load(file, Import{}) },
		"a longer export": func(c *cluster) {
			c.load(append(slices.Clone(file), payment{id: "more", time: noon - hour, card: "c2"}), Import{})
		},
		"two other files": func(c *cluster) {
			c.load(file[:manyRows-10], Import{})
			c.want("c1", "n", day, fmt.Sprint(manyRows-10, "?"))
			c.failOverAll()
			c.load(file[manyRows-10:], Import{})
		},
		"two repairs": func(c *cluster) {
			for _, p := range []codec.Period{{From: noon - 70*minute, To: noon - 65*minute}, {From: noon - 2*hour, To: noon - 50*minute}} {
				if c.ask(api.Question{Entity: "card", Key: "c1", Object: "n", Window: api.Day}).Complete {
					c.t.Fatal("the answer is complete before a repair has covered the import")
				}
				c.repairRefused(hasNoCount, file, repairOf(p))
				c.mustRepair(file, counted(repairOf(p), file))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, large)
			c.killImport(1, csvOf(file), Import{})
			c.failOverAll()
			if got := c.ask(api.Question{Entity: "card", Key: "c1", Object: "n", Window: api.Day}); got.Complete || !strings.Contains(got.Reason, "an import") {
				t.Fatalf("got %+v", got)
			}
			c.want("c1", "n", 30*minute, 0)
			c.want("c1", "large", day, 0)
			for other := range 10 { // so that one is on the same shard
				c.want(fmt.Sprint("other", other), "n", day, 0)
			}
			if advice, err := Advise(t.Context(), c); err != nil || len(advice) != 1 || !strings.Contains(advice[0], "run it again") {
				t.Fatalf("got %q, %v", advice, err)
			}
			cure(c)
			c.want("c1", "n", day, manyRows)
			c.onCommand = func([]byte) { c.want("c1", "n", day, manyRows) }
			c.load(file, Import{})
		})
	}
}

func TestAHalfDoneImportOfMoreEntitiesThanAShardListsFlagsThemAll(t *testing.T) {
	c := start(t)
	file := changed(series("p", 4*codec.MaxListedEntities, 100, noon-hour), func(p *payment) { p.card = p.id })
	c.killImport(1, csvOf(file), Import{})
	c.failOverAll()
	for _, p := range file {
		c.wantOrFlag(t, "card", p.card, "n", 1)
	}
	c.load(file, Import{})
	c.want(file[len(file)-1].card, "n", day, 1)
}

func TestARerunAfterATypeWasDroppedEndsItsFlag(t *testing.T) {
	c := start(t, devices)
	file := changed(series("p", manyRows, 100, noon-hour), func(p *payment) { p.device = "d1" })
	c.killImport(1, csvOf(file), Import{})
	c.evolve(cards())
	report, err := c.job(file).Import(t.Context(), Import{})
	if advice := strings.Join(report.Advice, "\n"); err != nil || strings.Contains(advice, "not ended") {
		t.Fatalf("got %q, %v", advice, err)
	}
	c.want("c1", "n", day, manyRows)
}

// besideLiveEvents returns a cluster that has some events of a file, on all its shards, from over five minutes ago.
func besideLiveEvents(t *testing.T) (*cluster, []payment) {
	c, file := start(t), series("p", 60, 100, noon)
	for i := range file {
		if file[i].card = fmt.Sprint("c", i%6); i%5 == 0 || i >= 54 {
			c.live(file[i])
		}
	}
	c.pass(6 * minute)
	c.batchBytes = 150
	return c, file
}

func TestAnImportBesideLiveEventsCanBeKilledAtAnyCommandAndRunAgain(t *testing.T) {
	for _, options := range []Import{{}, {UniqueIDs: true}} {
		for lives, finished := 2, false; !finished; lives++ {
			c, file := besideLiveEvents(t)
			hasSent := false
			c.onCommand = func(command []byte) { hasSent = hasSent || codec.KindOf(command) == codec.KindImport }
			c.countsSteps, c.unsteady = true, true
			for run := range 2 {
				c.lives = lives
				_, err := c.job(file).Import(t.Context(), options)
				if c.lives, finished = 0, finished || err == nil && run == 0; err != nil && !errors.Is(err, errKilled) {
					t.Fatalf("%+v, killed at %d: %v", options, lives, err)
				}
				if hasSent {
					c.wantOrFlag(t, "card", "c1", "n", 10)
					c.pass(hour)
				}
			}
			c.load(file, options)
			for card := range 6 {
				c.want(fmt.Sprint("c", card), "n", day, 10)
			}
		}
	}
}

func TestAnImportIsNotResumedOverRowsThatAnotherSenderMayHaveBrought(t *testing.T) {
	c, file := besideLiveEvents(t)
	c.killImport(1, csvOf(file), Import{})
	c.wantOutcomes(c.chunk(api.Import{Job: "other"}, file[49]), codec.Saved)
	c.pass(hour)
	c.mustRepair(file, counted(repairOf(c.importRefused("began and didn't end", file, Import{})), file))
	c.want(file[49].card, "n", day, 10)
}

func TestALateLiveEventDoesNotSpoilAKilledImport(t *testing.T) {
	c, file, options := start(t), series("p", 2, 40*second, noon-4*minute-10*second), Import{UniqueIDs: true}
	c.pass(20 * second)
	c.killImport(1, csvOf(file), options)
	c.wantOutcomes(c.live(series("late", 1, 0, noon-4*minute-20*second)...), codec.Saved)
	c.load(file, options)
	c.want("c1", "n", day, 3)
}

func TestALargerExportEndsAnInterruptedImportsFlag(t *testing.T) {
	c, file := start(t), series("p", manyRows, 100, noon-hour)
	c.killImport(1, csvOf(file), Import{})
	c.load(append([]payment{{id: "more", time: noon - hour - 1050, card: "c1"}}, file[:manyRows-10]...), Import{})
	c.want("c1", "n", day, fmt.Sprint(manyRows-9, "?"))
	for shard := range c.copies {
		c.failOver(shard)
	}
	c.load(file[manyRows-10:], Import{})
	c.want("c1", "n", day, manyRows+1)
}

func TestALongerFileFinishesAKilledImportWhoseRowsHaveEqualTimes(t *testing.T) {
	const rows, tied = 120, 7
	var file []payment
	for _, part := range []struct{ step, offset int }{{1, 0}, {9, 5}, {13, 3}} { // the later parts lie among the first
		for i := 0; i < rows; i += part.step {
			file = append(file, payment{id: fmt.Sprint(part.step, "-", i), time: noon - hour + int64(i/tied*10+part.offset), card: "c1"})
		}
	}
	for first := 1; first <= 4; first++ {
		for second := 1; second <= 5; second++ {
			c, options := start(t), Import{UniqueIDs: true}
			c.batchBytes = 300
			c.killImport(first, csvOf(file[:rows]), options)
			c.killImport(second, csvOf(file[:rows+14]), options)
			c.load(file, options)
			c.want("c1", "n", day, len(file))
		}
	}
}

func TestALongerFileFinishesAKilledImportBesideLiveEvents(t *testing.T) {
	c, file := besideLiveEvents(t)
	c.killImport(1, csvOf(file), Import{})
	c.pass(hour)
	c.load(append(file, payment{id: "more", time: noon + 20*minute, card: "c1"}), Import{})
	for card, want := range []int{10, 11, 10, 10, 10, 10} {
		c.want(fmt.Sprint("c", card), "n", day, want)
	}
}

func TestALargerExportEndsALargeInterruptedImportsFlag(t *testing.T) {
	c, file, more := start(t), series("p", 60_000, 100, noon-hour), series("more", 100, 100, noon-hour-50)
	c.killImport(1, csvOf(file), Import{})
	c.failOverAll()
	c.load(append(more, file[:len(file)-200]...), Import{})
	c.want("c1", "n", day, fmt.Sprint(len(file)+len(more)-200, "?"))
	c.load(file[len(file)-200:], Import{})
	c.want("c1", "n", day, len(file)+len(more))
}

func TestOtherFilesEndTheFlagOfFirstSightingsThatNeedNoBackdating(t *testing.T) {
	const sets = `      day: {distinct: {of: shop, first_seen: true}, keep: 24h, bucket: 1s}
      hour: {distinct: {of: shop, first_seen: true}, keep: 1h, bucket: 1s}`
	c, file := start(t, sets), series("p", manyRows, 10, noon-hour+5*second)
	c.killImport(1, csvOf(file), Import{})
	c.load(file[:manyRows-10], Import{})
	c.load(file[manyRows-10:], Import{})
	c.want("c1", "day", day, 1)
	c.want("c1", "hour", hour, "1?")
}
