package replicaset

import (
	"testing"

	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFullShardRefusesARestoresPages(t *testing.T) {
	v := &View{Writes: Restoring, Rules: codec.NewestRules}
	if refusal := v.RefusalOf(codec.RestorePage(0, nil)); !refusal.OnlyEvents() {
		t.Errorf("a shard with room refuses a page: %v", refusal)
	}
	v.Memory = pressure.Full
	if refusal := v.RefusalOf(codec.RestorePage(0, nil)); refusal.OnlyEvents() {
		t.Errorf("a full shard refuses only events: %v", refusal)
	}
}
