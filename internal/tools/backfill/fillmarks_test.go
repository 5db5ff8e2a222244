package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These tests have one saved payment and one dead letter, both of card k and device k, and fill an object named fresh.
const (
	cardsHead    = "fields: {card: string, device: string, shop: string, amount: int}\nentities:\n  card:\n    key: card\n    objects:\n"
	oldCounter   = "      n: {counter: {}, keep: 24h, bucket: 1s}\n"
	pickyCounter = "      n: {counter: {}, where: {shop: s9}, keep: 24h, bucket: 1s}\n"
	briefCounter = "      n: {counter: {}, keep: 10m, bucket: 1s}\n"
	briefFresh   = "      fresh: {counter: {}, keep: 10m, bucket: 1s}\n"
	freshCounter = "      fresh: {counter: {}, keep: 24h, bucket: 1s}\n"
	freshDevices = "  device: {key: device, objects: {fresh: {counter: {}, keep: 24h, bucket: 1s}}}\n"
)

// streamWithLetter returns the saved payment too. letter is the end of the dead letter's JSON.
func streamWithLetter(t *testing.T, rules codec.Rules, objects, letter string) (*stream, []payment) {
	s := newStream(&world{cluster: newCluster(t, 1, rules, cardsHead+objects)}, false, false)
	s.mayLose = true
	file := []payment{{id: "p", time: s.now, card: "k", device: "k", shop: "s0"}}
	s.appendRecord(0, jsonOf(file[0]), s.now)
	s.appendRecord(0, fmt.Sprintf(`{"id":"q","time":%d,"device":"k","shop":"s0",%s}`, s.now, letter), s.now)
	s.passAndCatchUp(second)
	return s, file
}

func (s *stream) wantFresh(entity, key string, window time.Duration, want any) {
	s.t.Helper()
	s.wantOf(api.Question{Entity: entity, Key: key, Object: "fresh", Window: window}, want)
}

// pruneLacks has the shards drop the lacks that no object depends on, as they do whenever a consumer reports one.
func (s *stream) pruneLacks() {
	s.mapping.Absent = []string{"shop"}
	s.catchUp()
}

func TestAFillIsFlaggedForADeadLetterUntilItsRepair(t *testing.T) {
	const (
		invalid = `"card":"k","amount":1.5`
		broken  = `"ca`
	)
	for name, c := range map[string]struct {
		old, next, entity, letter string
		ofOthers                  any
	}{
		"it lacks its key":                    {oldCounter, oldCounter + freshCounter, "card", `"pan":"k"`, "0?"},
		"it is invalid, and lacks its key":    {oldCounter, oldCounter + freshCounter, "card", `"pan":"k","amount":1.5`, "0?"},
		"nothing needed its lacked key":       {pickyCounter, pickyCounter + freshCounter, "card", `"pan":"k"`, "0?"},
		"nothing needed an invalid one's key": {pickyCounter, pickyCounter + freshCounter, "card", `"pan":"k","amount":1.5`, "0?"},
		"a new type, and a null key":          {oldCounter, oldCounter + freshDevices, "device", `"card":null`, "0?"},
		"a new type, and it is invalid too":   {oldCounter, oldCounter + freshDevices, "device", `"card":null,"amount":1.5`, "0?"},
		"its marked object is dropped":        {oldCounter, freshCounter, "card", broken, "0?"},
		"that is dropped, and it has no key":  {oldCounter, freshCounter, "card", `"pan":"k"`, "0?"},
		"keep is raised":                      {briefFresh, freshCounter, "card", invalid, 0},
		"keep is raised beside a longer one":  {oldCounter + briefFresh, oldCounter + freshCounter, "card", `"pan":"k"`, "0?"},
		"keep is raised, and it is broken":    {briefFresh, freshCounter, "card", broken, "0?"},
		"the new object keeps more":           {briefCounter, briefCounter + freshCounter, "card", invalid, 0},
		"the new type keeps more":             {briefCounter, briefCounter + freshDevices, "device", invalid, "0?"},
	} {
		t.Run(name, func(t *testing.T) {
			s, file := streamWithLetter(t, codec.NewestRules, c.old, c.letter)
			s.passAndCatchUp(2 * hour)
			s.pruneLacks()
			s.evolve(cardsHead + c.next)
			s.passAndCatchUp(hour)
			s.pruneLacks()
			for shard := range s.copies {
				s.failOver(shard)
			}
			s.must(s.cluster.fill(file, Fill{Objects: []string{c.entity + ".fresh"}}))
			s.wantFresh(c.entity, "k", 4*time.Hour, "1?")
			s.wantFresh(c.entity, "k", 150*time.Minute, 0)
			s.wantFresh(c.entity, "other", 4*time.Hour, c.ofOthers)

			file = append(file, payment{id: "q", time: file[0].time, card: "k", device: "k", shop: "s0"})
			s.repairCounted(codec.Period{From: noon - hour, To: noon + hour}, file)
			s.wantFresh(c.entity, "k", 4*time.Hour, 2)
			s.wantFresh(c.entity, "other", 4*time.Hour, 0)

			// Nothing is left for a further object to inherit.
			s.evolve(cardsHead + "      last: {counter: {}, keep: 24h, bucket: 1s}\n" + c.next)
			s.passAndCatchUp(hour)
			s.must(s.cluster.fill(file, Fill{Objects: []string{"card.last"}}))
			s.want("k", "last", 5*hour, 2)
		})
	}
}

