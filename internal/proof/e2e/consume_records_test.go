package e2e

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"github.com/latelydb/lately"
)

// sendValues produces records to the first partition, with NOW for the present in Unix milliseconds.
func (s *streamed) sendValues(values ...string) {
	for _, value := range values {
		s.sendRecord(&kgo.Record{Value: []byte(value)})
	}
}

func (s *streamed) sendRecord(record *kgo.Record) {
	s.t.Helper()
	record.Value = []byte(strings.ReplaceAll(string(record.Value), "NOW", fmt.Sprint(time.Now().UnixMilli())))
	must(s.t, s.producer.ProduceSync(s.t.Context(), record).FirstErr())
}

func changeRecord(op string, id int, outcome string) string {
	row := fmt.Sprintf(`{"id":%d,"type":"payment","outcome":%q,"card_id":"c0","amount":10}`, id, outcome)
	if op == "d" {
		return fmt.Sprintf(`{"before":%s,"after":null,"op":"d","ts_ms":NOW}`, row)
	}
	return fmt.Sprintf(`{"before":null,"after":%s,"op":%q,"ts_ms":NOW}`, row, op)
}

func TestAStreamRejectsABackdatedEventThatIsEightMinutesLate(t *testing.T) {
	s := startStreamed(t)
	s.waitForLog(s.consume("--dead-letter", "rejected"), "consuming")
	s.produce(1)
	s.wantAll(true)
	at := time.Now().Add(-8 * time.Minute)
	s.send(s.producer, &kgo.Record{Value: []byte(paymentJSON("late", "late", 1, at)), Timestamp: at})
	s.wantAll(true)
	s.want("late", "attempts", 0, false)
	if code := headerOf(s.deadLetters(1)[0], "lately-code"); code != "too_late" {
		t.Errorf("its letter says %q", code)
	}
}

func TestTheImportOfLateRecordsNamesTheRepairThatEndsTheirFlag(t *testing.T) {
	for name, count := range map[string]int{"that count already": 20, "by the thousand": 3000} {
		t.Run(name, func(t *testing.T) {
			s, first := startStreamed(t), time.Now().Add(-50*time.Minute)
			late := func(i int) string {
				return paymentJSON(fmt.Sprint("late", i), "c0", 1, first.Add(time.Duration(i)*time.Millisecond))
			}
			var text strings.Builder
			for i := range count {
				fmt.Fprintln(&text, late(i))
			}
			file := writeFile(t, "late.jsonl", text.String())
			if count == 20 {
				s.lately("import", "--unique-ids", onlyCards, file)
				s.spent[0] = 20
			}
			s.sendMany(count, late)
			s.consume("--dead-letter", "rejected", "--disjoint")
			s.deadLetters(count)
			eventually(t, "the stream to catch up", streamTimeout, func() bool {
				answer := s.spendOf(0)
				return !answer.Complete && answer.Served.StreamLag < time.Minute
			})
			out, err := s.command("import", onlyCards, file).CombinedOutput()
			must(t, err)
			repair := regexp.MustCompile(`lately (repair .*) FILE`).FindSubmatch(out)
			if repair == nil {
				t.Fatalf("the import said %s", out)
			}
			s.spent[0] = int64(count)
			s.lately(append(strings.Fields(strings.Replace(string(repair[1]), "NUMBER", fmt.Sprint(count), 1)), onlyCards, file)...)
			s.wantAll(true)
		})
	}
}

