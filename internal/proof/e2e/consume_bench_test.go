package e2e

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const paymentInAvro = `{"type": "record", "name": "Payment", "fields": [{"name": "id", "type": "string"}, {"name": "time", "type": "long"},
	{"name": "type", "type": "string"}, {"name": "outcome", "type": "string"}, {"name": "amount", "type": "long"}, {"name": "card_id", "type": "string"},
	{"name": "device_id", "type": "string"}, {"name": "account_id", "type": "string"}, {"name": "merchant_id", "type": "string"}]}`

// BenchmarkConsumer has one consumer process, on one thread, catch up on b.N payments of four entities each. It reports
// the events for each second of that process's CPU time. Run it with -benchtime 2000000x.
func BenchmarkConsumer(b *testing.B) {
	registry := srfake.New()
	defer registry.Close()
	registry.SeedSchema("payments", 1, 1, sr.Schema{Schema: paymentInAvro})
	inAvro := avro.MustParse(paymentInAvro)
	for format, encode := range map[string]func([]byte) []byte{
		"json": func(text []byte) []byte { return text },
		"avro": func(text []byte) []byte {
			var value any
			must(b, inAvro.DecodeJSON(text, &value))
			record, err := inAvro.AppendEncode(binary.BigEndian.AppendUint32([]byte{0}, 1), value)
			must(b, err)
			return record
		},
	} {
		b.Run(format, func(b *testing.B) {
			if b.N > 1 {
				catchUp(b, encode, "--schema-registry", registry.URL())
			}
		})
	}
}

func catchUp(b *testing.B, encode func([]byte) []byte, args ...string) {
	const entities = 4
	metrics, err := dev.FreeAddr()
	must(b, err)
	cluster, brokers := devtest.Start(b, dev.Options{}), kafkatest.Start(b, 16, []string{"payments"})
	producer := brokers.Client(kgo.DefaultProduceTopic("payments"))
	for i := range b.N {
		account := rand.N(1_000_000)
		value := fmt.Appendf(nil, `{"id":"event-%d","time":%d,"type":"payment","outcome":"ok","amount":%d,"card_id":"card-%d","device_id":"device-%[4]d",`+
			`"account_id":"account-%[4]d","merchant_id":"merchant-%d"}`, i, time.Now().UnixMilli(), rand.N(10_000), account, rand.N(10_000))
		producer.Produce(b.Context(), &kgo.Record{Key: value[:20], Value: encode(value)}, nil)
	}
	must(b, producer.Flush(b.Context()))

	cmd := exec.CommandContext(b.Context(), devtest.Binary(b), append([]string{
		"consume", "--addr", cluster.Addrs()[0], "--brokers", brokers.Addrs(), "--topic", "payments", "--metrics", metrics,
	}, args...)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	b.ResetTimer()
	consumer := kafkatest.Spawn(b, cmd)
	for updatesAt(metrics) < float64(entities*b.N) {
		select {
		case <-consumer.Exited:
			b.Fatal("the consumer has stopped")
		case <-time.After(100 * time.Millisecond):
		}
	}
	b.StopTimer()
	consumer.Kill()
	b.ReportMetric(float64(b.N)/(cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()).Seconds(), "events/cpu-s")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
}

func updatesAt(addr string) (updates float64) {
	response, err := http.Get("http://" + addr + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	if found := regexp.MustCompile(`(?m)^lately_consumer_updates_total (.*)`).FindSubmatch(text); found != nil {
		updates, _ = strconv.ParseFloat(string(found[1]), 64)
	}
	return updates
}
