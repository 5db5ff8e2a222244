package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A table's item is a version of its row. A row that an event has set is just its cells, as in any sequence. A deletion and a loaded row have a
// cell for every field, and then one more, a CellNumber that holds their Origin.

// Origin says what has made a version of a row. From FirstLoad on, it is the number of a load.
type Origin uint64

// The origins.
const (
	SetByEvent Origin = iota
	DeletedByEvent
	FirstLoad
)

// IsLoad reports whether a load has brought the row.
func (o Origin) IsLoad() bool { return o >= FirstLoad }

func (o Origin) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(dst, uint64(o)<<CellFormBits)
}

// SplitVersion returns the cells of a version's fields, and its origin.
func (s *Slot) SplitVersion(version []byte) (cells []byte, _ Origin) {
	r := NewReader(version)
	for i := 0; i < len(s.Columns) && r.More(); i++ {
		r.Cell()
	}
	if !r.More() {
		return version, SetByEvent
	}
	cells = version[:len(version)-len(r.Rest())]
	_, origin, _ := r.Cell()
	return cells, Origin(origin)
}

func (s *Slot) appendDeletion(dst []byte) []byte {
	return DeletedByEvent.appendTo(append(dst, make([]byte, len(s.Columns))...))
}

// Load is one run that brings a snapshot's rows to a table. Each shard gets BeginLoad, then its rows in any order, and then EndLoad.
// Every one of those commands is safe to repeat.
type Load struct {
	Table    ObjectRef
	Number   Origin // above that of every earlier load of the table
	Run      uint64 // tells loads with one Number apart
	AsOf     int64  // the time of all its rows
	Digest   uint64 // of its keys and values, in any order
	Keys     uint64 // in all shards
	Replaces bool   // it removes every row that is older
	// EndsOpen says that a CSV file's last line has no line break.
	EndsOpen bool
}

func (l *Load) appendTo(dst []byte) []byte {
	return varint.Append(l.Table.appendTo(dst), uint64(l.Number), l.Run, uint64(l.AsOf), l.Digest, l.Keys, varint.Flags(l.Replaces, l.EndsOpen))
}

func (r *Reader) load() (l Load) {
	l = Load{Table: r.objectRef(), Number: r.origin(), Run: r.Uvarint(), AsOf: r.millis(), Digest: r.Uvarint(), Keys: r.Uvarint()}
	r.Flags(&l.Replaces, &l.EndsOpen)
	return l
}

func (r *Reader) origin() Origin { return Origin(r.AtMost(math.MaxUint64 >> (CellFormBits + 1))) }
func (r *Reader) millis() int64  { return int64(r.AtMost(uint64(api.MaxTimeMillis))) }

// LoadAction says what a LoadStep does.
type LoadAction uint8

// The actions.
const (
	LoadBegins LoadAction = iota
	LoadEnds
	LoadGivesUp
	LoadGoesOn
)

// A running load tells each shard once in LoadBeat that it goes on. One that is silent for LoadSilence counts as interrupted. That allows for
// a failover, for a secondary's staleness and for the difference between two clocks.
const LoadBeat, LoadSilence = time.Second, 5 * time.Second

// LoadStep is a command of KindLoad.
type LoadStep struct {
	Version uint32 // of the schema
	Action  LoadAction
	Load
}

// BeginLoad returns the command after which a shard takes a load's rows, and no longer those of an earlier one.
func (c *Codec) BeginLoad(l *Load) []byte { return c.loadStep(l, LoadBegins) }

// EndLoad returns the command that tells a shard that it has all of a load's rows.
func (c *Codec) EndLoad(l *Load) []byte { return c.loadStep(l, LoadEnds) }

// GiveUpLoad returns the command that tells a shard that a load has failed. It holds under any schema.
func (c *Codec) GiveUpLoad(l *Load) []byte { return c.loadStep(l, LoadGivesUp) }

// ContinueLoad returns the command that tells a shard that a load is still running. It holds under any schema.
func (c *Codec) ContinueLoad(l *Load) []byte { return c.loadStep(l, LoadGoesOn) }

func (c *Codec) loadStep(l *Load, action LoadAction) []byte {
	return l.appendTo(varint.Append([]byte{byte(KindLoad)}, uint64(c.schema.Version), uint64(action)))
}

func (s *LoadStep) read(r *Reader) {
	s.Version, s.Action = uint32(r.Int(maxVersion)), LoadAction(r.Int(int(LoadGoesOn)))
	if s.Load = r.load(); !s.Number.IsLoad() || s.AsOf == 0 {
		r.Fail()
	}
}

// Chunk returns the header of the commands that hold the load's rows.
func (l *Load) Chunk() ChunkHeader { return ChunkHeader{Mode: Loading, Job: l.Run, Unique: true} }

// Loads is what a shard knows of one table's loads.
type Loads struct {
	Last       Load // that has begun
	Unfinished bool
	ActiveAt   int64 // the stamp of its latest command, or 0 if it was given up
	// LoadedAsOf is the latest AsOf of the loads that have ended, or 0.
	LoadedAsOf int64
	OldestAsOf int64 // of those that have begun
	// The load with the number ReplacedBy has removed all versions before ReplacedAsOf, and what earlier loads had brought of that time.
	ReplacedAsOf int64
	ReplacedBy   Origin
	// ReplacedKeys and ReplacedEndsOpen are that load's Keys and EndsOpen.
	ReplacedKeys     uint64
	ReplacedEndsOpen bool
	// AddedAt is when a table that was added to the schema began to take events, or 0. A snapshot of that time has all that it has missed.
	AddedAt int64
}

