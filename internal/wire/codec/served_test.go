package codec_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// noon is when the derived fields turn from null to a value, or back.
var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// drawnValues has what an event may carry in each sent field. Each type has two fields, whose names end in 1 and 2.
var drawnValues = map[string][]string{
	"string":  {"a", "b", "0"},
	"int":     {"0", "7", "-3"},
	"decimal": {"0", "1.5", "-2.25"},
	"float":   {"0", "0.5", "1e300"},
	"bool":    {"true", "false"},
	"time":    {"2027-01-05T11:00:00Z", "1799146800001"},
	"list":    {`["a", "b"]`, `[0]`},
}

// schemaDrawer builds a schema from whichever of its random lines the parser accepts.
type schemaDrawer struct {
	*rand.Rand
	text                   string
	fields, asks, ofValues []string
}

func (d *schemaDrawer) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

// fill replaces each FIELD, ASK and VALUE by a name of that kind.
func (d *schemaDrawer) fill(text string) string {
	for _, kind := range []struct {
		word  string
		names []string
	}{{"FIELD", d.fields}, {"ASK", d.asks}, {"VALUE", d.ofValues}} {
		for strings.Contains(text, kind.word) {
			text = strings.Replace(text, kind.word, d.pick(kind.names...), 1)
		}
	}
	return text
}

func (d *schemaDrawer) add(lines string) bool {
	_, err := schema.Parse([]byte(d.text + lines + "\n"))
	if err == nil {
		d.text += lines + "\n"
	}
	return err == nil
}

func drawSchema(random *rand.Rand) string {
	d := schemaDrawer{Rand: random, text: "fields:\n"}
	for _, kind := range []string{"string", "int", "decimal", "float", "bool", "time", "list"} {
		d.text += fmt.Sprintf("  %[1]s1: %[1]s\n  %[1]s2: %[1]s\n", kind)
		d.fields = append(d.fields, kind+"1", kind+"2")
	}
	for _, kind := range []string{"string", "int", "time"} {
		d.text += fmt.Sprintf("  late_%[1]s: {derive: \"hour(time) >= 12 ? %[1]s2 : null\"}\n  early_%[1]s: {derive: \"hour(time) < 12 ? %[1]s2 : null\"}\n", kind)
		d.fields = append(d.fields, "late_"+kind, "early_"+kind)
	}
	d.text += "entities:\n"
	var keys, keyFields []string
	for len(keys) < 3 {
		part := func() string { return d.pick("string1", "int1", "decimal1", "float1", "bool1", "time1") }
		key := slices.Compact([]string{part(), part()}[:1+d.IntN(2)*d.IntN(2)])
		keys, keyFields = append(keys, strings.Join(key, ", ")), append(keyFields, key...)
	}
	keyFields = slices.Compact(slices.Sorted(slices.Values(keyFields)))
	for n, key := range keys {
		name := fmt.Sprint("e", n)
		d.text += fmt.Sprintf(`  %s:
    key: [%s]
    seen: {keep: 1d}
    objects:
      n: {counter: {}, keep: 1d, bucket: 1h}
      set: {distinct: {of: string1}, keep: 1d, bucket: 1h}
      keys: {sequence: {fields: [%s], limit: 5}, keep: 1d}
`, name, key, strings.Join(keyFields, ", "))
		d.asks = append(d.asks, name, name+".n", name+".set", name+".set", name+".keys")
		for i := range 8 {
			object := d.fill(d.pick("counter: {"+d.pick("sum", "min", "max", "mean", "stddev", "by", "at")+": FIELD}, bucket: 1h", "counter: {sum: FIELD, by: FIELD}, bucket: 1h",
				"distinct: {of: FIELD, first_seen: true}, bucket: 1h", "distinct: {of: "+d.pick(keys...)+", list: 3}, bucket: 1h",
				"sequence: {fields: [FIELD, "+d.pick(keys...)+"], limit: 5}", "table: {fields: [FIELD]}"))
			if d.add(fmt.Sprintf("      o%d: {%s, keep: 1d}", i, object)) {
				d.asks = append(d.asks, fmt.Sprint(name, ".o", i))
			}
		}
	}
	d.text, d.ofValues = d.text+"checks:\n  c:\n    v: {ask: e0.keys}\n", []string{"v"}
	for i := range 150 {
		value := "ask: ASK" + d.pick("", "", "", ", key: FIELD") + d.pick("", ", window: 1d", ", window: 1d", ", since: day") + d.pick("", "", "", ", exclude_event: true") +
			d.pick("", "", ", last: 2", ", member: FIELD", ", member: "+d.pick("late_string", "early_string"), ", seen: first", ", member: FIELD, seen: last") +
			d.pick("", "", ", over: VALUE, reduce: count", ", over: v, reduce: count", ", over: VALUE, reduce: any", ", reduce: latest", ", reduce: distinct, of: FIELD", ", reduce: count, by: FIELD")
		if d.IntN(10) == 0 {
			value = `expr: "` + d.pick("VALUE", "VALUE.FIELD", "event.FIELD", "coalesce(VALUE, event.FIELD)") + `"`
		}
		if name := fmt.Sprint("v", i); d.add("    " + name + ": {" + d.fill(value) + d.pick("", "", ", shadow: true") + "}") {
			d.ofValues = append(d.ofValues, name)
		}
	}
	return d.text
}

