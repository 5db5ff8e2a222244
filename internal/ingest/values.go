package ingest

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// takesAsIs spares most strings the longer way through value, which would leave them as they are.
func (s *slot) takesAsIs(in *input) bool {
	text := in.Text()
	switch {
	case !s.plain || in.unlikeAvro || in.Kind() != api.KindString || len(text) > api.MaxStringBytes:
		return false
	case in.origin == typed:
		return !s.mayBeCast || !looksCast(text)
	}
	var found byte
	for i := range len(text) {
		found |= notPlain[text[i]]
	}
	return found == 0 && !marksMissing(text)
}

// notPlain marks bytes of which a guard, a rounded number, a fraction or a wrong encoding has at least one.
var notPlain = func() (table [256]byte) {
	for c := range table {
		if c >= utf8.RuneSelf || strings.ContainsRune("='\t.,+", rune(c)) {
			table[c] = 1
		}
	}
	return table
}()

// value returns an input in its slot's type.
func (b *builder) value(s *slot, in *input) (api.Value, error) {
	meant, err := b.meaning(s, in)
	if err != nil {
		return api.Value{}, err
	}
	converted, err := s.kind.Convert(meant)
	if err != nil && s.field != nil && schema.IsTooLong(meant) {
		return api.StringValue(meant.Text()), nil // as in a check's event; see schema.LongFields
	}
	if err != nil {
		return api.Value{}, fmt.Errorf("%w%s", err, b.advise(s, meant))
	}
	if s.zeroIsNull && converted.String() == "0" {
		return api.Value{}, nil
	}
	return converted, nil
}

// meaning undoes what exports do to a value. It refuses what the schema would convert, without complaint, to something
// that may not be what was meant.
func (b *builder) meaning(s *slot, in *input) (api.Value, error) {
	kind, isText := s.kind, in.quoted && b.QuotedText
	switch {
	case len(b.Null) > 0 && !s.verbatim && !isText && slices.Contains(b.Null, in.text()):
		b.effects.nullValues.mark()
		return api.Value{}, nil
	case in.Value == apijson.BareNaN():
		return api.Value{}, errors.New("NaN may stand for a missing value, or for a failed computation: if it is missing, give --null-values NaN")
	case s.isTime:
		at, _, err := b.parserOf(s).parse(in)
		return api.IntValue(at), err
	case s.hasLocalClock, in.origin == localTimestamp && kind.IsNumber():
		at, _, err := b.times.placeLocal(in.Int())
		return api.IntValue(at), err
	case in.unlikeAvro && b.BesideStreams && s.needsOneSpelling():
		return api.Value{}, errUnlikeAvro(s, in)
	case in.Kind() != api.KindString:
		return nonText(s, in)
	}

	text := in.Text()
	if in.origin != typed {
		if err := checkEncoding(text, s.verbatim); err != nil {
			return api.Value{}, err
		}
		if !s.verbatim {
			text = unguard(text)
		}
		if !s.verbatim && kind == schema.String && mayBeGuarded(text) {
			return api.Value{}, fmt.Errorf("%s may begin with the apostrophe that guards a spreadsheet against formulas: "+
				"if so, export it without that, or as JSON; if it is part of the value, give --verbatim %s", api.Quote(text), s.name)
		}
	}
	switch {
	case kind == schema.List:
		return in.Value, nil
	case kind == schema.Bool:
		return boolean(trimPadding(text)), nil
	case kind == schema.Int && s.isCompared && !s.verbatim:
		return b.keyNumber(s, text, in.origin)
	case kind.IsNumber():
		return b.number(trimPadding(text), kind, in.origin)
	case s.verbatim, isText && marksMissing(text):
		return in.Value, nil
	case in.quoted && marksMissing(text):
		return api.Value{}, fmt.Errorf("%w; if it is a value only in quotes, as R writes it, --null-values %s --quoted-text", errMayBeMissing(s, text), argument(text))
	case in.origin == typed && !s.numeric && (!s.mayBeCast || !looksCast(text)):
		return in.Value, nil
	}
	return b.keyText(s, text, in.origin)
}

// nullIfListed takes JSON's bare NaN for a null if --null-values lists it, also in the place of an object or a connector's mark.
func (b *builder) nullIfListed(value api.Value) api.Value {
	if value != apijson.BareNaN() || !slices.Contains(b.Null, "NaN") {
		return value
	}
	b.effects.nullValues.mark()
	return api.Value{}
}

var errNotUTF8 = errors.New("is not UTF-8: name the file's encoding, as --encoding windows-1252")

func checkEncoding(text string, verbatim bool) error {
	switch {
	case !utf8.ValidString(text):
		return errNotUTF8
	case !verbatim && strings.Contains(text, "\uFFFD"):
		return fmt.Errorf("%s has lost a character to a wrong encoding: check --encoding, or take the field --verbatim", api.Quote(text))
	}
	return nil
}

// unguard takes off what keeps a spreadsheet from reading digits as a number: ="0042", '0042, or a leading tab.
func unguard(text string) string {
	switch {
	case len(text) < 2:
	case text[0] == '=' && len(text) >= 3 && text[1] == '"' && text[len(text)-1] == '"':
		return strings.ReplaceAll(text[2:len(text)-1], `""`, `"`)
	case (text[0] == '\'' || text[0] == '\t') && strings.Trim(text[1:], "0123456789+-.") == "":
		return text[1:]
	}
	return text
}

// mayBeGuarded reports whether text has an apostrophe before a character that would start a formula.
func mayBeGuarded(text string) bool {
	return len(text) > 1 && text[0] == '\'' && strings.IndexByte("=+-@|%", text[1]) >= 0
}

