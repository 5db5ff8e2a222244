package backfill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFillComparesValuesAcrossChangesOfFields(t *testing.T) {
	plain, wider := cards(), withCountry(cards())
	for name, schemas := range map[string][]string{
		"added": {plain, wider}, "dropped": {wider, plain}, "added and dropped": {plain, wider, plain}, "added again": {wider, plain, wider},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, schemas[0])
			c.hasCountry = true
			var all []payment
			for i, text := range schemas {
				if i > 0 {
					c.evolve(text)
				}
				file := series(string(rune('a'+i)), 5, minute, noon-hour*int64(5-i))
				c.load(file, Import{})
				all = append(all, file...)
			}
			c.evolve(schemas[len(schemas)-1] + extra)
			options := Fill{Objects: []string{"card.extra"}}
			for i := 0; i < len(all); i += 5 {
				wrong := slices.Clone(all)
				wrong[i].amount *= 100
				c.refused("other events or values", func() (Report, error) { return Report{}, c.fill(wrong, options) })
			}
			c.must(c.fill(all, options))
			c.want("c1", "extra", day, len(all))
		})
	}
}

func TestAFillComparesASpanThatAChangeOfFieldsDivides(t *testing.T) {
	for _, inOrder := range []bool{true, false} {
		c, all := start(t), series("e", 6, 1, noon-second)
		before, after := all[:3], all[3:]
		if !inOrder {
			before, after = after, before
		}
		c.live(before...)
		c.evolve(strings.Replace(cards(), "shop: string, ", "", 1))
		c.live(after...)
		c.pass(20 * minute)
		c.evolve(cards(extra))
		options := Fill{Objects: []string{"card.extra"}}
		if !inOrder { // the checksum can't be found, and the refusal's cure works
			c.refused("--since", func() (Report, error) { return Report{}, c.fill(all, options) })
			options.Since = time.UnixMilli(noon - 2*day)
		}
		c.must(c.fill(all, options))
		c.want("c1", "extra", day, len(all))
	}
}

func TestAStreamComparesARecordByAFieldThatWasDropped(t *testing.T) {
	s := steadyStream(t, 1000)
	plain := jsonOf(payment{id: "noted", time: s.now, card: "c1"})
	noted := func(note string) string { return `{"note":"` + note + `",` + plain[1:] }
	s.evolve(strings.Replace(s.schemaText(), "fields: {", "fields: {note: string, ", 1))
	s.appendRecord(0, noted("a"), s.now)
	s.catchUp()
	s.evolve(s.schemaText())
	s.appendRecord(0, noted("a"), s.now)
	s.appendRecord(0, noted("b"), s.now)
	s.due[noted("b")] = true
	s.catchUp() // which wants that dead letter, and no other
}
