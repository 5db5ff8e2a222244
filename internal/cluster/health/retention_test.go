package health

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestTheRetentionChangesOnlyIfEveryNodeSaysSo(t *testing.T) {
	const silent, givenUp = -1, -2
	for name, c := range map[string]struct {
		inForce time.Duration
		flags   [3]time.Duration
		want    time.Duration
	}{
		"the first value":              {0, [3]time.Duration{1, 9, 5}, 9},
		"a first beside a silent node": {0, [3]time.Duration{silent, 5, 5}, 5},
		"an archive being turned on":   {0, [3]time.Duration{1, 0, 0}, 0},
		"one shorter":                  {5, [3]time.Duration{1, 5, 5}, 0},
		"one longer":                   {5, [3]time.Duration{5, 5, 9}, 0},
		"all that answer":              {5, [3]time.Duration{1, silent, 1}, 0},
		"a survivor":                   {5, [3]time.Duration{1, givenUp, givenUp}, 0},
		"all":                          {5, [3]time.Duration{1, 1, 1}, 1},
	} {
		m, answers := &shardmap.Map{ArchiveRetention: shardmap.Retention{InForce: c.inForce}}, make([]*Answer, len(c.flags))
		for i, flag := range c.flags {
			if flag == givenUp {
				m.Removed = append(m.Removed, shardmap.Node{ID: shardmap.NodeID(i + 1), GivenUpAt: 1})
			} else if m.SetNode(shardmap.Node{ID: shardmap.NodeID(i + 1)}); flag != silent {
				answers[i] = &Answer{Node: shardmap.NodeID(i + 1), ArchiveRetention: flag}
			}
		}
		if got := NewSurvey(m, answers, time.Now()).RetentionFlag(); got != c.want {
			t.Errorf("%s gives %d, want %d", name, got, c.want)
		}
	}
}
