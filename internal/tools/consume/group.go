package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The consumer group shares out the partitions. Two clusters in one group would each get a part of the events, so
// the cluster's ID is in the default group's name, and in the name of the protocol that a member must speak to join.
// So is its lineage, since the nodes that a promotion or a recovery has replaced keep the ID, and may still have consumers.

func (s *session) clusterTag() string {
	m := s.cluster.Map()
	if lineage := m.Lineage(); lineage.Generation > 0 {
		return fmt.Sprintf("%x-%08x", m.Cluster[:4], uint32(lineage.ID))
	}
	return fmt.Sprintf("%x", m.Cluster[:4])
}

func (s *session) groupName() string {
	return cmp.Or(s.Group, "lately-"+s.Name+"-"+s.clusterTag())
}

// clusterBalancer is a balancer under a name that no other cluster's consumers have.
type clusterBalancer struct {
	kgo.GroupBalancer
	tag string
}

func (b clusterBalancer) ProtocolName() string { return b.GroupBalancer.ProtocolName() + "-" + b.tag }

// explainGroup adds what to do to an error of the group's.
func (s *session) explainGroup(err error) error {
	switch {
	case errors.Is(err, kerr.InconsistentGroupProtocol):
		return fmt.Errorf("the group %s has members of another cluster or of an earlier release; waiting for them to leave, "+
			"or give another --group: %w", s.groupName(), err)
	case errors.Is(err, kerr.GroupAuthorizationFailed):
		return fmt.Errorf("the brokers refuse the group %s; allow it, or name one that is allowed with --group: %w", s.groupName(), err)
	}
	return err
}

const (
	// sessionTimeout is how long a killed consumer's partitions wait. Nothing is lost if a live one is taken for dead.
	sessionTimeout = 10 * time.Second
	// rebalanceTimeout is how long the coordinator waits for a member to join again.
	rebalanceTimeout = 20 * time.Second
	// maxCoordinatorSilence is longer than any rebalance, during which a member sends no heartbeats.
	maxCoordinatorSilence = rebalanceTimeout + 5*time.Second
)

// lastHeartbeat keeps when the group's coordinator last answered as it does a member.
type lastHeartbeat struct{ at atomic.Pointer[time.Time] }

// OnBrokerRead implements kgo.HookBrokerRead.
func (h *lastHeartbeat) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, err error) {
	if err == nil && (key == kmsg.Heartbeat.Int16() || key == kmsg.JoinGroup.Int16()) {
		h.at.Store(new(time.Now()))
	}
}

// check ends a session whose coordinator is silent. The client would wait for minutes, and report nothing.
func (h *lastHeartbeat) check() error {
	if time.Since(*h.at.Load()) > maxCoordinatorSilence {
		return fmt.Errorf("the group's coordinator hasn't answered for %v", maxCoordinatorSilence)
	}
	return nil
}

// joinGroup starts s.group. leave closes it, and waits at most drainTime for a coordinator that doesn't answer.
func (s *session) joinGroup(ctx context.Context) (leave func(), err error) {
	requests, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.coordinator.at.Store(new(time.Now()))
	s.group, err = kgo.NewClient(slices.Concat(s.Kafka, s.groupOptions(), s.fetchOptions(), []kgo.Opt{kgo.WithContext(requests), kgo.WithHooks(&s.coordinator)})...)
	if err != nil {
		cancel()
		return nil, err
	}
	return func() {
		defer cancel()
		defer time.AfterFunc(drainTime, cancel).Stop()
		s.group.CloseAllowingRebalance()
	}, nil
}

func (s *session) groupOptions() []kgo.Opt {
	revoke := func(_ context.Context, _ *kgo.Client, revoked map[string][]int32) {
		var numbers []int
		for _, number := range revoked[s.Topic] {
			numbers = append(numbers, int(number))
			s.leaderless.Delete(int(number))
		}
		s.feed.Revoke(numbers)
	}
	return []kgo.Opt{
		kgo.ConsumerGroup(s.groupName()), kgo.Balancers(clusterBalancer{kgo.CooperativeStickyBalancer(), s.clusterTag()}),
		kgo.ConsumeTopics(s.Topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.SessionTimeout(sessionTimeout), kgo.RebalanceTimeout(rebalanceTimeout), kgo.HeartbeatInterval(heartbeatInterval), kgo.FetchMaxWait(heartbeatInterval / 2),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.AdjustFetchOffsetsFn(s.assign), kgo.OnPartitionsRevoked(revoke), kgo.OnPartitionsLost(revoke),
	}
}

// assign replaces the group's offsets by the shards'.
func (s *session) assign(ctx context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	var numbers []int
	for number := range offsets[s.Topic] {
		numbers = append(numbers, int(number))
	}
	slices.Sort(numbers)
	assignments, err := s.feed.Assign(ctx, numbers, s.describe)
	if err == nil { // the partitions' last consumer may have had no --absent yet
		err = s.feed.ExplainLacks(ctx, s.readers[0])
	}
	if err != nil {
		if ctx.Err() == nil { // or else the group is rebalancing, and will ask again
			s.fail(err)
		}
		return nil, err
	}
	for number, a := range assignments {
		if a.Err != nil {
			s.Log.Warn("the stream falls behind, and its other partitions go on", "cause", a.Err)
			s.leaderless.Store(number, true)
			delete(offsets[s.Topic], int32(number))
			continue
		}
		offsets[s.Topic][int32(number)] = kgo.NewOffset().At(a.Offset).WithEpoch(a.Epoch)
	}
	s.Log.Info("consuming", "stream", s.Name, "group", s.groupName(), "partitions", numbers)
	return offsets, nil
}

// commit tells the group what is saved, for those who watch Kafka's own lag.
func (s *session) commit(ctx context.Context) {
	var last []*kgo.Record
	for number, place := range s.feed.Places() {
		last = append(last, &kgo.Record{Topic: s.Topic, Partition: int32(number), Offset: place.Saved - 1, LeaderEpoch: -1})
	}
	if err := s.group.CommitRecords(ctx, last...); err != nil {
		s.Log.Debug("committing offsets", "error", err)
	}
}
