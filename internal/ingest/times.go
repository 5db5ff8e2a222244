package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// timeParser reads times on one goroutine.
type timeParser struct {
	*timeRules
	lastLayout int // the next time is probably written alike
	zones      map[string]*time.Location
}

// parse returns a time in Unix milliseconds. If the time is a local one, written is what its clock showed;
// otherwise it equals at.
func (p *timeParser) parse(in *input) (at, written int64, err error) {
	at, written, err = p.parseAnyYear(in)
	if err == nil && (at < api.MinTimeMillis || at >= api.MaxTimeMillis) {
		if err = api.CheckTime(time.UnixMilli(at)); p.field != "" {
			err = fmt.Errorf("%w: if it stands for no time, give --null-values %s", err, argument(in.text()))
		}
	}
	if err == nil {
		p.effects.anyTime.mark()
	}
	return at, written, err
}

func (p *timeParser) parseAnyYear(in *input) (at, written int64, err error) {
	if looksLikeRFC3339(in.Text()) {
		if t, err := time.Parse(time.RFC3339, in.Text()); err == nil {
			return t.UnixMilli(), t.UnixMilli(), nil
		}
	}
	switch {
	case in.IsAbsent():
		return 0, 0, errMissing
	case in.origin == utcTimestamp && p.isLocal: // as Impala and Hive write 96-bit timestamps
		p.effects.timeFormat.mark()
		return p.placeLocal(in.Int())
	case in.origin == localTimestamp:
		return p.placeLocal(in.Int())
	case in.origin == utcTimestamp, in.Kind() == api.KindInt && p.format == "" && isRecent(in.Int()):
		p.effects.unixTime.mark()
		return in.Int(), in.Int(), nil
	}
	text := trimPadding(unguard(in.String()))
	if looksLikeRFC3339(text) {
		if t, err := api.ParseTime(text); err == nil {
			return t.UnixMilli(), t.UnixMilli(), nil
		}
	}
	if looksRounded(text) && in.origin != typed {
		return 0, 0, fmt.Errorf("%s looks like a long number that a spreadsheet has rounded: export it again, with that column as text", api.Quote(text))
	}
	if n, _, isNumber := api.ParseDecimal(text); isNumber && !p.hasPattern() {
		p.effects.unixTime.mark()
		at, err = p.parseNumber(text, n)
		if err == nil && p.isLocal {
			return p.placeLocal(at)
		}
		return at, at, err
	}
	at, written, err = p.parseText(text)
	if err != nil {
		err = fmt.Errorf("%s %w", api.Quote(text), err)
	}
	return at, written, err
}

// placeLocal is parse for the milliseconds that a clock in the mapping's zone showed.
func (p *timeParser) placeLocal(clock int64) (at, written int64, err error) {
	at, err = p.place(time.UnixMilli(clock).UTC(), "")
	if err != nil {
		in := input{Value: api.IntValue(clock), origin: localTimestamp}
		err = fmt.Errorf("%s %w", api.Quote(in.text()), err)
	}
	return at, clock, err
}

func looksLikeRFC3339(text string) bool {
	n := len(text)
	return n >= len("2006-01-02T15:04:05Z") && text[4] == '-' && (text[n-1] == 'Z' || text[n-1] == 'z' || text[n-6] == '+' || text[n-6] == '-')
}

// isRecent reports whether a number has the 13 digits of Unix milliseconds since 2001.
func isRecent(n int64) bool { return n >= 1e12 && n < 1e13 }

func (p *timeParser) parseNumber(text string, whole int64) (int64, error) {
	if p.unit != nil {
		p.effects.timeFormat.mark()
		if ms, ok := p.unit.toMillis(text); ok {
			return ms, nil
		}
	} else if isRecent(whole) {
		return whole, nil
	}
	for _, unit := range timeUnits {
		if ms, _ := unit.toMillis(text); isNever(ms) {
			return ms, nil
		}
	}
	if p.unit != nil {
		return 0, fmt.Errorf("%s is not a time since 1973 in Unix %s%s", api.Quote(text), p.unit.name, p.adviseOwnUnit(text))
	}
	for _, l := range digitLayouts {
		if t, err := time.Parse(l.reference, text); err == nil && t.Year() >= 1973 && t.Year() < 2100 {
			return 0, fmt.Errorf("%s looks like a date, and not Unix milliseconds: give %s", api.Quote(text), p.flag(l.format))
		}
	}
	for _, unit := range timeUnits {
		if ms, ok := unit.toMillis(text); ok && unit.exponent == 0 {
			return ms, nil
		} else if ok {
			return 0, fmt.Errorf("%s looks like Unix %s, and not milliseconds: give %s", api.Quote(text), unit.name, p.flag(unit.name))
		}
	}
	return 0, fmt.Errorf("%s is not a Unix time since 1973 in any unit: export the column as a date and time", api.Quote(text))
}

