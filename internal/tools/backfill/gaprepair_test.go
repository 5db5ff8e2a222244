package backfill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loseInARestore saves payments after a backup, restores that, and waits until the gap, which it returns, can be repaired.
func (c *cluster) loseInARestore(lost []payment) Repair {
	b := c.backUp()
	c.live(lost...)
	c.pass(20 * minute)
	c.restore(b)
	c.pass(10 * minute)
	c.vouch()
	return repairOf(codec.Period{From: noon - 5*minute, To: noon + 23*minute})
}

func (c *cluster) wantRepairRefused(job *Job, repair Repair, because string) {
	c.t.Helper()
	if _, err := job.Repair(c.t.Context(), repair); err == nil || !strings.Contains(err.Error(), because) {
		c.t.Fatalf("the repair got %v, want a refusal with %q", err, because)
	}
}

func TestAGapsRepairNeedsEachColumn(t *testing.T) {
	c := start(t)
	c.load(series("old", 1, 0, noon-hour), Import{})
	lost := series("lost", 1, 0, noon)
	gap := c.loseInARestore(lost)
	c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card\nlost0,%d,c1\n", noon), Options{}), gap, "has no column for")
	_, err := c.job(lost).Repair(t.Context(), counted(gap, lost))
	c.must(err)
	c.want("c1", "spend", day, 20)
}

func TestARepairKeepsEventsFromBeforeARequirement(t *testing.T) {
	c := start(t)
	lost := append(series("lost", 1, 0, noon), payment{id: "without a shop", time: noon, card: "c1"})
	gap := c.loseInARestore(lost)
	c.evolve(cards("require: [shop]"))
	ofCard := gap
	ofCard.Entity, ofCard.Keys = "card", [][]string{{"c1"}}
	for _, options := range []Options{{SkipBadRows: true}, {SkipBadRows: true, Force: true}, {}} {
		c.wantRepairRefused(c.jobOn(csvOf(lost), options), gap, "take it out of require")
		c.wantRepairRefused(c.jobOn(csvOf(lost), options), ofCard, "take it out of require")
	}
	c.evolve(cards())
	_, err := c.job(lost).Repair(t.Context(), counted(gap, lost))
	c.must(err)
	c.evolve(cards("require: [shop]"))
	c.want("c1", "n", day, 2)
}

func TestARepairSkipsRowsWithoutARequiredFieldThatItCannotLose(t *testing.T) {
	file := append(series("good", 1, 0, noon-hour), payment{id: "without a shop", time: noon - 3*hour, card: "c2"})
	all := repairOf(codec.Period{From: noon - 4*hour, To: noon - 30*minute})
	ofCard := all
	ofCard.Entity, ofCard.Keys = "card", [][]string{{"c1"}}
	skip := func(c *cluster, repair Repair) {
		_, err := c.jobOn(csvOf(file), Options{SkipBadRows: true}).Repair(t.Context(), repair)
		c.must(err)
		c.want("c1", "n", day, 1)
	}
	skip(newCluster(t, 1, codec.NewestRules, cards("require: [shop]")), all) // always required
	for _, repair := range []Repair{ofCard, repairOf(codec.Period{From: noon - 2*hour, To: noon - 30*minute})} {
		c := start(t)
		c.evolve(cards("require: [shop]"))
		skip(c, repair)
	}
}

// giveUp marks a payment as one whose sender gave it up, and waits until it can be repaired.
func (c *cluster) giveUp(p payment) {
	event := p.event()
	updates, _, _, _ := c.codec.NewEncoder().Append(nil, nil, &event)
	var missing codec.Missing
	c.codec.AddMissing(&missing, updates[0])
	c.apply(updates[0].Shard, missing.Command())
	c.pass(10 * minute)
}

func TestAnEntitysRepairNeedsEachColumnOfAGivenUpEvent(t *testing.T) {
	c := start(t)
	c.evolve(cards(devices)) // whose column a card's repair doesn't need
	c.giveUp(payment{id: "e1", time: noon, card: "c1", amount: 700})
	ofCard := repairOfCard("c1", noon+minute)
	ofCard.Events = 1
	c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card,shop\ne1,%d,c1,\n", noon), Options{}), ofCard, "has no column for amount")
	c.wantOrFlag(t, "card", "c1", "spend", 700)
	_, err := c.jobOn(fmt.Sprintf("id,time,card,shop,amount\ne1,%d,c1,,700\n", noon), Options{}).Repair(t.Context(), ofCard)
	c.must(err)
	c.want("c1", "spend", day, 700)
}

func TestARepairKeepsEventsFromBeforeAFieldsType(t *testing.T) {
	c := start(t)
	gap := c.loseInARestore([]payment{{id: "e1", time: noon, card: "c1"}, {id: "e2", time: noon, card: "c1"}})
	c.evolve(strings.Replace(cards(), "fields: {", "fields: {zip: int, ", 1))
	fileWith := func(zip string) string { // no version of the schema accepted e3
		return fmt.Sprintf("id,time,card,shop,amount,zip\ne1,%[1]d,c1,,0,10115\ne2,%[1]d,c1,,0,%[2]s\ne3,%[1]d,c1,,much,N1\n", noon, zip)
	}
	ofCard := gap
	ofCard.Entity, ofCard.Keys = "card", [][]string{{"c1"}}
	for _, options := range []Options{{SkipBadRows: true}, {SkipBadRows: true, Force: true}, {}} {
		c.wantRepairRefused(c.jobOn(fileWith("SW1A 1AA"), options), gap, "empty that value")
		c.wantRepairRefused(c.jobOn(fileWith("SW1A 1AA"), options), ofCard, "empty that value")
	}
	gap.Events = 2
	_, err := c.jobOn(fileWith(""), Options{SkipBadRows: true}).Repair(t.Context(), gap)
	c.must(err)
	c.want("c1", "n", day, 2)
}

