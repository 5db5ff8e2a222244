package replica

// Suppose that copy A is down, and B stops and reboots, which loses its disk mark. B is then a suspect that must hear from A,
// because an older disk of B could lack entries that A and B had committed together. The group would wait for A.
//
// To avoid that, B leaves a receipt with the third copy, the holder, and becomes a suspect before it stops. B can't vote or
// acknowledge again until it has probed the holder, and the holder invalidates the receipt at B's first probe. So if the
// receipt on B's disk is still valid, B has sent no vote or acknowledgement that this disk lacks.

// Receipt is a random token that a stopping copy gives to a peer, and saves on its own disk. Showing it after a restart proves
// that the disk is current. The zero value means no receipt.
type Receipt struct {
	Holder NodeID
	Token  uint64
	// Marked says that a disk mark or an operator has shown the disk to be current. The copy must still probe the holder, to
	// invalidate the token.
	Marked bool
}

// heldReceipt is the holder's record of a receipt. It is only in memory: losing it makes the owner recover as any suspect does.
type heldReceipt struct {
	from  NodeID
	token uint64
	// since identifies the membership in which the receipt is valid. In another, its owner could recover without probing the
	// holder.
	since Position
	// spentBy is the nonce of the probe that redeemed the token. A retransmission of that probe gets the same reply.
	spentBy uint64
}

// deposit is the state of a stopping copy that has sent a receipt, and awaits the holder's confirmation.
type deposit struct {
	made, confirmed bool
}

// LeaveReceipt gives a receipt to the only live peer, if there is exactly one. The node calls it just before it stops, after its
// handovers, and again for as long as it reports that the holder has yet to confirm.
func (c *Copy) LeaveReceipt() (waiting bool) {
	if !c.deposit.made {
		holder, ok := c.onlyLivePartner()
		if !ok || !c.trusted() {
			return false
		}
		c.deposit.made = true
		c.suspect(Unproven)
		c.ballot.Receipt = Receipt{Holder: holder, Token: c.env.Random() | 1, Marked: true}
		c.env.SaveBallot(c.ballot)
	}
	receipt, membership := c.ballot.Receipt, c.log.membership()
	if c.deposit.confirmed || receipt.Holder == 0 {
		return false
	}
	c.sendDurable(receipt.Holder, &Message{Kind: Deposit, Token: receipt.Token, Prev: membership.Since})
	return true
}

// onlyLivePartner returns the live one of the two other voters, if exactly one is alive and it is fit. With both alive, a receipt
// would only make the copy's restart depend on the holder.
func (c *Copy) onlyLivePartner() (partner NodeID, ok bool) {
	alive := 0
	for _, id := range c.log.membership().Voters {
		if id != c.self && c.env.Health(id).Alive {
			partner, alive = id, alive+1
		}
	}
	return partner, alive == 1 && c.isOneOfThreeWith(partner) && c.env.Health(partner).Fit
}

// isOneOfThreeWith reports whether the voters are this copy, the other and one more, so that neither recovers without the other.
func (c *Copy) isOneOfThreeWith(other NodeID) bool {
	membership := c.log.membership()
	_, _, wereFour := c.pendingChange(4, 3)
	return len(membership.Voters) == 3 && membership.has(c.self) && membership.has(other) && !wereFour
}

func (c *Copy) onDeposit(m *Message) {
	if !c.trusted() || m.Prev != c.log.membership().Since || !c.isOneOfThreeWith(m.From) {
		return
	}
	c.held = heldReceipt{from: m.From, token: m.Token, since: m.Prev}
	c.send(m.From, &Message{Kind: DepositReply, Token: m.Token})
}

// spendReceipt invalidates any receipt of the probe's sender. It returns the token if the probe has shown the right one, and
// otherwise zero.
func (c *Copy) spendReceipt(m *Message) uint64 {
	held := &c.held
	if held.from != m.From {
		return 0
	}
	if m.Token != held.token || held.spentBy != 0 && held.spentBy != m.Nonce || held.since != c.log.membership().Since {
		*held = heldReceipt{}
		return 0
	}
	held.spentBy = m.Nonce
	return held.token
}

// redeemed reports whether the holder's reply makes a suspect trusted.
func (c *Copy) redeemed() bool {
	receipt := c.ballot.Receipt
	reply := c.recovery.replies[receipt.Holder]
	return reply != nil && (receipt.Marked || reply.Token == receipt.Token)
}
