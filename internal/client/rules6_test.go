package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestACheckWaitsForItsCommitBeforeRules7(t *testing.T) { testCommitWait(t, wire.RolePrimary) }

// A successor that has yet to commit its first entry admits events, and answers as one of a quorum.
func TestACheckWaitsForASuccessorsCommitBeforeRules7(t *testing.T) {
	testCommitWait(t, wire.RoleQuorum)
}

func testCommitWait(t *testing.T, role wire.Role) {
	const epoch, timeout = 7, 100 * time.Millisecond
	savedIn := func(epoch uint64) *wire.Reply { return &wire.Reply{Epoch: epoch, Body: []byte{byte(codec.Saved)}} }
	for name, c := range map[string]struct {
		rules   codec.Rules
		ack     *wire.Reply
		endsAt  string
		status  api.Status
		flagged bool
	}{
		"under rules 7":              {codec.RulesV7, nil, "answer", api.Pending, false},
		"the primary commits it":     {codec.RulesV6, savedIn(epoch), "ack", api.Pending, false},
		"a later primary commits it": {codec.RulesV6, savedIn(epoch + 1), "ack", api.Pending, true},
		"the write is refused":       {codec.RulesV6, &wire.Reply{Status: wire.Overloaded}, "ack", api.Unknown, true},
		"nothing commits":            {codec.RulesV6, nil, "timeout", api.Unknown, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, got := newHarnessOf(t, 0, 1, 2, 3), new(checkOutcome)
			h.client.view.Rules = c.rules
			event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
			check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
			h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: timeout, Expires: true}, check, nil, got))
			sent := h.takeSent()
			op := sent[len(sent)-1]
			if waits := c.endsAt != "answer"; op.Urgent != waits {
				t.Errorf("the write is urgent: %v, and the check waits for it: %v", op.Urgent, waits)
			}
			verdict, endedAt := codec.Verdict(codec.Saved)|codec.VerdictTaken, "answer"
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: role, Epoch: epoch, Body: answerBody(verdict, 1)})
			if !got.ended && c.ack != nil {
				c.ack.Tag, endedAt = op.AckTag, "ack"
				h.reply(op.conn, *c.ack)
			}
			if !got.ended {
				endedAt = "timeout"
				h.pass(timeout)
			}
			if got.err != nil || endedAt != c.endsAt || got.Result.Status != c.status || got.Answers[0].Served.MayMissConcurrent != c.flagged {
				t.Errorf("the check ended at the %s with %+v and %+v", endedAt, got, got.Result)
			}
		})
	}
}

// A primary of the last release calls the roll on every connection after an election. The client once closed each for that.
func TestARollCallOfTheLastReleaseIsPassedOver(t *testing.T) {
	h, got := newHarnessOf(t, 0, 1, 2, 3), new(checkOutcome)
	h.client.view.Rules = codec.RulesV6
	check := api.Check{Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Second, Expires: true}, check, nil, got))
	sent := h.takeSent()
	if err := h.client.Receive(sent[len(sent)-1].conn, &wire.Reply{Tag: 1 << 36, Position: 1, Body: []byte{0}}); err != nil {
		t.Errorf("the roll call ends the connection: %v", err)
	}
}
