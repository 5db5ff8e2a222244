package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
)

// outcome is all that a reader tells of a file.
type outcome struct {
	events, bad, notes, absent []string
	err                        error
}

func parseSchema(t testing.TB, text []byte) *schema.Schema {
	t.Helper()
	s, err := schema.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func load(t testing.TB, text string, m Mapping) outcome {
	return loadFor(t, parseSchema(t, examples.Tallowmere), text, m)
}

func loadFor(t testing.TB, s *schema.Schema, text string, m Mapping) (o outcome) {
	r, err := NewReader(Source{"file", strings.NewReader(text), int64(len(text))}, s, &m)
	if err != nil {
		return outcome{err: err}
	}
	o.err = Read(t.Context(), r, func(rows []Row) (part outcome) {
		for _, row := range rows {
			if row.Err != nil {
				part.bad = append(part.bad, fmt.Sprintf("line %d: %v", row.Line, row.Err))
			} else {
				part.events = append(part.events, Show(s, row.Event))
			}
		}
		return part
	}, func(part outcome) error {
		o.events, o.bad = append(o.events, part.events...), append(o.bad, part.bad...)
		return nil
	})
	o.notes, o.absent = r.Notes(), r.Absent()
	return o
}

const header = "id,time,type,amount,card_id\n"

func payment(i int) string {
	return fmt.Sprintf("e%d,%d,payment,%d,c%d\n", i, 1799100000000+i, i%1000, i%97)
}

func spoiled(i int) string { return strings.Replace(payment(i), "payment,", "payment,$", 1) }

func payments(from, to int) []string {
	var rows []string
	for i := from; i < to; i++ {
		rows = append(rows, payment(i))
	}
	return rows
}

func file(rows ...[]string) string { return header + strings.Join(slices.Concat(rows...), "") }
