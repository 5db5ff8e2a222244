package replicaset

// A primary admits imports as fast as it and one secondary can apply them. A slower third copy must apply them too, and the
// live writes of the shards that its node leads would queue behind them. So that node says that it is behind, and its peers
// slow their imports down meanwhile.

// NoteBehind is called while the node has live writes, and is behind with applying. Its peers hear of that at once.
func (h *Host) NoteBehind() {
	if h.now.Mono >= h.behindUntil {
		h.tickAt, h.beatAt = h.now.Mono, h.now.Mono
	}
	h.behindUntil = h.now.Mono + beatInterval
}

// PeerIsBehind reports whether a node that shares a group with this one has just said that it is behind.
func (h *Host) PeerIsBehind() bool { return h.now.Mono < h.peerBehindUntil }
