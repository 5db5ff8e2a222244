package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/retry"
)

// spawnUntil starts a command of the program, and waits for it to print some text.
func spawnUntil(b *testing.B, cluster *dev.Cluster, text string, args ...string) *kafkatest.Process {
	p := kafkatest.Spawn(b, exec.CommandContext(b.Context(), devtest.Binary(b), append(args, "--addr", strings.Join(cluster.Addrs(), ","))...))
	for began := time.Now(); !strings.Contains(p.Log(), text); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > waitTimeout {
			b.Fatalf("it has not said %q", text)
		}
	}
	return p
}

func cpuSeconds(p *kafkatest.Process) float64 {
	return valueOf(valueOf(procfs.NewProc(p.Process.Pid)).Stat()).CPUTime()
}

const benchAccounts = 2000

var benchSerial atomic.Int64

func benchPayment(account int) string {
	return fmt.Sprintf(`{"id":"%036d","time":%d,"type":"payment","outcome":"ok","amount":1299,"card_id":"card%012d","device_id":"device%010[3]d","account_id":"account%09[3]d","merchant_id":"merchant%08d"}`,
		benchSerial.Add(1), time.Now().UnixMilli(), account, rand.N(10_000))
}

func benchViews(n int) string {
	views := make([]string, n)
	for i := range views {
		views[i] = fmt.Sprintf(`{"id":"%036d","time":%d,"type":"view","outcome":"ok","device_id":"device%010d","account_id":"account%09[3]d"}`,
			benchSerial.Add(1), time.Now().UnixMilli(), rand.N(benchAccounts))
	}
	return `{"events":[` + strings.Join(views, ",") + `]}`
}

// BenchmarkDecisionLog gives gateways of one core the checks of examples/checkout.yaml, each with 50 items, from 200 callers. The gateways
// take turns of a second, b.N times each, so that all meet the same noise. The load "service" has 4,000 checks a second, with the
// workload's other events in batches. "full" has only checks, as many as the gateway answers. Run it with -benchtime 4x.
func BenchmarkDecisionLog(b *testing.B) {
	cluster := devtest.Start(b, dev.Options{Shards: 24, Schema: slices.Concat(examples.Tallowmere, examples.Checkout)})
	client := valueOf(lately.Dial(b.Context(), lately.Config{Addrs: cluster.Addrs()}))
	defer client.Close()
	for round := range 50 {
		events := make([]lately.Event, benchAccounts)
		for i := range events {
			events[i] = payment(fmt.Sprint("h", round, "-", i), fmt.Sprintf("card%012d", i), 1299, time.Now())
			events[i].Fields = append(slices.DeleteFunc(events[i].Fields, func(f lately.Field) bool { return f.Name == "account_id" }), lately.String("account_id", fmt.Sprintf("account%09d", i)))
		}
		valueOf(client.Record(b.Context(), events...))
	}
	type gateway struct {
		*kafkatest.Process
		name, addr string
		cpu        [2]float64
		waits      [2][]time.Duration
	}
	var gateways []*gateway
	for _, flags := range [][]string{
		{"off"}, {"files", "--decisions-dir", b.TempDir()},
		{"topic", "--decisions-topic", "decisions", "--brokers", kafkatest.Start(b, 3, []string{"decisions"}).Addrs()},
		{"no_brokers", "--decisions-topic", "decisions", "--brokers", valueOf(dev.FreeAddr())},
	} {
		g := &gateway{name: flags[0], addr: valueOf(dev.FreeAddr())}
		g.Process = spawnUntil(b, cluster, "listening", append([]string{"gateway", "--cores", "1", "--listen", g.addr}, flags[1:]...)...)
		gateways = append(gateways, g)
		checkForASecond(b, g.addr, 0)
	}
	paces := [2]struct {
		name  string
		pause time.Duration
	}{{"service", 50 * time.Millisecond}, {"full", 0}}
	for b.Loop() {
		for i, pace := range paces {
			for _, g := range gateways {
				before := cpuSeconds(g.Process)
				g.waits[i] = append(g.waits[i], checkForASecond(b, g.addr, pace.pause)...)
				time.Sleep(150 * time.Millisecond) // until it has written the rest
				g.cpu[i] += cpuSeconds(g.Process) - before
			}
		}
	}
	for _, g := range gateways {
		for i, pace := range paces {
			b.ReportMetric(g.cpu[i]*1e6/float64(len(g.waits[i])), g.name+"_"+pace.name+"_µs/check")
		}
		slices.Sort(g.waits[0])
		b.ReportMetric(g.waits[0][len(g.waits[0])/2].Seconds()*1e3, g.name+"_service_p50_ms")
		b.ReportMetric(g.waits[0][len(g.waits[0])*99/100].Seconds()*1e3, g.name+"_service_p99_ms")
	}
}

