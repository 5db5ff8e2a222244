package backfill

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// onlyObject returns a schema whose cards have one object, named x.
func onlyObject(definition string) string {
	return "fields: {card: string, device: string, shop: string, amount: int}\nentities: {card: {key: card, objects: {x: " + definition + "}}}"
}

func repairOfCard(card string, to int64) Repair {
	return Repair{Entity: "card", Keys: [][]string{{card}}, To: time.UnixMilli(to)}
}

func TestARepairFromTheWrongFileIsRefusedWhateverTheObject(t *testing.T) {
	truth := changed(series("e", 100, minute, noon-2*hour), func(p *payment) { p.shop = p.id })
	wrongFiles := map[string][]payment{
		"empty":         nil,
		"another day":   changed(truth, func(p *payment) { p.id, p.time = "y"+p.id, p.time-day }),
		"another card":  changed(truth, func(p *payment) { p.id, p.card = "y"+p.id, "c2" }),
		"its last rows": truth[90:],
	}
	for _, definition := range []string{
		"{counter: {}, keep: 24h, bucket: 1h}",
		"{counter: {sum: amount}, keep: 24h, bucket: 1h}",
		"{distinct: {of: shop}, keep: 24h, bucket: 1h}",
		"{distinct: {of: shop, first_seen: true}, keep: 24h, bucket: 1h}",
		"{sequence: {fields: [amount], limit: 50}, keep: 24h}",
	} {
		for _, repair := range []Repair{repairOf(codec.Period{From: noon - 12*hour, To: noon - hour}), repairOfCard("c1", noon-hour)} {
			c := newCluster(t, 1, codec.NewestRules, onlyObject(definition))
			c.load(truth, Import{})
			for name, file := range wrongFiles {
				for _, options := range []Options{{}, {DryRun: true}} {
					t.Log(definition, repair.Entity, name)
					c.refused("may be the wrong ones", func() (Report, error) { return c.jobOn(csvOf(file), options).Repair(t.Context(), repair) })
				}
			}
			_, err := c.job(changed(truth, func(p *payment) { p.amount, p.shop = 1, p.shop+"x" })).Repair(t.Context(), repair)
			c.must(err)
		}
	}
}

func TestOneMissingRowNeedsConfirmingEvenInASum(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{counter: {sum: amount}, keep: 24h, bucket: 1h}"))
	truth := series("e", 100, second, noon-2*hour-minute)
	c.load(truth, Import{})
	c.removeBy(codec.Period{From: noon - 3*hour, To: noon - hour}, truth[1:])
	c.want("c1", "x", day, 990)
}

func TestARepairOfAMistypedKeyIsRefused(t *testing.T) {
	c := start(t)
	file := series("e", 3, minute, noon-hour)
	c.load(file, Import{})
	c.refused("no event for 1 of the keys", func() (Report, error) { return c.job(file).Repair(t.Context(), repairOfCard("C1", noon-10*minute)) })
}

func TestARepairOfAnEntityDoesNotSkipARecentCorrection(t *testing.T) {
	c := start(t)
	old, recent := series("old", 1, 0, noon-hour), series("recent", 1, 0, noon-minute)
	c.load(old, Import{})
	c.live(recent...)
	repair := Repair{Entity: "card", Keys: [][]string{{"c1"}}, Written: time.UnixMilli(noon)}
	_, err := c.job(append(old, recent...)).Repair(t.Context(), repair)
	c.must(err)
	recent[0].amount = 1
	c.refused("differ from the cluster after", func() (Report, error) { return c.job(append(old, recent...)).Repair(t.Context(), repair) })
}

// unfinished runs a repair that must cut through buckets, and returns the period of the repair that it advises.
func (c *cluster) unfinished(payments []payment, repair Repair, options Options) codec.Period {
	c.t.Helper()
	_, err := c.jobOn(csvOf(payments), options).Repair(c.t.Context(), repair)
	unfinished, ok := errors.AsType[*Unfinished](err)
	if !ok {
		c.t.Fatalf("got %v, want an unfinished repair", err)
	}
	return unfinished.Repair
}

