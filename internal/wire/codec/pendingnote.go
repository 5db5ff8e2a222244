package codec

// PendingNote is what a primary logs about the pending events that its shard may lack. It needs RulesV6.
// An empty note says that a new primary can't rule out a loss yet. From RulesV7 on, the shard then keeps its IDs for a top-up.
type PendingNote struct {
	// Settled says that the shard takes pending events, and that the log lacks none that an earlier primary has counted.
	Settled bool
	// Silent are senders that may have died with all the holders of their pending events, whose times are in LostIn.
	Silent Roster
	LostIn Period
	// Answered are senders of an earlier Silent that have since saved or marked all their events.
	Answered Roster
}

// Command returns the command of KindNotePending.
func (n PendingNote) Command() []byte {
	command := []byte{byte(KindNotePending), 0}
	if n.Settled {
		command[1] = 1
	}
	return n.Answered.AppendTo(n.LostIn.AppendTo(n.Silent.AppendTo(command)))
}

func (n *PendingNote) read(r *Reader) {
	*n = PendingNote{Settled: r.Int(1) == 1, Silent: r.Roster(), LostIn: r.Period(), Answered: r.Roster()}
}
