package host

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

const (
	// Reading old entries back for a follower may take a fifth of a core, in
	// bursts of about a millisecond. These are its pace, at five times its cost.
	catchUpPerEntry = 10 * time.Microsecond
	catchUpPerByte  = 8 * time.Nanosecond
	catchUpBurst    = 5 * time.Millisecond
	// A group loses its turn if it stops using it.
	catchUpTurnLapse = 25 * time.Millisecond
)

// catchUp paces the backlogs that no commit waits for. One group at a time gets
// all of the pace, since a share of it might never gain on that group's writes.
type catchUp struct {
	turn            *group
	turnAt, readyAt replica.Instant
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

func (e *env) CaughtUpBy(entries int, bytes uint64, done bool) {
	c := &e.host.catchUp
	c.readyAt = max(c.readyAt, e.host.now.Mono-catchUpBurst) + time.Duration(entries)*catchUpPerEntry + time.Duration(bytes)*catchUpPerByte
	if done {
		c.turn = nil
	}
}

// minCheckpointBacklogBytes is a backlog that costs about as much as a checkpoint's fsyncs.
const minCheckpointBacklogBytes = 512 << 10

func (e *env) PrefersPages(backlog uint64) bool {
	h := e.host
	if backlog < min(minCheckpointBacklogBytes, cmp.Or(h.config.LogTail, minLogTail)/2) {
		return false
	}
	failing := h.room.DiskFull || h.checkpointer.retryAt != 0 && h.now.Mono < h.checkpointer.retryAt+2*checkpointRetry
	return !failing && backlog > uint64(e.machine.Bytes())/2
}

func (e *env) RequestCheckpoint() {
	e.checkpointWanted = true
	e.host.tickSoon()
}
