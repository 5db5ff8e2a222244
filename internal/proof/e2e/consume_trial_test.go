package e2e

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

func TestAYoungStreamIsNotJudgedByTheFirstRecordAfterARestart(t *testing.T) {
	for name, c := range map[string]struct {
		amount, next string
		mapping      []string
	}{
		"a renamed column": {"amt", `"type":"login"`, []string{"--rename", "amt=amount"}},
		"another number":   {"amount", `"type":"payment","outcome":"ok","attempt":1`, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStreamed(t)
			s.sendValues(strings.Replace(paymentJSON("first", "c0", 10, time.Now()), "amount", c.amount, 1))
			consumer := s.consume(c.mapping...)
			s.spent[0] = 10
			s.wantAll(true)
			s.interrupt(consumer)

			s.sendValues(`{"id":"next","time":NOW,"card_id":"c0",` + c.next + `}`)
			s.consume(c.mapping...)
			s.wantAll(true)
		})
	}
}

func TestANewStreamConfirmsAnAvroDateOnlyBesideOtherEvents(t *testing.T) {
	const (
		schema = `{"type": "record", "name": "Value", "fields": [{"name": "id", "type": "string"}, {"name": "time", "type": "long"},
			{"name": "card_id", "type": {"type": "int", "logicalType": "date"}}, {"name": "amount", "type": "long"}]}`
		day, key = 20_823, "2027-01-05T00:00:00Z"
	)
	for name, earlier := range map[string][]string{"alone": nil, "beside others": {"import", "--unique-ids"}, "beside others whose IDs are remembered": {"import"}} {
		t.Run(name, func(t *testing.T) {
			s := startStreamed(t)
			registry := srfake.New()
			defer registry.Close()
			registry.SeedSchema("payments", 1, 7, sr.Schema{Schema: schema})
			value := []byte("\x00\x00\x00\x00\x07\x02a")
			for _, n := range []int64{time.Now().UnixMilli(), day, 10} {
				value = binary.AppendVarint(value, n)
			}
			must(t, s.producer.ProduceSync(t.Context(), &kgo.Record{Value: value}).FirstErr())
			args := []string{"--schema-registry", registry.URL(), "--set", "type=payment,outcome=ok"}
			if earlier != nil {
				s.lately(append(earlier, writeFile(t, "history.jsonl", paymentJSON("old", "other", 1, time.Now().Add(-time.Hour))))...)
				s.refused("--verbatim card_id", s.consumeArgs(args...)...)
				args = append(args, "--verbatim", "card_id")
			}
			s.consume(args...)
			s.wantAll(true)
			s.want(key, "spend", 10, true)
		})
	}
}
