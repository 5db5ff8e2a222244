package health

import (
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

// notedLag is well above what a rebalance or a killed consumer costs.
const notedLag = time.Minute

// noteStreams gathers the nodes' reports.
func noteStreams(status *admin.Status) {
	for _, n := range status.Nodes {
		status.Streams = append(status.Streams, n.Streams...)
	}
	status.Streams = admin.WorstStreams(status.Streams)
	for _, s := range status.Streams {
		if lag := time.Duration(s.LagMs) * time.Millisecond; lag > notedLag {
			status.LacksEvents = true
			status.Notes = append(status.Notes, fmt.Sprintf(`The stream %s is %s behind, in partition %d, so answers lack its newest events. `+
				`Check its consumers, or end it with "lately consume retire %[1]s --brokers HOST:PORT".`, s.Name, lag.Round(time.Second), s.Slowest))
		}
	}
}
