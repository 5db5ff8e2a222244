package schema

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/zoneinfo"
)

// zone returns a time zone by the rules that the schema carries. While a file is parsed, it first adds those to the schema.
func (s *Schema) zone(name string) (*time.Location, error) {
	if s.Zones[name] == nil && s.findZone != nil {
		if rules, err := s.findZone(name); err == nil {
			if s.Zones == nil {
				s.Zones = map[string][]byte{}
			}
			s.Zones[name] = rules
		}
	}
	if s.Zones[name] == nil {
		return nil, fmt.Errorf("%s is not a time zone; use an IANA name, such as America/New_York or UTC", api.Quote(name))
	}
	return time.LoadLocationFromTZData(name, s.Zones[name])
}

// evolveZones takes the wanted rules, which are newer if a later release has parsed the file.
func (e *evolution) evolveZones() {
	e.next.Zones = e.wanted.Zones
	for _, name := range slices.Sorted(maps.Keys(e.wanted.Zones)) {
		if was := e.old.Zones[name]; was != nil && !haveSameOffsets(was, e.wanted.Zones[name]) {
			e.note(Change{Action: Alter, What: zoneChange + name, Detail: "this release's rules"})
		}
	}
}

// OutdatedZones lists the zones for which the schema carries other rules than this release has.
func (s *Schema) OutdatedZones() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(s.Zones)) {
		if rules, err := zoneinfo.Rules(name); err == nil && !haveSameOffsets(s.Zones[name], rules) {
			names = append(names, name)
		}
	}
	return names
}

// haveSameOffsets compares two files of rules from 1970 to 2100. Their bytes also depend on the program that compiled them.
func haveSameOffsets(rulesA, rulesB []byte) bool {
	if bytes.Equal(rulesA, rulesB) {
		return true
	}
	a, errA := time.LoadLocationFromTZData("", rulesA)
	b, errB := time.LoadLocationFromTZData("", rulesB)
	return errA == nil && errB == nil && agreesAtTransitions(a, b) && agreesAtTransitions(b, a)
}

// agreesAtTransitions reports whether other has the offset of zone whenever that changes.
func agreesAtTransitions(zone, other *time.Location) bool {
	for at := time.Unix(0, 0).In(zone); !at.IsZero() && at.Year() < 2100; {
		_, offset := at.Zone()
		if _, otherOffset := at.In(other).Zone(); offset != otherOffset {
			return false
		}
		_, next := at.ZoneBounds()
		if !next.IsZero() && !next.After(at) { // past a file's last transition, ZoneBounds ends a leap year a day early
			next = at.Add(api.Day)
		}
		at = next
	}
	return true
}

// zoneChange begins the What of a change to a zone's rules, which comes of the program and not of the file.
const zoneChange = "time zone "
