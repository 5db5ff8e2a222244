package api

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Day is the unit that durations write as "d": always 24 hours.
const Day = 24 * time.Hour

// ParseDuration reads a positive, whole number of milliseconds, written as 500ms, 30s, 1h30m or 30d.
func ParseDuration(text string) (time.Duration, error) {
	d, ok := parseDays(text)
	switch {
	case !ok:
		return 0, fmt.Errorf("%s is not a duration of under 290 years in ms, s, m, h or d, such as 30s, 1h30m or 365d", Quote(text))
	case d <= 0:
		return 0, fmt.Errorf("%s must be longer than zero", Quote(text))
	case d%time.Millisecond != 0:
		return 0, fmt.Errorf("%s is not a whole number of milliseconds", Quote(text))
	}
	return d, nil
}

// parseDays is time.ParseDuration with a leading count of days.
func parseDays(text string) (time.Duration, bool) {
	days, rest, found := strings.Cut(text, "d")
	if !found {
		d, err := time.ParseDuration(text)
		return d, err == nil
	}
	if strings.Trim(days, "0123456789.") != "" || strings.ContainsAny(rest, "+-") {
		return 0, false
	}
	asHours, err := time.ParseDuration(days + "h")
	if err != nil || asHours > math.MaxInt64/24 {
		return 0, false
	}
	if rest == "" {
		return asHours * 24, true
	}
	more, err := time.ParseDuration(rest)
	return asHours*24 + more, err == nil && more <= math.MaxInt64-asHours*24
}

// FormatDuration writes d as ParseDuration reads it, in the largest units: 90 minutes is "1h30m". One day is "24h".
func FormatDuration(d time.Duration) string {
	if d < time.Millisecond {
		return d.String()
	}
	var text []byte
	for _, unit := range []struct {
		name string
		size time.Duration
	}{{"d", Day}, {"h", time.Hour}, {"m", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}} {
		if d >= unit.size && (unit.size != Day || d >= 2*Day) {
			text = append(strconv.AppendInt(text, int64(d/unit.size), 10), unit.name...)
			d %= unit.size
		}
	}
	return string(text)
}

// The range of event times, in Unix milliseconds: March 1973 to the year 5138. The present in Unix seconds falls
// below it, and in microseconds above it, so that a wrong unit is named and not taken for a date.
const (
	MinTimeMillis = 100_000_000_000
	MaxTimeMillis = 100_000_000_000_000
)

// ParseTime reads RFC 3339 with an offset (also +0100 or +01), or a number of Unix milliseconds. The result is in
// UTC, rounded down to the millisecond. An error names the likely cause.
func ParseTime(text string) (time.Time, error) {
	ms, err := parseMillis(text)
	if err == nil {
		err = checkMillis(ms)
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("%s %w", Quote(text), err)
	}
	return time.UnixMilli(ms).UTC(), nil
}

// CheckTime refuses a time that can't be meant: the zero time, or one made from a number in the wrong unit.
func CheckTime(t time.Time) error {
	if t.IsZero() {
		return errors.New("is missing")
	}
	// Far from the present, UnixMilli would wrap around.
	seconds := min(max(t.Unix(), -1), math.MaxInt64/1000-1)
	if err := checkMillis(seconds*1000 + int64(t.Nanosecond()/1e6)); err != nil {
		return fmt.Errorf("%s %w", t.UTC().Format(time.RFC3339), err)
	}
	return nil
}

func parseMillis(text string) (int64, error) {
	if len(text) < len(time.DateOnly) || text[4] != '-' {
		if ms, _, ok := ParseDecimal(text); ok {
			return ms, nil
		}
		return 0, errTimeSyntax
	}
	if len(text) > 10 && (text[10] != 'T' || text[len(text)-1] == 'z') {
		// RFC 3339 allows lower case, and a space between the date and the time.
		text = strings.ToUpper(strings.Replace(text, " ", "T", 1))
	}
	t, err := time.Parse(time.RFC3339, text)
	if err == nil {
		return t.UnixMilli(), nil
	}
	if IsNoSuchDay(err) {
		return 0, ErrNoSuchDay
	}
	// ISO 8601 also has offsets without a colon, or without minutes.
	for _, layout := range []string{"2006-01-02T15:04:05-0700", "2006-01-02T15:04:05-07"} {
		if t, err := time.Parse(layout, text); err == nil {
			return t.UnixMilli(), nil
		} else if IsNoSuchDay(err) {
			return 0, ErrNoSuchDay
		}
	}
	for _, local := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if _, err := time.Parse(local, text); err == nil {
			return 0, errors.New("has no time zone offset: write RFC 3339 with Z or an offset, as in 2027-01-05T10:00:00Z")
		}
	}
	return 0, errTimeSyntax
}

// ErrNoSuchDay is the cause for a date such as 30 February.
var ErrNoSuchDay = errors.New("names a day that doesn't exist")

// IsNoSuchDay reports whether time.Parse failed for that cause.
func IsNoSuchDay(err error) bool {
	parseErr, ok := errors.AsType[*time.ParseError](err)
	return ok && (strings.HasSuffix(parseErr.Message, "day out of range") || strings.HasSuffix(parseErr.Message, "month out of range"))
}

var errTimeSyntax = errors.New("is neither RFC 3339 with an offset, as in 2027-01-05T10:00:00Z, nor Unix milliseconds")

func checkMillis(ms int64) error {
	// Between these and the range, a time is more likely meant as it is, such as a date of birth, or the year 9999 for "never".
	const likelySeconds, likelyMicros = MinTimeMillis / 10, MaxTimeMillis * 10
	switch {
	case ms <= 0:
		return errors.New("is zero or negative in Unix milliseconds: the time was probably never set")
	case ms < likelySeconds:
		return errors.New("is before 1973: it looks like Unix seconds, but times are Unix milliseconds")
	case ms < MinTimeMillis:
		return errors.New("is before March 1973, when the range of times begins")
	case ms >= MaxTimeMillis*1000:
		return errors.New("is too far ahead: it looks like Unix nanoseconds, but times are Unix milliseconds")
	case ms >= likelyMicros:
		return errors.New("is too far ahead: it looks like Unix microseconds, but times are Unix milliseconds")
	case ms >= MaxTimeMillis:
		return errors.New("is after the year 5138, when the range of times ends")
	}
	return nil
}
