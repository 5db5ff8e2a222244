package daemon

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The node has saved its successor's map from before a doubling.
func TestALateReportOfLossReachesTheShardsThatTheClusterHasNow(t *testing.T) {
	t.Parallel()
	const schema = "fields: {card: string}\nentities: {card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}}"
	cluster := devtest.Start(t, dev.Options{Nodes: 1, Shards: 6, Schema: []byte(schema)})
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	saved, now := client.Map().Clone(), time.Now().UnixMilli()
	saved.Shards = saved.Shards[:3]
	m := &member{server: &server{log: slog.Default()}, cluster: client.Cluster()}
	if err := m.tellEveryShard(t.Context(), saved, codec.ExtendLoss(eventTimes(now-1, now))); err != nil {
		t.Fatal(err)
	}

	var check api.Check
	for card := range 60 {
		check.Questions = append(check.Questions, api.Question{Entity: "card", Key: fmt.Sprint(card), Object: "tries", Window: time.Hour})
	}
	result, err := client.Check(t.Context(), check)
	if err != nil {
		t.Fatal(err)
	}
	for _, answer := range result.Answers {
		if answer.Complete {
			t.Fatalf("shard %d was not told", answer.Served.Shard)
		}
	}
}