func drawEvent(random *rand.Rand, s *schema.Schema) (event api.Event) {
	for _, field := range s.Fields {
		if choices := drawnValues[strings.TrimRight(field.Name, "12")]; random.IntN(8) > 0 {
			event.Fields = append(event.Fields, api.String(field.Name, choices[random.IntN(len(choices))]))
		}
	}
	return event
}

// oneShard is a cluster in the test's own goroutine, whose clock stands just after noon.
type oneShard struct {
	t     *testing.T
	codec *codec.Codec
	shard *engine.Shard
	index uint64
}

func newOneShard(t *testing.T, s *schema.Schema) *oneShard {
	c := &oneShard{t: t, codec: codec.New(s, [16]byte{}, 1), shard: engine.NewShard(engine.NewPool(), [16]byte{}, 0, 1)}
	t.Cleanup(c.shard.Close)
	c.apply(codec.SetRules(codec.NewestRules))
	c.apply(codec.SetSchema(s))
	return c
}

func (c *oneShard) apply(command []byte) {
	c.index++
	jobs := []engine.Job{{Shard: c.shard, Index: c.index, Stamp: noon.UnixMilli(), Data: codec.AppendCommand(nil, command)}}
	if new(engine.Applier).Apply(jobs); slices.ContainsFunc(jobs[0].Outcomes, func(o codec.Outcome) bool { return !o.OK() }) {
		c.t.Fatalf("the shard says %v", jobs[0].Outcomes)
	}
}

func (c *oneShard) save(event *api.Event) {
	var batch codec.Builder
	batch.ResetLive(c.codec)
	updates, _, _, _ := c.codec.NewEncoder().Append(nil, nil, event)
	for _, u := range updates {
		batch.Add(u.Data)
	}
	if len(updates) > 0 { // else it has no key
		c.apply(batch.AppendTo(nil))
	}
}

func (c *oneShard) answer(queries []codec.Query, answers []api.Answer) {
	for i := range queries {
		body, _, err := c.shard.Read(nil, queries[i].Data, noon.UnixMilli())
		if err != nil {
			c.t.Fatal(err)
		}
		if err := queries[i].Decode(body, answers); err != nil {
			c.t.Fatal(err)
		}
	}
}

// answerRounds follows Plan, and asks as a client does.
func (c *oneShard) answerRounds(named *codec.NamedCheck, plan *codec.Plan, check *api.Check, now time.Time, answers []api.Answer) []api.Answer {
	named.PlanRiders(plan, false, true, answers)
	plan.Join()
	c.answer(plan.Queries, answers)
	answers = named.PlanMembers(plan, check, now, answers, false)
	c.answer(plan.MemberQueries(), answers)
	named.PlanShadows(plan, check, false, answers)
	c.answer(plan.MemberQueries(), answers)
	answers = named.PlanMembers(plan, check, now, answers, true)
	c.answer(plan.MemberQueries(), answers)
	return answers
}

