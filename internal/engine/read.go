package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Read appends the answer to a query, taken from one moment of the entity's state. index is that of the last entry
// that was wholly applied. The questions' "now" is the later of now and the shard's stamp. On an error dst comes back
// as it was.
func (s *Shard) Read(dst, query []byte, now int64) (answer []byte, index uint64, err error) {
	return s.ReadOver(dst, query, nil, now)
}

// ReadOver is Read for a query that may count pending updates. Those must then include the query's own event.
func (s *Shard) ReadOver(dst, query []byte, pending *Overlay, now int64) (answer []byte, index uint64, err error) {
	answer, index, err = s.ReadWithin(dst, query, pending, now, smallAnswerBytes)
	if needed, ok := errors.AsType[NeedsRoom](err); ok {
		// Finding that much memory takes longer than filling it, and must not keep writes waiting.
		roomy := slices.Grow(dst, int(needed+needed/8))
		clear(roomy[len(roomy):cap(roomy)])
		return s.ReadWithin(roomy, query, pending, now, maxAnswerBytes)
	}
	return answer, index, err
}

// NeedsRoom is an error of ReadWithin, and the size of the answer.
type NeedsRoom int

func (n NeedsRoom) Error() string { return fmt.Sprintf("the answer needs %d bytes", int(n)) }

// ReadWithin is ReadOver, but only measures an answer whose items would take it past room bytes.
func (s *Shard) ReadWithin(dst, query []byte, pending *Overlay, now int64, room int) (answer []byte, index uint64, err error) {
	arena.PrefetchValue(s, shardReadBytes)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.serving() {
		return dst, s.index, ErrUnavailable
	}
	answer, err = s.read(dst, query, pending, now, room)
	if err != nil {
		return dst, s.index, err
	}
	return answer, s.index, nil
}

func (s *Shard) read(dst, query []byte, pending *Overlay, now int64, room int) ([]byte, error) {
	st := s.store
	if codec.IsInspection(query) {
		return st.inspect(dst, query, now)
	}
	r := codec.NewReader(query)
	version, key := r.QueryHeader()
	if !r.More() {
		return nil, ErrInvalid
	}
	hash := st.hash(key)
	if x := &st.index; x.directory != nil {
		x.segmentOf(hash).likely(st.pool, hash).prefetch(st.pool)
	}
	e, start := st.entityOf(key), len(dst)
	var v view
	v.key, v.now, v.maxLength = key, min(max(now, st.stamp), api.MaxTimeMillis), start+room
	own := r.OwnEvent()
	switch {
	case r.Failed() || (own.Use.CountsPending() && pending == nil):
		return nil, ErrInvalid
	case own.Use != codec.NoEvent && version != st.schema.Version:
		return nil, ErrWrongSchema
	case own.Use != codec.NoEvent:
		dst = append(dst, 0) // for the verdict
	}
	if r.Pinned() {
		if version < st.schema.Version {
			return nil, ErrWrongSchema
		}
		dst = codec.AppendTime(dst, v.now)
	}
	if slot := st.find(key, hash); slot != nil {
		v.record = st.block(slot.ref())
		if *slot&slotHasTrees != 0 {
			st.probeQuery(e, v.record, r, v.now)
		}
	} else if !st.owns(key) {
		return nil, ErrInvalid
	}
	if own.Use != codec.NoEvent {
		outcome := codec.Saved
		if own.Use.CountsPending() {
			outcome = pending.cover(s, &v, e, own)
		} else if len(own.Body) > 0 {
			outcome = st.recognise(&update{time: own.Time, id: newEventID(own.Body, st.boundHash(key))}, codec.Saved)
		}
		dst[start], v.holdsOwnEvent = byte(outcome), outcome == codec.Duplicate && own.Use != codec.CountEvent
	}
	for n := 0; r.More(); n++ {
		r.Ask(&v.ask)
		if r.Failed() || n == api.MaxQuestions {
			return nil, ErrInvalid
		}
		// Objects keep their IDs and meanings, so a query for another version is good if what it names is here.
		v.object = e.object(v.ask.Object)
		if v.object == nil || !v.answers(&v.ask) {
			if version != st.schema.Version {
				return nil, ErrWrongSchema
			}
			return nil, ErrInvalid
		}
		dst = st.answer(dst, &v)
		if len(dst)-start+v.unwritten > maxAnswerBytes || v.leaves > maxQueryLeaves {
			return nil, ErrTooLarge
		}
	}
	switch {
	case v.unwritten > 0 && room >= maxAnswerBytes:
		return nil, ErrTooLarge
	case v.unwritten > 0:
		return nil, NeedsRoom(len(dst) - start + v.unwritten)
	}
	return dst, nil
}

// These bound a query's work under its shard's lock. Only long sequences can reach them.
const (
	smallAnswerBytes = 64 << 10
	maxAnswerBytes   = api.MaxRequestBytes
	maxQueryLeaves   = 2 * schema.MaxSequenceLimit // a leaf may hold one item
)

func (o *object) answers(ask *codec.Ask) bool {
	switch {
	case !ask.Since && ask.Span > o.Keep, ask.FromV1 && o.NeedsV2():
		return false
	case ask.Op == codec.OpItems:
		return o.content == holdsItems || (o.List > 0 && !ask.All && ask.End == 0)
	case ask.Op == codec.OpValue:
		return o.content == holdsBuckets || (o.content == holdsMembers && ask.End == 0)
	default:
		return o.content == holdsMembers && (ask.Op != codec.OpFirst || o.FirstSeen)
	}
}

