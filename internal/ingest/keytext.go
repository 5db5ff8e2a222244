package ingest

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Keys, members and IDs are compared byte for byte, and an export may change their text. findTrace knows what each such change
// looks like, for every format and command. builder.keyText then undoes it if the mapping says how, and refuses it otherwise.
//
// Clusters hold the text that earlier releases read. So a spelling that was once read without a flag may come to be refused, but
// never to be read as another key, and --verbatim always gives it as it is written.

// trace is a sign that an export has changed a value.
type trace uint8

const (
	noTrace       trace = iota
	missingMark         // nan or None, for a null
	exponentForm        // 4.0e+17
	zeroDecimals        // 4021.0 or 4021,00
	groupedDigits       // 4,021
	invisibleEnd        // a no-break space or a byte-order mark, at either end
)

func findTrace(text string) trace {
	switch {
	case text == "":
		return noTrace
	case marksMissing(text):
		return missingMark
	case looksRounded(text):
		return exponentForm
	case hasInvisibleEnd(text):
		return invisibleEnd
	}
	if _, zeros := cutZeroDecimals(text); zeros > 0 {
		return zeroDecimals
	}
	if strings.IndexByte(text, ',') > 0 && thousandsCommas.MatchString(text) {
		return groupedDigits
	}
	return noTrace
}

// thousandsCommas has no counterpart for points, which would match IP addresses and versions.
var thousandsCommas = regexp.MustCompile(`^-?[1-9]\d{0,2}(,\d{3})+(\.0+)?$`)

// looksCast reports whether text is what a program makes of a null or a number when it casts a column to text, as pandas'
// astype(str) does. NA and N/A are left out: no cast gives them, so a format that has a null means them as text.
func looksCast(text string) bool {
	found := findTrace(text)
	return found != noTrace && found != invisibleEnd && found != groupedDigits && text != "NA" && !strings.EqualFold(text, "N/A")
}

// keyText reads the text of a string field or an ID, if that comes from a cell or may have been cast.
func (b *builder) keyText(s *slot, text string, from origin) (api.Value, error) {
	if whole, isWhole := b.formattedWhole(s, text); isWhole {
		return api.StringValue(whole), nil
	}
	switch findTrace(text) {
	case groupedDigits:
		if s.isCompared && from != typed {
			return api.Value{}, fmt.Errorf("%s may be a number whose thousands a spreadsheet has separated: if so, give --numeric %s --decimal-point; if it is text, --verbatim %[2]s", api.Quote(text), s.name)
		}
	case missingMark:
		return api.Value{}, errMayBeMissing(s, text)
	case exponentForm:
		return api.Value{}, errRounded(text, s.name)
	case invisibleEnd:
		if s.isCompared && from != typed {
			return api.Value{}, fmt.Errorf("%s has a no-break space or another invisible character at an end, so it matches no value without that: "+
				"remove it; if it is part of the value, give --verbatim %s", api.Quote(text), s.name)
		}
	case zeroDecimals:
		return b.wholeText(s, text, from)
	case noTrace:
	}
	return api.StringValue(text), nil
}

// formattedWhole takes the separators off a whole number, if the mapping says that the field has numbers, and how they are written.
func (b *builder) formattedWhole(s *slot, text string) (whole string, isWhole bool) {
	switch {
	case !s.numeric || !strings.ContainsFunc(text, func(r rune) bool { return r != '-' && r != '+' && !unicode.IsDigit(r) }) || strings.ContainsAny(text, "eE"):
		return "", false
	case b.DecimalComma && withDecimalComma.MatchString(text):
		text = fromDecimalComma.Replace(text)
	case b.DecimalPoint && withDecimalPoint.MatchString(text):
		text = fromDecimalPoint.Replace(text)
	default:
		return "", false
	}
	if !strings.Contains(text, ".") {
		return text, true
	}
	whole, zeros := cutZeroDecimals(text)
	return whole, zeros > 0 && !isBeyondFloats(whole)
}

