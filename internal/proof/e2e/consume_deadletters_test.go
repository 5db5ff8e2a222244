package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestEveryDeadLetterFlagsWhatLacksIt(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 1, Schema: []byte(`
fields: {card_id: string, device_id: string, amount: int, score: float, squared: {derive: "amount * amount"}}
entities:
  device: {key: device_id, objects: {seen_events: {counter: {}, keep: 24h, bucket: 1m}}}
  card:
    key: card_id
    objects:
      spend: {counter: {sum: amount}, keep: 24h, bucket: 1m}
      large: {counter: {}, where: {amount: {gt: 50}}, keep: 24h, bucket: 1m}
      even: {counter: {}, where: {squared: {gt: 2500}}, keep: 24h, bucket: 1m}
`)}))
	s.consume("--dead-letter", "rejected", "--absent", "device_id")
	now := time.Now()
	record := func(card string, shift time.Duration, values string) *kgo.Record {
		return &kgo.Record{Value: fmt.Appendf(nil, `{"id":"p1","time":%d,"card_id":%q,%s}`, now.Add(shift).UnixMilli(), card, values)}
	}
	const first, second = `"amount":5`, `"amount":70`
	s.send(s.producer, record("late", 0, first), record("early", 0, first))
	s.spendOnceStreamedTo(time.Now(), 0)
	s.send(s.producer,
		record("late", -7*time.Minute, second), record("early", 7*time.Minute, second),
		// The shard has yet to take the ID's first event when the second is rejected.
		record("late together", 0, first), record("late together", -7*time.Minute, second),
		record("early together", 0, first), record("early together", 7*time.Minute, second),
		record("long", 0, `"score":"high","amount":"70`+strings.Repeat("x", 1100)+`"`),
		record("underivable", 0, `"score":"high","amount":9000000000000000000`),
		record("corrected", -7*time.Minute, second), record("corrected", 0, second),
	)
	s.spendOnceStreamedTo(time.Now(), 0)
	for _, card := range []string{"late", "early", "late together", "early together", "long", "underivable", "corrected"} {
		for _, object := range []string{"large", "even"} {
			if got := ask(t, s.client, lately.Question{Entity: "card", Key: card, Object: object, Window: time.Hour}); got.Complete != (got.Value == 1) || got.Complete != (card == "corrected") {
				t.Errorf("%s of the card %q should be 1, and is %d (complete: %t)", object, card, got.Value, got.Complete)
			}
		}
	}

	// A valid record whose amount is unknown may be of any card, if it lacks that key.
	s.send(s.producer, &kgo.Record{Value: fmt.Appendf(nil, `{"id":"p2","time":%d,"device_id":"d1","pan":"other","amount":"70%s"}`, now.UnixMilli(), strings.Repeat("x", 1100))})
	s.spendOnceStreamedTo(time.Now(), 0)
	if got := ask(t, s.client, lately.Question{Entity: "card", Key: "other", Object: "large", Window: time.Hour}); got.Complete {
		t.Errorf("a card that may have had the record has %d, complete", got.Value)
	}
}

func TestNoValueOfARecordReachesAConsumersLog(t *testing.T) {
	t.Parallel()
	const digits = "40000123"
	var records []string
	for _, values := range []string{
		`"card":"%s 4123"`, `"card":%s.5`, `"card":%s000000000000000000`, `"card":1,"price":"%s,1"`, `"card":1,"risky":"%s"`, `"card":1,"shop":{"a":%s}`,
		`"card":1,"shop":"%s.0"`, `"card":1,"shop":" %s "`, `"card":1,"shop":"\ufffd%s"`, `"card":1,"shop":"%sx`, `"card":1,"op":"%s","after":{"card":1}`,
		`"card":1,"card":%s`, `"card":1,"shop":"` + strings.Repeat("%[1]s", 200) + `"`,
	} {
		records = append(records, fmt.Sprintf(`{"id":"e1","time":%d,`, time.Now().UnixMilli())+fmt.Sprintf(values, digits)+"}")
	}
	records = append(records, `{"id":"e1","card":1,"time":"`+digits+`"}`, `{"id":"e1","card":1,"time":`+digits+`}`, digits)

	// A consumer logs only its first rejection, so each record gets a stream with a dead-letter topic, and one without.
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(leakSchema)})
	topics := []string{"rejected"}
	for i := range records {
		topics = append(topics, fmt.Sprint("t", i))
	}
	s := &streamed{cluster: c, brokers: kafkatest.Start(t, 1, topics)}
	producer := s.brokers.Client()
	for i, record := range records {
		topic := topics[i+1]
		must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Key: []byte(digits), Value: []byte(record)}).FirstErr())
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			for n, more := range [][]string{nil, {"--dead-letter", "rejected"}} {
				group := fmt.Sprint(topic, "-", n)
				consumer := kafkatest.Spawn(t, c.command(slices.Concat([]string{"consume", "--brokers", s.brokers.Addrs(), "--topic", topic, "--stream", group, "--group", group, "--disjoint"}, more)...))
				eventually(t, "the record to be taken, or to stop the consumer", streamTimeout, func() bool {
					select {
					case <-consumer.Exited:
						return true
					default:
						offsets, _ := s.brokers.Admin().FetchOffsets(t.Context(), group)
						committed, _ := offsets.Lookup(topic, 0)
						return committed.At == 1
					}
				})
				if consumer.Kill(); strings.Contains(consumer.Log(), digits) || !strings.Contains(consumer.Log(), "consuming") {
					t.Errorf("after %.200s, the log is:\n%s", record, consumer.Log())
				}
			}
		})
	}
}
