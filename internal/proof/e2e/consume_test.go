package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

func TestAStreamCountsOnceThroughKillsRebalancesAndFailovers(t *testing.T) {
	s := startStreamed(t)
	if lag := s.spendOf(0).Served.StreamLag; lag != 0 {
		t.Fatalf("a cluster without streams has a lag of %v", lag)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			records := s.invent(20, time.Now())
			s.send(s.producer, records...)
			records[3].Partition = (records[3].Partition + 1) % streamPartitions
			s.send(s.producer, records[2:4]...) // a producer's resend
		}
	}()
	defer func() { stop(); <-stopped }()

	first := s.consume()
	s.waitForLog(first, "partitions=\"[0 1 2 3]\"")
	second := s.consume()
	s.waitForLog(second, "partitions=\"[")
	s.restart(s.primaryOf("c1"))
	s.brokers.ShufflePartitionLeaders()

	// The first wakes as a zombie, with records in hand whose partitions have gone to the second.
	before := strings.Count(second.Log(), "partitions=\"[")
	must(t, first.Process.Signal(syscall.SIGSTOP))
	eventually(t, "a rebalance", streamTimeout, func() bool { return strings.Count(second.Log(), "partitions=\"[") > before })
	must(t, first.Process.Signal(syscall.SIGCONT))
	s.restart(0, 1, 2)
	second.Kill()
	stop()
	<-stopped
	s.wantAll(true)
}

func TestAStreamCatchesUpOnADayAndIgnoresARewind(t *testing.T) {
	s := startStreamed(t)
	for age := 23 * time.Hour; age > 0; age -= 10 * time.Minute {
		records := s.invent(200, time.Now().Add(-age))
		s.send(s.producer, records...)
		s.send(s.producer, records[:10]...)
	}
	// A check has saved this one, long before the stream gets that far.
	saved := payment("checked", "c0", 1, time.Now())
	s.record(saved)
	s.spent[0]++
	s.brokers.Kcat("payments", fmt.Sprintf(`{"id":"checked","time":%d,"type":"payment","outcome":"ok","amount":1,"card_id":"c0"}`, saved.Time.UnixMilli()))
	var lines strings.Builder
	for _, r := range s.invent(1000, time.Now()) {
		fmt.Fprintf(&lines, "%s\n", r.Value)
	}
	s.brokers.Kcat("payments", lines.String(), "-z", "zstd", "-X", "enable.idempotence=true")

	consumer := s.consume("--id-memory", "1MiB")
	s.wantAll(true)
	s.interrupt(consumer)
	admin := s.brokers.Admin()
	groups, err := admin.ListGroups(t.Context())
	must(t, err)
	group := groups.Groups()[0]
	committed, err := admin.FetchOffsets(t.Context(), group)
	must(t, err)
	ends, err := admin.ListEndOffsets(t.Context(), "payments")
	must(t, err)
	ends.Each(func(end kadm.ListedOffset) {
		if got, _ := committed.Lookup("payments", end.Partition); got.At != end.Offset {
			t.Errorf("partition %d is committed at %d of %d", end.Partition, got.At, end.Offset)
		}
	})

	eventually(t, "the lag to grow", waitTimeout, func() bool { return s.spendOf(0).Served.StreamLag > 2*time.Second })
	s.refused("a stream can still bring", "repair", "--from", "2020-01-01T00:00:00Z", "--to", strconv.FormatInt(time.Now().Add(-6*time.Minute).UnixMilli(), 10),
		writeFile(t, "true.csv", historyOf(1, 1)))
	if out := s.lately("status"); !strings.Contains(out, "payments") {
		t.Errorf("the status has no stream:\n%s", out)
	}
	if metrics := s.get(s.Addrs()[s.primaryOf("c0")], "/metrics"); !strings.Contains(metrics, `lately_stream_lag_seconds{stream="payments"}`) {
		t.Error("the metrics have no lag")
	}

	// One partition is set back, and another ahead of records that nobody has read.
	s.produce(100)
	ends, err = admin.ListEndOffsets(t.Context(), "payments")
	must(t, err)
	moved := ends.Offsets()
	moved["payments"][0] = kadm.Offset{Topic: "payments", LeaderEpoch: -1}
	must(t, admin.CommitAllOffsets(t.Context(), group, moved))
	consumer = s.consume()
	s.wantAll(true)

	s.interrupt(consumer)
	s.refused("Give --brokers", "consume", "retire", "payments")
	retire := []string{"consume", "retire", "payments", "--brokers", s.brokers.Addrs()}
	s.produce(10)
	s.refused("until they have caught up", retire...)
	consumer = s.consume()
	s.wantAll(true)
	s.interrupt(consumer)
	s.lately(retire...)
	if answer := s.spendOf(0); !answer.Complete {
		t.Errorf("a stream that was read to its end has left %+v", answer)
	}
	s.refused("no stream", "consume", "retire", "payments")
	if lag := s.spendOf(0).Served.StreamLag; lag != 0 {
		t.Errorf("a retired stream has a lag of %v", lag)
	}
	s.refused("can't tell", s.consumeArgs()...)
	s.consume("--start", "now")
	s.wantAll(true)
}

