package consume

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sender builds one shard's commands. It has one in flight at a time, so each starts where the last one ended.
type sender struct {
	due       atomic.Bool // there may be something to send
	heartbeat atomic.Bool // send the place of every partition
	busy      atomic.Bool

	turn     int // the partition that goes first
	builder  codec.Builder
	progress codec.Progress
	sent     []sentStretch // one for each of the progress's
	command  []byte
}

type sentStretch struct {
	partition *partition
	updates   []update // the head of its queue
	end       int64    // as an offset of Kafka's
	lost      codec.Period
}

// currentWithin is how far behind, in milliseconds, a stream may be and still count as live traffic.
const currentWithin = 5000

// Flush sends a shard one command, if there is anything to send, and reports whether there is more.
func (f *Feed) Flush(ctx context.Context, shard int) (more bool, err error) {
	out := &f.senders[shard]
	out.due.Store(false)
	heartbeat := out.heartbeat.Swap(false)
	more = f.fill(out, shard, heartbeat)
	if len(out.sent) == 0 {
		return false, nil
	}
	if more && heartbeat {
		out.heartbeat.Store(true)
	}
	defer clear(out.sent)               // so that an idle sender keeps no records in memory
	if len(out.progress.Offsets) == 0 { // a command with updates names their version anyway
		out.progress.Schema = f.codec.Schema().Version
	}
	if err := f.markReturns(ctx, out.sent, shard); err != nil {
		return false, err
	}
	out.command = out.builder.AppendStream(out.command[:0], &out.progress)
	outcomes, err := submit(ctx, f.shards, shard, out.command)
	if err != nil {
		return false, err
	}
	rejections, err := f.judge(out, outcomes)
	if err == nil {
		err = f.reject(ctx, rejections)
	}
	if err != nil {
		return false, err
	}
	halted := slices.ContainsFunc(outcomes[:len(out.progress.Offsets)], isRejection)
	for _, sent := range out.sent {
		if err := f.markConflicts(ctx, sent, shard, outcomes); err != nil {
			return false, err
		}
		f.settle(sent, shard, outcomes[:len(sent.updates)])
		outcomes = outcomes[len(sent.updates):]
	}
	if halted {
		out.heartbeat.Store(true) // a stretch may have nothing left but its end
	}
	return more || halted, nil
}

// fill makes a sender's next command, and reports whether it had to leave something out.
func (f *Feed) fill(out *sender, shard int, heartbeat bool) (full bool) {
	out.builder.ResetLive(f.codec)
	out.sent, out.progress = out.sent[:0], codec.Progress{
		Stream: f.stream, Disjoint: f.settings.Disjoint, Stretches: out.progress.Stretches[:0], Offsets: out.progress.Offsets[:0],
		MarksRejections: f.Rules() >= codec.RulesV7,
	}
	partitions := f.assigned()
	out.turn++
	for i := 0; i < len(partitions) && !full; i++ {
		p := partitions[(out.turn+i)%len(partitions)]
		p.mu.Lock()
		q := &p.queues[shard]
		waiting, stretch := q.updates, codec.Stretch{Partition: p.number, From: q.taken, To: p.read, Lost: q.lost}
		skip := p.revoked || stretch.To.Offset < q.taken || (len(waiting) == 0 && !heartbeat)
		p.mu.Unlock()
		if skip {
			continue
		}
		for n, u := range waiting {
			// An event's updates stay together, since they share an offset.
			if n > 0 && out.builder.Size() >= flow.FullBytes && u.event != waiting[n-1].event {
				stretch.To = u.before
				break
			}
			out.builder.Add(u.data)
			out.progress.Offsets = append(out.progress.Offsets, p.generation+u.Offset)
			stretch.Updates++
		}
		full = out.builder.Size() >= flow.FullBytes
		out.progress.Behind = out.progress.Behind || (stretch.Updates > 0 && stretch.To.Clock < f.now.Load()-currentWithin)
		out.sent = append(out.sent, sentStretch{p, waiting[:stretch.Updates], stretch.To.Offset, stretch.Lost})
		stretch.From += p.generation
		stretch.To.Offset += p.generation
		out.progress.Stretches = append(out.progress.Stretches, stretch)
	}
	return full
}

func isRejection(outcome codec.Outcome) bool {
	return !outcome.OK() && outcome != codec.Erased && outcome != codec.Overtaken
}

// isDuplicate reports whether an outcome says that the shard has the event already. The update of a row that had the same ID before
// is no new event, whatever else it changes.
func (e *event) isDuplicate(outcome codec.Outcome) bool {
	return outcome == codec.Duplicate || outcome == codec.IDConflict && e.mayRepeatID
}

// judge returns the rejections among a command's outcomes, unless the shard has refused it whole.
func (f *Feed) judge(out *sender, outcomes []codec.Outcome) (rejections []Rejection, err error) {
	// An update is Overtaken by itself only after a rejection.
	if outcomes[0] == codec.Overtaken || outcomes[0].Retryable() {
		return nil, ErrMoved
	}
	for _, sent := range out.sent {
		for i, u := range sent.updates {
			if isRejection(outcomes[i]) && !u.isDuplicate(outcomes[i]) {
				rejections = append(rejections, rejectionOf(u.event, outcomes[i]))
			}
		}
		outcomes = outcomes[len(sent.updates):]
	}
	return rejections, nil
}

// settle takes what the shard has passed, and what it has rejected, out of a queue.
func (f *Feed) settle(sent sentStretch, shard int, outcomes []codec.Outcome) {
	p := sent.partition
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revoked {
		return
	}
	q := &p.queues[shard]
	if halt := slices.IndexFunc(outcomes, isRejection); halt >= 0 {
		q.taken = sent.updates[halt].Offset
	} else if q.taken = sent.end; q.taken >= q.lostBefore && q.lost == sent.lost {
		q.lost = codec.Period{}
	}
	var kept []update
	var duplicates, erased, freed int64
	for i, u := range sent.updates {
		switch outcome := outcomes[i]; {
		case outcome == codec.Forgotten || outcome == codec.UnderRepair || outcome == codec.TooLate || outcome == codec.TooLateForgotten:
			// The consumer took the event to be on time, so it may be sound.
			_, _, time := codec.SplitUpdate(u.data)
			q.lost = q.lost.Hull(codec.Period{From: time, To: time + 1})
		case outcome == codec.IDConflict && u.mayRepeatID:
			duplicates++
		case isRejection(outcome):
		case u.Offset >= q.taken:
			kept = append(kept, u)
			continue
		case outcome == codec.Duplicate:
			duplicates++
		case outcome == codec.Erased:
			erased++
		}
		freed += u.release()
	}
	f.Counts.Updates.Add(int64(len(outcomes) - len(kept)))
	f.Counts.Duplicates.Add(duplicates)
	f.Counts.Erased.Add(erased)
	f.queued.Add(-freed)
	q.updates = slices.Replace(q.updates, 0, len(sent.updates), kept...)
}
