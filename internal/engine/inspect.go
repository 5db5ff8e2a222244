package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// inspect answers the questions that import, repair and consumers ask of a whole shard.
func (st *store) inspect(dst, query []byte, pages *Pages, now int64) ([]byte, error) {
	q, err := codec.ParseInspection(query)
	switch {
	case err != nil:
		return nil, ErrInvalid
	case st.rules < codec.RulesV2:
		return nil, ErrUnavailable
	case q.Kind == codec.InspectLedger:
		return st.describeLedger(now, string(q.Batch) == codec.WithSharedSpans).AppendTo(dst), nil
	case q.Kind == codec.InspectAncestors:
		return st.describeAncestors(dst), nil
	case q.Kind == codec.InspectErasure:
		places := codec.NewReader(q.Batch)
		state := st.describeErasure(q.Key, places.Places(), now)
		state.Held, err = st.isHeld(q.Key, pages)
		return state.AppendTo(dst), err
	case q.Kind == codec.InspectStamp:
		return codec.AppendTime(dst, st.stamp), nil
	case q.Kind == codec.InspectPending:
		return st.listPending(dst, q.Batch)
	case q.Kind == codec.InspectSearches:
		others, err := codec.ParseSearches(q.Batch)
		if err != nil {
			return nil, ErrInvalid
		}
		return st.countSearches(q.Period, others).AppendTo(dst), nil
	case q.Kind == codec.InspectUnvouched:
		return st.unvouchedPeriod().AppendTo(dst), nil
	case q.Kind == codec.InspectStreams:
		streams := st.describeStreams(now)
		if len(q.Batch) > 0 {
			streams.UnblockedBefore = st.unblockedBefore()
		}
		streams.Declares = string(q.Batch) == codec.WithDeclarations
		return streams.AppendTo(dst), nil
	case q.Kind == codec.InspectStreamNewest:
		key := codec.NewReader(q.Key)
		times := st.streamTimes[key.PartitionRef().Stream]
		return codec.AppendTime(codec.AppendTime(dst, times.newest), times.movedAt), nil
	case q.Kind == codec.InspectTally:
		key := codec.NewReader(q.Key)
		return append(append(dst, 0), st.tallies[key.PartitionRef()]...), nil
	case q.Kind == codec.InspectImport:
		return st.describeImport(dst, q.Key), nil
	case q.Kind == codec.InspectTable && len(q.Batch) > 0:
		return st.countErasedRows(dst, q.Batch)
	case q.Kind == codec.InspectTable:
		return st.describeTable(dst, &q, now)
	case q.Kind == codec.InspectChunk:
		return st.describeChunk(dst, q.Key), nil
	case q.Kind == codec.InspectHasEvents:
		return append(dst, byte(min(st.newest, 1))), nil
	case q.Kind == codec.InspectHadStreams:
		return append(dst, byte(min(st.streams.passed, 1))), nil
	case q.Kind == codec.InspectUpdates:
		return st.tryUpdatesAndProbes(dst, q.Batch)
	case q.Kind == codec.InspectUnmatched:
		return st.tryUpdates(dst, q.Batch, st.tryUnmatchedUpdate)
	case q.Kind == codec.InspectByID:
		return st.tryUpdates(dst, q.Batch, st.tryByID)
	case q.Kind == codec.InspectShortfall:
		return st.describeShortfall(q.Period).AppendTo(dst), nil
	case q.Kind == codec.InspectUnsaved:
		return st.unsavedPeriods().AppendTo(append(dst, 0)), nil
	case q.Kind == codec.InspectMarked:
		return st.markedIn(q.Period, st.lossKey(q.Key)).AppendTo(dst), nil
	case q.Kind == codec.InspectSparseEvents:
		return st.sparseEvents.AppendTo(append(dst, 0)), nil
	case q.Kind == codec.InspectIDOrder:
		return st.describeIDOrder(dst, q.Batch)
	case q.Kind == codec.InspectIDs:
		return st.tryUpdates(dst, q.Batch, st.tryLateUpdate)
	case q.Kind == codec.InspectContents, q.Kind == codec.InspectRuns:
		l := &lister{gapState: &st.gapState, pages: pages, period: q.Period, longRuns: q.Kind == codec.InspectRuns}
		return l.listEntities(dst, &q, l.listRecord)
	case q.Kind == codec.InspectDoubts:
		return st.listDoubts(&q).AppendTo(dst), nil
	case q.Kind == codec.InspectRemoval:
		preview, err := st.previewRemoval(&q, pages, now)
		if err != nil {
			return nil, err
		}
		return preview.AppendTo(dst), nil
	case q.Kind == codec.InspectLastChange:
		change, err := st.describeLastChange(&q)
		if err != nil {
			return nil, err
		}
		return change.AppendTo(dst), nil
	case q.Kind == codec.InspectMentions:
		l := &lister{gapState: &st.gapState, pages: pages, period: q.Period, searches: true}
		l.mentions, err = codec.ParseMentions(q.Batch)
		if err != nil {
			return nil, ErrInvalid
		}
		return l.listEntities(dst, &q, l.listMentions)
	default:
		return nil, ErrInvalid
	}
}

