package node

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

// backloggedSession returns a session whose client has sent some bytes, and that client's connection.
func backloggedSession(t *testing.T, n *Node, listener net.Listener, backlog []byte) (*session, net.Conn) {
	t.Helper()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	stream, err := socket.Detach(conn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = stream.Close() })
	if _, err := client.Write(backlog); err != nil {
		t.Fatal(err)
	}
	if err := stream.Await(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	return &session{
		node: n, stream: stream, in: wire.NewReader(stream, wire.MaxMessageBytes), buffers: connBuffers{conn: stream},
		out: &outbox{stream: stream, sent: func() {}}, currentRights: func() wire.Rights { return 0 }, everRead: true,
	}, client
}

func TestAfterAStallATurnServesEveryClientAShareOfItsBacklog(t *testing.T) {
	const clients = 40
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	ping, pong := wire.AppendPing(nil, 1), wire.AppendReply(nil, wire.Reply{Tag: 1})
	share := flow.TurnShare(clients) / len(ping)

	server := requestServer{node: &Node{}}
	sessions, conns := make([]*session, clients), make([]net.Conn, clients)
	for i := range sessions {
		sessions[i], conns[i] = backloggedSession(t, server.node, socket.Listener{Listener: tcp}, bytes.Repeat(ping, 4*share))
	}
	server.turn(sessions)
	for i, s := range sessions {
		s.stream.AwaitSent()
		s.stream.Shutdown()
		replies := make([]byte, 4*share*len(pong))
		received, _ := io.ReadFull(conns[i], replies) // it ends early, with the connection
		if served := received / len(pong); served == 0 || served > share {
			t.Errorf("client %d had %d requests served, and its share is %d", i, served, share)
		}
	}
}

// A poller gives the sessions that stay ready in the same order each time.
func TestWritersWithABacklogTakeTurns(t *testing.T) {
	const clients, turns = 40, 4
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	ping := wire.AppendPing(nil, 1)
	backlog := bytes.Repeat(ping, (turns+1)*flow.TurnShare(clients)/len(ping))

	server := requestServer{node: &Node{}}
	sessions := make([]*session, clients)
	for i := range sessions {
		sessions[i], _ = backloggedSession(t, server.node, socket.Listener{Listener: tcp}, backlog)
		sessions[i].everRead = false
	}
	served := func() (count int) {
		for _, s := range sessions {
			if s.replied {
				count++
			}
		}
		return count
	}
	for turn := 1; served() < clients; turn++ {
		before := served()
		for _, s := range sessions {
			if err := s.stream.Await(time.Now().Add(time.Minute)); err != nil {
				t.Fatal(err)
			}
		}
		server.turn(slices.Clone(sessions))
		if added := served() - before; added == 0 || added == clients || turn > turns {
			t.Fatalf("turn %d served %d more of %d clients, after %d", turn, added, clients, before)
		}
	}
}
