// Package tails restates the rules of docs/internals/pending.md for one shard, and visits every state within small bounds.
//
// It takes the log for granted, since package model checks that: an entry commits once a majority is in its primary's epoch, and a
// later primary may commit the one that was under way. It leaves out time, so a deposed primary may go on for ever. A killed process
// keeps its tail, and so is only a primary that does nothing more.
package tails

import (
	"fmt"
	"math/bits"
	"slices"
)

// Rule is one that a search can do without, to show that it is needed.
type Rule uint8

// The rules.
const (
	AllRules Rule = iota
	AnswersAreConfirmed
	AMajorityHoldsAPendingEvent
	ALaterEpochHoldsNoMore
	ReportedTailsAreSaved
	OnlyListedHoldersCount
	LostMemoryHasANewName
	ALeavingHolderCountsNoMore
	ChangesFollowTheTail
	ASuccessorAwaitsEnoughHolders
	OnlyASettledPrimaryTrims
	ALaterEpochPassesNothing
	APasserHoldsTheBatches
	ASuccessorReportsLast
	AnHeirHasEnoughTails
	OnlyHeldBatchesAreLeftOut
	RuleCount
)

// Bounds limit a search. A fourth node can replace a voter.
type Bounds struct {
	Nodes, Epochs, Events, Reboots, Changes uint8
	// Handovers lets a successor hold the old epoch's tail after its election, and any new primary admit events before its rescue commits.
	Handovers bool
	Without   Rule
}

const maxNodes, maxEpochs, maxEvents = 4, 3, 2

// set has a bit for each node, or for each event.
type set uint8

func one(i uint8) set               { return 1 << i }
func (s set) has(i uint8) bool      { return s&one(i) != 0 }
func (s set) majorityOf(v set) bool { return 2*bits.OnesCount8(uint8(s&v)) > bits.OnesCount8(uint8(v)) }

// config is what the log says of who holds tails. The roster has a holder's name, or 0, for each node.
type config struct {
	voters set
	roster [maxNodes]uint8
}

type node struct {
	epoch, name uint8
	tail        set
}

type primary struct {
	node               uint8
	isAlive, isSettled bool
	// holdsOldTail marks a successor that has its votes, and has yet to lead.
	holdsOldTail bool
	// config is as it has applied it. If isChanging, it has proposed next behind the events in logged.
	config, next config
	isChanging   bool
	logged       set
	// admitted are its own events, and holders has the nodes that have confirmed each.
	admitted set
	holders  [maxEvents]set
	// replied have sent their tails, of which those in reported are on the roster, and have the events in rescued.
	replied, reported, rescued set
}

type state struct {
	nodes [maxNodes]node
	// primaries are by epoch, from 0. served is the last epoch that has committed anything, and settled the last that was settled.
	primaries               [maxEpochs]primary
	newest, served, settled uint8
	config
	// saved and pending are sets of events, and bornIn has those of each epoch.
	saved, pending           set
	bornIn                   [maxEpochs]set
	isMarked                 bool
	events, reboots, changes uint8
	pass                     pass
}

// step is a way from one state to another, with the promise that it breaks, if any.
type step struct {
	state
	format    string
	a, b      uint8
	violation string
}

func (s step) story() string { return fmt.Sprintf(s.format, s.a, s.b) }

type search struct {
	Bounds
	steps []step
}

func (s *search) keeps(rule Rule) bool { return s.Without != rule }

func (s *search) add(to *state, violation, format string, a, b uint8) {
	for epoch := range to.settled {
		if to.pending&to.bornIn[epoch]&^to.saved != 0 && !to.isMarked {
			violation = "a pending event is neither saved nor marked"
		}
	}
	for epoch := range to.newest + 1 { // forgetting what no longer matters makes states alike
		if p := &to.primaries[epoch]; (!p.isAlive || to.nodes[p.node].epoch != epoch) && (!p.isChanging || epoch < to.served) {
			*p = primary{}
		}
	}
	s.steps = append(s.steps, step{*to, format, a, b, violation})
}

// Check returns how many states it has visited, and a shortest story that breaks a promise, if there is one.
func Check(b Bounds) (states int, story []string) {
	first := state{config: config{0b111, [maxNodes]uint8{1, 1, 1}}, nodes: [maxNodes]node{{name: 1}, {name: 1}, {name: 1}, {name: 1}}}
	first.primaries[0] = primary{isAlive: true, isSettled: true, config: first.config}
	s := &search{Bounds: b}
	all, parents, seen := []state{first}, []int{0}, map[state]bool{first: true}
	for at := 0; at < len(all); at++ {
		for _, next := range s.successors(all[at]) {
			if next.violation != "" {
				story = []string{next.violation, next.story()}
				for ; at > 0; at = parents[at] {
					steps := s.successors(all[parents[at]])
					story = append(story, steps[slices.IndexFunc(steps, func(x step) bool { return x.state == all[at] })].story())
				}
				slices.Reverse(story)
				return len(all), story
			}
			if !seen[next.state] {
				seen[next.state], all, parents = true, append(all, next.state), append(parents, at)
			}
		}
	}
	return len(all), nil
}

