package client

import (
	"iter"
	"time"
)

// opList is a list of operations, oldest first. An operation is in one list at most: a read in one of its connection's,
// and a check's event in its shard's. So a failover looks only at the operations that it may move, however many others wait.
type opList struct{ head, tail *op }

// listLinks is an operation's place in an opList.
type listLinks struct {
	list       *opList
	prev, next *op
}

func (l *opList) add(o *op) {
	o.unlist()
	o.links = listLinks{list: l, prev: l.tail}
	if l.tail == nil {
		l.head = o
	} else {
		l.tail.links.next = o
	}
	l.tail = o
}

// unlist takes an operation out of its list, if it is in one.
func (o *op) unlist() {
	links := o.links
	if links.list == nil {
		return
	}
	if links.prev == nil {
		links.list.head = links.next
	} else {
		links.prev.links.next = links.next
	}
	if links.next == nil {
		links.list.tail = links.prev
	} else {
		links.next.links.prev = links.prev
	}
	o.links = listLinks{}
}

// all yields the operations. The list must not change meanwhile.
func (l *opList) all() iter.Seq[*op] {
	return func(yield func(*op) bool) {
		for o := l.head; o != nil && yield(o); o = o.links.next {
		}
	}
}

// pauseAfterSearch is how long a periodic search rests once it has passed over so many operations. Searches of a large
// backlog then take a fixed small share of the client's time.
func pauseAfterSearch(passedOver int) time.Duration {
	return min(time.Duration(passedOver)*2*time.Microsecond, maxProbeGap)
}
