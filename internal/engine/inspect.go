package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// inspect answers the questions that import, repair and consumers ask of a whole shard.
func (st *store) inspect(dst, query []byte, now int64) ([]byte, error) {
	q, err := codec.ParseInspection(query)
	switch {
	case err != nil:
		return nil, ErrInvalid
	case st.rules < codec.RulesV2:
		return nil, ErrUnavailable
	case q.Kind == codec.InspectLedger:
		return st.describeLedger(now).AppendTo(dst), nil
	case q.Kind == codec.InspectStreams:
		return st.describeStreams(now).AppendTo(dst), nil
	case q.Kind == codec.InspectUpdates:
		return st.tryUpdates(dst, q.Batch)
	case q.Kind == codec.InspectContents:
		l := &lister{store: st, period: q.Period}
		return l.list(&q, l.listRecord).AppendTo(dst), nil
	case q.Kind == codec.InspectMentions:
		l := &lister{store: st}
		l.mentions, err = codec.ParseMentions(q.Batch)
		if err != nil {
			return nil, ErrInvalid
		}
		return l.list(&q, l.listMentions).AppendTo(dst), nil
	default:
		return nil, ErrInvalid
	}
}

func (st *store) describeLedger(now int64) *codec.Ledger {
	l := &codec.Ledger{
		Basis: codec.Basis{Revision: st.revision, NextID: st.ids.tail}, Version: st.schema.Version, LastRepair: st.repair.left,
		Now: max(now, st.stamp), Settled: st.settled(max(now, st.stamp)), DroppedUpTo: st.droppedUpTo,
		Revisions: st.revisions.count, RevisedSinceBackup: st.revisions.sinceBackup(),
		Spans: map[schema.EntityID][]codec.Span{}, Lacking: map[codec.ObjectRef]int64{},
	}
	if st.erasures {
		l.ErasedUpTo = st.erasedUpTo
	}
	for i, e := range st.entities {
		for _, s := range st.ledgers[i].spans {
			l.Spans[e.id] = append(l.Spans[e.id], s.Span)
		}
	}
	for _, o := range st.objects {
		if before := st.history(o).completeFrom; before > 0 {
			l.Lacking[codec.ObjectRef{Entity: o.entity, Object: o.ID}] = before
		}
	}
	for _, lost := range st.losses {
		l.Losses = append(l.Losses, lost.Loss)
	}
	return l
}

// tryUpdates appends, for each update of a batch, whether it is new (Saved), or why it is not known to be.
func (st *store) tryUpdates(dst, command []byte) ([]byte, error) {
	var batch codec.Batch
	if !batch.Open(command) || batch.Count > codec.MaxInspectedUpdates {
		return nil, ErrInvalid
	}
	if batch.Version != st.schema.Version {
		return nil, ErrWrongSchema
	}
	for range batch.Count {
		key, body, time := batch.Next()
		e := st.entityOf(key)
		if e == nil {
			return nil, ErrInvalid
		}
		u := update{key: key, time: time, entity: e.ordinal, id: newEventID(body, st.boundHash(key))}
		dst = append(dst, byte(st.tryUpdate(&u)))
	}
	return dst, nil
}