var benchCaller = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 300}}

// checkForASecond returns the wait of each check. A caller pauses for a random time with the given mean, and if that
// isn't zero it also sends 170 events for every 30 checks.
func checkForASecond(b *testing.B, addr string, pause time.Duration) []time.Duration {
	call := func(path, body string) {
		reply, err := benchCaller.Post("http://"+addr+path, "application/json", strings.NewReader(body))
		if err != nil {
			b.Error(err)
			return
		}
		defer reply.Body.Close()
		if text := valueOf(io.ReadAll(reply.Body)); reply.StatusCode != http.StatusOK {
			b.Errorf("%s gave %.300s", path, text)
		}
	}
	var callers sync.WaitGroup
	waits, end := make([][]time.Duration, 200), time.Now().Add(time.Second)
	for i := range waits {
		callers.Go(func() {
			for retry.Sleep(b.Context(), min(time.Duration(rand.ExpFloat64()*float64(pause)), time.Until(end))) && time.Now().Before(end) {
				began := time.Now()
				call("/v1/checks/checkout", `{"save":"after","event":`+benchPayment(rand.N(benchAccounts))+`}`)
				if waits[i] = append(waits[i], time.Since(began)); pause > 0 && rand.N(30) == 0 {
					callers.Go(func() { call("/v1/events", benchViews(170)) })
				}
			}
		})
	}
	callers.Wait()
	return slices.Concat(waits...)
}

// BenchmarkAlerts has one consumer check b.N payments in 16 partitions, of many cards or of one card each. Run it with -benchtime 200000x.
func BenchmarkAlerts(b *testing.B) {
	const partitions = 16
	for name, cards := range map[string]int{"many_cards": 1_000_000, "a_card_a_partition": partitions} {
		b.Run(name, func(b *testing.B) {
			records := b.N
			if cards == partitions {
				records = min(records, 250*partitions) // more would be undecided
			}
			cluster := devtest.Start(b, dev.Options{Shards: 24, Schema: []byte(strings.Replace(everyThird, "n % 3 == 0", "n % 100 == 0", 1))})
			brokers, metrics := kafkatest.Start(b, partitions, []string{"payments", "alerts"}), valueOf(dev.FreeAddr())
			consumer := spawnUntil(b, cluster, "consuming", "consume", "--brokers", brokers.Addrs(), "--topic", "payments", "--metrics", metrics, "--check", "pay", "--if", "third", "--to", "alerts")
			producer := brokers.Client(kgo.DefaultProduceTopic("payments"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
			began, before := time.Now(), cpuSeconds(consumer)
			for i := range records {
				card := rand.N(cards/partitions)*partitions + i%partitions
				producer.Produce(b.Context(), &kgo.Record{Value: []byte(benchPayment(card)), Partition: int32(i % partitions)}, nil)
			}
			for metricAt(b, metrics, "lately_consumer_records_total") < float64(records) {
				time.Sleep(20 * time.Millisecond)
			}
			b.ReportMetric(float64(records)/time.Since(began).Seconds(), "records/s")
			b.ReportMetric((cpuSeconds(consumer)-before)*1e6/float64(records), "µs/record")
			b.ReportMetric(metricAt(b, metrics, "lately_consumer_undecided_total"), "undecided")
		})
	}
}
