package sim

import (
	"testing"
	"time"
)

func TestAFloodsFlagEndsWithItsEventsAfterAFailover(t *testing.T) {
	skipIfShort(t)
	for name, fail := range map[string]func(*story){
		"a handover": func(s *story) {
			s.handOver(0)
			s.untilLeads(s.node(s.planner.latest.Shards[0].Want[0]))
		},
		"a crash": func(s *story) {
			s.primary(0).kill()
			s.run(electionLimit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, oneCore.with(func(s *shape) { s.perAnswer, s.perPacket = 4*s.perAnswer, 4*s.perPacket }), func(s *story) {
				v, card := s.newService(12), s.crowdCards()[0]
				v.offer(0.05, 0)
				s.run(time.Second / 2)
				v.offer(2, 0)
				s.run(time.Second)
				fail(s)
				v.offer(0, 0)
				s.until("the flood's events", func() bool { return v.payments.unsaved() == 0 })
				s.run(2 * time.Second)
				doubt := s.checkUnjudged(v.payments.callers[0], card, 0, 0).Answers[0].Doubt()
				s.expect(doubt == "", "two seconds after the last event was saved: %s", doubt)
			})
		})
	}
}
