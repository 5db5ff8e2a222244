package transport

import (
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestABatchsWindowCountsTheMembersOfItsChecks(t *testing.T) {
	s, err := schema.Parse([]byte(`
fields: {card: string, account: int}
entities:
  card: {key: card, objects: {accounts: {sequence: {fields: [account], limit: 100}, keep: 1h}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  plain: {accounts: {ask: card.accounts}}
  few:
    accounts: {ask: card.accounts, last: 16}
    tries: {ask: account.tries, window: 1h, over: accounts, reduce: sum}
  many:
    accounts: {ask: card.accounts}
    all: {ask: account.tries, window: 1h, over: accounts, reduce: sum}
    most: {ask: account.tries, window: 1h, over: accounts, reduce: max}
    least: {ask: account.tries, window: 1h, over: accounts, reduce: min}
`))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]int{"plain": batchWindow, "unknown": batchWindow, "few": 16, "many": 1} {
		if got := windowFor(codec.New(s, [16]byte{1}, 1), name, true); got != want {
			t.Errorf("%s: %d checks may be unanswered, want %d", name, got, want)
		}
	}
}
