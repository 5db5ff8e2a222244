package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

var followBlocks = strings.Fields("--changes insert,update,delete --set type=block --flatten after --rename source.ts_ms=time --id-from after.card_id --dead-letter rejected")

// sendChange writes a change of a blocklist with whole rows, each of which is "" or CARD:REASON.
func (s *streamed) sendChange(op, before, after string, lsn int, at time.Time) {
	row := func(text string) string {
		if card, reason, found := strings.Cut(text, ":"); found {
			return fmt.Sprintf(`{"card_id":%q,"reason":%q}`, card, reason)
		}
		return "null"
	}
	s.sendValues(fmt.Sprintf(`{"op":%q,"before":%s,"after":%s,"source":{"ts_ms":%d,"lsn":%d,"snapshot":"%v"}}`, op, row(before), row(after), at.UnixMilli(), lsn, op == "r"))
}

func (s *streamed) awaitStream() { (&kafkaPage{streamed: s}).waitForAllShards() }

func (s *streamed) awaitRow(card, want string) {
	s.t.Helper()
	eventually(s.t, card+"'s row "+want, streamTimeout, func() bool { return s.rowOf("blocked", card) == want })
}

// loadUntilComplete loads a snapshot as of the present until a card's row is no longer flagged.
func (s *streamed) loadUntilComplete(card, rows string) {
	file := writeFile(s.t, "blocked.csv", "card_id,reason\n"+rows)
	eventually(s.t, "a load to end the flag", streamTimeout, func() bool {
		s.lately("load", "card.blocked", file, "--replace", "--as-of", fmt.Sprint(time.Now().UnixMilli()))
		return !strings.HasSuffix(s.rowOf("blocked", card), "?")
	})
}

func TestARowsChangesApplyInTheOrderOfTheLog(t *testing.T) {
	s := streamTo(startWithTables(t))
	consumer, now := s.consume(followBlocks...), time.Now()
	earlier := now.Add(-2 * time.Second)
	s.sendChange("c", "", "c1:lost", 1, now)
	s.sendChange("c", "", "c2:lost", 2, now)
	s.sendChange("u", "c1:lost", "c3:lost", 3, earlier)
	s.sendChange("c", "", "c1:found", 4, earlier)
	s.sendChange("d", "c3:lost", "", 5, earlier)
	s.sendChange("c", "", "c4:lost", 6, now)
	s.sendChange("u", "c1:lost", "c3:lost", 3, earlier) // a resend
	s.sendChange("c", "", "c5:lost", 7, now)
	s.awaitStream()
	for card, want := range map[string]string{"c5": "lost", "c1": "found", "c2": "lost", "c3": "none"} {
		s.awaitRow(card, want)
	}

	s.interrupt(consumer)
	s.sendChange("d", "c2:lost", "", 8, earlier)
	s.consume(followBlocks...)
	s.awaitRow("c2", "none")
}

func TestALateChangeFlagsItsRowUntilALoad(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.lately("load", "card.blocked", writeFile(t, "blocked.csv", "card_id,reason\nc1,lost\nc2,lost\n"), "--as-of", fmt.Sprint(time.Now().Add(-time.Hour).UnixMilli()))
	s.consume(followBlocks...)
	s.sendChange("d", "c1:lost", "", 1, time.Now().Add(-6*time.Minute))
	s.sendChange("c", "", "c3:lost", 2, time.Now().Add(-6*time.Minute))
	s.awaitStream()
	s.wantRows("blocked", "lost? lost none?", "c1", "c2", "c3")
	s.want("c1", "spend", 0, true)
	s.want("c3", "spend", 0, true)
	s.loadUntilComplete("c1", "c2,lost\n")
	s.wantRows("blocked", "none lost", "c1", "c2")
}

