package eventloop

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

var (
	ping = func() []byte {
		frame, start := wire.BeginRequest(nil, 0)
		return wire.EndFrame(wire.AppendOp(frame, new(wire.Op)), start)
	}()
	pong = wire.AppendReply(nil, wire.Reply{})
)

// newIdleLoop returns a loop of a node that has no copies. The test takes its turns.
func newIdleLoop() *loop {
	n := &Node{config: Config{Map: new(shardmap.Map)}}
	n.metrics = newMetrics(n)
	n.server = requests.New(requests.Config{Map: n.config.Map, ReadPath: replicaset.NewReadPath(0), Clock: systemClock{}, Metrics: n.metrics})
	return newLoop(n, 0)
}

// backloggedSession returns a session whose client has sent so many pings, and that client's end of the connection.
func backloggedSession(t *testing.T, n *Node, pings int) (*session, net.Conn) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { _ = client.Close() })
	conn, err := socket.Listener{Listener: listener}.Accept()
	must(err)
	stream, err := socket.Detach(conn)
	must(err)
	t.Cleanup(func() { _ = stream.Close() })
	_, err = client.Write(bytes.Repeat(ping, pings))
	must(err)
	must(stream.Await(time.Now().Add(time.Minute)))

	s := &session{
		readState: readState{stream: stream, returned: newSignal()},
		node:      n, in: wire.NewReader(stream, wire.MaxMessageBytes), buffers: connBuffers{conn: stream},
	}
	s.served = n.server.NewSession(s, func() wire.Rights { return 0 }, nil)
	return s, client
}

// pongsOf ends a session, and returns how many of its pings were answered.
func pongsOf(s *session, client net.Conn) int {
	s.stream.AwaitSent()
	s.stream.Shutdown()
	received, _ := io.Copy(io.Discard, client) // the unread pings may end it with a reset
	return int(received) / len(pong)
}

func TestAfterAStallATurnServesEveryClientAShareOfItsBacklog(t *testing.T) {
	const clients = 40
	share := flow.TurnShare(clients) / len(ping)
	l := newIdleLoop()
	sessions, conns := make([]*session, clients), make([]net.Conn, clients)
	for i := range sessions {
		sessions[i], conns[i] = backloggedSession(t, l.node, 4*share)
	}
	for _, s := range sessions {
		l.askers = append(l.askers, s)
	}
	l.answerChecks(now().Mono + time.Hour) // a turn that seems long stops for other work, of which this node has none
	for i, s := range sessions {
		if served := pongsOf(s, conns[i]); served == 0 || served > share {
			t.Errorf("client %d had %d requests served, and its share is %d", i, served, share)
		}
	}
}

func TestWritersWithABacklogTakeTurns(t *testing.T) {
	const clients = 40
	share := flow.FullBytes / 2 / len(ping)
	l := newIdleLoop()
	sessions, conns := make([]*session, clients), make([]net.Conn, clients)
	for i := range sessions {
		sessions[i], conns[i] = backloggedSession(t, l.node, share*3/2)
	}
	l.writers = slices.Clone(sessions)
	for range clients {
		l.admitWrites(0) // which leaves time for one
	}
	for i, s := range sessions {
		if served := pongsOf(s, conns[i]); served == 0 || served > share {
			t.Errorf("client %d had %d requests served, and its share is %d", i, served, share)
		}
	}
}

// The writer is known only to the poller, behind more connections than a loop serves at a time.
func TestOnePollFindsOtherWorkBehindManyConnections(t *testing.T) {
	l := newIdleLoop()
	n := l.node
	if err := n.loops.open(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.loops.poller.Close() })
	var writer *session
	for range 4 * askersAtOnce {
		writer, _ = backloggedSession(t, n, 1)
		if err := n.loops.poller.Add(writer.stream, writer); err != nil {
			t.Fatal(err)
		}
	}
	if l.poll(0); !slices.Contains(l.writers, writer) {
		t.Error("the last connection in the poller's queue was not claimed")
	}
}

// slowAsker takes a whole turn's time.
type slowAsker struct{ served *[]*slowAsker }

func (a *slowAsker) weight() int      { return 1 }
func (a *slowAsker) leavesLoop() bool { return true }

func (a *slowAsker) receive(*requests.Worker, int) {
	*a.served = append(*a.served, a)
	time.Sleep(2 * flow.AnswerBudget)
}

// busySocket is a datagramSocket whose turn is a slowAsker's.
type busySocket struct{ slowAsker }

func (*busySocket) weight() int { return new(datagramSocket).weight() }

func TestALoopLeavesTheSecondSocketForDatagramsToAnother(t *testing.T) {
	l := newIdleLoop()
	var served []*slowAsker
	l.askers = []asker{&busySocket{slowAsker{&served}}, &busySocket{slowAsker{&served}}}
	if l.answerChecks(now().Mono); len(served) != 1 || l.node.loops.askers.len() != 1 {
		t.Errorf("the loop served %d sockets, and left %d", len(served), l.node.loops.askers.len())
	}
}

func TestALongTurnEndsAndLeavesItsAskersToAnyLoopInOrder(t *testing.T) {
	first := newIdleLoop()
	loops := []*loop{first, newLoop(first.node, 1)}
	var askers, served []*slowAsker
	for range 3 * askersAtOnce {
		a := &slowAsker{&served}
		askers, first.askers = append(askers, a), append(first.askers, a)
	}
	for turn := range 3 {
		if loops[turn%2].answerChecks(now().Mono); !slices.Equal(served, askers[:(turn+1)*askersAtOnce]) {
			t.Fatalf("after %d turns, %d askers were served, or not in their order", turn+1, len(served))
		}
	}
}

// peerFunc is a peerSource that has one frame's work.
type peerFunc func()

func (f peerFunc) receive()       { f() }
func (peerFunc) leavesLoop() bool { return true }

func TestAnotherLoopCanAnswerTheChecksOfOneThatStallsOverItsPeers(t *testing.T) {
	stalled := newIdleLoop()
	other := newLoop(stalled.node, 1)
	stalled.node.tickAt.Store(int64(flow.Never))
	stalled.node.loops.limit.Store(2)
	stalled.node.pageReads = disk.NewReadQueue(-1, nil)
	var served []*slowAsker
	stalled.askers = []asker{&slowAsker{&served}}
	stalled.peers = []peerSource{peerFunc(func() {
		if other.answerChecks(now().Mono); len(served) != 1 {
			t.Error("the checks wait for the loop that has found them")
		}
	})}
	if stalled.turn(); len(served) != 1 {
		t.Errorf("the checks had %d turns", len(served))
	}
}
