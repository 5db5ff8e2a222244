// Package lease keeps a region from serving once its standby may have been promoted.
//
// A node serves only while it has a lease from each standby in its map. Any of three sources renews one:
//
//   - the archive, if it has the standby's announcement and no claim;
//   - the standby itself, unless its promotion has begun;
//   - a peer, which passes on what is left of its own lease.
//
// A promotion stops the first two, and waits for the length of a lease, unless the region seals itself sooner.
// Every renewal counts from before its request was sent, so a late reply extends nothing. A lease ends by the monotonic clock or by
// the wall clock, whichever gets there first, since the former may stop with its machine.
// journal/a-lease-between-regions.md has the reasons.
package lease

import (
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replicaset"
)

const (
	// Default, Min and Max are lengths of a lease.
	Default, Min, Max = 20 * time.Second, 5 * time.Second, time.Hour
	// RenewInterval is how often a node tries each source.
	RenewInterval = time.Second

	// overdueAfter is how long a source may fail before the node reports it. A running node also has this long
	// to get its first lease from a new standby.
	overdueAfter = 3 * RenewInterval
)

// Outlast returns a wait after which a lease has ended, even on a clock that runs a tenth slower.
func Outlast(length time.Duration) time.Duration { return length + length/9 }

func after(t replicaset.Time, d time.Duration) replicaset.Time {
	return replicaset.Time{Mono: t.Mono + d, WallMs: t.WallMs + d.Milliseconds()}
}

// timeLeft is negative once either clock has passed the end.
func timeLeft(now, end replicaset.Time) time.Duration {
	return min(end.Mono-now.Mono, time.UnixMilli(end.WallMs).Sub(time.UnixMilli(now.WallMs)))
}

// later returns the one of two ends that leaves more time.
func later(now, a, b replicaset.Time) replicaset.Time {
	if timeLeft(now, a) > timeLeft(now, b) {
		return a
	}
	return b
}

// Holder has one node's leases, by the IDs of the standbys' lineages. It is safe for concurrent use.
type Holder struct {
	now        func() replicaset.Time
	serveUntil func(replicaset.RegionLease)

	mu     sync.Mutex
	leases map[uint64]*held
}

type held struct {
	length time.Duration
	// until is the end of the last renewal. graceUntil is never passed on to a peer.
	until, graceUntil replicaset.Time
	// renewedAt is when the node last asked for a renewal of its own that it got, or else when it learned of the standby.
	renewedAt replicaset.Time
	// heardAt is when the standby last answered, and refused says that its promotion has begun.
	heardAt replicaset.Time
	refused bool
	// claimed says that the archive's last listing had a promotion's claim.
	claimed bool
}

// NewHolder returns the holder of a node that is starting, and so has no lease. It tells serveUntil of each change to the earliest end.
func NewHolder(standbys []shardmap.Standby, now func() replicaset.Time, serveUntil func(replicaset.RegionLease)) *Holder {
	h := &Holder{now: now, serveUntil: serveUntil}
	h.setStandbys(standbys, replicaset.Time{})
	return h
}

// SetStandbys takes the list of a new map.
func (h *Holder) SetStandbys(standbys []shardmap.Standby) {
	h.setStandbys(standbys, after(h.now(), overdueAfter))
}

func (h *Holder) setStandbys(standbys []shardmap.Standby, graceUntil replicaset.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	leases := map[uint64]*held{}
	for _, s := range standbys {
		id := s.Lineage.ID
		if leases[id] = h.leases[id]; leases[id] == nil || leases[id].length != s.Lease {
			leases[id] = &held{length: s.Lease, graceUntil: graceUntil, renewedAt: h.now(), heardAt: h.now()}
		}
	}
	h.leases = leases
	h.serveUntil(h.end())
}

