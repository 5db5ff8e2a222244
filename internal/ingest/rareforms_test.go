package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

func TestTheFilesOfHiveAndPandasAreReadOrNamed(t *testing.T) {
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--absent", "amount")
	const row = `{"index":0,"id":"e","time":1799100000000,"card_id":"c1","country":"TR"}`
	for _, file := range []string{
		"id\x01time\x01card_id\x01country\ne\x011799100000000\x01c1\x01TR\n",
		`{"schema":{"fields":[{"name":"id","type":"string"}],"primaryKey":["index"],"pandas_version":"1.4.0"},"data":[` + row + "]}",
	} {
		loadFor(t, s, file, m).want(t, eventOf("c1", "TR"))
	}
	for _, file := range []string{
		`{"id":{"0":"e"},"time":{"0":1799100000000},"card_id":{"0":"c1"}}`,
		`{"columns":["id","time","card_id"],"index":[0],"data":[["e",1799100000000,"c1"]]}`,
	} {
		loadFor(t, s, file, m).wantRefusal(t, `orient="records"`)
	}
}

func TestANoBreakSpaceInAMappingFileIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mapping.yaml")
	for line, isRefused := range map[string]bool{
		"time-zone:\u00a0UTC": true, "time-zone\u00a0: UTC": true, "rename:\n\u00a0\u00a0a: id": true, "rename: {\"Card\u00a0ID\": card_id}": false,
	} {
		if err := os.WriteFile(path, []byte("absent: [amount]\n"+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := new(Mapping).ReadFile(path); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "no-break space") {
			t.Errorf("%q: got %v", line, err)
		}
	}
}

func TestAvrosBigDecimalIsANumber(t *testing.T) {
	kind, err := avroNames{}.parse(`{"type":"record","name":"P","fields":[{"name":"a","type":{"type":"bytes","logicalType":"big-decimal"}},{"name":"b","type":"long"}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := avroToJSON(kind, []byte("\x08\x04\x05\x13\x04\x02")); err != nil || string(got.JSON) != `{"a":12.99,"b":1}` {
		t.Errorf("got %s and %v", got.JSON, err)
	}
}

// wideTimestamp gives a type of 12 bytes the annotation of a timestamp.
type wideTimestamp struct{ parquet.Type }

func (wideTimestamp) LogicalType() *format.LogicalType {
	return parquet.Timestamp(parquet.Nanosecond).Type().LogicalType()
}

func TestATimestampOfTwelveBytesIsNamedIfItIsUsed(t *testing.T) {
	var file strings.Builder
	w := parquet.NewGenericWriter[map[string]any](&file, parquet.NewSchema("", parquet.Group{
		"id": parquet.String(), "time": parquet.Int(64), "card_id": parquet.String(), "country": parquet.String(),
		"wide": parquet.Leaf(wideTimestamp{parquet.FixedLenByteArrayType(12)}),
	}))
	row := map[string]any{"id": "e", "time": int64(1799100000000), "card_id": "c1", "country": "TR", "wide": make([]byte, 12)}
	if _, err := w.Write([]map[string]any{row}); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	s := parseSchema(t, []byte(shopSchema))
	loadFor(t, s, file.String(), flags(t, "--absent", "amount")).want(t, eventOf("c1", "TR"))
	if o := loadFor(t, s, file.String(), flags(t, "--absent", "amount", "--rename", "wide=time")); !strings.Contains(fmt.Sprint(o.err), "12 bytes") {
		t.Errorf("got %+v", o)
	}
}
