package transport_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// attempt is a payment that updates only its card, plus whatever more adds.
func attempt(id, card string, more ...api.Field) api.Event {
	fields := []api.Field{api.String("type", "payment"), api.String("outcome", "ok"), api.String("card_id", card)}
	return api.Event{ID: id, Time: time.Now(), Fields: append(fields, more...)}
}

func attemptsOf(cards ...string) api.Check {
	var check api.Check
	for _, card := range cards {
		check.Questions = append(check.Questions, api.Question{Entity: "card", Key: card, Object: "attempts", Window: time.Hour})
	}
	return check
}

func ask(t *testing.T, client *transport.Client, card string) api.Answer {
	t.Helper()
	result, err := client.Check(t.Context(), attemptsOf(card))
	if err != nil {
		t.Fatal(err)
	}
	return result.Answers[0]
}

func wantAttempts(t *testing.T, client *transport.Client, card string, want int64) {
	t.Helper()
	if got := ask(t, client, card).Value; got != want {
		t.Errorf("%s has %d attempts, want %d", card, got, want)
	}
}

func save(t *testing.T, client *transport.Client, events ...api.Event) {
	t.Helper()
	results, err := client.Record(t.Context(), events...)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range results {
		if r.Status != api.Saved {
			t.Fatalf("%s is %v", r.ID, r.Status)
		}
	}
}

// wantResults compares results with texts such as "saved" and "rejected too_late [card]".
func wantResults(t *testing.T, results []api.Result, want ...string) {
	t.Helper()
	var got []string
	for _, r := range results {
		text := r.Status.String()
		if r.Err != nil {
			text += " " + string(r.Err.Code)
		}
		if r.SavedFor != nil {
			text += fmt.Sprint(" ", r.SavedFor)
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		t.Errorf("results = %q, want %q: %+v", got, want, results)
	}
}

func wantCode(t *testing.T, err error, want api.Code) {
	t.Helper()
	if !errors.Is(err, &api.Error{Code: want}) {
		t.Errorf("error = %v, want %s", err, want)
	}
}

// briefly returns a context for a call that is meant to run out of time.
func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > 15*time.Second {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// cardWhere finds a card whose shard suits the test.
func (f *fakeCluster) cardWhere(suits func(shardmap.ShardID) bool) string {
	for i := 0; ; i++ {
		card := fmt.Sprint("other", i)
		if shard, _ := f.cardShard(card); suits(shard) {
			return card
		}
	}
}

// recordLater starts a Record, and returns a way to wait for its results.
func recordLater(t *testing.T, client *transport.Client, events ...api.Event) func() []api.Result {
	done := make(chan []api.Result, 1)
	client.RecordAsync(t.Context(), events, func(results []api.Result, _ error) { done <- results })
	return func() []api.Result { return <-done }
}