func TestALoadUndoesNoChangeThatItsExportCouldNotSeeYet(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume(followBlocks...)
	stamped := time.Now().Add(-time.Second)
	s.sendChange("c", "", "c3:lost", 1, stamped.Add(-2*time.Minute))
	s.sendChange("d", "c1:lost", "", 2, stamped)
	s.sendChange("c", "", "c2:stolen", 3, stamped)
	s.awaitStream()
	s.lately("load", "card.blocked", writeFile(t, "blocked.csv", "card_id,reason\nc1,lost\nc4,lost\n"), "--replace", "--as-of", fmt.Sprint(time.Now().UnixMilli()))
	s.wantRows("blocked", "none stolen none lost", "c1", "c2", "c3", "c4")
}

func TestAChangeWithItsRowsOldTimeFlagsALoadedRow(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume("--changes", "insert,update,delete", "--dead-letter", "rejected")
	s.sendValues(`{"id":"p1","time":NOW,"type":"payment","card_id":"c2","amount":5,"__op":"c"}`) // so that the stream is not refused
	s.awaitStream()
	s.loadUntilComplete("c1", "c1,lost\n")
	s.sendValues(fmt.Sprintf(`{"id":"b0","time":%d,"type":"unblock","card_id":"c1","__op":"d"}`, time.Now().Add(-3*time.Minute).UnixMilli()))
	s.awaitStream()
	s.wantRows("blocked", "lost?", "c1")
}

func TestATruncateFlagsTheRowsOfADatabaseWhoseClockIsAhead(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume(followBlocks...)
	ahead := time.Now().Add(30 * time.Second)
	s.sendChange("c", "", "c1:lost", 1, ahead)
	s.sendChange("t", "", "", 2, ahead)
	s.awaitStream()
	s.wantRows("blocked", "lost?", "c1")
}

func TestATombstoneFlagsNothingAfterADeleteThatAnotherConsumerRead(t *testing.T) {
	s := streamTo(startWithTables(t))
	consumer := s.consume(followBlocks...)
	s.sendChange("d", "c1:lost", "", 1, time.Now())
	s.awaitStream()
	s.interrupt(consumer)
	s.sendTombstone("c1")
	s.consume(followBlocks...)
	s.awaitStream()
	s.wantRows("blocked", "none none", "c1", "c2")
}

func TestAnAlertsCheckSavesNoRowAheadOfItsRemoval(t *testing.T) {
	t.Parallel()
	a := startAlerting(t, start(t, dev.Options{Schema: []byte(blocklistSchema + `  pay: {block: {ask: card.blocked}, third: {expr: "block.reason == 'rare'"}}`)}))
	now := time.Now()
	a.sendChange("c", "", "c2:lost", 1, now)
	a.sendChange("d", "c1:lost", "", 2, now)
	a.sendChange("c", "", "c1:stolen", 3, now)
	a.consume(followBlocks...)
	a.awaitStream()
	a.wantRows("blocked", "stolen", "c1")
}

func TestASnapshotAfterChangesFlagsWhatTheConnectorHasMissed(t *testing.T) {
	s := streamTo(startWithTables(t))
	args := strings.Fields("--changes insert --set type=payment --flatten after --rename source.ts_ms=time")
	pay := func(op string, id, lsn int) {
		s.sendValues(fmt.Sprintf(`{"op":%q,"after":{"id":%d,"card_id":"c0","amount":5},"source":{"ts_ms":NOW,"lsn":%d,"snapshot":"%v"}}`, op, id, lsn, op == "r"))
	}
	consumer := s.consume(args...)
	pay("r", 1, 10)
	pay("r", 2, 10)
	pay("c", 3, 11)
	s.awaitStream()
	s.want("c0", "spend", 5, true)

	s.interrupt(consumer)
	pay("r", 4, 20)
	s.waitForLog(s.consume(args...), "the connector has sent a snapshot")
	s.awaitStream()
	s.want("c0", "spend", 5, false)
	s.wantRows("blocked", "none", "c0")
}

