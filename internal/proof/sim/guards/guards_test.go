package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The full run takes minutes. This tells at once when a change to the code has left the list behind.
func TestEveryEditStillApplies(t *testing.T) {
	for _, g := range guards {
		if _, err := g.mutate("../../../.."); err != nil {
			t.Errorf("%s: %v", g.name, err)
		}
	}
}

// A name that is out of date fails no run, but costs it minutes.
func TestEveryNamedTestExists(t *testing.T) {
	for name, test := range longTestOf {
		i := slices.IndexFunc(guards, func(g guard) bool { return g.name == name })
		if i < 0 {
			t.Errorf("no guard is named %q", name)
			continue
		}
		files, err := filepath.Glob(filepath.Join("../../..", guards[i].tests, "*_test.go"))
		hasTest := func(file string) bool {
			source, err := os.ReadFile(file)
			return err == nil && bytes.Contains(source, []byte("func "+test+"("))
		}
		if err != nil || !slices.ContainsFunc(files, hasTest) {
			t.Errorf("%s: %s has no %s (%v)", name, guards[i].tests, test, err)
		}
	}
}