func (st *store) describeLedger(now int64, withShared bool) *codec.Ledger {
	l := &codec.Ledger{
		Basis: codec.Basis{Revision: st.revision, NextID: st.ids.Tail}, Version: st.oldestVersion(), LastRepair: st.repair.left,
		Now: max(now, st.stamp), Settled: st.settled(max(now, st.stamp)), DroppedUpTo: st.droppedUpTo,
		Revisions: st.revisions.count, RevisedSinceBackup: st.revisions.sinceBackup(),
		Spans: map[schema.EntityID][]codec.Span{}, Lacking: map[codec.ObjectRef]int64{},
	}
	if st.erasures || len(st.blocked.entries) > 0 {
		l.ErasedUpTo = st.erasedUpTo
	}
	for i, e := range st.entities {
		if count := st.ledgers[i].Len(); count > 0 {
			l.Spans[e.id] = make([]codec.Span, 0, count)
		}
		for s := range st.ledgers[i].AllWithShared {
			if !withShared {
				s = s.Alone()
			}
			l.Spans[e.id] = append(l.Spans[e.id], s)
		}
	}
	for _, o := range st.objects {
		if before := st.history(o).completeFrom; before > 0 && o.TakesEvents() {
			l.Lacking[codec.ObjectRef{Entity: o.entity, Object: o.ID}] = before
		}
	}
	for _, lost := range st.losses {
		l.Losses = append(l.Losses, lost.Loss)
	}
	for _, u := range st.imports {
		if st.flagsAnswers(&u) {
			l.Losses = append(l.Losses, codec.Loss{Period: u.period, Gap: codec.GapImporting})
		}
	}
	for _, lacked := range st.lacks {
		if loss := (codec.Loss{Period: lacked.Period, Gap: codec.GapStream}); !slices.Contains(l.Losses, loss) && st.tableAwaitingLoad(&lacked) == nil {
			l.Losses = append(l.Losses, loss)
		}
	}
	if until, _ := st.readNote(anyDoubtedRunNote(), runDoubtedUntil); until > 0 {
		l.Losses = append(l.Losses, codec.Loss{Period: codec.Period{From: until - 1, To: until}, Gap: codec.GapFirstSeen})
	}
	marked := st.missing.unlistedIn.Hull(st.missing.spans.hull()).Hull(st.missing.records.hull())
	for _, mark := range st.missing.silent {
		marked = marked.Hull(mark.Period)
	}
	for _, mark := range st.missing.marks {
		marked = marked.Hull(codec.Period{From: mark.time, To: mark.time + 1})
	}
	if !marked.Empty() {
		l.Losses = append(l.Losses, codec.Loss{Period: marked, Gap: codec.GapPending})
	}
	return l
}

