package requests

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// maxParkedBytes bounds the buffers that the disk has yet to fill. Past it, checks are answered from memory at once.
	maxParkedBytes = 32 << 20
	// maxPageReads may be at the disk. The others wait here, and the newest go first, so a disk that can't keep up still answers as many
	// checks in time as it can. With first come, first served, it would answer them all too late.
	maxPageReads = 64
	// Shadow values get no page while maxSparePageReads are at the disk. Riders keep their query waiting for at most one part in riderShare of its time.
	maxSparePageReads, riderShare = maxPageReads / 4, 16
	// maxParkings bounds an operation's tries. It needs another only if a merge has replaced a file meanwhile.
	maxParkings = 16
	// maxInspectionWait is longer than a check's wait, since an inspection has no answer without its pages.
	maxInspectionWait = 2 * time.Second
)

// parkedRead waits for pages of its shard's data files. It has taken no lease and admitted no event, so it is as if it arrived when
// it is resumed. Past its deadline it is answered from memory, and the engine flags the answers that needed the pages.
type parkedRead struct {
	op    operation
	until flow.Instant
	fetch store.PageFetch
	bytes int64
	// unread counts the fetch's reads that have yet to finish.
	unread atomic.Int64
	// place is its index in parkedReads.waiting, or -1 once a worker has taken it.
	place int
	// These back the operation's slices.
	query, command, scratch []byte
	pages                   [1]engine.Page
}

var spareParkedReads = sync.Pool{New: func() any { return new(parkedRead) }}

// newParkedRead is operation.detach with recycled memory, since nearly every check of an object on disk is parked.
func newParkedRead(op *operation) *parkedRead {
	r := spareParkedReads.Get().(*parkedRead)
	r.op, r.until = *op, op.diskDeadline()
	r.query, r.command = append(r.query[:0], op.Query...), append(r.command[:0], op.Command...)
	r.op.Query, r.op.Command, r.op.scratch = r.query, r.command, &r.scratch
	r.op.pages.List = appendPages(r.pages[:0], op.pages.List)
	r.op.parse()
	return r
}

func (r *parkedRead) recycle() {
	r.op, r.pages[0] = operation{}, engine.Page{}
	spareParkedReads.Put(r)
}

type parkedReads struct {
	// due is no later than the first deadline, or flow.Never.
	due       atomic.Int64
	bytes     atomic.Int64
	anyUnsent atomic.Bool
	atDisk    atomic.Int64

	// mu guards these, and each read's place.
	mu      sync.Mutex
	waiting []*parkedRead
	unsent  []*parkedRead
	batch   []*disk.Read // scratch space
}

// diskDeadline leaves a quarter of the caller's time for the answer's way back.
func (op *operation) diskDeadline() flow.Instant {
	limit := flow.MaxHold
	if codec.IsInspection(op.Query) {
		limit = maxInspectionWait
	}
	switch {
	case op.pages.AreForRiders:
		return op.arrival + min(limit, cmp.Or(op.TimeLeft, api.DefaultTimeout)/riderShare)
	case op.TimeLeft == 0:
		return op.now + limit
	}
	return min(op.now+limit, op.arrival+op.TimeLeft*3/4)
}

// park reports whether a copy of the operation now waits for its pages. If not, the operation is ready for another try.
func (op *operation) park() bool {
	p, pages := &op.server.parked, &op.pages
	view := op.server.readPath.View(op.Shard)
	yields := op.needsPagesForShadows() && p.atDisk.Load() >= maxSparePageReads
	if op.parkings++; pages.GivenUp || yields || op.parkings > maxParkings || view == nil || op.now >= op.diskDeadline() || p.bytes.Load() > maxParkedBytes {
		op.giveUpPages()
		return false
	}
	r := newParkedRead(op)
	if !r.fetch.Prepare(view.Machine, r.op.pages.List, r) {
		pages.Reset()
		return false
	}
	r.bytes = int64(len(op.Query)+len(op.Command)+r.fetch.Bytes()) + heldOverhead
	r.unread.Store(int64(len(r.fetch.Reads)))
	p.bytes.Add(r.bytes)

	p.mu.Lock()
	defer p.mu.Unlock()
	r.place, p.waiting = len(p.waiting), append(p.waiting, r)
	p.unsent = append(p.unsent, r)
	p.anyUnsent.Store(true)
	p.due.Store(min(p.due.Load(), int64(r.until)))
	return true
}

