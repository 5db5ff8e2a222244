package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// everyThird is met by no neighbour of a record that meets it, so a check that counts one record too many or too few shows.
const everyThird = `
fields: {type: string, outcome: string, amount: int, card_id: string, account_id: string}
entities:
  card: {key: card_id, objects: {spend: {counter: {sum: amount}, keep: 24h, bucket: 1m}, attempts: {counter: {}, keep: 2h, bucket: 1m}}}
  account: {key: account_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    n: {ask: card.attempts, window: 1h}
    third: {expr: "n % 3 == 0"}
`

// alerting is a stream whose cards each keep to one partition, and the alerts that it has caused.
type alerting struct {
	*streamed
	nth map[string]int64 // each event's place among those of its card
	of  [streamCards]int64

	mu     sync.Mutex
	alerts map[string][]alert // by the event's ID
}

type alert struct {
	Topic, Key, Alert string
	ID                string `json:"alert_id"`
	Event             struct{ ID string }
	Values            struct{ N int64 }
	Causes            map[string]struct{ Code string }
	Error             struct{ Code string }
}

func startAlerting(t *testing.T, c *cluster) *alerting {
	a := &alerting{nth: map[string]int64{}, alerts: map[string][]alert{}}
	a.streamed = &streamed{cluster: c, brokers: kafkatest.Start(t, streamPartitions, []string{"payments", "rejected", "alerts", "undecided"})}
	a.producer = a.newProducer()
	reader := a.brokers.Client(kgo.ConsumeTopics("alerts", "undecided"), kgo.FetchMaxWait(100*time.Millisecond))
	go func() {
		for t.Context().Err() == nil {
			reader.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) {
				got := alert{Topic: r.Topic, Key: string(r.Key)}
				_ = json.Unmarshal(r.Value, &got) // a malformed one has no event, which fails the test
				a.mu.Lock()
				defer a.mu.Unlock()
				a.alerts[got.Event.ID] = append(a.alerts[got.Event.ID], got)
			})
		}
	}()
	return a
}

func startEveryThird(t *testing.T) *alerting {
	t.Parallel()
	return startAlerting(t, start(t, dev.Options{Schema: []byte(everyThird)}))
}

func (a *alerting) consume(more ...string) *kafkatest.Process {
	consumer := a.streamed.consume(append(more, "--check", "pay", "--if", "third", "--to", "alerts", "--undecided", "undecided")...)
	a.waitForLog(consumer, "consuming")
	return consumer
}

// invent makes a number of records for each card.
func (a *alerting) invent(each int, at time.Time) []*kgo.Record {
	records := a.streamed.invent(each*streamCards, at)
	for i, r := range records {
		serial := a.serial - int64(len(records)-1-i)
		card := serial % streamCards
		a.of[card]++
		r.Partition, a.nth[fmt.Sprint("s", serial)] = int32(card%streamPartitions), a.of[card]
	}
	return records
}

func (a *alerting) produce(each int) { a.send(a.producer, a.invent(each, time.Now())...) }

func (a *alerting) seen() map[string][]alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.alerts)
}

// wantAlerts waits for an alert of every record that meets the condition, and wants all that have values to be exact. On a slow
// machine the stream may fall so far behind that some are undecided.
func (a *alerting) wantAlerts() (met int) {
	a.t.Helper()
	eventually(a.t, "an alert for each third record", streamTimeout, func() bool {
		seen := a.seen()
		return !slices.ContainsFunc(slices.Collect(maps.Keys(a.nth)), func(id string) bool { return a.nth[id]%3 == 0 && seen[id] == nil })
	})
	for id, alerts := range a.seen() {
		for _, got := range alerts {
			isMet, hasValues := got.Alert == "met", got.Error.Code == ""
			if got.ID != "pay/third/"+id || got.Key != got.ID || isMet != (got.Topic == "alerts") ||
				hasValues && (got.Values.N != a.nth[id] || isMet != (a.nth[id]%3 == 0) || !isMet && got.Causes["third"].Code == "") {
				a.t.Fatalf("%s is number %d of its card, and has the alert %+v", id, a.nth[id], got)
			}
			if isMet {
				met++
			}
		}
	}
	return met
}

func TestAlertsAreExactThroughACrashARivalAndAFailover(t *testing.T) {
	a := startEveryThird(t)
	first := a.consume()
	a.wantAll(true)

	// It dies once it has checked and saved a wave, whose alerts the brokers never take.
	var losing, lost atomic.Bool
	records := a.invent(7, time.Now())
	a.brokers.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		a.brokers.KeepControl()
		topic := request.(*kmsg.ProduceRequest).Topics[0]
		isLost := losing.Load() && topic.Topic != "payments" && topic.TopicID != a.brokers.TopicInfo("payments").TopicID
		lost.CompareAndSwap(false, isLost)
		return nil, nil, isLost
	})
	losing.Store(true)
	a.send(a.producer, records...)
	eventually(t, "an alert to be lost", streamTimeout, lost.Load)
	first.Kill()
	losing.Store(false)
	second := a.consume()
	a.wantAlerts()

	// It is paused with records on their way to it, and wakes when a rival has saved later ones.
	must(t, second.Process.Signal(syscall.SIGSTOP))
	a.produce(2)
	a.consume()
	a.produce(3)
	a.wantAll(true)
	must(t, second.Process.Signal(syscall.SIGCONT))

	a.produce(20)
	must(t, a.Kill(a.primaryOf("c1")))
	a.produce(4)
	a.wantAll(true)
	before := a.wantAlerts()
	a.produce(3)
	a.wantAll(true)
	if met := a.wantAlerts(); met < before+streamCards {
		t.Errorf("once all was well, %d of %d alerts were met", met-before, streamCards)
	}
}

