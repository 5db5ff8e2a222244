package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// No refresh of the map comes within the timeout, as when the last one began under 25 ms ago.
func TestABadKeyCostsAPartialCheckOnlyItsOwnAnswer(t *testing.T) {
	const timeout = 10 * time.Millisecond
	h, got := newHarness(t, 0), new(checkOutcome)
	good := api.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}
	bad := api.Question{Entity: "card", KeyParts: []string{"c1", "c2"}, Object: "attempts", Window: time.Hour}
	check := api.Check{Partial: true, Questions: []api.Question{good, bad}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: timeout, Expires: true}, check, nil, got))
	h.pass(timeout / 2)
	if len(h.takeSent()) == 0 {
		t.Error("the good question has not been sent after half of the timeout")
	}
}
