package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// heartbeatInterval is how often every shard hears how far every partition has come, even with no event for it.
	heartbeatInterval = time.Second
	// While the shards are crowded with IDs, a partition that is catching up waits if it is maxLead, in milliseconds,
	// ahead of its stream's slowest. Heartbeats then come sooner, since they are what lets it go on.
	maxLead                  = 2 * 60_000
	alignedHeartbeatInterval = heartbeatInterval / 10
)

// watcher follows the brokers and the shards for a session.
type watcher struct {
	*session
	leaders       *Topic // as of the last heartbeat
	heartbeats    int
	aligning      bool
	brokersSilent bool // the brokers didn't answer at the last heartbeat
	// outdated counts the heartbeats in a row at which the brokers have named an earlier leader than they did before, and the later one was silent.
	outdated int
}

func (s *session) watch(ctx context.Context) error {
	w := watcher{session: s, leaders: s.topic}
	for gap := alignedHeartbeatInterval; retry.Sleep(ctx, gap); {
		if err := cmp.Or(w.heartbeat(ctx), s.coordinator.check()); err != nil {
			return err
		}
		gap = heartbeatInterval
		if w.aligning {
			gap = alignedHeartbeatInterval
		}
	}
	return nil
}

// heartbeat tells the feed what the brokers held at a time of the cluster's clock. If either is silent, quiet partitions
// fall behind, as they should.
func (w *watcher) heartbeat(ctx context.Context) error {
	var (
		now  int64
		ends map[int]int64
	)
	defer func() { w.feed.Heartbeat(now, ends) }()

	w.heartbeats++
	asking, cancel := context.WithTimeout(ctx, 2*heartbeatInterval)
	defer cancel()
	held, err := inspect(asking, w.shards, w.heartbeats%len(w.feed.senders))
	if err != nil {
		return nil
	}
	if stream := held.Named(w.Name); stream != nil {
		w.align(stream.Clock(), held.Now, held.Crowded)
	}
	logEnds, listed := w.listEnds(ctx)
	// Only afterwards is it certain that those were this topic's.
	asking, cancel = context.WithTimeout(ctx, 2*heartbeatInterval)
	defer cancel()
	topic, err := w.brokers.identify(asking)
	if err != nil && !w.brokersSilent && !errors.Is(err, context.Canceled) {
		w.Log.Warn("the stream falls behind", "cause", err)
	}
	w.brokersSilent = err != nil
	if w.brokersSilent {
		return nil
	}
	if topic.ID != w.topic.ID || len(topic.Partitions) > len(w.topic.Partitions) {
		return errRecreated
	}
	w.refreshConfigs(asking)
	w.configs.Load().apply(topic)
	w.feed.NoteEnds(asking, w.leaders, listed)
	maps.DeleteFunc(logEnds, func(number int, _ int64) bool {
		_, isSettled := listed[number]
		return !isSettled || number >= len(topic.Partitions) || topic.Partitions[number].Epoch > w.leaders.Partitions[number].Epoch
	})
	now, ends = held.Now, logEnds
	if err := w.followLeaders(topic, listed); err != nil {
		return err
	}
	for number := range ends {
		if _, waited := w.leaderless.Load(number); waited {
			return fmt.Errorf("partition %d has a leader again", number)
		}
	}
	return nil
}

// listEnds returns the log's end in each partition whose leader is confirmed, and the high watermarks.
func (w *watcher) listEnds(ctx context.Context) (logEnds, watermarks map[int]int64) {
	var asking sync.WaitGroup
	asking.Go(func() { logEnds = w.brokers.ends(ctx, w.leaders, askEnd) })
	asking.Go(func() { watermarks = w.brokers.ends(ctx, w.leaders, askHighWatermark) })
	confirmed := w.brokers.confirmLeaders(ctx, w.leaders, w.heartbeats)
	asking.Wait()
	for number, end := range logEnds {
		if _, isListed := watermarks[number]; !isListed { // a new leader gives none until that has caught up, which takes enough replicas
			watermarks[number] = min(end, w.feed.seenEnds[number].end)
		}
		if !confirmed[number] {
			delete(logEnds, number)
		}
	}
	return logEnds, watermarks
}

// followLeaders keeps each partition's latest leader, and has the group's client find it too. A broker that is cut off from its
// controller goes on calling itself the leader, and answers fetches with no record and no error.
func (w *watcher) followLeaders(topic *Topic, listed map[int]int64) error {
	const maxOutdated = 10
	isOutdated := false
	for number, before := range w.leaders.Partitions[:min(len(w.leaders.Partitions), len(topic.Partitions))] {
		if topic.Partitions[number].Epoch < before.Epoch {
			_, hasAnswered := listed[number]
			topic.Partitions[number], isOutdated = before, isOutdated || !hasAnswered
		}
	}
	w.leaders = topic
	for _, p := range w.feed.assigned() {
		if _, epoch, _ := w.group.PartitionLeader(w.Topic, int32(p.number)); p.number < len(topic.Partitions) && epoch < topic.Partitions[p.number].Epoch {
			w.group.ForceMetadataRefresh()
		}
	}
	if w.outdated++; !isOutdated {
		w.outdated = 0
	} else if w.outdated > maxOutdated {
		return errors.New("the brokers name earlier leaders than they did before")
	}
	return nil
}

// align keeps the partitions of a long backlog abreast, since a shard must keep an ID until the slowest has passed it.
func (w *watcher) align(slowest, now int64, crowded bool) {
	w.aligning = (w.aligning || crowded) && slowest < now-maxLead
	var ahead []int32
	for number, place := range w.feed.Places() {
		if w.aligning && place.Read.Clock > slowest+maxLead && place.Read.Clock < now-maxLead {
			ahead = append(ahead, int32(number))
		}
	}
	paused := w.group.PauseFetchPartitions(map[string][]int32{w.Topic: ahead})[w.Topic]
	if resumed := slices.DeleteFunc(paused, func(number int32) bool { return slices.Contains(ahead, number) }); len(resumed) > 0 {
		w.group.ResumeFetchPartitions(map[string][]int32{w.Topic: resumed})
	}
}
