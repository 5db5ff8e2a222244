package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

type attemptReply struct {
	Result  struct{ Status string }
	Error   struct{ Message string }
	Answers []struct {
		Served struct {
			Node, Role        string
			MayMissConcurrent bool `json:"may_miss_concurrent"`
			RefusingWrites    bool `json:"refusing_writes"`
		}
	}
}

// attemptAt sends a check that saves after to one node, over HTTP.
func (c *cluster) attemptAt(t *testing.T, node int, id, card string, age time.Duration) (reply attemptReply, _ error) {
	body := fmt.Sprintf(`{"save": "after", "event": {"id": %q, "time": %d, "type": "payment", "card_id": %q},
		"questions": [{"entity": "card", "key": %[3]q, "object": "attempts", "window": "1h"}]}`, id, time.Now().Add(-age).UnixMilli(), card)
	_, text, err := postOnce(t.Context(), "http://"+c.Addrs()[node]+"/v1/check", []byte(body))
	if err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(text, &reply)
}

// Such an event is unknown because it is nearly too late, as others are during a change of the schema.
func TestUnknownEventsThatANodeHasCountedOutliveIt(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	var (
		paying  sync.WaitGroup
		counted atomic.Int64
	)
	primary := c.primaryOf("c")
	for caller := range 16 {
		paying.Go(func() {
			for n := 0; ; n++ {
				reply, err := c.attemptAt(t, primary, fmt.Sprint(caller, "-", n), "c", 271*time.Second)
				if err != nil { // the node has gone
					return
				}
				if len(reply.Answers) > 0 && !reply.Answers[0].Served.MayMissConcurrent {
					counted.Add(1)
				}
			}
		})
	}
	eventually(t, "payments", waitTimeout, func() bool { return counted.Load() > 300 })
	must(t, c.Kill(primary))
	paying.Wait()
	c.restart(primary)
	if answer := ask(t, c.client, attemptsOn("c")); answer.Complete && answer.Value < counted.Load() {
		t.Errorf("the card has %d of the %d attempts that were counted with no flag", answer.Value, counted.Load())
	}
}

func TestANodeFlagsTheAttemptsThatOnlyItKnows(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 1, NodeArgs: func(int) []string { return []string{"--memory", "16MiB"} }})
	sent := 0
	eventually(t, "a shortage of memory", waitTimeout, func() bool {
		events := make([]lately.Event, 2000)
		for i := range events {
			sent++
			events[i] = payment(fmt.Sprint("e", sent), fmt.Sprint(sent, strings.Repeat("x", 200)), 1, time.Now())
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = c.client.Record(ctx, events...) // it fails once the shortage has begun
		reply, err := c.attemptAt(t, 0, "probe", fmt.Sprint("probe", sent), 0)
		return err == nil && reply.Result.Status == "unknown" && len(reply.Answers) > 0 && reply.Answers[0].Served.RefusingWrites
	})
	// Each node is asked, and the replies say which is the primary, since a busy machine can cause a handover.
	eventually(t, "a primary's own answer", waitTimeout, func() (isSeen bool) {
		for node, p := range c.Processes() {
			var reply attemptReply
			eventually(t, "a refused attempt", waitTimeout, func() bool {
				sent++
				var err error
				reply, err = c.attemptAt(t, node, "attempt", fmt.Sprint("new", sent), 0)
				return err == nil && reply.Result.Status == "unknown" && len(reply.Answers) > 0 && reply.Answers[0].Served.RefusingWrites
			})
			if served := reply.Answers[0].Served; served.Node == p.Name && served.Role == "primary" {
				isSeen = true
				if !served.MayMissConcurrent {
					t.Error("the primary's own answer has no flag")
				}
			}
		}
		return isSeen
	})
}

// The primary's lease outlasts the cut for a moment, in which it admits events that it can never commit.
func TestACutOffNodeGivesNoAnswerOfItsOwn(t *testing.T) {
	t.Parallel()
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Advertise: network.Add, NodeArgs: onItsOwnMachine})
	must(t, network.Err())
	must(t, c.WaitAtRest(t.Context()))
	primary := c.primaryOf("c")
	_, err := c.attemptAt(t, primary, "opens the connections", "c", 0)
	must(t, err)
	for _, other := range []int{(primary + 1) % 3, (primary + 2) % 3} {
		network.Cut(primary, other)
		network.Cut(other, primary)
	}
	reply, err := c.attemptAt(t, primary, "cut off", "c", 0)
	if must(t, err); len(reply.Answers) > 0 && reply.Answers[0].Served.Node == c.Processes()[primary].Name {
		t.Errorf("the node has answered: %+v", reply)
	}
}

func onItsOwnMachine(node int) []string { return []string{"--machine", fmt.Sprint("m", node)} }

// The first node's inner client has its map from before the switch.
func TestPendingEventsOutliveTheirNodeJustAfterAnUpgradesSwitch(t *testing.T) {
	c := startReleased(t, released(t, devtest.LastRelease), dev.Options{NodeArgs: onItsOwnMachine})
	for node := range 3 {
		c.stopGracefully(node)
		c.run(node, devtest.Binary(t))
		c.awaitReady()
		_, err := c.attemptAt(t, 0, fmt.Sprint("before", node), "other", 0)
		must(t, err)
	}
	c.awaitNewestRules()
	c.wantPendingEventsToOutliveFirstNode("c", false)
}
