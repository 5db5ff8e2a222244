package engine

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// parsedSchema is immutable, and shared among shards.
type parsedSchema struct {
	entities     []entity
	byKeyByte    [0x80]*entity // those whose ID takes one byte of a key
	rememberIDs  int64         // the schema's, one load nearer
	shortestKeep int64
	objects      []*object // of all entities, by ordinal
	schema       *schema.Schema
	layout       *codec.Layout
	text         []byte
}

// entity returns nil if p is nil or has no such entity type.
func (p *parsedSchema) entity(id schema.EntityID) *entity {
	if p != nil {
		for i := range p.entities {
			if p.entities[i].id == id {
				return &p.entities[i]
			}
		}
	}
	return nil
}

// entityOf is entity for an encoded key.
func (p *parsedSchema) entityOf(key []byte) *entity {
	if p != nil && len(key) > 0 && key[0] < 0x80 {
		return p.byKeyByte[key[0]]
	}
	return p.entityOfLong(key)
}

//go:noinline
func (p *parsedSchema) entityOfLong(key []byte) *entity { return p.entity(codec.EntityOf(key)) }

// parseSchema returns nil unless text is a schema that the engine can run.
func (p *Pool) parseSchema(text []byte) *parsedSchema {
	if last := p.schema.Load(); last != nil && bytes.Equal(last.text, text) {
		return last
	}
	s := new(schema.Schema)
	if jsonValues(text) > maxSchemaValues || json.Unmarshal(text, s) != nil {
		return nil
	}
	parsed := &parsedSchema{schema: s, text: bytes.Clone(text)}
	if !parsed.runnable() {
		return nil
	}
	parsed.layout = codec.NewLayout(s)
	parsed.compile()
	p.schema.Store(parsed)
	return parsed
}

// maxSchemaValues is more than a schema file can expand to. A backup's schema may be forged, and each value of two
// bytes can take two hundred once decoded.
const maxSchemaValues = 1 << 20

// jsonValues returns about how many values a JSON text holds, without decoding it.
func jsonValues(text []byte) (values int) {
	for i, quoted := 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			values++
		}
	}
	return values
}

func within(v, low, high int64) bool { return low <= v && v <= high }

// runnable checks what the engine relies on. A schema that package schema made passes.
func (p *parsedSchema) runnable() bool {
	s := p.schema
	if len(s.Fields) > schema.MaxFields || len(s.Entities) > schema.MaxEntities {
		return false
	}
	if s.Version == 0 || !within(s.RememberIDs, api.MinRememberIDs.Milliseconds(), schema.MaxRememberIDs) {
		return false
	}
	entities, objects := map[schema.EntityID]bool{0: true}, map[schema.ObjectID]bool{codec.SeenObject: true}
	for _, e := range s.Entities {
		if entities[e.ID] || e.ObjectCount() > schema.MaxObjects || !within(e.SeenKeep, 0, schema.MaxKeep) {
			return false
		}
		entities[e.ID] = true
		for i := range e.Objects {
			o := &e.Objects[i]
			if int(o.ID)+o.Parts() > int(s.LastObject) || !runnableObject(o) {
				return false
			}
			for part := range schema.ObjectID(1 + o.Parts()) {
				if objects[o.ID+part] {
					return false
				}
				objects[o.ID+part] = true
			}
		}
	}
	return true
}

func runnableObject(o *schema.Object) bool {
	if !within(o.Keep, 1, schema.MaxKeep) || (o.FirstSeen && o.Kind != schema.Distinct) || len(o.Fields) > schema.MaxSequenceFields {
		return false
	}
	if o.List != 0 && (o.Kind != schema.Distinct || !within(int64(o.List), 1, schema.MaxList)) {
		return false
	}
	switch o.Kind {
	case schema.Sequence:
		return o.Bucket == 0 && within(int64(o.Limit), 1, schema.MaxSequenceLimit)
	case schema.Distinct:
		return within(o.Bucket, 1, schema.MaxKeep) && o.MaxMembers > 0
	case schema.Count, schema.Sum, schema.Min, schema.Max, schema.Mean, schema.Stddev:
		return within(o.Bucket, 1, schema.MaxKeep)
	default:
		return false
	}
}

func (p *parsedSchema) compile() {
	p.rememberIDs, p.shortestKeep = p.schema.RememberIDs, schema.MaxKeep
	for i := range p.layout.Entities {
		layout := &p.layout.Entities[i]
		e := entity{id: layout.ID, ordinal: i, objects: newObjects(layout), slots: len(layout.Slots), EntityLayout: layout}
		for j := range e.objects {
			o := &e.objects[j]
			o.ordinal, o.last = len(p.objects), j == len(layout.Objects)-1
			e.keepsFirstSeen = e.keepsFirstSeen || o.FirstSeen
			p.objects, p.shortestKeep = append(p.objects, o), min(p.shortestKeep, o.Keep)
		}
		p.entities = append(p.entities, e)
	}
	for id := range p.byKeyByte {
		p.byKeyByte[id] = p.entity(schema.EntityID(id))
	}
}

