package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A shard's contents are in four layers. Each layer owns its fields and can reach only the layers before it, so the compiler
// keeps the code for objects free of repairs, and the code for IDs free of erasures:
//
//	recordState <- gapState <- onceState <- erasureState
//
// Only what spans the layers, such as a write, a repair or a snapshot, is a method of store.

// store is a shard's contents. A restore replaces it whole. With hundreds of shards on a node, little of one is in
// the cache when its turn comes, so the layers and their fields are in order of use.
type store struct {
	recordState
	onceState
	gapState
	erasureState

	idMemory  dedup.Heap
	onDisk    diskState
	retired   []*dedup.Table // for the sweep to free
	sweep     sweepCursor
	completed uint64 // serial of the latest snapshot that ran to its end
	released  bool   // the snapshot under way is the last user

	// These back usage and ledgers for a small schema. They share the shard's page, which saves each entry two TLB misses.
	nearUsage   [24]objectUsage
	nearLedgers [6]ledger.Ledger
}

// recordState has the records and notes, and all that a write to an object or a read of its value depends on.
type recordState struct {
	block.Heap
	stamp int64
	shortcuts
	*parsedSchema
	index keyindex.Index
	trees tree.Forest

	binder   hashing.KeyHasher
	newest   int64         // event time
	scratch  *scratch      // set for the length of a change
	snapshot *Snapshot     // the one under way
	usage    []objectUsage // of the objects, by ordinal
	late     lateSightings

	placement
	upgradedAt   int64     // the stamp at which contents from RulesV1 came under later rules, or 0
	histories    []history // by ordinal
	raisedLimits raisedLimits
	notes        int64 // records that are no entity
	shared       *Pool
	disk         *diskState
}

// shortcuts summarises the rarely used state of every layer, so that an ordinary update or read needn't load that state.
type shortcuts struct {
	// allCompleteFrom is no earlier than the end of any gap, or any object's fedFrom. See noteGapUntil.
	allCompleteFrom int64
	erasedUpTo      int64       // no erasure keeps a later event out
	overflows       bool        // some set has, or once had, a section of block.FormOverflow
	hasNewTypes     bool        // some entity type awaits other shards
	overlaps        bool        // overlap has a schema
	inEntry         bool        // the next entry is applied in part
	follows         bool        // see follow.go
	isSealed        bool        // see seal.go
	hasMissing      bool        // missing isn't empty
	hasBlocked      bool        // the blocklist isn't empty
	streaming       bool        // there are streams
	backlogged      bool        // their backlog has IDs
	maySplit        bool        // if not, split is inactive
	repairing       bool        // the last repair that began has not ended
	usesDisk        bool        // the shard has a Disk, and some schema has had an object on it
	diskFailed      bool        // see Shard.Err
	rules           codec.Rules // by which the next entry is applied
}

// gapState knows why an answer may lack events, and which repairs have made up for them. See gaps.go.
type gapState struct {
	*recordState
	repair    repairState
	losses    []loss
	openLoss  openLoss
	lacks     lacks
	imports   unfinishedImports
	missing   missingEvents
	roster    roster
	settledAt settledAt
	seal      sealState
	overlap   overlap

	repairedUndone repairedUndone

	expiredMarks expiredMarks
	expiredLacks lacks

	doubtsBefore  int64 // no doubt ends later
	repairs       []repairRecord
	split         bucketSplit
	schemaInForce uint32  // every shard has this version
	recoveries    []int64 // see legacy_recoveries.go
}

// onceState makes an event count once, whether it comes live, in a stream or from a file.
type onceState struct {
	*recordState
	*gapState
	ledgers   []ledger.Ledger // by the ordinal of the entity type
	wroteAt   int64           // the stamp of the last batch
	changedAt int64           // the time up to which the last change of the schema left objects to be filled
	ids       recentIDs

	idHeap        *dedup.Heap
	streams       streams
	tallies       tallies
	streamTimes   streamTimes
	streamRepeats streamRepeats
	laterIDs      dedup.Table // see laterretries.go
	lastChange    lastChange
	idHold        idHold
	lateIDs       lateIDs
	revisions     revisions
	revision      uint64 // see codec.Basis
	lastUnique    uint64 // names the checked command that last raised revision
	droppedUpTo   int64  // the end of the ledgers that were dropped with their entity types

	// A repair removes events, and leaves their IDs. Those that stand before repairedIDs in the ID log therefore don't
	// show that the shard has an event of the period repaired, which spans the repairs since the oldest of them.
	repaired    codec.Period
	repairedIDs uint64

	// See legacy_ahead.go.
	ahead       aheadTable
	aheadEvents aheadEvents

	sparseEvents sparseEvents
}

// erasureState removes erased keys, and keeps their events out.
type erasureState struct {
	*recordState
	*gapState
	*onceState
	blocked     blocklist
	cutoffs     cutoffs
	unsearched  unsearched
	impositions impositions
	erasures    bool // some note is of an erasure
}

func (st *store) init(pool *Pool, p placement, disk *device) *store {
	*st = store{
		recordState: recordState{Heap: block.Heap{Pool: pool.arena}, shortcuts: shortcuts{rules: codec.RulesV1}, binder: newBinder(p.hasher), placement: p, shared: pool},
		idMemory:    dedup.Heap{Heap: block.Heap{Pool: pool.arena}, Secrets: pool.secrets},
	}
	st.disk, st.onDisk.device = &st.onDisk, disk
	st.setLayers(gapState{}, newOnceState(&st.idMemory), erasureState{})
	st.index = keyindex.New(&st.Heap, pool.secrets, st.restartWalks)
	st.trees.Init(&st.Heap, &st.recordState)
	return st
}

func newOnceState(idHeap *dedup.Heap) onceState {
	st := onceState{idHeap: idHeap, laterIDs: dedup.NewTable(idHeap, 0)}
	st.ids.Table, st.streams.backlog.Table = dedup.NewTable(idHeap, 0), dedup.NewTable(idHeap, 0)
	return st
}

// setLayers replaces the layers that follow the records, and points each at those before it.
func (st *store) setLayers(gaps gapState, once onceState, erasures erasureState) {
	gaps.recordState = &st.recordState
	once.recordState, once.gapState = &st.recordState, &st.gapState
	erasures.recordState, erasures.gapState, erasures.onceState = &st.recordState, &st.gapState, &st.onceState
	st.gapState, st.onceState, st.erasureState = gaps, once, erasures
}

// moveNear follows any replacement of usage or ledgers.
func (st *store) moveNear() {
	st.usage = append(st.nearUsage[:0], st.usage...)
	st.ledgers = append(st.nearLedgers[:0], st.ledgers...)
}
