package main

import "testing"

// The full run takes minutes. This tells at once when a change to the code has left the list behind.
func TestEveryEditStillApplies(t *testing.T) {
	for _, g := range guards {
		if _, err := g.mutate("../../../.."); err != nil {
			t.Errorf("%s: %v", g.name, err)
		}
	}
}
