package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/schema"
)

// A repair of one shard is a run of numbered steps: RepairBegin, RepairRemove for all that the shard holds of the
// period, import batches of the true events with the mode Repairing, and RepairEnd. A shard takes each step once, in
// order, and only from the run that began last.

// RepairAction is what a step of a repair does.
type RepairAction byte

// The steps of a repair that are no batch.
const (
	RepairBegin RepairAction = iota
	RepairRemove
	RepairEnd
	// RepairSplit belongs to no run. It has the shard record its open buckets by the minute for an hour, so that a later
	// repair can end inside them. It needs RulesV3.
	RepairSplit
	// RepairRemoveRuns is RepairRemove with a RunEvidence for each part. It needs RulesV4.
	RepairRemoveRuns
)

// SplitUnit is the minute, in ms, by which RepairSplit divides buckets.
const SplitUnit = 60_000

// NextSplitPoint rounds a time up to a multiple of SplitUnit.
func NextSplitPoint(time int64) int64 { return (time + SplitUnit - 1) / SplitUnit * SplitUnit }

// These bound the work of one RepairRemove: its parts, and the sum of the limits of the sequences among them.
const (
	MaxRemovedParts = 256
	MaxRemovedItems = schema.MaxSequenceLimit
)

// RepairStep is a command of KindRepair.
type RepairStep struct {
	Action  RepairAction
	Version uint32 // of the schema
	Run     uint64 // drawn at random, and not 0
	// Number counts a run's steps from 1. For RepairBegin it is 0, or one more than Ledger.Revisions: under RulesV4 the
	// run then begins only if no import has come since the tool read that ledger.
	Number uint64

	// Of RepairBegin:
	Period   Period
	Revision uint64 // from the shard's Ledger, so that a step that was held up can't begin an old run again
	Key      []byte // of the one entity to repair, or empty for all

	Parts    []Part        // of RepairRemove and RepairRemoveRuns
	Evidence []RunEvidence // of RepairRemoveRuns
}

// RunEvidence lets a shard tell whether a member's run of sightings outlasts a repair.
type RunEvidence struct {
	// Changed covers the period's events of the entity type that the shard has, and that the files may lack or correct.
	Changed Period
	// Since is one more than the time from which the period's true sightings reach Part.Seen without a gap of keep, or 0.
	Since int64
}

// Command encodes the step.
func (s *RepairStep) Command() []byte {
	dst := binary.AppendUvarint([]byte{byte(KindRepair), byte(s.Action)}, uint64(s.Version))
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, s.Run), s.Number)
	if s.Action == RepairBegin {
		return AppendBytes(binary.AppendUvarint(s.Period.AppendTo(dst), s.Revision), s.Key)
	}
	if s.Action == RepairRemoveRuns {
		dst = binary.AppendUvarint(dst, uint64(len(s.Evidence)))
		for _, e := range s.Evidence {
			dst = AppendTime(e.Changed.AppendTo(dst), e.Since)
		}
	}
	return AppendParts(dst, s.Parts)
}

func (s *RepairStep) read(r *Reader) {
	s.Action, s.Version = RepairAction(r.Int(int(RepairRemoveRuns))), uint32(r.Int(maxVersion))
	s.Run, s.Number = r.Uint64(), r.Uvarint()
	switch s.Action {
	case RepairBegin:
		s.Period, s.Revision, s.Key = r.Period(), r.Uvarint(), r.Take(uint64(r.Int(MaxKeyBytes)))
	case RepairRemove:
		s.Parts = r.Parts(MaxRemovedParts)
	case RepairRemoveRuns:
		for range r.Int(MaxRemovedParts) {
			s.Evidence = append(s.Evidence, RunEvidence{r.Period(), r.Time()})
		}
		if s.Parts = r.Parts(MaxRemovedParts); len(s.Parts) != len(s.Evidence) {
			r.Fail()
		}
	}
	if s.Run == 0 {
		r.Fail()
	}
}

// RemovalPreview is what a RepairRemove step would do.
type RemovalPreview struct {
	Inexact
	// Split is empty unless a RepairSplit is active. A repair may then end on any whole minute from Split.From on, if it
	// has finished by Split.To.
	Split Period
	// Replaced has a number for each part: how many events it would lose if it is a count or a sequence, and otherwise 1
	// if it has events of the period that would be removed or confirmed. For an OverflowRow it is one more than the time
	// of the last refusal if that is after the period, and otherwise 0.
	Replaced []uint64
}

// AppendTo appends the answer to InspectRemoval.
func (p *RemovalPreview) AppendTo(dst []byte) []byte {
	dst = p.Split.AppendTo(binary.AppendUvarint(binary.AppendUvarint(dst, p.CutBuckets), p.Displaced))
	for _, replaced := range p.Replaced {
		dst = binary.AppendUvarint(dst, replaced)
	}
	return dst
}

// ParseRemovalPreview parses the answer to InspectRemoval about a number of parts.
func ParseRemovalPreview(answer []byte, parts int) (RemovalPreview, error) {
	r := NewReader(answer)
	p := RemovalPreview{Inexact: Inexact{r.Uvarint(), r.Uvarint()}, Split: r.Period()}
	for range parts {
		p.Replaced = append(p.Replaced, r.Uvarint())
	}
	if !r.Done() {
		return RemovalPreview{}, ErrMalformed
	}
	return p, nil
}