func TestOnlyTheInsertsAmongChangeRecordsAreEvents(t *testing.T) {
	s := startStreamed(t)
	// Payment 9 was inserted long ago, so no ID could keep its update or its snapshot from counting.
	s.sendValues(changeRecord("r", 9, "ok"), changeRecord("c", 1, "ok"), changeRecord("u", 9, "ok"), changeRecord("d", 1, "ok"), "", changeRecord("c", 2, "ok"))
	mapping := []string{"--flatten", "after", "--rename", "ts_ms=time"}
	if out := s.dryRun(mapping...); !strings.Contains(out, "offset 2 of partition 0 is skipped") {
		t.Errorf("the dry run printed %s", out)
	}
	consumer := s.consume(mapping...)
	s.spent[0] = 20
	s.wantAll(true)
	s.waitForLog(consumer, "change record of the kind update")
	s.interrupt(consumer)

	s.sendValues(changeRecord("c", 3, "pending"), changeRecord("u", 3, "ok"))
	s.consume(append(mapping, "--changes", "insert,update", "--id-from", "after.id,after.outcome", "--absent", "__before")...)
	s.spent[0] += 10
	s.wantAll(true)
}

func TestAMappingReachesARecordsKeyHeadersAndTimestamp(t *testing.T) {
	s := startStreamed(t)
	send := func(id, key string) {
		headers := []kgo.RecordHeader{{Key: "ce_id", Value: []byte(id)}, {Key: "trace", Value: []byte{0xff, 0}}}
		s.sendRecord(&kgo.Record{Key: []byte(key), Headers: headers, Value: []byte(`{"type":"payment","outcome":"ok","amount":5,"account_id":"a1"}`)})
	}
	mapping := []string{"--rename", "kafka:headers.ce_id=id,kafka:timestamp=time"}
	send("e0", "c0")
	refused := s.consume(mapping...)
	s.waitForLog(refused, "--verbatim time accepts this one")
	<-refused.Exited
	mapping = append(mapping, "--verbatim", "time")
	consumer := s.consume(mapping...)
	s.waitForLog(consumer, "records lack card_id")
	s.waitForLog(consumer, "--rename kafka:key=FIELD")
	s.wantAll(false)
	s.interrupt(consumer)
	s.consumeOnce(append(mapping, "--absent", "card_id")...)

	send("e1", "c0")
	send("e2", `"c0"`)
	send("e3", "\x00\x00\x00\x00\x00\x00\x0f\xb5")
	mapping = append(mapping, "--rename", "kafka:key=card_id", "--dead-letter", "rejected")
	consumer = s.consume(mapping...)
	s.spent[0] = 10
	s.wantAll(false) // for the binary key
	s.interrupt(consumer)
	s.waitForLog(s.consume(append(mapping, "--unreadable-is-junk")...), "consuming")
	s.wantAll(true)
	if reason := headerOf(s.deadLetters(1)[0], "lately-reason"); !strings.Contains(reason, "kafka:key: is binary") {
		t.Errorf("a binary key is rejected with %q", reason)
	}
}

func TestAFlattenThatOpensNothingRefusesANewStream(t *testing.T) {
	s := startStreamed(t)
	s.sendValues(`{"id":"e1","time":NOW,"card_id":"c0","payload":"{\"type\":\"payment\",\"outcome\":\"ok\",\"amount\":10}"}`)
	s.refused("--flatten paylod had no effect", s.consumeArgs("--flatten", "paylod")...)
	s.consume("--flatten", "payload")
	s.spent[0] = 10
	s.wantAll(true)
}

