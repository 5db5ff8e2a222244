package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestASenderThatOneRosterCoveredIsSearchedForInAnother(t *testing.T) {
	var h Host
	check := Check{Sender: 7}
	for _, step := range []struct {
		roster codec.Roster
		listed bool
	}{
		{codec.Roster{5, 7}, true}, {codec.Roster{5, 7}, true}, {codec.Roster{5, 8}, false}, {codec.Roster{5, 8}, false},
		{codec.Roster{codec.Anyone}, true}, {nil, false},
	} {
		if v := (View{Roster: h.shareRoster(step.roster)}); v.lists(&check) != step.listed {
			t.Errorf("for the roster %v, want %v", step.roster, step.listed)
		}
	}
	if new(View).lists(&Check{Sender: 7}) {
		t.Error("a view without a roster lists a new sender")
	}
}

// The last absent sender has answered while the shard's mark was on its way through the log, so the call has ended.
func TestAMarkThatIsAppliedAfterItsRollCallHasEndedStartsAnother(t *testing.T) {
	h := &Host{shards: &shardmap.Map{}, readPath: NewReadPath(1), now: Time{Mono: time.Minute}, rollCalls: 1}
	h.groups = []*group{{host: h, view: &View{Roster: &codec.Roster{7}}, roster: shardRoster{rollCall: 1, silent: codec.Roster{7}}}}
	var calls []uint64
	h.readPath.Senders.Connect(wire.Presence{Sender: 7}, func(call wire.Reply) { calls = append(calls, call.Position) })
	if h.callRolls(); len(calls) != 1 || calls[0] != 2 {
		t.Errorf("the silent sender got the roll calls %v, want only the second", calls)
	}
}