// marksMissing reports whether some tool writes text for a missing value. It may still be a value: NA is also Namibia.
func marksMissing(text string) bool {
	switch text {
	case "NA", "N/A", "n/a", "#N/A", "#NA", "<NA>", "NaN", "nan", "NAN", "NaT", "None", "Null", "(null)", "<null>", "[NULL]", "nil", "<nil>", "undefined",
		"NULL", "null", `\N`, `\\N`, "#NULL!", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!":
		return true
	}
	return false
}

// nonText reads a value that isn't text. It refuses a string or an int that has been through a float which could not
// hold it, since different keys would then count as one.
func nonText(s *slot, in *input) (api.Value, error) {
	switch {
	case s.kind == schema.String && (in.origin == utcTimestamp || in.origin == localTimestamp):
		return api.StringValue(in.text()), nil
	case s.kind != schema.String && s.kind != schema.Int:
		return in.Value, nil
	}
	isTooLargeForNarrow := in.narrowBits > 0 && math.Abs(in.Float()) >= float64(int(1)<<in.narrowBits)
	switch {
	case !isTooLargeForNarrow && !in.MayBeRounded():
		return in.Value, nil
	case !s.verbatim:
		return api.Value{}, errRounded(in.String(), s.name)
	}
	if whole, exact, ok := api.ParseDecimal(in.String()); ok && exact {
		return api.IntValue(whole), nil
	}
	return api.StringValue(in.String()), nil
}

// boolean adds the words of databases to those that the schema takes.
func boolean(text string) api.Value {
	switch strings.ToLower(text) {
	case "t", "y", "yes", "on":
		return api.BoolValue(true)
	case "f", "n", "no", "off":
		return api.BoolValue(false)
	}
	return api.StringValue(text)
}

var (
	withDecimalComma    = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}([.' \x{A0}\x{202F}’]\d{3})+)(,\d+)?([eE][-+]?\d+)?$`)
	withDecimalPoint    = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}([,' \x{A0}\x{202F}’]\d{2,3})*[,' \x{A0}\x{202F}’]\d{3})(\.\d+)?([eE][-+]?\d+)?$`)
	thousandsOrDecimals = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}$`)

	fromDecimalComma = strings.NewReplacer(",", ".", ".", "", "'", "", " ", "", "\u00A0", "", "\u202F", "", "’", "")
	fromDecimalPoint = strings.NewReplacer(",", "", "'", "", " ", "", "\u00A0", "", "\u202F", "", "’", "")
)

// number rewrites a number as the schema reads it.
func (p *plan) number(text string, kind schema.Type, from origin) (api.Value, error) {
	if magnitude, negative := strings.CutPrefix(text, "\u2212"); negative {
		text = "-" + magnitude
	}
	switch {
	case p.DecimalComma && withDecimalComma.MatchString(text):
		text = fromDecimalComma.Replace(text)
	case p.DecimalComma && strings.Contains(text, "."):
		return api.Value{}, fmt.Errorf("%s has a point that separates no thousands, though --decimal-comma was given", api.Quote(text))
	case p.DecimalPoint:
		if withDecimalPoint.MatchString(text) {
			text = fromDecimalPoint.Replace(text)
		}
	case from == typed || len(text) < len("1.000") || text[len(text)-4] != '.':
	case (from == semicolonCell || (kind == schema.Int && strings.HasSuffix(text, "000"))) && thousandsOrDecimals.MatchString(text):
		return api.Value{}, fmt.Errorf("%s may have a thousands point or decimals: give --decimal-comma for the first, or --decimal-point", api.Quote(text))
	}
	return api.StringValue(text), nil
}

// advise names the flag, if there is one, that would make sense of a value that the schema refuses.
func (p *plan) advise(s *slot, value api.Value) string {
	text := value.Text()
	_, _, isNumber := api.ParseDecimal(text)
	comma, point := withDecimalComma.MatchString(text), withDecimalPoint.MatchString(text)
	switch {
	case value == api.CompositeValue():
		return fmt.Sprintf(": name the value inside it, as --rename %s.MEMBER=%[1]s", s.name)
	case marksMissing(text) || text == "-" || strings.EqualFold(text, "null"):
		return ": if it stands for a missing value, give --null-values " + argument(text)
	case isNumber && s.kind == schema.Int && strings.Contains(text, "."):
		return ": for money with a decimal point, the schema has the type decimal"
	case isNumber || !s.kind.IsNumber() || value.Kind() != api.KindString:
	case !comma && !point && looksLikeBase64(text):
		return ": this looks like base64, in which Kafka Connect writes decimals; set the connector's decimal.handling.mode to string, " +
			"or its converter's decimal.format to NUMERIC"
	case !comma && !point:
		return ": a number is digits with a sign in front, and no unit or brackets"
	case p.DecimalComma || p.DecimalPoint:
	case comma && point:
		return ": say how the file writes numbers, with --decimal-comma (1.234,50) or --decimal-point (1,234.50)"
	case comma:
		return ": if the file has a decimal comma, give --decimal-comma"
	default:
		return ": if the file separates thousands, give --decimal-point"
	}
	return ""
}

// looksLikeBase64 is true of most short numbers in that encoding, and false of an amount with a unit, such as 10USD.
func looksLikeBase64(text string) bool {
	_, err := base64.StdEncoding.Strict().DecodeString(text)
	return err == nil && (strings.HasSuffix(text, "=") || (!strings.ContainsAny(text[:min(1, len(text))], "0123456789") && text != strings.ToUpper(text)))
}