// canFollow reports whether the stored bytes keep their meaning under the next schema.
func (st *store) canFollow(next *parsedSchema) bool {
	if st.era == math.MaxUint16 || next.schema.LastObject < st.schema.LastObject {
		return false
	}
	return !slices.ContainsFunc(next.objects, func(o *object) bool {
		old := st.entity(o.entity).object(o.ID)
		if old == nil {
			return o.ID != codec.SeenObject && o.ID <= st.schema.LastObject
		}
		return old.takes != o.takes || old.fold != o.fold || old.Bucket != o.Bucket || old.unit != o.unit || old.Limit != o.Limit
	})
}

func (st *store) setSchema(text []byte) codec.Outcome {
	next := st.shared.parseSchema(text)
	switch {
	case next == nil:
		return codec.Invalid
	case st.parsedSchema == nil:
	case next.schema.Version <= st.schema.Version:
		return codec.Duplicate
	case !st.canFollow(next):
		return codec.Invalid
	default:
		st.era++
		if !slices.Equal(next.schema.Fields, st.schema.Fields) {
			st.ids.fieldsSince, st.streams.backlog.fieldsSince = st.ids.tail, st.streams.backlog.tail
		}
	}
	histories, sizes := make([]history, len(next.objects)), make([]int64, len(next.objects))
	for i, o := range next.objects {
		e := st.predecessor(next.entity(o.entity))
		old := e.object(o.ID)
		if old != nil && old.AddedIn != o.AddedIn && st.rules >= codec.RulesV2 {
			old = nil // it was dropped and added again, in versions that the shard has skipped
		}
		histories[i] = st.inherit(o, e, old)
		if old != nil {
			sizes[i] = st.sizes[old.ordinal]
		}
	}
	ledgers := make([]ledger, len(next.entities))
	for i := range next.entities {
		if e := st.predecessor(&next.entities[i]); e != nil {
			ledgers[i] = st.ledgers[e.ordinal]
		} else {
			ledgers[i].startID = st.ids.tail
		}
	}
	for _, dropped := range st.histories {
		if dropped.fill != nil {
			st.retired = append(st.retired, dropped.fill)
		}
	}
	st.parsedSchema, st.histories, st.sizes, st.ledgers = next, histories, sizes, ledgers
	return codec.Saved
}

// predecessor returns the present version of an entity type of the next schema, or nil if it is new to the shard.
func (st *store) predecessor(next *entity) *entity {
	e := st.entity(next.id)
	if e != nil && e.AddedIn != next.AddedIn && st.rules >= codec.RulesV2 {
		return nil
	}
	return e
}

// inherit returns the history of an object of the next schema. e and old are nil if its entity type, or it, is new to
// the shard.
func (st *store) inherit(o *object, e *entity, old *object) (h history) {
	if old == nil {
		if o.ID == codec.SeenObject && st.parsedSchema != nil {
			h.cuts = []cut{{st.era, cutAll}} // its ID is the one that is used again
		}
		// An event that was saved already may be stamped ahead. For a new type of entity, it went to other shards.
		newest := st.newest
		if e == nil {
			newest = st.stamp + maxEarliness
		}
		if o.AddedIn > 1 {
			st.lacks(o, &h, max(st.stamp, newest+1), codec.GapAdded)
			st.changedAt = max(st.changedAt, h.completeFrom)
		}
		return h
	}
	earlier := st.history(old)
	if o.Keep > old.Keep {
		st.lacks(o, earlier, st.cutAt(old), codec.GapKeepRaised)
		st.changedAt = max(st.changedAt, earlier.completeFrom)
	}
	h, *earlier = *earlier, history{}
	return h
}

func (st *store) markFilled(c *codec.Control) codec.Outcome {
	// Under another version, the import may have been for a shorter keep.
	if c.Version != st.schema.Version {
		return codec.WrongSchema
	}
	if slices.ContainsFunc(c.Objects, func(ref codec.ObjectRef) bool { return st.entity(ref.Entity).object(ref.Object) == nil }) {
		return codec.Invalid
	}
	for _, ref := range c.Objects {
		o := st.entity(ref.Entity).object(ref.Object)
		st.completeSince(o, c.Since)
		for i := range o.parts {
			st.completeSince(&o.parts[i], c.Since)
		}
	}
	return codec.Saved
}
