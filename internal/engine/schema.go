package engine

import (
	"bytes"
	"encoding/json"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// parsedSchema is immutable, and shared among shards.
type parsedSchema struct {
	entities      []entity
	byKeyByte     [0x80]*entity // those whose ID takes one byte of a key
	rememberIDs   int64         // the schema's, one load nearer
	shortestKeep  int64
	hasLists      bool      // some set takes a list
	objects       []*object // of all entities, by ordinal
	schema        *schema.Schema
	layout        *codec.Layout
	longestBucket int64
	reductions    *codec.Reductions
	text          []byte
	returning     []codec.ObjectRef // see tomemory.go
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
	parsed := parseSchemaText(text)
	if parsed != nil {
		p.schema.Store(parsed)
	}
	return parsed
}

func parseSchemaText(text []byte) *parsedSchema {
	s := new(schema.Schema)
	if jsonValues(text) > maxSchemaValues || json.Unmarshal(text, s) != nil {
		return nil
	}
	parsed := &parsedSchema{schema: s, text: bytes.Clone(text)}
	if !parsed.runnable() {
		return nil
	}
	parsed.layout = codec.NewLayout(s)
	parsed.reductions = codec.NewReductions(s, parsed.layout)
	parsed.compile()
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
	if len(s.Fields) > schema.MaxFields || len(s.Entities) > schema.MaxEntities || s.LastObject == deltaObject && s.UsesDisk() {
		return false
	}
	if s.Version == 0 || !within(s.RememberIDs, api.MinRememberIDs.Milliseconds(), schema.MaxRememberIDs) {
		return false
	}
	entities, objects := map[schema.EntityID]bool{0: true}, map[schema.ObjectID]bool{codec.SeenObject: true}
	for _, e := range s.Entities {
		if entities[e.ID] || e.ObjectCount() > schema.MaxObjects || e.SetsOfLists() > schema.MaxSetsOfLists || !within(e.SeenKeep, 0, schema.MaxKeep) ||
			e.SeenOnDisk && e.SeenKeep < schema.MinKeepOnDisk {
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
	if o.LimitRaised && o.Kind != schema.Sequence || o.OnDisk && o.Keep < schema.MinKeepOnDisk {
		return false
	}
	if o.Table != nil && (o.Kind != schema.Sequence || o.Limit != 1 || o.LimitRaised) {
		return false
	}
	if o.Grouping != "" && !runnableGrouping(o) || o.OfList && (o.Kind != schema.Distinct || o.List != 0) {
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
			p.longestBucket = max(p.longestBucket, o.Bucket)
		}
		p.hasLists = p.hasLists || e.SetsOfLists() > 0
		e.mayEndWithEarlier = p.knowsEarlierFields()
		e.numberObjects()
		e.describeMask()
		p.entities = append(p.entities, e)
	}
	for id := range p.byKeyByte {
		p.byKeyByte[id] = p.entity(schema.EntityID(id))
	}
}

// Schema returns the shard's schema, or nil if it has none yet. The caller must not change it.
func (s *Shard) Schema() *schema.Schema {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.store.parsedSchema == nil {
		return nil
	}
	return s.store.schema
}
