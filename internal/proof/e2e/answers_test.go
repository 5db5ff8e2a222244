package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestAskRefusesAnEmptyMember(t *testing.T) {
	out, err := startSingle(t).command("ask", "card", "c1", "devices", "--window", "1h", "--member", "").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "it is empty") {
		t.Errorf("got %v: %s", err, out)
	}
}

func TestAskSaysWhenAnObjectsNameStandsForTheKey(t *testing.T) {
	c := startSingle(t)
	for args, wantsNote := range map[string]bool{"card attempts": true, "card c1": false, "card c1 attempts": false} {
		out, err := c.command(strings.Fields("ask " + args)...).CombinedOutput()
		if err != nil || strings.Contains(string(out), `"attempts" is read as the key`) != wantsNote {
			t.Errorf("lately ask %s gives %v: %s", args, err, out)
		}
	}
}

func TestACheckThatAsksNoShardHearsOfItsNewDefinition(t *testing.T) {
	c := startSingle(t)
	c.editSchema("entities:", "checks: {pay: {n: {ask: card.attempts, key: device_id, window: 1h}}}\nentities:")
	reader, event := dial(t, c.Addrs()), payment("e1", "c1", 1, time.Now())
	c.record(event)
	c.editSchema("entities:", "checks: {pay: {n: {ask: card.attempts, window: 1h}}}\nentities:")
	got, err := reader.Check(t.Context(), lately.Check{Name: "pay", Event: &event, Save: lately.SaveNo})
	must(t, err)
	if got.Answers[0].Value != 1 {
		t.Errorf("version %d gave %+v", got.SchemaVersion, got.Answers[0])
	}
}

func TestAnUnsavedEventIsExcludedByItsIDAlone(t *testing.T) {
	c, question := startSingle(t), attemptsOfC1()
	c.record(payment("e1", "c1", 1, time.Now()))
	question.ExcludeEvent = true
	for id, complete := range map[string]bool{"e1": false, "e2": true, "": true} {
		got, err := c.client.Check(t.Context(), lately.Check{Event: &lately.Event{ID: id}, Save: lately.SaveNo, Questions: []lately.Question{question}})
		must(t, err)
		if answer := got.Answers[0]; answer.Complete != complete || answer.Value != 1 {
			t.Errorf("with the ID %q: %+v", id, answer)
		}
	}
	c.want("c1", "attempts", 1, true)
}

func TestAReaderHearsOfALongerKeep(t *testing.T) {
	c := startSingle(t)
	c.editSchema("keep: 1m}", "keep: 1h}")
	_, err := dial(t, c.Addrs()).Record(t.Context(), payment("e1", "c1", 1, time.Now().Add(-2*time.Minute)))
	must(t, err)
	if got := ask(t, c.client, lately.Question{Entity: "card", Key: "c1", Object: "recent"}); got.Complete && got.Items.Len() != 1 {
		t.Errorf("%d of 1 item, complete", got.Items.Len())
	}
}

func TestAnEmptyMemberIsNotTheWholeSet(t *testing.T) {
	c, event := startSingle(t), payment("e1", "c1", 1, time.Now())
	event.Fields = append(event.Fields, lately.String("device_id", "d1"))
	c.record(event)
	question := lately.Question{Entity: "card", Key: "c1", Object: "devices", Window: time.Hour, Member: lately.StringValue("")}
	if got, err := c.client.Check(t.Context(), lately.Check{Questions: []lately.Question{question}}); err == nil && got.Answers[0].Value != 0 {
		t.Error("the card has been seen with the empty device")
	}
}

func TestACheckThatDoesNotSaveExcludesItsEvent(t *testing.T) {
	c, event, question := startSingle(t), payment("e1", "c1", 1, time.Now()), attemptsOfC1()
	c.record(event)
	question.ExcludeEvent = true
	got, err := c.client.Check(t.Context(), lately.Check{Event: &event, Save: lately.SaveNo, Questions: []lately.Question{question}})
	must(t, err)
	if answer := got.Answers[0]; answer.Complete && answer.Value != 0 {
		t.Errorf("a first payment has %d earlier attempt, complete", answer.Value)
	}
}

func TestAnUntilPastKeepIsRefusedWhole(t *testing.T) {
	c, event, counter := startSingle(t), payment("e1", "c1", 1, time.Now()), attemptsOfC1()
	yesterday := time.Now().Add(-24 * time.Hour)
	sequence := lately.Question{Entity: "card", Key: "c1", Object: "recent", Last: 5, Until: yesterday}
	if got, err := c.client.Check(t.Context(), lately.Check{Questions: []lately.Question{sequence}}); err == nil && got.Answers[0].Complete {
		t.Error("a sequence that keeps a minute is complete for yesterday")
	}
	counter.Until = yesterday
	if _, err := c.client.Check(t.Context(), lately.Check{Event: &event, Questions: []lately.Question{counter}}); err == nil {
		t.Fatal("a counter that keeps an hour answered for yesterday")
	}
	if ask(t, c.client, attemptsOfC1()).Value != 0 {
		t.Error("an invalid check saved its event")
	}
}

