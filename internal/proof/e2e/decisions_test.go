package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

var yamlBlock = regexp.MustCompile("(?s)```yaml\n(.*?)```")

// openRecipe starts a cluster with the first schema of a page's section.
func openRecipe(t *testing.T, page, heading string, topics ...string) *kafkaPage {
	t.Parallel()
	_, section, _ := strings.Cut(readPage(t, page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	c := start(t, dev.Options{Schema: []byte(yamlBlock.FindStringSubmatch(section)[1])})
	p := &kafkaPage{streamed: &streamed{cluster: c, brokers: kafkatest.Start(t, streamPartitions, topics)}, text: section, dir: t.TempDir()}
	p.actual = map[string]string{"kafka:9092": p.brokers.Addrs(), "127.0.0.1:7399": valueOf(dev.FreeAddr())}
	return p
}

// followWithGateway is follow for a section whose gateway logs to the directory "log". It waits for each check's line, as a reader's pace does.
func (p *kafkaPage) followWithGateway() {
	addr, checks := p.actual["127.0.0.1:7399"], 0
	for _, s := range stepsOf(p.text) {
		line := strings.TrimPrefix(s.line, "$ ")
		if flags, isGateway := strings.CutPrefix(p.inThisRun(line), "lately gateway "); isGateway {
			cmd := p.command(strings.Fields("gateway " + strings.TrimSuffix(flags, "&"))...)
			cmd.Dir = p.dir
			p.waitForLog(kafkatest.Spawn(p.t, cmd), "listening")
			p.awaitGateway(addr)
			continue
		}
		out := p.run(p.inThisRun(line))
		p.wantOutput(line, out, strings.Join(s.output, "\n"))
		if strings.HasPrefix(line, "sh pay") {
			checks++
		} else {
			checks += strings.Count(out, `"result":`)
		}
		if checks > 0 {
			eventually(p.t, "the log", waitTimeout, func() bool {
				return len(loggedIn(filepath.Join(p.dir, "log"))) == checks
			})
		}
	}
}

// awaitGateway returns once a gateway has connected to the cluster. It logs nothing for that.
func (c *cluster) awaitGateway(addr string) {
	eventually(c.t, "the gateway", waitTimeout, func() bool {
		return post(c.t.Context(), addr, "/v1/events", object{"events": []object{}}, new(object)) == nil
	})
}

func loggedIn(dir string) (lines []string) {
	for _, path := range valueOf(filepath.Glob(filepath.Join(dir, "*.jsonl"))) {
		for line := range strings.Lines(string(valueOf(os.ReadFile(path)))) {
			if strings.HasSuffix(line, "\n") {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

func TestTheRecipeForAnAlert(t *testing.T) {
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("this test needs kcat on the PATH")
	}
	p := openRecipe(t, "docs/alerts.md", "A first alert", "logins", "alerts", "undecided")
	p.text = strings.Replace(p.text, `"trusted":true,`, `"trusted":true`, 1) // the page's line breaks off there
	p.follow()
}

func TestTheRecipeForExplainingADecline(t *testing.T) {
	p := openRecipe(t, "docs/decisions.md", "Explaining a decline")
	p.followWithGateway()
	p.refused("doesn't have version 9 of the schema; its oldest is 1, and its newest 2", "schema", "show", "--version", "9")
}

func TestAGatewayAnswersWithoutItsBrokersAndLogsOnceTheyCome(t *testing.T) {
	t.Parallel()
	c, brokerAddr := start(t, dev.Options{Nodes: 1, Schema: []byte(everyThird)}), valueOf(dev.FreeAddr())
	c.refused("go together", "gateway", "--decisions-topic", "decisions")
	c.refused("--decisions-dir: ", "gateway", "--decisions-dir", writeFile(t, "file", ""))
	gateway := c.gateway("--decisions-topic", "decisions", "--brokers", brokerAddr)
	c.awaitGateway(gateway)
	const checks = 20
	for i := range checks {
		event := object{"id": fmt.Sprint("p", i), "time": time.Now().UnixMilli(), "card_id": "c1", "password": "secret"}
		must(t, post(t.Context(), gateway, "/v1/checks/pay", object{"event": event, "timeout_ms": waitTimeout.Milliseconds()}, new(object)))
	}
	eventually(t, "the decisions to wait", waitTimeout, func() bool { return c.metricAt(gateway, "lately_decisions_waiting") == checks })

	listen := func(network, _ string) (net.Listener, error) { return net.Listen(network, brokerAddr) }
	broker := valueOf(kfake.NewCluster(kfake.NumBrokers(1), kfake.ListenFn(listen), kfake.SeedTopics(1, "decisions")))
	defer broker.Close()
	reader := valueOf(kgo.NewClient(kgo.SeedBrokers(brokerAddr), kgo.ConsumeTopics("decisions")))
	defer reader.Close()
	for next := 0; next < checks; {
		fetches := reader.PollFetches(t.Context())
		must(t, fetches.Err())
		for _, r := range fetches.Records() {
			var got alert
			if must(t, json.Unmarshal(r.Value, &got)); got.Event.ID != fmt.Sprint("p", got.Values.N-1) || strings.Contains(string(r.Value), "secret") {
				t.Fatalf("a decision is %s", r.Value)
			}
			next++
		}
	}
	eventually(t, "the decisions to count as logged", waitTimeout, func() bool { return c.metricAt(gateway, "lately_decisions_logged_total") == checks })
}

func TestAGoClientsHookGetsEachNamedCheck(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(everyThird)})
	var mu sync.Mutex
	var log []byte
	client := valueOf(lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), OnDecision: func(d *lately.Decision) {
		mu.Lock()
		defer mu.Unlock()
		log = d.AppendJSON(log)
	}}))
	defer client.Close()

	valueOf(client.Check(t.Context(), lately.Check{Name: "pay", Event: new(payment("p1", "c1", 5, time.Now()))}))
	done := make(chan error, 1)
	client.CheckAsync(t.Context(), lately.Check{Name: "pay", Event: new(payment("p1", "c1", 6, time.Now()))}, func(_ lately.CheckResult, err error) { done <- err })
	if <-done == nil {
		t.Fatal("an ID was reused for another amount")
	}
	valueOf(client.CheckBatch(t.Context(), lately.Batch{Name: "pay", Events: []lately.Event{{Fields: []lately.Field{lately.String("card_id", "c1")}}}}))
	ask(t, client, lately.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour})

	want := regexp.MustCompile(`^{"check":"pay","save":"first","event":{"id":"p1",.*"amount":5.*},"values":{"n":1,"third":false},.*"status":"saved"}}
{"check":"pay","save":"first","event":{.*"amount":6.*},"trusted":false,"at":.*"error":{"code":"id_conflict".*}
{"check":"pay","save":"no","event":{"card_id":"c1"},"values":{"n":1,"third":false},"incomplete":{},"trusted":true,"schema_version":1,"at":"[^"]*"}
$`)
	if !want.Match(log) {
		t.Errorf("the log is\n%s", log)
	}
}
