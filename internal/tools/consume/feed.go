package consume

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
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

	movedAt atomic.Int64 // of a mirror: the time up to which every shard had taken the first topic

	// DeadLetter must have kept the rejections for good when it returns nil. If it is nil, a rejection stops the feed.
	DeadLetter func(context.Context, []Rejection) error
	rejecting  sync.Mutex
	checker    checker       // nil if there are no alerts
	rule       *rule         // nil also if the schema lacks their condition
	hurry      chan struct{} // a wave waits for what is queued
	// EpochEnds returns the offset at which a leader epoch of each partition ends in the brokers' log, where they know.
	// If it is nil, a truncation shows only in a log that is shorter than what the shards have taken.
	EpochEnds func(ctx context.Context, epochs map[int]int32) (map[int]int64, error)
	// Rules returns the newest rules that every node knows.
	Rules func() codec.Rules
	// admitSpelling returns nil if the stream may bring a column in Avro's spelling. A feed of JSON needs none.
	admitSpelling func(context.Context, ingest.Unconfirmed) error
	// ReadAgain shows a partition's committed records between two offsets, as far as it can get them, until look wants no more.
	ReadAgain func(ctx context.Context, number int, from, to int64, look func(*kgo.Record) (more bool)) error

	Counts      *Counts
	Log         *slog.Logger
	skipsLogged sync.Map // what is logged once: reasons of the type skipped, and fields whose strings are too long

	lacks       lackNotes
	lostMinutes lostMinutes

	seenEnds map[int]seenEnd // by partition; it belongs to the caller of NoteEnds

	mu         sync.Mutex
	partitions []*partition // replaced, never changed

	now    atomic.Int64 // the cluster's clock, when it was last seen
	queued atomic.Int64 // bytes that the queues keep alive
}

// partition is the part of a feed that concerns one.
type partition struct {
	number     int
	generation int64 // what the shards add to Kafka's offsets; see offsetsPerGeneration
	furthest   int64 // the highest offset of any shard, when the partition was assigned
	clock      recordClock
	start      int64 // the offset at which the stream began
	isAlone    bool  // its topic has no other

	lastEvent        int64 // the time of the last event that came on time, or 0
	lastEventSought  bool  // among the records from before the assignment
	companionsSought bool  // likewise
	hasDeletes       bool  // some record since the assignment was a database's delete
	changes          changeLog
	junk             recentJunk
	junkRecalled     bool
	logged           codec.Period // the loss that the log has last named, up to its last record

	mu         sync.Mutex
	read       codec.Position // the queues have all that comes before it
	queues     []queue        // by shard
	watermarks []watermark    // not yet reached, oldest first
	passed     int64          // the time of the last one that was reached
	mirroredTo int64          // watermarks move the clock no further; see mirrorlag.go
	revoked    bool
}

// queue is what one shard has yet to take of a partition.
type queue struct {
	taken   int64 // the shard has all before this offset
	updates []update
	// The shard has yet to pass events of the period lost that are missing, the last of them before lostBefore.
	lost       codec.Period
	lostBefore int64
	toldLost   codec.Period // what the shard has heard of it ahead of that; see tellLosses
}

// NewFeed returns a feed of a stream that is registered.
func NewFeed(shards Shards, topic *Topic, settings *Settings) *Feed {
	f := &Feed{shards: shards, codec: shards.Codec(), settings: settings, stream: streamID(settings.Name, topic), Counts: new(Counts)}
	f.Log = slog.New(slog.DiscardHandler)
	f.Rules = func() codec.Rules { return codec.NewestRules }
	f.ReadAgain = func(context.Context, int, int64, int64, func(*kgo.Record) bool) error { return nil }
	f.lacks.noted = lackPeriods{}
	f.hurry = make(chan struct{}, 1)
	f.seenEnds = map[int]seenEnd{}
	f.senders = make([]sender, f.codec.Shards())
	return f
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
			for _, u := range p.queues[shard].updates {
				f.queued.Add(-u.release())
			}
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
		if end, known := ends[p.number]; known {
			p.addWatermark(watermark{end, now})
			f.logQuietMirror(p)
		}
		p.mu.Unlock()
	}
	for shard := range f.senders {
		f.senders[shard].heartbeat.Store(true)
		f.senders[shard].due.Store(true)
	}
}

func (p *partition) position() codec.Position {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read
}

// lose tells each shard that is short of an offset that events before it are missing. They reached the partition after
// its clock showed since.
func (p *partition) lose(offset, since int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for shard := range p.queues {
		if q := &p.queues[shard]; q.taken < offset {
			q.lost = q.lost.Hull(lostSince(since))
			q.lostBefore = max(q.lostBefore, offset)
		}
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
