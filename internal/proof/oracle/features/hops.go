package features

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// HopsSchema has a check, "hops", whose values go over lists or begin with a period of the calendar.
const HopsSchema = `
fields: {card: string, account: string, payee: string, amount: int, large: {derive: "amount > 90"}}
entities:
  card:
    key: card
    objects:
      accounts: {distinct: {of: account, list: 5}, keep: 400d, bucket: 1h}
      rows: {sequence: {fields: [payee, amount], limit: 50}, keep: 400d}
  account:
    key: account
    objects:
      spend: {counter: {sum: amount}, keep: 400d, bucket: 15m}
      large: {counter: {}, where: {large: true}, keep: 400d, bucket: 1d}
      most: {counter: {max: amount}, keep: 400d, bucket: 1d}
      payees: {distinct: {of: payee}, keep: 400d, bucket: 1d}
checks:
  hops:
    risky:    {ask: account.large, window: 400d, over: accounts, reduce: count, if: "value > 1"}
    before:   {ask: account.spend, window: 400d, exclude_event: true, over: accounts, reduce: sum}
    know:     {ask: account.payees, window: 400d, member: payee, over: accounts, reduce: sum}
    headroom: {ask: account.most, window: 400d, key: payee, over: payees, reduce: max, of: "value - amount - event.amount"}
    today:    {ask: account.spend, since: day, zone: Asia/Kathmandu}
    month:    {ask: account.spend, since: month, zone: Asia/Kathmandu, over: accounts, reduce: sum}
    earlier:  {expr: "before - month"}
    accounts: {ask: card.accounts, window: 400d, last: 5}
    payees:   {ask: card.rows, last: 4}
`

// Transfer is an event of HopsSchema. Any string but Card may be empty.
type Transfer struct {
	Time                 int64
	Card, Account, Payee string
	Amount               int64
}

// DrawTransfer gives each card a few accounts, and some cards more than their list holds.
func DrawTransfer(random *rand.Rand, time int64) Transfer {
	card := random.IntN(8)
	account := func() string {
		name := fmt.Sprint("a", card+random.IntN(1+card))
		return pick(random, "", name, name, name, name)
	}
	return Transfer{time, fmt.Sprint("c", card), account(), account(), random.Int64N(100)}
}

// AnyIncomplete stands for a value that must be incomplete, whatever it is.
const AnyIncomplete = "?+"

// HopValues returns the values of "hops" that aren't lists, for the last of some transfers whose times ascend. It spells them as Check.Values does.
func HopValues(all []Transfer) []string {
	own, earlier := all[len(all)-1], all[:len(all)-1]
	ofCard := where(all, func(t Transfer) bool { return t.Card == own.Card })
	var accounts []string
	for _, t := range ofCard {
		if t.Account != "" && !slices.Contains(accounts, t.Account) {
			accounts = append(accounts, t.Account)
		}
	}
	var risky, before, know, month int64
	for _, account := range accounts {
		before += total(ofAccount(earlier, account))
		month += total(samePeriod(ofAccount(all, account), own, "2006-01"))
		risky += int64(min(len(where(ofAccount(all, account), func(t Transfer) bool { return t.Amount > 90 }))/2, 1))
		know += int64(min(len(where(ofAccount(all, account), func(t Transfer) bool { return t.Payee != "" && t.Payee == own.Payee })), 1))
	}
	values := []string{spell(risky), spell(before), spell(know), headroom(all, ofCard[max(len(ofCard)-4, 0):]), "", spell(month), spell(before - month)}
	if own.Payee == "" {
		values[2] = ""
	}
	if own.Account != "" {
		values[4] = spell(total(samePeriod(ofAccount(all, own.Account), own, time.DateOnly)))
	}
	if len(accounts) >= 5 {
		for _, overAccounts := range []int{0, 1, 2, 5, 6} {
			values[overAccounts] = AnyIncomplete
		}
	}
	return values
}

func headroom(all, newest []Transfer) string {
	var rooms []int64
	for i, row := range newest {
		if row.Payee == "" || slices.ContainsFunc(newest[i+1:], func(later Transfer) bool { return later.Payee == row.Payee }) {
			continue
		}
		for _, t := range ofAccount(all, row.Payee) {
			rooms = append(rooms, t.Amount-row.Amount-all[len(all)-1].Amount)
		}
	}
	if rooms == nil {
		return ""
	}
	return spell(slices.Max(rooms))
}

func where(all []Transfer, keep func(Transfer) bool) []Transfer {
	return slices.DeleteFunc(slices.Clone(all), func(t Transfer) bool { return !keep(t) })
}

func ofAccount(all []Transfer, account string) []Transfer {
	return where(all, func(t Transfer) bool { return t.Account == account })
}

func samePeriod(all []Transfer, own Transfer, layout string) []Transfer {
	name := func(t Transfer) string { return time.UnixMilli(t.Time).In(time.FixedZone("", 345*60)).Format(layout) }
	return where(all, func(t Transfer) bool { return name(t) == name(own) })
}

func total(transfers []Transfer) (sum int64) {
	for _, t := range transfers {
		sum += t.Amount
	}
	return sum
}
