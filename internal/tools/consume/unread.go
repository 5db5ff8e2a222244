package consume

import (
	"cmp"
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// seenEnd is where a partition's log ended under a leader epoch, and the partition's clock at that moment.
type seenEnd struct {
	topic      [16]byte
	end, clock int64
	epoch      int32

	latest          Extent // the partition's brokers, as they were last described
	electsUncleanly bool   // the topic's setting at that time
	doubt           string // why an election since then may have cut off records that nobody saw, or ""
}

// The causes of a loss in an election.
const (
	lostInElection = "the brokers have lost records, as in an unclean election"
	allowsUnclean  = "the partition has a new leader, and the topic allows an unclean election, so the brokers may have lost records"
	electedUnclean = "the partition's new leader was not in sync, so the brokers may have lost records"
)

// follow takes a later description of the partition. It looks for an unclean election whatever the topic's setting is: an operator
// can force one, and from Kafka 4.1 on the brokers hold one by themselves once no replica is in sync.
//
// Such an election leaves none of the replicas in sync that were so before. A reassignment may too, but it changes the replicas.
// So does a clean stop just after another replica has come into sync. But unless the topic allows it, an unclean election follows an
// epoch with no leader, so the next epoch after a leader's is clean.
func (s *seenEnd) follow(now Extent, topic *Topic) {
	before, electsUncleanly := s.latest, topic.ElectsUncleanly
	if now.Epoch < before.Epoch { // it is from a broker that is behind
		return
	}
	s.latest = now
	wasInSync := func(broker int32) bool { return slices.Contains(before.InSync, broker) }
	isNew := func(broker int32) bool { return !slices.Contains(before.Replicas, broker) }
	switch {
	case now.Epoch == before.Epoch:
	case now.Epoch == before.Epoch+1 && before.leader >= 0 && now.leader >= 0 && topic.electsCleanly && !s.electsUncleanly:
	case len(now.InSync) > 0 && !slices.ContainsFunc(now.InSync, wasInSync) && len(now.Replicas) == len(before.Replicas) && !slices.ContainsFunc(now.Replicas, isNew):
		s.doubt = electedUnclean
	case electsUncleanly || s.electsUncleanly:
		s.doubt = allowsUnclean
	}
	s.electsUncleanly = electsUncleanly
}

// NoteEnds is given the high watermarks that a topic's leaders have listed. If a new leader's log parts from the old one below an
// end that was seen, records are lost that no shard has taken, and their period becomes incomplete. It takes a partition
// out of ends while that is in doubt.
//
// An election often moves a partition to a consumer that has seen nothing, so the one that saw the end goes on checking it.
func (f *Feed) NoteEnds(ctx context.Context, leaders *Topic, ends map[int]int64) {
	for number, seen := range f.seenEnds { // a partition that has no leader lists no end
		if seen.topic == leaders.ID && number < len(leaders.Partitions) {
			seen.follow(leaders.Partitions[number], leaders)
			f.seenEnds[number] = seen
		}
	}
	for number, end := range ends {
		epoch := leaders.Partitions[number].Epoch
		switch last := f.seenEnds[number]; {
		case last.topic != leaders.ID || last.epoch < 0:
		case last.epoch >= epoch && last.end > end:
			continue // the list is from a leader whose new epoch is not yet known here
		case last.epoch < epoch:
			if err := f.checkSeenEnd(ctx, number, last, end); err != nil {
				delete(ends, number)
				continue
			}
			delete(f.seenEnds, number)
		}
		if p := f.partition(number); p != nil {
			f.seenEnds[number] = seenEnd{leaders.ID, end, p.position().Clock, epoch, leaders.Partitions[number], leaders.ElectsUncleanly, ""}
		}
	}
}

// checkSeenEnd marks a loss if a partition's log, which has a new leader and end, lacks records that were seen, or may lack later ones.
func (f *Feed) checkSeenEnd(ctx context.Context, number int, last seenEnd, end int64) error {
	epochEnds, err := f.EpochEnds(ctx, map[int]int32{number: last.epoch})
	cut, isKnown := epochEnds[number]
	if !isKnown {
		cut = end
	}
	if err != nil || cut >= last.end && last.doubt == "" {
		return err
	}
	lost := lostSince(last.clock)
	err = f.shards.each(ctx, func(ctx context.Context, shard int) error {
		return f.shards.advance(ctx, shard, f.stream, codec.OnlyLoss(number, lost))
	})
	if err == nil {
		f.logLoss(cmp.Or(last.doubt, lostInElection), number, lost, "offset", cut)
	}
	return err
}

// markElections marks each partition whose leader has changed since a shard last took from it, if that election may have been
// unclean: the records that it cut leave no trace. The shard then keeps the new epoch, so that the next consumer marks nothing.
func (f *Feed) markElections(ctx context.Context, numbers []int, places map[int]shardPlaces, topic *Topic) error {
	if !topic.ElectsUncleanly {
		return nil
	}
	stretches := make([][]codec.Stretch, len(f.senders))
	for _, number := range numbers {
		var lost codec.Period
		epoch := topic.Partitions[number].Epoch
		// A shard that has halted at a rejection knows no epoch, so another's decides for it.
		hasChanged := slices.ContainsFunc(places[number], func(p codec.Position) bool { return p.Epoch >= 0 && p.Epoch < epoch })
		for shard, place := range places[number] {
			if place.Epoch < epoch {
				places[number][shard].Epoch = epoch
				stretch := codec.Stretch{Partition: number, From: place.Offset, To: places[number][shard]}
				if hasChanged {
					stretch.Lost = lostSince(place.Clock)
				}
				stretches[shard], lost = append(stretches[shard], stretch), lost.Hull(stretch.Lost)
			}
		}
		if !lost.Empty() {
			f.logLoss(allowsUnclean, number, lost)
		}
	}
	return f.shards.each(ctx, func(ctx context.Context, shard int) error {
		if len(stretches[shard]) == 0 {
			return nil
		}
		return f.shards.advance(ctx, shard, f.stream, stretches[shard]...)
	})
}
