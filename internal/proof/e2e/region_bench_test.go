package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive/bucket/s3test"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/retry"
)

var (
	regionLoad   = flag.String("region-load", "", "the flags of lately bench with which TestWhatALostRegionCosts runs; it is skipped without them")
	regionMemory = flag.String("region-memory", "4GiB", "each node's --memory in that test")
)

// TestWhatALostRegionCosts is a measurement. It kills a cluster during a run of lately bench, and promotes its standby.
func TestWhatALostRegionCosts(t *testing.T) {
	if *regionLoad == "" {
		t.Skip("this measurement needs -region-load")
	}
	server, key := s3test.Start(t), archiveKeyFile(t, "a")
	fromEast, fromWest := server.NewRoute(t), server.NewRoute(t)
	fromEast.IsCut.Store(true) // the log of the history's import would take more disk than all else
	east := start(t, dev.Options{Shards: 192, NodeArgs: archivingTo(fromEast.Location("archive"), key, "--memory", *regionMemory)})
	west := start(t, dev.Options{NoInit: true, NodeArgs: archivingTo(fromWest.Location("archive"), key, "--memory", *regionMemory)})
	client := dial(t, slices.Concat(east.Addrs(), west.Addrs()))

	bench := kafkatest.Spawn(t, east.command(append([]string{"bench", "--duration", "20m", "--addr", strings.Join(east.Addrs(), ",")}, strings.Fields(*regionLoad)...)...))
	for isChecking := false; !isChecking; time.Sleep(time.Second) {
		select {
		case <-bench.Exited:
			t.Fatal("lately bench has ended")
		default:
			isChecking = valueOf(east.Admin().Status(t.Context())).Nodes[0].ReadsPerSecond > 500
		}
	}
	fromEast.IsCut.Store(false)
	began := time.Now()
	follower := kafkatest.Spawn(t, west.command("standby", fromWest.Location("archive"), "--archive-key", key))
	eventually(t, "the standby to catch up", 15*time.Minute, func() bool { return strings.Contains(follower.Log(), "has caught up") })
	east.awaitArchive()
	t.Logf("a node holds %d MiB, and archiving it and building the standby took %.1f s", valueOf(east.Admin().Status(t.Context())).Nodes[0].MemoryUsed>>20, time.Since(began).Seconds())

	// Each probe pays with enough cards to reach every shard.
	var questions []lately.Question
	for card := range 60 {
		questions = append(questions, lately.Question{Entity: "card", Key: fmt.Sprint("probe", card), Object: "attempts", Window: time.Hour})
	}
	var acknowledged []time.Time
	var probing sync.WaitGroup
	ctx, stopProbes := context.WithCancel(t.Context())
	probing.Go(func() {
		for retry.Sleep(ctx, 20*time.Millisecond) {
			var events []lately.Event
			for _, q := range questions {
				events = append(events, payment(fmt.Sprint(q.Key, "-", len(acknowledged)), q.Key, 1, time.Now()))
			}
			if _, err := east.client.Record(ctx, events...); err != nil {
				return
			}
			acknowledged = append(acknowledged, time.Now())
		}
	})
	began = time.Now()
	fromEast.Requests.Store(0)
	fromWest.Requests.Store(0)
	time.Sleep(15*time.Second + rand.N(time.Second))
	nodeSeconds := 3 * time.Since(began).Seconds()
	t.Logf("requests a second, for each node: %.1f by the cluster, and %.1f by the standby", float64(fromEast.Requests.Load())/nodeSeconds, float64(fromWest.Requests.Load())/nodeSeconds)

	for node := range east.Processes() {
		must(t, east.Kill(node))
	}
	killed := time.Now()
	stopProbes()
	probing.Wait()
	bench.Kill()

	began = time.Now()
	west.lately("promote", "--old-region-is-off", fromWest.Location("archive"), "--archive-key", key)
	promoted := time.Since(began)
	result, err := client.Check(t.Context(), lately.Check{Questions: questions})
	must(t, err)
	t.Logf("lately promote took %.2f s, and a running client had its first answer after %.2f s", promoted.Seconds(), time.Since(began).Seconds())
	kept := slices.MinFunc(result.Answers, func(a, b lately.Answer) int { return int(a.Value - b.Value) }).Value
	if len(acknowledged) == 0 || killed.Sub(acknowledged[len(acknowledged)-1]) > time.Second {
		t.Fatal("the probes had stopped before the kill")
	}
	oldestLost := append(acknowledged, killed, killed)[kept]
	t.Logf("the oldest lost event had been acknowledged %.2f s before the kill", killed.Sub(oldestLost).Seconds())
}
