package codec

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestAnAlertsWindowsStartBeforeItsEventAsFarAsTheirKeepAllows(t *testing.T) {
	s, err := schema.Parse([]byte(`
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
      brief: {counter: {}, keep: 70s, bucket: 1s}
      amounts: {distinct: {of: amount}, keep: 1h, bucket: 1s}
      blocked: {table: {fields: [amount]}}
      rows: {sequence: {fields: [amount], limit: 9}, keep: 1h}
checks:
  pay:
    minute: {ask: card.tries, window: 1m}
    earlier: {ask: card.tries, window: 1m, ago: 2m}
    hour: {ask: card.tries, window: 1h}
    cut: {ask: card.brief, window: 1m}
    known: {ask: card.amounts, window: 1m, member: amount}
    rows: {ask: card.rows}
    blocked: {ask: card.blocked}
    highest: {ask: card.rows, window: 1m, ago: 1m, reduce: max, of: amount}`))
	if err != nil {
		t.Fatal(err)
	}
	check, _ := New(s, [16]byte{}, 1).Check("pay")
	var plan Plan
	plan.SetDelay(30*time.Second, NewestRules)
	event := &api.Event{Time: time.UnixMilli(1_800_000_000_000), Fields: []api.Field{api.String("card", "c"), api.Int("amount", 1)}}
	answers := make([]api.Answer, len(check.Names))
	if err := check.Plan(&plan, event, time.Now(), answers); err != nil {
		t.Fatal(err)
	}
	r := NewReader(plan.Queries[0].Data)
	r.QueryHeader()
	r.Pinned()
	now := event.Time.UnixMilli() + 35_000 // the question takes 5 seconds to reach its shard
	for i, want := range []struct {
		start, end     int64 // in seconds before the event
		isCut, hasRoom bool
	}{{60, 0, false, true}, {180, 120, false, true}, {3565, 0, true, false}, {35, 0, true, true}, {60, 0, false, true}, {3565, 0, true, false}, {0, 0, false, true}, {120, 60, false, true}} {
		var ask Ask
		r.Ask(&ask)
		answers[i].From = time.UnixMilli(ask.Start(now))
		got := want
		if check.Names[i] != "blocked" {
			got.start = (event.Time.UnixMilli() - ask.Start(now)) / 1000
		}
		if got.end = 0; ask.End != 0 {
			got.end = (event.Time.UnixMilli() - ask.Until(now)) / 1000
		}
		if got.isCut, got.hasRoom = check.LacksStartOfWindow(&plan, answers, i, event.Time), check.HasRoomForLateness(i); got != want {
			t.Errorf("%s has %+v, and not %+v", check.Names[i], got, want)
		}
	}
}
