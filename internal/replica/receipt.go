package replica

// A copy that stops while a third is down would leave its group waiting, should it return without its mark: it could not
// show that it and the third had not gone on together meanwhile. So it leaves a receipt with the other copy, and turns
// suspect. From then on it promises nothing until that holder has had a probe from it, and the first probe spends the
// receipt. A receipt that is still unspent therefore shows that the disk which names it has every promise.

// Receipt is what a copy has left with another. The zero value is none.
type Receipt struct {
	Holder NodeID
	Token  uint64
	// Marked says that the disk is known to be whole anyway, so the receipt need only be spent.
	Marked bool
}

// heldReceipt is the holder's side. It is only in memory, since forgetting it is safe.
type heldReceipt struct {
	from  NodeID
	token uint64
	// since names the voters for which it holds. With others, its owner could recover without the holder.
	since Position
	// spentBy is the nonce of the probe that spent it. That probe may be repeated.
	spentBy uint64
}

// deposit is the state of a copy that has left a receipt, and is about to stop.
type deposit struct {
	made, confirmed bool
}

// LeaveReceipt is called when the node is about to stop, and has handed over what it could. It reports whether the
// copy still waits for a holder to confirm; if so, it should be called again.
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

// onlyLivePartner returns the one of two other voters that is alive, if it is staying. With both alive, a receipt would
// only make the copy's return depend on one of them.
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

// spendReceipt takes a probe, and returns the token that it redeems, or zero.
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
