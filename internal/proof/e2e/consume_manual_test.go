package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
)

// kafkaPage follows one section of docs/kafka.md or docs/kafka-records.md.
type kafkaPage struct {
	*streamed
	text string
	dir  string
	// actual has what stands for the page's brokers and times in this run.
	actual map[string]string
}

var (
	pageExample = regexp.MustCompile("(?s)```console\n(.*?)```")
	pageTime    = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)
	pageLag     = regexp.MustCompile(`3h0m[\d.]+s`)
)

func openKafkaPage(t *testing.T, heading string) *kafkaPage {
	p := &kafkaPage{streamed: startStreamed(t), dir: t.TempDir()}
	_, section, found := strings.Cut(readPage(t, "docs/kafka.md")+readPage(t, "docs/kafka-records.md"), "\n## "+heading+"\n")
	if p.text, _, _ = strings.Cut(section, "\n## "); !found || !pageExample.MatchString(p.text) {
		t.Fatalf("the page has no example under %q", heading)
	}
	now := time.Now()
	p.actual = map[string]string{"kafka:9092": p.brokers.Addrs(), "2027-01-05T09:00:00Z": now.Format(time.RFC3339), "1799139600000": fmt.Sprint(now.UnixMilli())}
	return p
}

func (p *kafkaPage) inThisRun(text string) string {
	for written, actual := range p.actual {
		text = strings.ReplaceAll(text, written, actual)
	}
	return text
}

// follow produces the section's sample records, and runs its commands in a shell.
func (p *kafkaPage) follow() {
	for line := range strings.Lines(p.text) {
		if strings.HasPrefix(line, "    {") {
			p.sendValues(p.inThisRun(line))
		}
	}
	for _, example := range pageExample.FindAllStringSubmatch(p.text, -1) {
		for _, step := range strings.Split(example[1], "$ ")[1:] {
			line, shown, _ := strings.Cut(step, "\n")
			p.wantOutput(line, p.run(p.inThisRun(line)), shown)
		}
	}
}

// run returns a command's output. For one that ends with &, it waits until the stream has caught up.
func (p *kafkaPage) run(line string) string {
	line, inBackground := strings.CutSuffix(line, " &")
	if inBackground {
		line = "exec " + line
	}
	cmd := commandOf(p.t, "bash", p.Addrs(), "-c", line)
	cmd.Dir = p.dir
	cmd.Env = append(cmd.Env, "PATH="+filepath.Dir(devtest.Binary(p.t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	if inBackground {
		consumer := kafkatest.Spawn(p.t, cmd)
		p.waitForAllShards()
		return consumer.Log()
	}
	out, err := cmd.CombinedOutput()
	if err != nil && !strings.HasPrefix(line, "grep -c") { // which fails when it counts none
		p.t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return string(out)
}

func (p *kafkaPage) waitForAllShards() {
	began := time.Now()
	client := valueOf(transport.Dial(p.t.Context(), transport.Config{Addrs: p.Addrs()}))
	defer client.Close()
	for shard := range client.Codec().Shards() {
		eventually(p.t, "the stream to catch up", streamTimeout, func() bool {
			held := valueOf(codec.ParseStreams(valueOf(client.Query(p.t.Context(), shard, codec.Inspection{Kind: codec.InspectStreams}.Query()))))
			return len(held.Streams) > 0 && held.Streams[0].Clock() > began.UnixMilli()
		})
	}
}

// wantOutput looks for each line that the page shows, and notes the times that the command printed in place of the page's.
func (p *kafkaPage) wantOutput(command, out, shown string) {
	p.t.Helper()
	out = " " + strings.Join(strings.Fields(pageLag.ReplaceAllString(out, "3h0m0s")), " ") + " "
	if strings.Contains(out, "incomplete:") && !strings.Contains(shown, "incomplete:") {
		p.t.Errorf("%s gave%s", command, out)
	}
	for line := range strings.Lines(strings.TrimSpace(shown)) {
		parts := pageTime.Split(strings.Join(strings.Fields(line), " "), -1)
		for i := range parts {
			parts[i] = regexp.QuoteMeta(parts[i])
		}
		found := regexp.MustCompile(" " + strings.Join(parts, "("+pageTime.String()+")") + "[ ,]").FindStringSubmatch(out)
		if found == nil {
			p.t.Fatalf("%s gave\n%s\nbut the page has\n%s", command, out, line)
		}
		for i, written := range pageTime.FindAllString(line, -1) {
			p.actual[written] = found[i+1]
		}
	}
}

func TestTheManualsFirstStream(t *testing.T) { openKafkaPage(t, "A first stream").follow() }

func TestTheManualsChangeRecords(t *testing.T) { openKafkaPage(t, "Change records").follow() }

func TestTheRunbookForAConsumersOutage(t *testing.T) {
	p := openKafkaPage(t, "When a consumer has been down")
	p.configureTopic("message.timestamp.type", "LogAppendTime")
	now := time.Now()

	// The stream's last consumer stopped three hours ago.
	client := valueOf(transport.Dial(t.Context(), transport.Config{Addrs: p.Addrs()}))
	defer client.Close()
	metadata := valueOf(p.brokers.Admin().Metadata(t.Context(), "payments"))
	describe := func(context.Context) (*consume.Topic, error) {
		return &consume.Topic{ID: metadata.Topics["payments"].ID, Source: metadata.Cluster, Partitions: make([]consume.Extent, streamPartitions)}, nil
	}
	settings := consume.Settings{Name: "payments", Start: now.Add(-3 * time.Hour), StartOffsets: make([]int64, streamPartitions)}
	valueOf(consume.Shards{Cluster: client}.Register(t.Context(), describe, &settings))

	var export strings.Builder
	for _, paid := range []struct {
		amount int64
		ago    time.Duration
	}{{100, 170 * time.Minute}, {20, 100 * time.Minute}, {3, 0}} {
		value := paymentJSON(fmt.Sprint("p", paid.amount), "c1", paid.amount, now.Add(-paid.ago))
		p.send(p.producer, &kgo.Record{Value: []byte(value), Timestamp: now.Add(-paid.ago)})
		fmt.Fprintln(&export, value)
	}
	must(t, p.brokers.DeleteRecords("payments", 0, 1))
	must(t, os.WriteFile(filepath.Join(p.dir, "export.jsonl"), []byte(export.String()), 0o600))
	eventually(t, "the status to list the stream", waitTimeout, func() bool { return strings.Contains(p.lately("status"), "payments") })
	p.follow()
}

func TestTheRunbookForAProducersOutage(t *testing.T) {
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("this test needs kcat on the PATH")
	}
	p := openKafkaPage(t, "When a producer has been down")
	metrics := valueOf(dev.FreeAddr())
	p.consume("--dead-letter", "rejected", "--unreadable-is-junk", "--metrics", metrics)
	p.waitForAllShards() // or else a partition that is behind might still bring the late events on time
	now := time.Now()
	late := paymentJSON("first", "c1", 10, now.Add(-6*time.Minute))
	p.sendValues(late, "not JSON", late, paymentJSON("second", "c1", 20, now.Add(-330*time.Second)), paymentJSON("third", "c1", 30, now.Add(-time.Minute)))
	p.deadLetters(4)
	p.waitForAllShards()
	p.want("c1", "spend", 30, false)
	if !strings.Contains(p.get(metrics, "/metrics"), "\nlately_consumer_late_records_total 3\n") {
		t.Error("the alert's metric doesn't count the late records")
	}
	p.follow()
}
