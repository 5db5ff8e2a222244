package consume

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

// A broker holds a fetch that finds nothing for as long as the client allows, and the search's other partitions on that
// broker wait behind it.
func TestASearchDoesNotLetABrokerWaitForNewRecords(t *testing.T) {
	brokers := kafkatest.Start(t, 1, []string{"payments"})
	if err := brokers.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr(); err != nil {
		t.Fatal(err)
	}
	var allowedMillis atomic.Int32
	brokers.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		allowedMillis.Store(max(allowedMillis.Load(), request.(*kmsg.FetchRequest).MaxWaitMillis))
		return nil, nil, false
	})
	s := &session{Config: &Config{Kafka: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...)}, Topic: "payments"}, topic: new(Topic)}
	s.unpacker.one = kgo.DefaultDecompressor()
	found := 0
	err := s.readAgain(t.Context(), map[int32]offsetRange{0: {0, 1}}, kgo.ReadCommitted(), func(*kgo.Record) bool {
		found++
		return true
	})
	if err != nil || found != 1 {
		t.Fatalf("found %d records of 1, and %v", found, err)
	}
	if allowed := time.Duration(allowedMillis.Load()) * time.Millisecond; allowed == 0 || allowed > 100*time.Millisecond {
		t.Errorf("a fetch may wait for %v", allowed)
	}
}
