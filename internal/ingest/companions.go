package ingest

import (
	"slices"
	"strings"
	"sync"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// An undeclared column is a companion of a needed value if some record has both, and they differ. It is then no new name of that
// value, so it makes no null ambiguous. Equal values show nothing, since a producer may write both names for a while.

// companion names an undeclared column and a needed value.
type companion struct {
	column, value string
	holding       holding
}

// holding is what a column has had beside a value. A new name has its default in the records of an old producer, so a column that
// has had only what may be a default is a companion only while it has that.
type holding uint8

const (
	anyValue  holding = iota
	unsetOnly         // Protobuf has left it unset
	zeroOrOne         // beside a number; a column of flags has both, and either may be a table's default
	holdings
)

// knownCompanions caches, for one column and each holding, the values that it is a companion of.
type knownCompanions [holdings]valueSet

func (b *builder) newKnownCompanions() *knownCompanions {
	return &knownCompanions{b.newValueSet(), b.newValueSet(), b.newValueSet()}
}

// maxCompanions bounds the memory that JSON objects with ever new names can take. Further columns stay suspect.
const maxCompanions = 1 << 16

// Companions is what the records of one command or one consumer have shown so far. It is safe for concurrent use.
type Companions struct {
	mu   sync.RWMutex
	seen map[companion]bool
}

func (c *Companions) has(pair companion) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.seen[pair] || c.seen[companion{pair.column, pair.value, anyValue}]
}

func (c *Companions) add(pair companion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen == nil {
		c.seen = map[companion]bool{}
	}
	if len(c.seen) < maxCompanions {
		c.seen[pair] = true
	}
}

// Share makes the Decoder learn from the same records as all others that share these Companions.
func (d *Decoder) Share(c *Companions) { d.json.companions = c }

// Companions returns what Share takes.
func (d *Decoder) Companions() *Companions { return d.json.companions }

// undeclaredValue is the current record's value in a column that may be a needed one under another name.
type undeclaredValue struct {
	column  string
	value   api.Value
	isUnset bool
	beside  *knownCompanions // it outlasts the record
}

func (b *builder) pairOf(u *undeclaredValue, slot int) companion {
	pair := companion{u.column, b.values[slot].Name, anyValue}
	if u.isUnset {
		pair.holding = unsetOnly
	} else if b.slots[slot].kind.IsNumber() && isZeroOrOne(u.value) {
		pair.holding = zeroOrOne
	}
	return pair
}

func isZeroOrOne(v api.Value) bool {
	whole, fraction, _ := strings.Cut(v.String(), ".")
	return (whole == "0" || whole == "1") && strings.TrimRight(fraction, "0") == ""
}

// learnCompanions enters the current record's.
func (b *builder) learnCompanions(row schema.Row) {
	if len(b.undeclared) == 0 {
		return
	}
	clear(b.present)
	for slot := range b.markValue() {
		if b.expected.has(slot) && !b.inputs[slot].IsAbsent() && !b.unreadable.has(slot) && !b.isNull(slot, row) {
			b.present.add(slot)
		}
	}
	for i := range b.undeclared {
		u := &b.undeclared[i]
		if u.beside[anyValue].covers(b.present) {
			continue
		}
		for slot := range b.markValue() {
			if !b.present.has(slot) || u.beside[anyValue].has(slot) {
				continue
			}
			if pair := b.pairOf(u, slot); !u.beside[pair.holding].has(slot) && !mayBeCopy(b.inputs[slot].Value, u.value) {
				b.companions.add(pair)
				u.beside[pair.holding].add(slot)
			}
		}
	}
}

// mayBeCopy reports whether two values differ only as 12.99 and 1299 do, or declined and STATUS_DECLINED.
func mayBeCopy(a, b api.Value) bool {
	if a == b {
		return true
	}
	const telling = 3 // characters
	short, long := strings.Trim(fold(a.String()), "0"), strings.Trim(fold(b.String()), "0")
	if len(short) > len(long) {
		short, long = long, short
	}
	return short == long || len(short) >= telling && strings.HasSuffix(long, short)
}

// mayHold reports whether an undeclared value may be that of a slot, which the current record has as a null.
// A deprecated field has been replaced, whatever once came beside it.
func (b *builder) mayHold(u *undeclaredValue, slot int) bool {
	pair := b.pairOf(u, slot)
	known := u.beside[pair.holding]
	if !known.has(slot) && b.companions.has(pair) {
		known.add(slot)
	}
	return !known.has(slot) || b.deprecated.has(slot)
}

func (b *builder) mayHaveMoved(slot int) bool {
	return slices.ContainsFunc(b.undeclared, func(u undeclaredValue) bool { return b.mayHold(&u, slot) })
}

// suspect is an undeclared column that has had a value beside an ambiguous null. A later record may yet show it to be a companion.
type suspect struct {
	companion
	isFinal bool // no record can
}

// noteSuspects follows the counting of a record's nulls.
func (s *survey) noteSuspects(b *builder) {
	for slot := range b.markValue() {
		for i := 0; s.nulls.last.has(slot) && i < len(b.undeclared); i++ {
			if u := &b.undeclared[i]; b.mayHold(u, slot) {
				s.suspect(suspect{b.pairOf(u, slot), b.deprecated.has(slot)})
			}
		}
	}
}

func (s *survey) suspect(added suspect) {
	if len(s.suspects) >= maxCompanions {
		added.column, added.isFinal = furtherColumns, true
	}
	s.suspects[added] = true
}

// ambiguousNulls returns the settings for the nulls that are still ambiguous, and the columns that may hold their values.
func (s *survey) ambiguousNulls(p *plan) (settings, columns []string) {
	for i := range p.markValue() {
		if found := s.suspectsOf(p, i); len(found) > 0 && s.nulls.records[i] > 0 {
			settings, columns = append(settings, s.settings(p, &s.nulls, i)...), append(columns, found...)
		}
	}
	return settings, slices.Compact(slices.Sorted(slices.Values(columns)))
}

func (s *survey) suspectsOf(p *plan, value int) (columns []string) {
	for one := range s.suspects {
		if one.value == p.values[value].Name && (one.isFinal || !p.companions.has(one.companion)) {
			columns = append(columns, one.column)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(columns)))
}
