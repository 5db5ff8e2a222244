package importer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// row is one row of a file, other than a blank one.
type row struct {
	line     int
	text     string
	err      error // why it isn't imported
	event    api.Event
	identity identity
	content  uint32
}

// errCutOff marks a good row that the operator has left to live traffic.
var errCutOff = errors.New("at or after the cut-off")

// parsed holds the rows of one block. Both passes recycle these, or the garbage collector would set their pace.
type parsed struct {
	rows   []row
	fields []api.Field
	read   int64  // the block's
	oddity string // the first value that only just misses a condition of the schema
}

var parsedPool = sync.Pool{New: func() any { return new(parsed) }}

// parser turns blocks into rows, the same way in both passes. It is safe for concurrent use.
type parser struct {
	format      *format
	schema      *schema.Schema
	entities    []*schema.Entity // oldest first
	keywords    []keywords
	seed        maphash.Seed
	cutOff      time.Time
	cutOffIsNow bool
}

// keywords are the strings that the schema's conditions compare a field with.
type keywords struct {
	field schema.FieldID
	words []string
}

func newParser(f *format, s *schema.Schema, cutOff time.Time, cutOffIsNow bool) *parser {
	p := &parser{format: f, schema: s, seed: maphash.MakeSeed(), cutOff: cutOff, cutOffIsNow: cutOffIsNow}
	words := map[schema.FieldID][]string{}
	for i := range s.Entities {
		p.entities = append(p.entities, &s.Entities[i])
		for _, object := range s.Entities[i].Objects {
			for _, condition := range object.Where {
				words[condition.Field] = append(words[condition.Field], condition.Strings...)
			}
		}
	}
	slices.SortFunc(p.entities, func(a, b *schema.Entity) int { return cmp.Compare(a.ID, b.ID) })
	for _, field := range s.Fields {
		if list := words[field.ID]; len(list) > 0 {
			p.keywords = append(p.keywords, keywords{field.ID, slices.Compact(slices.Sorted(slices.Values(list)))})
		}
	}
	return p
}

// parse reads a block. The first pass also wants each row's content hashed and looked over.
func (p *parser) parse(b block, firstPass bool) *parsed {
	out := parsedPool.Get().(*parsed)
	out.rows, out.fields, out.read, out.oddity = out.rows[:0], out.fields[:0], b.read, ""
	reader := rowReader{format: p.format}
	values := make(schema.Row, p.schema.RowLen())
	var scratch []byte
	for text, line := b.text, b.firstLine; text != ""; {
		out.fields = slices.Grow(out.fields, len(p.schema.Fields))
		r := row{line: line}
		var size int
		r.event, size, r.err = reader.next(text, out.fields[len(out.fields):])
		r.text, text = text[:size], text[size:]
		line += strings.Count(r.text, p.format.newline)
		if errors.Is(r.err, errBlank) {
			continue
		}
		if r.err == nil {
			r.err = p.check(&r.event, values)
		}
		if r.err == nil {
			scratch = p.appendIdentity(scratch[:0], &r.event, values)
			r.identity = identity(xxhash.Sum64(scratch))
			if !firstPass {
				out.fields = out.fields[:min(len(out.fields)+len(r.event.Fields), cap(out.fields))]
			} else if r.content = p.hashContent(values); out.oddity == "" {
				out.oddity = p.nearMiss(r.line, values)
			}
		}
		out.rows = append(out.rows, r)
	}
	return out
}

func (p *parser) check(event *api.Event, values schema.Row) error {
	if _, invalid := p.schema.Bind(values, event); invalid != nil {
		return errors.New(invalid.Message)
	}
	switch {
	case event.Time.Before(p.cutOff):
		return nil
	case p.cutOffIsNow:
		return fmt.Errorf("time: %s is in the future: check its time zone", event.Time.UTC().Format(time.RFC3339))
	}
	return errCutOff
}

// appendIdentity takes the key of the oldest entity type, so that adding types and fields changes no identity.
func (p *parser) appendIdentity(dst []byte, event *api.Event, values schema.Row) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(event.Time.UnixMilli()))
	dst = appendText(dst, event.ID)
	for _, entity := range p.entities {
		if entity.HasKey(values) {
			dst = binary.AppendUvarint(dst, uint64(entity.ID))
			for _, id := range entity.Key {
				dst = appendText(dst, values[id].String())
			}
			break
		}
	}
	return dst
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (p *parser) hashContent(values schema.Row) uint32 {
	var sum uint64
	for _, value := range values[schema.EventID+1:] {
		sum *= 0x9e3779b97f4a7c15
		if value.Kind() == api.KindString {
			sum += maphash.String(p.seed, value.Text())
		} else if !value.IsAbsent() {
			sum += maphash.Comparable(p.seed, value)
		}
	}
	return uint32(sum >> 32)
}

// nearMiss describes a value such as "Payment" where the schema counts "payment". It is valid, but rarely meant.
func (p *parser) nearMiss(line int, values schema.Row) string {
	for _, k := range p.keywords {
		text := values[k.field].Text()
		if text == "" || slices.Contains(k.words, text) {
			continue
		}
		trimmed := strings.TrimSuffix(trimPadding(text), ".")
		for _, word := range k.words {
			if strings.EqualFold(trimmed, word) {
				return fmt.Sprintf("line %d: %s is %s, which the schema's conditions don't take for %s: values are compared exactly",
					line, p.schema.FieldByID(k.field).Name, api.Quote(text), api.Quote(word))
			}
		}
	}
	return ""
}
