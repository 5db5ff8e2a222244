package ingest

import (
	"fmt"
	"math"

	"github.com/latelydb/lately/internal/wire/api"
)

// A stream has no end at which a survey could judge it, and its producer may rename a field at any time. So a Decoder
// counts the events that have an ignored member in place of a field. A rare field is missing from most events anyway, so
// the count that convinces grows with the field's rarity, and one event that has both clears the member.
const (
	// expectedArrivals is how many of those events would have had the field, at its earlier rate.
	expectedArrivals = 30
	// maxStandIns is enough however rare the field is.
	maxStandIns = 10_000
)

// arrivals is what a Decoder has seen of one field.
type arrivals struct {
	count int
	gap   int // events since the last
}

// standIn is the evidence that an ignored member is a certain field.
type standIn struct {
	cleared       bool
	count, enough int
	since         int64 // the earliest time among the events that are counted and not yet reported
}

// ignoredMember is a value of the current record that feeds nothing.
type ignoredMember struct {
	node  *jsonNode
	value api.Value
}

// Renamed says that a field seems to come under another name, so that answers from it are short.
type Renamed struct {
	Field, Column string
	Since         int64 // the earliest time among the events that have lacked it, and that no earlier Renamed covered
}

func (r Renamed) String() string {
	return fmt.Sprintf("events lack %s and have %s. If that is the field, give --rename %s; if not, --ignore %s",
		r.Field, api.Quote(r.Column), argument(r.Column+"="+r.Field), argument(r.Column))
}

// WatchForRenames follows a Decode that gave a valid event, of this time. It lists the fields that the event seems to have lost.
func (d *Decoder) WatchForRenames(time int64) (renamed []Renamed) {
	d.events++
	for i := range d.arrivals {
		s, seen := &d.json.slots[i], &d.arrivals[i]
		if !s.mustArrive() {
			continue
		}
		hasField := !d.values[s.field.ID].IsAbsent()
		if seen.gap++; hasField {
			seen.count, seen.gap = seen.count+1, 0
		}
		for _, member := range d.json.ignored {
			node := member.node
			if node.standIns == nil {
				node.standIns = make([]standIn, len(d.arrivals))
			}
			evidence := &node.standIns[i]
			evidence.cleared = evidence.cleared || hasField
			if !evidence.cleared && d.standsIn(i, member, time) {
				renamed = append(renamed, Renamed{s.name, node.name, evidence.since})
				evidence.since = math.MaxInt64
			}
		}
	}
	return renamed
}

// standsIn weighs a member of an event that lacks a field, and reports whether there have been enough like it. A number
// under an unrelated name is evidence only of a field that was arriving, and has stopped.
func (d *Decoder) standsIn(slot int, member ignoredMember, time int64) bool {
	s, seen, evidence := &d.json.slots[slot], d.arrivals[slot], &member.node.standIns[slot]
	hasSimilarName := member.node.resembles[slot]
	if !hasSimilarName && (seen.count == 0 || !s.kind.IsNumber() || d.json.fit(s.field, member.value) != fittingValue) {
		return false
	}
	if d.json.need(s.field.ID, d.values) == notNeeded {
		return false
	}
	if evidence.count == 0 {
		evidence.enough, evidence.since = maxStandIns, time
		if seen.count > 0 {
			const caution = 100 // keeps a few first events from making a field look common
			evidence.enough = min(expectedArrivals*(d.events+caution)/seen.count, maxStandIns)
		}
	}
	evidence.count, evidence.since = evidence.count+1, min(evidence.since, time)
	return evidence.count >= evidence.enough && (hasSimilarName || seen.gap >= evidence.enough)
}
