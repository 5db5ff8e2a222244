package ingest

import (
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
)

// lackCounts describes the records of a survey that lack needed values, or those that have ambiguous nulls.
type lackCounts struct {
	records  []int      // by value
	kinds    [][]string // by value: the kinds of those records, and of those with a further lack
	notAsKey valueSet   // the values that some object lacks for another use than its entity's key
	unset    valueSet   // those whose null is an unset Protobuf number

	last, counted valueSet // of the last record
}

func newLackCounts(p *plan) lackCounts {
	return lackCounts{make([]int, len(p.values)), make([][]string, len(p.values)), p.newValueSet(), p.newValueSet(), p.newValueSet(), p.newValueSet()}
}

// note follows findLacks, and counts either the record's ambiguous nulls or its other lacks.
func (c *lackCounts) note(b *builder, row schema.Row, nulls bool) {
	clear(c.last)
	clear(c.counted)
	for _, lack := range b.lacks {
		if lack.isNull != nulls {
			continue
		}
		if !c.last.has(lack.index) {
			c.last.add(lack.index)
			c.noteKind(lack.index, b.kindOf(row))
		}
		if lack.isUnset {
			c.unset.add(lack.index)
		}
		if !lack.isFurther && !lack.isKey {
			c.notAsKey.add(lack.index)
		}
		if !lack.isFurther && !c.counted.has(lack.index) {
			c.counted.add(lack.index)
			c.records[lack.index]++
		}
	}
}

func (c *lackCounts) noteKind(value int, kind string) {
	if kinds := c.kinds[value]; len(kinds) <= MaxKinds && !slices.Contains(kinds, kind) {
		c.kinds[value] = append(kinds, strings.Clone(kind))
	}
}

func (c *lackCounts) add(batch *lackCounts) {
	c.notAsKey.addAll(batch.notAsKey)
	for i, records := range batch.records {
		c.records[i] += records
		for _, kind := range batch.kinds[i] {
			c.noteKind(i, kind)
		}
	}
}

// settings returns what --absent or --nullable needs, to explain the lacks of a value. They name kinds if other records have the value.
func (s *survey) settings(p *plan, c *lackCounts, value int) (settings []string) {
	name, kinds := p.values[value].Name, c.kinds[value]
	if value >= len(s.arrived) || !s.arrived[value] || len(kinds) > MaxKinds || slices.Contains(kinds, "") {
		return []string{name}
	}
	for _, kind := range kinds {
		settings = append(settings, name+p.kindSuffix(kind))
	}
	return settings
}

// allSettings returns the settings of every value that some record lacks. Those settings say nothing of an unset number.
func (s *survey) allSettings(p *plan, c *lackCounts) (settings []string) {
	for i, records := range c.records {
		if records > 0 && !c.unset.has(i) {
			settings = append(settings, s.settings(p, c, i)...)
		}
	}
	return settings
}
