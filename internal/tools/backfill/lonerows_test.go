package backfill

import (
	"fmt"
	"slices"
	"testing"
)

func TestALoneRowWithACorrectedTimeIsRefused(t *testing.T) {
	for name, save := range map[string]func(*cluster, []payment){
		"live":     func(c *cluster, saved []payment) { c.live(saved...) },
		"imported": func(c *cluster, saved []payment) { c.load(saved, Import{UniqueIDs: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			c, saved := start(t), series("p", 1000, 1, noon+second)
			save(c, saved)
			c.pass(hour)
			for i := 100; i < 110; i++ { // a note's sample has a quarter of them
				for _, shift := range []int64{-7 * minute, 20 * minute} {
					corrected := saved[i]
					corrected.time += shift
					c.importRefused("corrected", []payment{corrected}, Import{})
					c.importRefused("corrected", []payment{corrected, {id: "new", time: noon - hour, card: "c2"}}, Import{})
				}
			}
			truth := slices.Clone(saved)
			truth[100].time -= 7 * minute
			c.repair(c.importRefused("corrected", truth[100:101], Import{}), truth)
			c.want("c1", "n", day, len(truth))
		})
	}
}

func TestALargerFileOfCorrectedTimesIsRefused(t *testing.T) {
	c, saved := start(t), series("p", 2000, 1, noon+second)
	c.live(saved...)
	c.pass(hour)
	corrected := slices.Clone(saved[100:900])
	for i := range corrected {
		corrected[i].time -= 7 * minute
	}
	c.importRefused("corrected", corrected, Import{})

	c.load(append(series("with a new card", 1000, 1, noon-hour), payment{id: "new", time: noon - hour, card: "c2"}), Import{})
	c.want("c1", "n", day, len(saved)+1000)
}

func TestLargeImportsOfTheSameCardsDoNotRefuseOneAnother(t *testing.T) {
	c := start(t)
	for period, rows := range []int{5000, 4000, 1000} {
		c.load(series(fmt.Sprint("period ", period), rows, 10, noon-int64(5-period)*hour), Import{UniqueIDs: true})
		c.pass(hour)
	}
	c.want("c1", "n", day, 10_000)
}

func TestNewRowsBesideForgottenEventsAreImported(t *testing.T) {
	c, live := start(t), series("live", 100, 1, noon+second)
	c.live(live...)
	c.load(series("while the IDs are remembered", 1, 0, noon-hour), Import{})
	c.pass(hour)
	c.load(append(series("with an overlap", 1, 0, noon-2*hour), live...), Import{})
	c.load([]payment{{id: "of another card", time: noon - 3*hour, card: "c2"}}, Import{})
	for period := range int64(3) {
		c.load(series(fmt.Sprint("period ", period), sampleSize+1, second, noon-(4+period)*hour), Import{UniqueIDs: true})
	}
	late := series("stated to be new", 1, 0, noon-8*hour)
	c.importRefused("--disjoint", late, Import{})
	c.load(late, Import{Disjoint: true})
	c.pass(hour)
	c.load(late, Import{})
	c.want("c1", "n", day, len(live)+3*(sampleSize+1)+3)
}

func TestSmallImportsDoNotRefuseOneAnother(t *testing.T) {
	c := start(t)
	for period := range int64(4) {
		c.load(series(fmt.Sprint("period ", period), sampleSize, 10, noon-(5-period)*hour), Import{UniqueIDs: true})
		c.pass(hour)
	}
	c.want("c1", "n", day, 4*sampleSize)
}
