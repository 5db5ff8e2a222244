package flow

import "time"

// Every limit on writes counts bytes, which suits updates that take about applyTimePerByte. A hot entity with large objects can take fifty
// times as long. So each copy measures its shard's cost, and the limits for one shard or task count a costly shard's bytes several times over.
// journal/work-by-time.md has the measurements.
const (
	// A shard is costly once a byte takes longer than costlyTimePerByte. The margin is for slow and crowded machines.
	costlyTimePerByte = 4 * applyTimePerByte
	// taskOverhead is about what a task costs whatever its size, with cold caches.
	taskOverhead = 20 * time.Microsecond
	// An ApplyCost remembers about the last costMemoryBytes.
	costMemoryBytes = 64 << 10
	// No task counts as over maxCostJump times as costly as expected, since the process may have been stopped in the middle of it.
	maxCostJump = 8
)

// ApplyCost is how long one copy has lately taken to apply a byte. The zero value expects applyTimePerByte.
type ApplyCost struct {
	// extra is the nanoseconds beyond applyTimePerByte.
	extra float64
}

func (c *ApplyCost) perByte() float64 { return float64(applyTimePerByte) + c.extra }

// Note takes the time of a task.
func (c *ApplyCost) Note(bytes uint64, took time.Duration) {
	if bytes == 0 {
		return
	}
	expected, size := c.perByte(), float64(bytes)
	measured := min(float64(max(took-taskOverhead, 0))/size, maxCostJump*max(expected, float64(applyTimePerByte)))
	c.extra += (measured - expected) * size / (size + costMemoryBytes)
}

// TimeOf estimates how long so many bytes take to apply.
func (c *ApplyCost) TimeOf(bytes uint64) time.Duration {
	return time.Duration(float64(bytes) * c.perByte())
}

// Weight returns the shard's present weight.
func (c *ApplyCost) Weight() Weight {
	return Weight(max(c.perByte()/float64(costlyTimePerByte)-1, 0) * weightSteps)
}

// Weight says how much more than their number a shard's bytes count, in steps of 1/weightSteps. It is zero unless the shard is costly.
type Weight uint32

const weightSteps = 4

// Of returns what so many of the shard's bytes count as.
func (w Weight) Of(bytes int) int { return bytes + bytes*int(w)/weightSteps }

// Within returns how many of the shard's bytes count as the limit, and at least one.
func (w Weight) Within(limit uint64) uint64 { return max(limit*weightSteps/(weightSteps+uint64(w)), 1) }
