package httpapi

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/schema"
)

// failedBesideABot returns the share of honest checks that a gateway with one core refuses. Each connection sends its next check as
// soon as it has a reply, and nine in ten are a bot's.
func failedBesideABot(connections int) float64 {
	const checks, timeout = 50_000, 20 * time.Millisecond
	var (
		queue  socketQueue
		hot    hotChecks
		now    time.Duration
		failed int
	)
	hotKeys := func() []client.HotKey {
		return []client.HotKey{{Entity: "card", Fields: []string{"card"}, Parts: []string{"bot"}}}
	}
	sentAt := make([]time.Duration, connections)
	for i := range checks {
		k := queuedCheck{body: []byte(`{"card":"bot"}`), readAt: time.Unix(1e9, 0).Add(now), waited: now - sentAt[i%connections], timeout: timeout, schema: new(schema.Schema)}
		isHonest := i%10 == 0
		if isHonest {
			k.body = []byte(`{"card":"c1"}`)
		}
		refused := queue.refuses(k.readAt, k.waited, k.timeout, never, never)
		if _, asHot := hot.refusal(&k, queue.isLongAt(k.readAt), hotKeys); !refused && !asHot {
			now += modelAnswer
		} else if now += modelRefusal; isHonest {
			failed++
		}
		sentAt[i%connections] = now
	}
	return float64(failed) / (checks / 10)
}

func TestABotWithSixtyConnectionsFailsFewOfAGatewaysOtherChecks(t *testing.T) {
	if share := failedBesideABot(60); share > 0.01 {
		t.Fatalf("beside 60 connections, %.0f%% of the honest checks failed", 100*share)
	}
}
