// Package consume saves the events of a Kafka topic, each once.
//
// The shards, and not Kafka, know how far the topic has been taken (see codec.Progress). A [Feed] turns records into
// the shards' commands, and has no sockets of its own. [Run] connects one to a consumer group.
package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Cluster is what a consumer needs of a transport.Client.
type Cluster interface {
	Codec() *codec.Codec
	Query(ctx context.Context, shard int, query []byte) ([]byte, error)
	Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error)
}

// Topic is what the brokers hold.
type Topic struct {
	ID         [16]byte
	Source     string // the ID of the brokers' cluster
	Partitions []Extent
	// StampedByBrokers says that the records' timestamps are the times of their arrival, and not the producers' own.
	StampedByBrokers bool
	// ElectsUncleanly says that a broker which lacks acknowledged records may become a partition's leader.
	ElectsUncleanly bool
	// OffsetsFrom returns each partition's first offset from a time on, or its End, and may set their Err.
	OffsetsFrom func(context.Context, time.Time) ([]int64, error)
	// EpochEnds is as in Feed. Only a retirement calls it.
	EpochEnds func(ctx context.Context, epochs map[int]int32) (map[int]int64, error)
	// LastTimestamps returns the timestamps of up to so many records at the end of each partition. Only a move to a mirror calls it.
	LastTimestamps func(ctx context.Context, records int64) ([]int64, error)

	listFirstTimes func(context.Context) error // nil if the partitions have their FirstTime
	brokers        int                         // in the cluster
	electsCleanly  bool                        // unlike !ElectsUncleanly, it is false if the brokers don't tell the setting
	listedBy       int64                       // with StartsNow: a time of the cluster's clock by which its offsets had been listed
}

// Extent is what is left of one partition.
type Extent struct {
	First, End int64 // offsets; the leader has taken all before End, and may not show the last of them yet
	FirstTime  int64 // of the first record, or a negative number if there is none; see dateFirstRecords
	Epoch      int32 // of the partition's leader, or -1
	Err        error // why the offsets are unknown, if they are

	// Replicas are the brokers that hold the partition, and InSync those of them that have every acknowledged record.
	Replicas, InSync []int32

	leader int32 // the broker's ID, or -1
}

// Settings are an operator's choices for a stream.
type Settings struct {
	Name string
	// Start is the time from which a new stream is read, and StartOffsets are the partitions' first offsets from then
	// on. The zero time means all that the brokers hold.
	Start        time.Time
	StartOffsets []int64
	// StartsNow says that Start is only when the consumer was started, so that no earlier record is wanted.
	StartsNow  bool
	HeldIDs    uint64 // by each shard
	CarriesAll bool
	Disjoint   bool
	// Mirror is the operator's word that the topic has the records of the one that the stream has read so far.
	Mirror bool
	// MirroredUntil is the operator's word that the first topic got no record after this time, and that the mirror has all the others.
	MirroredUntil time.Time

	// Declares says that the shards have RulesV7, and are to be told Declaration: the Carries of the consumers' mapping.
	Declares    bool
	Declaration schema.Declaration
}

// ErrMoved says that the shards are no longer where the consumer thought. It has to start again from their offsets.
var ErrMoved = errors.New("the schema has changed, or the shards' place in the stream has")

// errOtherSchema is not retryable, since a session keeps its version of the schema.
var errOtherSchema = api.Errorf(api.CodeInvalid, "the schema has changed")

// Stop is an error that starting again would meet too.
type Stop struct{ Message string }

func (s *Stop) Error() string { return s.Message }

func stop(format string, args ...any) error { return &Stop{fmt.Sprintf(format, args...)} }

const (
	// requestTimeout is how long one request may take before the consumer starts again, with new connections.
	requestTimeout = 30 * time.Second

	maxLateness  = int64(api.MaxLateness / time.Millisecond)
	maxEarliness = int64(api.MaxEarliness / time.Millisecond)
)

