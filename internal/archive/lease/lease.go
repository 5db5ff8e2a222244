// Package lease keeps a region from serving once its standby may have been promoted.
//
// A node serves only while it has a lease from each standby in its map. Any of three sources renews one:
//
//   - the archive, if it has the standby's announcement and no claim;
//   - the standby itself, unless its promotion has begun;
//   - a peer, which passes on what is left of its own lease.
//
// A promotion stops the first two, and waits for the length of a lease. Every renewal counts from before its request was sent, so a
// late reply extends nothing. journal/a-lease-between-regions.md has the reasons.
package lease

import (
	"math"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// Default, Min and Max are lengths of a lease.
	Default, Min, Max = 20 * time.Second, 5 * time.Second, time.Hour
	// RenewInterval is how often a node tries each source.
	RenewInterval = time.Second
	// Unlimited is the end of the lease of a cluster that has no standby.
	Unlimited replica.Instant = math.MaxInt64

	// overdueAfter is how long a source may fail before the node reports it. A running node also has this long
	// to get its first lease from a new standby.
	overdueAfter = 3 * RenewInterval
)

// Outlast returns a wait after which a lease has ended, even on a clock that runs a tenth slower.
func Outlast(length time.Duration) time.Duration { return length + length/9 }

// Holder has one node's leases, by the IDs of the standbys' lineages. It is safe for concurrent use.
type Holder struct {
	now        func() replica.Instant
	serveUntil func(replica.Instant)

	mu     sync.Mutex
	leases map[uint64]*held
}

type held struct {
	length time.Duration
	// until is the end of the last renewal. graceUntil is never passed on to a peer.
	until, graceUntil replica.Instant
	// heardAt is when the standby last answered, and refused says that its promotion has begun.
	heardAt replica.Instant
	refused bool
}

// NewHolder returns the holder of a node that is starting, and so has no lease. It tells serveUntil of each change to the earliest end.
func NewHolder(standbys []shardmap.Standby, now func() replica.Instant, serveUntil func(replica.Instant)) *Holder {
	h := &Holder{now: now, serveUntil: serveUntil}
	h.setStandbys(standbys, 0)
	return h
}

// SetStandbys takes the list of a new map.
func (h *Holder) SetStandbys(standbys []shardmap.Standby) {
	h.setStandbys(standbys, h.now()+overdueAfter)
}

func (h *Holder) setStandbys(standbys []shardmap.Standby, graceUntil replica.Instant) {
	h.mu.Lock()
	defer h.mu.Unlock()
	leases := map[uint64]*held{}
	for _, s := range standbys {
		id := s.Lineage.ID
		if leases[id] = h.leases[id]; leases[id] == nil || leases[id].length != s.Lease {
			leases[id] = &held{length: s.Lease, graceUntil: graceUntil, heardAt: h.now()}
		}
	}
	h.leases = leases
	h.serveUntil(h.end())
}

// end needs h.mu.
func (h *Holder) end() replica.Instant {
	end := Unlimited
	for _, l := range h.leases {
		end = min(end, max(l.until, l.graceUntil))
	}
	return end
}

func (h *Holder) update(id uint64, change func(*held)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l := h.leases[id]; l != nil {
		change(l)
		h.serveUntil(h.end())
	}
}

func (l *held) renew(asked replica.Instant) {
	if !l.refused {
		l.until = max(l.until, asked+l.length)
	}
}

// NoteListing takes the result of archive.Timeline.Standbys.
func (h *Holder) NoteListing(asked replica.Instant, claimed map[uint64]bool) {
	for id, isClaimed := range claimed {
		if !isClaimed {
			h.update(id, func(l *held) { l.renew(asked) })
		}
	}
}

// NoteAnswer takes a standby's answer. After a refusal the archive renews nothing either, since a promotion without it leaves no claim.
func (h *Holder) NoteAnswer(asked replica.Instant, id uint64, granted bool) {
	h.update(id, func(l *held) {
		l.heardAt, l.refused = h.now(), l.refused || !granted
		l.renew(asked)
	})
}

// NotePeer takes a peer's Remaining, less a tenth for the difference between their clocks.
func (h *Holder) NotePeer(asked replica.Instant, remaining map[uint64]time.Duration) {
	for id, left := range remaining {
		h.update(id, func(l *held) { l.until = max(l.until, asked+left-left/10) })
	}
}

// Remaining gives what is left of each lease, which may be 0.
func (h *Holder) Remaining() map[uint64]time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	remaining := map[uint64]time.Duration{}
	for id, l := range h.leases {
		remaining[id] = max(l.until-h.now(), 0)
	}
	return remaining
}

// Status describes a node's leases.
type Status struct {
	// Overdue says that some lease has missed its renewals, and Expired that the node no longer serves.
	Overdue bool `json:"overdue,omitempty"`
	Expired bool `json:"expired,omitempty"`
	// SilentStandbys counts those that have stopped answering.
	SilentStandbys int `json:"silent_standbys,omitempty"`
}

// Status is as of now.
func (h *Holder) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.now()
	status := Status{Expired: now >= h.end()}
	for _, l := range h.leases {
		status.Overdue = status.Overdue || now >= max(l.until-l.length+overdueAfter, l.graceUntil)
		if now >= l.heardAt+overdueAfter {
			status.SilentStandbys++
		}
	}
	return status
}