func TestASchemasIDMayBeInAHeaderAndAnUnusableSchemaStopsTheConsumer(t *testing.T) {
	const (
		schema = `{"type": "record", "name": "Value", "namespace": "shop-db.payments", "fields": [{"name": "id", "type": "string"},
			{"name": "time", "type": "long"}, {"name": "card_id", "type": "string"}, {"name": "amount", "type": "long"}]}`
		guid = "01010101-0101-0101-0101-010101010101"
	)
	s := startStreamed(t)
	registry := srfake.New()
	defer registry.Close()
	registry.SeedSchema("payments", 1, 7, sr.Schema{Schema: schema})
	registry.SeedSchema("other", 1, 8, sr.Schema{Schema: `syntax = "proto3";`, Type: sr.TypeProtobuf})
	registry.Intercept(func(w http.ResponseWriter, r *http.Request) (handled bool) {
		if handled = r.URL.Path == "/schemas/guids/"+guid; handled {
			fmt.Fprintf(w, `{"schema":%q}`, schema)
		}
		return handled
	})
	send := func(id byte, header string) {
		value := append(binary.AppendVarint([]byte{2, id}, time.Now().UnixMilli()), "\x04c0\x0a"...)
		record := &kgo.Record{Value: value, Headers: []kgo.RecordHeader{{Key: "__value_schema_id", Value: []byte(header)}}}
		must(t, s.producer.ProduceSync(t.Context(), record).FirstErr())
	}
	send('a', "\x00\x00\x00\x00\x07")
	send('b', strings.Repeat("\x01", 17))
	send('c', "")
	s.refused("give --schema-registry", s.consumeArgs()...)
	args := []string{"--schema-registry", registry.URL(), "--set", "type=payment,outcome=ok", "--dead-letter", "rejected", "--unreadable-is-junk"}
	consumer := s.consume(args...)
	s.spent[0] = 10
	s.wantAll(true)
	if reason := headerOf(s.deadLetters(1)[0], "lately-reason"); !strings.Contains(reason, "neither a JSON object") {
		t.Errorf("Avro without an ID is rejected with %q", reason)
	}

	send('d', "\x00\x00\x00\x00\x63") // which the registry lacks
	s.wantAll(false)
	send('e', "\x00\x00\x00\x00\x08")
	wantExit(t, consumer)
	if !strings.Contains(consumer.Log(), "schema 8 can't be used") {
		t.Error("the consumer doesn't name the schema")
	}
}

func TestAChangedKeyIsNoNewEventAndTheConnectorsTimeIsRefused(t *testing.T) {
	s := startStreamed(t)
	insert := func(id int) []byte {
		return []byte(strings.Replace(changeRecord("c", id, "ok"), `"op"`, `"source":{"ts_ms":NOW},"op"`, 1))
	}
	s.sendRecord(&kgo.Record{Value: insert(1)})
	s.sendRecord(&kgo.Record{Value: insert(2), Headers: []kgo.RecordHeader{{Key: "__debezium.oldkey", Value: []byte(`{"id":1}`)}}})
	s.refused("--rename source.ts_ms=time", s.consumeArgs("--flatten", "after", "--rename", "ts_ms=time", "--dead-letter", "rejected")...)
	if got := s.spendOf(0).Value; got != 0 {
		t.Errorf("the refused mapping has saved %d", got)
	}
	s.consume("--flatten", "after", "--rename", "source.ts_ms=time")
	s.spent[0] = 10
	s.wantAll(true)
}

func TestCanalsMarkersAreSkippedAndARecordOfSeveralRowsIsFlagged(t *testing.T) {
	s := startStreamed(t)
	const row = `{"no":%d,"type":"payment","outcome":"ok","card_id":"c0","amount":10}`
	const insert = `{"database":"d","table":"t","id":7,"es":NOW,"isDdl":false,"type":"INSERT","data":[%s]}`
	mapping := []string{"--flatten", "data.0", "--rename", "es=time", "--id-from", "data.0.no", "--ignore", "type"}
	s.sendValues(`{"database":"d","table":"t","id":6,"es":NOW,"isDdl":true,"type":"ALTER","data":null}`, fmt.Sprintf(insert, fmt.Sprintf(row, 1)))
	consumer := s.consume(mapping...)
	s.spent[0] = 10
	s.wantAll(true)
	s.interrupt(consumer)

	s.sendValues(fmt.Sprintf(insert, fmt.Sprintf(row+","+row, 2, 3)))
	s.consume(append(mapping, "--dead-letter", "rejected")...)
	s.deadLetters(1)
	eventually(t, "an incomplete answer", streamTimeout, func() bool { return !s.spendOf(0).Complete })
}

