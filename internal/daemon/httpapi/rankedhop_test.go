package httpapi_test

import (
	"fmt"
	"testing"
	"time"
)

const rankedListSchema = `
fields: {card: string, account: string, amount: int, disputes: int}
entities:
  card: {key: card, objects: {payments: {sequence: {fields: [account, amount], limit: 20}, keep: 1d}}}
  account: {key: account, objects: {disputes: {counter: {sum: disputes}, keep: 1d, bucket: 1m}}}
checks:
  pay:
    list:   {ask: card.payments, %s}
    newest: {ask: account.disputes, window: 1h, over: list, reduce: latest}
    oldest: {ask: account.disputes, window: 1h, over: list, reduce: first}
    clean:  {ask: account.disputes, window: 1h, over: list, reduce: count, until: "value > 0"}
`

func TestAHopGoesByTimeHoweverItsListIsRanked(t *testing.T) {
	for _, list := range []string{"last: 5", "reduce: largest, of: amount, top: 5", `reduce: largest, of: "-amount", top: 5`, "reduce: sum, of: amount, by: account"} {
		_, node := start(t, fmt.Sprintf(rankedListSchema, list))
		for i, amount := range []int{50, 90, 10, 70, 30} {
			at := time.Now().Add(time.Duration(i-5) * 10 * time.Second).UnixMilli()
			node.record(event("time", at, "card", "c", "account", fmt.Sprint("a", i), "amount", amount, "disputes", map[int]int{2: 1}[i]))
		}
		node.post("/v1/checks/pay", object{"save": "no", "event": object{"card": "c"}}).
			is(200, "values.newest.0.account", "a4", "values.oldest.0.account", "a0", "values.clean", "2", "trusted", "true")
	}
}
