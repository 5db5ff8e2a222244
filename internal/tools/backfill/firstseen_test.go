package backfill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var firstSeenOfC1 = api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}

// startBridged loads two true events that are over keep apart, and a false one between them.
func startBridged(t *testing.T) (c *cluster, truth, bridge []payment, around codec.Period) {
	c = newCluster(t, 1, codec.NewestRules, strings.Replace(cards(shops), "    objects:", "    seen: {keep: 90d}\n    objects:", 1))
	truth, bridge = append(series("old", 1, 0, noon-130*day), series("new", 1, 0, noon-3*day)...), series("false", 1, 0, noon-60*day)
	c.load(slices.Concat(truth, bridge), Import{})
	c.wantOf(firstSeenOfC1, noon-130*day)
	return c, truth, bridge, codec.Period{From: noon - 61*day - 12*hour, To: noon - 59*day - 12*hour}
}

func TestAFirstSightingThatMayRestOnARemovedEventIsIncomplete(t *testing.T) {
	c, truth, bridge, around := startBridged(t)
	c.repair(around, bridge)
	c.wantOf(firstSeenOfC1, noon-130*day)

	c.removeBy(around, nil)
	c.wantOf(firstSeenOfC1, fmt.Sprint(noon-130*day, "?"))
	c.repair(c.advisedForFirstSightings(), truth)
	c.wantOf(firstSeenOfC1, noon-3*day)
}

func TestAFirstSightingThatRestsOnACorrectedMemberIsIncomplete(t *testing.T) {
	c, _, bridge, around := startBridged(t)
	bridge[0].shop = "s2"
	c.repair(around, bridge)
	got := c.ask(api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst})
	if got.Complete && got.Time.UnixMilli() != noon-3*day {
		t.Errorf("the shop was first seen at %v, complete", got.Time)
	}
}

func TestARunThatARepairRebuildsAcrossARemovedEventIsIncomplete(t *testing.T) {
	shop := api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst}
	c, truth, _, around := startBridged(t)
	c.removeBy(codec.Period{From: noon - 131*day - 12*hour, To: around.To}, truth[:1])
	c.wantOf(firstSeenOfC1, fmt.Sprint(noon-130*day, "?"))
	c.wantOf(shop, fmt.Sprint(noon-130*day, "?"))

	c.repair(c.advisedForFirstSightings(), truth)
	c.wantOf(firstSeenOfC1, noon-3*day)
	c.wantOf(shop, noon-3*day)
}

func TestARunDoesNotRestOnAnEventRemovedAfterAnEntitysRepair(t *testing.T) {
	c, truth, bridge, around := startBridged(t)
	_, err := c.job(append(bridge, truth[0])).Repair(t.Context(), Repair{Entity: "card", Keys: [][]string{{"c1"}}, To: time.UnixMilli(around.To)})
	c.must(err)
	_, err = c.jobOn(csvOf(nil), Options{Force: true}).Repair(t.Context(), repairOf(around))
	c.must(err)
	if got := c.ask(firstSeenOfC1); got.Complete && got.Time.UnixMilli() != noon-3*day {
		t.Errorf("the card was first seen at %v, complete", got.Time)
	}
}

func TestAFirstSightingOfARunThatHistoryRevivesIsIncomplete(t *testing.T) {
	old := slices.Concat(series("a", 1, 0, noon-160*day), series("b", 1, 0, noon-89*day))
	added := slices.Concat(series("c", 1, 0, noon-120*day), series("d", 1, 0, noon-40*day))
	for name, add := range map[string]func(*cluster){
		"import": func(c *cluster) { c.load(added, Import{Disjoint: true}) },
		"repair": func(c *cluster) {
			c.repair(codec.Period{From: noon - 130*day - 12*hour, To: noon - 12*hour}, slices.Concat(old, added))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, strings.Replace(cards(shops), "    objects:", "    seen: {keep: 90d}\n    objects:", 1))
			c.load(old, Import{})
			c.pass(5 * day)
			add(c)
			c.wantOf(firstSeenOfC1, fmt.Sprint(noon-120*day, "?"))
			c.repair(codec.Period{From: day, To: noon - 12*hour}, slices.Concat(old, added))
			c.wantOf(firstSeenOfC1, noon-160*day)
		})
	}
}

