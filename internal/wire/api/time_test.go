package api_test

import (
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestDurations(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"500ms": 500 * time.Millisecond, "30s": 30 * time.Second, "1h30m": 90 * time.Minute, "24h": api.Day,
		"30d": 30 * api.Day, "2d12h1ms": 60*time.Hour + time.Millisecond, "36500d": 36500 * api.Day,
	} {
		if got, err := api.ParseDuration(text); err != nil || got != want {
			t.Errorf("ParseDuration(%q) = %v, %v", text, got, err)
		}
		if got := api.FormatDuration(want); got != text {
			t.Errorf("FormatDuration(%v) = %q, want %q", want, got, text)
		}
	}
	for _, text := range []string{"", "0", "0s", "-1s", "60", "100y", "1d-1h", "1h1d", "d", "1500us", "200000d", "106751d24h"} {
		if got, err := api.ParseDuration(text); err == nil {
			t.Errorf("ParseDuration(%q) = %v, want an error", text, got)
		}
	}
}

func TestParseTime(t *testing.T) {
	want := time.Date(2027, 1, 5, 10, 0, 0, 250e6, time.UTC)
	for _, text := range []string{
		"2027-01-05T10:00:00.250Z", "2027-01-05T10:00:00.250999999Z", "2027-01-05T15:30:00.25+05:30",
		"2027-01-05t10:00:00.25z", "2027-01-05 10:00:00.250+00:00", "1799143200250", "1799143200250.9", "1.79914320025e12",
		"2027-01-05T10:00:00.250+0000", "2027-01-05T15:30:00.25+0530", "2027-01-05 02:00:00.25-08",
	} {
		if got, err := api.ParseTime(text); err != nil || !got.Equal(want) || got.Location() != time.UTC {
			t.Errorf("ParseTime(%q) = %v, %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"1799143200": "Unix seconds", "1799143200.25": "Unix seconds", "1799143200250000": "microseconds",
		"1799143200250000000": "nanoseconds", "0": "never set", "-1": "never set", "0001-01-01T00:00:00Z": "never set",
		"2027-01-05T10:00:00": "offset", "2027-01-05 10:00:00.250": "offset", "2027-01-05": "offset", "yesterday": "neither",
		"1971-01-01T00:00:00Z": "range of times", "9999-12-31T23:59:59Z": "range of times",
		"2026-02-29T10:00:00Z": "doesn't exist", "2026-04-31T10:00:00+0100": "doesn't exist",
	} {
		if _, err := api.ParseTime(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("ParseTime(%q): got %v, want %q", text, err, cause)
		}
	}
}

func TestCheckTime(t *testing.T) {
	if err := api.CheckTime(time.UnixMilli(1799143200250)); err != nil {
		t.Error(err)
	}
	// The last one's milliseconds wrap around to the present.
	for _, bad := range []time.Time{{}, time.UnixMilli(1799143200), time.Unix(1799143200250, 0), time.Unix(math.MaxUint64/1000+1799143200, 0)} {
		if api.CheckTime(bad) == nil {
			t.Errorf("CheckTime accepts %v", bad)
		}
	}
}

// FuzzParseDecimal compares with exact arithmetic.
func FuzzParseDecimal(f *testing.F) {
	for _, text := range []string{
		"12", "-12.0", "1.2e1", "120e-1", "12.5", ".5", "5.", "0e999", "1e19", "9007199254740993.0", "1_0", "--1", "e1",
		"9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		whole, exact, ok := api.ParseDecimal(text)
		if _, exponent, _ := strings.Cut(strings.ToLower(text), "e"); len(exponent) > 4 {
			return
		}
		want, isNumber := new(big.Rat).SetString(text)
		if !isNumber || strings.Trim(text, "0123456789+-.eE") != "" || strings.ContainsAny(text, "/_xXpPbBoO") {
			if ok {
				t.Fatalf("%q is taken as %d", text, whole)
			}
			return
		}
		truncated := new(big.Int).Quo(want.Num(), want.Denom())
		if ok != truncated.IsInt64() || (ok && (whole != truncated.Int64() || exact != want.IsInt())) {
			t.Fatalf("%q gives %d, exact %v, ok %v", text, whole, exact, ok)
		}
	})
}

// FuzzTimeText checks that whatever is read can be written and read back.
func FuzzTimeText(f *testing.F) {
	f.Add("1d12h")
	f.Add("2027-01-05T15:30:00.25+05:30")
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := api.ParseDuration(text); err == nil {
			if again, err := api.ParseDuration(api.FormatDuration(d)); err != nil || again != d {
				t.Fatalf("%q: %v became %v, %v", text, d, again, err)
			}
		}
		if at, err := api.ParseTime(text); err == nil {
			if again, err := api.ParseTime(at.Format(time.RFC3339Nano)); err != nil || !again.Equal(at) || api.CheckTime(at) != nil {
				t.Fatalf("%q: %v became %v, %v", text, at, again, err)
			}
		}
	})
}