func TestARecordThatCannotBeJudgedIsReportedAsUndecided(t *testing.T) {
	a := startEveryThird(t)
	a.send(a.producer, a.invent(1, time.Now().Add(-6*time.Minute))...)
	plain := a.streamed.consume("--start", time.Now().Add(-time.Hour).Format(time.RFC3339), "--dry-run", "--check", "pay", "--if", "n", "--to", "alerts")
	a.waitForLog(plain, `must name a bool of the check pay, and "n" is none of [third]`)
	a.refused("--to: ", a.consumeArgs("--check", "pay", "--if", "third", "--to", "typo")...)
	a.refused("--disjoint can't go with --check", a.consumeArgs("--check", "pay", "--if", "third", "--to", "alerts", "--disjoint")...)
	a.refused("alerts need all of", a.consumeArgs("--check", "pay")...)
	a.consume("--dead-letter", "rejected")
	a.wantAll(true)

	invalid := strings.Replace(paymentJSON("bad", "c1", 1, time.Now()), `"amount":1`, `"amount":"one"`, 1)
	a.send(a.producer, &kgo.Record{Value: []byte(invalid), Partition: 1})
	a.produce(1)
	eventually(t, "the undecided records", streamTimeout, func() bool { return a.seen()["s1"] != nil && a.seen()["s21"] != nil })
	a.wantAlerts()
	if old, doubted := a.seen()["s1"][0], a.seen()["s21"][0]; old.Error.Code != "too_late" || doubted.Causes["third"].Code == "" {
		t.Errorf("an old record gives %+v, and one after a dead letter of its card %+v", old, doubted)
	}
}

// A check that followed the cluster to the new schema would save the event without its city, and the record would then conflict with it.
func TestAlertsGoOnThroughAChangeOfTheSchema(t *testing.T) {
	a := startEveryThird(t)
	consumer := a.consume()
	a.wantAll(true)
	must(t, consumer.Process.Signal(syscall.SIGSTOP))
	records := a.invent(3, time.Now())
	for _, r := range records {
		r.Value = append([]byte(`{"city":"Lyon",`), r.Value[1:]...)
	}
	a.send(a.producer, records...)
	a.lately("schema", "apply", "--yes", writeFile(t, "city.yaml", strings.Replace(everyThird, "fields: {", "fields: {city: string, ", 1)))
	must(t, consumer.Process.Signal(syscall.SIGCONT))
	a.wantAlerts()
	a.wantAll(true)
}

// The three records lie within a minute, and by the time of their checks only the last lies within the present one.
func TestALateRecordIsJudgedByTheWindowBeforeIt(t *testing.T) {
	t.Parallel()
	for _, keep := range []string{"1h", "1m", "63s"} {
		t.Run(keep, func(t *testing.T) {
			t.Parallel()
			text := strings.NewReplacer("keep: 2h, bucket: 1m}}}\n  account", "keep: "+keep+", bucket: 1s}}}\n  account", "window: 1h", "window: 1m").Replace(everyThird)
			a := startAlerting(t, start(t, dev.Options{Nodes: 1, Schema: []byte(text)}))
			if keep == "1m" {
				a.refused("Raise that keep", a.consumeArgs("--check", "pay", "--if", "third", "--to", "alerts")...)
				return
			}
			a.consume()
			var records []*kgo.Record
			for i, age := range []time.Duration{70 * time.Second, 65 * time.Second, 30 * time.Second} {
				records = append(records, &kgo.Record{Value: []byte(paymentJSON(fmt.Sprint("late", i), "c1", 1, time.Now().Add(-age)))})
			}
			a.send(a.producer, records...)
			eventually(t, "the third record's alert", streamTimeout, func() bool { return a.seen()["late2"] != nil })
			if got := a.seen()["late2"][0]; keep == "1h" && (got.Alert != "met" || got.Values.N != 3) || keep == "63s" && got.Causes["third"].Code == "" {
				t.Errorf("it is %+v", got)
			}
		})
	}
}

func TestATokenThatCannotCheckRegistersNoStream(t *testing.T) {
	t.Parallel()
	c, as := startSecured(t, false)
	brokers := kafkatest.Start(t, 1, []string{"payments", "alerts"})
	consume := as("read", "consume", "--brokers", brokers.Addrs(), "--topic", "payments", "--check", "pay", "--if", "third", "--to", "alerts")
	for i, rights := range []string{"stream,read", "stream,write"} {
		token := c.lately(as("admin", "token", "create", fmt.Sprint("consumer", i), "--rights", rights)...)
		c.refused("rights read and write", append(consume, "--token", token)...)
	}
}

// The shards' next commands would tell of the loss too, but only after the check.
func TestARecordIsUndecidedIfTheOnesBeforeItWereDeletedUnread(t *testing.T) {
	t.Parallel()
	a := startAlerting(t, start(t, dev.Options{Nodes: 1, Schema: []byte(everyThird)}))
	consumer := a.consume()
	a.wantAll(true)
	a.interrupt(consumer)
	a.produce(2)
	must(t, valueOf(a.brokers.Admin().DeleteRecords(t.Context(), valueOf(a.brokers.Admin().ListEndOffsets(t.Context(), "payments")).Offsets())).Error())
	a.produce(1)
	a.consume()
	eventually(t, "an alert for each card", streamTimeout, func() bool { return len(a.seen()) == streamCards })
}