func TestAStreamTakesAnOverlongStringAndFlagsARenamedField(t *testing.T) {
	s := startStreamed(t)
	const record = `{"id":"e%d","time":NOW,"type":"payment","outcome":"ok","card_id":"c0",%s}`
	send := func(from, to int, members string) {
		for id := from; id < to; id++ {
			s.sendValues(fmt.Sprintf(record, id, members))
		}
	}
	send(0, 99, `"amount":1`)
	send(99, 100, `"amount":1,"device_id":"`+strings.Repeat("d", 2000)+`"`)
	consumer := s.consume()
	s.spent[0] = 100
	s.wantAll(true)

	send(100, 101, `"amt":1`)
	s.waitForLog(consumer, "amount:type=payment,")
	eventually(t, "an incomplete answer", streamTimeout, func() bool { return !s.spendOf(0).Complete })
}

func TestASnapshotDoesNotUseUpTheTrialOfAMapping(t *testing.T) {
	s := startStreamed(t)
	s.sendMany(10_100, func(i int) string { return changeRecord("r", i, "ok") })
	mapping := []string{"--flatten", "after", "--rename", "ts_ms=time,after.cents=amount"}
	s.consumeOnce(mapping...) // so the shards' offsets are past the snapshot
	s.sendValues(changeRecord("c", 19_999, "ok"))
	s.refused(`has the column "after.cents"`, s.consumeArgs(mapping...)...)
}

func TestADryRunReadsPastASnapshot(t *testing.T) {
	s := startStreamed(t)
	s.sendMany(10_100, func(i int) string { return changeRecord("r", i, "ok") })
	s.sendValues(strings.Replace(changeRecord("c", 20_000, "ok"), `"amount"`, `"amount_cents"`, 1))
	mapping := []string{"--flatten", "after", "--rename", "ts_ms=time"}
	if out := s.dryRun(mapping...); !strings.Contains(out, "records lack amount") || !strings.Contains(out, `"after.amount_cents"`) {
		t.Errorf("the dry run printed:\n%s", out)
	}
}

func (s *streamed) sendMany(count int, value func(i int) string) {
	s.t.Helper()
	records, now := make([]*kgo.Record, count), fmt.Sprint(time.Now().UnixMilli())
	for i := range records {
		records[i] = &kgo.Record{Value: []byte(strings.ReplaceAll(value(i), "NOW", now))}
	}
	must(s.t, s.producer.ProduceSync(s.t.Context(), records...).FirstErr())
}

func TestARunFromAProducerWithAFastClockIsFlagged(t *testing.T) {
	s := startStreamed(t)
	s.sendValues(paymentJSON("first", "c0", 10, time.Now()))
	consumer := s.consume("--dead-letter", "rejected")
	s.spent[0] = 10
	s.wantAll(true)

	ahead := time.Now().Add(time.Hour)
	for id := range 10 {
		s.sendRecord(&kgo.Record{Value: []byte(paymentJSON(fmt.Sprint("e", id), "c0", 10, ahead)), Timestamp: ahead})
	}
	s.waitForLog(consumer, "clock is fast")
	eventually(t, "an incomplete answer", streamTimeout, func() bool { return !s.spendOf(0).Complete })
}

func TestABacklogsUnreadRowsAreMarkedAtTheirOwnTime(t *testing.T) {
	s := startStreamed(t)
	const row = `{"key":"%d","type":"payment","outcome":"ok","card_id":"c0","amount":"10"}`
	insert := func(at time.Time, rows string) {
		s.sendValues(fmt.Sprintf(`{"isDdl":false,"type":"INSERT","es":%d,"data":[%s]}`, at.UnixMilli(), rows))
	}
	insert(time.Now(), fmt.Sprintf(row, 1))
	s.consume("--flatten", "data.0", "--rename", "es=time", "--id-from", "data.0.key", "--ignore", "type", "--dead-letter", "rejected")
	s.spent[0] = 10
	s.wantAll(true)

	insert(time.Now().Add(-40*time.Minute), fmt.Sprintf(row+","+row, 2, 3))
	earlier := lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: 20 * time.Minute, Ago: 30 * time.Minute}
	eventually(t, "an incomplete answer", streamTimeout, func() bool { return !ask(t, s.client, earlier).Complete })
}
