package ingest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// Sample tries a mapping on a stream's first records.
type Sample struct {
	decoder  *Decoder
	survey   *survey
	keywords []keywords
	allNulls lackCounts // those that would be ambiguous if every record had an undeclared column

	unconfirmed []Unconfirmed // of the first record that has any
}

// NewSample checks the mapping against the schema.
func NewSample(s *schema.Schema, m *Mapping) (*Sample, error) {
	decoder, err := NewDecoder(s, m)
	if err != nil {
		return nil, err
	}
	p := decoder.json.plan
	decoder.json.survey = newSurvey(p)
	return &Sample{decoder: decoder, survey: decoder.json.survey, keywords: p.keywords(), allNulls: newLackCounts(p)}, nil
}

// Add takes a record in, and reports whether it is an event. One that isn't is no evidence, unless it only lacks its keys.
func (s *Sample) Add(record Record) bool {
	walker, values := s.decoder.json, s.decoder.values
	_, err := s.decoder.DecodeRecord(record, nil)
	if i := slices.IndexFunc(walker.tables.doubts, func(l Lack) bool { return l.isOfMapping }); i >= 0 && s.survey.ambiguity == nil {
		s.survey.ambiguity = errors.New(walker.tables.doubts[i].ambiguity)
	}
	noEvent, _ := errors.AsType[NoEventError](err)
	if _, isUncarried := errors.AsType[NotCarriedError](err); isUncarried {
		err = nil
	}
	if err == nil || s.decoder.isKeyless || noEvent.keepsID && noEvent.InDoubt {
		walker.listUndeclared()
		walker.findLacks(values, walker.hasColumn, func(int) bool { return true })
		s.allNulls.note(walker.builder, values, true)
		walker.findLacks(values, walker.hasColumn, walker.mayHaveMoved)
		s.survey.noteLacks(walker.builder, walker.appendUses(nil), values, 0)
	}
	if err != nil {
		return false
	}
	if s.unconfirmed == nil {
		s.unconfirmed = s.decoder.Unconfirmed(record)
	}
	s.survey.records++
	s.survey.noteValid(walker.builder, s.keywords, values, 0)
	return true
}

// Check returns an error if a record is ambiguous, if a needed field can't be derived, if --flatten, --time-zone or --changes has had no effect, or if no event has a needed column that
// --rename or --id-from names.
func (s *Sample) Check() error {
	p := s.decoder.json.plan
	if s.survey.records == 0 || s.survey.ambiguity != nil {
		return s.survey.ambiguity
	}
	if err := p.effects.check(p.Mapping); err != nil {
		return err
	}
	if err := s.survey.checkDerivations(p); err != nil {
		return err
	}
	for i, value := range p.values[:p.markValue()] {
		if slot := &p.slots[i]; len(slot.columns) > 0 && !s.survey.named[i] && s.survey.lacking.records[i] > 0 {
			return fmt.Errorf("%s: no record so far has the column %s: correct its name, or if only some records have it, give --absent %s too",
				p.flagFor(slot), quoteAll(slot.columns), argument(value.Name))
		}
	}
	for i, value := range p.values[:p.markValue()] {
		if s.survey.nulls.unset.has(i) && s.survey.nulls.records[i] > 0 && len(s.survey.suspectsOf(p, i)) > 0 {
			return errors.New(explainUnset(value.Name, quoteAll(s.survey.suspectsOf(p, i))))
		}
	}
	if names, columns := s.survey.ambiguousNulls(p); len(names) > 0 {
		return errors.New(explainNulls(names, quoteAll(columns), p.flagsForNulls(names)))
	}
	return nil
}

// Companions returns what the records have shown, for Decoder.Share.
func (s *Sample) Companions() *Companions { return s.decoder.Companions() }

// CheckSpelling returns an error if a key, a member or an ID is a value that Parquet spells differently.
func (s *Sample) CheckSpelling() error {
	if s.unconfirmed == nil {
		return nil
	}
	return errors.New(s.unconfirmed[0].String())
}

// Lacked lists the needed values that some event lacks, and whose lack the mapping doesn't explain.
func (s *Sample) Lacked() []string {
	return s.survey.allSettings(s.decoder.json.plan, &s.survey.lacking)
}

// Notes lists what is odd about the records.
func (s *Sample) Notes() []string {
	p := s.decoder.json.plan
	notes := append(s.survey.notes(p, "these records have"), p.effects.notes(p.Mapping)...)
	if names := s.survey.allSettings(p, &s.allNulls); len(names) > 0 {
		notes = append(notes, "some needed values are null, so a new column would look like their rename and make answers incomplete. If a null means that there is none, give "+p.flagsForNulls(names))
	}
	for i, value := range p.values {
		if s.allNulls.unset.has(i) {
			notes = append(notes, "some records leave "+value.Name+" unset, so a new column would look like its rename and make answers incomplete. "+adviseOnUnset(value.Name))
		}
	}
	return notes
}