// tryUpdates appends, for each update of a batch, the outcome that try gives it.
func (st *store) tryUpdates(dst, command []byte, try func(*update) codec.Outcome) ([]byte, error) {
	err := st.eachInspected(command, func(u *update) { dst = append(dst, byte(try(u))) }, nil)
	return dst, err
}

// tryUpdatesAndProbes answers codec.InspectUpdates, which may also ask whether the key of a dropped type was erased.
func (st *store) tryUpdatesAndProbes(dst, command []byte) ([]byte, error) {
	err := st.eachInspected(command, func(u *update) { dst = append(dst, byte(st.tryUpdate(u))) }, func(key []byte, time int64) bool {
		_, erasedUpTo, isDropped := st.erasureOfDroppedType(key)
		outcome := codec.Saved
		if erasedUpTo > 0 && time <= erasedUpTo {
			outcome = codec.Erased
		}
		dst = append(dst, byte(outcome))
		return isDropped
	})
	return dst, err
}

// eachInspected parses the key, time and ID of each update in an inspection's batch. A key of a type that the schema lacks
// makes the batch invalid, unless visitUnknown is set and accepts it.
func (st *store) eachInspected(command []byte, visit func(*update), visitUnknown func(key []byte, time int64) bool) error {
	u := new(update) // one for all, since it escapes through visit
	var batch codec.Batch
	if !batch.Open(command) || batch.Count > codec.MaxInspectedUpdates {
		return ErrInvalid
	}
	if batch.Version != st.schema.Version {
		return ErrWrongSchema
	}
	for range batch.Count {
		key, body, time := batch.Next()
		e := st.entityOf(key)
		if e == nil {
			if visitUnknown == nil || !visitUnknown(key, time) {
				return ErrInvalid
			}
			continue
		}
		*u = update{key: key, time: time, entity: e.ordinal, id: dedup.NewID(body, st.boundHash(key))}
		u.event, _ = codec.IdentityOf(body)
		_, u.earlier = codec.CutEarlier(body)
		visit(u)
	}
	return nil
}

// tryLateUpdate tells whether an update that is too late to be saved counts already. If it isn't known to, the
// outcome is Forgotten if a restore or a recovery may have lost it, and TooLate only if it can't count at all.
func (st *store) tryLateUpdate(u *update) codec.Outcome {
	if st.mayHaveLost(u.time) {
		return st.recogniseAnyTry(u, codec.Forgotten)
	}
	// A partition that is behind may still bring a copy that came on time.
	if st.forgot(u.entity, u.time) || st.streaming && u.time >= st.streams.reached-maxLateness {
		return st.recogniseAnyTry(u, codec.TooLateForgotten)
	}
	return st.recogniseAnyTry(u, codec.TooLate)
}

// tryUpdate tells whether an imported update is new (Saved), or why it is not known to be.
func (st *store) tryUpdate(u *update) codec.Outcome {
	if st.erased(u, st.neverTaken(u)) || st.isNamedAhead(u) {
		return codec.Erased
	}
	return st.tryByID(u)
}

// tryUnmatchedUpdate is tryUpdate for an update that the ledger doesn't show to have been taken. An importer skips an erased
// update, but must send one that may have come after the erasure, so that its entity gets a doubt.
func (st *store) tryUnmatchedUpdate(u *update) codec.Outcome {
	if _, found := st.ids.Find(u.id); !found && (st.mayFollowErasure(u) || st.holdsKeyErasedAhead(u, codec.DoubtfulEvents)) {
		return st.tryByID(u)
	}
	return st.tryUpdate(u)
}

func (st *store) tryByID(u *update) codec.Outcome {
	if at, found := st.ids.Find(u.id); found {
		// Unlike a retry, a row is not excused by a change of the schema's fields: its new values were never taken.
		if held := st.ids.At(at).Fingerprint; held != u.id.Fingerprint && held != u.datedFingerprint() {
			return codec.IDConflict
		}
		return st.recogniseImported(u)
	}
	if st.forgot(u.entity, u.time) {
		return codec.Forgotten
	}
	return codec.Saved
}