const daily = `      total:  {counter: {sum: amount}, keep: 7d, bucket: 1d}
      top:    {counter: {max: amount}, keep: 7d, bucket: 1d}
      spread: {counter: {stddev: amount}, keep: 7d, bucket: 1d}
      places: {distinct: {of: shop}, keep: 7d, bucket: 1d}`

func TestARepairEndsAnIncidentInAnOpenBucketWhileEventsKeepComing(t *testing.T) {
	for _, entity := range []bool{false, true} {
		repairFor := func(p codec.Period) Repair {
			if entity {
				return repairOfCard("c1", p.To)
			}
			return repairOf(p)
		}
		c, control := start(t, daily), start(t, daily)
		truth := []payment{{id: "incident", time: noon - 50*minute, card: "c1", shop: "right", amount: 1299}}
		c.load(changed(truth, func(p *payment) { p.amount, p.shop = 129900, "wrong" }), Import{})
		control.load(truth, Import{})
		pay := func(shop string, amount int64) {
			p := payment{id: formatTime(c.now), time: c.now, card: "c1", shop: shop, amount: amount}
			truth = append(truth, p)
			for _, cluster := range []*cluster{c, control} {
				cluster.live(p)
				cluster.pass(20 * second)
			}
		}
		pay("early", 1)

		minutes := repairFor(codec.Period{From: noon - 55*minute, To: noon - 45*minute})
		c.unfinished(truth, minutes, Options{DryRun: true})
		next := c.unfinished(truth, minutes, Options{})
		c.want("c1", "spend", day, 1300)
		c.want("c1", "total", day, "129901?")
		for c.now < next.To+5*minute {
			pay("later", 2)
		}
		export := truth
		pay("after the export", 3)
		c.failOver(c.shardOf("c1"))
		c.onSubmit = func() { pay("during the repair", 4) }
		_, err := c.job(export).Repair(t.Context(), repairFor(next))
		c.must(err)
		c.onSubmit = nil
		if next.To > noon+2*minute {
			t.Errorf("the second repair had to wait for %s", formatTime(next.To+5*minute))
		}
		for _, object := range []string{"total", "top", "spread", "places"} {
			q := api.Question{Entity: "card", Key: "c1", Object: object, Window: 24 * time.Hour}
			c.wantOf(q, spell(control.ask(q)))
		}
	}
}

func TestASplitExpiresAndItsMemoryIsFreed(t *testing.T) {
	c := start(t, daily)
	truth := series("e", 1, 0, noon-hour)
	c.load(truth, Import{})
	traffic := func(name string) {
		payments := series(name, 1, 0, c.now)
		c.live(payments...)
		truth = append(truth, payments...)
	}
	traffic("before")
	next := c.unfinished(truth, repairOf(codec.Period{From: noon - 2*hour, To: noon - 30*minute}), Options{})
	c.pass(2 * minute)
	traffic("during")
	shard := c.shardOf("c1")
	size := func() int { return len(slices.Concat(pagesOf(c.copies[shard][0])...)) }
	c.pass(50 * minute)
	c.failOver(shard)
	active := size()
	c.pass(10 * minute)
	c.failOver(shard)
	c.failOver(shard) // back to the copy that was measured, since only one has its objects on disk
	if expired := size(); expired > active-100 {
		t.Errorf("the checkpoint went from %d bytes to %d", active, expired)
	}
	next = c.unfinished(truth, repairOf(next), Options{})
	c.want("c1", "total", day, "30?")
	c.pass(7 * minute)
	traffic("after")
	c.repair(next, truth)
	c.want("c1", "total", day, 40)
}

