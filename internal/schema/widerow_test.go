package schema_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// wideEvent returns a schema, and an event with all its fields in another order.
func wideEvent(t testing.TB, width int) (*schema.Schema, *api.Event) {
	file := []byte("entities: {thing: {key: field_0, seen: {keep: 1h}}}\nfields:\n")
	var fields []api.Field
	for i, given := range rand.Perm(width) {
		file = fmt.Appendf(file, "  field_%d: int\n", i)
		fields = append(fields, api.Int(fmt.Sprint("field_", given), int64(given)))
	}
	s, err := schema.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	return s, eventOf(fields...)
}

func TestAnIndexedSchemaBindsTheSameRow(t *testing.T) {
	s, event := wideEvent(t, 200)
	event.Fields = append(event.Fields, api.Int("undeclared", 1))
	got, want := make(schema.Row, s.RowLen()), make(schema.Row, s.RowLen())
	if _, err := s.Bind(want, event); err != nil {
		t.Fatal(err)
	}
	if undeclared, err := s.ForBinding().Bind(got, event); err != nil || undeclared != 1 || !slices.Equal(got, want) {
		t.Errorf("got %v with %d undeclared fields and error %v, want %v", got, undeclared, err, want)
	}
}

func BenchmarkBind(b *testing.B) {
	for _, width := range []int{8, 16, 32, 128, 256} {
		s, event := wideEvent(b, width)
		row := make(schema.Row, s.RowLen())
		for name, binder := range map[string]*schema.Schema{"searched": s, "indexed": s.ForBinding()} {
			b.Run(fmt.Sprint(width, "/", name), func(b *testing.B) {
				for b.Loop() {
					if _, err := binder.Bind(row, event); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
