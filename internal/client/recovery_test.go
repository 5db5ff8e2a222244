package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestEventsFollowARecoveryOnlyIfItHasTheirSchema(t *testing.T) {
	for keep, follow := range map[string]bool{"keep: 24h": true, "keep: 25h": false} {
		h := newHarness(t, 0)
		h.checkNewCards(0, 1)
		var outcome checkOutcome
		question := api.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}
		encoded := NewCheck(h.client.view, Options{Timeout: time.Second, Began: h.client.now}, api.Check{Questions: []api.Question{question}}, nil, &outcome)

		recovered := *h.client.view.Map
		recovered.Forks, recovered.Version = shardmap.Forks{{ID: 7, After: 1}}, 2
		var err error
		recovered.Schema, err = schema.Parse(bytes.Replace(examples.Tallowmere, []byte("keep: 24h"), []byte(keep), 1))
		h.must(err)
		h.client.SetView(&View{Map: &recovered, Codec: codec.New(recovered.Schema, [16]byte{1}, 1)})
		h.flush()
		if follows := h.client.Unsaved() == 1; follows != follow {
			t.Errorf("with %s under the same version, the event is still being sent: %t", keep, follows)
		}
		if h.start(encoded); (outcome.err == nil) != follow {
			t.Errorf("with %s, a check that was encoded just before the recovery got %v", keep, outcome.err)
		}
	}
}

func TestACallForOneNodeDoesNotFollowAPromotion(t *testing.T) {
	h := newHarness(t, 0)
	var started, encoded, unpinned checkOutcome
	newCheck := func(only shardmap.NodeID, outcome *checkOutcome) *Check {
		question := api.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}
		return NewCheck(h.client.view, Options{Timeout: time.Second, Began: h.client.now, Only: only}, api.Check{Questions: []api.Question{question}}, nil, outcome)
	}
	h.start(newCheck(1, &started))
	h.start(newCheck(0, &unpinned))
	late := newCheck(1, &encoded)

	promoted := *h.client.view.Map
	promoted.Forks, promoted.Version = shardmap.Forks{{ID: 7, After: 1, Replaced: 1, Standby: true}}, 2
	h.client.SetView(&View{Map: &promoted, Codec: h.client.view.Codec})
	h.flush()
	h.start(late)
	for name, outcome := range map[string]checkOutcome{"started": started, "encoded": encoded} {
		if outcome.err == nil || outcome.err.Code != api.CodeNotPrimary {
			t.Errorf("a check that was %s before the promotion got %v", name, outcome.err)
		}
	}
	if unpinned.err != nil {
		t.Errorf("a check for any node got %v", unpinned.err)
	}
}

func TestAPinnedCommandDoesNotFollowAPromotion(t *testing.T) {
	h := newHarness(t, 0)
	newCommand := func(isPinned bool) *Write {
		options := Options{Timeout: time.Second, Began: h.client.now, IsPinned: isPinned}
		return NewCommand(options, []int{0}, codec.SourceStopped(), new(recordOutcome))
	}
	started, encoded, unpinned := newCommand(true), newCommand(true), newCommand(false)
	h.start(started)
	h.start(unpinned)

	promoted := *h.client.view.Map
	promoted.Forks, promoted.Version = shardmap.Forks{{ID: 7, After: 1, Replaced: 1, Standby: true}}, 2
	h.client.SetView(&View{Map: &promoted, Codec: h.client.view.Codec})
	h.flush()
	h.start(encoded)
	if started.waiting() || encoded.waiting() || !unpinned.waiting() {
		t.Errorf("still under way: the started command %t, the encoded one %t, the unpinned one %t", started.waiting(), encoded.waiting(), unpinned.waiting())
	}
}

// A recovery gives the nodes up in one map, and names the new holder of a shard that has no copy left in a later one.
func TestACallSuggestsTheMapIfAllOfItsShardsNodesWereGivenUp(t *testing.T) {
	h := newHarness(t, 0)
	recovering := h.client.view.Clone()
	recovering.Nodes[0].GivenUpAt, recovering.Version = 1, 2
	h.client.SetView(&View{Map: recovering, Codec: h.client.view.Codec})
	suggested := false
	h.shell = func(out *Output) { suggested = suggested || out.Refresh.Suggested }
	if h.check(time.Second); !suggested {
		t.Error("the call would wait for a routine refresh of the map")
	}
}

func TestAPositionOfTheFirstRegionAttributesNoDuplicate(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	answer := func(reply wire.Reply) {
		h.pass(500 * time.Millisecond)
		sent := slices.DeleteFunc(h.takeSent(), func(op sentOp) bool { return !op.Writes() })
		op := sent[len(sent)-1]
		reply.Tag = op.AckTag
		h.reply(op.conn, reply)
	}
	h.record(1)
	answer(wire.Reply{Position: 1000, Body: []byte{byte(codec.Saved)}})
	var got lastResults
	event := api.Event{ID: "e2", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
	h.start(NewRecord(h.client.view, Options{Began: h.client.now}, []api.Event{event}, &got))
	h.pass(50 * time.Millisecond)

	promoted := *h.client.view.Map
	promoted.Forks, promoted.Version = shardmap.Forks{{ID: 7, After: 1, Replaced: 1, Standby: true}}, 2
	h.client.SetView(&View{Map: &promoted, Codec: h.client.view.Codec})
	h.flush()
	answer(wire.Reply{Position: 60, ForgottenUpTo: 50, Body: []byte{byte(codec.Unattributed)}})
	if len(got.results) != 1 || got.results[0].Status != api.Unknown {
		t.Errorf("got %+v", got.results)
	}
}

func TestAPreferredPrimaryThatHasNoCopyYetDoesNotSeemLost(t *testing.T) {
	for _, have := range [][]shardmap.NodeID{{1, 2, 3}, {2, 3}} {
		h := newHarnessOf(t, 0, 1, 2, 3)
		h.client.view.Shards[0].Have = have
		h.client.learn(wire.Leadership{Shard: 0, Primary: 2, Epoch: 2})
		if lost := h.client.LostMembers(); (len(lost) == 1) != slices.Contains(have, 1) {
			t.Errorf("with the voters %v, these seem lost: %v", have, lost)
		}
	}
}