func TestARepairFailsWhileADisplacedEventIsMissing(t *testing.T) {
	incident := codec.Period{From: noon - 3*hour, To: noon - 2*hour}
	sighting := func(id string, time int64) payment {
		return payment{id: id, time: time, card: "c1", shop: "s1", amount: time / hour}
	}
	earlier, later := sighting("earlier", noon-5*hour), sighting("later", noon-hour)
	wrong := sighting("wrong", incident.From)
	whole := api.Question{Entity: "card", Key: "c1", Object: "x", Window: api.Day}
	first, newest := whole, api.Question{Entity: "card", Key: "c1", Object: "x", Last: 1}
	first.Member, first.Seen = api.StringValue("s1"), api.SeenFirst
	for _, test := range []struct {
		definition string
		truth      []payment
		question   api.Question
	}{
		{"{distinct: {of: shop}, keep: 24h, bucket: 1h}", []payment{earlier}, whole},
		{"{sequence: {fields: [amount], limit: 1}, keep: 24h}", []payment{earlier}, newest},
		{"{distinct: {of: shop, first_seen: true}, keep: 24h, bucket: 1h}", []payment{later, sighting("last", noon-hour/2)}, first},
	} {
		t.Log(test.definition)
		c, control := newCluster(t, 1, codec.NewestRules, onlyObject(test.definition)), newCluster(t, 1, codec.NewestRules, onlyObject(test.definition))
		control.load(test.truth, Import{})
		c.load(append([]payment{wrong}, test.truth...), Import{})
		c.unfinished(test.truth, repairOf(incident), Options{Force: true, DryRun: true})
		next := c.unfinished(test.truth, repairOf(incident), Options{Force: true})
		if again := c.unfinished(test.truth, repairOf(incident), Options{Force: true}); again != next {
			t.Errorf("the first repair advised %v, and the second %v", next, again)
		}
		for _, cluster := range []*cluster{c, control} {
			cluster.pass(7 * minute)
		}
		c.repair(next, test.truth)
		c.wantOf(test.question, spell(control.ask(test.question)))
		_, err := c.jobOn(csvOf(test.truth), Options{Force: true}).Repair(t.Context(), repairOf(incident))
		c.must(err)
	}
}

func TestARepairThatReplacesEveryItemOfAFullSequenceSucceeds(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{sequence: {fields: [amount], limit: 3}, keep: 24h}"))
	earlier, truth := series("earlier", 5, minute, noon-5*hour), series("e", 2, minute, noon-2*hour-minute)
	c.load(append(earlier, changed(truth, func(p *payment) { p.amount *= 100 })...), Import{})
	c.repair(codec.Period{From: noon - 3*hour, To: noon - 2*hour}, truth)
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "x", Last: 3}, "10 10 10")
}

func TestARepairEndsTheOverflowOfAFlood(t *testing.T) {
	incident := codec.Period{From: noon - 3*hour, To: noon - 2*hour}
	inShops := func(name string, count int, last int64) []payment {
		return changed(series(name, count, second, last), func(p *payment) { p.shop = p.id })
	}
	for name, test := range map[string]struct {
		others []payment // true events outside the incident
		want   any
	}{
		"alone":                    {nil, 2},
		"after earlier members":    {inShops("earlier", 1, noon-5*hour), 3},
		"before refused members":   {inShops("later", 1, noon-hour), 3},
		"after a set's true flood": {inShops("earlier", 9, noon-5*hour), "5?"},
	} {
		t.Log(name)
		c := newCluster(t, 1, codec.NewestRules, onlyObject("{distinct: {of: shop, max_members: 5}, keep: 24h, bucket: 1h}"))
		truth := append(inShops("true", 2, incident.From+minute), test.others...)
		c.load(append(inShops("flood", 20, incident.From+9*minute), truth...), Import{})
		_, err := c.jobOn(csvOf(truth), Options{Force: true}).Repair(t.Context(), repairOf(incident))
		if unfinished, ok := errors.AsType[*Unfinished](err); ok {
			c.want("c1", "x", day, spell(c.ask(api.Question{Entity: "card", Key: "c1", Object: "x", Window: api.Day}))+"?")
			c.pass(6 * minute)
			_, err = c.job(truth).Repair(t.Context(), repairOf(unfinished.Repair))
		}
		c.must(err)
		c.failOver(c.shardOf("c1"))
		c.want("c1", "x", day, test.want)
	}
}

