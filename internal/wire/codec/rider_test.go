package codec_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const busyMerchant = `
fields: {merchant: string, amount: int, url: string}
entities:
  merchant:
    key: merchant
    objects:
      amounts: {sequence: {fields: [amount], limit: 10000}, keep: 1d}
      pages: {sequence: {fields: [url], limit: 10000}, keep: 1d}
      by_amount: {counter: {by: amount, max_members: 10000}, keep: 1d, bucket: 1h}
checks:
  pay:
    total: {ask: merchant.amounts, last: 1000, reduce: sum, of: amount}
    recent: {ask: merchant.pages, last: 100}
`

func TestNoRiderMakesItsQueryLarge(t *testing.T) {
	const rows, small = 8000, 64 << 10
	shadows := []struct {
		value          string
		rides, isSpare bool
	}{
		{"ask: merchant.amounts, last: 1000, reduce: max, of: amount, exclude_event: true", true, false},
		{"ask: merchant.amounts, reduce: quantile, q: 0.5, of: amount", false, true},
		{"ask: merchant.amounts, reduce: any, if: 'amount < 0'", false, true},
		{"ask: merchant.by_amount, window: 1d", false, true},
		{"ask: merchant.pages, last: 100, exclude_event: true", false, true},
		{"ask: merchant.pages", false, false},
	}
	text := busyMerchant
	for i, shadow := range shadows {
		text += fmt.Sprintf("  with%d:\n    s: {%s, shadow: true}%s", i, shadow.value, busyMerchant[strings.Index(busyMerchant, "\n    total"):])
	}
	s, err := schema.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	c := newOneShard(t, s)
	for i := range rows {
		c.save(&api.Event{ID: fmt.Sprint(i), Time: noon, Fields: []api.Field{api.String("merchant", "m"), api.Int("amount", int64(i)), api.String("url", fmt.Sprintf("%0600d", i))}})
	}
	check := api.Check{Event: &api.Event{Time: noon.Add(time.Second), Fields: []api.Field{api.String("merchant", "m")}}, Save: api.SaveNo}
	askSmall := func(name string, isBusy bool) (*codec.NamedCheck, *codec.Plan, []api.Answer) {
		named, _ := c.codec.Check(name)
		plan, answers := new(codec.Plan), make([]api.Answer, len(named.Names))
		_ = named.Plan(plan, check.Event, noon, answers) // the event is valid
		named.PlanRiders(plan, false, true, answers)
		plan.Join()
		query := codec.ParseQuery(plan.Queries[0].Data)
		query.NodeIsBusy = isBusy
		body, _, err := c.shard.ReadWithin(nil, query, nil, nil, noon.UnixMilli(), small)
		if err != nil || len(plan.Queries) > 1 || plan.Queries[0].Decode(body, answers) != nil {
			t.Fatalf("%s takes %d queries, and gives %v", name, len(plan.Queries), err)
		}
		return named, plan, answers
	}
	_, _, want := askSmall("pay", false)
	for i, shadow := range shadows {
		for _, isBusy := range []bool{false, true} {
			named, plan, got := askSmall(fmt.Sprint("with", i), isBusy)
			if got[1].Value != want[0].Value || got[2].Items.Len() != want[1].Items.Len() || (got[0].Err == nil) != (shadow.rides && !isBusy) {
				t.Errorf("{%s} gives %+v", shadow.value, got)
			}
			named.PlanShadows(plan, &check, false, got)
			for _, spare := range plan.MemberQueries() {
				if _, _, err := c.shard.Read(nil, spare.Data, noon.UnixMilli()); errors.Is(err, engine.ErrInvalid) == (shadow.isSpare || shadow.rides) {
					t.Errorf("the spare read of {%s} gives %v", shadow.value, err)
				}
			}
		}
	}
}
