package main

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	depots = 200
	// One event in claimEvery is a claim, which gets a row in a replay.
	claimEvery = 20
)

// input is a schema with one check, named risk, and events for it.
type input struct {
	entities []string // each has a key field of its own name
	keyBytes int
	details  int // further fields, which take the types of detailTypes in turn
	sums     int // of details, for each entity
	items    int // in the check's sequence
	columns  int // of each item
	events   int
}

var inputs = map[string]func() *input{
	"narrow": func() *input {
		return &input{entities: []string{"depot", "sender"}, keyBytes: 8, details: 4, sums: 1, items: 5, columns: 2, events: 500_000}
	},
	"wide": func() *input {
		entities := []string{"depot", "sender", "address", "courier", "van", "locker"}
		return &input{entities: entities, keyBytes: 200, details: 120, sums: 15, items: 1000, columns: 16, events: 30_000}
	},
}

var detailTypes = []string{"int", "string", "float", "bool"}

type field struct{ name, kind string }

func detail(i int) field {
	kind := detailTypes[i%len(detailTypes)]
	return field{fmt.Sprint(kind, "_", i), kind}
}

// fields lists an event's values, of which the first two are built in.
func (in *input) fields() []field {
	fields := []field{{"id", "string"}, {"time", "string"}, {"kind", "string"}}
	for _, entity := range in.entities {
		fields = append(fields, field{entity, "string"})
	}
	for i := range in.details {
		fields = append(fields, detail(i))
	}
	return fields
}

func (in *input) schema() []byte {
	text := []byte("fields:\n")
	for _, f := range in.fields()[2:] {
		text = fmt.Appendf(text, "  %s: %s\n", f.name, f.kind)
	}
	text = append(text, "entities:\n"...)
	check := fmt.Appendf(nil, "checks:\n  risk:\n    recent: {ask: sender.recent, last: %d}\n", in.items)
	for _, entity := range in.entities {
		text = fmt.Appendf(text, "  %s:\n    key: %[1]s\n    objects:\n", entity)
		object := func(name, kind string) {
			text = fmt.Appendf(text, "      %s: {%s, keep: 7d, bucket: 1h}\n", name, kind)
			for _, window := range []string{"6h", "7d"} {
				check = fmt.Appendf(check, "    %s_%s_%s: {ask: %[1]s.%[2]s, window: %[3]s}\n", entity, name, window)
			}
		}
		object("scans", "counter: {}")
		object("places", "distinct: {of: "+detail(1).name+"}")
		for i := range in.sums {
			object(fmt.Sprint("total_", i), "counter: {sum: "+detail(i*len(detailTypes)).name+"}")
		}
		if entity == "sender" {
			var columns []string
			for i := range in.columns {
				columns = append(columns, detail(i).name)
			}
			text = fmt.Appendf(text, "      recent: {sequence: {fields: [%s], limit: %d}, keep: 7d}\n", strings.Join(columns, ", "), in.items)
		}
	}
	return append(text, check...)
}

func (in *input) key(n uint64) string { return fmt.Sprintf("k%0*d", in.keyBytes-1, n) }

// rows yields new events of the last 12 hours, oldest first, with values in the order of fields. It reuses the slice.
func (in *input) rows() iter.Seq[[]any] {
	return func(yield func([]any) bool) {
		const span = 12 * time.Hour
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		keys, start := rand.NewZipf(random, 1.2, 1, 100_000), time.Now().UTC().Add(-span)
		var row []any
		for i := range in.events {
			kind := "scan"
			if i%claimEvery == claimEvery-1 {
				kind = "claim"
			}
			at := start.Add(span / time.Duration(in.events) * time.Duration(i))
			row = append(row[:0], "e"+strconv.FormatUint(random.Uint64(), 36), at.Format("2006-01-02T15:04:05.000Z"), kind, in.key(random.Uint64N(depots)))
			for range in.entities[1:] {
				row = append(row, in.key(keys.Uint64()))
			}
			for range in.details / len(detailTypes) {
				n := random.Int64N(100_000)
				row = append(row, n, "Zürich gate "+strconv.FormatInt(n%500, 10), (float64(n)+0.5)/100, n%2 == 0)
			}
			if !yield(row) {
				return
			}
		}
	}
}
