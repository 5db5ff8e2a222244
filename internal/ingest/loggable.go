package ingest

import "regexp"

var (
	quotedValue = regexp.MustCompile(`"(?:[^"\\]|\\.)*"(?:\.\.\.)?`)
	longNumber  = regexp.MustCompile(`\d{3}[\d.,]*\d|\d{3}`)
)

// WithoutValues makes a message about a record fit for a log, which no erasure reaches. Messages quote every value that they cite, and
// their advice may repeat it as a number.
func WithoutValues(message string) string {
	if !quotedValue.MatchString(message) {
		return message
	}
	return longNumber.ReplaceAllLiteralString(quotedValue.ReplaceAllLiteralString(message, `"..."`), "...")
}

// LoggableNotes is Notes without the records' values.
func (s *Sample) LoggableNotes() []string {
	nearMiss, castText := s.survey.nearMiss, s.survey.castText
	defer func() { s.survey.nearMiss, s.survey.castText = nearMiss, castText }()
	s.survey.nearMiss, s.survey.castText = WithoutValues(nearMiss), WithoutValues(castText)
	return s.Notes()
}
