package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (s *stream) flaggedEntities() string {
	var flagged []string
	for _, key := range []string{"c1", "c2", "d1", "d2", "7"} {
		q := api.Question{Entity: "device", Key: key, Object: "uses", Window: 6 * time.Hour}
		if key[0] == 'c' {
			q.Entity, q.Object = "card", "spend"
		}
		if !s.ask(q).Complete {
			flagged = append(flagged, key)
		}
	}
	return strings.Join(flagged, " ")
}

func TestAnAmbiguousNullFlagsOnlyTheEntitiesThatItsRecordMayUpdate(t *testing.T) {
	for _, c := range []struct {
		rules         codec.Rules
		columns, want string
	}{
		{codec.NewestRules, `"card":"c1","device":"d1","amount":null,"x":7`, "c1"},
		{codec.NewestRules, `"card":"c1","device":null,"amount":5,"x":"EUR"`, ""},
		{codec.NewestRules, `"card":"c1","device":null,"amount":5,"x":{"id":"d1"},"y":7`, "d1 7"},
		{codec.NewestRules, `"card":"c1","device":null,"amount":5,"x":["d1"]`, "d1 d2 7"},
		{codec.NewestRules, `"card":"c1","device":null,"amount":5,"x":"{\"id\":7}"`, "d1 d2 7"},
		{codec.NewestRules, `"card":null,"device":null,"amount":null,"x":"c2"`, "c2"},
		{codec.NewestRules, `"card":null,"device":null,"amount":"much","x":"c2"`, "c2"},
	} {
		for _, cure := range []string{"--nullable", "a repair"} {
			s := newStream(&world{cluster: newCluster(t, 1, c.rules, cards(devices))}, false, false)
			s.mayLose = true
			s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,%s}`, s.now, c.columns), s.now)
			truth := []payment{{id: "p", time: s.now, card: "c1", device: "d1", amount: 5}}
			s.passAndCatchUp(2 * hour)
			s.failOverAll()
			if got := s.flaggedEntities(); got != c.want {
				t.Errorf("%s under rules %d flags %q, want %q", c.columns, c.rules, got, c.want)
			}
			if cure == "--nullable" {
				s.mapping.Nullable = []string{"card", "device", "amount"}
			} else {
				s.repairCounted(codec.Period{From: noon - hour, To: noon + hour}, truth)
			}
			if s.catchUp(); s.flaggedEntities() != "" {
				t.Errorf("%s flags %q after %s", c.columns, s.flaggedEntities(), cure)
			}
		}
	}
}

func TestAnUpdateThatChangesAKeyFlagsTheEarlierEntityToo(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = ingest.Mapping{Flatten: []string{"after"}, Changes: []string{"update"}}
	before, after := payment{id: "p", time: s.now, card: "c1", amount: 5}, payment{id: "p", time: s.now, card: "c2", amount: 7}
	s.appendRecord(0, `{"op":"u","before":`+jsonOf(before)+`,"after":`+jsonOf(after)+"}", s.now)
	s.catchUp()
	s.want("c1", "spend", day, "0?")
	s.want("c2", "spend", day, "0?")
}

func TestNullsOfMoreEntitiesThanAShardListsLeaveNoneUnflagged(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	var keys []string
	for i := range len(s.copies) * codec.MaxListedEntities * 5 / 4 {
		keys = append(keys, fmt.Sprint("c", i))
		s.appendRecord(0, fmt.Sprintf(`{"id":%[1]q,"card":%[1]q,"time":%d,"amount":null,"x":7}`, keys[i], s.now), s.now)
	}
	s.catchUp()
	for _, key := range slices.Concat(keys, []string{"bystander"}) {
		s.want(key, "spend", hour, "0?")
	}
}
