package tails

// succeeds reports whether a node has entered the epoch after this one as the successor of a seamless handover, and has yet to lead.
func (st *state) succeeds(id, epoch uint8) bool {
	return epoch < st.newest && st.nodes[id].epoch == epoch+1 && st.primaries[epoch+1].holdsOldTail && st.primaries[epoch+1].node == id
}

// handOver has a third node vote for the successor of a primary whose log is frozen. The old primary goes on in its epoch.
func (s *search) handOver(from state, successor uint8) {
	old := from.primaries[from.newest]
	if !s.Handovers || from.newest+1 == s.Epochs || !old.isAlive || !old.isSettled || old.isChanging || successor == old.node {
		return
	}
	for voter := range s.Nodes {
		if voters := one(voter) | one(successor); voter != old.node && from.voters&voters == voters && voters.majorityOf(from.voters) {
			st := from
			st.newest++
			st.primaries[st.newest] = primary{node: successor, isAlive: true, holdsOldTail: true, config: st.config}
			st.nodes[successor].epoch = st.newest
			if st.takeReport(st.newest, voter); !s.keeps(ASuccessorReportsLast) {
				st.takeReport(st.newest, successor)
			}
			s.add(&st, "", "n%d, which n%d has voted for, goes on holding the old tail", successor, voter)
		}
	}
}

// lead may come at any time, since the successor doesn't wait long for the old primary.
func (s *search) lead(st state, epoch uint8) {
	p := &st.primaries[epoch]
	if p.holdsOldTail = false; s.keeps(ASuccessorReportsLast) {
		st.takeReport(epoch, p.node)
	}
	s.add(&st, "", "n%d leads epoch %d", p.node, epoch)
}

// inherits reports whether a new primary may answer with no flag before its rescue has committed.
func (s *search) inherits(p *primary) bool {
	return s.Handovers && (p.rulesOutLoss() || !s.keeps(AnHeirHasEnoughTails))
}

// missedBy judges an unflagged answer of a primary that isn't settled, which counts only the log and the tails that it has.
func (st *state) missedBy(epoch uint8) (violation string) {
	p := &st.primaries[epoch]
	for earlier := range epoch {
		if !p.isSettled && !st.isMarked && st.pending&st.bornIn[earlier]&^st.saved&^p.rescued != 0 {
			return "an answer misses a pending event"
		}
	}
	return ""
}
