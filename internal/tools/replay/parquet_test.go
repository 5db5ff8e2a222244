package replay

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

type parquetRow struct {
	Count *int64        `parquet:"count"`
	Fraud *bool         `parquet:"fraud"`
	Items []parquetItem `parquet:"items,list,optional"`
}

type parquetItem struct {
	Time *int64  `parquet:"time,timestamp(millisecond)"`
	Shop *string `parquet:"shop"`
}

func (r parquetRow) DecodeItems(_ []byte, _ int, yield func(api.Item) bool) {
	for _, item := range r.Items {
		var fields []api.Field
		if item.Shop != nil {
			fields = append(fields, api.String("shop", *item.Shop))
		}
		yield(api.Item{Time: time.UnixMilli(*item.Time), Fields: fields})
	}
}

func randomRow(random *rand.Rand) (row parquetRow, cells []cell) {
	cells = make([]cell, 3)
	if random.IntN(4) > 0 {
		row.Count = new(random.Int64() - 1<<62)
		cells[0].value = api.IntValue(*row.Count)
	}
	if random.IntN(4) > 0 {
		row.Fraud = new(random.IntN(2) == 0)
		cells[1].value = api.BoolValue(*row.Fraud)
	}
	for range random.IntN(20) {
		item := parquetItem{Time: new(random.Int64N(1 << 40))}
		if length := random.IntN(9); length > 0 {
			item.Shop = new(strings.Repeat("é", length))
		}
		row.Items = append(row.Items, item)
	}
	cells[2].items = new(api.NewItems(row, nil, len(row.Items)))
	return row, cells
}

func TestParquetReadsBackAcrossPagesAndRowGroups(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	var file bytes.Buffer
	table := newParquetTable(&file, []column{
		{name: "count", kind: schema.Int},
		{name: "fraud", kind: schema.Bool},
		{name: "items", kind: listKind, item: []column{{name: "time", kind: timeKind}, {name: "shop", kind: schema.String}}},
	}, "")
	writer, err := table.newWriter()
	random := rand.New(rand.NewPCG(1, 2))
	var want []parquetRow
	for _, rows := range []int{pageBytes, 1, 1001} {
		for range rows {
			row, cells := randomRow(random)
			want, err = append(want, row), errors.Join(err, writer.add(cells))
		}
		err = errors.Join(err, writer.finish(), writer.commit())
	}
	if err := errors.Join(err, table.close()); err != nil {
		t.Fatal(err)
	}

	got, err := parquet.Read[parquetRow](bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil || len(got) != len(want) {
		t.Fatalf("read %d of %d rows: %v", len(got), len(want), err)
	}
	for i := range got {
		if len(got[i].Items) == 0 {
			got[i].Items = nil
		}
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("row %d differs", i)
		}
	}
}
