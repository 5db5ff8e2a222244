package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// payAndSaveAfter makes each payment with a check, which must count exactly that payment and the earlier ones.
func (c *cluster) payAndSaveAfter(card string, from int64) error {
	results := make(chan lately.Result, eventsAtOnce)
	for i, event := range paymentsOf(card, from, eventsAtOnce) {
		checked, err := c.client.Check(c.t.Context(), lately.Check{
			Event: &event, Save: lately.SaveAfter, OnResult: func(result lately.Result) { results <- result },
			Questions: []lately.Question{{Entity: "card", Key: card, Object: "spend", Window: time.Hour}},
		})
		if err != nil {
			return err
		}
		if n, got := from+int64(i), checked.Answers[0]; got.Value != n*(n+1)/2 || !got.Complete {
			return fmt.Errorf("with payment %d the check got %+v", n, got)
		}
		if result := <-results; !result.Status.OK() {
			return fmt.Errorf("%s is %v: %w", result.ID, result.Status, result.Err)
		}
	}
	return nil
}

func TestANodeThatStopsSavesItsPendingEventsFirst(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		c := start(t, dev.Options{Nodes: nodes})
		const callers = 8
		var paying sync.WaitGroup
		var pending [callers]int64
		for caller := range callers {
			paying.Go(func() {
				for {
					body := fmt.Sprintf(`{"save": "after", "questions": [], "event": {"id": "e%d", "time": %d, "type": "payment", "card_id": "c%d"}}`,
						pending[caller], time.Now().UnixMilli(), caller)
					status, _, err := postOnce(t.Context(), "http://"+c.Addrs()[0]+"/v1/check", []byte(body))
					switch {
					case err != nil: // the node has gone
						return
					case status == http.StatusOK:
						pending[caller]++
					case status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests:
						t.Errorf("a check got the status %d", status)
						return
					}
				}
			})
		}
		attempts := func(caller int) int64 {
			return ask(t, c.client, lately.Question{Entity: "card", Key: fmt.Sprint("c", caller), Object: "attempts", Window: time.Hour}).Value
		}
		eventually(t, "payments", waitTimeout, func() bool { return attempts(0) > 100 })
		must(t, c.Signal(0, syscall.SIGTERM))
		must(t, c.awaitExit(0))
		paying.Wait()
		c.restart(0)
		for caller, want := range pending {
			if got := attempts(caller); got < want {
				t.Errorf("with %d nodes, %d events of a card were pending and %d are saved", nodes, want, got)
			}
		}
	}
}
