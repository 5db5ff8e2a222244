package replicaset

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// These are the costs of reading old entries from disk and sending them. That work may use mostCatchUpShare of a core, or its
	// flow.BulkPace, and make up for catchUpBurst.
	catchUpPerEntry  = 5 * time.Microsecond
	catchUpPerByte   = 4 * time.Nanosecond
	mostCatchUpShare = 0.5
	catchUpBurst     = 5 * time.Millisecond
	// If the group that is catching up asks for nothing in this time, another may replace it.
	catchUpTurnLapse = 25 * time.Millisecond

	// A node sends its groups' logs at catchUpSpeed times the speed at which they were written, or at leastCatchUpRate bytes a second if that is more.
	// All of a returning node's peers send at once, so a burst would fill its link, and it couldn't apply the entries any sooner.
	catchUpSpeed, leastCatchUpRate = 3, 10 << 20
	sharedCatchUpSpeed             = 2
)

// catchUp rate-limits the backlogs that no commit waits for. One group at a time gets the whole rate, because a share of it might
// be lower than that group's rate of new writes. The shards that are to go back to their preferred primary come first, since that relieves this node.
type catchUp struct {
	turn *group
	// The next entries may leave once both readyAt, which follows from the limits above, and the pace's sparedAt have come.
	turnAt, readyAt, sparedAt replica.Instant
	pace                      flow.BulkPace
	checks                    flow.CheckDelays
	sharesCores               bool
	// bytesToLoad is what the node's own copies had yet to add to its disk at measuredAt.
	bytesToLoad int64
	measuredAt  replica.Instant
}

// SlowCatchUp takes what the node knows of its checks.
//
// sharesCores says that the node waits for its cores. Other nodes likely run on them, and may all catch up at once, as when a zone
// returns. So the node sends its groups' logs at only sharedCatchUpSpeed times the speed at which they were written.
func (h *Host) SlowCatchUp(checks flow.CheckDelays, sharesCores bool) {
	h.catchUp.checks, h.catchUp.sharesCores, h.catchUp.pace.Floor = checks, sharesCores, flow.MoveShare
}

func (h *Host) groupsLed() (count int) {
	for _, g := range h.groups {
		if g.view != nil && g.view.Leads {
			count++
		}
	}
	return count
}

func (e *env) MayCatchUp() bool {
	h, c, g := e.host, &e.host.catchUp, (*group)(e)
	h.tickSoon()
	if c.turn == nil || h.now.Mono-c.turnAt > catchUpTurnLapse || c.turn != g && g.standsIn() && !c.turn.standsIn() {
		c.turn = g
	}
	if c.turn != g {
		return false
	}
	c.turnAt = h.now.Mono
	return h.now.Mono >= max(c.readyAt, c.sparedAt)
}

func (e *env) CaughtUpBy(entries int, bytes uint64, span time.Duration, done bool) {
	c := &e.host.catchUp
	cost := time.Duration(entries)*catchUpPerEntry + time.Duration(bytes)*catchUpPerByte
	c.sparedAt = c.pace.Spend(e.host.now.Mono, cost, c.checks)
	speed, longest := catchUpSpeed, time.Duration(bytes)*time.Second/leastCatchUpRate
	if c.sharesCores {
		speed, longest = sharedCatchUpSpeed, beatInterval
	}
	pause := max(time.Duration(float64(cost)/mostCatchUpShare), min(span/time.Duration(speed*max(e.host.groupsLed(), 1)), longest))
	c.readyAt = max(c.readyAt, e.host.now.Mono-catchUpBurst) + pause
	if done {
		c.turn = nil
	}
}

// minCheckpointBacklogBytes is a backlog that costs about as much as a checkpoint's fsyncs.
const minCheckpointBacklogBytes = 512 << 10

func (e *env) CanSendPages() bool { return e.machine.Damage() == nil }

func (e *env) PrefersPages(backlog uint64) bool {
	h := e.host
	if backlog < min(minCheckpointBacklogBytes, cmp.Or(h.config.LogTail, minLogTail)/2) {
		return false
	}
	failing := h.room.DiskFull || h.checkpointer.retryAt != 0 && h.now.Mono < h.checkpointer.retryAt+2*checkpointRetry
	return !failing && backlog > uint64(e.machine.Bytes()+e.machine.DataBytes())/2
}

func (e *env) RequestCheckpoint() {
	e.checkpointWanted, e.checkpointForPeer = true, true
	e.host.tickSoon()
}