func TestASettledDoubtStaysSettled(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{counter: {}, keep: 365d, bucket: 1d}"))
	truth := series("e", 160, 12*hour, someDay.To-hour)
	c.load(truth, Import{})
	whole := c.unfinished(truth, repairOf(codec.Period{From: someDay.From, To: someDay.To - 2*hour}), Options{})
	c.repair(whole, truth)
	for n := range int64(70) {
		c.repair(codec.Period{From: someDay.From - (n+1)*day, To: someDay.From - n*day}, truth)
	}
	c.failOver(c.shardOf("c1"))
	c.want("c1", "x", 365*day, 160)
}

func TestTwoRepairsTogetherSettleADoubt(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{distinct: {of: shop}, keep: 24h, bucket: 1h}"))
	truth, incident := series("e", 2, 5*hour, noon-5*hour), codec.Period{From: noon - 3*hour, To: noon - 2*hour}
	c.load(append(series("wrong", 1, 0, incident.From), truth...), Import{})
	longer := c.unfinished(truth, repairOf(incident), Options{Force: true})
	c.unfinished(truth, repairOf(codec.Period{From: longer.From, To: noon - 7*hour}), Options{})
	c.want("c1", "x", day, "1?")
	c.repair(codec.Period{From: noon - 7*hour, To: longer.To}, truth)
	c.want("c1", "x", day, 1)
}

func TestTheAdvisedRepairFitsBucketsOfUnlikeSizes(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{counter: {}, keep: 364d, bucket: 7d}, y: {counter: {}, keep: 360d, bucket: 30d}"))
	truth := series("e", 300, day, noon-day)
	c.load(truth, Import{})
	for _, daysAgo := range []int64{250, 100, 10} {
		next := c.unfinished(truth, repairOf(codec.Period{From: noon - daysAgo*day, To: noon - daysAgo*day + hour}), Options{})
		c.pass(7 * minute)
		c.repair(next, truth)
		c.want("c1", "x", 364*day, 300)
		c.want("c1", "y", 360*day, 300)
	}
}

func TestARepairLeavesAListOfTrueMembersComplete(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{distinct: {of: shop, list: 3}, keep: 30d, bucket: 1d}"))
	truth := []payment{{id: "earlier", time: someDay.From - day, card: "c1", shop: "A"}, {id: "e", time: someDay.From + hour, card: "c1", shop: "B"}}
	list := api.Question{Entity: "card", Key: "c1", Object: "x", Last: 3}
	c.load(truth, Import{})
	c.repair(someDay, truth)
	c.wantOf(list, "B A")

	c.pass(11 * minute)
	c.load([]payment{{id: "wrong", time: someDay.From + 2*hour, card: "c1", shop: "A"}}, Import{})
	c.unfinished(truth, repairOf(someDay), Options{Force: true})
	c.wantOf(list, "B?")
}

func TestAWrongMemberThatACutRepairLeftIsNoShortfall(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyObject("{distinct: {of: shop}, keep: 24h, bucket: 1h}"))
	bucket := noon - 3*hour
	truth := series("e", 1, 0, bucket+30*minute)
	c.load(append(truth, payment{id: "wrong", time: bucket + minute, card: "c1", shop: "wrong"}), Import{})
	c.unfinished(truth, repairOf(codec.Period{From: bucket, To: bucket + 10*minute}), Options{Force: true})
	c.repair(codec.Period{From: bucket + 10*minute, To: bucket + hour}, truth)
	c.repair(codec.Period{From: bucket, To: bucket + hour}, truth)
	c.want("c1", "x", day, 1)
}