// WholeAsOf returns the time before which the loads have brought every change, or 0. A later load that doesn't replace the table can't
// bring a deletion.
func (l *Loads) WholeAsOf() int64 { return min(l.LoadedAsOf, max(l.OldestAsOf, l.ReplacedAsOf)) }

// AppendTo appends what Reader.Loads reads.
func (l *Loads) AppendTo(dst []byte) []byte {
	return varint.Append(l.Last.appendTo(dst), varint.Flags(l.Unfinished, l.ReplacedEndsOpen), uint64(l.ActiveAt), uint64(l.LoadedAsOf),
		uint64(l.ReplacedAsOf), uint64(l.ReplacedBy), l.ReplacedKeys, uint64(l.AddedAt), uint64(l.OldestAsOf))
}

// Loads reads what Loads.AppendTo wrote.
func (r *Reader) Loads() (l Loads) {
	l.Last = r.load()
	r.Flags(&l.Unfinished, &l.ReplacedEndsOpen)
	l.ActiveAt, l.LoadedAsOf, l.ReplacedAsOf, l.ReplacedBy = r.millis(), r.millis(), r.millis(), r.origin()
	l.ReplacedKeys, l.AddedAt, l.OldestAsOf = r.Uvarint(), r.millis(), r.millis()
	return l
}

// TableState answers InspectTable.
type TableState struct {
	Loads
	Now int64
	// AwaitsAsOf is the WholeAsOf that would complete an added table that takes events, or 0.
	AwaitsAsOf int64
	// UnblockedBefore is after every erasure that has left the shard's blocklist.
	UnblockedBefore int64
	// HasErasures says that the shard knows of some erased key.
	HasErasures bool
	// IsStreamed says that a stream may feed the table. GapEnds then has the end of each gap that touches it. Both are unset before RulesV8.
	IsStreamed bool
	GapEnds    []int64
}

// InspectionOfTable asks a shard for a TableState.
func InspectionOfTable(table ObjectRef) Inspection {
	return Inspection{Kind: InspectTable, Key: append(table.appendTo(nil), 1)}
}

// InspectionOfRows takes a command with a load's rows. Its answer is the number of those that have a key which was ever erased, as a uvarint.
func InspectionOfRows(rows []byte) Inspection { return Inspection{Kind: InspectTable, Batch: rows} }

// InspectedTable returns the table that an InspectionOfTable names. wantsStreams is false for the seventh release's commands, which
// can't parse TableState.IsStreamed.
func (q *Inspection) InspectedTable() (table ObjectRef, wantsStreams bool) {
	r := NewReader(q.Key)
	table = r.objectRef()
	return table, r.More()
}

// AppendTo appends the answer.
func (s *TableState) AppendTo(dst []byte) []byte {
	dst = varint.Append(s.Loads.AppendTo(dst), uint64(s.Now), uint64(s.AwaitsAsOf), uint64(s.UnblockedBefore), varint.Flags(s.HasErasures, s.IsStreamed))
	for _, end := range s.GapEnds {
		dst = varint.Append(dst, uint64(end))
	}
	return dst
}

// ParseTableState parses the answer to InspectTable.
func ParseTableState(answer []byte) (TableState, error) {
	r := NewReader(answer)
	s := TableState{Loads: r.Loads(), Now: r.millis(), AwaitsAsOf: r.millis(), UnblockedBefore: r.millis()}
	r.Flags(&s.HasErasures, &s.IsStreamed)
	for r.More() {
		s.GapEnds = append(s.GapEnds, r.millis())
	}
	return s, r.Err()
}

// RowEncoder turns a snapshot's rows into updates. It holds scratch space, so it serves one goroutine at a time.
type RowEncoder struct {
	codec  *Codec
	load   *Load
	entity *EntityLayout
	slot   int
	cells  []byte
}

// NewRowEncoder takes a load of one of the schema's tables.
func (c *Codec) NewRowEncoder(l *Load) *RowEncoder {
	entity := &c.layout.Entities[slices.IndexFunc(c.layout.Entities, func(e EntityLayout) bool { return e.ID == l.Table.Entity })]
	return &RowEncoder{codec: c, load: l, entity: entity, slot: slices.IndexFunc(entity.Slots, func(s Slot) bool { return s.ID == l.Table.Object })}
}

// Append appends the Data of the update for a row that has its key, and no string that is too long. The key and the cells that it also
// returns are good until the next call.
func (e *RowEncoder) Append(dst []byte, row schema.Row) (_ []byte, key, cells []byte) {
	dst, key = appendTimeAndKey(dst, e.entity, row, e.load.AsOf)
	e.cells = e.cells[:0]
	for _, field := range e.entity.Slots[e.slot].Fields {
		e.cells = appendCell(e.cells, row[field])
	}
	cells, e.cells = e.cells, e.load.Number.appendTo(e.cells)
	mask := len(dst) + IDBytes // a row needs no ID
	dst = append(dst, make([]byte, IDBytes+e.entity.MaskBytes())...)
	dst[mask+e.slot/8] = 1 << (e.slot % 8)
	if e.slot == len(e.entity.Objects)-1 {
		dst = append(dst, e.cells...)
	} else {
		dst = AppendBytes(dst, e.cells)
	}
	return dst, key, cells
}
