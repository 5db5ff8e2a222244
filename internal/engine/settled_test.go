package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestAGapBeforeTheRowsThatAnAnswerNeedsFlagsNothing(t *testing.T) {
	const without = `
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      n: {counter: {}, keep: 1h, bucket: 1m}
`
	r := newestRig(t, without)
	r.must(r.live(event("missed", r.now+30*second, api.String("card", "c"), api.Int("amount", 9))))
	r.evolve(without + `      rows: {sequence: {fields: [amount], limit: 9}, keep: 30d}
checks:
  pay:
    latest: {ask: card.rows, reduce: latest}
    last:   {ask: card.rows, last: 1}
    two:    {ask: card.rows, last: 2, reduce: sum, of: amount}
    since:  {ask: card.rows, reduce: count, until: "amount == 1"}
    all:    {ask: card.rows, reduce: count}
`)
	payment := func(amount int64) api.Event {
		return event(fmt.Sprint(amount), r.now, api.String("card", "c"), api.Int("amount", amount))
	}
	want := func(e api.Event, waiting *waitingEvents, flag string, others ...string) {
		t.Helper()
		got := r.check("pay", e, waiting)
		if row := fmt.Sprintf("amount=%s]%s", e.ID, flag); fmt.Sprint(got[2:]) != fmt.Sprint(others) || !strings.HasSuffix(got[0], row) || got[0] != got[1] {
			t.Errorf("got %q, want twice %q and then %q", got, row, others)
		}
	}
	early := payment(1) // the missed event is stamped after this one
	r.must(r.live(early))
	want(early, nil, "+", "1+", "0+", "1+")

	r.pass(2 * minute)
	next := payment(2)
	want(next, r.wait(next), "", "3+", "1+", "2+")
	r.must(r.live(next))
	r.pass(minute)
	third := payment(3)
	r.must(r.live(third))
	want(third, nil, "", "5", "2+", "3+")
}
