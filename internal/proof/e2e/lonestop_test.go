package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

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

func stopAllBesideARefusedEvent(t *testing.T, nodes int) {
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
	for i := range nodes {
		must(t, c.Signal(i, syscall.SIGTERM))
	}
	for i := range nodes {
		must(t, c.awaitExit(i))
	}
	flags = nil
	for i := range nodes {
		must(t, c.Restart(i))
	}
	c.awaitReady()
	if got := ask(t, dial(t, c.Addrs()), attemptsOfC1()); got.Value == 0 && got.Complete {
		t.Error("the event has vanished, and the answer is complete")
	}
}