func TestAFillIsFlaggedForAValueThatAStreamHasLacked(t *testing.T) {
	const (
		head    = "fields: {card: string, device: string, shop: string, amount: int}\nentities:\n"
		spend   = "spend: {counter: {sum: amount}, keep: 24h, bucket: 1s}, "
		brief   = "spend: {counter: {sum: amount}, keep: 10m, bucket: 1s}, "
		uses    = "uses: {counter: {}, keep: 10m, bucket: 1s}, "
		largest = "fresh: {counter: {max: amount}, keep: 24h, bucket: 1s}, "
		count   = "fresh: {counter: {}, keep: 24h, bucket: 1s}, "
	)
	schemaOf := func(ofCards, ofDevices string) string {
		return head + "  card: {key: card, objects: {" + ofCards + "}}\n  device: {key: device, objects: {" + uses + ofDevices + "}}"
	}
	for _, renamed := range []string{`"amt":900`, `"amt":900,"amount":null`} {
		for name, c := range map[string]struct{ old, next, entity, want, repaired string }{
			"beside the marked object": {spend, schemaOf(spend+largest, ""), "card", "1?", "900"},
			"of another type":          {spend, schemaOf(spend, largest), "device", "1?", "900"},
			"the lack has expired":     {brief, schemaOf(brief+largest, ""), "card", "1?", "900"},
			"both":                     {brief, schemaOf(brief, largest), "device", "1?", "900"},
			"it needs no such value":   {spend, schemaOf(spend, count), "device", "2", "2"},
		} {
			t.Run(name+", "+renamed, func(t *testing.T) {
				s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, schemaOf(c.old, ""))}, false, false)
				s.mayLose = true
				file := []payment{{id: "p", time: s.now, card: "k", device: "d", shop: "s0", amount: 1}, {id: "q", time: s.now, card: "k", device: "d", shop: "s0", amount: 900}}
				s.appendRecord(0, jsonOf(file[0]), s.now)
				s.appendRecord(0, strings.Replace(jsonOf(file[1]), `"amount":900`, renamed, 1), s.now)
				s.passAndCatchUp(second)
				s.passAndCatchUp(2 * hour)
				s.pruneLacks()
				s.evolve(c.next)
				s.passAndCatchUp(hour)
				for shard := range s.copies {
					s.failOver(shard)
				}
				_, err := s.jobOn(strings.Replace(csvOf(file), ",900", ",", 1), Options{}).Fill(t.Context(), Fill{Objects: []string{c.entity + ".fresh"}})
				s.must(err)
				key := map[string]string{"card": "k", "device": "d"}[c.entity]
				s.wantFresh(c.entity, key, 4*time.Hour, c.want)
				s.repairCounted(codec.Period{From: noon - hour, To: noon + hour}, file)
				s.wantFresh(c.entity, key, 4*time.Hour, c.repaired)
			})
		}
	}
}

