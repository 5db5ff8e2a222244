package consume

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
)

// topicConfigs are the settings of a topic that change what its records and elections mean. Kafka changes them with no restart.
type topicConfigs struct{ stampedByBrokers, electsUncleanly bool }

// apply does nothing if the settings are unknown.
func (c *topicConfigs) apply(topic *Topic) {
	if c != nil {
		topic.StampedByBrokers, topic.ElectsUncleanly, topic.electsCleanly = c.stampedByBrokers, c.electsUncleanly, !c.electsUncleanly
	}
}

// checkConfigs refuses to start a new stream on a topic that may be compacted, and says whose clock lateness is judged by.
func (s *session) checkConfigs(ctx context.Context) error {
	configs, err := s.uncompactedConfigs(ctx)
	if _, isStop := errors.AsType[*Stop](err); isStop {
		err = s.refuseIfNew(ctx, 0, err)
	}
	if err == nil && configs != nil {
		s.noteConfigs(configs)
	}
	return err
}

// uncompactedConfigs returns the topic's settings, or nil if the brokers won't tell them. It also returns a *Stop if compaction may
// remove events.
func (s *session) uncompactedConfigs(ctx context.Context) (map[string]string, error) {
	configs, err := s.brokers.configs(ctx)
	switch {
	case errors.Is(err, kerr.TopicAuthorizationFailed) && s.UniqueKeys:
		return nil, nil
	case errors.Is(err, kerr.TopicAuthorizationFailed):
		return nil, stop("the brokers won't say whether %s is compacted. Grant DescribeConfigs on the topic, or give --unique-keys if compaction removes no event.", s.Topic)
	case err != nil:
		return nil, fmt.Errorf("asking for the settings of %s: %w", s.Topic, err)
	case strings.Contains(configs["cleanup.policy"], "compact") && !s.UniqueKeys:
		return configs, stop("the topic %s is compacted, so a later record with the same key can remove an event unread, and answers are then incomplete. "+
			"Set its cleanup.policy to delete, or give --unique-keys if no two events share a key.", s.Topic)
	}
	return configs, nil
}

// refreshConfigs keeps the last settings if the brokers don't answer. It doesn't ask brokers that have refused this session once.
func (s *session) refreshConfigs(ctx context.Context) {
	if s.configs.Load() == nil {
		return
	}
	if configs, err := s.brokers.configs(ctx); err == nil {
		s.noteConfigs(configs)
	}
}

// noteConfigs logs the settings that are new.
func (s *session) noteConfigs(configs map[string]string) {
	now := &topicConfigs{configs["message.timestamp.type"] == "LogAppendTime", configs["unclean.leader.election.enable"] == "true"}
	before := s.configs.Swap(now)
	if now.electsUncleanly && (before == nil || !before.electsUncleanly) {
		s.Log.Warn("the topic allows unclean elections, so every change of a partition's leader makes answers incomplete until a repair; set its unclean.leader.election.enable to false", "topic", s.Topic)
	}
	if before == nil || before.stampedByBrokers != now.stampedByBrokers {
		clock := "the producers'"
		if now.stampedByBrokers {
			clock = "the brokers'"
		}
		s.Log.Info("lateness is judged by "+clock+" timestamps", "topic", s.Topic)
	}
}
