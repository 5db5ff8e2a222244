package codec

import (
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/schema"
)

// An inspection is a query by which import and repair look at a shard as a whole. Most take the admin right. It starts
// with a zero, which is no schema's version, and then its kind.

// InspectionKind says what an Inspection asks.
type InspectionKind byte

// The kinds of inspection.
const (
	InspectLedger     InspectionKind = 1 + iota // gets a Ledger
	InspectUpdates                              // gets, for each update of Batch, the outcome that importing it would have
	InspectContents                             // gets a Listing of what the entities hold in Period
	InspectStreams                              // gets Streams
	InspectMentions                             // gets a Listing of where the entities hold the values of the Mentions in Batch
	InspectRemoval                              // gets a RemovalPreview of the Parts in Batch, for a repair of Period
	InspectIDs                                  // gets, for each update of Batch, the outcome that it would have if it were too late; needs RulesV3
	InspectLastChange                           // gets a LastChange, about the updates of Batch, which may be empty
	_
	InspectHasEvents    // gets one byte, which is 1 if the shard has ever taken an event; needs a node that knows RulesV4
	InspectRuns         // is InspectContents, with the runs of sightings that cross Period and are longer than keep; needs RulesV4
	InspectUnmatched    // is InspectUpdates, but calls no update erased that may have come after the erasure; needs RulesV4
	InspectDoubts       // gets a Listing of the objects that are in doubt for some of Period, with only the entity type as key; needs RulesV4
	InspectHadStreams   // gets one byte, which is 1 if the shard has ever had a stream; needs RulesV4
	InspectTally        // gets a zero, and then the tally of the PartitionRef in Key; needs RulesV5
	InspectErasure      // gets the ErasureState of Key, which may be empty, for the places in Batch; needs RulesV5
	InspectPending      // gets, for each hash of the Blocking in Batch, the latest cutoff whose search has not ended, or 0; needs RulesV5
	InspectFollowing    // gets a FollowState; needs RulesV5
	InspectStreamNewest // gets the latest event time that the stream of the PartitionRef in Key has brought; needs RulesV5
	InspectStamp        // gets the stamp of the shard's last entry; needs RulesV6
	InspectChunk        // gets the version of the schema under which the shard took the chunk that Key names, or 0; needs RulesV6
	InspectImport       // gets the ImportProgress of the import whose ImportStep.Events is the uvarint in Key; needs RulesV6
	InspectIDOrder      // gets an IDOrder for each update of Batch; needs RulesV6
	InspectKeptErasures // gets a run of the erasure commands that a following shard keeps, each as an entry of its own; needs RulesV6
	InspectByID         // is InspectUpdates, but calls no update erased; needs RulesV6
	InspectUnsaved      // gets a zero, and then MissingSpans of AllEntities that cover the events which the shard is known to lack, and the values that an unfilled object may lack; needs RulesV6
	InspectSearches     // gets the Searches of Period, and of the earlier cutoffs that are pending, were lately searched or are among the Searches in Batch; needs RulesV6
	InspectSparseEvents // gets a zero, and then the NamedEvents of times with little traffic; needs RulesV6
	InspectMarked       // gets a Period that covers the marks of missed events which a repair of Period would end, for Key or for all; needs RulesV6
	InspectUnvouched    // gets a Period that covers the cutoffs of the erasures which the shard may have lost, or an empty one unless it awaits a vouch; needs a node that knows RulesV7
	InspectTable        // gets the TableState of the table that Key names, or is an InspectionOfRows; needs RulesV7
	InspectAncestors    // gets the shard's Ancestors; needs RulesV7
	InspectShortfall    // gets the Shortfall of Period; needs RulesV7
)

// MaxInspectedUpdates bounds the time for which InspectUpdates or InspectIDs holds a shard's lock.
const MaxInspectedUpdates = 256

// Inspection is a parsed inspection.
type Inspection struct {
	Kind   InspectionKind
	Batch  []byte
	Period Period
	Key    []byte // of the one entity to list, or empty for all
	Cursor []byte // from the Listing before, or empty
}

// IsInspection reports whether a query is an inspection.
func IsInspection(query []byte) bool { return len(query) > 0 && query[0] == 0 }

// IsKindOf reports whether a query is an inspection of this kind.
func (k InspectionKind) IsKindOf(query []byte) bool {
	return IsInspection(query) && len(query) > 1 && InspectionKind(query[1]) == k
}

// Query encodes the inspection.
func (q Inspection) Query() []byte {
	const headerBytes = 40
	dst := q.Period.AppendTo(append(make([]byte, 0, headerBytes+len(q.Key)+len(q.Cursor)+len(q.Batch)), 0, byte(q.Kind)))
	return AppendBytes(AppendBytes(AppendBytes(dst, q.Key), q.Cursor), q.Batch)
}

// ParseInspection parses a query for which IsInspection holds.
func ParseInspection(query []byte) (Inspection, error) {
	r := NewReader(query[1:])
	q := Inspection{Kind: InspectionKind(r.Byte()), Period: r.Period(), Key: r.Bytes(), Cursor: r.Bytes(), Batch: r.Bytes()}
	if !r.Done() {
		return q, ErrMalformed
	}
	return q, nil
}

// Listing is one page of the parts of entities that a period's events may have shaped.
type Listing struct {
	Parts  []Part
	Cursor []byte // where to go on; empty after the last page
}

// Part is a counter's bucket, a set's member, or the whole of a sequence.
type Part struct {
	Key    []byte
	Object schema.ObjectID
	Row    uint64 // the bucket's number, or the member's hash
	// Seen is filled in by a repair, for a member: one more than the time of its last true sighting in the period, or 0.
	// A preview also gives it for a bucket, of its last true event. InspectMentions gives one more than an item's time.
	Seen int64
}

// NoTrueRow is the Row that a repair gives a table's part if the period has no true event for the key. Otherwise it gives the last one's checksum and Seen.
const NoTrueRow = 2

// OverflowRow is the Row of the part that is a set's record of having refused members. Shards list it under RulesV4.
const OverflowRow = math.MaxUint64

// AppendParts appends parts. A run of parts of one entity has the key once.
func AppendParts(dst []byte, parts []Part) []byte {
	var previous []byte
	for _, p := range parts {
		if string(p.Key) == string(previous) {
			dst = append(dst, 0)
		} else {
			dst = AppendBytes(dst, p.Key)
		}
		previous = p.Key
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Object)), p.Row)
		dst = binary.AppendUvarint(dst, uint64(p.Seen))
	}
	return dst
}

// Parts reads up to limit parts, to the end. Their keys are views of the input.
func (r *Reader) Parts(limit int) (parts []Part) {
	var key []byte
	for r.More() {
		if next := r.Take(uint64(r.Int(MaxKeyBytes))); len(next) > 0 {
			key = next
		}
		parts = append(parts, Part{key, schema.ObjectID(r.Int(math.MaxUint16)), r.Uvarint(), int64(r.Int(1 << (8 * TimeBytes)))})
		if key == nil || len(parts) > limit {
			r.Fail()
		}
	}
	return parts
}

// AppendTo appends the answer to InspectContents.
func (l *Listing) AppendTo(dst []byte) []byte {
	return AppendParts(AppendBytes(dst, l.Cursor), l.Parts)
}

// ParseListing parses the answer to InspectContents.
func ParseListing(answer []byte) (Listing, error) {
	r := NewReader(answer)
	l := Listing{Cursor: r.Bytes(), Parts: r.Parts(len(answer))}
	if !r.Done() {
		return Listing{}, ErrMalformed
	}
	return l, nil
}
