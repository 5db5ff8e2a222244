package transport

import (
	"fmt"
	"testing"
)

func TestAProcessParsesAChangeOfTheMapOnceAndKeepsFew(t *testing.T) {
	changes := func(version int) []byte { return fmt.Appendf(nil, `{"version":%d}`, version) }
	first := parseChanges(changes(1))
	if first == nil || first.Version != 1 || parseChanges(changes(1)) != first {
		t.Errorf("the changes weren't shared: %+v", first)
	}
	for version := 2; version < 10; version++ {
		if delta := parseChanges(changes(version)); delta == nil || delta.Version != uint64(version) {
			t.Errorf("version %d gave %+v", version, delta)
		}
	}
	if parseChanges(changes(1)) == first || parseChanges(nil) != nil {
		t.Error("old changes are still kept, or an empty reply counts as changes")
	}
}