// listWork bounds the records and rows that one page of a listing looks at.
const listWork = 1024

// lister makes one page of a listing. It goes through the records in the order of the index.
type lister struct {
	*gapState
	period   codec.Period
	longRuns bool // as in codec.InspectRuns
	mentions codec.Mentions
	parts    []codec.Part
	work     int
	// Where it is:
	hash   hashing.KeyHash
	object int
	row    uint64

	// See listfiles.go.
	withDisk bool
	searches bool // for mentions
	pages    *Pages
	composed *workspace // has the entity that is being listed
	inFiles  bool       // the pass through memory has ended
	ties     int        // how many of the files' keys with the cursor's hash are done
	err      error
}

// listEntities is list for a visitor that looks at objects, wherever those are stored.
func (l *lister) listEntities(dst []byte, q *codec.Inspection, visit func(block.Block) bool) ([]byte, error) {
	l.withDisk = l.usesDisk && (len(q.Key) == 0 || l.entityOf(q.Key).keepsOnDisk())
	dst = l.list(q, visit).AppendTo(dst)
	return dst, l.err
}

// list calls visit for records until it returns false, to say that the page is full.
func (l *lister) list(q *codec.Inspection, visit func(block.Block) bool) *codec.Listing {
	st := l.recordState
	// Another process has another order, so a cursor from there starts the listing again. So does one from before objects left the files.
	order := uint64(st.index.Hash([]byte("\x00order"))) + st.disk.returns
	if r := codec.NewReader(q.Cursor); r.Uvarint() == order {
		l.hash = hashing.KeyHash(r.Uvarint())
		l.object = r.Int(math.MaxUint16)
		l.row = r.Uvarint()
		if l.inFiles = l.withDisk && len(q.Key) == 0 && r.More(); l.inFiles {
			l.ties = r.Int(math.MaxUint16)
		}
	}
	done := true
	if l.withDisk {
		done = l.listWithDisk(q.Key, visit)
	} else if len(q.Key) == 0 {
		done = l.listAll(visit)
	} else if record := st.findRecord(q.Key); record != nil {
		done = visit(record)
	}
	if done {
		return &codec.Listing{Parts: l.parts}
	}
	cursor := varint.Append(nil, order, uint64(l.hash), uint64(l.object), l.row)
	if l.inFiles {
		cursor = varint.Append(cursor, uint64(l.ties))
	}
	return &codec.Listing{Parts: l.parts, Cursor: cursor}
}

func (l *lister) listAll(visit func(block.Block) bool) (done bool) {
	type hashed struct {
		hash   hashing.KeyHash
		record block.Block
	}
	var records []hashed
	for l.index.Directory != nil {
		records = records[:0]
		for _, s := range l.index.Slots(l.index.SegmentOf(l.hash)) {
			if s != 0 {
				key, _ := l.Block(s.Ref()).Key()
				records = append(records, hashed{l.index.Hash(key), l.Block(s.Ref())})
			}
		}
		slices.SortFunc(records, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
		for _, r := range records {
			if r.hash > l.hash {
				l.hash = r.hash
				l.object = 0
				l.row = 0
			}
			if r.hash == l.hash && !visit(r.record) {
				return false
			}
		}
		l.hash = l.index.After(l.hash)
		l.object = 0
		l.row = 0
		l.work++
		if l.hash == 0 || l.work > listWork {
			return l.hash == 0
		}
	}
	return true
}

func (l *lister) listRecord(record block.Block) (done bool) {
	key, _ := record.Key()
	e := l.entityOf(key)
	l.work++
	if e == nil {
		return true
	}
	for ; l.object < len(e.objects); l.object, l.row = l.object+1, 0 {
		o := &e.objects[l.object]
		record, trees := l.holding(record, o)
		if record == nil || o.isTable && (l.rules < codec.RulesV8 || !o.TakesEvents()) {
			continue
		}
		if s := record.Overflow(o.ID); l.rules >= codec.RulesV4 && s.Exists() && codec.LoadTime(record[s.Start:]) >= l.period.From {
			l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID, Row: codec.OverflowRow})
		}
		s := record.Find(o.ID)
		if !s.Exists() || s.Start == s.End {
			continue
		}
		data, isTree := record[s.Start:s.End], s.Form() == block.FormTree
		if o.isTable {
			if l.storedVersion(&view{object: o, data: data, isTree: isTree, trees: trees}).isByEventIn(l.period) {
				l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID})
			}
		} else if o.content != tree.HoldsItems {
			if !l.listRows(&view{object: o, key: key, data: data, isTree: isTree, trees: trees}) {
				return false
			}
		} else if isTree || o.isGrouped() && run.Run(data).Newest() >= o.floor(l.period.From) || l.period.Overlaps(codec.Period{From: run.Run(data).Oldest(), To: run.Run(data).Newest() + 1}) {
			l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID})
		}
	}
	return true
}

