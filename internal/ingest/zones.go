package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/zoneinfo"
)

// cutZone splits off what follows a time of day: an offset such as Z, +01 or GMT+0100, or a name such as PST or
// Europe/Paris.
func cutZone(text string) (clock, zone string) {
	// Java, JavaScript and Go add a name after the offset.
	if open := strings.IndexAny(text, "[("); open > 0 && strings.ContainsAny(text[len(text)-1:], "])") {
		clock, zone = cutZone(strings.TrimSpace(text[:open]))
		if zone != "" {
			return clock, zone
		}
	}
	if space := strings.LastIndexByte(text, ' '); space > 0 {
		clock, zone = text[:space], text[space+1:]
		isName := len(zone) > 2 && unicode.IsLetter(rune(zone[0])) && (strings.Contains(zone, "/") || !strings.ContainsAny(zone, "0123456789"))
		if before, offset := cutOffset(clock); isName && offset != "" {
			return before, offset
		} else if isName {
			return clock, zone
		}
	}
	return cutOffset(text)
}

func cutOffset(text string) (clock, offset string) {
	if clock, isUTC := strings.CutSuffix(text, "Z"); isUTC {
		return strings.TrimSpace(clock), "Z"
	}
	// The last hyphen of a date is no sign.
	sign := strings.LastIndexAny(text, "+-")
	if sign < 0 || !strings.ContainsAny(text[:sign], ":T") {
		return text, ""
	}
	if _, ok := parseOffset(text[sign:]); !ok {
		return text, ""
	}
	return strings.TrimSpace(strings.TrimSuffix(strings.TrimSuffix(text[:sign], "GMT"), "UTC")), text[sign:]
}

// parseOffset reads +1, +01, +0100 or +01:00.
func parseOffset(text string) (offset time.Duration, ok bool) {
	hoursText, minutesText, hasColon := strings.Cut(text[1:], ":")
	if !hasColon && len(hoursText) == len("0100") {
		hoursText, minutesText = hoursText[:2], hoursText[2:]
	} else if !hasColon {
		minutesText = "00"
	}
	hours, hoursErr := strconv.ParseUint(hoursText, 10, 8)
	minutes, minutesErr := strconv.ParseUint(minutesText, 10, 8)
	offset = time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute
	if text[0] == '-' {
		offset = -offset
	}
	validHours := hoursErr == nil && len(hoursText) <= 2 && hours < 24
	validMinutes := minutesErr == nil && len(minutesText) == 2 && minutes < 60
	return offset, validHours && validMinutes
}

// place returns the Unix milliseconds at which a clock in the zone showed wall. The zone is as cutZone gives it.
func (p *timeParser) place(wall time.Time, zone string) (int64, error) {
	switch {
	case zone == "Z" || zone == "UTC" || zone == "GMT":
		return wall.UnixMilli(), nil
	case strings.HasPrefix(zone, "+") || strings.HasPrefix(zone, "-"):
		offset, _ := parseOffset(zone)
		return wall.Add(-offset).UnixMilli(), nil
	case strings.Contains(zone, "/"):
		location, err := p.loadZone(zone)
		if err != nil {
			return 0, err
		}
		return inZone(wall, location, "")
	case p.zone != nil:
		p.effects.timeZone.mark()
		return inZone(wall, p.zone, zone)
	case zone != "":
		return 0, errors.New("has an abbreviation, which several zones may share: say which zone the file is in, as --time-zone America/Los_Angeles")
	}
	return 0, errors.New("has no time zone offset: say which zone the file is in, as --time-zone UTC")
}

func (p *timeParser) loadZone(name string) (*time.Location, error) {
	if location := p.zones[name]; location != nil {
		return location, nil
	}
	location, err := zoneinfo.Load(name)
	if err != nil {
		return nil, errors.New("has an unknown time zone")
	}
	if p.zones == nil {
		p.zones = map[string]*time.Location{}
	}
	p.zones[strings.Clone(name)] = location
	return location, nil
}

// inZone finds the one instant at which clocks in zone showed wall, under the abbreviation if there is one.
func inZone(wall time.Time, zone *time.Location, abbreviation string) (int64, error) {
	found := make([]int64, 0, 2)
	for _, nearby := range [...]time.Duration{-api.Day, api.Day} {
		_, offset := wall.Add(nearby).In(zone).Zone()
		at := wall.Add(-time.Duration(offset) * time.Second)
		name, actual := at.In(zone).Zone()
		if actual == offset && (abbreviation == "" || abbreviation == name) && !slices.Contains(found, at.UnixMilli()) {
			found = append(found, at.UnixMilli())
		}
	}
	switch {
	case len(found) == 1:
		return found[0], nil
	case abbreviation != "":
		return 0, fmt.Errorf("has an abbreviation that %s did not use then: check --time-zone", zone)
	}
	return 0, fmt.Errorf("came %d times in %s, where the clocks changed: write it with an offset", len(found), zone)
}
