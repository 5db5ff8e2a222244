package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/words"
)

const (
	// FollowerSilence is how long "lately standby" may fail to report before it counts as stopped.
	FollowerSilence = 10 * time.Second
	// standbyIsBehind is the lag at which the alert LatelyStandbyBehind begins to count.
	standbyIsBehind = time.Minute
)

// Follower is what a standby's node knows of "lately standby".
type Follower struct {
	Runs bool          `json:"runs,omitempty"`
	Lag  time.Duration `json:"lag,omitempty"`
	// LagSinceStop, once the command has stopped, is its last Lag plus the time since. It is 0 if the node has had no report.
	LagSinceStop time.Duration `json:"lag_since_stop,omitempty"`
	// HasOtherArchive says that the node's own archive is not the one that the command reads.
	HasOtherArchive bool `json:"has_other_archive,omitempty"`
	// CannotEndLease is as in admin.Following.
	CannotEndLease bool `json:"cannot_end_lease,omitempty"`
}

func (s *Survey) noteFollower(status *admin.Status) {
	if !s.m.AwaitsPromotion() {
		return
	}
	var seen Follower
	var haveOtherArchive []string
	var lagsSinceStop []time.Duration
	for _, n := range s.m.Nodes {
		if a := s.answers[n.ID]; a != nil && a.Follower.LagSinceStop != 0 {
			lagsSinceStop = append(lagsSinceStop, a.Follower.LagSinceStop)
		}
		if a := s.answers[n.ID]; a != nil && a.Follower.Runs {
			if seen = a.Follower; seen.HasOtherArchive {
				haveOtherArchive = append(haveOtherArchive, n.Name)
			}
		}
	}
	report := func(summary, note string) {
		if status.Notes = append(status.Notes, note); status.Condition == admin.Healthy || status.Condition == admin.Moving {
			status.Condition, status.Summary = admin.Degraded, "Every shard stands by, but "+summary+"."
		}
	}
	if seen.Runs {
		status.StandbyLagMs = new(seen.Lag.Milliseconds())
	}
	if !seen.Runs {
		behind := "so they fall behind"
		if lagsSinceStop != nil {
			lag := slices.Min(lagsSinceStop) // that of the node which had the last report
			status.StandbyLagMs, behind = new(lag.Milliseconds()), fmt.Sprintf("and the slowest shard is now %v behind", lag.Round(time.Second))
		}
		report("nothing follows the archive", `No "lately standby" reports to these nodes, `+behind+`. Start it, with the nodes' release, or see its log.`)
	} else if seen.Lag > standbyIsBehind {
		report("some are behind", fmt.Sprintf(`The slowest shard is %v behind. See the log of "lately standby".`, seen.Lag.Round(time.Second)))
	}
	if seen.CannotEndLease {
		report("a promotion would need --old-region-is-off", `The first region renews its lease from a location that "lately standby" can't reach, and names in its log. `+
			"Give both regions one path or URL for the archive.")
	}
	if haveOtherArchive != nil {
		report("a promotion would be refused", fmt.Sprintf("Some nodes would write to another archive once promoted, "+
			"so restart %s with the --archive and --archive-key that the standby follows.", words.List(haveOtherArchive)))
	}
}
