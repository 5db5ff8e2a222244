package ingest

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

var errCutShort = errors.New("it is cut short")

// avroReader writes one Avro value as JSON while it decodes it. It builds no tree of values, because a few bytes of
// Avro can stand for millions of items. After the first error, its methods read zeros and its loops end.
type avroReader struct {
	recordWriter
	in    []byte
	depth int
}

func avroToJSON(t *avroType, body []byte) (Record, error) {
	r := avroReader{in: body, recordWriter: recordWriter{path: make([]string, 0, 4)}}
	r.out.Grow(min(4*len(body)+256, MaxRecordBytes))
	r.value(t)
	if len(r.in) > 0 {
		r.fail(fmt.Errorf("%d bytes are left over", len(r.in)))
	}
	return r.result()
}

func (r *avroReader) long() int64 {
	n, size := binary.Varint(r.in)
	if size <= 0 || r.err != nil {
		r.fail(errCutShort)
		return 0
	}
	r.in = r.in[size:]
	return n
}

func (r *avroReader) take(n int64) []byte {
	switch {
	case n < 0 || n > int64(len(r.in)) || r.err != nil:
		r.fail(errCutShort)
	case n > MaxRecordBytes:
		r.fail(errRecordTooLarge)
	default:
		taken := r.in[:n]
		r.in = r.in[n:]
		return taken
	}
	return nil
}

// word reads a little-endian number of up to 8 bytes.
func (r *avroReader) word(size int64) uint64 {
	var bytes [8]byte
	copy(bytes[:], r.take(size))
	return binary.LittleEndian.Uint64(bytes[:])
}

// choice reads an index into a union's branches or an enum's symbols.
func (r *avroReader) choice(among int) (index int64, ok bool) {
	if index = r.long(); index < 0 || index >= int64(among) {
		r.fail(fmt.Errorf("it picks alternative %d of %d", index, among))
	}
	return index, r.err == nil
}

func (r *avroReader) value(t *avroType) {
	r.depth++
	if r.depth > maxRecordDepth {
		r.fail(fmt.Errorf("it is nested over %d deep", maxRecordDepth))
	}
	if r.err == nil {
		r.decode(t)
	}
	r.checkSize()
	r.depth--
}

func (r *avroReader) decode(t *avroType) {
	switch t.kind {
	case "null":
		r.out.Null()
	case "boolean":
		r.out.Bool(r.word(1) == 1)
	case "int", "long":
		r.integer(t.logical, r.long())
		r.markTimestamp(t)
		if t.isUnlikeParquet() {
			r.mark(unlikeParquet)
		}
	case "float":
		r.float(float64(math.Float32frombits(uint32(r.word(4)))), 32)
	case "double":
		r.float(math.Float64frombits(r.word(8)), 64)
	case "string":
		r.out.ByteStr(r.take(r.long()))
	case "bytes":
		r.bytes(t, r.take(r.long()))
	case "fixed":
		r.bytes(t, r.take(int64(t.size)))
	case "enum":
		if index, ok := r.choice(len(t.symbols)); ok {
			r.out.Str(t.symbols[index])
		}
	case "union":
		if index, ok := r.choice(len(t.branches)); ok {
			r.value(t.branches[index])
			if t.branches[index].kind == "null" {
				r.markTimestamp(t.branches...)
			}
			if t.branches[index].kind == "null" && slices.ContainsFunc(t.branches, (*avroType).isUnlikeParquet) {
				r.mark(unlikeParquet)
			}
		}
	case "array":
		r.out.ArrStart()
		for index := range r.items {
			r.child(strconv.Itoa(index), t.element)
		}
		r.out.ArrEnd()
	case "map":
		r.out.ObjStart()
		for range r.items {
			r.member(string(r.take(r.long())), t.element)
		}
		r.out.ObjEnd()
	default:
		r.record(t)
	}
}

func (r *avroReader) record(t *avroType) {
	if t.logical == variableScaleDecimal {
		scale := r.long()
		r.decimal(r.take(r.long()), scale)
		return
	}
	r.out.ObjStart()
	for _, field := range t.fields {
		r.member(field.name, field.avroType)
	}
	r.out.ObjEnd()
}

func (r *avroReader) member(name string, t *avroType) {
	r.out.FieldStart(name)
	r.child(name, t)
}

func (r *avroReader) child(name string, t *avroType) {
	r.path = append(r.path, name)
	r.value(t)
	r.path = r.path[:len(r.path)-1]
}

// items yields the index of each item of an array or a map, across its blocks.
func (r *avroReader) items(yield func(int) bool) {
	index := 0
	for count := r.long(); count != 0; count = r.long() {
		if count < 0 { // the block's size in bytes follows
			count = -count
			r.long()
		}
		for ; count > 0 && r.err == nil && yield(index); count-- {
			index++
		}
	}
}

func (r *avroReader) integer(logical string, n int64) {
	kind, unit := logical, ""
	if dash := strings.LastIndexByte(logical, '-'); dash >= 0 {
		kind, unit = logical[:dash], logical[dash+1:]
	}
	var at time.Time
	switch unit {
	case "millis":
		at = time.UnixMilli(n)
	case "micros":
		at = time.UnixMicro(n)
	case "nanos":
		at = time.Unix(0, n)
	default:
		kind = ""
	}
	if (kind == "local-timestamp" || kind == "time") && at.Nanosecond()%int(time.Millisecond) != 0 {
		r.mark(cutToMillis)
	}
	switch {
	case logical == "date":
		r.out.Str(midnightOf(n).Format(time.RFC3339))
	case kind == "timestamp":
		r.out.Str(at.UTC().Format(time.RFC3339Nano))
	case kind == "local-timestamp": // written without a zone, so that the mapping must give one
		r.out.Str(at.UTC().Format(localLayout))
	case kind == "time":
		r.out.Str(at.UTC().Format("15:04:05.999"))
	default:
		r.out.Int64(n)
	}
}

func (r *avroReader) bytes(t *avroType, v []byte) {
	switch {
	case t.logical == "decimal":
		r.decimal(v, int64(t.scale))
	case t.logical == "big-decimal" && t.kind == "bytes": // it holds the unscaled value and then the scale, each as Avro writes it
		rest := r.in
		r.in = v
		r.decimal(r.take(r.long()), r.long())
		r.in = rest
	case t.logical == "uuid" && t.size == 16 && len(v) == 16:
		r.out.Str(fmt.Sprintf("%x-%x-%x-%x-%x", v[:4], v[4:6], v[6:8], v[8:10], v[10:]))
	default:
		r.out.Str(hex.EncodeToString(v))
		r.mark(hexadecimal)
	}
}