func TestAStreamCatchesUpAfterARestore(t *testing.T) {
	s := startStreamed(t)
	consumer := s.consume()
	s.produce(500)
	s.wantAll(true)
	dir := filepath.Join(t.TempDir(), "backup")
	s.produce(5000)
	s.lately("backup", dir)
	s.lately("schema", "apply", "--allow-drop", withNewObject(t)) // which lacks the checkout's check
	s.produce(500)
	s.wantAll(true)
	s.interrupt(consumer)
	s.replaceFromBackup(dir)
	s.refused(`no stream "newer"`, "vouch", "--streams", "payments,newer")
	s.consume()
	s.wantAll(false)
	s.refused("--carries-all-events", "vouch", "--streams", "payments")
}

func TestARunningConsumerFollowsARestoreAtTheSameAddresses(t *testing.T) {
	s := startStreamed(t)
	consumer := s.consume()
	s.produce(500)
	s.wantAll(true)
	dir := filepath.Join(t.TempDir(), "backup")
	s.lately("backup", dir)
	s.produce(500)
	s.wantAll(true)
	for i, node := range s.Processes() {
		must(t, s.Kill(i))
		must(t, os.RemoveAll(node.Data))
	}
	s.produce(500)
	for i := range s.Processes() {
		must(t, s.Restart(i))
	}
	s.waitForLog(consumer, "starting again")
	s.restore(dir, "--replace")
	s.client = dial(t, s.Addrs())
	s.wantAll(false)
}

func TestRejectedRecordsStopTheConsumerOrGoToTheDeadLetters(t *testing.T) {
	s := startStreamed(t)
	now := time.Now()
	s.record(payment("taken", "other", 1, now))
	bad := map[string]string{
		"not JSON": "invalid",
		paymentJSON("late", "c1", 1, now.Add(-6*time.Minute)): "too_late",
		paymentJSON("early", "hasty", 1, now.Add(time.Hour)):  "too_early",
		paymentJSON("taken", "other", 2, now):                 "id_conflict",
	}
	for value := range bad {
		s.produce(50)
		s.send(s.producer, &kgo.Record{Value: []byte(value), Timestamp: now})
	}
	s.produce(50)
	if out := s.lately(s.consumeArgs("--dry-run")...); !strings.Contains(out, `"card_id":"c`) || s.spendOf(0).Served.StreamLag != 0 {
		t.Fatalf("the dry run printed %q", out)
	}
	s.refused("Nothing was skipped", s.consumeArgs()...)
	s.refused("UNKNOWN_TOPIC", s.consumeArgs("--dead-letter", "missing")...)

	s.consume("--dead-letter", "rejected", "--unreadable-is-junk")
	s.wantEach(func(card int) bool { return card != 1 }) // its record was late
	s.want("other", "spend", 1, false)
	s.want("hasty", "spend", 0, false)
	letters := s.brokers.Client(kgo.ConsumeTopics("rejected"))
	for len(bad) > 0 {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		fetches := letters.PollFetches(ctx)
		cancel()
		must(t, fetches.Err())
		for letter := range fetches.RecordsAll() {
			if code := letter.Headers[0]; code.Key != "lately-code" || string(code.Value) != bad[string(letter.Value)] {
				t.Fatalf("%s has the headers %s", letter.Value, letter.Headers)
			}
			delete(bad, string(letter.Value))
		}
	}
}