func (l *lister) listRows(v *view) (done bool) {
	key, o, data, isTree := v.key, v.object, v.data, v.isTree
	last := uint64(math.MaxUint64)
	if o.content == tree.HoldsBuckets {
		l.row, last = max(l.row, uint64(l.period.From/o.Bucket)), uint64(max(l.period.To-1, 0)/o.Bucket)
	}
	var p tree.Path
	if isTree {
		t := l.treeOf(v, 0)
		if t.Root == 0 {
			return true
		}
		l.trees.Seek(&p, t, tree.Latest(l.row))
		data = l.Block(p.Leaf).Body()
	}
	for {
		var t table.Table
		t.Open(data)
		for i, _ := t.Search(l.row); i < t.Rows; i++ {
			r := t.Row(i)
			if r.Key > last {
				return true
			}
			l.work++
			if l.work > listWork {
				l.row = r.Key
				return false
			}
			if l.searches {
				l.listMemberIfSearched(key, o, r)
			} else if o.content == tree.HoldsBuckets || l.seenInPeriod(o, r) || l.returnsIn(l.period, key, o, r.Key) {
				l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID, Row: r.Key})
			}
		}
		if !isTree || !l.trees.Step(&p, 1) {
			return true
		}
		data = l.Block(p.Leaf).Body()
	}
}

func (l *lister) seenInPeriod(o *object, member table.Row) bool {
	last := codec.Period{From: member.A * o.unit, To: (member.A + 1) * o.unit}
	if first := member.A - member.B; l.longRuns && o.FirstSeen && first < min(l.period.From, o.horizon(member.A)) {
		return member.A >= l.period.From
	}
	return l.period.Overlaps(last) || (o.FirstSeen && l.period.Contains(member.A-member.B))
}

// UpdateReader tells a tool what an encoded update gives to objects. It is for one goroutine.
type UpdateReader struct {
	schema *parsedSchema
	inputs [maxInputs]input
}

// NewUpdateReader returns a reader of the updates of one version of a schema.
func NewUpdateReader(s *schema.Schema) *UpdateReader {
	parsed := &parsedSchema{schema: s, layout: codec.NewLayout(s)}
	parsed.compile()
	return &UpdateReader{schema: parsed}
}

// Inputs calls visit for each object that takes the update. member is the hash of what a set is given, or the checksum of a table's row.
func (r *UpdateReader) Inputs(key, body []byte, visit func(object *codec.Slot, member uint64)) {
	n := r.schema.entityOf(key).parseInputs(body, r.inputs[:])
	for _, in := range r.inputs[:max(n, 0)] {
		if in.object.isTable {
			visit(in.object.Slot, in.object.versionAt(0, in.cells).checksum())
		} else if !in.object.hidden {
			visit(in.object.Slot, uint64(in.value))
		}
	}
}
