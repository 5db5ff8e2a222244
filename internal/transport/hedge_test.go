package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// startSlowPrimary starts a cluster in which a card had one attempt, and then two. No read but a half is ever
// answered. half is called with each, and with the answers from before and after the second attempt.
func startSlowPrimary(t *testing.T, rules codec.Rules, half func(x *exchange, earlier, later wire.Reply)) *transport.Client {
	f := startFake(t, fakeOptions{nodes: 3, shards: 1, rules: rules})
	client := f.dial(t, transport.Config{})
	var answers []wire.Reply
	f.setScript(func(x *exchange) bool {
		if x.Kind == wire.KindRead && x.Mode != wire.Half {
			x.serve()
			answers = append(answers, *x.reply)
		}
		return x.Kind == wire.KindRead
	})
	for _, id := range []string{"e1", "e2"} {
		save(t, client, attempt(id, "c1"))
		ask(t, client, "c1")
	}
	f.setScript(func(x *exchange) bool {
		if x.Mode == wire.Half {
			earlier, later := answers[0], answers[len(answers)-1]
			earlier.Tag, earlier.Role, later.Tag, later.Role = x.Tag, wire.RoleHalf, x.Tag, wire.RoleHalf
			half(x, earlier, later)
		}
		return true
	})
	return client
}

func TestHedgeTakesTheLaterOfTwoHalves(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		for _, ahead := range []string{"n2", "n3"} {
			client := startSlowPrimary(t, codec.RulesV2, func(x *exchange, earlier, later wire.Reply) {
				x.reply = &earlier
				if x.node.name() == ahead {
					x.reply = &later
				}
			})
			var answer api.Answer
			eventually(t, "a hedge wins", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				result, err := client.Check(ctx, attemptsOf("c1"))
				if err == nil {
					answer = result.Answers[0]
				}
				return err == nil
			})
			if answer.Value != 2 || answer.Served.Role != api.RoleQuorum || answer.Served.Node != ahead || client.Stats().HedgesWon != 1 {
				t.Errorf("with %s ahead got %+v, and %+v", ahead, answer, client.Stats())
			}
		}
	})
}

func TestHedgeGivesNoAnswer(t *testing.T) {
	t.Parallel()
	both := func(x *exchange, _, later wire.Reply) { x.reply = &later }
	event := attempt("e3", "c1")
	for name, c := range map[string]struct {
		rules codec.Rules
		half  func(x *exchange, earlier, later wire.Reply)
		read  api.ReadMode
		after *api.Event
	}{
		"from one half": {rules: codec.RulesV2, half: func(x *exchange, _, later wire.Reply) {
			x.reply = &later
			if x.node.id == 2 {
				x.refuse(wire.Unavailable)
			}
		}},
		"from halves of different memberships": {rules: codec.RulesV2, half: func(x *exchange, _, later wire.Reply) {
			later.Membership, x.reply = uint64(x.node.id), &later
		}},
		"before an upgrade has ended":      {rules: codec.RulesV1, half: both},
		"to a check for the primary alone": {rules: codec.RulesV2, half: both, read: api.ReadPrimaryOnly},
		"to a check that saves afterwards": {rules: codec.RulesV2, half: both, after: &event},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeTime(t, func(t *testing.T) {
				check := attemptsOf("c1")
				check.Read = c.read
				if c.after != nil {
					check.Event, check.Save = c.after, api.SaveAfter
				}
				client := startSlowPrimary(t, c.rules, c.half)
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				if result, err := client.Check(ctx, check); err == nil || client.Stats().HedgesWon > 0 {
					t.Errorf("got %+v", result)
				}
			})
		})
	}
}
