package tails

// pass is an answer on its way to the secondary that is to send it on. Anything may happen to its primary meanwhile.
type pass struct {
	epoch, event uint8
	// to must still be the holder with this name. batches is empty if no pass is under way.
	to, name uint8
	batches  set
}

// sealAnswer has the primary judge now what it would otherwise judge when the secondary's confirmation arrives.
func (s *search) sealAnswer(st state, epoch, event, id uint8) {
	p := &st.primaries[epoch]
	holders := p.holders[event] & one(p.node)
	if p.config.roster[id] != 0 {
		holders |= one(id)
	}
	if st.pass.batches != 0 || id == p.node || !p.admitted.has(event) || st.pending.has(event) || !p.isMajority(s.withoutLeaving(p, holders)) {
		return
	}
	st.pass = pass{epoch, event, id, p.config.roster[id], s.unheld(&st, epoch)}
	s.add(&st, "", "n%d is sent the answer that calls event %d pending", id, event)
}

func (s *search) passAnswer(st state) {
	m := st.pass
	if m.batches == 0 {
		return
	}
	n := &st.nodes[m.to]
	st.pass = pass{}
	if n.epoch > m.epoch && !st.succeeds(m.to, m.epoch) && s.keeps(ALaterEpochPassesNothing) || n.name != m.name {
		s.add(&st, "", "n%d drops the answer about event %d", m.to, m.event)
		return
	}
	if n.epoch = max(n.epoch, m.epoch); s.keeps(APasserHoldsTheBatches) {
		n.tail |= m.batches
	}
	st.pending |= one(m.event)
	s.add(&st, "", "n%d passes on the answer that calls event %d pending", m.to, m.event)
}
