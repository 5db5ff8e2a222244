package eventloop

import "github.com/latelydb/lately/internal/tail"

// queuePasses copies the datagrams that the host passes on for other nodes. The result sends them. Without a socket they are lost, so
// their clients tell the primaries to send their own copies.
func (n *Node) queuePasses(passes []byte) (queuedAt *datagramSocket) {
	all := n.datagrams.Load()
	if len(passes) == 0 || all == nil {
		return nil
	}
	s := (*all)[0]
	for pass := range tail.Passes(passes) {
		s.queue(pass.To, pass.Packet)
	}
	return s
}
