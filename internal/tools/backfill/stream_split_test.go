package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/codec"
)

// TestAnySplitOfATopicGivesTheSameCountsAndFlags draws a topic of change records. It has new columns, nulls, updates, a value
// that is renamed, and about as many dead letters as make a flood of junk. Consumers read it in random pieces, are killed between any two
// commands, and go on as zombies, while shards fail over. Every count and flag must equal what the list of records gives.
func TestAnySplitOfATopicGivesTheSameCountsAndFlags(t *testing.T) {
	eachWorld(t, func(w *world, seed uint64) {
		w.cluster = newCluster(w.t, seed, codec.NewestRules, cards())
		w.unsteady = true
		s := newStream(w, false, false)
		s.mayLose = true
		s.mapping = ingest.Mapping{Flatten: []string{"after"}, IDFrom: []string{"after.order", "after.step"}, Changes: []string{"insert", "update"}}
		s.mapping.UnreadableIsJunk = !s.chance(4)
		if !s.chance(4) {
			s.mapping.Nullable = []string{"amount"}
		}
		firstAmountCounts := []string{"before.amount"}
		if !s.chance(4) {
			s.mapping.Ignore = firstAmountCounts
		}
		topic := drawTopic(s)
		s.consumeInPieces()
		topic.check(s)

		s.mapping.Absent = []string{"amount", "after.step", ingest.ChangeMark}
		s.mapping.Ignore, s.mapping.UnreadableIsJunk = firstAmountCounts, true
		s.catchUp()
		clear(topic.lacking)
		topic.check(s)
	})
}

// topicModel is what a topic's records must give.
type topicModel struct {
	counts, sums map[string]int64 // by card
	lacking      map[string]bool  // by object, for all cards; or by card and object, as "c1 spend"
	marked       map[string]bool  // by card
}

var modelCards = []string{"c0", "c1", "c2", "c3", "c4", "c5"}

func (m *topicModel) check(s *stream) {
	s.t.Helper()
	for _, card := range modelCards {
		for object, value := range map[string]int64{"n": m.counts[card], "spend": m.sums[card]} {
			want := fmt.Sprint(value)
			if m.lacking[object] || m.lacking[card+" "+object] || m.marked[card] {
				want += "?"
			}
			s.want(card, object, hour, want)
		}
	}
}

// markFloods is given the offsets of a partition's junk.
func (m *topicModel) markFloods(junk []int64) {
	for i := 9; i < len(junk); i++ {
		for _, card := range modelCards {
			m.marked[card] = m.marked[card] || junk[i]-junk[i-9] < 100
		}
	}
}

func drawTopic(s *stream) *topicModel {
	m := &topicModel{map[string]int64{}, map[string]int64{}, map[string]bool{}, map[string]bool{}}
	pick := func(texts ...string) string { return texts[s.random.IntN(len(texts))] }
	row := func(order string, step int, card string, at int64, amount any) string {
		return fmt.Sprintf(`{"order":%q,"step":%d,"card":%q,"time":%d,"amount":%v%s}`, order, step, card, at, amount,
			pick("", "", `,"amount_eur":7`, `,"step_no":1`, `,"cart":{"amount":3}`))
	}
	insert := func(row string) string { return `{"op":"c","after":` + row + "}" }
	renamed, newName := pick("", "", "amount", "amount", "step", "op"), pick("amt", "step_id", "x")
	for partition := range s.logs {
		const records = 150
		var junk []int64
		kinds := []string{pick("garbage", "invalid", "late", "reuse"), pick("late", "reuse")}[:1+s.random.IntN(8)/7]
		isLetter := map[int]bool{}
		for _, n := range s.random.Perm(80)[:s.between(9, 11)] {
			isLetter[len(modelCards)+n] = true
		}
		renamedAt := len(modelCards) + s.random.IntN(records)
		for number := range records {
			order, card := fmt.Sprint(partition, "-", number), modelCards[number%len(modelCards)]
			for s.chance(3) { // an update that keeps its row's ID
				s.appendRecord(partition, `{"op":"u","before":`+row("old", 1, card, s.now, 1)+`,"after":`+row("old", 1, card, s.now, 2)+"}", s.now)
				m.lacking[card+" spend"] = m.lacking[card+" spend"] || s.mapping.Ignore == nil
			}
			record := insert(row(order, 1, card, s.now, number))
			switch kind := pick(kinds...); {
			case isLetter[number] && kind == "garbage":
				record, junk = "garbage", append(junk, s.logs[partition].end)
				if !s.mapping.UnreadableIsJunk {
					m.lacking["n"], m.lacking["spend"] = true, true
				}
			case isLetter[number] && kind == "invalid":
				record, m.marked[card] = insert(row(order, 1, card, s.now, `"$1"`)), true
			case isLetter[number] && kind == "late":
				record, m.marked[card] = insert(row(order, 1, card, s.now-6*minute, 1)), true
			case isLetter[number]:
				record, m.marked[card] = insert(row(fmt.Sprint(partition, "-", number%len(modelCards)), 1, card, s.now, -1)), true
			case number == renamedAt && renamed != "":
				record = strings.Replace(record, `"`+renamed+`"`, `"`+newName+`"`, 1)
				m.counts[card]++
				m.lacking["spend"] = true
				if renamed != "amount" {
					m.sums[card] += int64(number)
					m.lacking["n"] = true
				}
			case s.chance(8):
				record = insert(row(order, 1, card, s.now, "null"))
				if s.mapping.Nullable == nil && strings.Contains(record, "null,") { // an undeclared column follows
					m.lacking[card+" spend"] = true
				}
				m.counts[card]++
			default:
				if s.chance(8) {
					record = `{"op":"u","before":` + row(order, 0, card, s.now, 1) + `,"after":` + row(order, 1, card, s.now, number) + "}"
				}
				m.counts[card]++
				m.sums[card] += int64(number)
			}
			s.appendRecord(partition, record, s.now)
		}
		m.markFloods(junk)
	}
	return m
}

// consumeInPieces has the last two consumers take random steps.
func (s *stream) consumeInPieces() {
	s.consumers = nil
	for range s.random.IntN(400) {
		if len(s.consumers) == 0 || s.chance(15) {
			s.start()
		}
		if s.chance(15) {
			s.lives = 2 + s.random.IntN(4)
		}
		i := max(len(s.consumers)-1-s.random.IntN(6)/5, 0)
		var err error
		switch c := s.consumers[i]; s.random.IntN(5) {
		case 0, 1:
			err = s.read(c, s.random.IntN(len(s.logs)), 1+s.random.IntN(40))
		default:
			_, err = c.Flush(s.t.Context(), s.random.IntN(len(s.copies)))
		}
		s.lives = 0
		if errors.Is(err, errKilled) || errors.Is(err, consume.ErrMoved) {
			s.consumers, err = slices.Delete(s.consumers, i, i+1), nil
		}
		s.must(err)
	}
	s.catchUp()
}

func (s *stream) readAgain(_ context.Context, number int, from, to int64, look func(*kgo.Record) bool) error {
	for _, record := range s.logs[number].records {
		if record.Offset >= from && record.Offset < to && !look(record) {
			break
		}
	}
	return nil
}
