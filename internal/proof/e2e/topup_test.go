package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// cutPowerAfter saves an event by a check, and reboots every node. It returns the command that the status then prints. There may be
// none, if the shard had yet to log that it takes pending events.
func (c *cluster) cutPowerAfter(event lately.Event) (command string) {
	results := make(chan lately.Result, 1)
	_, err := c.client.Check(c.t.Context(), lately.Check{
		Event: &event, Save: lately.SaveAfter, OnResult: func(result lately.Result) { results <- result },
		Questions: []lately.Question{{Entity: "card", Key: "c1", Object: "spend", Window: time.Hour}},
	})
	must(c.t, err)
	if result := <-results; !result.Status.OK() {
		c.t.Fatalf("the payment is %v", result.Status)
	}
	for node := range 3 {
		must(c.t, c.Kill(node))
	}
	for node := range 3 {
		c.loseMemory(node)
		must(c.t, c.Restart(node))
	}
	c.awaitReady()
	for giveUp := time.Now().Add(5 * time.Second); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		if status, err := c.Admin().Status(c.t.Context()); err == nil && len(status.Gaps) > 0 {
			return status.Gaps[0].Command
		}
	}
	return ""
}

func TestTheTopUpThatTheStatusPrintsEndsTheGapOfAPowerCut(t *testing.T) {
	t.Parallel()
	options := dev.Options{Shards: 1, NodeArgs: onItsOwnMachine}
	clocks := devtest.WithClocks(t, &options)
	c, at := start(t, options), time.Now()
	var command []string
	eventually(t, "a gap", 2*time.Minute, func() bool {
		command = strings.Fields(strings.Replace(c.cutPowerAfter(payment("saved", "c1", 5, at)), "NUMBER", "2", 1))
		return len(command) > 0
	})
	if command[1] != "top-up" {
		t.Fatalf("the status prints %s", command)
	}
	command[len(command)-1] = writeFile(t, "gap.csv", fmt.Sprintf("id,time,type,outcome,amount,card_id\nsaved,%d,payment,ok,5,c1\nlost,%[1]d,payment,ok,30,c1\n", at.UnixMilli()))
	s := streamTo(c)
	for id, amount := range map[string]int{"saved": 5, "lost": 30} {
		s.send(s.producer, &kgo.Record{Timestamp: at, Value: fmt.Appendf(nil, `{"id":%q,"time":%d,"type":"payment","outcome":"ok","amount":%d,"card_id":"c1"}`, id, at.UnixMilli(), amount)})
	}
	fromTopic := slices.Concat(command[1:len(command)-1], []string{onlyCards, "--brokers", s.brokers.Addrs(), "--topic", "payments"})
	command = append(command[1:], onlyCards)
	c.refused("can still arrive", command...)

	clocks.Set(20*time.Minute, c.Processes()...)
	eventually(t, "a later payment", waitTimeout, func() bool {
		_, err := c.client.Record(t.Context(), payment("later", "c1", 100, at.Add(20*time.Minute)))
		return err == nil
	})
	c.want("c1", "spend", 105, false)
	if out := c.lately(append(fromTopic, "--dry-run")...); !strings.Contains(out, "payments: 1 event to send, 1 already saved") {
		t.Errorf("the dry run from a topic printed %q", out)
	}
	if out := c.lately(command...); !strings.Contains(out, "1 event saved") || !strings.Contains(out, "1 already saved") {
		t.Errorf("the top-up printed %q", out)
	}
	c.want("c1", "spend", 135, true)
}