func (op *operation) needsPagesForShadows() bool {
	return op.pages.AreForRiders || op.check.Query.IsSpare
}

func (op *operation) giveUpPages() {
	cause := "disk_read"
	if op.needsPagesForShadows() {
		cause = ShadowRefusal
	}
	op.server.config.Metrics.Refused(cause, 1)
	op.pages = engine.Pages{GivenUp: true}
}

// appendPages appends copies that outlast the buffers that the pages were read into.
func appendPages(dst, pages []engine.Page) []engine.Page {
	for _, page := range pages {
		page.Data = bytes.Clone(page.Data)
		dst = append(dst, page)
	}
	return dst
}

// startPageReads passes on the reads of parked operations together, so that they share a system call.
func (s *Server) startPageReads() {
	p := &s.parked
	if !p.anyUnsent.Load() || p.atDisk.Load() >= maxPageReads {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	left := max(len(p.unsent)-int(maxPageReads-p.atDisk.Load()), 0)
	for _, r := range p.unsent[left:] {
		for i := range r.fetch.Reads {
			p.batch = append(p.batch, &r.fetch.Reads[i].Read)
		}
	}
	p.atDisk.Add(int64(len(p.unsent) - left))
	p.anyUnsent.Store(left > 0)
	s.config.ReadPages(p.batch)
	p.unsent, p.batch = slices.Delete(p.unsent, left, len(p.unsent)), slices.Delete(p.batch, 0, len(p.batch))
}

// take reports whether the caller is the one to answer the read.
func (p *parkedReads) take(r *parkedRead) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.place < 0 {
		return false
	}
	p.remove(r)
	return true
}

// remove is called under mu.
func (p *parkedReads) remove(r *parkedRead) {
	last := len(p.waiting) - 1
	p.waiting[r.place], p.waiting[last].place = p.waiting[last], r.place
	p.waiting, r.place = slices.Delete(p.waiting, last, last+1), -1
	if last == 0 {
		p.due.Store(int64(flow.Never))
	}
}

func (p *parkedReads) release(r *parkedRead) {
	r.fetch.Release()
	p.bytes.Add(-r.bytes)
}

// takeExpired takes the reads whose deadlines have come, and sets due for the others.
func (p *parkedReads) takeExpired(now flow.Instant) (reads []*parkedRead) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := flow.Never
	for _, r := range p.waiting {
		if r.until <= now {
			reads = append(reads, r)
		} else {
			due = min(due, r.until)
		}
	}
	p.due.Store(int64(due))
	for _, r := range reads {
		p.remove(r)
	}
	p.unsent = slices.DeleteFunc(p.unsent, func(r *parkedRead) bool {
		if r.place < 0 {
			p.release(r)
		}
		return r.place < 0
	})
	return reads
}

// Resume takes reads from Config.ReadPages that have finished, and answers the operations that now have all their pages.
func (w *Worker) Resume(now flow.Instant, reads []*disk.Read) {
	p := &w.server.parked
	for _, read := range reads {
		r := read.Owner.(*parkedRead)
		if r.unread.Add(-1) > 0 {
			continue
		}
		p.atDisk.Add(-1)
		err := r.fetch.Finish()
		if !p.take(r) { // another worker may still be answering it from memory
			p.release(r)
			continue
		}
		w.resume(now, &r.op, err == nil)
		p.release(r)
		r.recycle()
	}
	w.server.startPageReads()
	w.flushRetried()
}

func (w *Worker) expireParked(now flow.Instant) {
	p := &w.server.parked
	if now < flow.Instant(p.due.Load()) {
		return
	}
	for _, r := range p.takeExpired(now) {
		w.resume(now, &r.op, false)
	}
	w.flushRetried()
}

func (w *Worker) resume(now flow.Instant, op *operation, hasPages bool) {
	if w.now, op.now = now, now; !hasPages {
		op.giveUpPages()
	}
	if w.answerOrHold(op, op.check.Ticket, op.check.MayWait) && op.end() {
		w.retried = append(w.retried, &op.session.out)
	}
}