func (s *search) successors(from state) []step {
	s.steps = s.steps[:0]
	s.passAnswer(from)
	for id := range s.Nodes {
		s.reboot(from, id)
		s.elect(from, id)
		s.handOver(from, id)
	}
	for epoch := range from.newest + 1 {
		p := &from.primaries[epoch]
		if !p.isAlive || from.nodes[p.node].epoch != epoch {
			continue
		}
		if p.holdsOldTail {
			s.lead(from, epoch)
			continue
		}
		s.read(from, epoch)
		s.admit(from, epoch)
		s.commit(from, epoch)
		for id := range s.Nodes {
			s.forward(from, epoch, id)
			s.report(from, epoch, id)
			s.change(from, epoch, id)
		}
		for event := range from.events {
			s.answer(from, epoch, event)
			for id := range s.Nodes {
				s.sealAnswer(from, epoch, event, id)
			}
		}
	}
	return s.steps
}

// isMajority asks both memberships during a change.
func (p *primary) isMajority(nodes set) bool {
	return nodes.majorityOf(p.config.voters) && (!p.isChanging || nodes.majorityOf(p.next.voters))
}

// notBeyond returns the nodes that have entered no later epoch.
func (st *state) notBeyond(epoch uint8) (nodes set) {
	for id, n := range st.nodes {
		if n.epoch <= epoch || st.succeeds(uint8(id), epoch) {
			nodes |= one(uint8(id))
		}
	}
	return nodes
}

func (s *search) reboot(st state, id uint8) {
	if st.reboots == s.Reboots {
		return
	}
	st.reboots++
	if st.nodes[id].tail = 0; s.keeps(LostMemoryHasANewName) {
		st.nodes[id].name++
	}
	for i := range st.newest + 1 {
		st.primaries[i].isAlive = st.primaries[i].isAlive && st.primaries[i].node != id
	}
	s.add(&st, "", "n%d loses its memory, and is now holder %d", id, st.nodes[id].name)
}

// read is atomic, since a confirmation that comes later can only be refused more often.
func (s *search) read(st state, epoch uint8) {
	isConfirmed := st.primaries[epoch].isMajority(st.notBeyond(epoch)) || !s.keeps(AnswersAreConfirmed)
	if isConfirmed && st.served > epoch {
		s.add(&st, "an answer is stale", "n%d answers in epoch %d", st.primaries[epoch].node, epoch)
	}
}

func (s *search) admit(st state, epoch uint8) {
	p, event := &st.primaries[epoch], st.events
	if event == s.Events || !p.isSettled && !s.inherits(p) {
		return
	}
	st.events++
	st.bornIn[epoch] |= one(event)
	p.admitted |= one(event)
	s.hold(&st, epoch, p.node, p.admitted)
	s.add(&st, "", "n%d admits event %d", p.node, event)
}

func (s *search) hold(st *state, epoch, id uint8, sent set) {
	p, n := &st.primaries[epoch], &st.nodes[id]
	if p.isSettled || !s.keeps(OnlyASettledPrimaryTrims) {
		for earlier := range epoch {
			n.tail &^= st.bornIn[earlier]
		}
		n.tail &^= st.bornIn[epoch] &^ p.admitted
	}
	n.tail |= sent
	for event := range st.events {
		if p.admitted.has(event) && (n.name == p.config.roster[id] || !s.keeps(OnlyListedHoldersCount)) {
			p.holders[event] |= one(id)
		}
	}
}

// unheld returns the events that a primary forwards. It leaves out those that a majority holds, and counts the receiver among their holders too.
func (s *search) unheld(st *state, epoch uint8) set {
	if !s.keeps(OnlyHeldBatchesAreLeftOut) {
		return st.primaries[epoch].admitted & one(st.events-1)
	}
	return st.primaries[epoch].admitted &^ st.pending
}

func (s *search) forward(st state, epoch, id uint8) {
	if n := &st.nodes[id]; n.epoch <= epoch || st.succeeds(id, epoch) || !s.keeps(ALaterEpochHoldsNoMore) {
		n.epoch = max(n.epoch, epoch)
		s.hold(&st, epoch, id, s.unheld(&st, epoch))
		s.add(&st, "", "n%d takes the tail of epoch %d", id, epoch)
	}
}

func (s *search) withoutLeaving(p *primary, holders set) set {
	for id := range s.Nodes {
		if p.isChanging && p.next.roster[id] != p.config.roster[id] && s.keeps(ALeavingHolderCountsNoMore) {
			holders &^= one(id)
		}
	}
	return holders
}

func (s *search) answer(st state, epoch, event uint8) {
	p := &st.primaries[epoch]
	if p.admitted.has(event) && (p.isMajority(s.withoutLeaving(p, p.holders[event])) || !s.keeps(AMajorityHoldsAPendingEvent)) {
		st.pending |= one(event)
		s.add(&st, st.missedBy(epoch), "n%d calls event %d pending", p.node, event)
	}
}

