package codec

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestADelayMovesWindowsBackAsFarAsTheirKeepAllows(t *testing.T) {
	s, err := schema.Parse([]byte(`
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
      brief: {counter: {}, keep: 70s, bucket: 1s}
      amounts: {distinct: {of: amount}, keep: 1h, bucket: 1s}
      rows: {sequence: {fields: [amount], limit: 9}, keep: 1h}
checks:
  pay:
    minute: {ask: card.tries, window: 1m}
    earlier: {ask: card.tries, window: 1m, ago: 2m}
    hour: {ask: card.tries, window: 1h}
    cut: {ask: card.brief, window: 1m}
    known: {ask: card.amounts, window: 1m, member: amount}
    rows: {ask: card.rows}
    highest: {ask: card.rows, window: 1m, ago: 1m, reduce: max, of: amount}`))
	if err != nil {
		t.Fatal(err)
	}
	check, _ := New(s, [16]byte{}, 1).Check("pay")
	var plan Plan
	plan.SetDelay(30 * time.Second)
	event := &api.Event{Fields: []api.Field{api.String("card", "c"), api.Int("amount", 1)}}
	if err := check.Plan(&plan, event, time.Now(), make([]api.Answer, len(check.Names))); err != nil {
		t.Fatal(err)
	}
	r := NewReader(plan.Queries[0].Data)
	r.QueryHeader()
	r.Pinned()
	var seconds [][2]int64
	for i, name := range check.Names {
		var ask Ask
		r.Ask(&ask)
		seconds = append(seconds, [2]int64{ask.Span / 1000, ask.End / 1000})
		if got := check.LacksStartOfWindow(&plan, i); got != (name == "cut") {
			t.Errorf("%s lacks its start: %t", name, got)
		}
	}
	if want := [][2]int64{{90, 0}, {210, 150}, {3600, 0}, {70, 0}, {90, 0}, {3600, 0}, {150, 90}}; !r.Done() || !slices.Equal(seconds, want) {
		t.Errorf("the windows are %v, and not %v", seconds, want)
	}
}
