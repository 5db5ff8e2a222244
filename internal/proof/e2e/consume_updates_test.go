package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/latelydb/lately/internal/tools/dev"
)

// rowChange is a change record for each of a table's rows.
type rowChange struct {
	op, outcome, note string
	amount            int
	hasBefore         bool
}

// interlude is what the consumer does between the inserts and the changes.
type interlude int

const (
	goesOn interlude = iota
	catchesUp
	restarts
)

const changedRows = 20

// completeAfter inserts rows and changes them all. It checks that each outcome counts once, and reports whether the count and the sum are complete.
func completeAfter(t *testing.T, second rowChange, between interlude, more ...string) (s *streamed, count, sum bool) {
	const schema = "fields: {card_id: string, outcome: string, note: string, amount: int}\n" +
		"entities: {card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}, spend: {counter: {sum: amount}, keep: 1h, bucket: 1s}}}}\n"
	s = streamTo(start(t, dev.Options{Nodes: 1, Schema: []byte(schema)}))
	args := []string{"--dead-letter", "rejected", "--flatten", "after", "--rename", "source.ts_ms=time", "--changes", "insert,update", "--id-from", "after.id,after.outcome"}
	args = append(args, more...)
	send := func(c rowChange) {
		for row := range changedRows {
			before := "null"
			if c.hasBefore {
				before = fmt.Sprintf(`{"id":%d,"card_id":"c1","outcome":"ok","note":"new","amount":1}`, row)
			}
			s.sendValues(fmt.Sprintf(`{"op":%q,"before":%s,"source":{"ts_ms":NOW},"after":{"id":%d,"card_id":"c1","outcome":%q,"note":%q,"amount":%d}}`, c.op, before, row, c.outcome, c.note, c.amount))
		}
	}
	catchUp := func() {
		produced := time.Now()
		eventually(t, "the stream to catch up", streamTimeout, func() bool {
			asked := time.Now()
			lag := ask(t, s.client, attemptsOfC1()).Served.StreamLag
			return lag > 0 && asked.Add(-lag).After(produced)
		})
	}
	consumer := s.consume(args...)
	send(rowChange{"c", "ok", "new", 1, false})
	if between != goesOn {
		catchUp()
	}
	if between == restarts {
		s.interrupt(consumer)
		s.consume(args...)
	}
	send(second)
	catchUp()
	spend := attemptsOfC1()
	spend.Object = "spend"
	got := ask(t, s.client, attemptsOfC1())
	want := int64(changedRows)
	if second.outcome != "ok" {
		want *= 2
	}
	if got.Value != want {
		t.Fatalf("%d of %d outcomes count", got.Value, want)
	}
	return s, got.Complete, ask(t, s.client, spend).Complete
}

func TestABulkUpdateThatKeepsItsIDsIsFlaggedOnlyIfItMayChangeAUsedValue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rowChange
		between    interlude
		count, sum bool
	}{
		"an unused column":                 {rowChange{"u", "ok", "reviewed", 1, true}, catchesUp, true, true},
		"an unused column at once":         {rowChange{"u", "ok", "reviewed", 1, true}, goesOn, true, true},
		"an unused column after a restart": {rowChange{"u", "ok", "reviewed", 1, true}, restarts, true, true},
		"a used column after a restart":    {rowChange{"u", "ok", "reviewed", 2, true}, restarts, true, false},
		"a used column":                    {rowChange{"u", "ok", "reviewed", 2, true}, catchesUp, true, false},
		"without the row before":           {rowChange{"u", "ok", "reviewed", 1, false}, restarts, false, false},
		"inserts that reuse an ID":         {rowChange{"c", "ok", "another", 1, false}, catchesUp, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			if _, count, sum := completeAfter(t, c.rowChange, c.between); count != c.count || sum != c.sum {
				t.Errorf("complete is %v for the count, and %v for the sum", count, sum)
			}
		})
	}
}

// With --absent __before, the operator says that every update changes the ID. One that keeps it then reuses an ID.
func TestABulkUpdateThatNeedsNoRowBeforeIsFlaggedOnlyIfItKeepsItsIDs(t *testing.T) {
	t.Parallel()
	for outcome, wantLetters := range map[string]int64{"declined": 0, "ok": changedRows} {
		t.Run(outcome, func(t *testing.T) {
			s, count, sum := completeAfter(t, rowChange{"u", outcome, "reviewed", 1, false}, restarts, "--absent", "__before")
			if want := wantLetters == 0; count != want || sum != want {
				t.Errorf("complete is %v for the count, and %v for the sum", count, sum)
			}
			ends, err := kadm.NewClient(s.brokers.Client()).ListEndOffsets(t.Context(), "rejected")
			must(t, err)
			must(t, ends.Error())
			var letters int64
			ends.Each(func(end kadm.ListedOffset) { letters += end.Offset })
			if letters != wantLetters {
				t.Errorf("there are %d dead letters, want %d", letters, wantLetters)
			}
		})
	}
}
