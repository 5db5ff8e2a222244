package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
)

// One topic is empty. The other has a transaction that was aborted, and its records nest their fields, which the export's don't.
func TestAFillTakesWhatTheExportLacksFromKafka(t *testing.T) {
	s, now := startStreamed(t), time.Now()
	export, history := "id,time,type,outcome,amount,card_id\n", "id,time,type,outcome,amount,card_id\n"
	var records []*kgo.Record
	for hours := 20; hours > 0; hours-- {
		at := now.Add(-time.Duration(hours) * time.Hour)
		row := fmt.Sprintf("p%d,%d,payment,ok,%[1]d,c1\n", hours, at.UnixMilli())
		if history += row; hours > 3 {
			export += row
		}
		value := fmt.Sprintf(`{"id":"p%d","time":%d,"data":{"type":"payment","outcome":"ok","amount":%[1]d,"card_id":"c1"}}`, hours, at.UnixMilli())
		records = append(records, &kgo.Record{Value: []byte(value), Timestamp: at, Partition: int32(hours % 2)})
	}
	s.lately("import", onlyCards, writeFile(t, "history.csv", history))
	s.send(s.producer, records...)
	aborting := s.newProducer(kgo.TransactionalID("aborts"))
	must(t, aborting.BeginTransaction())
	s.send(aborting, &kgo.Record{Value: []byte("no event"), Timestamp: now})
	must(t, aborting.EndTransaction(t.Context(), kgo.TryAbort))
	var deleted kadm.Offsets
	deleted.AddOffset("payments", 0, 5, -1)
	valueOf(s.brokers.Admin().DeleteRecords(t.Context(), deleted))

	s.lately("schema", "apply", "--yes", writeFile(t, "schema.yaml", strings.Replace(s.lately("schema"), "      spend:", "      largest: {counter: {max: amount}, keep: 24h, bucket: 1m}\n      paid: {counter: {sum: amount}, keep: 24h, bucket: 1m}\n      spend:", 1)))
	fill := []string{"import", "--only", "card.paid", "--brokers", s.brokers.Addrs(), "--topic", "payments,rejected", writeFile(t, "export.csv", export)}
	s.refused(`--topic goes with --only`, append([]string{"import"}, fill[3:]...)...)
	_, advice, _ := strings.Cut(s.refused("the brokers have deleted records", fill...), "--before ")
	fill = append(fill, "--before", strings.TrimSuffix(strings.Fields(advice)[0], "."))
	s.refused("payments, partition 1: offset 9: ", fill...)
	out := s.lately(append(fill, "--topic-mapping", writeFile(t, "payments.yaml", "flatten: [data]"))...)
	got := ask(t, dial(t, s.Addrs()), lately.Question{Entity: "card", Key: "c1", Object: "paid", Window: 24 * time.Hour})
	if !strings.Contains(out, "20 events saved") || got.Value != 210 || !got.Complete {
		t.Errorf("the card has paid %+v, and the fill printed %q", got, out)
	}

	compact := []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact")}}
	valueOf(s.brokers.Admin().AlterTopicConfigs(t.Context(), compact, "payments"))
	fill[2] = "card.largest"
	s.refused("is compacted", fill...)
}
