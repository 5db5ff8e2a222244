package consume

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Feed carries the records of some partitions to the shards. Add reads them into a queue for each partition and shard,
// and Flush sends a shard its queues. It is safe for concurrent use, but by one goroutine at a time for each partition
// in Add, and for each shard in Flush.
type Feed struct {
	shards   Shards
	codec    *codec.Codec
	settings *Settings
	stream   uint64
	senders  []sender

	// DeadLetter must have kept the rejections for good when it returns nil. If it is nil, a rejection stops the feed.
	DeadLetter func(context.Context, []Rejection) error
	rejecting  sync.Mutex
	Counts     *Counts

	mu         sync.Mutex
	partitions []*partition // replaced, never changed

	now    atomic.Int64 // the cluster's clock, when it was last seen
	queued atomic.Int64 // bytes that the queues keep alive
}

// partition is the part of a feed that concerns one.
type partition struct {
	number   int
	furthest int64 // the highest offset of any shard, when the partition was assigned
	clock    recordClock

	mu        sync.Mutex
	read      codec.Position // the queues have all that comes before it
	queues    []queue        // by shard
	watermark watermark
	revoked   bool
}

// queue is what one shard has yet to take of a partition.
type queue struct {
	taken   int64 // the shard has all before this offset
	updates []update
	lost    codec.Period
}

// watermark says that a partition ended at an offset at some time. Reaching it moves the clock of a quiet partition.
type watermark struct{ end, time int64 }

// NewFeed returns a feed of a stream that is registered.
func NewFeed(shards Shards, topic *Topic, settings *Settings) *Feed {
	f := &Feed{shards: shards, codec: shards.Codec(), settings: settings, stream: streamID(settings.Name, topic), Counts: new(Counts)}
	f.senders = make([]sender, f.codec.Shards())
	return f
}

// Assignment says where to read a partition from.
type Assignment struct {
	codec.Position
	// Expired counts the offsets that the brokers have deleted before every shard had them.
	Expired int64
	// Furthest is the last place of any shard whose epoch is known, if its Offset is not 0.
	Furthest codec.Position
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
	f.now.Store(held[0].Now)
	added, assignments := map[int]*partition{}, map[int]Assignment{}
	for _, number := range numbers {
		var places []codec.Position
		for _, shard := range held {
			stream := shard.Named(f.settings.Name)
			if stream == nil || stream.ID != f.stream || stream.ID != streamID(stream.Name, topic) || number >= min(len(stream.Partitions), len(topic.Partitions)) {
				return nil, ErrMoved
			}
			places = append(places, stream.Partitions[number].Position)
		}
		added[number], assignments[number] = resumePartition(number, places, topic.Partitions[number], held[0].Now)
		if added[number].furthest > topic.Partitions[number].End {
			return nil, errTruncated(f.settings.Name, number)
		}
	}
	f.Revoke(numbers)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.partitions = slices.Concat(f.partitions, slices.SortedFunc(maps.Values(added), func(a, b *partition) int { return a.number - b.number }))
	return assignments, nil
}

func errTruncated(stream string, partition int) error {
	return stop("the brokers have lost records of partition %d that the cluster has taken, and may have given their offsets to others. "+
		"Run \"lately consume retire %s\", and start again with --start and the time of that loss.", partition, stream)
}

// resumePartition is given each shard's place.
func resumePartition(number int, places []codec.Position, extent Extent, now int64) (*partition, Assignment) {
	p := &partition{number: number, read: codec.Position{Offset: math.MaxInt64}}
	var furthest codec.Position
	for _, place := range places {
		if place.Epoch >= 0 && place.Offset > furthest.Offset {
			furthest = place
		}
		q := queue{taken: place.Offset}
		if place.Offset < extent.First {
			q.lost = codec.Period{From: max(place.Clock-2*maxLateness, 0), To: max(extent.firstTime(now), place.Clock) + maxLateness}
		}
		if place.Offset < p.read.Offset {
			p.read = place
		}
		p.queues, p.furthest = append(p.queues, q), max(p.furthest, place.Offset)
	}
	expired := max(extent.First-p.read.Offset, 0)
	if expired > 0 {
		p.read.Offset, p.read.Epoch = extent.First, -1
	}
	return p, Assignment{p.read, expired, furthest}
}

// Revoke drops partitions, with what is queued of them. Their next consumer goes by the shards' offsets.
func (f *Feed) Revoke(numbers []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.partitions = slices.DeleteFunc(slices.Clone(f.partitions), func(p *partition) bool {
		if !slices.Contains(numbers, p.number) {
			return false
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.revoked = true
		for shard := range p.queues {
			f.queued.Add(-weigh(p.queues[shard].updates))
			p.queues[shard].updates = nil
		}
		return true
	})
}

func (f *Feed) assigned() []*partition {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.partitions
}

func (f *Feed) partition(number int) *partition {
	partitions := f.assigned()
	if i := slices.IndexFunc(partitions, func(p *partition) bool { return p.number == number }); i >= 0 {
		return partitions[i]
	}
	return nil
}

// Heartbeat is told where the partitions ended at or after a time of the cluster's clock, if that is known. It gives every
// shard's next command the place of every partition, even of those that have nothing for it.
func (f *Feed) Heartbeat(now int64, ends map[int]int64) {
	f.now.Store(max(now, f.now.Load()))
	for _, p := range f.assigned() {
		p.mu.Lock()
		if end, known := ends[p.number]; known && p.watermark.time == 0 {
			p.watermark = watermark{end, now}
			p.passWatermark()
		}
		p.mu.Unlock()
	}
	for shard := range f.senders {
		f.senders[shard].heartbeat.Store(true)
		f.senders[shard].due.Store(true)
	}
}

func (p *partition) passWatermark() {
	if p.watermark.time != 0 && p.read.Offset >= p.watermark.end {
		p.read.Clock, p.watermark = max(p.read.Clock, p.watermark.time), watermark{}
	}
}

// Place is how far a partition has come.
type Place struct {
	Read  codec.Position
	Saved int64 // every shard has all before this offset
}

// Places describes the assigned partitions.
func (f *Feed) Places() map[int]Place {
	places := map[int]Place{}
	for _, p := range f.assigned() {
		p.mu.Lock()
		saved := int64(math.MaxInt64)
		for i := range p.queues {
			saved = min(saved, p.queues[i].taken)
		}
		places[p.number] = Place{p.read, saved}
		p.mu.Unlock()
	}
	return places
}
