package flow

import (
	"math"
	"time"
)

const (
	// LateAnswer is a time on a node, beyond the round trip to a secondary, that leaves a check little for its own packets. It is the same
	// for every timeout.
	LateAnswer = promisedAnswer / 2

	// Bulk work's share is halved after each paceInterval with a late answer, and otherwise doubles in about paceDoublesIn. So it settles
	// where one interval in fifty has such an answer.
	paceInterval, paceDoublesIn = 10 * time.Millisecond, 500 * time.Millisecond
	// paceBurst is the time that work may make up for, since it seldom wakes just when it may.
	paceBurst = 5 * time.Millisecond
	// BulkPiece is the most that one piece of bulk work counts for. A longer one has waited for the disk, the network or a core.
	BulkPiece = 150 * time.Microsecond
)

// CheckDelays is what bulk work knows of the checks beside it.
type CheckDelays struct {
	// HasChecks is false while bulk work can delay none.
	HasChecks bool
	// Late counts the ordinary answers that have taken over LateAnswer.
	Late int64
}

// BulkPace finds the share of a core that some bulk work can have without making checks late. Work that begins, or goes on after a
// rest, starts at the Floor. Work that checks join goes on with a whole core, until they are late.
type BulkPace struct {
	// Floor is the share that the work gets however late checks are.
	Floor float64

	share             float64
	readyAt, judgedAt Instant
	late              int64
	// hasWaited says that the work has used its whole share since judgedAt. One that hasn't been tried doesn't grow.
	hasWaited bool
}

// Spend takes the cost of a piece that has just ended, and returns when the next may begin.
func (p *BulkPace) Spend(now Instant, cost time.Duration, checks CheckDelays) (readyAt Instant) {
	if !checks.HasChecks {
		*p = BulkPace{Floor: p.Floor, share: 1, judgedAt: now, late: checks.Late}
		return now
	}
	if since := now - p.judgedAt; since >= paceInterval || p.share == 0 {
		switch {
		case since > DecayTime:
			p.share = 0
		case checks.Late != p.late:
			p.share /= 2
		case p.hasWaited:
			p.share *= 1 + math.Ln2*float64(since)/float64(paceDoublesIn)
		}
		p.share, p.judgedAt, p.late, p.hasWaited = max(p.share, p.Floor), now, checks.Late, false
	}
	p.readyAt = max(p.readyAt, now-paceBurst) + time.Duration(float64(cost)/p.share)
	p.hasWaited = p.hasWaited || p.readyAt > now
	return p.readyAt
}
