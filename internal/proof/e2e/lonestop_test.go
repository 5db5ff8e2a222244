package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestALoneNodeMarksWhatItGivesUpAsItStops(t *testing.T) {
	t.Parallel()
	stopAllBesideARefusedEvent(t, 1)
}

func TestNodesThatAllStopAtOnceMarkWhatTheyGiveUp(t *testing.T) {
	t.Parallel()
	stopAllBesideARefusedEvent(t, 3)
}

// startWithARefusedEvent returns a cluster whose first node is trying to save the event of a check. From their next start on, the nodes have room.
func startWithARefusedEvent(t *testing.T, nodes int) *cluster {
	var flags []string
	c := start(t, dev.Options{Nodes: nodes, Shards: 1, Schema: []byte(singleSchema), NodeArgs: func(int) []string { return flags }})
	for i := range 100 {
		c.record(payment(fmt.Sprint("w", i), fmt.Sprint("w", i), 1, time.Now()))
	}
	flags = []string{"--memory", "64KiB"}
	for i := range nodes {
		must(t, c.Kill(i))
		must(t, c.Restart(i))
	}

	// The node refuses the event for want of memory, and says so with an error, but the check counts it.
	check := object{
		"save": "after", "timeout_ms": 500, "questions": []object{{"entity": "card", "key": "c1", "object": "attempts", "window": "1h"}},
		"event": object{"id": "e1", "time": time.Now().UnixMilli(), "type": "payment", "outcome": "ok", "amount": 1, "card_id": "c1"},
	}
	eventually(t, "the event to count", waitTimeout, func() bool {
		var reply struct{ Answers []struct{ Value int64 } }
		body, err := json.Marshal(check)
		must(t, err)
		response, err := http.Post("http://"+c.Addrs()[0]+"/v1/check", "application/json", bytes.NewReader(body))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&reply) == nil && len(reply.Answers) == 1 && reply.Answers[0].Value == 1
	})
	flags = nil
	return c
}

func stopAllBesideARefusedEvent(t *testing.T, nodes int) {
	c := startWithARefusedEvent(t, nodes)
	for i := range nodes {
		must(t, c.Signal(i, syscall.SIGTERM))
	}
	for i := range nodes {
		must(t, c.awaitExit(i))
	}
	for i := range nodes {
		must(t, c.Restart(i))
	}
	c.awaitReady()
	c.wantEventOrFlag()
}

func (c *cluster) wantEventOrFlag() {
	c.t.Helper()
	if got := ask(c.t, dial(c.t, c.Addrs()), attemptsOfC1()); got.Value == 0 && got.Complete {
		c.t.Error("the event has vanished, and the answer is complete")
	}
}

// A node that has left its receipts is no part of a majority, which the event's mark needs. Without receipts, it would wait for the dead node.
func TestANodeThatStopsBesideADeadOneMarksItsEventsAndThenLeavesReceipts(t *testing.T) {
	t.Parallel()
	const noticed = 2 * time.Second // longer than a lease
	c := startWithARefusedEvent(t, 3)
	m, err := c.Admin().Map(t.Context())
	must(t, err)
	must(t, c.Kill(2))
	time.Sleep(noticed) // until n1 takes n3 for dead, it leaves no receipt, however early it tries
	must(t, c.Signal(0, syscall.SIGTERM))
	must(t, c.awaitExit(0))
	// A busy machine can keep the peer from taking them within the second that the node waits.
	if !strings.Contains(c.Processes()[0].LogTail(), "a peer took no receipt") {
		must(t, os.Remove(mark.Path(c.MarkDir(), m.Cluster, "n1"))) // as a reboot does
	}
	time.Sleep(noticed) // until then, n2 could answer on its lease alone
	must(t, c.Restart(0))
	c.wantEventOrFlag()
}