func TestALossIsDatedByTheLastChangeThatALaggingConnectorHasSent(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume(strings.Fields("--changes insert --set type=payment --flatten after --rename source.ts_ms=time")...)
	s.sendChange("u", "", "", 1, time.Now().Add(-30*time.Minute))
	s.sendChange("r", "", "c1:", 2, time.Now())
	s.awaitStream()
	if ask(t, s.client, lately.Question{Entity: "card", Key: "c1", Object: "spend", Window: time.Minute, Ago: 25 * time.Minute}).Complete {
		t.Error("the time after the last change is complete")
	}
}

func TestAnInsertAfterItsTransactionsDeleteMayBeAMovedRow(t *testing.T) {
	s := streamTo(startWithTables(t))
	args := strings.Fields("--changes insert --set type=payment --flatten after --rename source.ts_ms=time --id-from after.id,after.is_open")
	const deletion = `{"op":"d","before":{"id":1,"is_open":true},"after":null,"source":{"ts_ms":NOW,"txId":7}}`
	insert := func(card string, transaction int) string {
		return fmt.Sprintf(`{"op":"c","after":{"id":%q,"is_open":false,"card_id":%[1]q,"amount":5},"source":{"ts_ms":NOW,"txId":%d}}`, card, transaction)
	}
	consumer := s.consume(args...)
	s.sendValues(deletion, insert("c1", 7), deletion, insert("c2", 8))
	s.awaitStream()
	s.want("c1", "spend", 5, false)
	s.want("c2", "spend", 5, true)

	s.interrupt(consumer)
	s.consume(append(args, "--absent", "__lsn")...)
	s.awaitStream()
	s.want("c1", "spend", 5, true)
}

func TestEachFormOfATombstoneDeletesARowThatMayReturnInItsBatch(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume(`--tombstone={"type": "unblock"}`, "--rename=kafka:key=card_id,kafka:timestamp=time", "--id-from=kafka:key,kafka:timestamp,type", "--verbatim=time,kafka:timestamp")
	at, block := time.Now(), []byte(`{"type":"block","reason":"lost"}`)
	for card, values := range map[string][][]byte{
		"c1": {block, []byte("null")},
		"c2": {block, []byte(`{"schema":{"type":"struct","optional":true},"payload":null}`)},
		"c3": {block, nil, block},
	} {
		for _, value := range values {
			must(t, s.producer.ProduceSync(t.Context(), &kgo.Record{Key: []byte(card), Value: value, Timestamp: at}).FirstErr())
		}
	}
	s.awaitRow("c3", "lost")
	s.awaitStream()
	s.wantRows("blocked", "none none lost", "c1", "c2", "c3")
}

func TestAnAlertHasARowThatHasExpiredSinceItsEvent(t *testing.T) {
	t.Parallel()
	text := strings.Replace(blocklistSchema, "unblock]}}", "unblock]}, keep: 1m}", 1) + `  pay: {block: {ask: card.blocked}, third: {expr: "event.type == 'payment' && block.reason == 'lost'"}}`
	a := startAlerting(t, start(t, dev.Options{Nodes: 1, Schema: []byte(text)}))
	a.consume("--absent", "reason,amount")
	blockedAt := time.Now().Add(-70 * time.Second).UnixMilli()
	record := func(id, kind string, after int64) string {
		return fmt.Sprintf(`{"id":%q,"type":%q,"card_id":"c1","reason":"lost","time":%d}`, id, kind, blockedAt+after)
	}
	a.sendValues(record("block", "block", 0), record("later", "payment", 61_000), record("soon", "payment", 59_000))
	eventually(t, "the alert of the payment before the expiry", streamTimeout, func() bool { return a.seen()["soon"] != nil })
	if seen := a.seen(); seen["soon"][0].Alert != "met" || seen["later"] != nil {
		t.Errorf("the alerts are %+v", seen)
	}
}
