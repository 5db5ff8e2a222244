package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/datagram"
)

func TestAForgedResetDisturbsNoCheck(t *testing.T) {
	const kindData, kindReset = 4, 5
	tell(t, withDatagrams, func(s *story) {
		l := s.connectedClient()
		s.checksInDatagrams(l)
		retries := l.core.Stats().Retries
		var lastSeen []byte
		var hasAnswered bool
		s.network.dropsDatagram = func(on link, packet []byte) bool {
			if on == (link{l.id, s.n1.id}) && packet[0] == kindData {
				lastSeen = packet
			}
			hasAnswered = hasAnswered || on == link{s.n1.id, l.id}
			return false
		}
		s.checksInDatagrams(l)
		forge := func(awaitsAnswer bool) {
			for range 10 {
				k := l.check(looseTimeout, savingAfter, s.pay())
				hasAnswered = !awaitsAnswer
				s.until("the answer", func() bool { return hasAnswered }) // which then races with the trial, as the probe does
				reset := slices.Concat([]byte{kindReset}, lastSeen[1:9], []byte{byte(datagram.Forgotten)})
				l.step(func() { l.core.ReceiveDatagram(reset) })
				s.expectSaved(k)
				s.expect(k.pending && !k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
				s.run(time.Second / 2)
			}
		}
		forge(true)
		retries = l.core.Stats().Retries - retries
		forge(false) // the trial may overtake the probe while the answer waits for its confirmation, which costs a retry
		s.expect(retries == 0 && l.dials == 0 && !l.core.Connecting(), "the resets cost %d retries and %d dials", retries, l.dials)
	})
}

func TestALostChannelGivesWayToTCPIfItsTicketHasExpired(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.newClient()
		expired := ticketIssuer.Issue(datagram.Holder{}, s.trueMs()-2*datagram.TicketLifetime.Milliseconds())
		expired.IssuedMs = s.trueMs() // as if the client's clock had stood still
		l.core.SetTicket(expired, time.UnixMilli(s.trueMs()))
		s.expect(s.checksInDatagrams(l), "an open channel ended with its ticket")
		l.changePort()
		k := s.awaitResults(l.check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.err == nil && k.payments[0].logged() && !s.checksInDatagrams(l), "%v has the result %v: %v", k, k.results[0].Status, k.err)
	})
}
