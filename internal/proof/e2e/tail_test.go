package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// attempter makes checks that save after through one HTTP address, each caller on a card of its own.
type attempter struct {
	prefix  string
	pending [24]atomic.Int64
	stop    context.CancelFunc
	callers sync.WaitGroup
}

type attemptAnswer struct {
	Result  struct{ Status string }
	Answers [1]struct {
		Value    int64
		Complete bool
		Served   struct {
			MayMiss bool `json:"may_miss_concurrent"`
		}
	}
}

func (a *attempter) card(caller int) string { return fmt.Sprint(a.prefix, "-", caller) }

func attemptOver(ctx context.Context, addr, card, id string) (reply attemptAnswer, err error) {
	err = post(ctx, addr, "/v1/check", object{
		"save": "after", "event": object{"id": id, "time": time.Now().UnixMilli(), "type": "payment", "card_id": card},
		"questions": []object{{"entity": "card", "key": card, "object": "attempts", "window": "1h"}},
	}, &reply)
	return reply, err
}

// attemptUntilKilled returns once each card has some pending events.
func (c *cluster) attemptUntilKilled(addr, prefix string) *attempter {
	ctx, stop := context.WithCancel(c.t.Context())
	a := &attempter{prefix: prefix, stop: stop}
	for caller := range a.pending {
		a.callers.Go(func() {
			for n := 0; ; n++ {
				reply, err := attemptOver(ctx, addr, a.card(caller), fmt.Sprint("e", n))
				if err != nil {
					return
				}
				if reply.Result.Status == "pending" {
					a.pending[caller].Add(1)
				}
			}
		})
	}
	eventually(c.t, "attempts on every card", waitTimeout, func() bool {
		for i := range a.pending {
			if a.pending[i].Load() < 30 {
				return false
			}
		}
		return true
	})
	return a
}

// wantAllCounted holds that no answer without a flag lacks a pending event.
func (c *cluster) wantAllCounted(a *attempter, addr string, within time.Duration) {
	a.stop()
	a.callers.Wait()
	for caller := range a.pending {
		tries := 0
		eventually(c.t, "an answer with no flag about "+a.card(caller), within, func() bool {
			tries++
			reply, err := attemptOver(c.t.Context(), addr, a.card(caller), fmt.Sprint("after", tries))
			answer := reply.Answers[0]
			if err != nil || answer.Served.MayMiss {
				return false
			}
			if want := a.pending[caller].Load() + 1; !answer.Complete || answer.Value < want {
				c.t.Errorf("%s has %d attempts (complete: %t), though %d were pending", a.card(caller), answer.Value, answer.Complete, want)
			}
			return true
		})
	}
}

// loseMemory leaves a node that is down as a reboot would.
func (c *cluster) loseMemory(node int) {
	marks, _ := filepath.Glob(filepath.Join(c.MarkDir(), "*-"+c.Processes()[node].Name+".mark"))
	must(c.t, os.Remove(marks[0]))
}

func TestPendingEventsOutliveTheirSenderBesideFailedNodes(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*cluster){
		"a machine is lost": func(c *cluster) { must(c.t, c.Kill(0)) },
		"every process is killed, and one machine reboots": func(c *cluster) {
			for node := range 3 {
				must(c.t, c.Kill(node))
			}
			c.loseMemory(2)
			for node := range 3 {
				must(c.t, c.Restart(node))
			}
		},
		"every node stops cleanly, and reboots": func(c *cluster) {
			for node := range 3 {
				must(c.t, c.Signal(node, syscall.SIGTERM))
			}
			for node := range 3 {
				must(c.t, c.awaitExit(node))
			}
			for node := range 3 {
				c.loseMemory(node)
				must(c.t, c.Restart(node))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, dev.Options{NodeArgs: onItsOwnMachine})
			gateway, killGateway := c.killableGateway()
			a := c.attemptUntilKilled(gateway, "c")
			var failing sync.WaitGroup
			failing.Go(killGateway)
			fail(c)
			failing.Wait()
			c.wantAllCounted(a, c.Addrs()[1], 10*time.Second)
		})
	}
}

// A gateway of the last release dies with one node, while the cluster has nodes of both releases, and again after the switch.
func TestPendingEventsOutliveTheirSenderAndANodeThroughoutAnUpgrade(t *testing.T) {
	last, present := released(t, devtest.LastRelease), devtest.Binary(t)
	for name, run := range map[string]struct{ upgraded, victim int }{
		"a new node dies":                  {1, 0},
		"an old node dies beside new ones": {2, 2},
		"after the switch":                 {3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := startReleased(t, last, dev.Options{NodeArgs: onItsOwnMachine})
			c := old.using(present)
			gateway, killGateway := old.killableGateway()
			a := c.attemptUntilKilled(gateway, "c")
			for node := range run.upgraded {
				c.stopGracefully(node)
				c.run(node, present)
				c.awaitReady()
			}
			if run.upgraded == 3 {
				c.awaitNewestRules()
			}
			must(t, c.WaitAtRest(t.Context()))
			time.Sleep(time.Second) // so that the shards have called the restarted node settled
			var failing sync.WaitGroup
			failing.Go(killGateway)
			must(t, c.Kill(run.victim))
			failing.Wait()
			c.wantAllCounted(a, c.Addrs()[1], time.Minute+waitTimeout)
		})
	}
}
