package flow

import "time"

// Bulk work is all that is long and that no check waits for: writing, sending, loading and freeing copies, replaying a backlog, applying
// imports, and merging. It has one rule. It works in pieces of about 100 µs, and gives its core away after each.
//
// So it gets the time that checks leave, and a check waits for one piece at most. It still brings work that can't yield, such as
// system calls, wake-ups and garbage, so [BulkPace] slows it while checks are late. [SpareTime] keeps it within a CPU quota, which the
// kernel would enforce by stopping checks too. [BulkFloor] keeps it from starving.
// journal/bulk-work.md has the measurements.
const (
	// A process may use usableShare of its cores, and be off that by spareBurst on each. The kernel reports a running thread's time that late.
	usableShare, spareBurst = 0.95, 5 * time.Millisecond

	// MoveShare is the part of a core that all transfers of copies get together for each two cores of their node, however late checks
	// are. The logs that are sent from disk get as much of one. So a lost copy is rebuilt, and a new node ends an overload.
	MoveShare = 0.05
	// CatchUpShare is the part of each core for applying the backlogs of a node's copies, and for loading the shards that it should lead.
	// New entries take a fifth of a busy node's time, so with less a copy might never catch up.
	CatchUpShare = 0.3
	// Other bulk work gets BulkShare for each goroutine, or UpkeepShare if it must keep up with the log.
	BulkShare, UpkeepShare = 0.1, 0.5
	// Bulk work insists on its share once it has lost bulkPatience beyond that. A burst of checks is shorter.
	bulkPatience = 25 * time.Millisecond
)

// SpareTime is a token bucket of the CPU time that a process may use. The zero value is ready for use.
type SpareTime struct {
	at            Instant
	used, balance time.Duration
}

// Measure takes the CPU time that the process has used so far, on so many cores.
func (s *SpareTime) Measure(now Instant, used time.Duration, cores int) {
	earned, burst := time.Duration(usableShare*float64(cores)*float64(now-s.at)), spareBurst*time.Duration(cores)
	*s = SpareTime{at: now, used: used, balance: min(max(s.balance+earned-(used-s.used), -burst), burst)}
}

// IsShort reports whether the process has lately used all that it may. Bulk work then sleeps after each piece.
func (s *SpareTime) IsShort() bool { return s.balance < 0 }

// BulkFloor decides when one piece of bulk work has given way for long enough.
type BulkFloor struct {
	// Share is the part of the time that the work is owed.
	Share float64
	lost  time.Duration
}

// Worked takes the length of a piece, and reports whether the work is to give way now.
func (f *BulkFloor) Worked(piece time.Duration) (givesWay bool) {
	f.lost = max(f.lost-time.Duration(float64(piece)*(1/f.Share-1)), 0)
	return f.lost < bulkPatience
}

// GaveWay takes the time for which it did so. A stall of the whole process entitles it to little.
func (f *BulkFloor) GaveWay(took time.Duration) { f.lost = min(f.lost+took, 2*bulkPatience) }
