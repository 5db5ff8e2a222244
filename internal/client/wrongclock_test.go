package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestAFastClockRejectsNoValidCheck(t *testing.T) {
	h, now := newHarness(t, 0), time.Now()
	check := api.Check{
		Event:     &api.Event{ID: "e1", Time: now, Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}},
		Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Since: now.Add(-time.Minute)}},
	}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Wall: now.AddDate(1, 0, 0)}, check, nil, ignored[api.CheckResult]{}))
	if !slices.ContainsFunc(h.sent, func(op sentOp) bool { return op.Writes() }) {
		t.Error("the check's event was not sent")
	}
}
