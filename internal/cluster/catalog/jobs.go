package catalog

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// MaxNoteBytes bounds the note of an import job.
	MaxNoteBytes = 32 << 10
	// wholeJobBytes is how much of the newest records is left as it came.
	wholeJobBytes = 4 << 20
	// maxJobBytes bounds all job records together.
	maxJobBytes = 32 << 20
	// repairJobBytes is the further room for repairs, so that wrong values can be corrected when imports have filled the rest.
	repairJobBytes = 4 << 20
)

func (s *State) recordJob(job Job, stamp int64) (*Job, *api.Error) {
	if job.Name == "" || len(job.Name) > api.MaxStringBytes || len(job.Note) > MaxNoteBytes {
		return nil, invalid("job: needs a name of at most %d bytes, and a note of at most %d", api.MaxStringBytes, MaxNoteBytes)
	}
	for i := range s.jobs {
		if known := &s.jobs[i]; known.Name == job.Name {
			known.Done = known.Done || job.Done
			return known, nil
		}
	}
	job.Recorded = time.UnixMilli(stamp).UTC()
	if job.Before.IsZero() {
		job.Before = job.Recorded
	}
	job.Before = time.UnixMilli(job.Before.UnixMilli()).UTC()
	if _, err := job.Before.MarshalJSON(); err != nil {
		return nil, invalid("before: %v", err)
	}
	s.trimJobs(stamp)
	size := 0
	for i := range s.jobs {
		size += s.sizeOf(&s.jobs[i])
	}
	limit := maxJobBytes
	if job.Repair && s.current.Rules >= codec.RulesV4 {
		limit += repairJobBytes
	}
	job.Repair = false
	// A closed cluster copies the records that another catalog has held. With a backup's mark of a recovery, or by the measure
	// of later rules, those can pass the limit.
	copies := s.current.Restoring && s.current.Rules >= codec.RulesV7
	if size > limit && !copies {
		return nil, api.Errorf(api.CodeTooLarge, "job: the catalog is full, with %d import jobs, until the oldest has passed every object's keep; "+
			"send more files or chunks in one job", len(s.jobs))
	}
	s.jobs = append(s.jobs, job)
	return &job, nil
}

// sizeOf is what a job counts toward maxJobBytes. JSON can take six bytes for one of a name, and a catalog too large
// for its checkpoint could never trim its log. The first release took no account of that.
func (s *State) sizeOf(job *Job) int {
	if s.current.Rules < codec.RulesV2 {
		return 64 + len(job.Name) + len(job.Note)
	}
	return 128 + 6*len(job.Name) + len(job.Note)
}

// trimJobs goes through the records that are older than the newest wholeJobBytes. It drops those whose events have all
// expired, since they can't count twice, and shortens the notes of the others. The first release keeps everything.
func (s *State) trimJobs(stamp int64) {
	if s.current.Rules < codec.RulesV2 {
		return
	}
	old := len(s.jobs)
	for size := 0; old > 0 && size < wholeJobBytes; {
		old--
		size += s.sizeOf(&s.jobs[old])
	}
	// A day is far more than an event can be stamped ahead, or the nodes' clocks can differ.
	expired := time.UnixMilli(stamp - s.current.Schema.LongestCountingWindow()).Add(-api.Day)
	kept := s.jobs[:0]
	for _, job := range s.jobs[:old] {
		if job.Before.Before(expired) && job.Recorded.Before(expired) {
			continue
		}
		if job.ShortNote > 0 && job.ShortNote < len(job.Note) {
			job.Note = slices.Clone(job.Note[:job.ShortNote])
		}
		kept = append(kept, job)
	}
	s.jobs = slices.Delete(s.jobs, len(kept), old)
}
