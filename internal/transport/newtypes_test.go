package transport_test

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestARetryIsADuplicateThoughANewTypeHoldsAConflictingEvent(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 1})
		client := f.dial(t, transport.Config{})
		record := func(amount int64, want string) {
			t.Helper()
			fields := []api.Field{api.String("type", "payment"), api.String("card_id", "c1"), api.Int("amount", amount)}
			results, _ := client.Record(t.Context(), api.Event{ID: "e1", Time: time.Now(), Fields: fields})
			if results[0].Status.String() != want {
				t.Errorf("the amount %d got %+v", amount, results[0])
			}
		}
		record(100, "saved")
		f.evolve(t, strings.Replace(string(examples.Tallowmere), "\nentities:\n", "\nentities:\n  wallet: {key: card_id, objects: {spend: {counter: {sum: amount}, keep: 1h, bucket: 1s}}}\n", 1))()
		if err := client.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Minute)
		isComplete := func() bool {
			checked, err := client.Check(t.Context(), api.Check{Questions: []api.Question{{Entity: "wallet", Key: "c1", Object: "spend", Window: 30 * time.Second}}})
			return err == nil && checked.Answers[0].Complete
		}
		if record(999, "rejected"); !isComplete() {
			t.Fatal("the new type is still incomplete")
		}
		record(100, "duplicate")
		if time.Sleep(time.Second); isComplete() {
			t.Error("the wallet is complete, though it holds another amount than the acknowledged one")
		}
	})
}
