package e2e

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tools/dev"
)

func attemptsOn(card string) lately.Question {
	return lately.Question{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}
}

func TestPendingEventsOutliveTheNodeThatTookTheirCalls(t *testing.T) {
	t.Parallel()
	for _, run := range []struct {
		nodes     int
		peerStops bool
		nodeArgs  func(int) []string
	}{{3, false, onItsOwnMachine}, {3, true, onItsOwnMachine}, {3, true, nil}, {1, false, nil}} {
		c := start(t, dev.Options{Nodes: run.nodes, NodeArgs: run.nodeArgs})
		for round := range 3 {
			c.wantPendingEventsToOutliveFirstNode(fmt.Sprint(round), run.peerStops)
			must(t, c.WaitAtRest(t.Context()))
		}
	}
}

// wantPendingEventsToOutliveFirstNode kills that node while it takes checks that save after.
func (c *cluster) wantPendingEventsToOutliveFirstNode(prefix string, peerStops bool) {
	t := c.t
	const callers = 16
	var (
		paying  sync.WaitGroup
		pending [callers]atomic.Int64
	)
	cardOf := func(caller int) string { return fmt.Sprint(prefix, "-", caller) }
	for caller := range callers {
		paying.Go(func() {
			for {
				body := fmt.Sprintf(`{"save": "after", "questions": [], "event": {"id": "e%d", "time": %d, "type": "payment", "card_id": %q}}`,
					pending[caller].Load(), time.Now().UnixMilli(), cardOf(caller))
				status, _, err := postOnce(t.Context(), "http://"+c.Addrs()[0]+"/v1/check", []byte(body))
				if err != nil { // the node has gone
					return
				}
				if status == http.StatusOK {
					pending[caller].Add(1)
				}
			}
		})
	}
	eventually(t, "payments", waitTimeout, func() bool { return pending[0].Load() > 50 })
	if peerStops {
		must(t, c.Signal(1, syscall.SIGTERM))
		time.Sleep(time.Millisecond)
	}
	must(t, c.Kill(0))
	paying.Wait()
	if peerStops {
		must(t, c.Wait(t.Context(), 1))
		must(t, c.Restart(1))
	}
	c.restart(0)
	for caller := range callers {
		want := pending[caller].Load()
		eventually(t, fmt.Sprintf("the %d pending events of a card on %d nodes", want, len(c.Addrs())), waitTimeout, func() bool {
			return ask(t, c.client, attemptsOn(cardOf(caller))).Value >= want
		})
	}
}

// sharedLog is a log that a test reads while a client writes it.
type sharedLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *sharedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *sharedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// The primary takes an event that it can never commit, and is dead by the time that the others are back.
func TestAnEventThatIsGivenUpIsLoggedAndFlaggedUntilItIsSaved(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	log := new(sharedLog)
	client, err := lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), Logger: slog.New(slog.NewTextHandler(log, nil))})
	must(t, err)
	defer client.Close()
	c.record(payment("saved", "c", 1, time.Now()))
	primary := c.primaryOf("c")
	others := []int{(primary + 1) % 3, (primary + 2) % 3}
	for _, node := range others {
		must(t, c.Kill(node))
	}
	time.Sleep(replica.LeaseTime / 2) // or the event would be pending, and tried until it is too late

	lost, results := payment("the-lost-one", "c", 1, time.Now()), make(chan lately.Result, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// Whether the lease lasts for an answer makes no difference to the event.
	_, _ = client.Check(ctx, lately.Check{Event: &lost, Save: lately.SaveAfter, OnResult: func(result lately.Result) { results <- result }})
	if result := <-results; result.Status != lately.Unknown {
		t.Fatalf("the event is %v", result.Status)
	}
	eventually(t, "the event to be logged", waitTimeout, func() bool { return strings.Contains(log.String(), "id=the-lost-one") })
	must(t, c.Kill(primary))
	for _, node := range others {
		must(t, c.Restart(node))
	}

	eventually(t, "the card to be incomplete", waitTimeout, func() bool { return !ask(t, c.client, attemptsOn("c")).Complete })
	c.want("c", "attempts", 1, false)
	c.want("another", "attempts", 0, true)
	c.record(lost)
	c.want("c", "attempts", 2, true)
}
