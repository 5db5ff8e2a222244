package consume

import "slices"

// A partition's clock says that every record which arrived before that time has been read. It gives the stream's lag,
// and paces the expiry of IDs. Two things move it: watermarks, which are proof, and in a long backlog the records'
// timestamps, which are only evidence, since they may be the producers' own.

// watermark says that a partition ended at an offset at some time of the cluster's clock.
type watermark struct{ end, time int64 }

// maxWatermarks is how many a partition keeps ahead of what it has read: a minute or more, beyond which lag is coarser.
const maxWatermarks = 600

// addWatermark needs p.mu. It drops the watermarks of records that a new leader lacks, since no reader will reach those.
func (p *partition) addWatermark(w watermark) {
	p.watermarks = slices.DeleteFunc(p.watermarks, func(earlier watermark) bool { return earlier.end >= w.end })
	p.watermarks = append(p.watermarks[:min(len(p.watermarks), maxWatermarks-1)], w)
	p.passWatermarks()
}

// passWatermarks needs p.mu.
func (p *partition) passWatermarks() {
	for len(p.watermarks) > 0 && p.read.Offset >= p.watermarks[0].end {
		p.passed = max(p.passed, p.watermarks[0].time)
		p.watermarks = p.watermarks[1:]
	}
	p.read.Clock = max(p.read.Clock, min(p.passed, p.mirroredTo))
}

// earliestArrival returns the time that a record's timestamp may give a partition's clock. It allows for a producer
// whose clock is ahead by as much as an event's may be. And it stays maxLateness behind the present, so that no
// timestamp can make a stream look nearly current.
func earliestArrival(timestamp, now int64) int64 {
	return max(min(timestamp-maxEarliness, now-maxLateness), 0)
}

// recordClock follows a partition's timestamps. One that is hours ahead would make other events late. So it takes the
// earliest of each run of records, and jumps only after a run that is longer than one producer's batch usually is.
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
	jumps := earliestArrival(c.earliest, now) > reading+maxLateness
	if c.count < recordsPerTick || (jumps && c.count < recordsPerJump) {
		return reading
	}
	c.count = 0
	return max(reading, earliestArrival(c.earliest, now))
}
