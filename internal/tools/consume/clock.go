package consume

// recordClock tells from a partition's timestamps how far it has been read. They may be the producers' own, and a clock
// that is too far on hides lag and makes other events late. So it takes the earliest of each run of records, and jumps
// only after a run that is longer than one producer's batch usually is.
type recordClock struct {
	count    int
	earliest int64
}

const (
	recordsPerTick = 32
	recordsPerJump = 4096
)

// advance returns the clock's reading after one more record. now is the cluster's clock, as of the last heartbeat.
func (c *recordClock) advance(reading, timestamp, now int64) int64 {
	if timestamp > now+heartbeatInterval.Milliseconds() {
		return reading
	}
	if c.count == 0 || timestamp < c.earliest {
		c.earliest = timestamp
	}
	c.count++
	jumps := c.earliest > reading+maxLateness
	if c.count < recordsPerTick || (jumps && c.count < recordsPerJump) {
		return reading
	}
	c.count = 0
	return max(reading, c.earliest)
}
