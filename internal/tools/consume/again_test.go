package consume

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

func sessionWithOneRecord(t *testing.T, cluster *kafkatest.Brokers) *session {
	s := &session{Config: &Config{Kafka: []kgo.Opt{kgo.SeedBrokers(cluster.ListenAddrs()...)}, Topic: "payments"}, topic: new(Topic)}
	s.brokers = brokers{cluster.Client(), s.Topic, new(lastConnection)}
	s.unpacker.one = kgo.DefaultDecompressor()
	if err := s.brokers.client.ProduceSync(t.Context(), &kgo.Record{Topic: s.Topic}).FirstErr(); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASearchDoesNotWaitForDeletedRecords(t *testing.T) {
	cluster := kafkatest.Start(t, 1, []string{"payments"})
	s := sessionWithOneRecord(t, cluster)
	if err := cluster.DeleteRecords(s.Topic, 0, 1); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		cancel()
		return nil, nil, false
	})
	if err := s.readAgain(ctx, map[int32]offsetRange{0: {0, 1}}, kgo.ReadCommitted(), nil); err != nil || ctx.Err() != nil {
		t.Errorf("the search fetched from a partition that has no records, or failed: %v", err)
	}
}

// A broker holds a fetch that finds nothing for as long as the client allows, and the search's other partitions on that
// broker wait behind it.
func TestASearchDoesNotLetABrokerWaitForNewRecords(t *testing.T) {
	cluster := kafkatest.Start(t, 1, []string{"payments"})
	s := sessionWithOneRecord(t, cluster)
	var allowedMillis atomic.Int32
	cluster.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		allowedMillis.Store(max(allowedMillis.Load(), request.(*kmsg.FetchRequest).MaxWaitMillis))
		return nil, nil, false
	})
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
