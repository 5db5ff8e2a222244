package transport_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

var withCheckout = string(examples.Tallowmere) + string(examples.Checkout)

func startWithSchema(t *testing.T, yaml string) (*fakeCluster, *transport.Client) {
	t.Helper()
	f := startFake(t, fakeOptions{nodes: 3, shards: 12})
	f.evolve(t, yaml)()
	return f, f.dial(t, transport.Config{})
}

func checkout(event api.Event, save api.SaveMode) api.Check {
	return api.Check{Name: "checkout", Event: &event, Save: save}
}

func wantValue(t *testing.T, result api.CheckResult, name string, want int64) {
	t.Helper()
	if answer, err := result.Get(name); err != nil || answer.Kind != api.AnswerInt || answer.Value != want {
		t.Errorf("%s is %+v, %v; want %d", name, answer, err, want)
	}
}

func TestANamedCheckAnswersAsItsQuestionsDo(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	t.Parallel()
	_, client := startWithSchema(t, withCheckout+`
    as_a_card: {ask: card.attempts, key: device_id, window: 1h}
    last_login: {ask: device.accounts, member: account_id, seen: last}
`)
	s, random := client.Schema(), rand.New(rand.NewPCG(1, 2))
	for n := range 300 {
		fields := map[string]string{"type": []string{"payment", "login"}[random.IntN(2)], "outcome": "ok", "amount": "7"}
		for _, key := range []string{"card_id", "device_id", "account_id", "merchant_id"} {
			if key == "merchant_id" || random.IntN(4) > 0 {
				fields[key] = fmt.Sprint("k", random.IntN(3)) // so that a card and a device may share a key
			}
		}
		event := api.Event{ID: fmt.Sprint(n), Time: time.Now()}
		for name, value := range fields {
			event.Fields = append(event.Fields, api.String(name, value))
		}
		result, err := client.Check(t.Context(), checkout(event, api.SaveMode(n%2)))
		if err != nil {
			t.Fatal(err)
		}
		for i, value := range s.Check("checkout").Values {
			q := client.Schema().Template(&value)
			q.Key, q.Member = fields[s.FieldByID(s.KeyFields(&value)[0]).Name], api.StringValue(fields[value.Member])
			want := api.Answer{Kind: api.AnswerNone, Complete: true}
			if q.Key != "" && (value.Member == "" || !q.Member.IsAbsent()) {
				plain, err := client.Check(t.Context(), api.Check{Questions: []api.Question{q}})
				if err != nil {
					t.Fatal(err)
				}
				want = plain.Answers[0]
			}
			got := result.Answers[i]
			got.From, got.Served, got.Took = want.From, want.Served, want.Took // the clock and the log have moved on
			if !reflect.DeepEqual(got, want) || result.Names[i] != value.Name {
				t.Fatalf("event %v, %s: got %+v, want %+v", fields, value.Name, got, want)
			}
		}
	}
}

func TestSaveNoOnlySuppliesKeys(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startWithSchema(t, withCheckout)
		save(t, client, attempt("e1", "c1"))
		f.locked(func() { f.skew = 30 * time.Second })

		check := checkout(api.Event{Fields: attempt("", "c1").Fields}, api.SaveNo)
		check.Read = api.ReadSecondary
		result, err := client.Check(t.Context(), check)
		if err != nil || result.Result != nil || result.SchemaVersion != 2 {
			t.Fatalf("got %+v, %v", result, err)
		}
		wantValue(t, result, "attempts_1h", 1)
		wantAttempts(t, client, "c1", 1)
		if from := result.At.Add(-time.Minute).Truncate(time.Second); !result.Answers[0].From.Equal(from) || time.Until(result.At) < 10*time.Second {
			t.Errorf("the moment is %v, and a minute's window starts at %v", result.At, result.Answers[0].From)
		}
		if _, err := result.Get("attempts_1d"); err == nil {
			t.Error("a value that the check lacks was found")
		}
	})
}

func TestAChangedCheckIsInForceAtOnce(t *testing.T) {
	t.Parallel()
	for _, mode := range []api.SaveMode{api.SaveFirst, api.SaveNo} {
		f, client := startWithSchema(t, withCheckout)
		older := attempt("e1", "c1")
		older.Time = older.Time.Add(-3 * time.Minute)
		save(t, client, older)

		f.evolve(t, strings.Replace(withCheckout, "card.attempts, window: 1m", "card.attempts, window: 5m", 1)+"    more: {ask: card.spend, window: 1m}")()
		result, err := client.Check(t.Context(), checkout(attempt("e2", "c1"), mode))
		if err != nil || result.SchemaVersion != 3 || len(result.Answers) != 13 {
			t.Fatalf("got %+v, %v", result, err)
		}
		wantValue(t, result, "attempts_1m", map[api.SaveMode]int64{api.SaveFirst: 2, api.SaveNo: 1}[mode])

		f.evolve(t, string(examples.Tallowmere))()
		_, err = client.Check(t.Context(), checkout(attempt("e3", "c1"), mode))
		wantCode(t, err, api.CodeNotFound)

		f.evolve(t, withCheckout)()
		result, err = client.Check(t.Context(), checkout(attempt("e4", "c1"), mode))
		if err != nil || result.SchemaVersion != 5 {
			t.Errorf("once the check is back: %+v, %v", result, err)
		}
	}
}

func TestANamedCheckThatIsRefusedSavesNothing(t *testing.T) {
	t.Parallel()
	_, client := startWithSchema(t, withCheckout)
	event := attempt("e1", "c1")
	for want, check := range map[string]api.Check{
		`not_found: the schema has no check "chekout"; it has checkout`: {Name: "chekout", Event: &event, Partial: true},
		"invalid: questions: can't go with a name":                      {Name: "checkout", Event: &event, Questions: attemptsOf("c1").Questions},
		"invalid: amount:": checkout(attempt("e1", "c1", api.String("amount", "much")), api.SaveFirst),
		"invalid: id:":     checkout(attempt("", "c1"), api.SaveFirst),
		"invalid: save:":   checkout(event, 9),
	} {
		result, err := client.Check(t.Context(), check)
		if err == nil || !strings.HasPrefix(err.Error(), want) || result.Answers != nil || result.Result.Status != api.Rejected {
			t.Errorf("got %+v, %v; want %s", result, err, want)
		}
	}
	_, err := client.Check(t.Context(), api.Check{Name: "checkout"})
	wantCode(t, err, api.CodeInvalid)
	wantAttempts(t, client, "c1", 0)
}

func TestAPartialNamedCheckThatReachesNoShardGivesNoValue(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	t.Parallel()
	f, client := startWithSchema(t, withCheckout)
	for _, node := range f.nodes {
		node.kill()
	}
	check := checkout(attempt("e1", "c1"), api.SaveNo)
	check.Partial = true
	result, err := client.Check(briefly(t), check)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := result.Get("attempts_1m"); err == nil || err.Code != api.CodeUnavailable {
		t.Errorf("the card's value has the error %v", err)
	}
	if answer, err := result.Get("activity_1m"); err == nil { // a later version may take its key from another field
		t.Errorf("with no device, its value is %+v, %v", answer, err)
	}

	// With no definition at hand, there is no part to answer.
	check.Name = "unheard_of"
	if result, err := client.Check(briefly(t), check); err == nil {
		t.Errorf("got %+v", result)
	}
}
