package replicaset

import (
	"testing"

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
