package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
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
