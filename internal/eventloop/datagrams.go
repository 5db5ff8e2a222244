package eventloop

import (
	"net/netip"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/datagram"
	"github.com/latelydb/lately/internal/wire/socket"
)

// DatagramAccess says who may send a node datagrams. Loops call its methods, so neither may block.
type DatagramAccess interface {
	Issuer(shardmap.Lineage) datagram.Issuer
	// Grant gives the functions that ServeClient takes, for a ticket's holder.
	Grant(holder datagram.Holder, from netip.AddrPort) (rights func() wire.Rights, audit func(act string))
}

// datagramSocket is one of a node's UDP sockets. A loop claims it as it claims a connection.
type datagramSocket struct {
	readState
	node     *Node
	socket   socket.Datagrams
	listener *datagram.Listener[*requests.Session]
	// lineage is that of the tickets which its channels were opened with.
	lineage shardmap.Lineage
	// worker is that of the loop which has claimed the socket.
	worker *requests.Worker
	// watched says that it is in the poller.
	watched bool
	// hasChannels is as of its last turn.
	hasChannels atomic.Bool
	// corks counts the loops that are about to flush the socket, so that replies share a system call.
	corks  atomic.Int64
	sent   prometheus.Counter
	buffer socket.PacketBuffer
}

// maxDatagramSockets lets one loop answer while another is held up. With more sockets, fewer datagrams would share a system call.
const maxDatagramSockets = 2

// datagramSockets are all of a node's. A nil pointer stands for none.
type datagramSockets []*datagramSocket

func (all *datagramSockets) each(do func(*datagramSocket)) {
	if all != nil {
		for _, s := range *all {
			do(s)
		}
	}
}

// ServeDatagrams serves clients on a UDP address until the node stops.
func (n *Node) ServeDatagrams(addr netip.AddrPort, access DatagramAccess) error {
	sent := promauto.With(n.config.Metrics).NewCounter(prometheus.CounterOpts{Name: "lately_datagrams_sent_total", Help: "Datagrams sent to clients."})
	var all datagramSockets
	for range min(cores(), maxDatagramSockets) {
		udp, stream, err := socket.ListenDatagrams(addr)
		if err != nil {
			return err
		}
		s := &datagramSocket{readState: readState{stream: stream}, node: n, socket: udp, sent: sent}
		s.listener = datagram.NewListener(datagram.Config[*requests.Session]{
			Self: n.config.Self, Issuer: func() datagram.Issuer { return access.Issuer(s.lineage) }, Emit: s.send,
			Accept: func(holder datagram.Holder, channel *datagram.Channel) (*requests.Session, bool) {
				rights, audit := access.Grant(holder, channel.From)
				if rights() == 0 {
					return nil, false
				}
				return n.server.NewSession(channel, rights, audit), true
			},
			Ended: s.endSession,
		})
		n.closeAfterLoops(stream)
		if err := s.setWatched(true); err != nil {
			return err
		}
		all = append(all, s)
	}
	n.datagrams.Store(&all)
	if err := n.listenForPeers(addr, len(all), sent); err != nil {
		n.log.Warn("can't listen for other nodes' datagrams, so checks will take longer", "error", err)
	}
	return nil
}

func (n *Node) closeAfterLoops(udp *socket.Stream) {
	n.goroutines.Go(func() {
		<-n.loops.stopped
		_ = udp.Close() // a UDP socket holds nothing unsent
	})
}

func (s *datagramSocket) send(to netip.AddrPort, packet []byte) {
	s.socket.Queue(to, packet)
	if s.sent.Inc(); s.corks.Load() == 0 {
		s.socket.Flush()
	}
}

// endSession first runs the operations that came ahead of the channel's end.
func (s *datagramSocket) endSession(session *requests.Session) {
	s.worker.Flush()
	s.node.server.EndSession(session)
}

// cork holds replies back until uncork.
func (s *datagramSocket) cork() { s.corks.Add(1) }

func (s *datagramSocket) uncork() {
	s.corks.Add(-1)
	s.socket.Flush()
}

func (s *datagramSocket) joinQueue(l *loop) { l.askers = append(l.askers, s) }

// giveTurn has a loop serve the socket although no datagram may have come. Only in a turn does the listener end the channels of
// clients that have gone.
func (s *datagramSocket) giveTurn() {
	loops := &s.node.loops
	if s.hasChannels.Load() && s.claim(flow.Instant(loops.emptiedAt.Load())) {
		loops.askers.exchange([]asker{s}, 0)
		loops.wakeBy(0)
	}
}

// weight leaves the node's other sockets to other loops.
func (s *datagramSocket) weight() int { return askersAtOnce }

// datagramsPerTurn take a little over flow.AnswerBudget to answer.
const datagramsPerTurn = 96

// receive stands for many clients, so it counts datagrams, whatever their size. It sends each client its replies together, as
// a connection would. Otherwise a backlog would cost more for each check than the load that has caused it.
func (s *datagramSocket) receive(worker *requests.Worker, bytes int) {
	s.allow(bytes)
	s.worker = worker
	s.cork()
	worker.HoldReplies()
	for taken, more := 0, true; more && taken < datagramsPerTurn; {
		var packets []socket.Packet
		packets, more = s.socket.Receive(&s.buffer)
		taken += len(packets)
		s.serve(worker, packets)
	}
	worker.Flush()
	s.uncork()
	s.hasChannels.Store(s.listener.HasChannels())
}

func (s *datagramSocket) serve(worker *requests.Worker, packets []socket.Packet) {
	if lineage := s.node.shards.Load().Lineage(); lineage != s.lineage {
		s.lineage = lineage
		s.listener.EndAll()
	}
	at := now() // read after the datagrams, or a pause of this process would make them seem ahead
	s.listener.Advance(at.Mono, at.WallMs)
	s.node.loops.arrivals.Add(int64(len(packets)))
	s.listener.Prefetch(len(packets), func(i int) []byte { return packets[i].Bytes }, (*requests.Session).Prefetch)
	for _, packet := range packets {
		s.listener.Receive(packet.Peer, packet.Bytes, func(session *requests.Session, message []byte) error {
			return worker.Receive(session, message, s.notBefore)
		})
	}
}

func (s *datagramSocket) leavesLoop() bool { return s.release() }