func TestTheRepairOfAMergedLossNeedsEachColumn(t *testing.T) {
	c := start(t)
	lost := series("lost", 1, 0, noon)
	c.loseInARestore(lost)
	for i := range int64(70) { // each splits the gap, until its oldest pieces are merged
		c.removeBy(codec.Period{From: noon + minute + 2*i*second, To: noon + minute + (2*i+1)*second}, nil)
	}
	merged := repairOf(codec.Period{From: noon, To: noon + minute})
	c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card,shop\nlost0,%d,c1,s1\n", noon), Options{}), merged, "has no column for amount")
	_, err := c.job(lost).Repair(t.Context(), merged)
	c.must(err)
}

func TestTheRepairOfFirstSightingsNeedsEachColumn(t *testing.T) {
	c := start(t, shops)
	old := series("old", 1, 0, noon-100*day)
	c.load(old, Import{})
	c.load(series("new", 1, 0, noon-20*day), Import{})
	first := api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst}
	c.wantOf(first, fmt.Sprint(noon-20*day, "?"))
	expired := codec.Period{From: noon - 101*day, To: noon - 99*day}
	c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card,amount\nold0,%d,c1,10\n", old[0].time), Options{}), repairOf(expired), "has no column for shop")
	c.repair(expired, old)
	c.wantOf(first, noon-100*day)
}

// Each case kills a repair at a later command than the one before.
func TestAnInterruptedRepairNeedsTheColumnsOfItsFirstRun(t *testing.T) {
	whole, withoutAmount := "id,time,card,amount\n", "id,time,card\n" // no event has a device
	for i, amount := range append(make([]string, 20), "10") {
		row := fmt.Sprintf("e%d,%d,c1", i, noon-hour+int64(i))
		whole += row + "," + amount + "\n"
		withoutAmount += row + "\n"
	}
	for _, repair := range []Repair{repairOf(codec.Period{From: noon - 2*hour, To: noon - 30*minute}), repairOfCard("c1", noon-30*minute)} {
		for lives := 2; ; lives++ {
			c := start(t, devices)
			_, err := c.jobOn(whole, Options{}).Import(t.Context(), Import{})
			c.must(err)
			c.lives, c.batchBytes = lives, 200
			if _, err := c.jobOn(whole, Options{}).Repair(t.Context(), repair); err == nil {
				break
			}
			c.lives = 0
			c.wantRepairRefused(c.jobOn(withoutAmount, Options{}), repair, "has no column for amount")
			_, err = c.jobOn(whole, Options{}).Repair(t.Context(), repair)
			c.must(err)
			c.want("c1", "spend", day, 10)
		}
	}
}

func TestTheRepairOfADisplacedMemberNeedsItsColumn(t *testing.T) {
	wrongDay := codec.Period{From: noon - 2*day, To: noon - day}
	for _, repair := range []Repair{repairOf(codec.Period{From: noon - 8*day, To: wrongDay.To}), repairOfCard("c1", wrongDay.To)} {
		c := start(t, "      shops: {distinct: {of: shop}, keep: 7d, bucket: 1h}")
		truth := series("true", 1, 0, noon-4*day)
		c.load(append(series("false", 1, 0, wrongDay.From), truth...), Import{})
		if _, err := c.jobOn(csvOf(nil), Options{Force: true}).Repair(t.Context(), repairOf(wrongDay)); err == nil {
			t.Fatal("the false event has displaced nothing")
		}
		c.want("c1", "shops", 7*day, "0?")
		repair.Events = 1
		c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card,amount\ntrue0,%d,c1,10\n", truth[0].time), Options{}), repair, "has no column for shop")
		_, err := c.job(truth).Repair(t.Context(), repair)
		c.must(err)
		c.want("c1", "shops", 7*day, 1)
	}
}

func TestTheRepairOfAnExpiredGivenUpEventNeedsItsSetsColumn(t *testing.T) {
	for _, repair := range []Repair{repairOf(codec.Period{From: noon, To: noon + minute}), repairOfCard("c1", noon+minute)} {
		repair.Events = 1
		c := start(t, shops)
		lost := series("lost", 1, 0, noon)
		c.giveUp(lost[0])
		c.pass(50 * day)
		c.live(series("later", 1, 0, c.now)...)
		c.pass(50 * day)
		first := api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst}
		c.wantOf(first, fmt.Sprint(noon+50*day+10*minute, "?"))
		c.wantRepairRefused(c.jobOn(fmt.Sprintf("id,time,card,amount\nlost0,%d,c1,10\n", noon), Options{}), repair, "has no column for shop")
		_, err := c.job(lost).Repair(t.Context(), repair)
		c.must(err)
		c.wantOf(first, noon)
	}
}
