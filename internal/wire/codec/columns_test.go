package codec

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// randomRows returns the blocks of a sequence with an int, a string, a float, a bool and a decimal, in every form of cell.
func randomRows(random *rand.Rand) (data []byte, n int) {
	for range 1 + random.IntN(4) {
		block := Block{Newest: random.Int64N(1 << 41), Sizes: []byte{4, 8}, Names: []byte("name\x01\x02\x03\x04\x05\x06\x07\x08")}
		for range 1 + random.IntN(20) {
			whole := random.Int64() >> random.IntN(64) * int64(1-2*random.IntN(2))
			forms := [][][]byte{
				{appendCell(nil, api.IntValue(whole)), {1<<CellFormBits | CellName}},
				{AppendBytesCell(nil, strings.Repeat("é", random.IntN(40))), {CellName}, {CellWord}},
				{appendCell(nil, api.FloatValue(random.NormFloat64())), {1<<CellFormBits | CellName}},
				{appendCell(nil, api.BoolValue(whole%2 == 0))},
				{appendCell(nil, api.DecimalValue(whole, 2))},
			}
			var cells []byte
			for _, choices := range forms[:random.IntN(len(forms)+1)] {
				choices = append(choices, []byte{0})
				cells = append(cells, choices[random.IntN(len(choices))]...)
			}
			block.Items, n = AppendItem(block.Items, random.Int64N(5000), cells), n+1
		}
		data = block.AppendTo(data)
	}
	return data, n
}

func valueInColumn(c *api.Column, row int) api.Value {
	switch {
	case c.Absent[row] == 1:
		return api.Value{}
	case c.Kind == api.KindString:
		return api.StringValue(strings.Split(string(c.Data), "\x00")[row])
	case c.Kind == api.KindBool:
		return api.BoolValue(c.Data[row] == 1)
	}
	word := binary.LittleEndian.Uint64(c.Data[8*row:])
	return map[api.ValueKind]api.Value{
		api.KindInt: api.IntValue(int64(word)), api.KindFloat: api.FloatValue(math.Float64frombits(word)), api.KindDecimal: api.DecimalValue(int64(word), c.Places),
	}[c.Kind]
}

func TestColumnsHoldWhatItemsDo(t *testing.T) {
	slot := &Slot{Object: schema.Object{Words: []string{"word"}}}
	for _, kind := range []schema.Type{schema.Int, schema.String, schema.Float, schema.Bool, schema.Decimal(2)} {
		slot.Columns = append(slot.Columns, schema.Field{Name: string(kind), Type: kind})
	}
	random := rand.New(rand.NewPCG(1, 2))
	var columns []api.Column
	for round := range 2000 {
		data, n := randomRows(random)
		isDamaged := round%2 == 1
		if isDamaged {
			data[random.IntN(len(data))] = byte(random.Uint32())
		}
		items := api.NewItems(slot, data, n)
		var ok bool
		if columns, ok = items.Columns(columns, 1<<20); isDamaged {
			continue // it must only not panic
		} else if !ok {
			t.Fatalf("round %d has no columns", round)
		}
		for row, item := range slices.Collect(items.All()) {
			item.Fields = append(item.Fields, api.Int("time", item.Time.UnixMilli()))
			for i := range columns {
				if got, want := valueInColumn(&columns[i], row), item.Get(columns[i].Name); got != want {
					t.Fatalf("in round %d, row %d has %v as its %s, want %v", round, row, got, columns[i].Name, want)
				}
			}
		}
		if _, ok := items.Columns(columns, n*len(columns)*9+len(columns[2].Data)-n-1); ok {
			t.Fatalf("the columns of round %d pass their room", round)
		}
	}
}