// wholeText is keyText for a whole number with zeros after its point or comma.
func (b *builder) wholeText(s *slot, text string, from origin) (api.Value, error) {
	const thousands = 3
	whole, zeros := cutZeroDecimals(text)
	// JSON's text may be a client's own, and so a name never settles it.
	isSettledByName := s.identifier && (from != typed && zeros != thousands || b.isOfParquet && strings.HasSuffix(text, ".0"))
	switch {
	case !s.numeric && !isSettledByName && (zeros == 1 || s.identifier || s.isCompared || s.isTested):
		return api.Value{}, fmt.Errorf("%s may be a whole number that an export has given decimals: if so, give --numeric %s; if it is text, --verbatim %[2]s", api.Quote(text), s.name)
	case !s.numeric && !isSettledByName:
		return api.StringValue(text), nil
	case zeros == thousands && len(strings.TrimPrefix(whole, "-")) <= thousands && whole != "0":
		return api.Value{}, fmt.Errorf("%s may be %s or %[2]s000: say how the file writes numbers, with --decimal-point (1,234.50) or --decimal-comma (1.234,50)", api.Quote(text), whole)
	case isBeyondFloats(whole):
		return api.Value{}, errRounded(text, s.name)
	}
	return api.StringValue(whole), nil
}

// keyNumber reads the text of an int that is a key or a member.
func (b *builder) keyNumber(s *slot, text string, from origin) (api.Value, error) {
	if looksRounded(text) {
		return api.Value{}, errRounded(text, s.name)
	}
	number, err := b.number(trimPadding(text), schema.Int, from)
	if whole, zeros := cutZeroDecimals(number.Text()); zeros > 0 && s.mayBeCast && isBeyondFloats(whole) {
		return api.Value{}, errRounded(text, s.name)
	}
	return number, err
}

// isBeyondFloats reports whether a float would round other whole numbers to this one.
func isBeyondFloats(whole string) bool { return api.NumberValue(whole + ".0").MayBeRounded() }

// cutZeroDecimals returns 4021 and 2 for 4021.00 or 4021,00. For any other kind of text, zeros is 0.
func cutZeroDecimals(text string) (whole string, zeros int) {
	end := len(text)
	for end > 0 && text[end-1] == '0' {
		end--
	}
	if end < 2 || end == len(text) || (text[end-1] != '.' && text[end-1] != ',') {
		return "", 0
	}
	whole = text[:end-1]
	digits := strings.TrimPrefix(whole, "-")
	if digits == "" || strings.Trim(digits, "0123456789") != "" || len(digits) > 1 && digits[0] == '0' {
		return "", 0
	}
	return whole, len(text) - end
}

var scientific = regexp.MustCompile(`^\d([.,]\d+[eE]\+?|[eE]\+)\d{1,3}$`)

func looksRounded(text string) bool {
	text = strings.TrimPrefix(text, "-")
	return len(text) > 4 && (text[1] == '.' || text[1] == ',' || text[2] == '+') && scientific.MatchString(text)
}

func errRounded(text, field string) error {
	return fmt.Errorf("%s looks like a long number that a spreadsheet or a float has rounded: export it again, with that column as text or as an integer "+
		"(or take it as it is, with --verbatim %s)", api.Quote(text), field)
}

// hasInvisibleEnd spots what a copy from a web page leaves around text, or cat between two files. text is not empty.
func hasInvisibleEnd(text string) bool {
	if text[0] < utf8.RuneSelf && text[len(text)-1] < utf8.RuneSelf {
		return false
	}
	const zeroWidthSpace = '\u200B'
	isInvisible := func(r rune) bool {
		return r >= utf8.RuneSelf && (unicode.IsSpace(r) || r == zeroWidthSpace || string(r) == byteOrderMark)
	}
	return strings.TrimFunc(text, isInvisible) != text
}

// mayHaveEscape reports whether text has a backslash that a database's text format would read as a line break, a tab or the like.
func mayHaveEscape(text string) bool { return databaseEscape.MatchString(text) }

var databaseEscape = regexp.MustCompile(`\\[bfnrtv0]`)

func errMayBeMissing(s *slot, text string) error {
	return fmt.Errorf("%s may stand for a missing value: if so, give --null-values %s; if it is a value, --verbatim %s", api.Quote(text), argument(text), s.name)
}
