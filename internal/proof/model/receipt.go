package model

// receipt is what a copy has left with another, and heldReceipt is that other's note of it. Tokens count the stops.
type (
	receipt struct {
		holder set
		token  uint8
		// marked says that the disk is known to be whole anyway.
		marked bool
	}
	heldReceipt struct {
		from  set
		token uint8
		since position
	}
)

// stoppedDisk is the disk of the first copy to leave a receipt, as it was then.
type stoppedDisk struct {
	of set
	ballot
	log log
	receipt
}

// leaveReceipt has a copy of three that is about to stop turn suspect, and name a holder.
func (r *run) leaveReceipt(n, holder node) bool {
	c := &r.copies[n]
	voters := c.log.end().voters()
	if int(r.used.stops) == r.Stops || c.trust != trusted || n == holder || voters.size() != 3 || !voters.has(n) || !voters.has(holder) {
		return false
	}
	if r.OnlyStoppedDisk && r.used.stops == 0 && r.state != initial(r.Bounds) {
		return false
	}
	r.say("%s leaves a receipt with %s", n, node(only(holder)))
	r.used.stops++
	c.term, c.trust, c.stopping, c.held = term{}, unproven, true, heldReceipt{}
	c.receipt = receipt{only(holder), r.used.stops, true}
	r.sync(n)
	if r.stopped.of == 0 && r.Losses > 0 {
		r.stopped = stoppedDisk{only(n), c.ballot, c.log, c.receipt}
	}
	return true
}

func (r *run) sendDeposit(n, holder node) bool {
	c := &r.copies[n]
	if !c.stopping || !c.receipt.holder.has(holder) {
		return false
	}
	r.send(n, holder, message{kind: deposit, log: c.log, token: c.receipt.token})
	return true
}

func (r *run) onDeposit(m message) {
	c := &r.copies[m.to]
	since := c.log.namedAt(c.log.length)
	voters := since.voters()
	ofThree := voters.size() == 3 && voters.has(m.from) && voters.has(m.to) || r.without(ReceiptIsForThree)
	if c.trust == trusted && ofThree && since == m.log.namedAt(m.log.length) {
		c.held = heldReceipt{only(m.from), m.token, since}
	}
}

// startAgain ends a clean stop, with the mark or without it. It loses nothing, so it needs no bound of its own.
func (r *run) startAgain(n, _ node) bool {
	if !r.copies[n].stopping {
		return false
	}
	if r.either() {
		r.say("%s starts with its mark", n)
		r.restart(n, trusted)
	} else {
		r.say("%s starts without its mark", n)
		r.restart(n, unproven)
	}
	return true
}

// restoreStoppedDisk reboots a copy on the disk that it left a receipt with. Like any old disk that nothing shows to be
// old, it is the only loss of its run.
func (r *run) restoreStoppedDisk(n, _ node) bool {
	c := &r.copies[n]
	if r.Losses != 1 || r.used.losses == 1 || !r.stopped.of.has(n) {
		return false
	}
	r.say("%s reboots on the disk that it stopped with", n)
	r.used.losses++
	c.onDisk, c.log, c.synced, c.receipt = r.stopped.ballot, r.stopped.log, r.stopped.log.length, r.stopped.receipt
	r.forgetPeers(n)
	c.restored = true
	r.restart(n, unproven)
	return true
}

// spendReceipt takes a probe, and returns the token that it redeems, or zero.
func (r *run) spendReceipt(m message) uint8 {
	c := &r.copies[m.to]
	held := c.held
	if !held.from.has(m.from) {
		return 0
	}
	if !r.without(ReceiptIsGoodOnce) {
		c.held = heldReceipt{}
	}
	if held.since != c.log.namedAt(c.log.length) && !r.without(ReceiptEndsWithItsVoters) {
		return 0
	}
	if r.without(ReceiptNamesItsDisk) {
		return m.token
	}
	return held.token
}

// redeems reports whether a reply to a probe makes a suspect trusted at once.
func (c *replica) redeems(m message) bool {
	return c.receipt.holder.has(m.from) && (c.receipt.marked || m.token == c.receipt.token)
}
