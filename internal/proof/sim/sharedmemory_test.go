package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
)

func TestClientsThatShareMemoryStayWithinOneLimit(t *testing.T) {
	const limit = 32 << 10
	tellOnce(t, threeNodes, func(s *story) {
		var shared client.SharedMemory
		var callers []*caller
		for range 5 {
			l := s.callers.add(client.Config{MaxPendingBytes: limit})
			l.core.ShareMemory(&shared)
			s.awaitEnd(l.record(time.Second, s.pay()))
			callers = append(callers, l)
		}
		for _, m := range s.machines {
			m.process.pause()
		}
		pending := 0
		for _, l := range callers {
			for range 100 {
				l.record(time.Second, s.pay())
			}
			pending += l.core.Pending()
		}
		s.expect(pending > limit/2 && pending <= limit, "the clients hold %d bytes, with a limit of %d", pending, limit)

		s.heal()
		s.run(2 * time.Second)
		for _, l := range callers {
			k := s.awaitEnd(l.record(time.Second, s.pay()))
			s.expect(k.err == nil, "afterwards, %v failed: %v", k, k.err)
		}
	})
}
