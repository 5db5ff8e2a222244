package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ncruces/go-strftime"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/zoneinfo"
)

// timeRules say how times are written.
type timeRules struct {
	format  string    // as the user gave it
	field   string    // the one that they read; empty for the event's time
	unit    *timeUnit // of numbers, if the format names one
	isLocal bool      // numbers count the time on a clock in the zone, and not in UTC
	layouts []layout  // to try on text
	effects *effects
	zone    *time.Location // of times without an offset
}

type timeUnit struct {
	name     string
	exponent int // of ten, to milliseconds
}

var timeUnits = []timeUnit{{"seconds", 3}, {"milliseconds", 0}, {"microseconds", -3}, {"nanoseconds", -6}}

// layout is a format, and its translation for package time.
type layout struct{ format, reference string }

var (
	clockFormats = []string{"%H:%M:%S", "%H:%M", "%I:%M:%S %p", "%I:%M %p", "%I:%M:%S %P", "%I:%M %P"}

	// certainLayouts can be read in only one way, and so need no flag.
	certainLayouts = sync.OnceValue(func() []layout {
		return withClocks([]string{
			"%Y-%m-%d ", "%Y-%m-%dT", "%Y/%m/%d ", "%Y.%m.%d ",
			"%d %b %Y ", "%d %B %Y ", "%d-%b-%Y ", "%d/%b/%Y:", "%a, %d %b %Y ", "%b %d, %Y ", "%b %d, %Y, ", "%B %d, %Y ", "%B %d, %Y, ", "%a %b %d %Y ",
		}, "%Y%m%dT%H%M%S")
	})
	// doubtfulLayouts are only suggested. A date alone is one, since its time of day may be in another column.
	doubtfulLayouts = sync.OnceValue(func() []layout {
		var dates, datesAndSpace []string
		for _, date := range []string{"%m/%d/%Y", "%d/%m/%Y", "%m/%d/%y", "%d/%m/%y", "%m-%d-%Y", "%d-%m-%Y", "%d.%m.%Y", "%d.%m.%y", "%d-%b-%y"} {
			dates, datesAndSpace = append(dates, date), append(datesAndSpace, date+" ", date+", ")
		}
		return withClocks(datesAndSpace, append(dates, "%Y-%m-%d", "%Y/%m/%d")...)
	})
	// digitLayouts could be mistaken for a count of milliseconds.
	digitLayouts = []layout{{"%Y%m%d", "20060102"}, {"%Y%m%d%H%M", "200601021504"}, {"%Y%m%d%H%M%S", "20060102150405"}}
)

func withClocks(dates []string, formats ...string) (layouts []layout) {
	for _, date := range dates {
		for _, clock := range clockFormats {
			formats = append(formats, date+clock)
		}
	}
	for _, format := range formats {
		translated, err := translate(format)
		if err != nil {
			panic(err)
		}
		layouts = append(layouts, translated...)
	}
	return layouts
}

var (
	// Package time takes a fraction after any seconds.
	withoutFractions = strings.NewReplacer("%S.%f", "%S", "%S,%f", "%S", "%S.%L", "%S", "%S,%L", "%S", "%S.%N", "%S", "%T.%f", "%T")
	withoutPadding   = strings.NewReplacer("%m", "%-m", "%d", "%-d", "%I", "%-I")
)

// translate turns a strptime format into layouts. A zone at the end is left out, since any time may have one there.
func translate(format string) (layouts []layout, err error) {
	clock := withoutFractions.Replace(format)
	for _, zone := range []string{"%z", "%:z", "%Z", "Z", " "} {
		clock = strings.TrimSuffix(clock, zone)
	}
	if strings.Contains(clock, "%Z") {
		return nil, errors.New("%Z can stand only at the end")
	}
	for _, variant := range slices.Compact([]string{clock, withoutPadding.Replace(clock)}) {
		reference, err := strftime.Layout(variant)
		if err != nil {
			return nil, err
		}
		layouts = append(layouts, layout{format, reference})
	}
	return layouts, nil
}

func newTimeRules(field, format, zone string, e *effects) (*timeRules, error) {
	r := &timeRules{field: field, format: format, layouts: certainLayouts(), effects: e}
	var err error
	if zone != "" {
		r.zone, err = zoneinfo.Load(zone)
		if err != nil {
			return nil, fmt.Errorf("--time-zone: %w", err)
		}
	}
	unitName, isLocal := strings.CutPrefix(format, "local-")
	switch unit := slices.IndexFunc(timeUnits, func(u timeUnit) bool { return u.name == unitName }); {
	case unit >= 0 && isLocal && zone == "":
		return nil, fmt.Errorf("%s needs the clock's zone, as --time-zone Asia/Tokyo", r.flag(format))
	case unit >= 0:
		r.unit, r.isLocal = &timeUnits[unit], isLocal
	case strings.Contains(format, "%"):
		r.layouts, err = translate(format)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", r.flagName(), err)
		}
		// A format that loses part of a date would put every event into one month or year.
		sample := time.Date(2027, 11, 28, 0, 0, 0, 0, time.UTC)
		if back, err := time.Parse(r.layouts[0].reference, sample.Format(r.layouts[0].reference)); err != nil || !back.Equal(sample) {
			return nil, fmt.Errorf("%s: %s must have a year (%%Y), a month (%%m) and a day (%%d), and AM or PM (%%p) beside a 12-hour clock (%%I)", r.flagName(), api.Quote(format))
		}
	case format != "":
		return nil, fmt.Errorf("%s: %s is not seconds, milliseconds, microseconds, nanoseconds, or a format such as '%%d/%%m/%%Y %%H:%%M:%%S'", r.flagName(), api.Quote(format))
	}
	return r, nil
}

func (r *timeRules) flagName() string {
	if r.field != "" {
		return "--time-fields"
	}
	return "--time-format"
}

// flag returns the flag that gives these times a format, and leaves all others as they are.
func (r *timeRules) flag(format string) string {
	if r.field != "" {
		if format = r.field + "=" + format; strings.Contains(format, ",") { // the flag takes a list, as a line of CSV
			format = `"` + format + `"`
		}
	}
	return r.flagName() + " " + argument(format)
}

func (r *timeRules) hasPattern() bool { return r.format != "" && r.unit == nil }