func TestTheCommandLineSaysWhereAnEventWasNotSaved(t *testing.T) {
	c := startSingle(t)
	c.editSchema("entities:", "checks: {pay: {n: {ask: card.attempts, window: 1h}}}\nentities:")
	out, err := c.command("check", "pay", "--save", "first", "type=payment", "card_id=c1", "device_id="+strings.Repeat("d", 2000)).CombinedOutput()
	must(t, err)
	if !strings.Contains(string(out), "device") {
		t.Errorf("nothing names the overlong device:\n%s", out)
	}
}

func TestAFarDeadlineIsMet(t *testing.T) {
	c := startSingle(t)
	client, err := lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), Timeout: 200 * 365 * 24 * time.Hour})
	must(t, err)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(2*time.Second, cancel).Stop()
	if _, err := client.Check(ctx, lately.Check{Questions: []lately.Question{attemptsOfC1()}}); err != nil {
		t.Errorf("after 2 s: %v", err)
	}
}

func TestTheLargestCallIsSavedOnOneShard(t *testing.T) {
	t.Parallel()
	c, events := start(t, dev.Options{Nodes: 1, Shards: 1}), make([]lately.Event, lately.MaxEvents)
	for i := range events {
		key := fmt.Sprint("k", i)
		events[i] = payment(key, key, 1, time.Now())
		events[i].Fields = append(events[i].Fields, lately.String("device_id", key), lately.String("account_id", key), lately.String("merchant_id", key))
	}
	if _, err := c.client.Record(t.Context(), events...); err != nil {
		t.Error(err)
	}
}

func TestAKeyThatIsNotUTF8IsRejected(t *testing.T) {
	if got := startSingle(t).resultOf(payment("e1", "caf\xe9", 1, time.Now())); got.Status != lately.Rejected {
		t.Errorf("the event is %v", got.Status)
	}
}

// The flags are added to the node's own reply, since each would take another fault.
func TestThePageShowsAnAnswersFlags(t *testing.T) {
	b, _ := visit(t)
	b.eval(`(plain => window.fetch = async (url, options) => {
		const reply = await plain(url, options);
		if (!String(url).endsWith('v1/check')) return reply;
		const flags = '"served":{"refusing_writes":true,"may_miss_concurrent":true,"stream_lag_ms":76000,';
		return new Response((await reply.text()).replace('"served":{', flags), reply);
	})(window.fetch.bind(window)) && true`)
	askOnPage(b, "c1", "spend", "")
	for _, want := range []string{"refusing writes", "raced", "76 s behind"} {
		if got := b.text("#answer"); !strings.Contains(got, want) {
			t.Errorf("%q is not in: %s", want, got)
		}
	}
}

func TestARetryIsNotRejectedByANewRequire(t *testing.T) {
	c, event := startSingle(t), payment("e1", "c1", 1, time.Now())
	c.record(event)
	c.editSchema("entities:", "require: [device_id]\nentities:")
	if got := c.resultOf(event); got.Status == lately.Rejected && !got.MayCount {
		t.Errorf("the retry of a saved event got %v", got.Err)
	}
}

func TestTheResendOfAChecksEventIsNotRejected(t *testing.T) {
	c := startSingle(t)
	if got := c.resultOf(c.checkWithLongDevice(strings.Repeat("d", 2000))); got.Status == lately.Rejected && !got.MayCount {
		t.Errorf("an event that counts got %v", got.Err)
	}
}

func TestAResendThatOvertakesItsCheckMayCount(t *testing.T) {
	c, long := startSingle(t), strings.Repeat("d", 2000)
	event := payment("e1", "c1", 10, time.Now())
	event.Fields = append(event.Fields, lately.String("device_id", long))
	if got := c.resultOf(event); got.Status != lately.Rejected || !got.MayCount {
		t.Errorf("an event that a check is about to save got %+v", got)
	}
	c.want("c1", "spend", 0, true)
	_, err := c.client.Check(t.Context(), lately.Check{Event: &event, Questions: []lately.Question{attemptsOfC1()}})
	must(t, err)
	c.want("c1", "spend", 10, true)

	event = payment("e2", "c1", 10, time.Now())
	event.Fields = append(event.Fields, lately.String("device_id", long), lately.String("amount", "ten"))
	if got := c.resultOf(event); got.Status != lately.Rejected || got.MayCount {
		t.Errorf("an event that no check would save got %+v", got)
	}
}

func TestARetryIsNotRejectedByANewField(t *testing.T) {
	c, event := startSingle(t), payment("e1", "c1", 1, time.Now())
	event.Fields = append(event.Fields, lately.String("score", "n/a"))
	c.record(event)
	c.editSchema("fields: {", "fields: {score: int, ")
	if got := c.resultOf(event); got.Status == lately.Rejected && !got.MayCount {
		t.Errorf("the retry of a saved event got %v", got.Err)
	}
}

