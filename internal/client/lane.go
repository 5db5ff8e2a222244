package client

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// laneID names an update's lane. Each of a bot's hot keys has a lane to itself.
type laneID struct {
	yielding yielding
	key      wire.KeyHash
}

// lane is a queue of an outbox's updates. Those of pending events go first, and then those that would be lost soonest, whether or not a
// node has refused them before. So an update that still yields never holds up one that is overdue.
type lane struct {
	id    laneID
	posts postHeap
}

// post is an update's place in a lane.
type post struct {
	*write
	isPending bool
	lostAt    flow.Instant
	// number breaks ties in the order of arrival.
	number uint64
}

func (p *post) precedes(other *post) bool {
	if p.isPending != other.isPending {
		return p.isPending
	}
	return cmp.Or(cmp.Compare(p.lostAt, other.lostAt), cmp.Compare(p.number, other.number)) < 0
}

func (l *lane) isEmpty() bool { return len(l.posts) == 0 }
func (l *lane) front() *post  { return &l.posts[0] }

// push reckons an update as lost once the client would give it up, or its shard would find it too late.
func (l *lane) push(w *write, number uint64) {
	call, left := w.members[0].call, flow.SaveAfterTimeout
	if len(call.events) > 0 {
		left = min(left, api.MaxLateness-call.Wall.Sub(call.events[0].Time))
	}
	l.posts = append(l.posts, post{w, w.isOfPendingEvent(), call.Began + left, number})
	heap.Fix(&l.posts, len(l.posts)-1) // heap.Push would allocate
}

func (l *lane) pop() { heap.Pop(&l.posts) }

func (l *lane) removeIf(leaves func(*write) bool) {
	l.posts = slices.DeleteFunc(l.posts, func(p post) bool { return leaves(p.write) })
	heap.Init(&l.posts)
}

// postHeap implements heap.Interface.
type postHeap []post

func (h postHeap) Len() int           { return len(h) }
func (h postHeap) Less(i, j int) bool { return h[i].precedes(&h[j]) }
func (h postHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *postHeap) Push(p any)        { *h = append(*h, p.(post)) }

func (h *postHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
