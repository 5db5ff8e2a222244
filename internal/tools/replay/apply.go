package replay

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// apply is the second stage. With forMembers it is the repeat that answers only the queries of askMembers.
func (r *Replay) apply(ctx context.Context, byShard, byRow *shuffle, forMembers bool) error {
	// The largest go first, so that a hot key's shard doesn't end alone.
	sizes, order, total := make([]int64, len(byShard.segments)), []int{}, int64(0)
	for shard := range sizes {
		sizes[shard] = byShard.size(shard)
		if sizes[shard] > 0 {
			order, total = append(order, shard), total+sizes[shard]
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	waiting := make(chan int, len(order))
	for _, shard := range order {
		waiting <- shard
	}
	close(waiting)

	done, setSchema := r.track("replaying", total), codec.SetSchema(r.codec.Schema())
	group, ctx := errgroup.WithContext(ctx)
	players := make([]*player, min(r.workers, len(order)))
	for i := range players {
		group.Go(func() error {
			p := &player{Replay: r, in: byShard.newMerger(), out: byRow.newWriter(), pool: engine.NewPool(), done: done, dropped: map[string]int{}}
			players[i], p.forMembers = p, forMembers
			for shard := range waiting {
				if err := p.play(ctx, shard, setSchema); err != nil {
					return err
				}
			}
			return p.out.flush()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.summary.Dropped = map[string]int{}
	for _, p := range players {
		for status, count := range p.dropped {
			r.summary.Dropped[status] += count
		}
	}
	return nil
}

// player takes shards through their histories, on one core.
type player struct {
	*Replay
	in         *merger
	out        *shuffleWriter
	done       *atomic.Int64
	forMembers bool

	pool      *engine.Pool
	applier   engine.Applier
	shard     *engine.Shard
	index     uint64 // of the shard's last entry
	tick      int64  // the start of the period of its last step
	tickIndex uint64 // of the first entry in that period
	sweepAt   int64  // bytes in the pool
	// saved has the names of the shard's updates. It stands in for the comparison by which an import skips saved events.
	saved   map[uint64]struct{}
	dropped map[string]int // as in Summary

	// The updates that wait to be applied together.
	jobs    [jobsAtOnce]engine.Job
	waiting []waitingUpdate // one for each job in use
	entries []byte

	payload []byte
}

type waitingUpdate struct {
	at     position
	step   step
	isTick bool
	updateHeader
}

const (
	jobsAtOnce = 64
	// tickMillis is how often a live shard logs the time, even if it is idle.
	tickMillis = 10_000
	// A shard is swept whenever it has doubled in size, but not below minSweepBytes.
	minSweepBytes = 4 << 20
	// progressCheckBytes is how much input passes between two looks at the memory, the progress and the context.
	progressCheckBytes = 256 << 10
)

func (p *player) play(ctx context.Context, shard int, setSchema []byte) error {
	p.shard, p.index, p.sweepAt = engine.NewShard(p.pool, [16]byte{}, shard, shards), 1, minSweepBytes
	defer p.shard.Close()
	p.saved, p.tick = map[uint64]struct{}{}, 0
	start := []engine.Job{{Shard: p.shard, Index: p.index, Data: codec.AppendCommand(codec.AppendCommand(nil, codec.SetRules(codec.NewestRules)), setSchema)}}
	p.applier.Apply(start)
	if !slices.Equal(start[0].Outcomes, []codec.Outcome{codec.Saved, codec.Saved}) {
		return fmt.Errorf("the engine refused the schema: %v", start[0].Outcomes)
	}
	p.shard.SetHistoryStarts(p.objectStarts)

	read := 0
	err := p.in.read(shard, func(key sortKey, payload []byte) error {
		read += headerBytes + len(payload)
		if read >= progressCheckBytes {
			if err := p.checkProgress(ctx, read); err != nil {
				return err
			}
			read = 0
		}
		arrival, at, step := splitShardKey(key)
		if err := p.logTime(arrival, step == stepAskFirst || step == stepAsk || step == stepAskMember); err != nil {
			return err
		}
		switch {
		case step == stepUpdate || step == stepUpdateOfRow:
			header, entry := splitUpdateHeader(payload)
			return p.enqueue(waitingUpdate{at: at, step: step, updateHeader: header}, arrival, entry)
		case step == stepCommand:
			return p.applyCommand(arrival, payload)
		case step == stepAskMember:
			return p.answer(arrival, at, partMember, payload)
		case p.forMembers:
			return nil
		}
		return p.answer(arrival, at, partAnswer, payload)
	})
	if err != nil {
		return err
	}
	return cmp.Or(p.applyJobs(), p.checkProgress(ctx, read))
}

func (p *player) checkProgress(ctx context.Context, read int) error {
	p.done.Add(int64(read))
	if p.pool.Used() >= p.sweepAt {
		for more := true; more; {
			more = p.shard.Sweep()
		}
		p.sweepAt = max(2*p.pool.Used(), minSweepBytes)
	}
	return cmp.Or(p.out.err, context.Cause(ctx))
}

// logTime applies the last empty entry that a live shard would have logged before a step. The engine forgets IDs by the stamp of
// the entry before the current one, so without it a row would depend on when its shard last had some other entity's event.
// A question is no entry itself, so it needs a second.
func (p *player) logTime(arrival int64, isQuestion bool) error {
	tick := arrival - arrival%tickMillis
	if tick > p.tick {
		p.tick, p.tickIndex = tick, p.index+1
		if err := p.enqueue(waitingUpdate{isTick: true}, tick, nil); err != nil {
			return err
		}
	}
	if isQuestion && p.index == p.tickIndex {
		return p.enqueue(waitingUpdate{isTick: true}, tick, nil)
	}
	return nil
}

func (p *player) enqueue(update waitingUpdate, arrival int64, entry []byte) error {
	if update.isEarly {
		return p.record(update, codec.TooEarly)
	}
	if update.imported {
		if err := p.applyJobs(); err != nil {
			return err
		}
		if _, saved := p.saved[update.name]; saved {
			return p.record(update, codec.Duplicate)
		}
	}
	p.index++
	p.entries = append(p.entries, entry...) // if this moves them, earlier jobs keep the old copy
	job := &p.jobs[len(p.waiting)]
	job.Shard, job.Index, job.Stamp, job.Data = p.shard, p.index, arrival, p.entries[len(p.entries)-len(entry):]
	p.waiting = append(p.waiting, update)
	if len(p.waiting) == jobsAtOnce {
		return p.applyJobs()
	}
	return nil
}

func (p *player) applyJobs() error {
	p.applier.Apply(p.jobs[:len(p.waiting)])
	for i, update := range p.waiting {
		if update.isTick {
			continue
		}
		if err := p.record(update, p.jobs[i].Outcomes[0]); err != nil {
			return err
		}
	}
	p.waiting, p.entries = p.waiting[:0], p.entries[:0]
	return nil
}

// record passes an update's outcome on to its event's row. An event without a row is counted by its first update.
func (p *player) record(update waitingUpdate, outcome codec.Outcome) error {
	switch {
	case outcome == codec.Saved && update.name != 0:
		p.saved[update.name] = struct{}{}
	case outcome == codec.Saved:
	case outcome.Retryable() || outcome == codec.Invalid:
		return fmt.Errorf("the engine could not apply an event: %w", outcome.Err())
	case update.step == stepUpdateOfRow && p.forMembers: // the row has it already
	case update.step == stepUpdateOfRow:
		p.out.add(p.groupOf[update.at.batch()], rowKey(update.at, partOutcome, update.index), []byte{byte(outcome)})
	case update.index > 0:
	case outcome.OK():
		p.dropped[api.Duplicate.String()]++
	default:
		p.dropped[string(outcome.Err().Code)]++
	}
	return nil
}

// applyCommand applies an entry of stepCommand.
func (p *player) applyCommand(arrival int64, entry []byte) error {
	if err := p.applyJobs(); err != nil {
		return err
	}
	p.index++
	job := &p.jobs[0]
	job.Shard, job.Index, job.Stamp, job.Data = p.shard, p.index, arrival, entry
	p.applier.Apply(p.jobs[:1])
	if i := slices.IndexFunc(job.Outcomes, func(o codec.Outcome) bool { return o != codec.Saved }); i >= 0 {
		return fmt.Errorf("the engine could not apply a load or a mark: %v", job.Outcomes[i])
	}
	return nil
}

func (p *player) answer(arrival int64, at position, as part, payload []byte) error {
	if err := p.applyJobs(); err != nil {
		return err
	}
	_, shapeBytes := binary.Uvarint(payload)
	var err error
	p.payload, _, err = p.shard.Read(append(p.payload[:0], payload[:shapeBytes]...), payload[shapeBytes:], arrival)
	if err != nil {
		return fmt.Errorf("the check failed: %w", err)
	}
	p.out.add(p.groupOf[at.batch()], rowKey(at, as, 0), p.payload)
	return nil
}
