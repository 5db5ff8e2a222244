package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// An ID of several columns takes a missing one for empty text. If --id-from misspells a column, or a producer renames
// it, different events share an ID, and all but the first are dropped as duplicates. Files are refused for that, and so
// is a new stream. In an established stream it makes answers incomplete.

// CheckIDParts judges a stream's first events. It returns an error if none has some column of --id-from.
func (s *Sample) CheckIDParts() error {
	p := s.decoder.json.plan
	for _, i := range p.idSlots {
		if part := p.slots[i].part; part != "" && s.survey.records > 0 && !s.survey.named[i] && !slices.Contains(p.Absent, part) {
			return fmt.Errorf("--id-from: no record so far has the column %s: correct its name, or if only some records have it, give --absent %s too",
				quoteAll(p.slots[i].columns), argument(part))
		}
	}
	return nil
}

// rememberedPartialIDs is how many entries partialIDs keeps at least, and half of the most.
const rememberedPartialIDs = 50_000

// partialIDs has the recent events that lacked a part of their ID, and had an ignored member of a similar name.
type partialIDs struct{ newer, older map[partialID]firstValue }

type partialID struct{ id, member uint64 } // hashes

type firstValue struct {
	hash uint64
	at   int64 // the event's time
}

// first returns what the first event with this key had, which may be this one.
func (p *partialIDs) first(key partialID, value firstValue) firstValue {
	for _, known := range []map[partialID]firstValue{p.newer, p.older} {
		if first, found := known[key]; found {
			return first
		}
	}
	if p.newer == nil || len(p.newer) == rememberedPartialIDs {
		p.newer, p.older = map[partialID]firstValue{}, p.newer
	}
	p.newer[key] = value
	return value
}

// lackedPart is an event that lacks a part of its ID, and has an ignored column that resembles the part. A part may be
// optional, so only an earlier event with the same key and another value shows that it was lost.
type lackedPart struct {
	part, column string
	key          partialID
	value        firstValue
}

// appendLackedParts weighs an ignored column of the event that b has just built. isNamed reports whether the record has a slot's column.
func (b *builder) appendLackedParts(lacked []lackedPart, ignored sample, id string, at int64, isNamed func(slot int) bool) []lackedPart {
	for _, i := range b.idSlots {
		// A row's updates repeat its ID while that column is null or left out, and may change any other.
		if !ignored.column.resemblesSlot(i) || b.change == Update || b.change != NoChange && isNamed(i) {
			continue
		}
		if part, _ := b.value(&b.slots[i], &b.inputs[i]); part.IsAbsent() { // build has found no error
			name := ignored.column.name
			key := partialID{xxh3.HashString(id), xxh3.HashString(name)}
			lacked = append(lacked, lackedPart{b.slots[i].part, name, key, firstValue{xxh3.HashString(ignored.value.String()), at}})
		}
	}
	return lacked
}

func (c *column) resemblesSlot(slot int) bool { return slot < len(c.resembles) && c.resembles[slot] }

func (p *plan) resemblesIDPart(c *column) bool {
	return slices.ContainsFunc(p.idSlots, c.resemblesSlot)
}

// lackedParts weighs all the ignored members of the record.
func (j *jsonWalker) lackedParts(id string, at int64) (lacked []lackedPart) {
	isNamed := func(slot int) bool { return j.columnOf(slot) != "" }
	for _, node := range j.ignored {
		lacked = j.appendLackedParts(lacked, sample{&node.column, node.value}, id, at, isNamed)
	}
	return lacked
}

// watchIDParts lists the parts of its ID that a stream's last event seems to have lost.
func (d *Decoder) watchIDParts(at int64) (renamed []Renamed) {
	for _, lacked := range d.json.lackedParts(d.values[schema.EventID].Text(), at) {
		d.watch.mu.Lock()
		first := d.watch.partialIDs.first(lacked.key, lacked.value)
		d.watch.mu.Unlock()
		if first.hash != lacked.value.hash {
			renamed = append(renamed, Renamed{Field: lacked.part, Column: lacked.column, Since: min(first.at, at), IsIDPart: true})
		}
	}
	return renamed
}

// noteLackedParts enters a file's valid row in its batch's survey.
func (w *worker) noteLackedParts(id string) {
	if w.json != nil {
		w.survey.lackedParts = append(w.survey.lackedParts, w.json.lackedParts(id, 0)...)
		return
	}
	for _, ignored := range w.samples {
		w.survey.lackedParts = w.appendLackedParts(w.survey.lackedParts, ignored, id, 0, func(int) bool { return true })
	}
}

// checkLackedParts takes in the next batch, and refuses files in which different rows share an ID for lack of a part.
func (r *Reader) checkLackedParts(batch *survey) error {
	for _, lacked := range batch.lackedParts {
		if r.partialIDs.first(lacked.key, lacked.value).hash != lacked.value.hash {
			both := strings.Join(r.plan.IDFrom, ",") + "," + lacked.column
			return fmt.Errorf("--id-from: rows lack %s, so that some which differ in %s would count as one. If that is the part under another name, give --id-from %s; if not, --ignore %s. "+
				"The longer --id-from changes every ID, so rows that were loaded before need a repair: an import with --disjoint would count them twice",
				api.Quote(lacked.part), api.Quote(lacked.column), argument(both), argument(lacked.column))
		}
	}
	return nil
}

// lastName returns the last member's name in a path.
func lastName(path string) string { return path[strings.LastIndexByte(path, '.')+1:] }
