package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// survey is what a file, or one batch of it, shows beside its events: which columns it has, and whether one that is
// ignored is probably a field under another name.
type survey struct {
	records   int
	named     []bool // by slot: some record has a column for it
	arrived   []bool // by field slot: some valid record has a value for it
	valid     int    // records
	skipped   int    // change records that are no events, and that records leaves out
	long      int    // valid records with a string that is too long
	firstLong string
	ignored   []string
	evidence  map[string][]evidence // by ignored column, and then by field slot
	changes   []loggedChange        // of a batch
	nearMiss  string
	castText  string // describes a value that looksCast or isPadded

	lackedParts []lackedPart // of a batch
}

// evidence says whether an ignored column is a certain field.
type evidence uint8

const (
	similarName  evidence = 1 << iota
	besideField           // a record has both
	fittingValue          // a number or a bool, as the field takes, or a word that a condition asks of the field
	otherValue
	missedInItem // a record with the column lacks the field, which a sequence would have shown
	missedInAnswer
	holdsField // its text is a JSON object with a member of the field's name
)

const (
	// samplesPerBatch is how many values of an ignored column are looked at in each batch.
	samplesPerBatch = 8
	// maxIgnored bounds the memory that JSON objects with ever new names can take.
	maxIgnored = 1000
)

func newSurvey(p *plan) *survey {
	return &survey{named: make([]bool, len(p.slots)), arrived: make([]bool, len(p.schema.Fields)), evidence: map[string][]evidence{}}
}

// ignore lists a column, and returns its evidence, or nil if the list is full.
func (s *survey) ignore(name string, fields int) []evidence {
	if _, listed := s.evidence[name]; !listed && len(s.ignored) < maxIgnored {
		s.ignored, s.evidence[name] = append(s.ignored, name), make([]evidence, fields)
	}
	return s.evidence[name]
}

// sample weighs one value of an ignored column, from the record that b has just built.
func (s *survey) sample(b *builder, c *column, value api.Value, row schema.Row) {
	found := s.ignore(c.name, len(b.schema.Fields))
	if value.IsAbsent() || c.onlyForID {
		return
	}
	for i := range min(len(found), len(c.resembles)) {
		slot := &b.slots[i]
		if !slot.mustArrive() {
			continue
		}
		if c.resembles[i] {
			found[i] |= similarName
		}
		if !b.inputs[i].IsAbsent() {
			found[i] |= besideField
			continue
		}
		found[i] |= b.fit(slot.field, value)
		if hasMember(value.Text(), slot.name) {
			found[i] |= holdsField
		}
		if found[i]&(similarName|fittingValue|holdsField) != 0 {
			found[i] |= b.need(slot.field.ID, row)
		}
	}
}

// hasMember reports whether text is a JSON object that has a member of some name, at any depth.
func hasMember(text, name string) bool {
	if !startsWithJSON(text) {
		return false
	}
	return slices.ContainsFunc(memberName.FindAllString(text, -1), func(member string) bool { return fold(member) == fold(name) })
}

var memberName = regexp.MustCompile(`"[^"]+"\s*:`)

