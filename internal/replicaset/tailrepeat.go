package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// A new primary asks for a copy's report in every Forward until one has arrived. If the copy answered each, a slow link or a slow primary
// would make it queue hundreds of large reports, and each would delay the first further.
const (
	// A report of up to smallReportBytes is repeated whenever it is asked for.
	smallReportBytes = 8 << 10
	// A larger one is repeated after reportWaitPerByte for each byte, and twice as late each time, up to maxReportWait.
	reportWaitPerByte, maxReportWait = 2 * time.Microsecond, 8 * time.Second
)

// sentReport is the last large report that a copy has sent.
type sentReport struct {
	epoch replica.Epoch
	at    replica.Instant
	wait  time.Duration
}

func (s *sentReport) note(r *tail.Report, now replica.Instant) {
	if r.Bytes() <= smallReportBytes {
		return
	}
	wait := time.Duration(r.Bytes()) * reportWaitPerByte
	if s.epoch == r.Epoch {
		wait = max(wait, 2*s.wait)
	}
	*s = sentReport{r.Epoch, now, min(wait, maxReportWait)}
}

func (s *sentReport) mayBeOnItsWay(epoch replica.Epoch, now replica.Instant) bool {
	return s.epoch == epoch && now-s.at < s.wait
}