// ask answers a value as an ordinary question. It reports false if the event or the item lacks the key or the member.
func (c *oneShard) ask(value *schema.CheckValue, row schema.Row, keyPart func(schema.FieldID) api.Value) (_ api.Answer, isAsked bool) {
	s := c.codec.Schema()
	question := s.Template(value)
	if value.Since != "" {
		question.Since = noon.Truncate(24 * time.Hour)
	}
	if value.Member != "" {
		if question.Member = row[s.AnyField(value.Member).ID]; question.Member.IsAbsent() {
			return api.Answer{}, false
		}
	}
	for _, field := range s.KeyFields(value) {
		if keyPart(field).IsAbsent() {
			return api.Answer{}, false
		}
		question.KeyParts = append(question.KeyParts, codec.KeyPartText(keyPart(field)))
	}
	var plan codec.Plan
	if c.codec.Plan(&plan, []api.Question{question}); len(plan.Refused) > 0 {
		c.t.Fatalf("%s as a question: %v", value, plan.Refused[0].Err)
	}
	answers := make([]api.Answer, 1)
	c.answer(plan.Queries, answers)
	return answers[0], true
}

// The caller's clock is just before noon, so an event without a time has other derived fields once a shard has answered.
func TestEveryCheckThatParsesIsServedLikeItsQuestions(t *testing.T) {
	compared, members := 0, 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 8))
		text := drawSchema(random)
		s, err := schema.Parse([]byte(text))
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		if err := codec.RefuseUnservable(s); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		c := newOneShard(t, s)
		named, _ := c.codec.Check("c")
		for i := range 20 {
			event, callersClock := drawEvent(random, s), noon.Add(-time.Millisecond)
			event.ID, event.Time = fmt.Sprint(i), noon.Add(time.Duration(random.IntN(3)-1)*time.Second)
			if c.save(&event); random.IntN(2) == 0 {
				event.Time = time.Time{}
			}
			check, plan, answers := api.Check{Name: "c", Event: &event, Save: api.SaveNo}, new(codec.Plan), make([]api.Answer, len(named.Names))
			if err := named.Plan(plan, &event, callersClock, answers); err != nil {
				t.Fatal(err)
			}
			answers = c.answerRounds(named, plan, &check, callersClock, answers)
			named.Compute(plan, &event, noon, answers)

			row, at := make(schema.Row, s.RowLen()), event.Time
			if at.IsZero() {
				at = callersClock
			}
			_, _ = s.BindCheckFields(row, &event, at) // Plan has accepted it
			for n := range named.Values {
				value, got, want := &named.Values[n], &answers[n], api.Answer{Kind: api.AnswerNone}
				switch {
				case got.Err != nil && got.Err.Code != api.CodeOverflow:
					t.Fatalf("seed %d: %s gives %v", seed, value, got.Err)
				case !value.Asks() || value.Reduce != nil || got.Err != nil || value.Over != nil && value.Over.Reduce.Function != "count":
					continue
				case value.Over != nil:
					keys := map[string]bool{}
					for item := range answers[slices.Index(named.Names, value.Over.List)].Items.Scan {
						key := ""
						if _, isAsked := c.ask(value, row, func(id schema.FieldID) api.Value {
							part := item.Get(s.FieldByID(id).Name)
							key += "/" + part.String()
							return part
						}); isAsked {
							keys[key] = true
						}
					}
					if members += len(keys); len(keys) == 0 {
						continue
					}
					want = api.Answer{Kind: api.AnswerInt, Value: int64(len(keys))}
				default:
					if asked, isAsked := c.ask(value, row, func(id schema.FieldID) api.Value { return row[id] }); isAsked {
						want = asked
					}
				}
				if compared++; got.Kind != want.Kind || got.Scalar() != want.Scalar() || got.Items.Len() != want.Items.Len() {
					t.Fatalf("seed %d: %s gives %+v, and its question %+v\n%s", seed, value, got, want, text)
				}
			}
		}
	}
	if compared < 3000 || members < 100 {
		t.Errorf("it compared only %d values, with %d members", compared, members)
	}
}
