package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A standby that a burst has filled asks the nodes how much memory their shards take, and asks for checkpoints only once that would fit.

// SizeReport is a node's answer to RequestSizes.
type SizeReport struct {
	// Request is the time of the request that it answers.
	Request int64 `json:"request"`
	// Bytes has the memory of each shard that the node leads.
	Bytes map[int]int64 `json:"bytes"`
}

func (t Timeline) sizeRequestName() string  { return t.folder() + "requests/s" }
func (t Timeline) sizeReportFolder() string { return t.folder() + "sizes/" }

// RequestSizes asks each of the timeline's nodes for one SizeReport.
func (t Timeline) RequestSizes(ctx context.Context, at int64) error {
	return t.archive.putJSON(ctx, t.sizeRequestName(), at)
}

// SizesRequested returns the time of the last RequestSizes, or 0.
func (t Timeline) SizesRequested(ctx context.Context) (int64, error) {
	return t.readRequest(ctx, t.sizeRequestName())
}

// ReportSizes replaces a node's last report.
func (t Timeline) ReportSizes(ctx context.Context, node shardmap.NodeID, report SizeReport) error {
	return t.archive.putJSON(ctx, fmt.Sprintf("%s%05d", t.sizeReportFolder(), node), report)
}

// ReportedSizes returns the memory of each shard that a report names which answers a request from a time on.
func (t Timeline) ReportedSizes(ctx context.Context, since int64) (map[int]int64, error) {
	names, err := t.archive.names(ctx, t.sizeReportFolder())
	sizes := map[int]int64{}
	for _, name := range names {
		var report SizeReport
		if err := t.archive.getJSON(ctx, name, &report); err != nil && !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
		for shard, bytes := range report.Bytes {
			if report.Request >= since {
				sizes[shard] = max(sizes[shard], bytes)
			}
		}
	}
	return sizes, err
}
