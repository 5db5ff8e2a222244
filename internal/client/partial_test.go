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

func TestARefusedQuestionSuggestsARefreshNowAndThen(t *testing.T) {
	h := newHarness(t, 0)
	check := api.Check{Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Member: api.StringValue("d1"), Window: time.Minute}}}
	for i, want := range []bool{true, false, true, false} {
		h.client.Start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}), nil)
		if out := h.client.Flush(); out.Refresh != (Refresh{Suggested: want}) || out.Finished.head == nil {
			t.Errorf("check %d asks for %+v, and has ended: %t", i, out.Refresh, out.Finished.head != nil)
		}
		h.client.Advance(h.client.now + schemaDoubtGap/2)
	}
}
