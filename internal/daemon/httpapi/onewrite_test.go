package httpapi_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/transport"
)

type countingListener struct {
	*net.TCPListener
	writes, largest atomic.Int64
}

type countingConn struct {
	*net.TCPConn
	listener *countingListener
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	return countingConn{conn, l}, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.listener.writes.Add(1)
	c.listener.largest.Store(max(c.listener.largest.Load(), int64(len(data))))
	return c.TCPConn.Write(data)
}

func TestAGatewaySendsAReplyWithAListInOneWrite(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	var events []object
	for range 50 {
		events = append(events, payment("c", "account_id", "a", "merchant_id", "a-merchant-with-a-long-name"))
	}
	node.record(events...).is(200)

	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	listener, ended := &countingListener{TCPListener: tcp}, make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		ended <- httpapi.ServeGateway(ctx, listener, transport.Config{Addrs: cluster.Addrs()}, new(security.BrowserGuard), nil)
	}()
	gateway := callerAt(t, tcp.Addr().String())
	for range 2 {
		gateway.ask(question("account", "a", "actions", "last", 50)).is(200, "answers.0.items.49.type", "payment")
	}
	stop()
	if err := <-ended; err != nil || listener.writes.Load() != 2 || listener.largest.Load() <= 4096 {
		t.Errorf("two replies took %d writes of up to %d bytes; error: %v", listener.writes.Load(), listener.largest.Load(), err)
	}
}
