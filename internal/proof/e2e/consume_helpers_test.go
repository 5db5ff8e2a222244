package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

const (
	streamCards      = 20
	streamPartitions = 4
	// streamTimeout allows for a group that waits for a killed member.
	streamTimeout = 3 * waitTimeout
)

// streamed is a cluster, a topic of payments, and what its cards must have spent.
type streamed struct {
	*cluster
	brokers  *kafkatest.Brokers
	producer *kgo.Client
	serial   int64
	spent    [streamCards]int64
}

func startStreamed(t *testing.T) *streamed {
	t.Parallel()
	return streamTo(start(t, dev.Options{Schema: slices.Concat(examples.Tallowmere, examples.Checkout)}))
}

func streamTo(c *cluster) *streamed {
	s := &streamed{cluster: c, brokers: kafkatest.Start(c.t, streamPartitions, []string{"payments", "rejected"})}
	s.producer = s.newProducer()
	return s
}

func (s *streamed) newProducer(options ...kgo.Opt) *kgo.Client {
	return s.brokers.Client(append(options, kgo.DefaultProduceTopic("payments"), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
}

func (s *streamed) consumeArgs(more ...string) []string {
	return append([]string{"consume", "--brokers", s.brokers.Addrs(), "--topic", "payments"}, more...)
}

func (s *streamed) consume(more ...string) *kafkatest.Process {
	return kafkatest.Spawn(s.t, s.command(s.consumeArgs(more...)...))
}

func paymentJSON(id, card string, amount int64, at time.Time) string {
	return fmt.Sprintf(`{"id":%q,"time":%d,"type":"payment","outcome":"ok","amount":%d,"card_id":%q,"account_id":"a%[3]d"}`, id, at.UnixMilli(), amount, card)
}

// invent makes records that must count. Their amounts differ, so one that is lost can't hide one that is doubled.
func (s *streamed) invent(n int, at time.Time) (records []*kgo.Record) {
	for range n {
		s.serial++
		card := s.serial % streamCards
		s.spent[card] += s.serial
		value := paymentJSON(fmt.Sprint("s", s.serial), fmt.Sprint("c", card), s.serial, at)
		records = append(records, &kgo.Record{Value: []byte(value), Timestamp: at, Partition: int32(s.serial / 7 % streamPartitions)})
	}
	return records
}

func (s *streamed) send(producer *kgo.Client, records ...*kgo.Record) {
	s.t.Helper()
	for _, r := range records {
		producer.Produce(s.t.Context(), &kgo.Record{Value: r.Value, Timestamp: r.Timestamp, Partition: r.Partition}, func(_ *kgo.Record, err error) {
			if err != nil {
				s.t.Error(err)
			}
		})
	}
	must(s.t, producer.Flush(s.t.Context()))
}

func (s *streamed) produce(n int) { s.send(s.producer, s.invent(n, time.Now())...) }

func (s *streamed) spendOf(card int) lately.Answer {
	return ask(s.t, s.client, lately.Question{Entity: "card", Key: fmt.Sprint("c", card), Object: "spend", Window: 24 * time.Hour})
}

// wantAll waits only for the lag to say that all is in, and then wants exact answers.
func (s *streamed) wantAll(complete bool) {
	s.t.Helper()
	s.wantEach(func(int) bool { return complete })
}

func (s *streamed) wantEach(isComplete func(card int) bool) {
	s.t.Helper()
	produced := time.Now()
	for card, want := range s.spent {
		got := s.spendOnceStreamedTo(produced, card)
		if complete := isComplete(card); got.Value != want || got.Complete != complete {
			s.t.Fatalf("card %d has spent %d (complete: %v %s), want %d (complete: %v)", card, got.Value, got.Complete, got.Reason, want, complete)
		}
	}
}

func (s *streamed) spendOnceStreamedTo(produced time.Time, card int) (got lately.Answer) {
	s.t.Helper()
	eventually(s.t, "the stream to catch up", streamTimeout, func() bool {
		asked := time.Now()
		got = s.spendOf(card)
		return got.Served.StreamLag > 0 && asked.Add(-got.Served.StreamLag).After(produced)
	})
	return got
}

func (s *streamed) waitForLog(p *kafkatest.Process, text string) {
	s.t.Helper()
	eventually(s.t, "the consumer to say "+text, streamTimeout, func() bool { return strings.Contains(p.Log(), text) })
}

func (s *streamed) interrupt(p *kafkatest.Process) {
	s.t.Helper()
	must(s.t, p.Process.Signal(os.Interrupt))
	<-p.Exited
	if !p.ProcessState.Success() {
		s.t.Fatalf("the consumer ended with %v", p.ProcessState)
	}
}

func (s *streamed) get(addr, path string) string {
	s.t.Helper()
	response, err := http.Get("http://" + addr + path)
	must(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(s.t, err)
	return string(body)
}

// replaceFromBackup destroys the cluster, and restores a backup into a new one.
func (s *streamed) replaceFromBackup(dir string) {
	must(s.t, s.Destroy())
	s.cluster = start(s.t, dev.Options{NoInit: true})
	s.restore(dir)
	s.client = dial(s.t, s.Addrs())
}
