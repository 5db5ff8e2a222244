package shardmap

import "testing"

func TestAPromotedStandbyGivesUpALineageThatItDoesNotDescendFrom(t *testing.T) {
	shared := Fork{ID: 1, At: 10}
	promoted := &Map{Forks: Forks{shared, {ID: 2, At: 50, Replaced: 3, Standby: true}}}
	for name, c := range map[string]struct {
		own   Fork
		since int64
	}{
		"a recovery that the standby missed": {Fork{ID: 3, At: 30}, 30},
		"a later promotion":                  {Fork{ID: 4, At: 70, Replaced: 3, Standby: true}, 50},
	} {
		if since, excluded := promoted.GivesUp(1, &Map{Forks: Forks{shared, c.own}}); !excluded || since != c.since {
			t.Errorf("%s: excluded %v since %d, want since %d", name, excluded, since, c.since)
		}
	}
}
