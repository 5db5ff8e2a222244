package replicaset

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

const (
	// Reading old entries from disk for a follower may use a fifth of a core, in bursts of about a millisecond. So each entry and
	// each byte delays the next read by five times its cost.
	catchUpPerEntry = 10 * time.Microsecond
	catchUpPerByte  = 8 * time.Nanosecond
	catchUpBurst    = 5 * time.Millisecond
	// If the group that is catching up asks for nothing in this time, another may replace it.
	catchUpTurnLapse = 25 * time.Millisecond

	sharedCatchUpSpeed = 2
)

// catchUp rate-limits the backlogs that no commit waits for. One group at a time gets the whole rate, because a share of it might
// be lower than that group's rate of new writes.
type catchUp struct {
	turn            *group
	turnAt, readyAt replica.Instant
	slowdown        float64
	sharesCores     bool
}

// SlowCatchUp makes catching up so many times slower, as flow.SpareTime asks of a busy node.
//
// sharesCores says that the node waits for its cores. Other nodes likely run on them, and may all catch up at once, as when a zone
// returns. So the node sends its groups' logs at only sharedCatchUpSpeed times the speed at which they were written.
func (h *Host) SlowCatchUp(slowdown float64, sharesCores bool) {
	h.catchUp.slowdown, h.catchUp.sharesCores = slowdown, sharesCores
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
	h, c := e.host, &e.host.catchUp
	h.tickSoon()
	if c.turn == nil || h.now.Mono-c.turnAt > catchUpTurnLapse {
		c.turn = (*group)(e)
	}
	if c.turn != (*group)(e) {
		return false
	}
	c.turnAt = h.now.Mono
	return h.now.Mono >= c.readyAt
}

func (e *env) CaughtUpBy(entries int, bytes uint64, span time.Duration, done bool) {
	c := &e.host.catchUp
	pause := time.Duration(entries)*catchUpPerEntry + time.Duration(bytes)*catchUpPerByte
	pause = time.Duration(max(c.slowdown, 1) * float64(pause))
	if c.sharesCores {
		pause = max(pause, min(span/time.Duration(sharedCatchUpSpeed*max(e.host.groupsLed(), 1)), beatInterval))
	}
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
