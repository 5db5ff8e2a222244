package flow

import "time"

// Slice returns how long a loop works on writes, peers and applying before it looks for reads again. answering is
// how long the turn has just spent on reads. checkEvents is the share of the node's backlog limit that the events of checks fill.
//
// A node with CPU to spare answers within MinSlice. One that is behind takes longer slices, so that reads share their
// system calls, and gives that work at least a quarter of its time. It gives it more once the events of checks fill most of the backlog, since
// each of those that waits makes its entity's checks slower. Until then, batches give way to them.
//
// Entries that nobody waits for count only after stallGrace. So the checks that a short stall has left are answered first.
func Slice(backlog ApplyBacklog, answering time.Duration, checkEvents float64) time.Duration {
	lag := max(backlog.AwaitedLag, backlog.Lag-stallGrace)
	slice := min(max(lag/8, MinSlice), maxSlice)
	if lag <= behindBy {
		return slice
	}
	return max(slice, min(time.Duration(min(max(4*checkEvents-2, 1.0/3), 4)*float64(answering)), MaxBacklog/2))
}

// TurnShare is how much a loop reads from each of so many connections that are ready, before it turns to the next. So a client with a
// backlog delays its own checks, and not those of the others.
func TurnShare(connections int) int { return max(FullBytes/4/connections, 2*SmallQueueBytes) }
