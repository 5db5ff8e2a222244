package consume

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// lane is the way to one shard. It has one command under way at a time, so its commands join each other.
type lane struct {
	due  atomic.Bool // there may be something to send
	beat atomic.Bool // send the place of every partition
	busy atomic.Bool

	turn     int // the partition that goes first
	builder  codec.Builder
	progress codec.Progress
	sent     []sentStretch // one for each of the progress's
	command  []byte
}

type sentStretch struct {
	partition *partition
	updates   []update // the head of its queue
}

// currentWithin is how far behind, in milliseconds, a stream may be and still count as live traffic.
const currentWithin = 5000

// Flush sends a shard one command, if there is anything to send, and reports whether there is more.
func (f *Feed) Flush(ctx context.Context, shard int) (more bool, err error) {
	l := &f.lanes[shard]
	l.due.Store(false)
	beat := l.beat.Swap(false)
	if more = f.fill(l, shard, beat); len(l.sent) == 0 {
		return false, nil
	}
	if more && beat {
		l.beat.Store(true)
	}
	l.command = l.builder.AppendStream(l.command[:0], &l.progress)
	outcomes, err := submit(ctx, f.shards, shard, l.command)
	if err != nil {
		return false, err
	}
	rejections, err := f.judge(l, outcomes)
	if err == nil {
		err = f.reject(ctx, rejections)
	}
	if err != nil {
		return false, err
	}
	for i, sent := range l.sent {
		f.settle(sent, &l.progress.Stretches[i], shard, outcomes[:len(sent.updates)])
		outcomes = outcomes[len(sent.updates):]
	}
	if len(rejections) > 0 {
		l.beat.Store(true) // a stretch may have nothing left but its end
	}
	return more || len(rejections) > 0, nil
}

// fill makes a lane's next command, and reports whether it had to leave something out.
func (f *Feed) fill(l *lane, shard int, beat bool) (full bool) {
	clear(l.sent)
	l.builder.ResetLive(f.codec)
	l.sent, l.progress = l.sent[:0], codec.Progress{
		Stream: f.stream, Disjoint: f.settings.Disjoint, Stretches: l.progress.Stretches[:0], Offsets: l.progress.Offsets[:0],
	}
	partitions := f.assigned()
	l.turn++
	for i := 0; i < len(partitions) && !full; i++ {
		p := partitions[(l.turn+i)%len(partitions)]
		p.mu.Lock()
		q := &p.queues[shard]
		waiting, stretch := q.updates, codec.Stretch{Partition: p.number, From: q.taken, To: p.read, Lost: q.lost}
		skip := p.revoked || stretch.To.Offset < q.taken || (len(waiting) == 0 && !beat)
		p.mu.Unlock()
		if skip {
			continue
		}
		for n, u := range waiting {
			// An event's updates stay together, since they share an offset.
			if full = n > 0 && l.builder.Size() >= flow.FullBytes && u.event != waiting[n-1].event; full {
				stretch.To = codec.Position{Offset: u.Offset, Epoch: -1, Clock: u.clock}
				break
			}
			l.builder.Add(u.data)
			l.progress.Offsets = append(l.progress.Offsets, u.Offset)
			stretch.Updates++
		}
		full = full || l.builder.Size() >= flow.FullBytes
		l.progress.Behind = l.progress.Behind || (stretch.Updates > 0 && stretch.To.Clock < f.now.Load()-currentWithin)
		l.progress.Stretches, l.sent = append(l.progress.Stretches, stretch), append(l.sent, sentStretch{p, waiting[:stretch.Updates]})
	}
	return full
}

func isRejection(outcome codec.Outcome) bool {
	return !outcome.OK() && outcome != codec.Erased && outcome != codec.Overtaken
}

// judge returns the rejections among a command's outcomes, unless the shard has refused it whole.
func (f *Feed) judge(l *lane, outcomes []codec.Outcome) (rejections []Rejection, err error) {
	// An update is Overtaken by itself only after a rejection.
	if outcomes[0] == codec.Overtaken || outcomes[0].Retryable() {
		return nil, ErrMoved
	}
	for _, sent := range l.sent {
		for i, u := range sent.updates {
			if isRejection(outcomes[i]) {
				rejections = append(rejections, rejectionOf(u.event, outcomes[i]))
			}
		}
		outcomes = outcomes[len(sent.updates):]
	}
	return rejections, nil
}

// settle takes what the shard has passed, and what it has rejected, out of a queue.
func (f *Feed) settle(sent sentStretch, stretch *codec.Stretch, shard int, outcomes []codec.Outcome) {
	p := sent.partition
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revoked {
		return
	}
	q := &p.queues[shard]
	if halt := slices.IndexFunc(outcomes, isRejection); halt >= 0 {
		q.taken = sent.updates[halt].Offset
	} else {
		q.taken, q.lost = stretch.To.Offset, codec.Period{}
	}
	var kept []update
	var duplicates, erased int64
	for i, u := range sent.updates {
		switch outcome := outcomes[i]; {
		case outcome == codec.Forgotten || outcome == codec.UnderRepair:
			_, _, time := codec.SplitUpdate(u.data)
			q.lost = q.lost.Hull(codec.Period{From: time, To: time + 1})
		case isRejection(outcome):
		case u.Offset >= q.taken:
			kept = append(kept, u)
		case outcome == codec.Duplicate:
			duplicates++
		case outcome == codec.Erased:
			erased++
		}
	}
	f.Counts.Updates.Add(int64(len(outcomes) - len(kept)))
	f.Counts.Duplicates.Add(duplicates)
	f.Counts.Erased.Add(erased)
	f.queued.Add(weigh(kept) - weigh(sent.updates))
	q.updates = slices.Replace(q.updates, 0, len(sent.updates), kept...)
}
