package daemon

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
)

// The rates are those of six nodes with 192 shards, where a shard must weigh as much as nine to count as hot.
func TestAShardIsHotForItsReadsAndNotForABotsEvents(t *testing.T) {
	var answer health.Answer
	answer.Copies = []admin.CopyReport{
		{Shard: 0, Serving: true, ReadsPerSecond: 350, UpdatesPerSecond: 1530},
		{Shard: 1, Serving: true, ReadsPerSecond: 7000, UpdatesPerSecond: 8300},
		{Shard: 2, Serving: true, ReadsPerSecond: 1500, UpdatesPerSecond: 21530},
	}
	led := loadOf(&answer.Report, time.Now()).Primaries
	if usual, sale, bot := led[0].Rate, led[1].Rate, led[2].Rate; sale < 9*usual || bot >= 9*usual {
		t.Errorf("a usual shard weighs %v, a sale's %v, and that of a bot whose checks are held back %v", usual, sale, bot)
	}
}
