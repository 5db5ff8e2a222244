package lately_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// attempt is a payment that updates only its card, plus whatever more adds.
func attempt(id, card string, more ...lately.Field) lately.Event {
	fields := []lately.Field{lately.String("type", "payment"), lately.String("outcome", "ok"), lately.String("card_id", card)}
	return lately.Event{ID: id, Time: time.Now(), Fields: append(fields, more...)}
}

func attemptsOf(cards ...string) lately.Check {
	var check lately.Check
	for _, card := range cards {
		check.Questions = append(check.Questions, lately.Question{Entity: "card", Key: card, Object: "attempts", Window: time.Hour})
	}
	return check
}

func ask(t *testing.T, client *lately.Client, card string) lately.Answer {
	t.Helper()
	result, err := client.Check(t.Context(), attemptsOf(card))
	if err != nil {
		t.Fatal(err)
	}
	return result.Answers[0]
}

func wantAttempts(t *testing.T, client *lately.Client, card string, want int64) {
	t.Helper()
	if got := ask(t, client, card).Value; got != want {
		t.Errorf("%s has %d attempts, want %d", card, got, want)
	}
}

func save(t *testing.T, client *lately.Client, events ...lately.Event) {
	t.Helper()
	results, err := client.Record(t.Context(), events...)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range results {
		if r.Status != lately.Saved {
			t.Fatalf("%s is %v", r.ID, r.Status)
		}
	}
}

// wantResults compares results with texts such as "saved" and "rejected too_late [card]".
func wantResults(t *testing.T, results []lately.Result, want ...string) {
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

func wantCode(t *testing.T, err error, want lately.Code) {
	t.Helper()
	if !errors.Is(err, &lately.Error{Code: want}) {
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
func recordLater(t *testing.T, client *lately.Client, events ...lately.Event) func() []lately.Result {
	done := make(chan []lately.Result, 1)
	client.RecordAsync(t.Context(), events, func(results []lately.Result, _ error) { done <- results })
	return func() []lately.Result { return <-done }
}
