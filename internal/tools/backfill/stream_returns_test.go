package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

func outcomeMapping() ingest.Mapping {
	return ingest.Mapping{Flatten: []string{"after"}, IDFrom: []string{"after.card", "after.outcome"}, Changes: []string{"insert", "update"}}
}

// outcomeChange returns the last change of a card's row that has had these outcomes.
func outcomeChange(card string, at int64, outcomes ...int) string {
	row := func(n int) string {
		return fmt.Sprintf(`{"card":%q,"outcome":%d,"amount":1,"time":%d}`, card, outcomes[n], at)
	}
	op, before, last := "c", "null", len(outcomes)-1
	if last > 0 {
		op, before = "u", row(last-1)
	}
	return fmt.Sprintf(`{"op":%q,"source":{"lsn":%d},"before":%s,"after":%s}`, op, last, before, row(last))
}

// Each card's row takes random outcomes, and its connector sends some of the changes again.
func TestJustTheOutcomesThatReturnAreFlaggedInAnySplit(t *testing.T) {
	eachWorld(t, func(w *world, seed uint64) {
		w.cluster, w.unsteady = newCluster(w.t, seed, codec.NewestRules, cards()), true
		s, hasPlace := newStream(w, false, false), seed%4 == 0
		if s.mayLose, s.mapping = true, outcomeMapping(); hasPlace {
			s.mapping.IDFrom, s.mapping.Uncompared = append(s.mapping.IDFrom, "source.lsn"), []string{"source.lsn"}
		}
		want := map[string]string{}
		for i, card := range modelCards {
			outcomes := []int{0}
			for range s.random.IntN(4) {
				outcomes = append(outcomes, (outcomes[len(outcomes)-1]+1+s.random.IntN(3))%4)
			}
			for _, first := range []int{0, s.random.IntN(len(outcomes) + 1)} {
				for n := first; n < len(outcomes); n++ {
					s.appendRecord(i%len(s.logs), outcomeChange(card, s.now, outcomes[:n+1]...), s.now)
				}
			}
			want[card] = fmt.Sprint(len(outcomes))
			if different := len(slices.Compact(slices.Sorted(slices.Values(outcomes)))); different < len(outcomes) && !hasPlace {
				want[card] = fmt.Sprint(different, "?")
			}
		}
		s.pass(int64(seed%3) * hour / 4) // the records may become a backlog
		s.consumeInPieces()
		for _, card := range modelCards {
			s.want(card, "n", hour, want[card])
		}
	})
}

func TestAStepThatIsRepeatedAfterAReturnIsFlaggedAtItsOwnTime(t *testing.T) {
	s, outcomes := streamOfCards(t, codec.NewestRules), []int{0, 1, 0, 1}
	s.mapping = outcomeMapping()
	for n, want := range []string{"1", "1", "0?", "0?"} {
		s.passAndCatchUp(2 * minute)
		s.appendRecord(0, outcomeChange("c1", s.now, outcomes[:n+1]...), s.now)
		s.passAndCatchUp(second)
		s.want("c1", "n", minute, want)
	}
}

func TestAReturnIsFlaggedThoughItsEntityNeverHadTheEarlierID(t *testing.T) {
	const (
		fields   = "fields: {card: string, code: string}\nentities:\n"
		byCode   = "  card: {key: code, objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}\n"
		byHolder = "  holder: {key: card, objects: {all: {counter: {}, keep: 24h, bucket: 1s}}}\n"
	)
	row := func(step int, at int64) string {
		return fmt.Sprintf(`{"card":"h1","outcome":%d,"code":%s,"time":%d}`, step%2, []string{"null", `"c1"`}[step%2], at)
	}
	for name, c := range map[string]struct {
		entities              string
		lacksBefore, hasPlace bool
		steps                 []int
		want                  string
	}{
		"another entity had it":             {byCode + byHolder, false, false, []int{0, 1, 2, 3}, "1?"},
		"another entity shows a resend":     {byCode + byHolder, false, false, []int{0, 1, 1}, "1"},
		"no entity had it":                  {byCode, false, false, []int{0, 1, 2, 3}, "1?"},
		"no row before":                     {byCode + byHolder, true, false, []int{0, 1, 2, 3}, "1?"},
		"no row before, and no return":      {byCode + byHolder, true, false, []int{0, 1}, "1"},
		"no row before, but a place in IDs": {byCode + byHolder, true, true, []int{0, 1, 2, 3, 3}, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, fields+c.entities)}, false, false)
			s.mayLose, s.mapping = true, outcomeMapping()
			if s.mapping.Nullable = []string{"code"}; c.hasPlace {
				s.mapping.IDFrom, s.mapping.Uncompared = append(s.mapping.IDFrom, "source.lsn"), []string{"source.lsn"}
			}
			if c.lacksBefore {
				s.mapping.Absent = []string{"__before"}
			}
			start := s.now
			for _, step := range c.steps {
				op, before := "u", "null"
				if step == 0 {
					op = "c"
				} else if !c.lacksBefore {
					before = row(step-1, start)
				}
				s.appendRecord(0, fmt.Sprintf(`{"op":%q,"source":{"lsn":%d},"before":%s,"after":%s}`, op, step, before, row(step, start)), s.now)
				s.passAndCatchUp(second)
			}
			s.want("c1", "n", hour, c.want)
		})
	}
}

