package consume

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An unclean leader election truncates a partition's log, and the new leader gives the lost offsets to other records.
// The shards must then go back, but a shard's offset only rises: that is what makes a deposed consumer harmless.
//
// So the offset that a shard holds has a generation in its high bits, and Kafka's offset in the rest. Going back is an
// ordinary step forward, to the next generation. Records of the old generation are duplicates from then on.
const offsetsPerGeneration = 1 << 52

func generationStart(offset int64) int64 { return offset - kafkaOffset(offset) }

func kafkaOffset(offset int64) int64 { return offset % offsetsPerGeneration }

// Assignment says where to read a partition from.
type Assignment struct {
	codec.Position
	// Err says why the partition can't be read yet. The feed hasn't taken it on.
	Err error
}

// Assign takes partitions on, from the first offset that any shard lacks. describe is called after the shards have
// been asked, so that nothing which they have taken can be newer than its answer.
func (f *Feed) Assign(ctx context.Context, numbers []int, describe func(context.Context) (*Topic, error)) (map[int]Assignment, error) {
	held, err := f.shards.inspectAll(ctx)
	if err != nil {
		return nil, err
	}
	topic, err := describe(ctx)
	if err != nil {
		return nil, err
	}
	times, err := f.shards.timesOf(ctx, held, f.settings.Name)
	if err != nil {
		return nil, err
	}
	f.movedAt.Store(times.movedAt)
	now := held[0].Now
	f.now.Store(now)
	places, err := f.placesOf(numbers, held, topic)
	if err != nil {
		return nil, err
	}
	readable := slices.DeleteFunc(slices.Sorted(slices.Values(numbers)), func(number int) bool { return topic.Partitions[number].Err != nil })
	if err := f.followTruncations(ctx, readable, places, topic); err != nil {
		return nil, err
	}
	if err := f.markElections(ctx, readable, places, topic); err != nil {
		return nil, err
	}
	hasLost := func(number int) bool {
		return kafkaOffset(slices.MinFunc(places[number], byOffset).Offset) < topic.Partitions[number].First
	}
	if topic.StampedByBrokers && slices.ContainsFunc(readable, hasLost) {
		_ = topic.dateFirstRecords(ctx) // without a time, a loss reaches up to the present
	}
	assignments := map[int]Assignment{}
	for _, number := range numbers {
		assignments[number] = Assignment{Err: topic.Partitions[number].Err}
	}
	f.Revoke(numbers)
	var added []*partition
	for _, number := range readable {
		p := f.resumePartition(number, places[number], topic, now)
		p.isAlone = len(topic.Partitions) == 1
		p.start = held[0].Named(f.settings.Name).Partitions[number].Start
		if !f.mayStillBeMirrored() {
			p.mirroredTo = math.MaxInt64
		}
		added = append(added, p)
		assignments[number] = Assignment{Position: p.read}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.partitions = slices.Concat(f.partitions, added)
	return assignments, nil
}

// shardPlaces holds each shard's position in one partition, with its generation.
type shardPlaces []codec.Position

func (f *Feed) placesOf(numbers []int, held []*codec.Streams, topic *Topic) (map[int]shardPlaces, error) {
	places := map[int]shardPlaces{}
	for _, shard := range held {
		stream := shard.Named(f.settings.Name)
		if stream == nil || stream.ID != f.stream || stream.ID != streamID(stream.Name, topic) {
			return nil, ErrMoved
		}
		for _, number := range numbers {
			if number >= min(len(stream.Partitions), len(topic.Partitions)) {
				return nil, ErrMoved
			}
			places[number] = append(places[number], stream.Partitions[number].Position)
		}
	}
	return places, nil
}

func byOffset(a, b codec.Position) int { return cmp.Compare(a.Offset, b.Offset) }

func (s shardPlaces) furthest() codec.Position { return slices.MaxFunc(s, byOffset) }

// furthestWithEpoch returns false if no shard knows the leader epoch of the last record that it took.
func (s shardPlaces) furthestWithEpoch() (codec.Position, bool) {
	known := slices.DeleteFunc(slices.Clone(s), func(place codec.Position) bool { return place.Epoch < 0 })
	if len(known) == 0 {
		return codec.Position{}, false
	}
	return known.furthest(), true
}

// followTruncations moves the shards back in each partition whose log no longer has all that they have taken.
func (f *Feed) followTruncations(ctx context.Context, numbers []int, places map[int]shardPlaces, topic *Topic) error {
	epochs := map[int]int32{}
	for _, number := range numbers {
		// A consumer may have died after it moved only some shards.
		if err := f.startGeneration(ctx, number, places[number], places[number].furthest()); err != nil {
			return err
		}
		if known, found := places[number].furthestWithEpoch(); found {
			if current := topic.Partitions[number].Epoch; current >= 0 && current < known.Epoch {
				return fmt.Errorf("the brokers' metadata is out of date: partition %d has a record of leader epoch %d, and they say %d", number, known.Epoch, current)
			}
			epochs[number] = known.Epoch
		}
	}
	var epochEnds map[int]int64
	if f.EpochEnds != nil && len(epochs) > 0 {
		var err error
		if epochEnds, err = f.EpochEnds(ctx, epochs); err != nil {
			return err
		}
	}
	for _, number := range numbers {
		epochEnd, isKnown := epochEnds[number]
		cut, isTruncated := places[number].truncation(topic.Partitions[number].End, epochEnd, isKnown)
		if !isTruncated {
			continue
		}
		clock := slices.MinFunc(places[number], func(a, b codec.Position) int { return cmp.Compare(a.Clock, b.Clock) }).Clock
		f.logLoss(lostInElection, number, lostSince(clock), "offset", cut)
		next := generationStart(places[number].furthest().Offset) + offsetsPerGeneration
		limit := codec.Position{Offset: next + cut, Epoch: -1}
		if isKnown && cut == epochEnd {
			limit.Epoch = epochs[number] // which ends sooner after another truncation, though no record has been read meanwhile
		}
		if err := f.startGeneration(ctx, number, places[number], limit); err != nil {
			return err
		}
	}
	return nil
}

// truncation returns the offset at which the brokers' log parts from what the shards have taken, if it does. epochEnd
// is where the epoch of furthestWithEpoch ends in that log.
func (s shardPlaces) truncation(end, epochEnd int64, epochEndIsKnown bool) (cut int64, isTruncated bool) {
	furthest := s.furthest()
	known, _ := s.furthestWithEpoch()
	switch {
	case epochEndIsKnown && epochEnd < kafkaOffset(known.Offset):
		return min(epochEnd, end), true
	case epochEndIsKnown && known.Offset == furthest.Offset:
		return 0, false // the high watermark of a new leader may still be below records that it has
	}
	return end, end < kafkaOffset(furthest.Offset)
}

// startGeneration moves each shard that is in an earlier generation than limit to that one, at its own offset or at
// limit, whichever is lower. The records that the brokers lost may include unread ones, so their time becomes incomplete.
//
// The furthest shard goes first. If this consumer dies midway, the next takes that shard's offset for limit.
func (f *Feed) startGeneration(ctx context.Context, number int, places shardPlaces, limit codec.Position) error {
	move := func(ctx context.Context, shard int) error {
		from := places[shard]
		if from.Offset >= generationStart(limit.Offset) {
			return nil
		}
		to := from
		if to.Offset = generationStart(limit.Offset) + kafkaOffset(from.Offset); to.Offset > limit.Offset {
			to.Offset, to.Epoch = limit.Offset, limit.Epoch
		}
		places[shard] = to
		return f.shards.advance(ctx, shard, f.stream, codec.Stretch{Partition: number, From: from.Offset, To: to, Lost: lostSince(from.Clock)})
	}
	if slices.MinFunc(places, byOffset).Offset >= generationStart(limit.Offset) {
		return nil
	}
	if err := move(ctx, slices.Index(places, places.furthest())); err != nil {
		return err
	}
	return f.shards.each(ctx, move)
}

// lostSince returns the times of the events that may have reached a partition after its clock showed a reading. A shard
// ends the period at its own present.
func lostSince(clock int64) codec.Period {
	return codec.Period{From: max(clock-2*maxLateness, 0), To: api.MaxTimeMillis}
}

// RepairPeriod returns the times that a repair of a loss must cover, in whole minutes.
func RepairPeriod(lost codec.Period) (from, to string) {
	return formatTime(lost.From / minuteMillis * minuteMillis), formatTime((min(lost.To, time.Now().UnixMilli()+2*maxEarliness)/minuteMillis + 1) * minuteMillis)
}

func (f *Feed) logLoss(cause string, number int, lost codec.Period, details ...any) {
	from, to := RepairPeriod(lost)
	f.Log.Error(cause+"; the stream goes on, and windows that reach this period are incomplete until a repair",
		append([]any{"from", from, "to", to, "partition", number}, details...)...)
}

// resumePartition is given places that are all of one generation.
func (f *Feed) resumePartition(number int, places shardPlaces, topic *Topic, now int64) *partition {
	furthest, first := places.furthest().Offset, topic.Partitions[number].First
	p := &partition{number: number, generation: generationStart(furthest), furthest: kafkaOffset(furthest), read: codec.Position{Offset: math.MaxInt64}}
	var lost codec.Period
	for _, place := range places {
		place.Offset = kafkaOffset(place.Offset)
		q := queue{taken: place.Offset}
		if place.Offset < first {
			q.lost = lostSince(place.Clock)
			q.lost.To = max(topic.deletedBefore(number, now), place.Clock) + maxLateness
			lost = lost.Hull(q.lost)
		}
		if place.Offset < p.read.Offset {
			p.read = place
		}
		p.queues = append(p.queues, q)
	}
	if p.read.Offset < first {
		f.logLoss("the brokers deleted records before they were read", number, lost, "offsets", first-p.read.Offset)
		p.read.Offset = first
		p.read.Epoch = -1
	}
	if p.read.Epoch < 0 { // see partitionAt
		p.read.Epoch = topic.Partitions[number].Epoch
	}
	return p
}