// noteValid enters a valid record that b has just built. line is 0 in a stream.
func (s *survey) noteValid(b *builder, keywords []keywords, row schema.Row, line int) {
	s.valid++
	if slices.ContainsFunc(row, schema.IsTooLong) {
		s.long++
	}
	for i := range b.schema.Fields {
		slot := &b.slots[i]
		value := &row[slot.field.ID]
		if value.IsAbsent() {
			continue
		}
		s.arrived[i] = true
		if s.firstLong == "" && schema.IsTooLong(*value) {
			s.firstLong = onLine(line, fmt.Sprintf("%s has over %d bytes", slot.name, api.MaxStringBytes))
		}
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
func isPadded(text string) bool { return text[0] <= ' ' || text[len(text)-1] <= ' ' }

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

func (p *plan) fit(field *schema.Field, value api.Value) evidence {
	text := value.String()
	var fits bool
	switch field.Type {
	case schema.String:
		for condition := range p.conditions {
			if condition.Field == field.ID && slices.Contains(condition.Strings, text) {
				return fittingValue
			}
		}
		return 0
	case schema.Bool:
		fits = boolean(text).Kind() == api.KindBool || strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
	default:
		fits = withDecimalPoint.MatchString(text) || withDecimalComma.MatchString(text)
	}
	switch {
	case fits:
		return fittingValue
	case marksMissing(text):
		return 0
	}
	return otherValue
}

func (p *plan) conditions(yield func(*schema.Condition) bool) {
	for _, entity := range p.schema.Entities {
		for _, object := range entity.Objects {
			for i := range object.Where {
				if !yield(&object.Where[i]) {
					return
				}
			}
		}
	}
}

const notNeeded evidence = 0

// need says what a row loses by lacking a field. A nil row stands for any.
func (p *plan) need(field schema.FieldID, row schema.Row) evidence {
	isSeenByField := func(e schema.Entity) bool { return e.SeenKeep > 0 && slices.Contains(e.Key, field) }
	if p.feeds(schema.SeenObjectID) && slices.ContainsFunc(p.schema.Entities, isSeenByField) {
		return missedInAnswer
	}
	return p.needOfObjects(field, row)
}

func (p *plan) feeds(object schema.ObjectID) bool {
	return len(p.Objects) == 0 || slices.Contains(p.Objects, object)
}

func (p *plan) needOfObjects(field schema.FieldID, row schema.Row) evidence {
	need := notNeeded
	for _, entity := range p.schema.Entities {
		for i := range entity.Objects {
			object := &entity.Objects[i]
			if !p.feeds(object.ID) || rulesOut(object.Where, row) {
				continue
			}
			isCondition := slices.ContainsFunc(object.Where, func(c schema.Condition) bool { return c.Field == field })
			if isCondition || object.Input == field || slices.Contains(entity.Key, field) {
				return missedInAnswer
			}
			if slices.Contains(object.Fields, field) {
				need = missedInItem
			}
		}
	}
	return need
}

// rulesOut reports whether a value that the row does have fails a condition.
func rulesOut(where schema.Where, row schema.Row) bool {
	for i := range where {
		if row != nil && !row[where[i].Field].IsAbsent() && !where[i:i+1].Matches(row) {
			return true
		}
	}
	return false
}

// add takes in the survey of the next batch.
func (s *survey) add(batch *survey) {
	s.records += batch.records
	s.valid += batch.valid
	s.skipped += batch.skipped
	s.long += batch.long
	s.firstLong = cmp.Or(s.firstLong, batch.firstLong)
	s.nearMiss = cmp.Or(s.nearMiss, batch.nearMiss)
	s.castText = cmp.Or(s.castText, batch.castText)
	for i, arrived := range batch.arrived {
		s.arrived[i] = s.arrived[i] || arrived
	}
	for i, named := range batch.named {
		s.named[i] = s.named[i] || named
	}
	for _, name := range batch.ignored {
		found := s.ignore(name, len(batch.evidence[name]))
		for i := range found {
			found[i] |= batch.evidence[name][i]
		}
	}
}

// absent lists the fields that have neither a column nor a constant.
func (s *survey) absent(p *plan) (fields []string) {
	for i, field := range p.schema.Fields {
		if !s.named[i] && !p.slots[i].inFolder && p.slots[i].constant.IsAbsent() {
			fields = append(fields, field.Name)
		}
	}
	return fields
}

// missing lists the fields that objects use, and for which no valid record has had a value.
func (s *survey) missing(p *plan) (fields []string) {
	for i, field := range p.schema.Fields {
		if s.valid > 0 && !s.arrived[i] && p.slots[i].expected {
			fields = append(fields, field.Name)
		}
	}
	return fields
}

// notes lists what is odd about the data. subject begins a sentence about it, as "the file has".
func (s *survey) notes(p *plan, subject string) (notes []string) {
	if len(s.ignored) > 0 {
		notes = append(notes, "columns that the schema doesn't declare are ignored: "+quoteAll(s.ignored))
	}
	absent := s.absent(p)
	if len(absent) > 0 && s.records > 0 {
		notes = append(notes, subject+" no column for: "+strings.Join(absent, ", "))
	}
	if empty := slices.DeleteFunc(s.missing(p), func(field string) bool { return slices.Contains(absent, field) }); len(empty) > 0 {
		notes = append(notes, subject+" a column but never a value for: "+strings.Join(empty, ", "))
	}
	if s.skipped > 0 {
		notes = append(notes, fmt.Sprintf("markers, and changes that --changes doesn't list, are skipped: there are %d", s.skipped))
	}
	if s.long > 0 {
		notes = append(notes, fmt.Sprintf("%s. As in a check, such an event counts only where that value isn't needed: there are %d", s.firstLong, s.long))
	}
	for _, note := range []string{s.nearMiss, s.castText} {
		if note != "" {
			notes = append(notes, note)
		}
	}
	return notes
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

// checkIgnored refuses a file in which an ignored column is probably a field, since every answer from that field
// would be short. If the format has a header, a field with a column is not missed, even if that is empty.
func (s *survey) checkIgnored(p *plan, hasHeader bool) error {
	if err := s.checkEmbedded(p, hasHeader); err != nil {
		return err
	}
	var missed, renames []string
	taken := map[string]bool{}
	for _, byName := range []bool{true, false} {
		for i, field := range p.schema.Fields {
			for _, name := range s.ignored {
				found := s.evidence[name][i]
				onlyFittingValues := found&(otherValue|fittingValue) == fittingValue
				suspect := onlyFittingValues && found&missedInAnswer != 0 && !s.named[i] && !taken[name]
				if byName {
					standsInForField := found&(similarName|besideField) == similarName
					isMissed, isInHeader := found&(missedInItem|missedInAnswer) != 0, hasHeader && s.named[i]
					suspect = standsInForField && isMissed && !isInHeader
				}
				if suspect && !slices.Contains(missed, field.Name) {
					missed, renames, taken[name] = append(missed, field.Name), append(renames, "--rename "+argument(name+"="+field.Name)), true
				}
			}
		}
	}
	if len(missed) == 0 {
		return nil
	}
	return errors.New("found no column for " + strings.Join(missed, ", ") + ", but would ignore " + quoteAll(s.ignored) +
		". If a field is there under another name, say which, as " + strings.Join(renames, " ") +
		"; if not, give --absent " + strings.Join(missed, ","))
}

// checkEmbedded refuses data that has a field only inside the JSON text of an ignored column.
func (s *survey) checkEmbedded(p *plan, hasHeader bool) error {
	for i, field := range p.schema.Fields {
		for _, name := range s.ignored {
			found := s.evidence[name][i]
			switch {
			case found&holdsField == 0 || found&(missedInItem|missedInAnswer) == 0 || s.named[i]:
			case hasHeader:
				return errInsideColumn(name, field.Name)
			default:
				return fmt.Errorf("found no column for %s, but the text of %s is JSON that has it: to take that, give --flatten %s; to leave it, --ignore %[3]s",
					field.Name, api.Quote(name), argument(name))
			}
		}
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
