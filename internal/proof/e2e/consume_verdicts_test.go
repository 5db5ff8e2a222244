package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// One record too many or too few, of a card or of any of its accounts, changes the condition. The check reads no device, and reads
// merchants only for a shadow value.
const verdictsSchema = `
fields: {type: string, outcome: string, card_id: string, account_id: string, device_id: string, merchant_id: string, score: int}
entities:
  card:
    key: card_id
    objects:
      failures: {counter: {}, where: {type: payment, outcome: failed}, keep: 2h, bucket: 1m}
      accounts: {distinct: {of: account_id, list: 50}, where: {type: payment}, keep: 2h, bucket: 1m}
  account: {key: account_id, objects: {disputes: {counter: {}, where: {type: dispute}, keep: 2h, bucket: 1m}}}
  device: {key: device_id, objects: {blocked: {table: {fields: [outcome], delete: {type: unblock}}, where: {type: [block, unblock]}}}}
  merchant: {key: merchant_id, objects: {last: {sequence: {fields: [id], limit: 1000}, where: {type: payment}, keep: 2h}}}
checks:
  pay:
    failures: {ask: card.failures, window: 1h}
    accounts: {ask: card.accounts, window: 1h, last: 50}
    disputes: {ask: account.disputes, window: 1h, over: accounts, reduce: sum}
    busy: {ask: merchant.last, window: 1h, reduce: count, shadow: true}
    odd: {expr: "event.type == 'payment' && (failures + disputes + coalesce(event.score, 1)) % 2 == 1"}
`

// verdictModel reads a partition of change records in order.
type verdictModel struct {
	records  []*kgo.Record
	failures map[string]int
	accounts map[string][]string
	disputes map[string]int
	isMet    []bool // by offset
}

// add takes a row's insert, or its update if it had an outcome before. The mapping gets the row with some columns renamed.
func (m *verdictModel) add(at time.Time, row object, earlierOutcome string, renamed ...string) {
	card, _ := row["card_id"].(string)
	account, _ := row["account_id"].(string)
	switch row["type"] {
	case "dispute":
		m.disputes[account]++
	case "payment":
		if row["score"] = 0; row["outcome"] == "failed" {
			m.failures[card]++
		}
		if !slices.Contains(m.accounts[card], account) {
			m.accounts[card] = append(m.accounts[card], account)
		}
	}
	sum := m.failures[card]
	for _, member := range m.accounts[card] {
		sum += m.disputes[member]
	}
	m.isMet = append(m.isMet, row["type"] == "payment" && sum%2 == 1)

	row["id"], row["outcome"] = cmp.Or[any](row["id"], len(m.records)+1), cmp.Or[any](row["outcome"], "ok")
	after := object{}
	for column, value := range row {
		if slices.Contains(renamed, column) {
			column = "new_" + column
		}
		after[column] = value
	}
	change := object{"op": "c", "after": after, "source": object{"ts_ms": at.UnixMilli()}}
	if earlierOutcome != "" {
		row["outcome"] = earlierOutcome
		change["op"], change["before"] = "u", row
	}
	m.records = append(m.records, &kgo.Record{Value: valueOf(json.Marshal(change))})
}

func TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel(t *testing.T) {
	t.Parallel()
	compareAlertsWithAModel(t, kafkatest.Start(t, 1, []string{"verdicts", "verdict-alerts"}))
}

