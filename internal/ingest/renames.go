package ingest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// A stream has no end at which a survey could judge it, and its producer may rename a field at any time. So a Decoder
// counts the events that have an ignored member in place of a field. A rare field is missing from most events anyway, so
// the count that convinces grows with the field's rarity. An event that has both starts the count again, but doesn't
// clear the member for good, since a producer often writes both names for a while.
const (
	// expectedArrivals is how many of those events would have had the field, at its earlier rate.
	expectedArrivals = 30
	// maxStandIns is enough however rare the field is.
	maxStandIns = 10_000
)

// standIn is the evidence that an ignored member is a certain field.
type standIn struct {
	events, both  int   // that have had the member, and the field too
	count, enough int   // of the events without the field, since the last with both
	since         int64 // the earliest time among those of them that are not yet reported, or 0
	first         int64 // the earliest time among all the events without the field, or 0
}

// Renamed says that a field seems to come under another name, so that answers from it are short.
type Renamed struct {
	Field, Column string
	// Since is the earliest time among the events that have lacked it since one had both, and that no earlier Renamed covered.
	Since int64
	// First is the earliest time of any event that had only the column. Producers may have changed over one by one, or the field may be optional.
	First int64
}

func (r Renamed) String() string {
	return fmt.Sprintf("events lack %s and have %s. If that is the field, give --rename %s, and repair from %s, when the first lacked it; if not, --ignore %s",
		r.Field, api.Quote(r.Column), argument(r.Column+"="+r.Field), time.UnixMilli(r.First).UTC().Format(time.RFC3339), argument(r.Column))
}

// WatchForRenames follows a Decode that gave a valid event, of this time. It lists the fields that the event seems to have lost.
func (d *Decoder) WatchForRenames(at int64) (renamed []Renamed) {
	d.events++
	for i := range d.arrivals {
		s := &d.json.slots[i]
		if !s.mustArrive() {
			continue
		}
		hasField := !d.values[s.field.ID].IsAbsent()
		if hasField {
			d.arrivals[i]++
		}
		for _, node := range d.json.ignored {
			if node.standIns == nil {
				node.standIns = make([]standIn, len(d.arrivals))
			}
			evidence := &node.standIns[i]
			evidence.events++
			if hasField {
				evidence.both++
				evidence.count, evidence.since = 0, 0
			} else if d.standsIn(i, node, at) {
				renamed = append(renamed, Renamed{s.name, node.name, evidence.since, evidence.first})
				evidence.since = 0
			}
		}
	}
	return renamed
}

// standsIn weighs a member of an event that lacks a field, and reports whether there have been enough like it. Only a
// similar name is evidence, since events of another kind, with numbers of their own, come in runs.
func (d *Decoder) standsIn(slot int, member *jsonNode, at int64) bool {
	s, evidence := &d.json.slots[slot], &member.standIns[slot]
	if !member.resembles[slot] || d.json.need(s.field.ID, d.values) == notNeeded {
		return false
	}
	if evidence.count == 0 {
		events, arrivals := d.events, d.arrivals[slot]
		if evidence.both > 0 { // the field may be rarer beside this member than elsewhere
			events, arrivals = evidence.events, evidence.both
		}
		evidence.enough = maxStandIns
		if arrivals > 0 {
			const caution = 100 // keeps a few first events from making a field look common
			evidence.enough = min(expectedArrivals*(events+caution)/arrivals, maxStandIns)
		}
	}
	evidence.count, evidence.since = evidence.count+1, min(cmp.Or(evidence.since, at), at)
	evidence.first = min(cmp.Or(evidence.first, at), at)
	return evidence.count >= evidence.enough
}
