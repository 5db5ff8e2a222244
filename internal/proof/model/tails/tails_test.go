package tails

import (
	"strings"
	"testing"
)

var scenarios = map[string]Bounds{
	"elections":                  {Nodes: 3, Epochs: 3, Events: 2, Reboots: 2},
	"handovers":                  {Nodes: 3, Epochs: 2, Events: 2, Reboots: 1, Handovers: true},
	"two handovers":              {Nodes: 3, Epochs: 3, Events: 1, Reboots: 1, Handovers: true},
	"two events across a roster": {Nodes: 3, Epochs: 2, Events: 2, Reboots: 1, Changes: 1},
	"rosters":                    {Nodes: 3, Epochs: 2, Events: 1, Reboots: 2, Changes: 2},
	"moves":                      {Nodes: 4, Epochs: 2, Events: 1, Reboots: 1, Changes: 2},
}

func TestPromisesHold(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, bounds := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, story := Check(bounds)
			if t.Logf("%d states", states); story != nil {
				t.Error(strings.Join(story, "\n"))
			}
		})
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for rule := AllRules + 1; rule < RuleCount; rule++ {
		bounds := Bounds{Nodes: 3, Epochs: 3, Events: 1, Reboots: 2, Changes: 1, Without: rule}
		if rule == ASuccessorReportsLast || rule == AnHeirHasEnoughTails || rule == OnlyHeldBatchesAreLeftOut {
			bounds = Bounds{Nodes: 3, Epochs: 2, Events: 2, Reboots: 1, Handovers: true, Without: rule}
		}
		_, story := Check(bounds)
		if t.Logf("without rule %d: %s", rule, strings.Join(story, "; ")); story == nil {
			t.Errorf("no promise breaks without rule %d", rule)
		}
	}
}