func TestTheRetryOfACheckWhoseObjectWasDroppedMayCount(t *testing.T) {
	c, event := startSingle(t), payment("e1", "c1", 1, time.Now())
	c.record(event)
	c.editSchema("entities:", "remember_ids: 1h\nentities:")
	gone := lately.Question{Entity: "card", Key: "c1", Object: "dropped", Window: time.Hour}
	for _, save := range []lately.SaveMode{lately.SaveFirst, lately.SaveAfter} {
		for _, check := range []lately.Check{{Questions: []lately.Question{gone}}, {Name: "renamed"}} {
			check.Event, check.Save = &event, save
			if got, _ := dial(t, c.Addrs()).Check(t.Context(), check); got.Result.Status != lately.Rejected || !got.Result.MayCount {
				t.Errorf("%+v got %+v", check, got.Result)
			}
		}
	}
}

func TestOnlyAnInvalidEventThatWasSavedMayCount(t *testing.T) {
	c, at := startSingle(t), time.Now()
	c.record(payment("e1", "c1", 1, at))
	c.editSchema("entities:", "require: [device_id]\nentities:")
	client := dial(t, c.Addrs())
	for id, saved := range map[string]bool{"e1": true, "e2": false} {
		event := payment(id, "c1", 1, at)
		results := []lately.Result{c.resultOf(event)}
		for _, save := range []lately.SaveMode{lately.SaveFirst, lately.SaveAfter} {
			got, _ := client.Check(t.Context(), lately.Check{Event: &event, Save: save, Questions: []lately.Question{attemptsOfC1()}}) // the result has the error too
			results = append(results, *got.Result)
		}
		for way, got := range results {
			if got.Status != lately.Rejected || got.Err.Code != lately.CodeInvalid || got.MayCount != saved {
				t.Errorf("%s, way %d: %+v", id, way, got)
			}
		}
	}
	c.want("c1", "attempts", 1, true)
	event := payment("e2", "c1", 1, at)
	event.Fields = append(event.Fields, lately.String("device_id", "d1"))
	results, _ := client.Record(t.Context(), payment("e3", "c1", 1, at), event)
	if results[0].Status != lately.Rejected || results[1].Status != lately.Saved {
		t.Errorf("an invalid event and a corrected one got %+v", results)
	}
	c.want("c1", "attempts", 2, true)
}

func TestThePageAsksAboutAQuotedKeyAsTyped(t *testing.T) {
	b, nodes := visit(t)
	now := time.Now()
	_, err := dial(t, nodes.Addrs()).Record(t.Context(), payment("e1", `"c1"`, 1, now), payment("e2", "c1", 20, now), payment("e3", " c1", 300, now))
	must(t, err)
	for typed, want := range map[string]string{`"c1"`: "1", "c1": "20", `json:" c1"`: "300", `" c1"`: "This has two readings"} {
		if got := askOnPage(b, typed, "spend", ""); !strings.HasPrefix(got, want) {
			t.Errorf("for %s the page says %s", typed, got)
		}
	}
}

func TestAnswersWithAndWithoutAnEventThatIsNotSavedFirstComeFromOneMoment(t *testing.T) {
	c, with, without := startSingle(t), attemptsOfC1(), attemptsOfC1()
	without.ExcludeEvent = true
	c.keepPaying(1)
	for i := range 200 {
		event, save, own := payment(fmt.Sprint(i), "c1", 1, time.Now()), lately.SaveAfter, int64(1)
		if i%2 == 0 {
			save, own = lately.SaveNo, 0
		}
		got, err := c.client.Check(t.Context(), lately.Check{Event: &event, Save: save, Questions: []lately.Question{with, without}})
		must(t, err)
		if a := got.Answers; a[0].Complete && a[1].Complete && a[0].Value != a[1].Value+own {
			t.Fatalf("with save %v, %d attempts with the event, and %d without it", save, a[0].Value, a[1].Value)
		}
	}
}

func TestALargeAnswerExcludesAnEventThatIsSavedFirst(t *testing.T) {
	t.Parallel()
	const items = 400
	schema := strings.Replace(singleSchema, "[amount], limit: 10}, keep: 1m", "[device_id], limit: 1000}, keep: 1h", 1)
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(schema)})
	events := make([]lately.Event, items+1)
	for i := range events {
		events[i] = payment(fmt.Sprint(i), "c1", 1, time.Now())
		events[i].Fields = append(events[i].Fields, lately.String("device_id", strings.Repeat(fmt.Sprintf("%04d", i), 250)))
	}
	c.record(events[:items]...)
	question := lately.Question{Entity: "card", Key: "c1", Object: "recent", Window: time.Hour, ExcludeEvent: true}
	got, err := c.client.Check(t.Context(), lately.Check{Event: &events[items], Questions: []lately.Question{question}})
	must(t, err)
	if answer := got.Answers[0]; !answer.Complete || answer.Items.Len() != items {
		t.Errorf("%d of %d items: %s", answer.Items.Len(), items, answer.Reason)
	}
}
