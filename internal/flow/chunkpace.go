package flow

import "time"

// chunkPace spaces the chunks of imports that a node admits beside live writes, so that the queue of entries to apply stays short.
// A burst would make the node say that it is behind, which nearly stops the import everywhere (journal/bulk-work.md).
type chunkPace struct {
	// gap is the least time from the last chunk to the next.
	admittedAt, gap Instant
	// lag is the longest that applying has been behind since the last chunk.
	lag time.Duration
	// givesWayUntil is shortly after live events have last had to wait.
	givesWayUntil Instant
}

func (p *chunkPace) noteLag(lag time.Duration) { p.lag = max(p.lag, lag) }

// givesWay reports whether a chunk is to be refused at once. One in each MaxWait gets in, so that an import outlasts a short overload.
func (p *chunkPace) givesWay(now Instant) bool {
	return now < p.givesWayUntil && now-p.admittedAt < MaxWait
}

// isDue reports whether a chunk may be admitted. An import speeds up gradually once it was slowed, and when it starts beside live writes.
// Otherwise all waiting chunks would reach a slow peer before it could say that it is behind.
func (p *chunkPace) isDue(now Instant, isSlowed, besideLive bool) bool {
	if isSlowed || besideLive && now-p.admittedAt > DecayTime {
		p.gap = MaxBacklog
	}
	return now-p.admittedAt >= p.gap && !p.givesWay(now)
}

// admit lengthens the gap while applying is behind, and otherwise shortens it. It does that slowly, since a chunk shows in the queue only two
// rounds later.
func (p *chunkPace) admit(now Instant, besideLive bool) {
	gap := p.gap * 63 / 64
	switch {
	case besideLive && p.lag > behindBy:
		gap = min(max(p.gap*17/16, MinSlice), MaxBacklog)
	case !besideLive || p.gap > behindBy:
		gap = p.gap / 2
	}
	p.admittedAt, p.gap, p.lag = now, gap, 0
}
