package transport

import (
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// A batch of this size gains nothing by waiting for more.
	fullBatchBytes = 64 << 10

	// How long no call must come for the client to count as idle, by the number
	// of calls in its last flush.
	lullPerCall = 250 * time.Microsecond
	maxLull     = 2 * time.Millisecond

	// A flush with less than this for each node is worth less than its packets.
	thinFlushBytes = 2 << 10
	// While batches ride, they are flushed this many times in each Config.Gather.
	ridingFlushes = 3
)

// writer is the lane of writes. It gathers the updates of many calls into one
// batch for each shard, and flushes all shards together, so that each node gets
// one socket write.
//
// A flush is due Config.Gather after the last, or sooner if the client is idle:
// nothing is in flight, and calls have stopped coming. So a stream gets full
// batches, and callers that wait for their replies aren't kept waiting for nobody.
type writer struct {
	*lane
	open  []*batch // by shard: the batch that is gathering, if any
	dirty []int    // shards that may have one

	gatheredCalls, gatheredBytes int
	lastFlush, lastCall          instant
	riding                       bool // nearly all of the last flush did
	lull                         time.Duration
	timer                        *time.Timer
	timerDue                     instant // 0 if it isn't set

	spare     sync.Pool // of *batch
	encodings sync.Pool // of *encoding
}

func newWriter(l *lane) *writer {
	w := &writer{lane: l, open: make([]*batch, len(l.gates)), lastFlush: -l.client.config.Gather}
	w.spare.New = func() any { return new(batch) }
	w.encodings.New = func() any { return new(encoding) }
	w.timer = time.AfterFunc(time.Hour, func() {
		w.mu.Lock()
		defer w.unlock()
		w.timerDue = 0
		w.flushIfDue()
	})
	w.timer.Stop()
	l.drained = w.flushIfDue
	return w
}

// gather adds a call's encoded updates to the shards' open batches.
func (w *writer) gather(c *writeCall, e *encoding) {
	w.mu.Lock()
	defer w.unlock()
	if !w.enter(&c.call) {
		return
	}
	for i := range e.updates {
		update, u := &e.updates[i], &c.updates[e.indexes[i]]
		b := w.open[update.Shard]
		if b == nil || b.members[len(b.members)-1].call != c || b.codec != c.codec {
			// The call's first update for this shard decides for all of them.
			if b, u.err = w.batchFor(update.Shard, c.codec); u.err != nil {
				continue
			}
		}
		b.builder.Add(update.Data)
		b.members = append(b.members, member{c, e.indexes[i]})
		w.charge(&b.trip, len(update.Data)+bytesPerUpdate)
		u.batch = b
		c.unsettled++
		w.gatheredBytes += len(update.Data)
	}
	if c.check != nil {
		for i := range e.updates {
			if b := c.updates[e.indexes[i]].batch; b != nil && b == w.open[b.shard] {
				b.ask(c)
			}
			w.seal(e.updates[i].Shard, true)
		}
	} else {
		w.gatheredCalls++
		w.lastCall = c.started
	}
	if w.timerDue == 0 {
		w.flushIfDue()
	}
	w.review(c)
}

// batchFor returns the shard's open batch, or a new one if that is full or of
// another schema version.
func (w *writer) batchFor(shard int, version *codec.Codec) (*batch, *api.Error) {
	if err := w.admit(shard); err != nil {
		return nil, err
	}
	if b := w.open[shard]; b != nil && b.codec == version && b.builder.Size() < fullBatchBytes {
		return b, nil
	}
	w.seal(shard, false)
	b := w.newBatch(shard, 0)
	b.codec = version
	b.builder.ResetLive(version)
	b.builder.SetSalt(newSalt())
	w.open[shard], w.dirty = b, append(w.dirty, shard)
	return b, nil
}

// seal sends a shard's open batch, if it has one.
func (w *writer) seal(shard int, urgent bool) {
	if b := w.open[shard]; b != nil {
		w.open[shard] = nil
		b.command, b.urgent = b.builder.AppendTo(b.command), urgent
		b.wireBytes = len(b.command)
		w.submit(b)
	}
}

func (w *writer) flushIfDue() {
	if w.gatheredCalls == 0 || w.closed {
		w.dirty = w.dirty[:0] // urgent calls have sealed their own
		return
	}
	slack := w.client.strain.slack()
	due, rideFor := w.lastFlush+w.client.config.Gather, slack.Stretch(w.client.config.Gather)
	if w.riding { // the time is better spent waiting for a read
		due = w.lastFlush + rideFor/ridingFlushes
	}
	if w.sent == 0 {
		due = min(due, w.lastCall+w.lull)
	}
	t := now()
	if t < due {
		if w.timerDue != due {
			w.timerDue = due
			w.timer.Reset(due - t)
		}
		return
	}
	// Only a stream's batches wait for reads. An idle client's callers may be waiting for them.
	thin := thinFlushBytes * len(w.client.directory.view().Nodes)
	if w.riding {
		thin = thin * (2 + int(slack)) / 2 / ridingFlushes
	}
	ride := w.sent > 0 && w.client.config.Gather > 0 && w.gatheredBytes < thin
	w.rode, w.missed = 0, 0
	for _, shard := range w.dirty {
		if b := w.open[shard]; b != nil {
			if b.mayRide = ride; ride {
				b.slack = slack
			}
			w.seal(shard, false)
		}
	}
	w.riding = w.rode > 8*w.missed
	w.pushRiders(t - rideFor + rideFor/ridingFlushes/2)
	// One call doesn't count: a caller that waits for each reply would only wait for itself.
	w.lull = min(maxLull, lullPerCall*time.Duration(w.gatheredCalls-1))
	w.dirty, w.gatheredCalls, w.gatheredBytes, w.lastFlush = w.dirty[:0], 0, 0, t
	if w.timerDue != 0 {
		w.timerDue = 0
		w.timer.Stop()
	}
}

// sendApart sends batches that hold only this call's updates.
func (w *writer) sendApart(c *writeCall, batches []*batch) {
	w.mu.Lock()
	defer w.unlock()
	if !w.enter(&c.call) {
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
		w.charge(&b.trip, len(b.command)+len(b.members)*bytesPerUpdate)
		w.submit(b)
	}
	c.unsettled--
	w.review(c)
}

// review ends a call whose updates are all settled, unless a newer schema may
// yet change the outcome.
func (w *writer) review(c *writeCall) {
	switch {
	case c.unsettled > 0 || c.state != callWaiting:
	case c.stale && c.events != nil:
		w.awaitMap(&c.call)
	default:
		w.end(&c.call)
	}
}
