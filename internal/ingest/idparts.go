package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
)

// An ID of several columns takes a missing one for empty text. If --id-from misspells a column, or a producer renames
// it, different events share an ID, and all but the first are dropped as duplicates. A file is refused for that as a
// whole. This file has the checks for a stream.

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

// watchIDParts lists the parts of its ID that the last event seems to have lost. A part may be optional, so the evidence
// is an earlier event with the same ID, and another value in the member that resembles the part.
func (d *Decoder) watchIDParts(at int64) (renamed []Renamed) {
	for _, i := range d.json.idSlots {
		// A row's updates repeat its ID while that column is null, and may change any other.
		isNullInRow := d.json.change != NoChange && d.json.columnOf(i) != ""
		if !d.json.inputs[i].IsAbsent() || isNullInRow {
			continue
		}
		for _, node := range d.json.ignored {
			if !node.resembles[i] {
				continue
			}
			key := partialID{xxh3.HashString(d.values[schema.EventID].Text()), xxh3.HashString(node.name)}
			value := firstValue{xxh3.HashString(node.value.String()), at}
			d.watch.mu.Lock()
			first := d.watch.partialIDs.first(key, value)
			d.watch.mu.Unlock()
			if first.hash != value.hash {
				renamed = append(renamed, Renamed{Field: d.json.slots[i].part, Column: node.name, Since: min(first.at, at), IsIDPart: true})
			}
		}
	}
	return renamed
}

// lastName returns the last member's name in a path.
func lastName(path string) string { return path[strings.LastIndexByte(path, '.')+1:] }
