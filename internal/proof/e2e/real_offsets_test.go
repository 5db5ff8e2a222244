//go:build real

package e2e

import (
	"crypto/rand"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/proof/servers"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// A broker keeps a deleted segment until its next check of retention, and finds no record for a time that leads it to that segment.
func TestRealBrokersOffsetsOfATimeAgreeWithAModelWhateverIsDeleted(t *testing.T) {
	t.Parallel()
	const topic = "times"
	kafka := sharedKafka(t)
	kafka.CreateTopic(t, topic, 1, servers.Settings{"segment.bytes": "1048576"})
	brokers := kafka.Handle(t)
	producer, base := brokers.Client(kgo.ProducerBatchCompression(kgo.NoCompression())), time.Now().Add(-time.Hour).Truncate(time.Second)
	minutes := []int{1, 2, 3, 20, 5, 6, 7, 8, 30, 9, 31, 10} // three fill a segment
	for _, minute := range minutes {
		record := &kgo.Record{Topic: topic, Value: []byte(strings.Repeat(rand.Text(), 12_000)), Timestamp: base.Add(time.Duration(minute) * time.Minute)}
		must(t, producer.ProduceSync(t.Context(), record).FirstErr())
	}
	for first := range len(minutes) + 1 {
		var deleted kadm.Offsets
		deleted.AddOffset(topic, 0, int64(first), -1)
		must(t, valueOf(brokers.Admin().DeleteRecords(t.Context(), deleted)).Error())
		described, fetcher, err := consume.Brokers([]kgo.Opt{kgo.SeedBrokers(kafka.Addrs...)}, topic, false)(t.Context())
		must(t, err)
		for start := range 33 {
			want := len(minutes)
			if i := slices.IndexFunc(minutes[first:], func(minute int) bool { return minute >= start }); i >= 0 {
				want = first + i
			}
			got := valueOf(described.OffsetsFrom(t.Context(), base.Add(time.Duration(start)*time.Minute)))[0]
			if err := described.Partitions[0].Err; got != int64(want) || err != nil {
				t.Errorf("with %d records deleted, minute %d starts at %d (%v), and not at %d", first, start, got, err, want)
			}
		}
		fetcher.Close()
	}
}

func TestRealBrokersHideNoAcknowledgedRecordFromTheLagOrARetirement(t *testing.T) {
	t.Parallel()
	kafka := servers.StartKafka(t, t, 3, nil)
	s := streamFromRealBrokers(start(t, dev.Options{Nodes: 1}), kafka)
	altered := valueOf(s.brokers.Admin().AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "min.insync.replicas", Value: new("3")}}, "payments"))
	must(t, altered[0].Err)
	consumer := s.consume()
	s.produce(100)
	s.wantAll(true)

	// With too few replicas in sync and nothing hidden, the stream is current.
	kafka.Brokers[2].Stop(syscall.SIGTERM)
	s.wantAll(true)

	s.send(s.newProducer(kgo.RequiredAcks(kgo.LeaderAck()), kgo.DisableIdempotentWrite()), s.invent(100, time.Now())...)
	produced := time.Now()
	eventually(t, "the lag to grow", streamTimeout, func() bool {
		asked, got := time.Now(), s.spendOf(1)
		if asked.Add(-got.Served.StreamLag).After(produced) && got.Value != s.spent[1] {
			t.Fatalf("the card has spent %d of %d, with a lag of %v", got.Value, s.spent[1], got.Served.StreamLag)
		}
		return time.Since(produced) > 5*time.Second
	})
	s.interrupt(consumer)
	s.refused("unread", "consume", "retire", "payments", "--brokers", s.brokers.Addrs())

	s.consume()
	kafka.Brokers[2].Start(t)
	s.wantAll(true)
}

func TestRealBrokersTakeDeadLettersWithoutKeysInACompactedTopic(t *testing.T) {
	t.Parallel()
	kafka := sharedKafka(t)
	kafka.CreateTopic(t, "keyless", 1, nil)
	kafka.CreateTopic(t, "compacted-letters", 1, servers.Settings{"cleanup.policy": "compact"})
	s := &streamed{cluster: start(t, dev.Options{Nodes: 1}), brokers: kafka.Handle(t)}
	late := []byte(paymentJSON("late", "other", 1, time.Now().Add(-time.Hour)))
	producer := s.brokers.Client(kgo.DefaultProduceTopic("keyless"))
	must(t, producer.ProduceSync(t.Context(), &kgo.Record{Value: late}, &kgo.Record{Key: []byte("own"), Value: late}).FirstErr())
	s.send(producer, s.invent(20, time.Now())...)
	kafkatest.Spawn(t, s.command("consume", "--brokers", s.brokers.Addrs(), "--topic", "keyless", "--dead-letter", "compacted-letters"))
	s.wantAll(true)
	var keys []string
	for reader := s.brokers.Client(kgo.ConsumeTopics("compacted-letters")); len(keys) < 2; {
		reader.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) { keys = append(keys, string(r.Key)) })
	}
	if slices.Sort(keys); !slices.Equal(keys, []string{"keyless/0/0", "own"}) {
		t.Errorf("the dead letters have the keys %q", keys)
	}
}