func query(ctx context.Context, cluster Cluster, shard int, q codec.Inspection) (answer []byte, err error) {
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		answer, err = cluster.Query(ctx, shard, q.Query())
		if refusal, _ := errors.AsType[*api.Error](err); refusal == transport.ErrWrongSchema {
			return errOtherSchema
		}
		return err
	})
	return answer, err
}

func inspect(ctx context.Context, cluster Cluster, shard int) (*codec.Streams, error) {
	answer, err := query(ctx, cluster, shard, codec.Inspection{Kind: codec.InspectStreams, Batch: []byte(codec.WithDeclarations)})
	if err != nil {
		return nil, err
	}
	return codec.ParseStreams(answer)
}

func submit(ctx context.Context, cluster Cluster, shard int, command []byte) (outcomes []codec.Outcome, err error) {
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		outcomes, err = cluster.Submit(ctx, shard, command)
		return err
	})
	return outcomes, err
}

// submitOK is submit for a command with one outcome, which only shards that have moved refuse.
func submitOK(ctx context.Context, cluster Cluster, shard int, command []byte) error {
	outcomes, err := submit(ctx, cluster, shard, command)
	if err == nil && !outcomes[0].OK() {
		return ErrMoved
	}
	return err
}

// Shards runs a step for every shard of a cluster.
type Shards struct {
	Cluster
	AtOnce int // 0 means all
	// OnUnmirrored, if not nil, is told of the period that a move to a mirror makes incomplete.
	OnUnmirrored func(codec.Period)
}

func (s Shards) each(ctx context.Context, step func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(s.AtOnce, -1))
	for shard := range s.Codec().Shards() {
		group.Go(func() error { return step(ctx, shard) })
	}
	return group.Wait()
}

func (s Shards) inspectAll(ctx context.Context) ([]*codec.Streams, error) {
	all := make([]*codec.Streams, s.Codec().Shards())
	return all, s.each(ctx, func(ctx context.Context, shard int) (err error) {
		all[shard], err = inspect(ctx, s, shard)
		return err
	})
}

// advance sends a shard stretches that have no updates.
func (s Shards) advance(ctx context.Context, shard int, stream uint64, stretches ...codec.Stretch) error {
	return submitOK(ctx, s, shard, new(codec.Builder).AppendStream(nil, &codec.Progress{Stream: stream, Stretches: stretches}))
}

func streamID(name string, topic *Topic) uint64 { return xxh3.HashString(string(topic.ID[:]) + name) }

// Register makes sure that every shard has the stream, with all its partitions and from the same start. It reports
// whether the stream has replaced that of an earlier topic.
//
// describe is called after the shards have been asked, and must also set the settings' StartOffsets. A partition with
// nothing to read is dated by the shards' clock, and a later reading would count as taken what had arrived meanwhile.
func (s Shards) Register(ctx context.Context, describe func(context.Context) (*Topic, error), settings *Settings) (replaced bool, err error) {
	held, err := s.inspectAll(ctx)
	if err != nil {
		return false, err
	}
	topic, err := describe(ctx)
	if err != nil {
		return false, err
	}
	if settings.StartsNow {
		later, err := inspect(ctx, s, 0)
		if err != nil {
			return false, err
		}
		topic.listedBy = later.Now
	}
	proposed, moves, err := s.propose(ctx, held, topic, settings)
	if err != nil {
		return false, err
	}
	command := codec.OpenStream
	if moves {
		command = codec.MoveStream
	}
	open := func(ctx context.Context, shard int) error {
		var replaces uint64
		if old := held[shard].Named(settings.Name); old != nil {
			replaces = old.ID
		}
		opening := command(proposed, replaces)
		if settings.Declares {
			opening = codec.Declaring(opening, settings.Declaration)
		}
		switch outcomes, err := submit(ctx, s, shard, opening); {
		case err != nil:
			return err
		case outcomes[0] == codec.Invalid:
			return stop("a cluster takes at most %d streams, with %d partitions in all; retire one that is no longer read", codec.MaxStreams, codec.MaxPartitions)
		case !outcomes[0].OK():
			return ErrMoved
		}
		return nil
	}
	// Consumers that start together may propose different starts. The first shard's choice holds for all.
	if err := open(ctx, 0); err != nil {
		return false, err
	}
	first, err := inspect(ctx, s, 0)
	if err != nil {
		return false, err
	}
	chosen, old := first.Named(settings.Name), held[0].Named(settings.Name)
	if chosen == nil || chosen.ID != proposed.ID {
		return false, ErrMoved
	}
	proposed.Since = chosen.Since
	for i := range min(len(proposed.Partitions), len(chosen.Partitions)) {
		p := &proposed.Partitions[i]
		p.Start, p.Offset, p.Epoch = chosen.Partitions[i].Start, chosen.Partitions[i].Start, chosen.Partitions[i].Epoch
	}
	return old != nil && old.ID != proposed.ID && !moves, s.each(ctx, open)
}

