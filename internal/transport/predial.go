package transport

// A node that joins or returns soon gets primaries. If every client dialed it only then, checks would wait behind a
// thousand handshakes. So a lane that is in use dials such a node beforehand. Nodes tell their clients when one has
// joined (wire.TagNodesChanged), and each client does its upkeep at another moment of the second.

// noteNewNodes marks the nodes that have joined, or changed their address, since the lane last looked.
func (l *lane) noteNewNodes(v *view) {
	if v.Version == l.mapVersion {
		return
	}
	for _, node := range v.Nodes {
		if node.Changed > l.mapVersion {
			l.peer(v, node.ID).predial = true
		}
	}
	l.mapVersion = v.Version
}

// predial connects to the nodes that are new, or whose connection broke.
func (l *lane) predial() {
	for _, p := range l.peers {
		if p.predial && p.link == nil {
			l.connect(p)
		}
	}
}