// The rows of one shop take random outcomes. Their connector sends some changes again, and their times may stand still.
func TestAShopsMarkSpreadsOnlyToTheCardsWhoseOutcomesReturn(t *testing.T) {
	const cardsAndShops = "fields: {card: string, shop: string}\nentities:\n" +
		"  card: {key: card, objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}\n  shop: {key: shop, objects: {all: {counter: {}, keep: 24h, bucket: 1s}}}\n"
	eachWorld(t, func(w *world, seed uint64) {
		w.cluster, w.unsteady = newCluster(w.t, seed, codec.NewestRules, cardsAndShops), true
		s := newStream(w, false, false)
		s.mayLose, s.mapping = true, outcomeMapping()
		want, at := map[string]string{}, s.now
		for i, card := range modelCards {
			outcomes := []int{0}
			for range s.random.IntN(4) {
				outcomes = append(outcomes, (outcomes[len(outcomes)-1]+1+s.random.IntN(2))%3)
			}
			for _, first := range []int{0, s.random.IntN(len(outcomes))} {
				for n := first; n < len(outcomes); n++ {
					s.appendRecord(i%len(s.logs), strings.ReplaceAll(outcomeChange(card, at, outcomes[:n+1]...), `"amount":1`, `"shop":"s1"`), s.now)
				}
				if seed%2 == 0 {
					s.passAndCatchUp(second)
				}
			}
			want[card] = fmt.Sprint(len(outcomes))
			if different := len(slices.Compact(slices.Sorted(slices.Values(outcomes)))); different < len(outcomes) {
				want[card] = fmt.Sprint(different, "?")
			}
		}
		s.consumeInPieces()
		for _, card := range modelCards {
			s.want(card, "n", hour, want[card])
		}
	})
}

func TestADeposedConsumerMarksNothingThatItsSuccessorHasSaved(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = outcomeMapping()
	s.mapping.Absent = []string{"__before"}
	for outcome, op := range []string{"c", "u"} {
		s.appendRecord(0, fmt.Sprintf(`{"op":%q,"source":{},"before":null,"after":{"card":"c1","outcome":%d,"amount":1,"time":%d}}`, op, outcome, s.now), s.now)
	}
	paused := s.start()
	s.must(s.read(paused, 0, 2))
	s.passAndCatchUp(second)
	s.want("c1", "n", hour, "2")
	s.flushAll(paused)
	s.want("c1", "n", hour, "2")
}

func TestAReturnStaysFlaggedOnceTheLackOfTheRowBeforeIsExplained(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = outcomeMapping()
	for card, outcomes := range [][]int{{0, 1, 0}, {0, 1}} {
		for n, outcome := range outcomes {
			s.appendRecord(0, fmt.Sprintf(`{"op":%q,"source":{},"before":null,"after":{"card":"c%d","outcome":%d,"amount":1,"time":%d}}`,
				[]string{"c", "u"}[min(n, 1)], card, outcome, s.now), s.now)
		}
	}
	s.passAndCatchUp(second)
	s.want("c1", "n", hour, "2?")
	s.mapping.Absent = []string{"__before"}
	s.passAndCatchUp(second)
	s.want("c0", "n", hour, "2?")
	s.want("c1", "n", hour, "2")
}

// The connector is down for the last step but one, which is therefore late.
func TestALateStepHidesNoReturn(t *testing.T) {
	for name, c := range map[string]struct {
		steps [][]int
		want  string
	}{
		"it is new":      {[][]int{{0}, {0, 1}, {0, 1, 0}}, "0?"},
		"it is a return": {[][]int{{0}, {0, 1}, {0, 1, 0}, {0, 1, 0, 1}}, "0?"},
		"it is a resend": {[][]int{{0}, {0, 1}, {0, 1}, {0, 1, 2}}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			s, late := streamOfCards(t, codec.NewestRules), len(c.steps)-2
			s.mapping = outcomeMapping()
			began := s.now
			for _, step := range c.steps[:late] {
				s.appendRecord(0, outcomeChange("c1", began, step...), s.now)
			}
			s.passAndCatchUp(second)
			s.passAndCatchUp(5*minute + 10*second)
			s.appendRecord(0, outcomeChange("c1", began, c.steps[late]...), s.now)
			s.appendRecord(0, outcomeChange("c1", s.now, c.steps[late+1]...), s.now)
			s.passAndCatchUp(second)
			s.want("c1", "n", minute, c.want)
		})
	}
}

func TestAnOutcomeThatReturnsInALaterImportIsRefusedOrCounts(t *testing.T) {
	at := noon - hour
	files := []string{outcomeChange("c1", at, 0) + "\n" + outcomeChange("c1", at, 0, 1), outcomeChange("c1", at, 0, 1, 0)}
	importOf := func(c *cluster, file string, mapping ingest.Mapping) func() (Report, error) {
		return func() (Report, error) { return c.jobOn(file, Options{Mapping: mapping}).Import(t.Context(), Import{}) }
	}
	c := start(t)
	_, err := importOf(c, files[0], outcomeMapping())()
	c.must(err)
	before := c.digests()
	if _, err := importOf(c, files[1], outcomeMapping())(); !strings.Contains(fmt.Sprint(err), "--uncompared source.lsn") || !slices.Equal(before, c.digests()) {
		t.Errorf("the return gave %v", err)
	}

	c = start(t)
	withPlace := outcomeMapping()
	withPlace.IDFrom, withPlace.Uncompared = append(withPlace.IDFrom, "source.lsn"), []string{"source.lsn"}
	for _, file := range files {
		_, err := c.jobOn(file, Options{Mapping: withPlace}).Import(t.Context(), Import{Disjoint: true})
		c.must(err)
	}
	c.want("c1", "n", day, 3)
}
