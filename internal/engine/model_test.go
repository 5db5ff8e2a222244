package engine

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// model is the plain twin of a shard: for each entity's object, a list of the events that it took.
type model struct {
	schema        *schema.Schema
	stamp         int64
	newest        int64
	lists         map[listKey][]kept
	saved         map[[2]string]savedID // by entity and event ID
	erased        map[string]int64
	overflow      map[listKey]int64
	completeFrom  map[objectKey]int64
	oldLimits     map[objectKey][]oldLimit
	oldRulesUntil int64 // the latest time that an event saved under RulesV1 can have
}

type (
	objectKey struct {
		entity schema.EntityID
		object schema.ObjectID
	}
	listKey struct {
		objectKey
		key string
	}
	kept struct {
		time, first int64 // first is of a set's member
		row         schema.Row
	}
	oldLimit struct {
		limit int
		upTo  int64
	}
	savedID struct {
		stamp  int64
		fields string
	}
)

func newModel(s *schema.Schema) *model {
	return &model{
		schema: s, lists: map[listKey][]kept{}, saved: map[[2]string]savedID{}, erased: map[string]int64{},
		overflow: map[listKey]int64{}, completeFrom: map[objectKey]int64{}, oldRulesUntil: math.MaxInt64, oldLimits: map[objectKey][]oldLimit{},
	}
}

func objectsOf(e *schema.Entity) []schema.Object {
	if e.SeenKeep == 0 {
		return e.Objects
	}
	return append(slices.Clone(e.Objects), schema.Object{Kind: schema.Distinct, Keep: e.SeenKeep, Bucket: 1, FirstSeen: true, MaxMembers: 1})
}

func floorTo(time int64, o *schema.Object) int64 { return time - time%max(o.Bucket, 1) }

func keyText(e *schema.Entity, parts []string) string { return fmt.Sprintf("%d%q", e.ID, parts) }

// expire forgets what no question can reach, so that it stays lost if a keep is raised or the stamp is rewound.
func (m *model) expire() {
	for key, list := range m.lists {
		horizon := int64(1 << 62)
		if o := m.object(key.objectKey); o != nil {
			horizon = floorTo(m.stamp-o.Keep, o)
		}
		m.lists[key] = slices.DeleteFunc(list, func(k kept) bool { return k.time < horizon })
		if m.overflow[key] < horizon {
			delete(m.overflow, key)
		}
	}
}

func (m *model) object(key objectKey) *schema.Object {
	if e := m.schema.EntityByID(key.entity); e != nil {
		for _, o := range objectsOf(e) {
			if o.ID == key.object {
				return &o
			}
		}
	}
	return nil
}

func (m *model) setSchema(next *schema.Schema) {
	m.expire()
	for i := range next.Entities {
		for _, o := range objectsOf(&next.Entities[i]) {
			key := objectKey{next.Entities[i].ID, o.ID}
			if old := m.object(key); old == nil {
				m.completeFrom[key] = max(m.stamp, m.newest+1)
			} else if o.Keep > old.Keep {
				m.completeFrom[key] = max(m.completeFrom[key], floorTo(m.stamp-old.Keep, old))
			}
			if old := m.object(key); old != nil && old.Limit < o.Limit && o.Kind == schema.Sequence {
				m.oldLimits[key] = append(m.oldLimits[key], oldLimit{old.Limit, m.newest})
			}
		}
	}
	m.schema = next
	m.expire()
}

func (m *model) erase(e *schema.Entity, parts []string) {
	for _, o := range objectsOf(e) {
		key := listKey{objectKey{e.ID, o.ID}, keyText(e, parts)}
		delete(m.lists, key)
		delete(m.overflow, key)
	}
	m.erased[keyText(e, parts)] = max(m.stamp, m.newest)
}

// remembers reports whether an ID is certainly still known. Tests resend no other.
func (m *model) remembers(savedAt int64) bool { return m.stamp-savedAt <= m.schema.RememberIDs }

