package main

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestAShardThatStartsAnewNeedsEveryErasure(t *testing.T) {
	for want, recoveries := range map[string][]admin.Recovery{
		"Repeat every erasure": {{Shard: 1, Remedy: admin.Promote}, {Shard: 2, Remedy: admin.Restart}},
		"The last imports":     {{Shard: 1, Remedy: admin.Promote}, {Shard: shardmap.Catalog, Remedy: admin.Restart}},
	} {
		if advice := adviseOnUndone(recoveries); !strings.Contains(advice, want) {
			t.Errorf("after %+v, the advice is %q", recoveries, advice)
		}
	}
}