// compareAlertsWithAModel has two clusters read one partition, and only one of them with alerts.
func compareAlertsWithAModel(t *testing.T, brokers *kafkatest.Brokers) {
	const cards, accounts, devices = 60, 150, 10
	args := []string{
		"consume", "--brokers", brokers.Addrs(), "--topic", "verdicts", "--changes", "insert,update", "--flatten", "after", "--rename", "source.ts_ms=time",
		"--id-from", "after.id,after.outcome",
	}
	var clusters []*streamed
	for _, more := range [][]string{nil, {"--check", "pay", "--if", "odd", "--to", "verdict-alerts"}} {
		s := &streamed{cluster: start(t, dev.Options{Nodes: 1, Shards: 4, Schema: []byte(verdictsSchema)}), brokers: brokers}
		s.waitForLog(kafkatest.Spawn(t, s.command(slices.Concat(args, more)...)), "consuming")
		clusters = append(clusters, s)
	}
	producer := brokers.Client(kgo.DefaultProduceTopic("verdicts"))
	random, m := rand.New(rand.NewPCG(1, 2)), &verdictModel{failures: map[string]int{}, accounts: map[string][]string{}, disputes: map[string]int{}}
	pick := func(prefix string, n int) string { return fmt.Sprint(prefix, random.IntN(n)) }
	paymentOf := func(card, outcome string) object {
		return object{"type": "payment", "outcome": outcome, "card_id": card, "account_id": pick("a", accounts), "merchant_id": "m0"}
	}
	questions := []object{{"entity": "merchant", "key": "m0", "object": "last"}}
	for i := range accounts {
		questions = append(questions, object{"entity": "account", "key": fmt.Sprint("a", i), "object": "disputes", "window": "1h"},
			object{"entity": "card", "key": fmt.Sprint("c", i%(cards+1)), "object": "failures", "window": "1h"}, object{"entity": "device", "key": fmt.Sprint("d", i%devices), "object": "blocked"})
	}
	sent := 0
	sendAndCompare := func() {
		must(t, producer.ProduceSync(t.Context(), m.records[sent:]...).FirstErr())
		sent = len(m.records)
		produced := time.Now()
		for some := range slices.Chunk(questions, 32) {
			if plain, alerting := clusters[0].answersOnceStreamedTo(produced, some), clusters[1].answersOnceStreamedTo(produced, some); !reflect.DeepEqual(plain, alerting) {
				t.Fatalf("the answers to %v are\n%v\nwithout alerts, and with them\n%v", some, plain, alerting)
			}
		}
	}
	sendAndCompare()
	for range 3 {
		at := time.Now() // of a whole transaction
		for range 200 {
			switch random.IntN(4) {
			case 0:
				m.add(at, object{"type": "dispute", "account_id": pick("a", accounts)}, "")
			case 1:
				m.add(at, object{"type": []string{"block", "unblock"}[random.IntN(2)], "device_id": pick("d", devices), "outcome": pick("o", 100)}, "")
			default:
				m.add(at, paymentOf(pick("c", cards), []string{"ok", "failed"}[random.IntN(2)]), "")
			}
		}
		sendAndCompare()
	}
	// A row goes from pending to failed, which is healthy.
	step := func(card, outcome, earlier string) {
		m.add(time.Now(), object{"id": card, "type": "payment", "outcome": outcome, "card_id": card, "account_id": "alone", "merchant_id": "m0"}, earlier)
	}
	step("c0", "pending", "")
	step("c0", "failed", "pending")
	sendAndCompare()
	healthy := len(m.records)

	// An ID returns, a field that only the condition reads is renamed, and then a key is. The model finds that each meets the condition.
	returning := fmt.Sprint("c", cards)
	m.add(time.Now(), object{"type": "payment", "outcome": "failed", "card_id": returning, "account_id": "alone", "merchant_id": "m0"}, "")
	step(returning, "failed", "")
	step(returning, "pending", "failed")
	step(returning, "failed", "pending")
	for _, column := range []string{"score", "card_id"} {
		m.add(time.Now(), object{"type": "payment", "outcome": "failed", "card_id": "with-" + column, "account_id": column, "merchant_id": "m0"}, "", column)
		sendAndCompare()
	}

	verdicts, undecided := readVerdicts(t, brokers, "verdict-alerts"), 0
	for offset, isMet := range m.isMet {
		switch verdict := verdicts[fmt.Sprint(offset)]; {
		case verdict == "undecided" && offset < healthy:
			undecided++
		case verdict != "undecided" && isMet != (verdict == "met"):
			t.Errorf("the model says %t of %s, and its alert is %q", isMet, m.records[offset].Value, verdict)
		}
	}
	if undecided > 0 {
		t.Errorf("%d healthy records are undecided", undecided)
	}
}

// answersOnceStreamedTo returns the answers' values and trust.
func (s *streamed) answersOnceStreamedTo(produced time.Time, questions []object) (answers []object) {
	s.t.Helper()
	eventually(s.t, "the stream to catch up", streamTimeout, func() bool {
		var reply struct {
			Answers []struct {
				Value, Items, Complete any
				Served                 struct {
					Lag int64 `json:"stream_lag_ms"`
				}
			}
		}
		asked := time.Now()
		must(s.t, post(s.t.Context(), s.Addrs()[0], "/v1/check", object{"questions": questions, "timeout_ms": 10_000}, &reply))
		answers = nil
		for _, a := range reply.Answers {
			if a.Served.Lag > 0 && asked.UnixMilli()-a.Served.Lag > produced.UnixMilli() {
				answers = append(answers, object{"value": a.Value, "items": a.Items, "complete": a.Complete})
			}
		}
		return len(answers) == len(questions)
	})
	return answers
}

// readVerdicts returns the kinds of the alerts in a topic of one partition, by their records' offsets.
func readVerdicts(t *testing.T, brokers *kafkatest.Brokers, topic string) map[string]string {
	end, _ := valueOf(brokers.Admin().ListEndOffsets(t.Context(), topic)).Lookup(topic, 0)
	verdicts, reader := map[string]string{}, brokers.Client(kgo.ConsumeTopics(topic))
	for read := int64(0); read < end.Offset; {
		for record := range reader.PollFetches(t.Context()).RecordsAll() {
			headers := map[string]string{}
			for _, h := range record.Headers {
				headers[h.Key] = string(h.Value)
			}
			verdicts[headers["lately-offset"]], read = headers["lately-alert"], record.Offset+1
		}
	}
	return verdicts
}