// propose returns the stream as a shard that lacks it should start it, and whether it is the mirror of one that some shards have.
func (s Shards) propose(ctx context.Context, held []*codec.Streams, topic *Topic, settings *Settings) (_ *codec.Stream, moves bool, _ error) {
	stream := &codec.Stream{
		Name: settings.Name, ID: streamID(settings.Name, topic), Source: xxh3.HashString(topic.Source),
		HeldIDs: min(settings.HeldIDs, codec.MaxHeldIDs), CarriesAll: settings.CarriesAll,
	}
	if len(topic.Partitions) > codec.MaxPartitions {
		return nil, false, stop("the topic has %d partitions, and the limit is %d", len(topic.Partitions), codec.MaxPartitions)
	}
	needsFirstTimes := func(shard *codec.Streams) bool {
		old := shard.Named(settings.Name)
		return old == nil && settings.Start.IsZero() || old != nil && old.ID != stream.ID
	}
	var undated error
	if slices.ContainsFunc(held, needsFirstTimes) {
		undated = topic.dateFirstRecords(ctx)
	}
	start, moves := moveStart(held, stream, topic, settings)
	var known *codec.Stream
	for _, shard := range held {
		switch old := shard.Named(settings.Name); {
		case old == nil:
		case old.Source != stream.Source && !moves:
			return nil, false, stop("the stream %s is a topic of another Kafka cluster. If this topic is a copy of that one, give --mirror. "+
				"Otherwise give it another name with --stream", api.Quote(settings.Name))
		case old.ID == stream.ID && (known == nil || len(old.Partitions) > len(known.Partitions)):
			known = old
		}
	}
	switch err := cmp.Or(topic.firstError(), undated); {
	case known != nil:
		resume(stream, known, topic)
		return stream, moves, nil
	case err != nil:
		return nil, false, err
	case moves:
		return stream, true, s.prepareMove(ctx, held, stream, topic, settings, start)
	}
	return stream, false, startAfresh(stream, held, topic, settings)
}

func (t *Topic) firstError() (err error) {
	for _, p := range t.Partitions {
		err = cmp.Or(err, p.Err)
	}
	return err
}

// startAfresh is for a new stream, or for one whose topic was created again.
func startAfresh(stream *codec.Stream, held []*codec.Streams, topic *Topic, settings *Settings) error {
	isNew, forgotten := true, int64(0)
	for _, shard := range held {
		isNew, forgotten = isNew && shard.Named(settings.Name) == nil, max(forgotten, shard.Forgotten)
	}
	if isNew && !settings.Start.IsZero() {
		return cmp.Or(refuseUnblocked(held, settings.Start.UnixMilli(), 0), startAt(stream, settings, topic, held[0].Now))
	}
	oldest := startAtFirst(stream, topic, held[0].Now)
	if settings.Disjoint {
		forgotten = 0
	}
	if err := refuseUnblocked(held, oldest, forgotten); isNew && err != nil {
		return err
	}
	if isNew && !settings.Disjoint && oldest-maxLateness <= forgotten {
		return stop("the topic goes back to %s. The cluster has taken events from up to %s by other paths, and has forgotten their IDs, so it can't tell "+
			"which of the topic's it has. Give --start %s to read only what it can tell, or --disjoint if it has none of the topic's events.",
			formatTime(oldest), formatTime(forgotten), formatTime(forgotten+maxLateness+time.Second.Milliseconds()))
	}
	return nil
}

