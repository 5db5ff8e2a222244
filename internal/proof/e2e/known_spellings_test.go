package e2e

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAParquetDateIsNoSecondKeyAfterAnAvroStreamIsRetired(t *testing.T) {
	const (
		schema = `{"type": "record", "name": "Value", "fields": [{"name": "id", "type": "string"}, {"name": "time", "type": "long"},
			{"name": "card_id", "type": {"type": "int", "logicalType": "date"}}, {"name": "amount", "type": "long"}]}`
		day, key, constants = 20_823, "2027-01-05T00:00:00Z", "type=payment,outcome=ok"
	)
	s, registry := startStreamed(t), srfake.New()
	defer registry.Close()
	registry.SeedSchema("payments", 1, 7, sr.Schema{Schema: schema})
	value := []byte("\x00\x00\x00\x00\x07\x02a")
	for _, n := range []int64{time.Now().UnixMilli(), day, 10} {
		value = binary.AppendVarint(value, n)
	}
	s.sendRecord(&kgo.Record{Value: value})
	consumer := s.consume("--schema-registry", registry.URL(), "--set", constants)
	s.wantAll(true)
	s.want(key, "spend", 10, true)
	s.interrupt(consumer)
	s.lately("consume", "retire", "payments", "--brokers", s.brokers.Addrs())

	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time"`
		Day    int32  `parquet:"card_id,date"`
		Amount int64  `parquet:"amount"`
	}
	var file strings.Builder
	must(t, parquet.Write(&file, []row{{"b", time.Now().Add(-30 * time.Minute).UnixMilli(), day, 5}}))
	out, err := s.command("import", "--set", constants, writeFile(t, "history.parquet", file.String())).CombinedOutput()
	got := ask(t, s.client, lately.Question{Entity: "card", Key: key, Object: "spend", Window: time.Hour})
	if bug := knownbug.Open(t, "one-value-gets-two-keys"); err == nil && got.Complete && got.Value != 15 {
		bug.Errorf("the key has %d of 15, complete, after an import that said %s", got.Value, out)
	}
}
