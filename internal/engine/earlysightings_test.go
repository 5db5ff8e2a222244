package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// One copy merges before the upgrade, and the other replays its deferred updates only afterwards.
func TestCopiesAgreeOnABridgedPauseWheneverTheyReplayIt(t *testing.T) {
	for _, store := range []string{"memory", "disk"} {
		for rules, want := range map[codec.Rules]string{codec.RulesV7: fmt.Sprint(noon), codec.RulesV8: fmt.Sprint(noon, "+")} {
			for _, mergesFirst := range []bool{false, true} {
				r := &diskRig{rig: &rig{t: t, pool: NewSeededPool([32]byte{}), now: noon}, disk: new(disktest.Disk)}
				r.pool.UseSmallFiles(64)
				r.shard = NewShard(r.pool, testSecret, 0, 1)
				r.shard.UseDisk(r.disk)
				r.must(codec.SetRules(rules))
				r.useSchema(mustParse(t, strings.Replace(shortKeepSchema, "keep: 2m", "keep: 60m, store: "+store, 1)))
				r.payAtShop("s1", noon)
				r.now = noon + 61*minute - second
				r.payAtShop("s1", noon+61*minute+second)
				if mergesFirst {
					r.settle()
				}
				if isFiled := len(r.shard.Files()) > 0; isFiled != (mergesFirst && store == "disk") {
					t.Fatalf("in %s, the set is in a file: %v", store, isFiled)
				}
				r.apply(codec.SetRules(codec.RulesV8))
				for range 2 {
					if got, _ := r.wait().ask(firstAtShop("s1"), shopEvent("s2", r.now)); got != want {
						t.Errorf("in %s, under the rules %d, merged: %v, the first sighting is %s, want %s", store, rules, mergesFirst, got, want)
					}
					r.restart()
					r.settle()
				}
				r.shard.Close()
			}
		}
	}
}
