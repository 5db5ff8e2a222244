package eventloop

import (
	"bufio"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
	"github.com/latelydb/lately/internal/wire/varint"
)

const (
	transferTimeout = 10 * time.Second
	// transferWindow bounds what a paced transfer has on its way, and so the queue that it can form ahead of checks on any link.
	// With a round trip of 1 ms it allows about 100 MB/s.
	transferWindow = 128 << 10
)

// transfer is a connection that fails when it stalls.
type transfer struct{ conn net.Conn }

func (t transfer) Read(p []byte) (int, error) {
	if err := t.conn.SetReadDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	return t.conn.Read(p)
}

func (t transfer) Write(p []byte) (int, error) {
	if err := writeWithin(t.conn, p, transferTimeout); err != nil {
		return 0, err
	}
	return len(p), nil
}

// pacedReader and pacedWriter pause before each piece. Without a pause, they don't divide what they are given.
type (
	pacedReader struct {
		io.Reader
		pause pause.Func
	}
	pacedWriter struct {
		io.Writer
		pause pause.Func
	}
)

func (r pacedReader) Read(p []byte) (int, error) {
	r.pause.Now()
	return r.Reader.Read(firstPiece(p, r.pause))
}

func (w pacedWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		w.pause.Now()
		var n int
		n, err = w.Writer.Write(firstPiece(p[written:], w.pause))
		written += n
	}
	return written, err
}

func firstPiece(p []byte, between pause.Func) []byte {
	if between == nil {
		return p
	}
	return p[:min(len(p), pause.PieceBytes)]
}

// transferPause is nil for a transfer that commits wait for.
func transferPause(urgent bool, p *pacer) pause.Func {
	if urgent {
		return nil
	}
	return p.pause
}

// newFetchPacer hurries the shards that a returning node should lead, since its peers bear their checks meanwhile.
func (n *Node) newFetchPacer(f replicaset.Fetch) *pacer {
	if f.Replaces && slices.Index(n.shards.Load().Group(f.Group).Want, n.config.Self) == 0 {
		return n.newCatchUpPacer()
	}
	return n.newMovePacer()
}

// fetch loads a peer's checkpoint of one group.
func (n *Node) fetch(f replicaset.Fetch) {
	checkpoint, machine, err := n.receivePages(f)
	if err != nil && n.ctx.Err() == nil {
		n.log.Warn("fetching a checkpoint failed", "group", f.Group.String(), "peer", n.shards.Load().Name(f.From), "error", err)
	}
	fetched := func(h *replicaset.Host) {
		if errors.Is(err, errNoMemory) && f.Replaces {
			h.NoteNoRoom()
		}
		h.Fetched(f, checkpoint, machine)
	}
	if !n.step(fetched) && machine != nil {
		machine.Close()
	}
	if machine != nil {
		n.announceCatalog(machine)
	}
}

var errNoMemory = errors.New("the memory budget is used up")

// fetchFits reports whether a node has the memory to begin a fetch. One that replaces a copy may use some of the working
// memory, since the data of a copy that is behind doesn't expire. So may one that commits wait for.
func fetchFits(f replicaset.Fetch, used, budget int64) bool {
	return used < budget || (f.Replaces || f.Urgent) && used < budget+leastWorkingMemory/4 || f.Group == shardmap.Catalog
}

// fetchBudget leaves some room for a fetch that shrinks a copy, even on a node that has started with far more than its budget.
// That node has no other way to free memory.
func fetchBudget(f replicaset.Fetch, used, budget int64) int64 {
	if f.Shrinks {
		return max(budget, used-leastWorkingMemory/8)
	}
	return budget
}

// boundedReader ends a fetch before it takes too much of the working memory.
type boundedReader struct {
	io.Reader
	use func() replicaset.MemoryUse
}

func (r boundedReader) Read(p []byte) (int, error) {
	if use := r.use(); use.Used > use.Budget+use.Budget/(2*workingShare)+leastWorkingMemory/3 {
		return 0, errNoMemory
	}
	return r.Reader.Read(p)
}

