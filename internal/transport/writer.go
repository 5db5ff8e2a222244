package transport

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// writer is the dispatcher of writes. It gathers the updates of many calls into one batch for each shard, and
// sends all the batches for one node together. Package flow says when (nodequeue.go), and which calls wait (shed.go).
type writer struct {
	*dispatcher
	open    []openBatch // by shard
	queues  map[shardmap.NodeID]*nodeQueue
	filling []*nodeQueue // those that may have batches
	limited []*nodeQueue // those whose windows have a bound
	callers flow.Callers
	salts   atomic.Uint32

	sendTimer *time.Timer
	sendAt    instant // when it fires, or flow.Never

	spare     sync.Pool // of *batch
	encodings sync.Pool // of *encoding
}

// openBatch is a shard's batch that is gathering, if any, and the queue that it will leave with.
type openBatch struct {
	*batch
	queue *nodeQueue
}

func newWriter(d *dispatcher) *writer {
	w := &writer{dispatcher: d, open: make([]openBatch, len(d.shardQueues)), queues: map[shardmap.NodeID]*nodeQueue{}, sendAt: flow.Never}
	w.salts.Store(rand.Uint32())
	w.spare.New = func() any { return new(batch) }
	w.encodings.New = func() any { return new(encoding) }
	w.sendTimer = time.AfterFunc(flow.Never, w.onSendTimer)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progressed = func() {
		if len(w.limited) > 0 || len(w.filling) > 0 && w.sent == 0 {
			at := now()
			w.releaseWaiting(at)
			w.sendIfIdle(at)
		}
	}
	return w
}

func (w *writer) recycle(e *encoding) {
	if cap(e.bytes) <= maxKeptBuffer {
		w.encodings.Put(e)
	}
}

// gather takes over a call's encoded updates, and adds them to the shards' open batches once their nodes have room.
func (w *writer) gather(c *writeCall, e *encoding) {
	w.mu.Lock()
	defer w.unlock()
	if !w.register(&c.call) {
		return
	}
	at := c.started
	if c.gathered || len(c.events) > 1 {
		at = now() // encoding may have taken a while
	}
	if c.check == nil && !c.gathered {
		c.gathered = true
		w.callers.Called(c.started)
	}
	if !w.waitForRoom(at, c, e) {
		w.add(at, c, e)
		w.sendIfIdle(at)
	}
}

func (w *writer) add(at instant, c *writeCall, e *encoding) {
	defer w.recycle(e)
	for i := range e.updates {
		update, u := &e.updates[i], &c.updates[e.indexes[i]]
		open := &w.open[update.Shard]
		// The call's first update for a shard decides for all of them.
		if open.batch == nil || open.members[len(open.members)-1].call != c || open.codec != c.codec {
			u.err = w.makeRoom(update.Shard, c.codec)
			if u.err != nil {
				continue
			}
		}
		b := open.batch
		b.builder.Add(update.Data)
		b.members = append(b.members, member{c, e.indexes[i]})
		w.charge(&b.route, len(update.Data)+bytesPerUpdate)
		b.countIn(&open.queue.window, len(update.Data))
		u.batch = b
		c.unsettled++
		if c.check == nil {
			w.enqueue(at, open.queue, b, len(update.Data))
		}
	}
	if c.check != nil {
		for _, update := range e.updates {
			if open := w.open[update.Shard]; open.batch != nil && open.members[len(open.members)-1].call == c {
				open.attachQuery(c)
				open.urgent = true
				w.seal(update.Shard)
			}
		}
	}
	w.endIfSettled(c)
}

// makeRoom opens a batch for the shard, unless it has one that is neither full nor of another schema version.
func (w *writer) makeRoom(shard int, version *codec.Codec) *api.Error {
	if err := w.admit(shard); err != nil {
		return err
	}
	if b := w.open[shard].batch; b != nil && b.codec == version && b.builder.Size() < flow.FullBytes {
		return nil
	}
	w.seal(shard)
	b := w.newBatch(shard, 0)
	b.codec = version
	b.builder.ResetLive(version)
	b.builder.SetSalt(w.newSalt())
	w.open[shard] = openBatch{b, w.queueFor(shard)}
	return nil
}

// seal sends a shard's open batch, if it has one.
func (w *writer) seal(shard int) {
	b := w.open[shard].batch
	if b == nil {
		return
	}
	w.open[shard] = openBatch{}
	b.command = b.builder.AppendTo(b.command)
	b.wireBytes = len(b.command)
	w.submit(b)
}

// releaseCaller notes that a call is ending.
func (w *writer) releaseCaller(c *writeCall) {
	if c.gathered {
		c.gathered = false
		w.callers.Answered(now())
	}
}

// sendUnshared sends batches that hold only this call's updates.
func (w *writer) sendUnshared(c *writeCall, batches []*batch) {
	w.mu.Lock()
	defer w.unlock()
	if !w.register(&c.call) {
		return
	}
	c.unsettled++ // or a batch that fails at once would end the call before the rest are sent
	for _, b := range batches {
		c.unsettled += len(b.members)
		for _, m := range b.members {
			c.updates[m.index].batch = b
		}
		if err := w.admit(int(b.shard)); err != nil {
			b.failed(err)
			continue
		}
		w.charge(&b.route, len(b.command)+len(b.members)*bytesPerUpdate)
		w.submit(b)
	}
	c.unsettled--
	w.endIfSettled(c)
}

// endIfSettled ends a call whose updates are all settled, unless a newer schema may
// yet change the outcome.
func (w *writer) endIfSettled(c *writeCall) {
	switch {
	case c.unsettled > 0 || c.state != callWaiting:
	case c.stale && c.events != nil:
		w.awaitMap(&c.call)
	default:
		w.releaseCaller(c)
		w.end(&c.call)
	}
}
