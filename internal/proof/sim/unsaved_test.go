package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// checkUnjudged makes a check that saves after, for a card that the oracle doesn't follow.
func (s *story) checkUnjudged(l *caller, card string, ahead time.Duration, only nodeID) (result api.CheckResult) {
	event := (&crowd{story: s}).newEvent(l, card, 0, "")
	event.ID, event.Time = s.now.String(), event.Time.Add(ahead)
	check := api.Check{Questions: countOf(card), Event: &event, Save: api.SaveAfter}
	options := l.options(looseTimeout)
	options.Only = only
	l.start(client.NewCheck(l.view, options, check, nil, receiver[api.CheckResult](func(r api.CheckResult, _ *api.Error) { result = r })), 2)
	s.until("the end of a check", func() bool { return result.Result != nil })
	return result
}

// If the primary logged the event, a stall could make it on time by its entry's stamp.
func TestAnEventThatACheckCalledTooEarlyIsNeverLogged(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.run(time.Second)
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Messages {
				for _, e := range m.Entries {
					for command := range codec.Commands(e.Data) {
						s.expect(codec.KindOf(command) != codec.KindLive, "the event was logged")
					}
				}
			}
		})
		result := s.checkUnjudged(l, "early", api.MaxEarliness+1500*time.Millisecond, 0).Result
		s.expect(result.Status == api.Rejected && result.Err.Code == api.CodeTooEarly && !result.MayCount, "the event is %+v", result)
		s.run(replicaset.HintLasts)
		s.watch(func(*replicaset.Frame) {})
	})
}

func TestAnswersAboutACardAreFlaggedWhileClientsMayHoldItsEvents(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, bot, other := s.startService(50), s.newCrowd(2).newBot(), s.newCrowd(1).callers[0]
		isFlagged := func(card string) bool { return s.checkUnjudged(other, card, 0, 0).Answers[0].Served.MayMissConcurrent }
		bot.start(40_000) // which is faster than the nodes can save its events
		s.run(time.Second)
		s.expect(bot.unsaved() > 1000, "the bot's clients hold only %d events", bot.unsaved())
		s.expect(isFlagged("bot") && !isFlagged("honest"), "the flags are not on the bot's card alone")
		bot.perSecond = 0
		v.expectRecovery()
		v.payments.perSecond = 0
		s.run(replicaset.HintLasts + 2*time.Second)
		s.expect(!isFlagged("bot"), "the flag outlasts the bot's events")
	})
}

// Its sender saves it, long before its hint is overdue.
func TestThePendingEventOfACheckForOneNodeIsSavedAtAnother(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.intercept(1, 0, replica.Append)
		result := s.checkUnjudged(l, "pinned", 0, s.n1.id).Result
		s.expect(result.Status == api.Pending, "the event is %+v", result)
		s.n1.kill()
		s.run(electionLimit)
		count := s.checkUnjudged(l, "pinned", 0, 0).Answers[0].Value
		s.expect(count == 2, "the card's second attempt counts %d", count)
	})
}

// If the primary logged the event, its own entry could be the one that expires the ID.
func TestAnEventThatACheckCalledAConflictIsNeverLogged(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		var ends []replica.Index
		for amount, want := range []api.Status{api.Saved, api.Rejected} {
			var got api.Result
			event := api.Event{ID: "twice", Time: l.options(0).Wall, Fields: []api.Field{api.String("key", "c"), api.Int("amount", int64(amount))}}
			check := api.Check{Event: &event, Save: api.SaveAfter, OnResult: func(r api.Result) { got = r }}
			l.start(client.NewCheck(l.view, l.options(looseTimeout), check, nil, receiver[api.CheckResult](func(api.CheckResult, *api.Error) {})), 2)
			s.until("the event's result", func() bool { return got.Status == want })
			ends = append(ends, s.state(s.n1).End.Index)
		}
		s.expect(ends[0] == ends[1], "the conflict was logged")
	})
}
