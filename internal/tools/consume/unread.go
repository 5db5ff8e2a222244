package consume

import "context"

// seenEnd is where a partition's log ended under a leader epoch, and the partition's clock at that moment.
type seenEnd struct {
	topic      [16]byte
	end, clock int64
	epoch      int32
}

// NoteEnds is given the ends that a topic's leaders have listed. If a new leader's log parts from the old one below an
// end that was seen, records are lost that no shard has taken, and their period becomes incomplete. It takes a partition
// out of ends while that is in doubt.
func (f *Feed) NoteEnds(ctx context.Context, leaders *Topic, ends map[int]int64) {
	for _, p := range f.assigned() {
		end, isListed := ends[p.number]
		if !isListed {
			continue
		}
		epoch := leaders.Partitions[p.number].Epoch
		switch last := f.seenEnds[p.number]; {
		case last.topic != leaders.ID || last.epoch < 0:
		case last.epoch >= epoch && last.end > end:
			continue // the list is from a leader whose new epoch is not yet known here
		case last.epoch < epoch:
			epochEnds, err := f.EpochEnds(ctx, map[int]int32{p.number: last.epoch})
			if err != nil {
				delete(ends, p.number)
				continue
			}
			cut, isKnown := epochEnds[p.number]
			if !isKnown {
				cut = end
			}
			if cut < last.end {
				p.loseNow(lostSince(last.clock))
				f.logLoss("the brokers have lost records, as in an unclean election", p.number, lostSince(last.clock), "offset", cut)
			}
		}
		f.seenEnds[p.number] = seenEnd{leaders.ID, end, p.position().Clock, epoch}
	}
}
