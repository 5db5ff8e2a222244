package consume

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A run of rejections may span two assignments of a partition. So the consumer commits the last rejections to its group,
// as the metadata of the partition's offset, and the next consumer goes on counting from those. Judging the earlier
// records again would not do, since they may have been saved under another schema or mapping.

// handover is the metadata of a partition's committed offset.
type handover struct {
	Cluster    string            `json:"cluster"`
	Stream     uint64            `json:"stream"`
	Generation int64             `json:"generation,omitzero"`
	Read       int64             `json:"read"` // the offset up to which the partition had been read
	Rejected   []handedRejection `json:"rejected,omitempty"`
	Conflicts  []handedConflict  `json:"conflicts,omitempty"`
}

type handedRecord struct {
	Offset int64 `json:"offset"`
	Age    int64 `json:"age"` // the numbered records from this one up to Read
}

// handedRejection is a recentRejection without its updates.
type handedRejection struct {
	handedRecord
	Since        int64 `json:"since"`
	Undated      bool  `json:"undated,omitzero"`
	LateTime     int64 `json:"late,omitzero"`
	MarkedBefore int64 `json:"marked,omitzero"`
}

// handedConflict is a conflicted event. It has no shards once it is marked.
type handedConflict struct {
	handedRecord
	Shards []int        `json:"shards,omitempty"`
	Period codec.Period `json:"period,omitzero"`
}

// lastRejections returns those that can be part of a run with the partition's next record.
func (p *partition) lastRejections() (last []handedRejection) {
	for _, r := range p.rejected[max(len(p.rejected)-(runLength-1), 0):] {
		if age := p.numbered - r.number; age < runSpan {
			last = append(last, handedRejection{handedRecord{r.offset, age}, r.since, r.undated, r.lateTime, r.markedBefore})
		}
	}
	return last
}

// lastConflicts is lastRejections for those of the shards. It needs p.mu.
func (p *partition) lastConflicts() (last []handedConflict) {
	numbers := slices.Sorted(maps.Keys(p.conflicts))
	for _, number := range numbers[max(len(numbers)-(runLength-1), 0):] {
		handed := handedConflict{handedRecord: handedRecord{p.conflicts[number].offset, p.enqueued - number}}
		for _, c := range p.conflicts[number].unmarked {
			handed.Shards, handed.Period = append(handed.Shards, c.shard), handed.Period.Hull(c.period)
		}
		if handed.Age < runSpan {
			last = append(last, handed)
		}
	}
	return last
}

// handovers returns the metadata of each partition that has recent rejections.
func (f *Feed) handovers(cluster string) map[int32]string {
	all := map[int32]string{}
	for _, p := range f.assigned() {
		p.mu.Lock()
		h := handover{cluster, f.stream, p.generation, p.read.Offset, p.handed, p.lastConflicts()}
		p.mu.Unlock()
		if len(h.Rejected)+len(h.Conflicts) > 0 {
			text, _ := json.Marshal(h) // no value of this type fails
			all[int32(p.number)] = string(text)
		}
	}
	return all
}

// takeOver goes before the first Add of a partition. It ignores metadata that isn't a handover of the same records.
func (f *Feed) takeOver(p *partition, cluster, metadata string) {
	var h handover
	if json.Unmarshal([]byte(metadata), &h) != nil || h.Cluster != cluster || h.Stream != f.stream || h.Generation != p.generation {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range h.Rejected {
		if number, counts := r.renumber(h.Read, p.earlier); counts {
			taken := recentRejection{offset: r.Offset, number: number, since: r.Since, undated: r.Undated, lateTime: r.LateTime}
			if r.MarkedBefore <= p.earlier.end { // or else some shard may lack the mark
				taken.markedBefore = r.MarkedBefore
			}
			p.rejected = append(p.rejected, taken)
		}
	}
	p.handed = p.lastRejections()
	for _, c := range h.Conflicts {
		if number, counts := c.renumber(h.Read, p.earlier); counts {
			taken := conflicted{offset: c.Offset}
			for _, shard := range c.Shards {
				if shard >= 0 && shard < len(p.queues) {
					taken.unmarked = append(taken.unmarked, conflict{shard, c.Period})
				}
			}
			p.conflicts[number] = taken
		}
	}
}

// renumber returns the record's number in a new assignment, and false if that will read it again. After a crash, reading
// may resume elsewhere than at the handover's offset. The age is then an upper bound, so that a trickle stays one.
func (r handedRecord) renumber(read int64, taken offsetRange) (number int64, counts bool) {
	age := min(r.Age+max(taken.end-read, 0), taken.end-r.Offset)
	return -age, r.Offset >= taken.start && r.Offset < taken.end
}

// recallLateUpdates reads the late events of an earlier assignment again, once they are to be marked for their entities.
// If one can no longer be read, its period is marked instead.
func (f *Feed) recallLateUpdates(ctx context.Context, p *partition, due []recentRejection) error {
	var offsets []int64
	lacksUpdates := func(r *recentRejection) bool { return r.lateTime != 0 && r.late == nil && !r.flagged() }
	for i := range due {
		if lacksUpdates(&due[i]) {
			offsets = append(offsets, due[i].offset)
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	updates, err := f.updatesAt(ctx, p.number, offsets)
	if err != nil {
		return err
	}
	for i := range due {
		if r := &due[i]; lacksUpdates(r) {
			if r.late = updates[r.offset]; r.late == nil && f.isInReach(r.lateTime) {
				r.since = min(r.since, r.lateTime)
			}
		}
	}
	return nil
}

// updatesAt implements Feed.updatesAt.
func (s *session) updatesAt(ctx context.Context, number int, offsets []int64) (map[int64][]codec.Update, error) {
	reader, err := NewReader(s.shards.Codec(), &s.Mapping, s.Format.forSearch())
	if err != nil {
		return nil, err
	}
	found := map[int64][]codec.Update{}
	ranges := map[int32]offsetRange{int32(number): {slices.Min(offsets), slices.Max(offsets) + 1}}
	_, err = s.readEventsAgain(ctx, ranges, reader, func(record *kgo.Record, event *api.Event) (more bool) {
		if slices.Contains(offsets, record.Offset) {
			if updates, _, _, invalid := reader.encoder.AppendCheckEvent([]codec.Update{}, nil, event); invalid == nil {
				found[record.Offset] = updates
			}
		}
		return true
	})
	return found, err
}
