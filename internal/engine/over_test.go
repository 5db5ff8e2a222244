package engine

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/requests/visits"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const overEarlierAccounts = `
fields: {card: string, account: string}
entities:
  card: {key: card, objects: {accounts: {distinct: {of: account, list: 9}, keep: 1h, bucket: 1m}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    earlier: {ask: card.accounts, window: 1h, last: 9, exclude_event: true}
    others: {ask: account.tries, window: 1h, exclude_event: true, over: earlier, reduce: sum}
`

// racingCheck is a check whose event reaches one entity at a time.
type racingCheck struct {
	*rig
	log     *visits.Log
	named   *codec.NamedCheck
	call    api.Check
	plan    *codec.Plan
	answers []api.Answer
}

func (r *rig) beginRacing(log *visits.Log, e api.Event) *racingCheck {
	named, plan, answers := r.planCheck("pay", &e)
	named.PlanVisits(plan, &e)
	return &racingCheck{r, log, named, api.Check{Event: &e}, plan, answers}
}

func (c *racingCheck) read(queries ...codec.Query) {
	c.t.Helper()
	for _, query := range queries {
		data, _, err := c.shard.ReadOver(nil, codec.ParseQuery(query.Data), c.wait().overlayOf(query.Key()), c.now)
		if err != nil || query.Decode(data, c.answers) != nil {
			c.t.Fatalf("a read gave %q, %v", data, err)
		}
		if c.log.Take(0, 1, codec.ParseQuery(query.Data)) {
			c.answers[query.Questions[0]].Served.MayMissConcurrent = true
		}
	}
}

// reach answers the questions about one of the event's entities, and then saves the event there.
func (c *racingCheck) reach(entity int) {
	c.read(c.plan.Queries[entity])
	var command codec.Builder
	command.ResetLive(c.codec)
	command.Add(c.updatesOf(*c.call.Event)[entity].Data)
	c.must(command.AppendTo(nil))
}

func (c *racingCheck) finish() api.Answer {
	now := time.UnixMilli(c.now)
	c.answers = c.named.PlanMembers(c.plan, &c.call, now, c.answers, false)
	c.read(c.plan.MemberQueries()...)
	c.answers = c.named.PlanLateMembers(c.plan, &c.call, now, c.answers, false)
	c.read(c.plan.MemberQueries()...)
	c.named.Compute(c.plan, c.call.Event, now, c.answers)
	return c.answers[1]
}

func TestOneOfTwoRacersOfANewMemberCountsTheOtherOrIsFlagged(t *testing.T) {
	raceTwoChecks(t, overEarlierAccounts, func(*rand.Rand) (string, int64) { return "new", 0 })
}

// raceTwoChecks takes the steps of two checks of one card in every order. The node may forget all visits once.
func raceTwoChecks(t *testing.T, text string, draw func(*rand.Rand) (account string, age int64)) {
	t.Helper()
	for seed := range uint64(300) {
		r, random, log := newestRig(t, text), rand.New(rand.NewPCG(seed, 0)), new(visits.Log)
		var (
			steps [2][]func()
			got   [2]api.Answer
		)
		for i := range steps {
			account, age := draw(random)
			c, first := r.beginRacing(log, event(fmt.Sprint(i), r.now-age, api.String("card", "c"), api.String("account", account))), random.IntN(2)
			steps[i] = []func(){func() { c.reach(first) }, func() { c.reach(1 - first) }, func() { got[i] = c.finish() }}
		}
		order, forgetAt := []int{0, 0, 0, 1, 1, 1}, random.IntN(12)
		random.Shuffle(len(order), reflect.Swapper(order))
		for n, i := range order {
			if n == forgetAt {
				*log = visits.Log{}
			}
			steps[i][0]()
			steps[i] = steps[i][1:]
		}
		areTrusted := got[0].Doubt()+got[1].Doubt() == ""
		if areTrusted && got[0].Value+got[1].Value == 0 {
			t.Fatalf("with seed %d neither check counts the other, and both are trusted", seed)
		}
		if slices.IsSorted(order) && forgetAt >= len(order) && !areTrusted {
			t.Fatalf("with seed %d a check is flagged, though none raced: %+v", seed, got)
		}
	}
}

const overEarlierRows = `
fields: {card: string, account: string}
entities:
  card: {key: card, objects: {uses: {sequence: {fields: [account], limit: 20}, keep: 1h}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    earlier: {ask: card.uses, exclude_event: true, %s}
    others: {ask: account.tries, window: 1h, exclude_event: true, over: earlier, reduce: sum}
`

var listsOfSomeRows = []string{"reduce: count, by: account, last: 5", "reduce: latest, last: 1", "reduce: first, last: 2", "reduce: latest", "last: 1"}

// Two checks of one card have the same account or two, and either may have the later time.
func TestOneOfTwoRacersOverSomeRowsCountsTheOtherOrIsFlagged(t *testing.T) {
	for _, list := range listsOfSomeRows {
		t.Run(list, func(t *testing.T) {
			raceTwoChecks(t, fmt.Sprintf(overEarlierRows, list), func(random *rand.Rand) (string, int64) {
				return fmt.Sprint(random.IntN(3)), random.Int64N(3)
			})
		})
	}
}

func TestChecksOverSomeRowsAreTrustedOneAfterAnother(t *testing.T) {
	for _, list := range listsOfSomeRows {
		r, log := newestRig(t, fmt.Sprintf(overEarlierRows, list)), new(visits.Log)
		for i := range 10 {
			c := r.beginRacing(log, event(fmt.Sprint(i), r.now-int64(10-i), api.String("card", "c"), api.String("account", fmt.Sprint(i/2))))
			c.reach(0)
			c.reach(1)
			if got := c.finish(); got.Doubt() != "" || i > 0 && got.Value == 0 {
				t.Errorf("with %s, check %d gets %+v", list, i, got)
			}
		}
	}
}