func (n *Node) receivePages(f replicaset.Fetch) (store.Checkpoint, *store.Machine, error) {
	budget := fetchBudget(f, n.pool.Used(), n.config.MemoryBudget)
	if !fetchFits(f, n.pool.Used(), budget) {
		return store.Checkpoint{}, nil, errNoMemory
	}
	source, err := n.askForPages(f)
	if err != nil {
		return store.Checkpoint{}, nil, err
	}
	between := transferPause(f.Urgent, n.newFetchPacer(f))
	var in io.Reader = pacedReader{source.in, between}
	if f.Group != shardmap.Catalog {
		in = boundedReader{in, func() replicaset.MemoryUse { return replicaset.MemoryUse{Used: n.pool.Used(), Budget: budget} }}
	}
	checkpoint, machine, err := n.store.Receive(f.Group, in, between)
	if err == nil && !f.Urgent {
		n.idleSources.keep(source)
	} else {
		source.close()
	}
	return checkpoint, machine, err
}

// askForPages returns a connection on which the checkpoint has begun to arrive. The request is the group and an urgent flag, and then
// AtLeast unless that is zero. An urgent fetch takes a new connection, since the window of a paced one stays narrow.
func (n *Node) askForPages(f replicaset.Fetch) (*pageSource, error) {
	request := varint.Append(nil, uint64(f.Group), varint.Flags(f.Urgent))
	if f.AtLeast != 0 {
		request = varint.Append(request, uint64(f.AtLeast))
	}
	from := sourceKey{f.From, n.shards.Load().Lineage()}
	if !f.Urgent && n.admits(from.node, from.lineage) {
		// The peer may have closed it meanwhile, as the sixth release does after each transfer.
		if source := n.idleSources.take(from); source != nil && source.ask(request) == nil {
			return source, nil
		}
	}
	conn, err := n.dial(from.node, from.lineage, wire.Pages)
	if err != nil {
		return nil, err
	}
	source := newPageSource(from, conn, n.closeWithNode(conn))
	return source, source.ask(request)
}

// servePages sends one checkpoint after another. It returns at the first failure, so the receiver notices a short stream and asks again.
func (n *Node) servePages(conn net.Conn, to shardmap.NodeID, lineage shardmap.Lineage) {
	for requests := wire.NewReader(transfer{conn}, 32); ; {
		request, err := requests.Next()
		if err != nil || !n.admits(to, lineage) || !n.serveCheckpoint(conn, request) {
			return
		}
	}
}

func (n *Node) serveCheckpoint(conn net.Conn, request []byte) (sent bool) {
	var urgent bool
	r := varint.NewReader(request)
	group := replica.ReadGroup(&r)
	r.Flags(&urgent)
	hasOne := true
	if r.More() {
		n.step(func(h *replicaset.Host) { hasOne = h.EnsureCheckpoint(group, replica.Index(r.Uvarint())) })
	}
	if r.Err() != nil || !hasOne || !urgent && socket.LimitUnconfirmedBytes(conn, transferWindow) != nil {
		return false
	}
	out := bufio.NewWriterSize(pacedWriter{transfer{conn}, transferPause(urgent, n.newMovePacer())}, pause.PieceBytes)
	return n.sendCheckpoint(group, out, nil) == nil && out.Flush() == nil
}

// sendCheckpoint streams the newest checkpoint of a copy, and keeps its file from being reused meanwhile. wants is as in Store.SendSome.
func (n *Node) sendCheckpoint(group shardmap.ShardID, out io.Writer, wants func(file uint64) bool) error {
	var checkpoint store.Checkpoint
	var found bool
	n.step(func(h *replicaset.Host) {
		checkpoint, found = h.Checkpoint(group)
		if found {
			n.cleanup.pin(checkpoint, 1)
		}
	})
	if !found {
		return errors.New("this node has no checkpoint of " + group.String())
	}
	defer n.cleanup.pin(checkpoint, -1)
	err := n.store.SendSome(checkpoint, out, wants)
	if v := n.readPath.View(group); v != nil && errors.Is(err, store.ErrDataDamaged) && v.Machine.Damage() == nil {
		v.Machine.Verify(n.ctx.Err) // if a merge has replaced the file, a new checkpoint is enough
	}
	if errors.Is(err, disk.ErrDamaged) {
		n.unreadable(group, err)
	}
	return err
}

func writeWithin(conn net.Conn, data []byte, limit time.Duration) error {
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	_, err := conn.Write(data)
	return err
}
