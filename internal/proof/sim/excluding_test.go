package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var savingFirstAndExcluding = checkOptions{save: api.SaveFirst, excludes: true}

// raceSavingFirst sends checks at once. Each event has a card and a device in one shard.
func (s *story) raceSavingFirst() (calls []*call) {
	clients := []*caller{s.newClient(), s.newClient()}
	s.oracle.keyWithRoom(0, eventsPerKey)
	for range 30 {
		calls = append(calls, pick(s.rand, clients...).check(looseTimeout, savingFirstAndExcluding, s.callers.newPayment(0, 0, true)))
	}
	s.expectSaved(calls...)
	for _, k := range calls {
		doubted := func(a answer) bool { return !a.complete || a.served.MayMissConcurrent }
		s.expect(k.err == nil && !slices.ContainsFunc(k.answers, doubted), "%v got %+v: %v", k, k.answers, k.err)
	}
	return calls
}

func TestRacingChecksThatSaveFirstEachSeeOneMoment(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		var counts []int
		for _, k := range s.raceSavingFirst() {
			counts = append(counts, k.counted())
		}
		slices.Sort(counts)
		s.expect(counts[0] == 1 && counts[29] == 30 && len(slices.Compact(slices.Clone(counts))) == 30, "the checks counted %v", counts)
	})
}

func TestAnEventThatIsSavedFirstIsExcludedUnderTheLastReleasesRules(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.oldRules = codec.RulesV3 }), func(s *story) { s.raceSavingFirst() })
}

func TestAnEventWhoseAcknowledgementIsLostCanNotBeExcluded(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l, p := s.newClient(), s.pay()
		reconnect := s.callers.cut(link{1, l.id})
		k := l.check(looseTimeout, savingFirstAndExcluding, p)
		s.until("the event's commit", p.logged)
		s.n1.kill()
		s.expectSaved(k)
		reconnect()
		s.expect(k.err == nil && k.answers[0].complete && !k.answers[1].complete, "the check got %+v: %v", k.answers, k.err)
	})
}

// The first check has its answer, but can't send its event until that has reached it.
func TestACheckThatSavesFirstSaysThatItLacksACountedEvent(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		held, other := s.newClient(), s.newClient()
		s.oracle.keyWithRoom(0, eventsPerKey)
		reconnect := s.callers.cut(link{1, held.id})
		first := held.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true}, s.pay())
		s.run(10 * time.Millisecond)
		k := s.awaitEnd(other.check(looseTimeout, savingFirstAndExcluding, s.pay()))
		s.expect(k.err == nil && k.counted() == 1 && k.answers[1].served.MayMissConcurrent, "the check got %+v: %v", k.answers, k.err)
		reconnect()
		s.expectSaved(first)
		k = s.awaitEnd(other.check(looseTimeout, savingFirstAndExcluding, s.pay()))
		s.expect(k.err == nil && k.counted() == 3 && !k.answers[1].served.MayMissConcurrent, "a later check got %+v: %v", k.answers, k.err)
	})
}