// save returns the outcome for each entity of the event.
func (m *model) save(e *api.Event, imported bool) (outcomes []codec.Outcome) {
	row := make(schema.Row, m.schema.RowLen())
	if _, err := m.schema.Bind(row, e); err != nil {
		panic(err)
	}
	at, fields := e.Time.UnixMilli(), fmt.Sprint(row)
	for i := range m.schema.Entities {
		entity := &m.schema.Entities[i]
		if !entity.HasKey(row) {
			continue
		}
		var parts []string
		for _, field := range entity.Key {
			parts = append(parts, row[field].String())
		}
		key, outcome := keyText(entity, parts), codec.Saved
		switch before, known := m.saved[[2]string{key, e.ID}]; {
		case known && before.fields == fields:
			outcome = codec.Duplicate
		case known:
			outcome = codec.IDConflict
		case at > m.stamp+minute:
			outcome = codec.TooEarly
		case !imported && at < m.stamp-5*minute:
			outcome = codec.TooLate
		case imported && at <= m.erased[key]:
			outcome = codec.Duplicate
		default:
			m.saved[[2]string{key, e.ID}], m.newest = savedID{m.stamp, fields}, max(m.newest, at)
			for _, o := range objectsOf(entity) {
				if o.Takes(row) && at >= floorTo(m.stamp-o.Keep, &o) {
					for _, taken := range rowsTakenBy(&o, row) {
						m.add(listKey{objectKey{entity.ID, o.ID}, key}, &o, kept{at, at, taken})
					}
				}
			}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// rowsTakenBy gives a set of a list's elements a row for each.
func rowsTakenBy(o *schema.Object, row schema.Row) (rows []schema.Row) {
	if !o.OfList {
		return []schema.Row{row}
	}
	for _, element := range strings.Split(strings.Trim(row[o.Input].Text(), `["]`), `","`) {
		rows = append(rows, slices.Clone(row))
		rows[len(rows)-1][o.Input] = api.StringValue(element)
	}
	return rows
}

func (m *model) add(key listKey, o *schema.Object, k kept) {
	list := m.lists[key]
	if o.Grouping == schema.GroupedBy {
		m.addToGroup(key, o, k)
		return
	}
	if o.Grouping == schema.GroupedAt && !k.row[o.Fields[0]].IsAbsent() {
		k.time = min(k.time, k.row[o.Fields[0]].Int())
	}
	if o.Kind != schema.Distinct {
		m.lists[key] = append(list, k)
		return
	}
	horizon, size := floorTo(m.stamp-o.Keep, o), 0
	for i := range list {
		switch old := &list[i]; {
		case old.time < horizon:
		case o.ID == codec.SeenObject || old.row[o.Input] == k.row[o.Input]:
			if k.time >= old.time { // it goes after the others of its time
				k.first = min(old.first, k.time)
				m.lists[key] = append(slices.Delete(list, i, i+1), k)
			} else {
				old.first = min(old.first, k.time)
			}
			return
		default:
			size++
		}
	}
	m.lists[key] = list
	if size >= o.MaxMembers {
		m.overflow[key] = max(m.overflow[key], k.time)
	} else {
		m.lists[key] = append(list, k)
	}
}

// answer returns what show should give for a question, and the window's start.
func (m *model) answer(q *api.Question, now int64) (string, int64) {
	e := m.schema.Entity(q.Entity)
	objects := objectsOf(e)
	o := &objects[slices.IndexFunc(objects, func(o schema.Object) bool { return o.Name == q.Object })]
	now = max(now, m.stamp)
	end, until := now-q.Ago.Milliseconds(), int64(math.MaxInt64)
	if !q.Until.IsZero() {
		end = q.Until.UnixMilli()
	}
	if q.Ago != 0 || !q.Until.IsZero() {
		until = floorTo(end, o)
	}
	from := floorTo(end-q.Window.Milliseconds(), o)
	if !q.Since.IsZero() {
		from = floorTo(q.Since.UnixMilli(), o)
	}
	if from < floorTo(now-o.Keep, o) {
		return string(api.CodeInvalid), 0
	}
	key := listKey{objectKey{e.ID, o.ID}, keyText(e, q.KeyParts)}
	window := slices.DeleteFunc(slices.Clone(m.lists[key]), func(k kept) bool {
		return k.time < from || (!q.Member.IsAbsent() && k.row[o.Input] != q.Member)
	})
	slices.SortStableFunc(window, func(a, b kept) int { return cmp.Compare(a.time, b.time) })
	cutOff := false
	if o.Kind == schema.Sequence {
		cutOff = len(window) > o.Limit || (len(window) == o.Limit && from <= m.oldRulesUntil)
		window = window[max(0, len(window)-o.Limit):]
	}
	for _, old := range m.oldLimits[key.objectKey] {
		for len(window) > old.limit && window[old.limit].time <= old.upTo {
			window, cutOff = window[1:], true
		}
	}
	window = slices.DeleteFunc(window, func(k kept) bool { return k.time >= until })
	window = window[:max(0, len(window)-q.Skip)]
	cutOff = cutOff && (q.Last == 0 || len(window) < q.Last)
	text := m.value(o, q, window)
	if o.Grouping == schema.GroupedBy {
		text = m.groups(o, from, window)
	}
	if text == string(api.CodeOverflow) {
		return text, 0
	}
	needed := from
	if o.Kind == schema.Sequence && q.Last > 0 && len(window) >= q.Last {
		needed = window[len(window)-q.Last].time
	}
	if needed < m.completeFrom[key.objectKey] || m.overflow[key] >= from || cutOff {
		text += "+"
	}
	return text, from
}

func (m *model) value(o *schema.Object, q *api.Question, window []kept) string {
	switch {
	case o.Kind == schema.Sequence:
		return m.items(o, cmp.Or(q.Last, o.Limit), window)
	case q.Last > 0:
		return m.items(&schema.Object{Fields: []schema.FieldID{o.Input}}, q.Last, window)
	case o.Kind == schema.Mean || o.Kind == schema.Stddev:
		return statistic(o, window)
	case len(window) == 0 && (q.Seen != "" || o.Kind == schema.Min || o.Kind == schema.Max):
		return "none"
	case q.Seen == api.SeenFirst:
		return fmt.Sprint(window[0].first)
	case q.Seen == api.SeenLast && o.FirstSeen:
		return fmt.Sprint(window[0].time)
	case q.Seen == api.SeenLast:
		return fmt.Sprint(floorTo(window[0].time, o))
	case o.Kind == schema.Count || o.Kind == schema.Distinct:
		return fmt.Sprint(len(window))
	}
	isFloat := m.schema.FieldByID(o.Input).Type == schema.Float
	result := new(big.Float).SetPrec(4096)
	for i, k := range window {
		v := new(big.Float).SetInt64(k.row[o.Input].Int())
		if isFloat {
			v = big.NewFloat(k.row[o.Input].Float())
		}
		if o.Kind == schema.Sum {
			result.Add(result, v)
		} else if i == 0 || (v.Cmp(result) < 0) == (o.Kind == schema.Min) {
			result.Set(v)
		}
	}
	if isFloat {
		f, _ := result.Float64()
		return fmt.Sprint(f)
	}
	if n, accuracy := result.Int64(); accuracy == big.Exact {
		return fmt.Sprint(n)
	}
	return string(api.CodeOverflow)
}

// statistic takes two passes, as the definition does.
func statistic(o *schema.Object, window []kept) string {
	number := func() *big.Float { return new(big.Float).SetPrec(512) }
	values, mean, squares := make([]*big.Float, len(window)), number(), number()
	for i, k := range window {
		values[i] = number().SetInt64(k.row[o.Input].Int())
		if k.row[o.Input].Kind() == api.KindFloat {
			values[i].SetFloat64(k.row[o.Input].Float())
		}
		mean.Add(mean, values[i])
	}
	if len(window) == 0 || (len(window) == 1 && o.Kind == schema.Stddev) {
		return "none"
	}
	result, _ := mean.Quo(mean, big.NewFloat(float64(len(window)))).Float64()
	if o.Kind == schema.Stddev {
		for _, v := range values {
			squares.Add(squares, v.Mul(v.Sub(v, mean), v))
		}
		result, _ = squares.Sqrt(squares.Quo(squares, big.NewFloat(float64(len(window)-1)))).Float64()
	}
	return fmt.Sprint(result)
}

func (m *model) items(o *schema.Object, last int, window []kept) string {
	window = window[max(0, len(window)-last):]
	var text strings.Builder
	fmt.Fprintf(&text, "%d items", len(window))
	for _, k := range slices.Backward(window) {
		var fields []api.Field
		for _, id := range o.Fields {
			if !k.row[id].IsAbsent() {
				fields = append(fields, api.Field{Name: m.schema.FieldByID(id).Name, Value: k.row[id]})
			}
		}
		text.Write(appendItem(nil, k.time, fields))
	}
	return text.String()
}