func TestTheAdvisedRepairOfFirstSightingsIsTheLast(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(cards(shops), "    objects:", "    seen: {keep: 90d}\n    objects:", 1))
	file := slices.Concat(series("a", 1, 0, noon-300*day), series("b", 1, 0, noon-100*day), series("c", 1, 0, noon-70*day),
		series("d", 1, 0, noon-65*day), series("e", 1, 0, noon-day))
	file[1].shop = "s2"
	for _, p := range series("long", 5, 50*day, noon-2*day) { // a run that crosses every period
		p.shop = "s3"
		file = append(file, p)
	}
	first := api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst}
	c.load(file, Import{})
	c.repair(codec.Period{From: noon - 120*day - 12*hour, To: noon - 60*day - 12*hour}, file)
	c.wantOf(first, fmt.Sprint(noon-70*day, "?"))
	c.repair(c.advisedForFirstSightings(), file)
	c.wantOf(first, noon-70*day)
	if advice, err := Advise(t.Context(), c); err != nil || len(advice) > 0 {
		t.Errorf("the advice is still %q, %v", advice, err)
	}
}

func (c *cluster) advisedForFirstSightings() codec.Period {
	j := NewJob(c, nil, nil, Options{})
	var err error
	j.ledgers, err = j.readLedgers(context.Background())
	c.must(err)
	return j.aligned(j.lossPeriods(j.ledgers)[codec.GapFirstSeen])
}

// startRevived has a repair add an old event of c1, to which a dropped row may have led.
func startRevived(t *testing.T) (c *cluster, truth []payment) {
	c = newCluster(t, 1, codec.NewestRules, strings.Replace(cards(shops), "    objects:", "    seen: {keep: 30d}\n    objects:", 1))
	for i := range 40 {
		for _, days := range []int64{80, 70} {
			truth = append(truth, payment{id: fmt.Sprint(i, "-", days), time: noon - days*day, card: fmt.Sprint("other", i), shop: "s1"})
		}
	}
	truth = slices.Concat(truth, series("a", 1, 0, noon-50*day), series("b", 1, 0, noon-25*day), series("c", 1, 0, noon-3*day))
	c.load(truth, Import{})
	c.pass(second)
	truth = append(truth, series("added", 1, 0, noon-70*day)...)
	c.repair(codec.Period{From: noon - 70*day - 12*hour, To: noon - 69*day - 12*hour}, truth)
	c.wantOf(firstSeenOfC1, fmt.Sprint(noon-70*day, "?"))
	return c, truth
}

func TestTheAdvisedRepairCompletesAFirstSightingWithinKeepOfTheOldestEvent(t *testing.T) {
	c, truth := startRevived(t)
	c.repair(c.advisedForFirstSightings(), truth)
	c.wantOf(firstSeenOfC1, noon-70*day)
}

func TestTheAdvisedRepairCoversARecentSightingAfterABrokenRun(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(cards(shops), "    objects:", "    seen: {keep: 30d}\n    objects:", 1))
	truth := slices.Concat(series("old", 1, 0, noon-45*day), series("new", 1, 0, noon))
	c.load(slices.Concat(truth[:1], series("false", 1, 0, noon-20*day)), Import{})
	c.live(truth[1])
	c.removeBy(codec.Period{From: noon - 20*day - 12*hour, To: noon - 19*day - 12*hour}, nil)
	c.wantOf(firstSeenOfC1, fmt.Sprint(noon-45*day, "?"))

	advised := c.advisedForFirstSightings()
	c.pass(max(advised.To-c.now, 0) + 5*minute)
	c.repair(advised, truth)
	c.wantOf(firstSeenOfC1, noon)
}

func TestARepairCompletesAFirstSightingThatALiveEventCameTooLateFor(t *testing.T) {
	for name, repair := range map[string]Repair{
		"of the card": repairOfCard("c1", noon+minute),
		"of a period": repairOf(codec.Period{From: noon - 3*minute, To: noon + minute}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, strings.Replace(cards(), "    objects:", "    seen: {keep: 2m}\n    objects:", 1))
			truth := series("late", 3, 90*second, noon)
			c.live(truth[2], truth[1], truth[0])
			for i := range 7 {
				c.pass(minute)
				c.live(series(fmt.Sprint("later", i), 1, 0, c.now)...)
			}
			c.failOver(0)
			c.wantOf(firstSeenOfC1, fmt.Sprint(noon-90*second, "?"))
			_, err := c.job(truth).Repair(t.Context(), repair)
			c.must(err)
			c.wantOf(firstSeenOfC1, noon-3*minute)
		})
	}
}