// isNever reports whether a time is around the last day of the year 9999, which databases write for "never". Its number would
// pass for a day of 1978 in the next unit.
func isNever(ms int64) bool {
	return time.UnixMilli(ms).Sub(time.Date(9999, 12, 31, 12, 0, 0, 0, time.UTC)).Abs() < 2*api.Day
}

// adviseOwnUnit follows the refusal of a field's number in the mapping's unit.
func (p *timeParser) adviseOwnUnit(text string) string {
	for _, unit := range timeUnits {
		if _, fits := unit.toMillis(text); fits && p.field != "" && p.isLocal {
			return ": if it counts " + unit.name + " on the local clock, give " + p.flag("local-"+unit.name)
		} else if fits && p.field != "" {
			return ": if it counts " + unit.name + ", give " + p.flag(unit.name)
		}
	}
	return ""
}

// toMillis moves the decimal point in the text, so that no digit is rounded.
func (u timeUnit) toMillis(number string) (int64, bool) {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(number), "e")
	exponent, _ := strconv.Atoi(cmp.Or(exponentText, "0")) // the number has been parsed before
	ms, _, ok := api.ParseDecimal(mantissa + "e" + strconv.Itoa(exponent+u.exponent))
	return ms, ok && ms >= api.MinTimeMillis && ms < api.MaxTimeMillis
}

func (p *timeParser) parseText(text string) (at, written int64, err error) {
	clock, zone := cutZone(text)
	t, ok := p.parseClock(clock)
	if !ok && zone != "" {
		// What looked like a zone may be the end of the format, such as a month's name.
		t, ok = p.parseClock(text)
		zone = ""
	}
	switch {
	case !ok:
		return 0, 0, p.explain(clock)
	case strings.Contains(p.layouts[p.lastLayout].reference, "-07"):
		return t.UnixMilli(), t.UnixMilli(), nil
	}
	at, err = p.place(t, zone)
	if zone != "" && err == nil {
		return at, at, nil
	}
	return at, t.UnixMilli(), err
}

func (p *timeParser) parseClock(text string) (time.Time, bool) {
	for i := range p.layouts {
		index := (p.lastLayout + i) % len(p.layouts)
		if t, err := time.ParseInLocation(p.layouts[index].reference, text, time.UTC); err == nil {
			p.lastLayout = index
			if p.hasPattern() {
				p.effects.timeFormat.mark()
			}
			return t, true
		}
	}
	return time.Time{}, false
}

// explain says why no layout fits a time.
func (p *timeParser) explain(clock string) error {
	if isTimeOfDay(clock) {
		return errors.New("has no date: name the columns that make the time, as --time-from DATE,TIME")
	}
	var fitting []string
	for _, l := range slices.Concat(doubtfulLayouts(), certainLayouts()) {
		if _, err := time.Parse(l.reference, clock); err == nil {
			fitting = append(fitting, p.flag(l.format))
		}
	}
	advice := strings.Join(slices.Compact(fitting), " or ")
	switch {
	case advice != "" && p.hasPattern():
		return fmt.Errorf("doesn't fit the format %s, but would fit %s", argument(p.format), advice)
	case advice != "" && !strings.Contains(clock, ":") && p.field != "":
		return fmt.Errorf("has no time of day: take midnight with %s", advice)
	case advice != "" && !strings.Contains(clock, ":"):
		return fmt.Errorf("has no time of day: add its column with --time-from DATE,TIME, or take midnight with %s", advice)
	case advice != "":
		return fmt.Errorf("doesn't say which number is the month: give %s", advice)
	}
	for _, l := range p.layouts {
		if _, err := time.Parse(l.reference, clock); api.IsNoSuchDay(err) {
			return api.ErrNoSuchDay
		}
	}
	if p.hasPattern() {
		return fmt.Errorf("doesn't fit the format %s", argument(p.format))
	}
	return errors.New("is not a date and time in a known form: write RFC 3339, or describe it, as " + p.flag("%d/%m/%Y %H:%M:%S"))
}

func isTimeOfDay(text string) bool {
	return len(text) >= len("1:00") && (text[1] == ':' || text[2] == ':')
}
