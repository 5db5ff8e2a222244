package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/wire/datagram"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/wire/socket"
)

// ticketRenewal is a small part of a ticket's life, since the ticket also sets the clock that dates datagrams.
const ticketRenewal = datagram.TicketLifetime / 6

// datagrams is the shell around the state machine's channels.
type datagrams struct {
	// socket is nil until the client has a ticket. It is set under the client's lock.
	socket socket.ClientDatagrams
	// receiving is held from reading the socket until the client's lock is taken, which keeps the datagrams in order.
	receiving sync.Mutex
	// queued says that the socket is to be flushed. It belongs to the client's lock.
	queued bool

	// These describe the ticket, and belong to the goroutine that renews it.
	lineage shardmap.Lineage
	renewAt flow.Instant
}

// renewTicketIfDue asks a few nodes at random, unless it is given sources.
// It also opens the socket, after the first ticket. While either fails, the client uses TCP.
func (c *Client) renewTicketIfDue(timeout time.Duration, sources []string) {
	d, lineage := &c.datagrams, c.directory.view().Lineage()
	if now() < d.renewAt && lineage == d.lineage {
		return
	}
	if sources == nil {
		sources = c.directory.sources(false)
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	ticket, err := retry.AnyOfSparingly(ctx, sources, func(ctx context.Context, addr string) (ticket datagram.Ticket, err error) {
		path := datagram.TicketPath + "?wall_ms=" + strconv.FormatInt(time.Now().UnixMilli(), 10)
		err = callNode(ctx, c.directory.boundClient(), addr, http.MethodPost, path, nil, &ticket)
		return ticket, err
	})
	if err != nil || !ticket.IsWhole() {
		return
	}
	d.lineage, d.renewAt = lineage, now()+ticketRenewal-rand.N(ticketRenewal/2) // so that clients which start together don't ask together
	udp := d.socket
	if udp == nil {
		if udp, err = c.openSocket(); err != nil {
			return
		}
	}
	c.lock(now()).SetTicket(ticket, time.Now())
	d.socket = udp
	c.unlock(thisGoroutine)
}

func (c *Client) openSocket() (socket.ClientDatagrams, error) {
	udp, err := socket.DialDatagrams()
	if err != nil {
		return nil, err
	}
	if err := udp.Watch(func() { c.receiveDatagrams(udp) }); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	context.AfterFunc(c.lifetime, func() {
		c.datagrams.receiving.Lock()
		defer c.datagrams.receiving.Unlock()
		_ = udp.Close() // a UDP socket holds nothing unsent
	})
	return udp, nil
}

// sendDatagram runs under the client's lock. Each new channel looks its node's name up again, as a dial would.
func (c *Client) sendDatagram(conn *client.Conn, packet []byte) {
	if !conn.Addr.IsValid() {
		var name string
		if node, ok := c.directory.view().Node(conn.Node); ok && !node.IsGivenUp() {
			name = node.Addr
		}
		var err error
		if conn.Addr, err = netip.ParseAddrPort(name); err != nil {
			go c.resolveAndSend(conn, name, bytes.Clone(packet))
			return
		}
	}
	c.datagrams.socket.Queue(conn.Addr, packet)
	c.datagrams.queued = true
}

// resolveAndSend calls the datagram refused if its node has no address. The dial that follows reports why.
func (c *Client) resolveAndSend(conn *client.Conn, name string, packet []byte) {
	addr, err := net.ResolveUDPAddr("udp", name)
	core := c.lock(now())
	defer c.unlock(thisGoroutine)
	if err != nil || addr.IP == nil {
		core.DatagramRefused(packet)
		return
	}
	if !conn.Addr.IsValid() {
		conn.Addr = addr.AddrPort()
	}
	c.sendDatagram(conn, packet)
}

var packetBuffers = sync.Pool{New: func() any { return new(socket.PacketBuffer) }}

// receiveDatagrams acts on all that has come. Any goroutine may call it.
func (c *Client) receiveDatagrams(udp socket.Datagrams) {
	prefetch.Value(c) // these load during the system call
	prefetch.Value(c.core)
	buffer := packetBuffers.Get().(*socket.PacketBuffer)
	defer packetBuffers.Put(buffer)
	for more := true; more; {
		var packets []socket.Packet
		c.datagrams.receiving.Lock()
		if packets, more = udp.Receive(buffer); len(packets) == 0 {
			c.datagrams.receiving.Unlock()
			continue
		}
		core := c.lock(now())
		c.datagrams.receiving.Unlock()
		core.PrefetchDatagrams(len(packets), func(i int) []byte { return packets[i].Bytes })
		for _, packet := range packets {
			if packet.Refused {
				core.DatagramRefused(packet.Bytes)
			} else {
				core.ReceiveDatagram(packet.Bytes)
			}
		}
		c.unlock(thisGoroutine)
	}
}

// runtimeSource draws from the runtime's ChaCha8, so that one channel's ID says nothing of the next.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }
