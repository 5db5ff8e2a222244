package ingest

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/wire/api"
)

// A stream has no end at which a survey could judge it, and its producer may rename a field at any time. So a Decoder
// counts the events that have an ignored member in place of a field. A rare field is missing from most events anyway, so
// the count that convinces grows with the field's rarity.
//
// Events with both come from a rename that writes both names for a while, and from an optional field beside another
// column. Each starts the count again, unless the member has proved to be a copy of the field. That takes few events if
// none has lacked the field yet. Otherwise the field may be optional, beside a column that only mostly agrees with it.
const (
	// expectedArrivals is how many of those events would have had the field, at its earlier rate.
	expectedArrivals = 30
	// maxStandIns is enough however rare the field is.
	maxStandIns = 10_000
	// longRun is how many times the count that convinces is enough in a row, whatever the member's values are.
	longRun = 10
	// enoughCopies is how many events with both prove a copy, if others among them have lacked the field.
	enoughCopies = 1000
	// maxKnownValues bounds how many of a member's values are remembered.
	maxKnownValues = 1024
)

// standIn is the evidence that an ignored member is a certain field.
type standIn struct {
	events, both int  // that have had the member, and the field too
	differs      bool // it has been no copy of the field
	agreed       bool // in enough events to be a copy, unless it differs
	recalledBoth bool // a recalled event had both
	// Of the events without the field since the count began: all, and those whose member could stand for a value of it.
	run, count int
	enough     int
	since      int64                 // the earliest time among the events without the field that are not yet reported, or 0
	values     map[uint64]knownValue // by hash
}

// knownValue is what has come with one value of a member.
type knownValue struct {
	hadField   bool
	bothBefore int // the events that had both, when this value first came
}

// Renamed says that a field seems to come under another name, so that answers from it are short.
type Renamed struct {
	Field, Column string
	// Since is the earliest time among the events that have had only the column, and that no earlier Renamed covered.
	Since int64
	// IsIDPart says that Field is a column of --id-from.
	IsIDPart bool
}

func (r Renamed) String() string {
	since := time.UnixMilli(r.Since).UTC().Format(time.RFC3339)
	if r.IsIDPart {
		return fmt.Sprintf("events lack %s, a part of their ID, so that some which differ in %s count as one. If that is the part, name it in --id-from; if not, give --ignore %s. "+
			"Then repair from %s. If the export has both names, give the repair both in --id-from",
			api.Quote(r.Field), api.Quote(r.Column), argument(r.Column), since)
	}
	return fmt.Sprintf("events lack %s and have %s. If that is the field, give --rename %s; if not, --ignore %s. Then repair from %s, when the first lacked it",
		r.Field, api.Quote(r.Column), argument(r.Column+"="+r.Field), argument(r.Column), since)
}

// renameWatch is what the Decoders of one stream have counted together.
type renameWatch struct {
	events   atomic.Int64
	arrivals []atomic.Int64 // how many events had each field slot

	mu       sync.Mutex
	standIns map[memberForSlot]*standIn
	// The same two counts, of recalled events.
	recalledEvents   int
	recalledArrivals []int
	partialIDs       partialIDs
}

type memberForSlot struct {
	member string
	slot   int
}

func newRenameWatch(fields int) *renameWatch {
	return &renameWatch{arrivals: make([]atomic.Int64, fields), recalledArrivals: make([]int, fields), standIns: map[memberForSlot]*standIn{}}
}

// isWatched reports whether a field may be lost by a rename. Beside --rename or --id-from, --absent says only that
// some records lack the column, so such a field counts as lost once it has come.
func (s *slot) isWatched() bool {
	return s.mustArrive() || s.isUsed && (len(s.columns) > 0 || s.isInID)
}

// WatchWith makes a new Decoder count toward renames together with another of the same schema and mapping, which may run on another goroutine.
func (d *Decoder) WatchWith(other *Decoder) { d.watch = other.watch }

// WatchForRenames follows a Decode that gave a valid event, of this time. It lists the fields that the event seems to have lost.
// Only a similar name is evidence, since events of another kind, with numbers of their own, come in runs.
func (d *Decoder) WatchForRenames(at int64) (renamed []Renamed) {
	w := d.watch
	w.events.Add(1)
	for i := range w.arrivals {
		s := &d.json.slots[i]
		if !s.isWatched() {
			continue
		}
		field := d.values[s.field.ID]
		if !field.IsAbsent() {
			w.arrivals[i].Add(1)
		}
		for _, node := range d.json.ignored {
			if !node.resembles[i] {
				continue
			}
			w.mu.Lock()
			evidence := w.evidenceOf(memberForSlot{node.name, i})
			evidence.events++
			switch {
			case !field.IsAbsent():
				evidence.noteBoth(node.value.String(), field.String())
			case d.json.need(s.field.ID, d.values) == notNeeded:
			case !s.expected && w.arrivals[i].Load() == 0 && w.recalledArrivals[i] == 0:
			case evidence.noteAlone(node.value.String(), at, w.enoughFor(evidence, i)):
				renamed = append(renamed, Renamed{Field: s.name, Column: node.name, Since: evidence.since})
				evidence.since = 0
			}
			w.mu.Unlock()
		}
	}
	return append(renamed, d.watchIDParts(at)...)
}

