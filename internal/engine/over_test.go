package engine

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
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
	named   *codec.NamedCheck
	call    api.Check
	plan    *codec.Plan
	answers []api.Answer
}

func (r *rig) beginRacing(e api.Event) *racingCheck {
	named, plan, answers := r.planCheck("pay", &e)
	return &racingCheck{r, named, api.Check{Event: &e}, plan, answers}
}

func (c *racingCheck) read(queries ...codec.Query) {
	c.t.Helper()
	for _, query := range queries {
		data, _, err := c.shard.ReadOver(nil, codec.ParseQuery(query.Data), c.wait().overlayOf(query.Key()), c.now)
		if err != nil || query.Decode(data, c.answers) != nil {
			c.t.Fatalf("a read gave %q, %v", data, err)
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
	c.answers = c.named.PlanMembers(c.plan, &c.call, now, c.answers)
	c.read(c.plan.MemberQueries()...)
	c.answers = c.named.PlanLateMembers(c.plan, &c.call, now, c.answers)
	c.read(c.plan.MemberQueries()...)
	c.named.Compute(c.plan, c.call.Event, now, c.answers)
	return c.answers[1]
}

func TestKnownRacersOfANewMemberMissEachOtherIfTheListExcludesTheEvent(t *testing.T) {
	bug := knownbug.Open(t, "burst-passes-a-limit-over-members")
	const atCard, atAccount = 0, 1
	r := newestRig(t, overEarlierAccounts)
	a := r.beginRacing(event("a", r.now, api.String("card", "c"), api.String("account", "new")))
	b := r.beginRacing(event("b", r.now, api.String("card", "c"), api.String("account", "new")))
	a.reach(atCard)
	b.reach(atCard)
	b.reach(atAccount)
	ofB := b.finish()
	a.reach(atAccount)
	if ofA := a.finish(); ofA.Value+ofB.Value == 0 && ofA.Doubt()+ofB.Doubt() == "" {
		bug.Error("neither check counts the other, and both are trusted")
	}
}