// change proposes that a holder leave or join, or that the spare node replace a voter.
func (s *search) change(from state, epoch, id uint8) {
	old := from.primaries[epoch]
	if from.changes == s.Changes || !old.isSettled || old.isChanging || !old.config.voters.has(id) {
		return
	}
	propose := func(next config, format string) {
		st := from
		p := &st.primaries[epoch]
		if st.changes, p.isChanging, p.next = st.changes+1, true, next; s.keeps(ChangesFollowTheTail) {
			p.logged = p.admitted
		}
		s.add(&st, "", format, p.node, id)
	}
	next := old.config
	if next.roster[id] != 0 {
		next.roster[id] = 0
		propose(next, "n%d proposes that n%d leave the roster")
	} else {
		next.roster[id] = from.nodes[id].name
		propose(next, "n%d proposes that n%d join the roster")
	}
	if spare := set(1<<s.Nodes-1) &^ old.config.voters; spare != 0 && id != old.node {
		propose(config{old.config.voters&^one(id) | spare, old.config.roster}, "n%d proposes to replace the voter n%d")
	}
}

// commit takes a primary's next entry: a change, its admitted events, or a successor's rescue with a mark if need be.
func (s *search) commit(st state, epoch uint8) {
	p, violation := &st.primaries[epoch], ""
	if !p.isMajority(st.notBeyond(epoch)) || epoch < st.newest && st.primaries[epoch+1].holdsOldTail {
		return
	}
	for id := range s.Nodes {
		st.nodes[id].epoch = max(st.nodes[id].epoch, epoch*uint8(p.config.voters>>id&1))
	}
	switch st.served = epoch; {
	case p.isChanging:
		for event := range p.holders {
			for id := range s.Nodes {
				if p.next.roster[id] != p.config.roster[id] && s.keeps(ALeavingHolderCountsNoMore) {
					p.holders[event] &^= one(id)
				}
			}
		}
		st.saved, st.config, p.admitted = st.saved|p.logged, p.next, p.admitted&^p.logged
		p.config, p.next, p.isChanging, p.logged = p.next, config{}, false, 0
	case p.isSettled:
		st.saved, p.admitted, p.holders = st.saved|p.admitted, 0, [maxEvents]set{}
	default:
		if s.keeps(ReportedTailsAreSaved) {
			st.saved |= p.rescued
		}
		if !p.rulesOutLoss() && s.keeps(ASuccessorAwaitsEnoughHolders) {
			if st.isMarked = true; st.reboots == 0 || st.reboots == 1 && p.config.voters&^p.replied == 0 {
				violation = "one failure has marked the shard"
			}
		}
		p.isSettled, st.settled, p.replied, p.reported, p.rescued = true, epoch, 0, 0, 0
	}
	s.add(&st, violation, "n%d commits in epoch %d", p.node, epoch)
}

func (p *primary) rulesOutLoss() bool {
	var silent set
	for id, name := range p.config.roster {
		if name != 0 && !p.reported.has(uint8(id)) {
			silent |= one(uint8(id))
		}
	}
	return !silent.majorityOf(p.config.voters)
}

func (st *state) takeReport(epoch, id uint8) {
	p, n := &st.primaries[epoch], &st.nodes[id]
	if n.epoch, p.replied = epoch, p.replied|one(id); n.name == p.config.roster[id] {
		p.reported, p.rescued = p.reported|one(id), p.rescued|n.tail
	}
}

func (s *search) report(st state, epoch, id uint8) {
	if !st.primaries[epoch].isSettled && st.nodes[id].epoch <= epoch {
		st.takeReport(epoch, id)
		s.add(&st, "", "n%d reports its tail to epoch %d", id, epoch)
	}
}

// elect tries every set of voters, with and without the change that the last primary had under way.
func (s *search) elect(from state, candidate uint8) {
	if from.newest+1 == s.Epochs {
		return
	}
	last := from.primaries[from.served]
	for voters := range set(1 << s.Nodes) {
		if !voters.has(candidate) || !from.voters.has(candidate) || !voters.majorityOf(from.voters) {
			continue
		}
		s.takeOver(from, candidate, voters, "n%d is elected by %04b")
		if st := from; last.isChanging && last.isMajority(voters) && last.next.voters.has(candidate) {
			st.saved, st.config, st.served = st.saved|last.logged, last.next, st.newest+1
			s.takeOver(st, candidate, voters, "n%d is elected by %04b, and commits the change")
		}
	}
}

func (s *search) takeOver(st state, candidate uint8, voters set, format string) {
	st.newest++
	st.primaries[st.newest] = primary{node: candidate, isAlive: true, config: st.config}
	for id := range s.Nodes {
		if voters.has(id) {
			st.takeReport(st.newest, id)
		}
	}
	s.add(&st, "", format, candidate, uint8(voters))
}