func TestARepairEndsNoMarkWithoutACount(t *testing.T) {
	const invalid = `"card":"k","amount":1.5`
	ofPeriod, ofCard := repairOf(codec.Period{From: noon - hour, To: noon + hour}), repairOfCard("k", noon+hour)
	for name, c := range map[string]struct {
		old, letter string
		repairs     []Repair
	}{
		"it flags an object":   {oldCounter, invalid, []Repair{ofCard}},
		"no object takes it":   {pickyCounter, invalid, []Repair{ofCard, ofPeriod}},
		"it has expired":       {briefCounter, invalid, []Repair{ofCard, ofPeriod}},
		"its lack has expired": {briefCounter, `"pan":"k"`, []Repair{ofPeriod}},
	} {
		for _, repair := range c.repairs {
			t.Run(name+", "+repair.Entity, func(t *testing.T) {
				s, file := streamWithLetter(t, codec.NewestRules, c.old, c.letter)
				s.passAndCatchUp(2 * hour)
				s.pruneLacks()
				s.wantRepairRefused(s.job(file), repair, "events that it has missed")

				file = append(file, payment{id: "q", time: file[0].time, card: "k", device: "k", shop: "s0"})
				s.mustRepair(file, counted(repair, file))
				s.evolve(cardsHead + c.old + freshCounter)
				s.passAndCatchUp(hour)
				_, err := s.cluster.job(file).Fill(t.Context(), Fill{Objects: []string{"card.fresh"}, Since: time.UnixMilli(noon - 5*hour)})
				s.must(err)
				s.wantFresh("card", "k", 4*time.Hour, 2)
			})
		}
	}
}

func TestAnEntitysRepairNeedsNoCountForAnothersMark(t *testing.T) {
	s, file := streamWithLetter(t, codec.NewestRules, oldCounter, `"card":"other","amount":1.5`)
	s.passAndCatchUp(2 * hour)
	s.mustRepair(file, repairOfCard("k", noon+hour))
	s.want("k", "n", day, 1)
	s.want("other", "n", day, "0?")
}

func TestAFillPrintsARepairWithTheCountThatItsFlagNeeds(t *testing.T) {
	s, file := streamWithLetter(t, codec.NewestRules, pickyCounter, `"card":"k","amount":1.5`)
	s.evolve(cardsHead + pickyCounter + freshCounter)
	s.passAndCatchUp(hour)
	report, err := s.cluster.job(file).Fill(t.Context(), Fill{Objects: []string{"card.fresh"}})
	if advice := strings.Join(report.Advice, "\n"); err != nil || !strings.Contains(advice, "--events NUMBER") {
		t.Fatalf("got %q, %v", advice, err)
	}
}

func TestExplainingALackedKeyEndsAFilledObjectsFlag(t *testing.T) {
	s, file := streamWithLetter(t, codec.NewestRules, oldCounter, `"pan":"k"`)
	s.evolve(cardsHead + oldCounter + freshCounter)
	s.passAndCatchUp(hour)
	s.must(s.cluster.fill(file, Fill{Objects: []string{"card.fresh"}}))
	s.want("k", "fresh", day, "1?")
	s.mapping.Absent = []string{"card"}
	s.catchUp()
	s.want("k", "fresh", day, 1)
}

func TestAFillIsNotFlaggedForADeadLetterThatCanHaveNoSuchKey(t *testing.T) {
	for _, letter := range []string{`"amount":1.5`, `"card":null,"amount":1.5`, `"amount":1`} {
		s, file := streamWithLetter(t, codec.NewestRules, pickyCounter, letter)
		s.evolve(cardsHead + pickyCounter + freshCounter)
		s.passAndCatchUp(hour)
		s.must(s.cluster.fill(file, Fill{Objects: []string{"card.fresh"}}))
		s.want("k", "fresh", day, 1)
	}
}
