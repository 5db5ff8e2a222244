package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const ordersSchema = `
fields:
  card_id: string
  device_id: string
  price: int
  quantity: int
  total: {derive: "price * quantity"}
  size: {derive: "timestamp(1500000000000 + quantity) < time ? 'large' : 'small'"}
entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 24h, bucket: 1m}
      devices: {distinct: {of: device_id, list: 5}, keep: 24h, bucket: 1m}
      spend: {counter: {sum: total}, keep: 24h, bucket: 1m}
      over_1000: {counter: {}, where: {total: {gt: 1000}}, keep: 24h, bucket: 1m}
      large: {counter: {}, where: {size: large}, keep: 24h, bucket: 1m}
      not_large: {counter: {}, where: {size: {not: large}}, keep: 24h, bucket: 1m}
      cheap_and_large: {counter: {}, where: {price: 1, size: large}, keep: 24h, bucket: 1m}
      recent: {sequence: {fields: [price, device_id], limit: 50}, keep: 24h}
      totals: {sequence: {fields: [price, total], limit: 50}, keep: 24h}
`

func order(id, card, device string, quantity int64) api.Event {
	return api.Event{ID: id, Time: time.UnixMilli(noon - 2*minute), Fields: []api.Field{
		api.String("card_id", card), api.String("device_id", device), api.Int("price", 5000), api.Int("quantity", quantity),
	}}
}

// ofCheck returns the command of a check's event, or that of a repair's step if the header has a mode.
func (r *rig) ofCheck(event api.Event, header codec.ChunkHeader) []byte {
	updates, _, _, err := r.codec.NewEncoder().AppendCheckEvent(nil, nil, &event)
	if err != nil {
		r.t.Fatal(err)
	}
	var b codec.Builder
	if b.ResetLive(r.codec); header.Mode != 0 {
		b.ResetImport(r.codec, header)
	}
	b.Add(updates[0].Data)
	return b.AppendTo(nil)
}

func newOrdersRig(t *testing.T, rules codec.Rules) *rig {
	r := newRig(t, ordersSchema)
	r.must(codec.SetRules(rules))
	return r
}

func TestLongStringsCountInSetsAndSequences(t *testing.T) {
	r := newOrdersRig(t, codec.NewestRules)
	padding := strings.Repeat("é", 1000)
	for n := range 6 {
		r.must(r.ofCheck(order(fmt.Sprint(n), "c1", fmt.Sprint(padding, n%3, padding), 1), codec.ChunkHeader{}))
	}
	r.want(question("card", "c1", "devices", hour), "3")
	if recent := r.ask(question("card", "c1", "recent", hour)); recent.Items.Len() != 6 || !recent.Complete {
		t.Errorf("the sequence has %d items, complete: %t", recent.Items.Len(), recent.Complete)
	}
}

func TestAValueThatCannotBeComputedFlagsOnlyTheObjectsThatNeedIt(t *testing.T) {
	r := newOrdersRig(t, codec.NewestRules)
	want := func(values map[string]string) {
		t.Helper()
		for object, value := range values {
			r.want(question("card", "c1", object, hour), value)
		}
	}
	repairWith := func(event api.Event) {
		step := codec.RepairStep{Version: r.codec.Schema().Version, Run: r.index + 1, Period: codec.Period{From: noon - 5*minute, To: noon}, Revision: r.shard.store.revision}
		r.must(step.Command())
		r.must(r.ofCheck(event, codec.ChunkHeader{Mode: codec.Repairing, Job: step.Run, Number: 1}))
		step.Action, step.Number = codec.RepairEnd, 2
		r.must(step.Command())
	}
	overflowing := order("e1", "c1", "d1", 1<<62)
	r.must(r.ofCheck(overflowing, codec.ChunkHeader{}))
	r.restart()
	want(map[string]string{"attempts": "1", "devices": "1", "cheap_and_large": "0", "spend": "0+", "over_1000": "0+", "large": "0+", "not_large": "0+"})
	r.want(question("card", "c1", "spend", minute), "0")
	r.want(question("card", "c2", "spend", hour), "0")
	if totals := r.ask(question("card", "c1", "totals", hour)); totals.Items.Len() != 1 || totals.Complete {
		t.Errorf("the sequence has %d items, complete: %t", totals.Items.Len(), totals.Complete)
	}

	r.pass(10 * minute)
	repairWith(overflowing)
	want(map[string]string{"spend": "0+"})
	repairWith(order("e1", "c1", "d1", 2))
	want(map[string]string{"spend": "10000", "large": "1", "not_large": "0"})
}

func TestRules5RejectAnUpdateThatNamesOmittedObjects(t *testing.T) {
	r, event := newOrdersRig(t, codec.RulesV5), order("e1", "c1", "d1", 1<<62)
	if outcome := r.apply(r.ofCheck(event, codec.ChunkHeader{}))[0]; outcome != codec.Invalid {
		t.Errorf("the update got %v, and the fifth release calls it invalid", outcome)
	}
}

func TestASequencesLastItemsAreCompleteOnceAllAreNewerThanItsMissingValue(t *testing.T) {
	r := newOrdersRig(t, codec.NewestRules)
	r.must(r.ofCheck(order("overflows", "c1", "d", 1<<62), codec.ChunkHeader{}))
	for n := range 3 {
		later := order(fmt.Sprint(n), "c1", "d", 1)
		later.Time = later.Time.Add(time.Duration(n) * time.Millisecond)
		r.must(r.live(later))
	}
	for last, isComplete := range []bool{0: false, 1: true, 2: true, 3: false, 4: false} {
		totals := question("card", "c1", "totals", hour)
		if totals.Last = last; r.ask(totals).Complete != isComplete {
			t.Errorf("with last: %d, the answer is %+v", last, r.ask(totals))
		}
	}
}
