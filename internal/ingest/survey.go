package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// survey is what a file, or one batch of it, shows beside its events: which columns it has, and whether one that is
// ignored may be a value under another name.
type survey struct {
	records   int
	named     []bool // by slot: some record has a column for it
	arrived   []bool // by field slot: some valid record has a value for it
	valid     int    // records
	skipped   int    // change records that are no events, and that records leaves out
	long      int    // valid records with a string that is too long
	firstLong string
	ignored   []string
	uses      map[string]*columnUse // of the ignored columns
	changes   []loggedChange        // of a batch
	steps     []idStep              // likewise
	nearMiss  string
	castText  string // describes a value that looksCast or isPadded

	derivations []derivationCount // by plan.derivations

	lacking, nulls lackCounts
	suspects       map[suspect]bool
	ambiguity      error // of the first record that has two readings for another cause than a null
}

const (
	// maxIgnored bounds the memory that JSON objects with ever new names can take.
	maxIgnored = 1000
	// furtherColumns stands for all the ignored columns past maxIgnored.
	furtherColumns = "..."
)

func newSurvey(p *plan) *survey {
	return &survey{
		named: make([]bool, len(p.slots)), arrived: make([]bool, len(p.schema.Fields)), uses: map[string]*columnUse{},
		lacking: newLackCounts(p), nulls: newLackCounts(p), suspects: map[suspect]bool{}, derivations: make([]derivationCount, len(p.derivations)),
	}
}

// ignore lists an undeclared column.
func (s *survey) ignore(p *plan, name string) *columnUse {
	if s.uses[name] == nil && len(s.ignored) >= maxIgnored {
		name = furtherColumns
	}
	if s.uses[name] == nil {
		s.ignored, s.uses[name] = append(s.ignored, name), &columnUse{p.newValueSet()}
	}
	return s.uses[name]
}

// noteLacks follows findLacks. uses are those of the undeclared columns that have a value in the record.
func (s *survey) noteLacks(b *builder, uses []*columnUse, row schema.Row, line int) {
	if s.ambiguity == nil && len(b.ambiguous) > 0 {
		s.ambiguity = errors.New(onLine(line, b.ambiguous[0].ambiguity))
	}
	s.lacking.note(b, row, false)
	s.nulls.note(b, row, true)
	for _, use := range uses {
		use.instead.addAll(s.lacking.last)
	}
	s.noteSuspects(b)
}

// noteValid enters a valid record that b has just built. line is 0 in a stream.
func (s *survey) noteValid(b *builder, keywords []keywords, row schema.Row, line int) {
	s.valid++
	s.noteDerivations(b.plan, row, line)
	if slices.ContainsFunc(row, schema.IsTooLong) {
		if s.long++; s.firstLong == "" {
			s.firstLong = onLine(line, b.schema.DescribeLongField(row))
		}
	}
	for i := range b.schema.Fields {
		slot := &b.slots[i]
		value := &row[slot.field.ID]
		if value.IsAbsent() {
			continue
		}
		s.arrived[i] = true
		if s.castText == "" && value.Kind() == api.KindString && !slot.verbatim && (looksCast(value.Text()) || isPadded(value.Text())) {
			s.castText = onLine(line, describeCast(slot.name, value.Text()))
		}
	}
	if s.nearMiss == "" {
		s.nearMiss = onLine(line, nearMiss(keywords, row))
	}
}

func onLine(line int, note string) string {
	if line == 0 || note == "" {
		return note
	}
	return fmt.Sprintf("line %d: %s", line, note)
}

// isPadded spots the spaces or zero bytes that a column of fixed width leaves. text is not empty.
func isPadded(text string) bool {
	return text[0] <= ' ' || text[len(text)-1] <= ' ' || hasInvisibleEnd(text)
}

func describeCast(field, text string) string {
	start := fmt.Sprintf("%s is the text %s, and is saved as that", field, api.Quote(text))
	switch {
	case isPadded(text):
		return start + ": it won't match a value without the spaces or control characters around it"
	case marksMissing(text):
		return start + ": if it stands for a missing value, give --null-values " + argument(text)
	case looksRounded(text):
		return start + ": if a float has rounded a long number, export it again"
	}
	return start + ": if it is a whole number that has been through a float, give --numeric " + field
}

func (p *plan) conditions(yield func(*schema.Condition) bool) {
	for _, entity := range p.schema.Entities {
		for _, object := range entity.AllObjects() {
			for i := range object.Where {
				if !yield(&object.Where[i]) {
					return
				}
			}
		}
	}
}

// add takes in the survey of the next batch.
func (s *survey) add(p *plan, batch *survey) {
	s.records += batch.records
	s.valid += batch.valid
	s.skipped += batch.skipped
	s.long += batch.long
	s.ambiguity = cmp.Or(s.ambiguity, batch.ambiguity)
	s.firstLong = cmp.Or(s.firstLong, batch.firstLong)
	s.nearMiss = cmp.Or(s.nearMiss, batch.nearMiss)
	s.castText = cmp.Or(s.castText, batch.castText)
	for i, arrived := range batch.arrived {
		s.arrived[i] = s.arrived[i] || arrived
	}
	for i, named := range batch.named {
		s.named[i] = s.named[i] || named
	}
	for i, count := range batch.derivations {
		s.derivations[i].add(count)
	}
	s.lacking.add(&batch.lacking)
	s.nulls.add(&batch.nulls)
	for one := range batch.suspects {
		s.suspect(one)
	}
	for _, name := range batch.ignored {
		s.ignore(p, name).instead.addAll(batch.uses[name].instead)
	}
}

