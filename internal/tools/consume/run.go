package consume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/producer"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Config describes a consumer.
type Config struct {
	Settings
	// Dial makes the first connection. Later ones use Cluster, and keep to the cluster that the first has reached.
	Dial    func(context.Context) (*transport.Client, error)
	Cluster transport.Config
	// Kafka says how to reach the brokers.
	Kafka []kgo.Opt
	Topic string
	Group string // empty for the default
	// DeadLetters is the topic for rejected records. Without one, the first stops the consumer.
	DeadLetters string
	Alerts      Alerts
	// UniqueKeys is the operator's word that compaction removes no event.
	UniqueKeys bool
	// IDMemory is how many bytes each node may spend on IDs for a stream that is behind. It sets Settings.HeldIDs.
	IDMemory uint64
	Mapping  ingest.Mapping
	Format   Format
	Log      *slog.Logger
	Counts   Counts

	spellings sync.Map // the ingest.Unconfirmed columns that are admitted
	hasRun    bool     // a session has registered the stream
}

// Run consumes until ctx ends. Once it has started, it outlasts any outage of the cluster or the brokers, and returns
// only for a cause that a person must see to.
//
// Whatever is unexpected has one cure: it connects again, and goes on from the shards' offsets.
func Run(ctx context.Context, config *Config) error {
	config.Dial = (&clusterDialer{Config: config, first: config.Dial}).dial
	seenEnds := map[int]seenEnd{}
	endsRun := func(err error) bool {
		failedToStart := !config.hasRun && !errors.Is(err, ErrMoved) && !errors.Is(err, errNoLeader) && !errors.Is(err, errBeforeStart)
		return failedToStart || isFinal(err)
	}
	err := retry.Every(time.Second, endsRun).Until(ctx, func(ctx context.Context) error {
		registered, err := runSession(ctx, config, seenEnds)
		config.hasRun = config.hasRun || registered
		if ctx.Err() != nil {
			return nil
		}
		if !endsRun(err) {
			config.Log.Warn("starting again from the shards' offsets", "cause", err)
		}
		return err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func runSession(ctx context.Context, config *Config, seenEnds map[int]seenEnd) (registered bool, err error) {
	s, err := connect(ctx, config)
	if err != nil {
		return false, err
	}
	defer s.close()
	if err := s.register(ctx); err != nil {
		return false, err
	}
	return true, s.run(ctx, seenEnds)
}

func isFinal(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.DeniesToken()
	}
	_, isStop := errors.AsType[*Stop](err)
	return isStop || errors.Is(err, kerr.SaslAuthenticationFailed) || errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.GroupAuthorizationFailed)
}

// maxAlertingReaders is how many partitions a consumer checks at once.
const maxAlertingReaders = 64

// connect returns a session that has yet to register its stream.
func connect(ctx context.Context, config *Config) (_ *session, err error) {
	s := &session{Config: config}
	s.cluster, err = config.Dial(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.connectBrokers(); err != nil {
		return nil, errors.Join(err, s.cluster.Close())
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	if s.producer, err = producer.New(append(slices.Clip(s.Kafka), kgo.ProducerBatchCompression(kgo.ZstdCompression(), kgo.NoCompression()))...); err != nil {
		return nil, err
	}
	s.shards = Shards{Cluster: pinned{s.cluster, s.cluster.Codec(), config.Alerts.Check != ""}, OnUnmirrored: s.logUnmirrored}
	readers := runtime.GOMAXPROCS(0)
	if config.Alerts.Check != "" { // a reader then mostly waits
		readers = max(readers, maxAlertingReaders)
	}
	for range readers {
		reader, err := NewReader(s.shards.Codec(), &config.Mapping, config.Format)
		if err != nil {
			return nil, err
		}
		s.readers = append(s.readers, reader)
	}
	sample, err := ingest.NewSample(s.shards.Codec().Schema(), &config.Mapping)
	if err != nil {
		return nil, err
	}
	for _, reader := range s.readers {
		reader.decoder.Share(sample.Companions())
	}
	s.trial = trial{Sample: sample, reader: s.readers[0]}
	s.topic, err = s.brokers.identify(ctx)
	return s, err
}

func (s *session) connectBrokers() (err error) {
	s.brokers = brokers{topic: s.Topic, last: new(lastConnection)}
	s.brokers.client, err = kgo.NewClient(slices.Concat(s.Kafka, []kgo.Opt{
		kgo.MetadataMinAge(heartbeatInterval / 2), kgo.MaxDecompressBatchBytes(maxBatchBytes), kgo.WithHooks(s.brokers.last),
	})...)
	if err == nil { // only a client can make a decompressor with a bound
		s.unpacker.one = s.brokers.client.OptValue(kgo.WithDecompressor).(kgo.Decompressor)
	}
	return err
}

// pinned keeps a session to one version of the schema.
type pinned struct {
	*transport.Client
	codec  *codec.Codec
	urgent bool // checks wait for its commands
}

func (p pinned) Codec() *codec.Codec { return p.codec }

func (p pinned) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	if p.urgent {
		return p.SubmitUrgently(ctx, shard, command)
	}
	return p.Client.Submit(ctx, shard, command)
}

func (s *session) close() {
	s.brokers.client.Close()
	if s.producer != nil {
		s.producer.Close()
	}
	_ = s.cluster.Close() // nothing is under way
}

func (s *session) register(ctx context.Context) error {
	if err := s.checkConfigs(ctx); err != nil {
		return err
	}
	if s.DeadLetters != "" {
		if _, err := (brokers{s.brokers.client, s.DeadLetters, s.brokers.last}).identify(ctx); err != nil {
			return fmt.Errorf("--dead-letter: %w", err)
		}
	}
	if s.Alerts.Check != "" {
		if err := s.prepareAlerts(ctx); err != nil {
			return err
		}
	}
	if err := s.checkDeclaration(ctx); err != nil {
		return err
	}
	s.Declares, s.Declaration = s.cluster.Map().Rules >= codec.RulesV7, s.Mapping.Carries
	s.HeldIDs = heldIDs(s.IDMemory, s.cluster.Map())
	replaced, err := s.shards.Register(ctx, s.findStart, &s.Settings)
	if replaced {
		s.Log.Warn("the topic was deleted and created again; what was unread of the old one is lost, so windows that reach that time are incomplete until a repair")
	}
	return err
}

// findStart describes the topic afresh, and finds the offsets from which a new stream is read.
func (s *session) findStart(ctx context.Context) (_ *Topic, err error) {
	s.topic, err = s.describe(ctx)
	if err == nil && !s.Start.IsZero() {
		s.StartOffsets, err = s.topic.OffsetsFrom(ctx, s.Start)
	}
	return s.topic, err
}

func (s *session) describe(ctx context.Context) (*Topic, error) {
	topic, err := s.brokers.describe(ctx)
	if err == nil {
		s.refreshConfigs(ctx)
		s.configs.Load().apply(topic)
		topic.LastTimestamps = func(ctx context.Context, records int64) ([]int64, error) {
			return s.lastTimestamps(ctx, topic, records)
		}
	}
	return topic, err
}

// refuseIfNew returns the refusal if no shard has taken more than so many of the stream's records. It only warns
// of an established stream, since to halt that would make every answer stale.
func (s *session) refuseIfNew(ctx context.Context, records int64, refusal error) error {
	shards, err := s.shards.inspectAll(ctx)
	if err != nil {
		return err
	}
	for _, held := range shards {
		var taken int64
		if stream := held.Named(s.Name); stream != nil {
			for _, p := range stream.Partitions {
				taken += kafkaOffset(p.Offset) - p.Start
			}
		}
		if taken > records || s.hasMoved(held) {
			s.Log.Warn("a new stream would be refused; this one goes on", "cause", refusal)
			return nil
		}
	}
	return refusal
}

// hasMoved reports whether the stream has moved to a mirror, which restarts the count of its records.
func (s *session) hasMoved(held *codec.Streams) bool {
	if s.feed == nil { // the session has yet to ask
		return s.Mirror && held.Named(s.Name) != nil
	}
	return s.feed.movedAt.Load() > 0
}

// BytesPerHeldID is what a shard spends on an ID at the worst moment, when it has both an old index and a new one.
const BytesPerHeldID = 25

// heldIDs spreads a node's memory for IDs over its copies of shards.
func heldIDs(nodeBytes uint64, m *shardmap.Map) uint64 {
	const copies = 3
	return nodeBytes / BytesPerHeldID * uint64(max(len(m.Nodes), copies)) / uint64(copies*len(m.Shards))
}
