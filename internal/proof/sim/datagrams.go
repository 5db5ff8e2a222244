package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// ticketRenewal is far shorter than in package transport, since the simulated clocks drift far more than real ones.
const ticketRenewal = 10 * time.Second

var ticketIssuer = datagram.NewIssuer(make([]byte, 32), [16]byte{}, shardmap.Lineage{})

// datagramSocket is a process's UDP socket. A client's address is only a port.
type datagramSocket = *datagram.Listener[*requestQueue]

// useDatagrams gives the client a ticket now, and new ones for as long as it lives.
func (l *caller) useDatagrams() {
	l.step(func() {
		l.core.SetTicket(ticketIssuer.Issue(datagram.Holder{}, l.c.trueMs()), time.UnixMilli(l.c.trueMs()))
		l.c.after(ticketRenewal, l.useDatagrams)
	})
}

// changePort is what a NAT does once it has forgotten the client.
func (l *caller) changePort() {
	n := &l.c.network
	n.ports = append(n.ports, l)
	l.port = uint16(len(n.ports))
}

// carryDatagram loses, doubles and reorders as the network's conditions say.
func (n *network) carryDatagram(l link, wait time.Duration, packet []byte, arrive func()) {
	n.c.stats["datagrams"]++
	if n.cuts[l] == 0 && (n.dropsDatagram == nil || !n.dropsDatagram(l, packet)) {
		n.c.after(wait+n.delays[l], func() { n.carry(arrive) })
	}
}

func (l *caller) sendDatagram(on *client.Conn, packet []byte) {
	c, to, port, packet := l.c, on.Node, l.port, bytes.Clone(packet)
	l.packets++
	c.logf("%v -> n%d: a datagram of %d bytes", l, to, len(packet))
	c.network.carryDatagram(link{l.id, to}, 0, packet, func() {
		if p := c.network.route(to); p != nil {
			p.perform(func() { p.receiveDatagram(l, port, packet) })
		} else if !c.node(to).off {
			c.network.carryDatagram(link{to, l.id}, 0, packet, func() { l.step(func() { l.core.DatagramRefused(packet) }) })
		}
	})
}

func (p *process) receiveDatagram(from *caller, port uint16, packet []byte) {
	if p.socket == nil {
		p.socket = datagram.NewListener(datagram.Config[*requestQueue]{
			Self: p.id, Issuer: func() datagram.Issuer { return ticketIssuer }, Emit: p.sendDatagram,
			Accept: func(_ datagram.Holder, channel *datagram.Channel) (*requestQueue, bool) {
				p.c.stats["channels opened"]++
				return &requestQueue{session: p.newSession(channel)}, true
			},
			Ended: p.endSession,
		})
	}
	p.packets++
	p.socket.Advance(p.Mono(), p.WallMs())
	p.socket.Receive(netip.AddrPortFrom(netip.IPv6Loopback(), port), packet, func(q *requestQueue, message []byte) error {
		if p.c.trace != nil {
			p.c.logf("%v <- %v%s", p, from, describeRequests(slices.Values([][]byte{message})))
		}
		p.c.stats["requests in datagrams"]++
		q.requests = append(q.requests, bytes.Clone(message))
		p.requestsArrived(q)
		return nil
	})
}

func (p *process) sendPasses(passes []byte) {
	for range tail.Passes(passes) {
		p.c.stats[answersPassed]++
	}
	if len(passes) > 0 {
		(&tail.Passer{Send: p.sendDatagram}).Pass(passes)
	}
}

const answersPassed = "answers passed on"

func (p *process) sendDatagram(to netip.AddrPort, packet []byte) {
	l, packet := p.c.network.ports[to.Port()-1], bytes.Clone(packet)
	l.packets++
	p.packets++
	p.c.network.carryDatagram(link{p.id, l.id}, p.spent, packet, func() {
		if l.port == to.Port() {
			l.c.logf("%v <- %v: a datagram of %d bytes", l, p, len(packet))
			l.step(func() { l.core.ReceiveDatagram(packet) })
		}
	})
}