// refuseUnblocked stops a new stream whose first events the shards would reject, as codec.Streams.UnblockedBefore says. The start
// that it advises is also safe for IDs that were forgotten up to a time.
func refuseUnblocked(held []*codec.Streams, start, forgotten int64) error {
	var before int64
	for _, shard := range held {
		before = max(before, shard.UnblockedBefore)
	}
	if before == 0 || start-maxLateness >= before {
		return nil
	}
	return stop("the stream would start at %s. Keys that were erased up to %s may have left the blocklists, and its events could bring them back. "+
		"Give --start %s, and load the earlier events with lately import, which keeps those keys out.",
		formatTime(start), formatTime(before), formatTime(max(before, forgotten)+maxLateness+time.Second.Milliseconds()))
}

// partitionAt is given the epoch of the leader that has listed the offset. Without it, a log that is cut below that offset and
// then grows past it would look whole.
func partitionAt(offset int64, epoch int32, clock int64) codec.Partition {
	return codec.Partition{Start: offset, Position: codec.Position{Offset: offset, Epoch: epoch, Clock: clock}}
}

// resume is for a stream that some shard has. A partition that was added since is read from its very start.
func resume(stream, known *codec.Stream, topic *Topic) {
	stream.Since = known.Since
	for _, p := range known.Partitions {
		stream.Partitions = append(stream.Partitions, partitionAt(p.Start, p.Epoch, min(known.Since, known.Clock())))
	}
	for len(stream.Partitions) < len(topic.Partitions) {
		stream.Partitions = append(stream.Partitions, partitionAt(0, -1, known.Clock()))
	}
}

// errBeforeStart has a consumer wait, since the offsets of a time are known only once it has passed.
var errBeforeStart = errors.New("the cluster's clock has yet to reach --start")

func startAt(stream *codec.Stream, settings *Settings, topic *Topic, now int64) error {
	stream.Since = max(settings.Start.UnixMilli(), 0)
	switch {
	case stream.Since > now+maxEarliness:
		return stop("--start: %s is in the future; start the consumer after that time", formatTime(stream.Since))
	case stream.Since > now:
		return errBeforeStart
	}
	for number, offset := range settings.StartOffsets {
		// With no earlier record left, the last one that the brokers deleted may be from after the start. Beginning at
		// it has the feed mark their period, as for any records that are deleted unread.
		if offset > 0 && offset == topic.Partitions[number].First && !settings.StartsNow {
			offset--
		}
		stream.Partitions = append(stream.Partitions, partitionAt(offset, topic.Partitions[number].Epoch, stream.Since))
	}
	if settings.StartsNow { // whatever the brokers have deleted had come by then
		stream.Since = max(stream.Since, topic.listedBy)
	}
	return nil
}

// startAtFirst gives every partition the clock of the oldest, since a partition's first record may not be its earliest.
// It returns the timestamp of that record, or now if the topic is empty.
func startAtFirst(stream *codec.Stream, topic *Topic, now int64) (oldest int64) {
	oldest = now
	clock := now
	for number, p := range topic.Partitions {
		if p.FirstTime >= 0 {
			oldest = min(oldest, p.FirstTime)
			clock = min(clock, earliestArrival(p.FirstTime, now))
		}
		if p.First > 0 {
			stream.Since = max(stream.Since, topic.deletedBefore(number, now))
		}
	}
	stream.Since = max(stream.Since, oldest)
	for _, p := range topic.Partitions {
		stream.Partitions = append(stream.Partitions, partitionAt(p.First, p.Epoch, clock))
	}
	return oldest
}

// deletedBefore returns a time before which all the records that a partition has deleted had arrived. A producer's
// timestamp proves nothing of that, since the first record that is left may bear any.
func (t *Topic) deletedBefore(number int, now int64) int64 {
	if first := t.Partitions[number].FirstTime; t.StampedByBrokers && first >= 0 {
		return min(first, now)
	}
	return now
}

func formatTime(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339) }