// absent lists the fields that have neither a column nor a constant.
func (s *survey) absent(p *plan) (fields []string) {
	for i, field := range p.schema.Fields {
		if !s.named[i] && !p.slots[i].inFolder && p.slots[i].constant.IsAbsent() && (p.slots[i].isUsed || !p.isOfSnapshot()) {
			fields = append(fields, field.Name)
		}
	}
	return fields
}

// missing lists the fields that objects use, and for which no valid record has had a value.
func (s *survey) missing(p *plan) (fields []string) {
	for i, field := range p.schema.Fields {
		if s.valid > 0 && !s.arrived[i] && p.slots[i].isUsed && p.expected.has(i) {
			fields = append(fields, field.Name)
		}
	}
	return fields
}

// notes lists what is odd about the data. subject begins a sentence about it, as "the file has".
func (s *survey) notes(p *plan, subject string) (notes []string) {
	if len(s.ignored) > 0 && p.isOfSnapshot() {
		notes = append(notes, "columns that the table doesn't have are ignored: "+quoteAll(s.ignored))
	} else if len(s.ignored) > 0 {
		notes = append(notes, "columns that the schema doesn't declare are ignored: "+quoteAll(s.ignored))
	}
	absent := s.absent(p)
	if len(absent) > 0 && s.records > 0 {
		notes = append(notes, subject+" no column for: "+strings.Join(absent, ", "))
	}
	if empty := slices.DeleteFunc(s.missing(p), func(field string) bool { return slices.Contains(absent, field) }); len(empty) > 0 {
		notes = append(notes, subject+" a column but never a value for: "+strings.Join(empty, ", "))
	}
	for i, rows := range s.lacking.records {
		if name := p.values[i].Name; rows > 0 && !slices.Contains(absent, name) {
			notes = append(notes, fmt.Sprintf("some events have no column for %s, though an object needs it from them: there are %d", name, rows))
		}
	}
	if s.skipped > 0 {
		notes = append(notes, fmt.Sprintf("markers, and changes that --changes doesn't list, are skipped: there are %d", s.skipped))
	}
	if s.long > 0 {
		notes = append(notes, fmt.Sprintf("%s. As in a check, a long string is no key and is stored abbreviated, and objects that need an unknown value become incomplete: there are %d", s.firstLong, s.long))
	}
	for _, note := range []string{s.nearMiss, s.castText} {
		if note != "" {
			notes = append(notes, note)
		}
	}
	return append(notes, s.derivationNotes(p)...)
}

// checkNamed refuses data that lacks an ID, a time, or a column that the mapping names.
func (s *survey) checkNamed(p *plan) error {
	others := ""
	if len(s.ignored) > 0 {
		others = " (unused are " + quoteAll(s.ignored) + ")"
	}
	for i := range p.slots[:p.firstDropped] {
		if slot := &p.slots[i]; len(slot.columns) > 0 && !s.named[i] && !slot.inFolder && (slot.field == nil || !slices.Contains(p.Absent, slot.name)) {
			return fmt.Errorf("%s: the file has no column %s%s", p.flagFor(slot), quoteAll(slot.columns), others)
		}
	}
	if p.isOfSnapshot() {
		return s.checkKeyNamed(p, others)
	}
	const (
		adviceOnID   = "name the column of IDs, as --rename COLUMN=id, or make them, with --id-from COLUMNS or --make-ids"
		adviceOnTime = "name the column of times, as --rename COLUMN=time"
	)
	switch hasID, hasTime := p.MakeIDs || s.named[p.idSlots[0]], s.named[p.timeSlots[0]]; {
	case !hasID && !hasTime:
		return fmt.Errorf(`there is no "id" and no "time" column%s: %s; and %s`, others, adviceOnTime, adviceOnID)
	case !hasID:
		return fmt.Errorf(`there is no "id" column%s: %s`, others, adviceOnID)
	case !hasTime:
		return fmt.Errorf(`there is no "time" column%s: %s`, others, adviceOnTime)
	}
	return nil
}

// keywords are the strings that the schema's conditions compare a field with.
type keywords struct {
	field *schema.Field
	words []string
}

func (p *plan) keywords() (all []keywords) {
	for i := range p.schema.Fields {
		k := keywords{field: &p.schema.Fields[i]}
		for condition := range p.conditions {
			if condition.Field == k.field.ID {
				k.words = append(k.words, condition.Strings...)
			}
		}
		if len(k.words) > 0 {
			k.words = slices.Compact(slices.Sorted(slices.Values(k.words)))
			all = append(all, k)
		}
	}
	return all
}

// nearMiss describes a value such as "Payment" where the schema counts "payment". It is valid, but rarely meant.
func nearMiss(all []keywords, row schema.Row) string {
	for _, k := range all {
		text := row[k.field.ID].Text()
		trimmed := strings.TrimSuffix(trimPadding(text), ".")
		for _, word := range k.words {
			if len(trimmed) == len(word) && text != word && strings.EqualFold(trimmed, word) && !slices.Contains(k.words, text) {
				return fmt.Sprintf("%s is %s, which the schema's conditions don't take for %s: values are compared exactly",
					k.field.Name, api.Quote(text), api.Quote(word))
			}
		}
	}
	return ""
}
