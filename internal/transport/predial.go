package transport

// A node that joins or returns soon gets primaries. If every client dialed it only then, checks would wait behind a
// thousand handshakes. So a dispatcher that is in use dials such a node beforehand. Nodes tell their clients when one has
// joined (wire.TagNodesChanged), and each client does its maintenance at another moment of the second.

// noteNewNodes marks the nodes that have joined, or changed their address, since the dispatcher last looked.
func (d *dispatcher) noteNewNodes(v *view) {
	if v.Version == d.mapVersion {
		return
	}
	for _, node := range v.Nodes {
		if node.Changed > d.mapVersion {
			d.peer(v, node.ID).predial = true
		}
	}
	d.mapVersion = v.Version
}

// predial connects to the nodes that are new, or whose connection broke.
func (d *dispatcher) predial() {
	for _, p := range d.peers {
		if p.predial && p.link == nil {
			d.connect(p)
		}
	}
}