func TestAMistypedRenameRefusesOnlyANewStream(t *testing.T) {
	s := startStreamed(t)
	produceAs := func(name string, n int) {
		records := s.invent(n, time.Now())
		for _, r := range records {
			r.Value = []byte(strings.Replace(string(r.Value), `"amount"`, name, 1))
		}
		s.send(s.producer, records...)
	}
	produceAs(`"amt"`, 12_000)
	s.refused(`has the column "amnt"`, s.consumeArgs("--rename", "amnt=amount", "--dry-run")...)
	for range 2 { // a restart changes nothing
		s.refused(`has the column "amnt"`, s.consumeArgs("--rename", "amnt=amount", "--dead-letter", "rejected")...)
	}
	consumer := s.consume("--rename", "amt=amount")
	s.wantAll(true)
	s.interrupt(consumer)

	spent := s.spent
	produceAs(`"total_amount"`, 10)
	s.spent = spent
	s.waitForLog(s.consume("--rename", "amt=amount"), "records lack amount")
	s.wantAll(false)
}

func TestAStreamsBacklogCannotBringAnErasedKeyBack(t *testing.T) {
	s := startStreamed(t)
	consumer := s.consume()
	s.produce(10)
	s.wantAll(true)
	s.interrupt(consumer)
	s.brokers.Kcat("payments", strings.Replace(paymentJSON("e", "other", 7777, time.Now()), "}", `,"merchant_id":"m-gone"}`, 1))
	s.refused("matched nothing", "erase", "merchant", "m-gone")

	s.consume()
	var out string
	eventually(t, "the backlog to be saved", time.Minute, func() bool {
		out = s.lately("ask", "account", "a7777", "actions")
		return strings.Contains(out, "amount=7777")
	})
	if strings.Contains(out, "m-gone") {
		t.Errorf("the account's actions are %s", out)
	}
}

func TestOnlyCommittedTransactionsCount(t *testing.T) {
	s := startStreamed(t)
	s.consume()
	producer := s.newProducer(kgo.TransactionalID("payments"), kgo.TransactionTimeout(5*time.Minute))
	for _, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit, kgo.TryAbort} {
		before := s.spent
		must(t, producer.BeginTransaction())
		s.send(producer, s.invent(100, time.Now())...)
		if end == kgo.TryAbort {
			s.spent = before
		} else {
			eventually(t, "an open transaction to show as lag", waitTimeout, func() bool { return s.spendOf(0).Served.StreamLag > 3*time.Second })
		}
		must(t, producer.EndTransaction(t.Context(), end))
		s.wantAll(true)
	}
	_, err := s.brokers.Admin().CreatePartitions(t.Context(), 1, "payments")
	must(t, err)
	records := s.invent(10, time.Now())
	for _, r := range records {
		r.Partition = streamPartitions
	}
	s.send(s.newProducer(), records...)
	s.wantAll(true)
}

func TestRetentionThatPassesAStreamIsFlagged(t *testing.T) {
	s := startStreamed(t)
	consumer := s.consume()
	s.produce(100)
	s.wantAll(true)
	s.interrupt(consumer)
	before := s.spent
	s.produce(100)
	s.spent = before
	admin := s.brokers.Admin()
	ends, err := admin.ListEndOffsets(t.Context(), "payments")
	must(t, err)
	_, err = admin.DeleteRecords(t.Context(), ends.Offsets())
	must(t, err)
	s.produce(100)
	s.waitForLog(s.consume(), "deleted records before they were read")
	s.wantAll(false)
}