// HasStandIn follows a Decode that gave a valid event. It reports whether that lacks a field, and has an ignored member of a similar name.
func (d *Decoder) HasStandIn() bool {
	for _, node := range d.json.ignored {
		for i, similar := range node.resembles {
			if s := &d.json.slots[i]; similar && s.isWatched() && d.values[s.field.ID].IsAbsent() && d.json.need(s.field.ID, d.values) != notNeeded {
				return true
			}
		}
	}
	return false
}

// RecallForRenames follows a Decode of an event that was saved earlier. It learns only how common each field is, and which
// members have come beside it. Such events are not counted: they come in another order than at first, and may have been repaired.
func (d *Decoder) RecallForRenames() {
	w := d.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recalledEvents++
	for i := range w.arrivals {
		if s := &d.json.slots[i]; !s.isWatched() || d.values[s.field.ID].IsAbsent() {
			continue
		}
		w.recalledArrivals[i]++
		for _, node := range d.json.ignored {
			if node.resembles[i] {
				w.evidenceOf(memberForSlot{node.name, i}).recalledBoth = true
			}
		}
	}
}

// enoughFor returns the count that convinces, until a member comes beside the field. It needs the lock.
func (w *renameWatch) enoughFor(evidence *standIn, slot int) int {
	enough := enoughStandIns(int(w.events.Load()), int(w.arrivals[slot].Load()))
	if evidence.recalledBoth {
		return enough
	}
	return min(enough, enoughStandIns(w.recalledEvents, w.recalledArrivals[slot]))
}

// evidenceOf needs the lock. It starts again if the names are endless, as when a map's keys are data.
func (w *renameWatch) evidenceOf(key memberForSlot) *standIn {
	evidence := w.standIns[key]
	if evidence == nil {
		if len(w.standIns) >= maxNodes {
			clear(w.standIns)
		}
		evidence = new(standIn)
		w.standIns[key] = evidence
	}
	return evidence
}

// enoughStandIns returns the count that convinces, for a field that has come in so many of the events.
func enoughStandIns(events, arrivals int) int {
	const caution = 100 // keeps a few first events from making a field look common
	if arrivals == 0 {
		return maxStandIns
	}
	return min(expectedArrivals*(events+caution)/arrivals, maxStandIns)
}

func (e *standIn) noteBoth(member, field string) {
	e.both++
	e.enough = enoughStandIns(e.events, e.both) // the field may be rarer beside this member than elsewhere
	e.differs = e.differs || !isCopy(member, field)
	e.agreed = e.agreed || e.both >= enoughCopies || e.both >= expectedArrivals && e.since == 0
	if e.differs || !e.agreed {
		e.run, e.count = 0, 0
	}
	e.learn(member, true)
}

// noteAlone weighs an event that lacks the field, and reports whether there have been enough like it. enough holds for a
// member that has never come with the field.
func (e *standIn) noteAlone(member string, at int64, enough int) bool {
	if e.enough == 0 {
		e.enough = enough
	}
	e.run, e.since = e.run+1, min(cmp.Or(e.since, at), at)
	// A category that has never had a merchant, while others did, stands for none.
	known := e.learn(member, false)
	if standsForNone := !known.hadField && known.bothBefore < e.both; !e.differs || !standsForNone {
		e.count++
	}
	return e.count >= e.enough || e.run >= min(longRun*e.enough, maxStandIns)
}

// learn notes that a value of the member has come, with the field or without it.
func (e *standIn) learn(member string, withField bool) knownValue {
	key := xxh3.HashString(member)
	known, found := e.values[key]
	if !found {
		known.bothBefore = e.both
	}
	known.hadField = known.hadField || withField
	if e.values == nil {
		e.values = map[uint64]knownValue{}
	}
	if found || len(e.values) < maxKnownValues {
		e.values[key] = known
	}
	return known
}

// isCopy reports whether two values are equal, or the same number in units that differ by a power of ten, as cents do.
func isCopy(a, b string) bool {
	digits := func(text string) string {
		return strings.TrimLeft(strings.Trim(strings.Replace(text, ".", "", 1), "0"), "-0")
	}
	return digits(a) == digits(b)
}
