package tail

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestHoldersFollowEveryChangeOfTheirInputs(t *testing.T) {
	own, second, third := NewHolder(1, 1<<40), NewHolder(2, 1<<40), NewHolder(3, 1<<40)
	var h Holders
	for _, step := range []struct {
		name            string
		change          func()
		listed, holding VoterSet
	}{
		{"an epoch begins", func() { h.Begin(own) }, 0, 0},
		{"the log lists all", func() { h.SetRoster(codec.Roster{uint64(own), uint64(second), uint64(third)}) }, 0b001, 0b001},
		{"two peers vote", func() { h.SetPeers([]shardmap.NodeID{2, 3}) }, 0b111, 0b001},
		{"one confirms", func() { h.SetHolder(0b100, third) }, 0b111, 0b101},
		{"it gets another bit", func() { h.SetPeers([]shardmap.NodeID{3, 4, 2}) }, 0b1011, 0b0011},
		{"it loses its memory", func() { h.SetHolder(0b010, NewHolder(3, 2<<40)) }, 0b1011, 0b0001},
		{"the other confirms", func() { h.SetHolder(0b1000, second) }, 0b1011, 0b1001},
		{"only the primary's former self is listed", func() { h.SetRoster(codec.Roster{uint64(NewHolder(1, 2<<40))}) }, 0, 0},
	} {
		if step.change(); h.Listed() != step.listed || h.Holding() != step.holding {
			t.Fatalf("%s: %04b are listed and %04b hold, want %04b and %04b", step.name, h.Listed(), h.Holding(), step.listed, step.holding)
		}
	}
}
