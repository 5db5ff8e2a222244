package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// heldAttempt is a check of a card and a device. It notes what its primary had been sent when the caller heard of its end.
type heldAttempt struct {
	*limited
	deviceKey         wire.KeyHash
	endedAt           flow.Instant
	err               *api.Error
	isKnown, wasNamed bool
}

func (a *heldAttempt) Receive(result api.CheckResult, err *api.Error) {
	if a.endedAt, a.err = a.client.now, err; err == nil {
		a.err = result.Answers[0].Err
	}
	a.wasNamed = a.isFlaggedAt(1, a.deviceKey)
	a.isKnown = a.wasNamed
	for _, op := range a.sent {
		for key := range codec.Keys(op.Command) {
			a.isKnown = a.isKnown || wire.HashKey(key) == a.deviceKey && !op.Yields // a node that pushes an update back flags nothing
		}
	}
}

func (l *limited) attempt(card string, timeout time.Duration) *heldAttempt {
	l.checks++
	wall, device := time.Now(), fmt.Sprint("device", l.checks)
	a := &heldAttempt{limited: l, deviceKey: l.hashOf("device_id", device)}
	event := api.Event{ID: device, Time: wall, Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card), api.String("device_id", device)}}
	check := api.Check{Event: &event, Save: api.SaveAfter, Partial: l.partial, Questions: []api.Question{
		{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}, {Entity: "device", Key: device, Object: "activity", Window: time.Minute},
	}}
	l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: wall, Timeout: timeout, Expires: timeout > 0}, check, nil, a))
	return a
}

func TestAHeldBackCheckReturnsOnlyOnceItsPrimaryHasBeenToldOfItsAttempt(t *testing.T) {
	all := wire.CutOf(1)
	for name, c := range map[string]struct {
		cuts    wire.Cuts
		card    string
		lasted  time.Duration
		isNamed bool
	}{
		"a short surge":                      {cuts: wire.Cuts{all}, card: "c1"},
		"a short surge of a sale":            {cuts: wire.Cuts{0, all}, card: "bot"},
		"a bot whose updates the node takes": {cuts: wire.Cuts{0, all}, card: "bot", lasted: time.Second},
		"a bot whose updates the node shuns": {cuts: wire.Cuts{1, all}, card: "bot", lasted: time.Second, isNamed: true},
		"a flood":                            {cuts: wire.Cuts{all}, card: "c1", lasted: time.Second, isNamed: true},
		"a client with more than its share":  {cuts: wire.Cuts{all}.ForClient(true), card: "c1", isNamed: true},
	} {
		for _, partial := range []bool{false, true} {
			l := newLimited(t, c.cuts)
			for range c.lasted / flow.Gather {
				l.pass(flow.Gather)
				l.client.node(1).cuts[flow.ClassOf(0)].until = 0 // so the check is sent, and its reply renews the cuts
				l.pay("bot", 1)
			}
			l.partial = partial
			began, a := l.client.now, l.attempt(c.card, 0)
			l.pass(flow.HeldCheckWait)
			if a.err == nil || !a.isKnown || !partial && a.wasNamed != c.isNamed || a.endedAt > began+flow.HeldCheckWait {
				t.Errorf("%s, partial %t: it ended after %v with %v; known to the primary %t, by name %t", name, partial, a.endedAt-began, a.err, a.isKnown, a.wasNamed)
			}
		}
	}
}

func TestAHeldBackCheckWhoseUpdatesFindNoMemoryReturnsOnlyOnceTheirKeysAreNamed(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	l.client.retries.refusedEvents = l.client.config.MaxPendingBytes / 2
	a := l.attempt("c1", 0)
	if l.pass(flow.HeldCheckWait); a.err == nil || !a.wasNamed {
		t.Errorf("it ended with %v; known to the primary by name %t", a.err, a.wasNamed)
	}
}

func TestAHeldBackCheckWaitsForAtMostHalfOfItsTimeAndNotForAClosingClient(t *testing.T) {
	const timeout = 2 * time.Millisecond
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	cuts := &l.client.node(1).cuts
	cuts[flow.ClassOf(timeout)] = cuts[flow.ClassOf(0)]
	patient, hasty := l.attempt("c1", 0), l.attempt("c1", timeout)
	if l.pass(timeout / 2); !patient.isKnown || !hasty.isKnown || hasty.err.Code != api.CodeOverloaded {
		t.Errorf("after half of the shorter timeout, the checks are %+v and %+v", patient, hasty)
	}
	last := l.attempt("c1", 0)
	l.client.Close()
	if l.flush(); last.err == nil {
		t.Error("a check outlasts its client")
	}
}

func TestHeldBackChecksSendNoPacketIfAnotherCheckTakesTheirUpdatesAlong(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	held := l.attempt("bot", 0)
	l.pass(flow.HeldCheckWait - time.Millisecond)
	l.pay("c1", 1)
	before := l.client.Stats().Requests
	if l.pass(time.Millisecond); held.err == nil || l.apart != 2 || l.client.Stats().Requests != before {
		t.Errorf("the check ended with %v, %d updates went along, and %d requests followed", held.err, l.apart, l.client.Stats().Requests-before)
	}
}