// view is one entity's object, as a question sees it.
type view struct {
	*object
	ask    codec.Ask
	key    []byte
	now    int64
	record block  // nil for an entity that has none
	data   []byte // of the object's section
	isTree bool
	start  int64 // of the window
	from   int64 // what is earlier is outside the window, or has expired
	until  int64 // this and what is later is outside it too

	// For the whole query:
	pending       []pendingInput // of all the entity's objects
	holdsOwnEvent bool           // the state has the event that the query is to leave out
	maxLength     int            // of the buffer that takes its answers
	unwritten     int            // bytes of items that didn't fit
	leaves        int            // of sequences, visited so far
}

// turn points a view at an object of its entity, for a window that starts at from.
func (st *store) turn(v *view, o *object, from int64) *view {
	var s section
	v.object, v.start, v.from = o, from, from
	if v.record != nil {
		s, v.from = v.record.find(o.ID), max(from, st.cutFor(o, v.record))
	}
	v.data, v.isTree = v.record[s.start:s.end], s.form() == formTree
	return v
}

func (st *store) answer(dst []byte, v *view) []byte {
	o, ask := v.object, &v.ask
	from := o.floor(ask.Start(v.now))
	if ask.Since && from < o.horizon(v.now) {
		return codec.AppendAnswer(dst, codec.FormPastKeep, codec.GapNone, from, 0)
	}
	v.until = math.MaxInt64
	if ask.End != 0 {
		v.until = o.floor(ask.Until(v.now))
		dst = codec.AppendUntil(dst, v.until)
	}
	gap := st.gap(st.turn(v, o, from), from).For(ask)
	var (
		form  codec.Form
		value int64
	)
	switch {
	case ask.Op == codec.OpItems && o.List > 0:
		gap = cmp.Or(gap, st.gap(st.turn(v, &o.parts[0], from), from))
		return st.appendItems(dst, v, gap, from)
	case ask.Op == codec.OpItems:
		return st.appendItems(dst, v, gap, from)
	case ask.Op != codec.OpValue:
		form, value = st.member(v, ask)
		if ask.Op == codec.OpFirst && form == codec.FormTime && gap == codec.GapNone && st.rules >= codec.RulesV2 {
			gap = st.firstSeenGap(v, value).For(ask)
		}
	case o.fold != foldNone && len(o.parts) > 0:
		form, value = st.statistic(v, from)
	case o.fold != foldNone:
		form, value = st.count(v)
	default:
		value = st.storedMembers(v) + v.pendingMembers()
	}
	return codec.AppendAnswer(dst, form, gap, from, value)
}

func (st *store) storedMembers(v *view) int64 {
	if v.isTree {
		return st.membersInTree(st.treeAt(v.data, 1), uint64(v.from/v.Bucket))
	}
	return membersSince(v.data, v.from/v.unit)
}

func (st *store) gap(v *view, from int64) codec.Gap {
	if from < st.wholeFrom {
		window := codec.Period{From: from, To: math.MaxInt64}
		if v.content == holdsBuckets { // in a sequence, later events displace earlier ones
			window.To = v.until
		}
		if gap := st.periodGap(v, window, false); gap != codec.GapNone {
			return gap
		}
	}
	if record := v.record; st.overflows && v.takes == takesMember && record != nil {
		if s := record.overflow(v.ID); s.exists() && codec.LoadTime(record[s.start:]) >= v.from {
			return codec.GapMaxMembers
		}
	}
	switch {
	case v.takes == takesMember && v.pendingOverflow():
		return codec.GapMaxMembers
	case v.holdsOwnEvent:
		return codec.GapOwnEvent
	}
	return codec.GapNone
}

// storedSighting returns a member's sighting, if its last is in the view's window.
func (st *store) storedSighting(v *view, member uint64) (_ sighting, found bool) {
	data, from := v.data, v.from
	if v.isTree {
		data = nil
		if members := st.treeAt(v.data, 0); members.root != 0 {
			var p path
			st.seek(&p, members, latest(member))
			leaf := st.block(p.leaf)
			data, from = leaf.body(), max(from, st.cutFor(v.object, leaf))
		}
	}
	var t table
	t.open(data)
	i, found := t.search(member)
	if !found {
		return sighting{}, false
	}
	r := t.row(i)
	return sighting{(r.a - r.b) * v.unit, r.a * v.unit}, r.a >= from/v.unit
}

func (st *store) member(v *view, ask *codec.Ask) (codec.Form, int64) {
	seen, found := v.pendingSighting(ask.Member)
	if found {
		found = seen.last >= v.start
	} else {
		seen, found = st.storedSighting(v, ask.Member)
	}
	switch {
	case ask.Op == codec.OpMember && found:
		return codec.FormInt, 1
	case ask.Op == codec.OpMember:
		return codec.FormInt, 0
	case !found:
		return codec.FormNone, 0
	case ask.Op == codec.OpFirst:
		return codec.FormTime, seen.first
	default:
		return codec.FormTime, seen.last
	}
}