func (st *store) tryUpdate(u *update) codec.Outcome {
	if st.erased(u.key, u.time) {
		return codec.Erased
	}
	if at, found := st.ids.find(u.id); found {
		// Unlike a retry, a row is not excused by a change of the schema's fields: its new values were never taken.
		if held := st.ids.at(at).fingerprint; held != u.id.fingerprint && held != u.datedFingerprint() {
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
	*store
	period   codec.Period
	mentions codec.Mentions
	parts    []codec.Part
	work     int
	// Where it is:
	hash   keyHash
	object int
	row    uint64
}

// list calls visit for records until it returns false, to say that the page is full.
func (l *lister) list(q *codec.Inspection, visit func(block) bool) *codec.Listing {
	st := l.store
	// Another process has another order, so a cursor from there starts the listing again.
	order := uint64(st.hash([]byte("\x00order")))
	if r := codec.NewReader(q.Cursor); r.Uvarint() == order {
		l.hash, l.object, l.row = keyHash(r.Uvarint()), r.Int(math.MaxUint16), r.Uvarint()
	}
	done := true
	if len(q.Key) == 0 {
		done = l.listAll(visit)
	} else if s := st.find(q.Key, st.hash(q.Key)); s != nil {
		done = visit(st.block(s.ref()))
	}
	if done {
		return &codec.Listing{Parts: l.parts}
	}
	return &codec.Listing{Parts: l.parts, Cursor: appendUvarints(nil, order, uint64(l.hash), uint64(l.object), l.row)}
}

func (l *lister) listAll(visit func(block) bool) (done bool) {
	type hashed struct {
		hash   keyHash
		record block
	}
	var records []hashed
	for l.index.directory != nil {
		records = records[:0]
		for _, s := range l.slots(l.index.segmentOf(l.hash)) {
			if s != 0 {
				key, _ := l.block(s.ref()).key()
				records = append(records, hashed{l.store.hash(key), l.block(s.ref())})
			}
		}
		slices.SortFunc(records, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
		for _, r := range records {
			if r.hash > l.hash {
				l.hash, l.object, l.row = r.hash, 0, 0
			}
			if r.hash == l.hash && !visit(r.record) {
				return false
			}
		}
		l.hash, l.object, l.row = l.index.after(l.hash), 0, 0
		l.work++
		if l.hash == 0 || l.work > listWork {
			return l.hash == 0
		}
	}
	return true
}

func (l *lister) listRecord(record block) (done bool) {
	key, _ := record.key()
	e := l.entityOf(key)
	l.work++
	if e == nil {
		return true
	}
	for ; l.object < len(e.objects); l.object, l.row = l.object+1, 0 {
		o := &e.objects[l.object]
		s := record.find(o.ID)
		if !s.exists() || s.start == s.end {
			continue
		}
		data, isTree := record[s.start:s.end], s.form() == formTree
		if o.content != holdsItems {
			if !l.listRows(key, o, data, isTree) {
				return false
			}
		} else if isTree || l.period.Overlaps(codec.Period{From: run(data).oldest(), To: run(data).newest() + 1}) {
			l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID})
		}
	}
	return true
}

func (l *lister) listRows(key []byte, o *object, data []byte, isTree bool) (done bool) {
	last := uint64(math.MaxUint64)
	if o.content == holdsBuckets {
		l.row, last = max(l.row, uint64(l.period.From/o.Bucket)), uint64(max(l.period.To-1, 0)/o.Bucket)
	}
	var p path
	if isTree {
		tree := l.treeAt(data, 0)
		if tree.root == 0 {
			return true
		}
		l.seek(&p, tree, latest(l.row))
		data = l.block(p.leaf).body()
	}
	for {
		var t table
		t.open(data)
		for i, _ := t.search(l.row); i < t.rows; i++ {
			r := t.row(i)
			if r.key > last {
				return true
			}
			l.work++
			if l.work > listWork {
				l.row = r.key
				return false
			}
			if o.content == holdsBuckets || l.seenInPeriod(o, r) {
				l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID, Row: r.key})
			}
		}
		if !isTree || !l.step(&p, 1) {
			return true
		}
		data = l.block(p.leaf).body()
	}
}

func (l *lister) seenInPeriod(o *object, member row) bool {
	last := codec.Period{From: member.a * o.unit, To: (member.a + 1) * o.unit}
	return l.period.Overlaps(last) || (o.FirstSeen && l.period.Contains(member.a-member.b))
}

// UpdateReader tells a tool what an encoded update gives to objects. It is for one goroutine.
type UpdateReader struct {
	schema *parsedSchema
	inputs [schema.MaxObjects + 1]input
}

// NewUpdateReader returns a reader of the updates of one version of a schema.
func NewUpdateReader(s *schema.Schema) *UpdateReader {
	parsed := &parsedSchema{schema: s, layout: codec.NewLayout(s)}
	parsed.compile()
	return &UpdateReader{schema: parsed}
}

// Inputs calls visit for each object that takes the update. member is the hash of what a set is given.
func (r *UpdateReader) Inputs(key, body []byte, visit func(object *codec.Slot, member uint64)) {
	n := r.schema.entityOf(key).parseInputs(body, r.inputs[:])
	for _, in := range r.inputs[:max(n, 0)] {
		if !in.object.hidden {
			visit(in.object.Slot, uint64(in.value))
		}
	}
}
