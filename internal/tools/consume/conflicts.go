package consume

import (
	"maps"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Only a shard can tell that a record reuses an ID for other values, or that it and its timestamp are both too early.
// The shards answer at their own pace, so these rejections come in no order, and are counted towards a run apart
// from those of doubt.go.

// conflict is an update that a shard has rejected for its ID, or as too early.
type conflict struct {
	shard  int
	period codec.Period // in which its event is missing
}

// conflicted is an event that some shards have rejected.
type conflicted struct {
	offset   int64
	unmarked []conflict
}

// noteConflict marks the rejections of every run that this one is part of, on their own shards, and returns the period
// that it has marked. It needs p.mu.
func (p *partition) noteConflict(e *event, c conflict) (marked codec.Period) {
	number := e.number
	p.conflicts[number] = conflicted{e.Offset, append(p.conflicts[number].unmarked, c)}
	var near []int64
	for other := number - runSpan + 1; other < number+runSpan; other++ {
		if _, found := p.conflicts[other]; found {
			near = append(near, other)
		}
	}
	for ; len(near) >= runLength; near = near[1:] {
		if near[runLength-1]-near[0] >= runSpan {
			continue
		}
		for _, member := range near[:runLength] {
			for _, c := range p.conflicts[member].unmarked {
				q := &p.queues[c.shard]
				q.lost, marked = q.lost.Hull(c.period), marked.Hull(c.period)
			}
			p.conflicts[member] = conflicted{offset: p.conflicts[member].offset}
		}
	}
	return marked
}

// forgetConflicts drops the rejections that no shard can add a run to. It needs p.mu.
func (p *partition) forgetConflicts() {
	slowest := p.enqueued
	for i := range p.queues {
		if waiting := p.queues[i].updates; len(waiting) > 0 {
			slowest = min(slowest, waiting[0].number)
		}
	}
	maps.DeleteFunc(p.conflicts, func(number int64, _ conflicted) bool { return number <= slowest-runSpan })
}
