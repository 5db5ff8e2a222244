package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// dialTimeout is long, since a node that a thousand clients dial at once takes them in order. If each gave up and
	// dialed again before its turn, the node would only ever reach connections that are already closed.
	dialTimeout = 10 * time.Second
	pieceBytes  = 256 << 10
	// The reader ends a step after repliesPerStep replies, to run callbacks.
	repliesPerStep = 32
)

// connection is the socket of a client.Conn. One goroutine dials it and then reads it. Any goroutine may write to it.
type connection struct {
	core *client.Conn
	// cancel ends its dial.
	cancel context.CancelFunc
	// relay brings the dial its relay, at most once.
	relay      chan shardmap.NodeID
	relayAfter time.Duration
	// These belong to the client's lock. socket is nil until the connection is open, and doesn't change after that.
	socket  socket.Duplex
	dropped bool
	// reads counts the reads that have brought bytes.
	reads atomic.Uint64

	// writing is held from taking the frames until they are written, which keeps them in order.
	writing sync.Mutex
	frames  wire.Requests
}

// write sends the frames that were taken, and releases conn.writing. It never blocks: if the socket may lack room for
// them, another goroutine sends them piece by piece, so that they aren't copied once more.
func (conn *connection) write() {
	if conn.frames.Len() > pieceBytes {
		go conn.writeInPieces()
		return
	}
	defer conn.endWrite()
	conn.writePiece(conn.frames.Bytes())
}

func (conn *connection) writeInPieces() {
	defer conn.endWrite()
	for part := range conn.frames.Parts() {
		for piece := range slices.Chunk(part, pieceBytes) {
			conn.socket.AwaitSent()
			conn.writePiece(piece)
		}
	}
}

func (conn *connection) endWrite() {
	conn.frames.Reset()
	conn.writing.Unlock()
}

func (conn *connection) writePiece(piece []byte) {
	if len(piece) == 0 {
		return
	}
	if _, err := conn.socket.Write(piece); err != nil {
		conn.socket.Shutdown()
	}
}

// drop runs under the client's lock.
func (conn *connection) drop() {
	conn.dropped = true
	conn.cancel()
	if conn.socket != nil {
		conn.socket.Shutdown()
	}
}

// runConnection dials a connection, and acts on its replies until it ends.
func (c *Client) runConnection(ctx context.Context, conn *connection) {
	defer conn.cancel()
	view, name := c.directory.view(), "a node"
	err := errors.New("it has left the cluster")
	if node, ok := view.Node(conn.core.Node); ok && !node.IsGivenUp() {
		name, err = node.Name, c.dialAndReceive(ctx, conn, node.Addr)
		if refused, ok := errors.AsType[*wire.RefusedError](err); ok && refused.StatusCode == http.StatusServiceUnavailable {
			c.directory.noteRefusal(node.Addr)
		}
	}
	c.lock(now()).Disconnected(conn.core, connectionError(name, err), errors.Is(err, syscall.ECONNREFUSED))
	c.unlock(thisGoroutine)
}

func (c *Client) dialAndReceive(ctx context.Context, conn *connection, addr string) error {
	dialed, err := c.dial(ctx, conn, addr)
	if err != nil {
		return err
	}
	duplex := socket.NewDuplex(dialed)
	defer duplex.Close()

	core := c.lock(now())
	dropped := conn.dropped
	conn.socket = duplex
	core.Connected(conn.core)
	c.unlock(thisGoroutine)
	if dropped {
		return net.ErrClosed
	}
	r := &replyReader{client: c, conn: conn}
	r.in = wire.NewReader(r, wire.MaxMessageBytes)
	return duplex.Watch(r.receive)
}

// replyReader passes a connection's replies to the client's state machine.
type replyReader struct {
	client *Client
	conn   *connection
	in     *wire.Reader
	reply  wire.Reply
	// unreported says that bytes have come which the state machine hasn't heard of.
	unreported bool
}

// Read tells the state machine of bytes that make no whole reply, so that a long reply isn't taken for silence.
func (r *replyReader) Read(p []byte) (int, error) {
	if r.unreported {
		r.client.lock(now()).Heard(r.conn.core)
		r.client.unlock(thisGoroutine)
	}
	n, err := r.conn.socket.Read(p)
	if r.unreported = n > 0; r.unreported {
		r.conn.reads.Add(1)
	}
	return n, err
}

// receive acts on the replies that have arrived.
func (r *replyReader) receive() error {
	for {
		message, err := r.in.Next()
		if err == nil {
			err = r.step(message)
		}
		if errors.Is(err, socket.ErrNotReady) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// step takes a reply, and those that have come with it.
func (r *replyReader) step(message []byte) error {
	core := r.client.lock(now())
	defer r.client.unlock(thisGoroutine)
	r.unreported = false
	core.Heard(r.conn.core)
	for n := 1; ; n++ {
		var err error
		if r.reply, err = wire.ParseReply(message); err == nil {
			err = core.Receive(r.conn.core, &r.reply)
		}
		if err != nil || n == repliesPerStep || !r.in.Buffered() {
			return err
		}
		if message, err = r.in.Next(); err != nil {
			return err
		}
	}
}
