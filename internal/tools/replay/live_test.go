package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// liveSchema has windows that move on many times during the test, and others that hold its late events.
const liveSchema = `
fields: {type: string, card: string, shop: string, payee: string, amount: int, price: decimal(2), rate: float,
  large: {derive: "amount > 500"}, band: {derive: "floor(price / 25)"}, tenth: {derive: "floor(10 * seconds(time - timestamp(1700000000000)))"}}
entities:
  card:
    key: card
    seen: {keep: 1h}
    objects:
      count:  {counter: {}, keep: 1h, bucket: 100ms}
      spend:  {counter: {sum: price}, where: {type: payment}, keep: 1h, bucket: 100ms}
      rates:  {counter: {sum: rate}, keep: 1h, bucket: 100ms}
      most:   {counter: {max: amount}, keep: 1s, bucket: 100ms}
      mean:   {counter: {mean: price}, keep: 1h, bucket: 100ms}
      spread: {counter: {stddev: amount}, keep: 1h, bucket: 100ms}
      shops:  {distinct: {of: shop, first_seen: true, list: 3}, keep: 1h, bucket: 100ms}
      recent: {sequence: {fields: [id, type, price], limit: 5}, keep: 1h}
  band:
    key: band
    objects:
      tenths: {distinct: {of: tenth}, where: {large: true}, keep: 1h, bucket: 100ms}
  shop:
    key: shop
    objects:
      cards: {distinct: {of: card}, keep: 1h, bucket: 100ms}
  pair:
    key: [card, shop]
    objects:
      unasked: {counter: {}, keep: 1h, bucket: 1s}
checks:
  checkout:
    count_1s:   {ask: card.count, window: 1s}
    count_2m:   {ask: card.count, window: 2m}
    earlier:    {ask: card.count, window: 1s, ago: 500ms}
    spend_5m:   {ask: card.spend, window: 5m}
    rates_5m:   {ask: card.rates, window: 5m}
    most_500ms: {ask: card.most, window: 500ms}
    mean_1s:    {ask: card.mean, window: 1s}
    spread_1m:  {ask: card.spread, window: 1m}
    shops_2s:   {ask: card.shops, window: 2s, last: 2}
    first_here: {ask: card.shops, member: shop, seen: first}
    first_seen: {ask: card, seen: first}
    last_seen:  {ask: card, seen: last, exclude_event: true}
    recent_1s:  {ask: card.recent, window: 1s}
    last_3:     {ask: card.recent, last: 3}
    payee_2s:   {ask: card.count, key: payee, window: 2s}
    cards_1s:   {ask: shop.cards, window: 1s}
    tenths_1s:  {ask: band.tenths, window: 1s}
    knows_card: {ask: shop.cards, window: 1m, member: card}
    previous:   {ask: card.recent, reduce: latest, before_event: true}
    last_4:     {ask: card.recent, last: 4}
    median:     {ask: card.recent, last: 4, reduce: quantile, of: price, q: 0.5}
    similar_1s: {ask: card.recent, window: 1s, reduce: count, if: "abs(price - event.price) <= 0.5 * event.price && id != event.id"}
    streak_1s:  {ask: card.recent, window: 1s, reduce: sum, of: price, until: "type == 'login'"}
    by_type:    {ask: card.recent, key: payee, window: 500ms, reduce: mean, of: price, by: type}
    decayed:    {ask: card.recent, reduce: sum, of: price, half_life: 1s}
    near:       {ask: shop.cards, window: 30m, over: shops_2s, reduce: max}
    z:          {expr: "(event.price - mean_1s) / spread_1m"}
    gap:        {expr: "seconds(event.time - previous.time)"}
    over:       {expr: "round(event.rate * streak_1s, 2) - coalesce(most_500ms, 0)"}
    rule:       {expr: "count_1s > 10 || over > 3 || event.payee == event.card"}
`

// sent is an event that went to the cluster.
type sent struct {
	event   api.Event
	arrival time.Time
	row     []string // what its check gave, if it had one
}

func TestNoRowDiffersFromALiveCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	cluster := devtest.Start(t, dev.Options{Schema: []byte(liveSchema), Shards: 8})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	client, err := transport.Dial(ctx, transport.Config{Addrs: cluster.Addrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	random := rand.New(rand.NewPCG(1, 2))
	var history []sent
	for n, arrival := 0, time.Now(); n < 1000; n++ {
		s := sent{event: drawEvent(random, n, history)}
		silences := client.Stats().Silences
		result, err := client.Check(ctx, api.Check{Name: "checkout", Event: &s.event})
		// A rejection is reported as unknown if the node was silent before it. The caller's part is to send the event again.
		for result.Result != nil && result.Result.Status == api.Unknown && client.Stats().Silences > silences {
			silences = client.Stats().Silences
			result, err = client.Check(ctx, api.Check{Name: "checkout", Event: &s.event})
		}
		if result.Result == nil || result.Result.Status == api.Unknown {
			t.Fatal(err)
		}
		status := result.Result.Status.String()
		if err != nil {
			status = string(result.Result.Err.Code)
		}
		asSaved := result.Answers
		// Each shard reads the clock for itself. Nothing else writes, so ask again until their windows fit one moment.
		for err == nil && (result.At.Before(arrival.Truncate(time.Millisecond)) || !isOfOneMoment(client.Schema(), &result)) {
			result, err = client.Check(ctx, api.Check{Name: "checkout", Event: &s.event, Save: api.SaveNo})
			if err != nil {
				t.Fatal(err)
			}
		}
		if err == nil {
			arrival = result.At
			for _, name := range []string{"last_seen", "previous", "gap"} { // only the check that saved the event could leave it out
				excluding := slices.Index(result.Names, name)
				result.Answers[excluding] = asSaved[excluding]
			}
		}
		s.arrival = arrival
		start := arrival
		if len(history) > 0 {
			start = history[0].arrival
		}
		if s.event.Fields[0].Value.Text() == "payment" {
			s.row = rowOf(client.Schema(), &s.event, &result, status, start)
		}
		history = append(history, s)
		time.Sleep(time.Duration(random.IntN(4)) * time.Millisecond)
	}

	start := history[0].arrival
	file, want := exportShuffled(random, history)
	o := run(t, liveSchema, Options{Check: "checkout", On: []string{"type=payment"}, Arrival: "received", Since: start, Mapping: mayLack("card")}, file)
	got := o.rows(t)
	if len(got) != len(want) {
		t.Fatalf("got %d rows, want %d", len(got), len(want))
	}
	for i := range want {
		if !slices.Equal(got[i], want[i]) {
			t.Fatalf("row %d is\n%q, and live it was\n%q", i, got[i], want[i])
		}
	}
	if statuses := slices.Sorted(maps.Keys(o.Statuses)); !slices.Equal(statuses, []string{"duplicate", "id_conflict", "saved", "too_early", "too_late"}) {
		t.Errorf("the events tried only the statuses %v", o.Statuses)
	}
}

// drawEvent keeps well away from the limits of lateness, since only a shard knows when exactly it took an event.
func drawEvent(random *rand.Rand, n int, history []sent) api.Event {
	event := api.Event{ID: fmt.Sprint("e", n), Time: time.Now(), Fields: []api.Field{
		api.String("type", []string{"payment", "payment", "login"}[random.IntN(3)]),
		api.String("shop", fmt.Sprint("s", random.IntN(4))),
		api.Int("amount", random.Int64N(1000)),
		api.Decimal("price", random.Int64N(10_000), 2),
		api.Float("rate", random.Float64()),
	}}
	for _, key := range []string{"card", "payee"} {
		if random.IntN(10) > 0 {
			event.Fields = append(event.Fields, api.String(key, fmt.Sprint("c", random.IntN(12))))
		}
	}
	switch kind := random.IntN(100); {
	case kind < 10 && n > 0:
		return history[max(0, n-1-random.IntN(20))].event
	case kind < 14 && n > 0:
		event.ID = history[n-1].event.ID
	case kind < 17:
		event.Time = event.Time.Add(-10 * time.Minute)
	case kind < 20:
		event.Time = event.Time.Add(10 * time.Minute)
	case kind < 30:
		event.Time = event.Time.Add(-time.Duration(random.Int64N(int64(3 * time.Minute))))
	case kind < 50:
		event.Time = event.Time.Add(time.Second - time.Duration(random.Int64N(int64(3*time.Second))))
	}
	return event
}

func isOfOneMoment(s *schema.Schema, result *api.CheckResult) bool {
	for i, value := range s.Check("checkout").Values {
		if answer := &result.Answers[i]; value.Window > 0 && !answer.From.IsZero() {
			bucket := time.Duration(s.Entity(value.Entity).Object(value.AskedObject()).Bucket) * time.Millisecond
			if !answer.From.Equal(result.At.Add(-time.Duration(value.Window+value.Ago) * time.Millisecond).Truncate(bucket)) {
				return false
			}
		}
	}
	return true
}

var namePattern = regexp.MustCompile(`\w+`)

func rowOf(s *schema.Schema, event *api.Event, result *api.CheckResult, status string, start time.Time) []string {
	const layout = "2006-01-02T15:04:05.000Z"
	values, incomplete := make([]string, len(s.Check("checkout").Values)), []string{}
	for i, answer := range result.Answers {
		asked, dependsFrom := s.Check("checkout").Values[i], answer.From
		switch answer.Kind {
		default:
			values[i] = answer.Scalar().String()
			if (answer.Kind == api.AnswerFloat || answer.Kind == api.AnswerDecimal) && !strings.Contains(values[i], ".") {
				values[i] += ".0"
			}
		case api.AnswerTime:
			values[i] = answer.Time.Format(layout)
			if asked.Seen == api.SeenLast {
				dependsFrom = answer.Time
			}
		case api.AnswerItems:
			var e apijson.Encoder
			e.Items(answer.Items)
			values[i] = string(e.Bytes())
			if items := slices.Collect(answer.Items.All()); asked.Last > 0 && len(items) == asked.Last || asked.Name == "previous" && len(items) == 1 {
				dependsFrom = items[len(items)-1].Time
			}
		}
		if asked.Over != nil && answer.Kind != api.AnswerNone { // its members' windows are longer than the test
			dependsFrom = result.At.Add(-30 * time.Minute)
		} else if asked.Over != nil {
			asked.Expr = asked.Over.List
		}
		if asked.Name == "median" { // it needs just the items of that value
			asked.Expr, dependsFrom = "last_4", time.Time{}
		}
		if asked.Name == "streak_1s" && answer.Kind != api.AnswerNone { // it ends at the newest login
			for item := range result.Answers[slices.Index(result.Names, "recent_1s")].Items.All() {
				if slices.ContainsFunc(item.Fields, func(f api.Field) bool { return f.Value.Text() == "login" }) {
					dependsFrom = item.Time
					break
				}
			}
		}
		readsIncomplete := slices.ContainsFunc(namePattern.FindAllString(asked.Expr, -1), func(name string) bool { return slices.Contains(incomplete, name) })
		if !answer.Complete || readsIncomplete || !dependsFrom.IsZero() && dependsFrom.UnixMilli() < start.UnixMilli() {
			incomplete = append(incomplete, result.Names[i])
		}
	}
	return slices.Concat([]string{event.ID, event.Time.UTC().Format(layout)}, values, []string{status, strings.Join(incomplete, " ")})
}

// exportShuffled writes the events in a random order, but for those that arrived in one millisecond.
func exportShuffled(random *rand.Rand, history []sent) (file string, rows [][]string) {
	salt := random.Uint64()
	place := func(s sent) uint64 { return rand.NewPCG(salt, uint64(s.arrival.UnixMilli())).Uint64() >> 2 }
	slices.SortStableFunc(history, func(a, b sent) int { return int(place(a)) - int(place(b)) })
	var out bytes.Buffer
	for _, s := range history {
		record := map[string]any{"id": s.event.ID, "time": s.event.Time.UnixMilli(), "received": s.arrival.UnixMilli()}
		for _, field := range s.event.Fields {
			record[field.Name] = field.Value.String()
		}
		_ = json.NewEncoder(&out).Encode(record)
		if s.row != nil {
			rows = append(rows, s.row)
		}
	}
	return out.String(), rows
}
