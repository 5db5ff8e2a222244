package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// stopCleanly does what a node does on SIGTERM.
func (s *story) stopCleanly(m *machine) {
	p := m.process
	p.step(p.host.Leave)
	s.run(300 * time.Millisecond)
	s.runUntil(time.Second, func() bool { return !p.host.IsReliedOn() })
	for tries, waiting := 0, true; waiting && tries < 50; tries++ {
		p.step(func() { waiting = p.host.LeaveReceipts() })
		s.run(20 * time.Millisecond)
	}
	p.host.KeepDebts()
	s.expect(p.store.Close() == nil, "%v couldn't close its store", m)
	m.kill()
}

// leaveAReceiptWithN1 stops n2 while n3 is down, and returns n2's disk.
func (s *story) leaveAReceiptWithN1() snapshot {
	s.n3.kill()
	s.save()
	s.run(replica.LeaseTime)
	s.stopCleanly(s.n2)
	return s.n2.snapshot()
}

// startN2WithoutAnElection waits until n2 is trusted. An election that n1 knew of would end the receipt anyway.
func (s *story) startN2WithoutAnElection() {
	s.keepFromStanding(s.n1)
	polls := s.keepFromStanding(s.n2)
	s.n2.start()
	s.until("n2's being trusted", func() bool { return s.state(s.n2).Trusted })
	polls.lift()
}

// saveBehindN1sBack has n2 and n3 save an event, and then takes n3 away and gives n2 an old disk after a reboot.
func (s *story) saveBehindN1sBack(old snapshot) {
	reconnect := s.isolate(s.n1)
	s.n3.start()
	s.save()
	s.n3.kill()
	s.n2.restore(old)
	s.n2.boot()
	s.n2.start()
	s.rules = nil
	reconnect()
}

func TestCleanlyStoppedNodesServeWithoutMarksWhileAThirdIsDown(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.kill()
		s.run(time.Second)
		for _, m := range []*machine{s.n2, s.n1, s.n1, s.n2} {
			s.stopCleanly(m)
			m.cutPower()
			m.start()
			s.expectService()
			s.run(time.Second)
		}
	})
}

func TestNodeWithItsMarkNeedsNoReceipt(t *testing.T) {
	t.Run("its holder has restarted", func(t *testing.T) {
		tell(t, threeNodes, func(s *story) {
			s.leaveAReceiptWithN1()
			s.restart(s.n1)
			s.n2.start()
			s.expectService()
		})
	})
	t.Run("both peers were up when it stopped", func(t *testing.T) {
		for _, down := range []nodeID{1, 3} {
			tell(t, threeNodes, func(s *story) {
				s.stopCleanly(s.n2)
				s.node(down).kill()
				s.n2.start()
				s.expectService()
			})
		}
	})
}

func TestReceiptIsGoodOnlyOnce(t *testing.T) {
	for name, stop := range map[string]func(*machine){"redeemed": (*machine).cutPower, "started with its mark": (*machine).kill} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				old := s.leaveAReceiptWithN1()
				stop(s.n2)
				s.startN2WithoutAnElection()
				s.saveBehindN1sBack(old)
				s.expectWait()
			})
		})
	}
}

func TestNodeWithItsMarkSpendsItsReceiptBeforeItVotes(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.leaveAReceiptWithN1()
		s.isolate(s.n1)
		s.n2.start()
		s.n3.start()
		s.run(time.Second)
		s.expectWait()
	})
}

// n2's disk names an earlier receipt than the one that n1 holds.
func TestReceiptIsGoodOnlyForItsOwnDisk(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		old := s.leaveAReceiptWithN1()
		s.n2.start()
		s.save()
		s.run(time.Second)
		s.stopCleanly(s.n2)
		s.n2.restore(old)
		s.n2.boot()
		s.n2.start()
		s.run(time.Second)
		s.expectWait()
	})
}

func TestLateDepositRevivesNoReceipt(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		late := s.intercept(2, 1, replica.Deposit)
		old := s.leaveAReceiptWithN1()
		s.startN2WithoutAnElection()
		late.deliver()
		s.saveBehindN1sBack(old)
		s.expectWait()
	})
}

// With other voters n2 can become trusted without a word to n1, so the receipt must end with the voters that it was for.
func TestReceiptEndsWithItsVoters(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.leaveAReceiptWithN1()
		s.n3.start()
		s.planner.want(0, 1, 2, 3, 4)
		s.until("a fourth voter", func() bool { return len(s.state(s.n1).Voters) == 4 })
		s.partition(s.n2, s.n3)
		s.partition(s.n2, s.node(4))
		s.n2.boot()
		s.n2.start()
		s.run(time.Second)
		s.expect(!s.state(s.n2).Trusted, "n2 redeemed its receipt")
	})
}

// n2 is still trying to leave its receipt when n3 returns and a fourth voter is added.
func TestReceiptIsNotTakenAmongFourVoters(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.n3.kill()
		s.run(time.Second)
		lost, p := s.intercept(2, 1, replica.Deposit), s.n2.process
		var waiting bool
		leave := func() {
			p.step(func() { waiting = p.host.LeaveReceipts() })
			s.run(50 * time.Millisecond)
		}
		leave()
		s.n3.start()
		s.planner.want(0, 1, 2, 3, 4)
		s.until("a fourth voter", func() bool { return len(s.state(s.n1).Voters) == 4 && s.state(s.n2).End == s.state(s.n1).End })
		lost.lift()
		leave()
		leave()
		s.expect(waiting, "n1 took the receipt")
		s.n2.kill()
	})
}

func TestNodeThatLeftAReceiptWithALostMachineGoesOnOnceThatIsGivenUp(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.leaveAReceiptWithN1()
		s.n1.kill()
		s.n2.start()
		s.n3.start()
		s.giveUp(s.n1)
		s.expectService()
	})
}

func TestAnOperatorCanVouchForACopyWhoseReceiptsHolderWasReplaced(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		reconnect, n4 := s.partition(s.n2, s.n3), s.node(4)
		s.run(2 * replica.LeaseTime)
		s.stopCleanly(s.n3)
		reconnect()
		s.planner.want(0, 2, 4, 3)
		s.until("the end of n1's copy", func() bool { return s.n1.view(0) == nil })
		n4.wipe()
		n4.start()
		s.n1.kill() // so that it misses the first probes
		s.n3.start()
		s.run(time.Second)
		s.n1.start()
		s.vouchWhenAsked()
		s.expectService()
	})
}
