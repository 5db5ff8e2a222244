package ship

import (
	"context"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// reportSizes answers each of a full standby's requests once.
func (s *Shipper) reportSizes(ctx context.Context) error {
	if !s.mayWrite(ctx) {
		return nil
	}
	request, err := s.timeline.SizesRequested(ctx)
	if err != nil || request == s.answeredSizeRequest {
		return err
	}
	report := archive.SizeReport{Request: request, Bytes: map[int]int64{}}
	for shard := range s.node.Map().Shards {
		if id := shardmap.ShardID(shard); s.owes(id) {
			report.Bytes[shard] = s.node.ShardBytes(id)
		}
	}
	if err = s.timeline.ReportSizes(ctx, s.config.Self, report); err == nil {
		s.answeredSizeRequest = request
	}
	return err
}