// end needs h.mu.
func (h *Holder) end() replicaset.RegionLease {
	now, end := h.now(), replicaset.NoStandby
	for _, l := range h.leases {
		until := later(now, l.until, l.graceUntil)
		until.Mono = now.Mono + timeLeft(now, until)
		end.Until = replicaset.Time{Mono: min(end.Until.Mono, until.Mono), WallMs: min(end.Until.WallMs, until.WallMs)}
		end.From = min(end.From, until.Mono-l.length)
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

func (l *held) renew(now, asked replicaset.Time) {
	if !l.refused {
		l.until, l.renewedAt = later(now, l.until, after(asked, l.length)), asked
	}
}

// NoteListing takes the result of archive.Timeline.Standbys.
func (h *Holder) NoteListing(asked replicaset.Time, claimed map[uint64]bool) {
	for id, isClaimed := range claimed {
		h.update(id, func(l *held) {
			if l.claimed = isClaimed; !isClaimed {
				l.renew(h.now(), asked)
			}
		})
	}
}

// NoteAnswer takes a standby's answer. After a refusal the archive renews nothing either, since a promotion without it leaves no claim.
func (h *Holder) NoteAnswer(asked replicaset.Time, id uint64, granted bool) {
	h.update(id, func(l *held) {
		l.heardAt, l.refused = h.now(), l.refused || !granted
		l.renew(h.now(), asked)
	})
}

// Rest is what is left of a lease. EndsMs is a wall time, which a freeze of the holder doesn't postpone.
type Rest struct {
	Left   time.Duration `json:"left"`
	EndsMs int64         `json:"ends_ms"`
}

// NotePeer takes a peer's Remaining, less a tenth for the difference between their clocks.
// The peer may have been frozen, so the wall time of the end counts too, as if this node's wall clock had not been set back since its
// own last renewal.
func (h *Holder) NotePeer(asked replicaset.Time, remaining map[uint64]Rest) {
	for id, rest := range remaining {
		h.update(id, func(l *held) {
			byWallClock := l.renewedAt.Mono + time.UnixMilli(rest.EndsMs).Sub(time.UnixMilli(l.renewedAt.WallMs))
			until := replicaset.Time{Mono: min(asked.Mono+rest.Left-rest.Left/10, byWallClock), WallMs: rest.EndsMs}
			l.until = later(h.now(), l.until, until)
		})
	}
}

// Remaining gives what is left of each lease, which may be 0.
func (h *Holder) Remaining() map[uint64]Rest {
	h.mu.Lock()
	defer h.mu.Unlock()
	remaining := map[uint64]Rest{}
	for id, l := range h.leases {
		remaining[id] = Rest{Left: max(timeLeft(h.now(), l.until), 0), EndsMs: l.until.WallMs}
	}
	return remaining
}

// Claimant returns the ID of the only standby that has a claim in the archive, or else 0, and what is left of its lease.
func (h *Holder) Claimant() (standby uint64, left time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, l := range h.leases {
		if l.claimed && standby != 0 {
			return 0, 0
		} else if l.claimed {
			standby, left = id, timeLeft(h.now(), l.until)
		}
	}
	return standby, left
}

// Status describes a node's leases.
type Status struct {
	// Overdue says that some lease has missed its renewals, and Expired that the node no longer serves.
	Overdue bool `json:"overdue,omitempty"`
	Expired bool `json:"expired,omitempty"`
	// Replaced says that a standby's promotion has begun, as that standby or the archive has told the node.
	Replaced bool `json:"replaced,omitempty"`
	// SilentStandbys counts those that have stopped answering.
	SilentStandbys int `json:"silent_standbys,omitempty"`
}

// Status is as of now.
func (h *Holder) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.now()
	var status Status
	for _, l := range h.leases {
		if left := timeLeft(now, l.until); timeLeft(now, l.graceUntil) <= 0 {
			status.Expired = status.Expired || left <= 0
			status.Overdue = status.Overdue || left <= l.length-overdueAfter
		}
		status.Replaced = status.Replaced || l.refused || l.claimed
		if now.Mono >= l.heardAt.Mono+overdueAfter {
			status.SilentStandbys++
		}
	}
	return status
}
