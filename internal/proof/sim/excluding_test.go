package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// The first check has been answered, but can't send its event until that answer has reached it.
func TestACheckThatSavesFirstAndExcludesItsEventCountsAnUnsentOne(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		held, other := s.newClient(), s.newClient()
		s.oracle.keyWithRoom(0, eventsPerKey)
		reconnect := s.callers.cut(link{1, held.id})
		unsent := s.pay()
		first := held.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true}, unsent)
		s.run(10 * time.Millisecond)
		k := s.awaitEnd(other.check(looseTimeout, checkOptions{save: api.SaveFirst, excludes: true}, s.pay()))
		s.expect(k.err == nil, "the check failed: %v", k.err)
		without := k.answers[1]
		s.expect(without.shown == unsent.parts[0].bit && !without.served.MayMissConcurrent, "the check got %+v", without)
		reconnect()
		s.expectSaved(first)
	})
}