func TestATopicThatIsCreatedAgainIsReadFromItsStart(t *testing.T) {
	s := startStreamed(t)
	consumer := s.consume()
	s.produce(100)
	s.wantAll(true)
	admin := s.brokers.Admin()
	_, err := admin.DeleteTopic(t.Context(), "payments")
	must(t, err)
	_, err = admin.CreateTopic(t.Context(), streamPartitions, 1, nil, "payments")
	must(t, err)
	s.producer = s.newProducer()
	s.produce(300)
	s.waitForLog(consumer, "deleted and created again")
	s.wantAll(false)
}

func TestAConsumerWithTLSAndSASLAndItsOwnRight(t *testing.T) {
	t.Parallel()
	c, as := startSecured(t, false)
	certs := t.TempDir()
	_, err := security.Issue(certs, []string{"127.0.0.1"}, time.Hour)
	must(t, err)
	ca := filepath.Join(certs, security.CAFile)
	pem := filepath.Join(certs, "node", "node.pem")
	own, err := tls.LoadX509KeyPair(pem, pem)
	must(t, err)
	trusting, err := security.ClientTLS(ca)
	must(t, err)
	trusting.ServerName, trusting.NextProtos = "127.0.0.1", nil
	brokers := kafkatest.Start(t, 1, []string{"payments"},
		kfake.TLS(&tls.Config{Certificates: []tls.Certificate{own}}), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "lately", "sesame"))
	producer := brokers.Client(kgo.DialTLSConfig(trusting), kgo.SASL(scram.Auth{User: "lately", Pass: "sesame"}.AsSha512Mechanism()))
	must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments", Value: []byte(paymentJSON("p", "c1", 1, time.Now()))}).FirstErr())

	fields := strings.Fields(c.lately(as("admin", "token", "create", "consumer", "--rights", "stream")...))
	asConsumer := func(args ...string) []string { return append(as("read", args...), "--token", fields[len(fields)-1]) }
	args := []string{"consume", "--brokers", brokers.Addrs(), "--topic", "payments", "--kafka-ca", ca, "--sasl", "scram-sha-512", "--sasl-user", "lately"}
	run := func(password string, args []string) *kafkatest.Process {
		cmd := c.command(args...)
		cmd.Env = append(cmd.Env, "LATELY_SASL_PASSWORD="+password)
		return kafkatest.Spawn(t, cmd)
	}
	for want, p := range map[string]*kafkatest.Process{"forbidden": run("sesame", as("write", args...)), "SASL flags and password": run("wrong", asConsumer(args...))} {
		<-p.Exited
		if p.ProcessState.Success() || !strings.Contains(p.Log(), want) {
			t.Errorf("got %v and %q, want %q", p.ProcessState, p.Log(), want)
		}
	}
	run("sesame", asConsumer(args...))
	eventually(t, "the event", waitTimeout, func() bool { return c.lately(as("read", "ask", "card", "c1", "attempts")...) == "1" })
	c.refused("forbidden", asConsumer("ask", "card", "c1", "attempts")...)
	c.refused("forbidden", asConsumer("record", "card_id=c1")...)
	c.refused("forbidden", asConsumer("consume", "retire", "payments", "--abandon")...)
}

func TestAnIdleConsumerIsNoTraffic(t *testing.T) {
	s := streamTo(startSingle(t))
	s.waitForLog(s.consume(), "consuming")
	for _, want := range []string{"0", "1"} {
		s.wantAll(true)
		if metrics := s.get(s.Addrs()[0], "/metrics"); !strings.Contains(metrics, "\nlately_updates_total "+want+"\n") {
			_, rest, _ := strings.Cut(metrics, "\nlately_updates_total ")
			t.Fatalf("after %s events, the node counts %.10q updates", want, rest)
		}
		s.produce(1)
	}
}
