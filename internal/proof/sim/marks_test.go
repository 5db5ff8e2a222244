package sim

import (
	"testing"

	"github.com/latelydb/lately/internal/replica"
)

// runElsewhere has the node run on a new host until it is trusted there.
func (s *story) runElsewhere(m *machine) {
	m.changeHost(false)
	m.start()
	s.save()
	s.expectSettled()
}

// asTheFirstReleaseWroteIt takes the incarnation out of the node's mark.
func (m *machine) asTheFirstReleaseWroteIt() {
	v, _ := m.mark.Get()
	v.Incarnation = 0
	m.mark.Set(v)
}

func TestMarkFromANodesOwnPastCondemnsNoDisk(t *testing.T) {
	for name, meanwhile := range map[string]func(m *machine){
		"the same disk":                 func(*machine) {},
		"a disk that was rebuilt since": (*machine).wipe,
		"a mark of the first release":   (*machine).asTheFirstReleaseWroteIt,
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, shortTail, func(s *story) {
				s.saveMany(40)
				for _, m := range s.machines[:2] {
					m.kill()
					meanwhile(m)
					s.runElsewhere(m)
				}
				s.n1.changeHost(true)
				s.n2.changeHost(true)
				s.heal()
				s.expect(s.state(s.n1).Trust == replica.Unproven, "n1 is %v", s.state(s.n1).Trust)
			})
		})
	}
}

// n2's disk is later than the mark that it returns to, but lacks what it shared only with n1.
func TestMarkFromANodesOwnPastProvesNoDisk(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.runElsewhere(s.n2)
		old := s.n2.snapshot()
		reconnect := s.isolate(s.n3)
		s.save()
		s.n1.kill()
		s.n2.restore(old)
		s.n2.changeHost(true)
		s.n2.start()
		reconnect()
		s.expectWait()
	})
}

func TestDiskFromBeforeAChangeOfHostIsOld(t *testing.T) {
	for name, age := range map[string]func(*machine){"now": func(*machine) {}, "the first release": (*machine).asTheFirstReleaseWroteIt} {
		t.Run("a mark of "+name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				old := s.n2.snapshot()
				s.runElsewhere(s.n2)
				s.n2.restore(old)
				age(s.n2)
				s.n2.start()
				s.expect(s.state(s.n2).Trust == replica.WentBack, "n2 is %v", s.state(s.n2).Trust)
			})
		})
	}
}
