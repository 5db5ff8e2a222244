// Package catalog is the state machine of the replicated group that owns the
// shard map and the records of import jobs. It is deterministic: commands and
// their stamps go in, replies and new maps come out. It checks and records
// decisions; package placement makes them.
package catalog

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// MaxNoteBytes bounds the note of an import job.
	MaxNoteBytes = 32 << 10
	// maxJobBytes bounds all job records together, as they are never forgotten.
	maxJobBytes = 32 << 20

	// recoveryVersionGap lifts a recovered map above every version that the lost
	// catalog may have published to a node that is now out of reach.
	recoveryVersionGap = 1_000_000
)

// State is the catalog's contents. Calls to it must not overlap.
type State struct {
	current *shardmap.Map
	jobs    []Job
}

// New gives a catalog that has no map yet.
func New() *State { return &State{} }

// Map gives the present map, or nil before the first is adopted.
func (s *State) Map() *shardmap.Map { return s.current }

// Apply runs one encoded Command, stamped in Unix milliseconds, and gives an
// encoded Reply. A command that fails changes nothing.
func (s *State) Apply(command []byte, stamp int64) []byte {
	var reply Reply
	var c Command
	switch err := json.Unmarshal(command, &c); {
	case err != nil:
		reply.Err = invalid("the catalog can't read the command: %v", err)
	case c.Adopt != nil:
		reply.Err = s.adopt(c.Adopt)
	case s.current == nil || s.current.Version < c.Seen:
		reply.Behind = true
	case c.Job != nil:
		reply.Job, reply.Err = s.recordJob(*c.Job, stamp)
	case c.ListJobs:
		reply.Jobs = s.jobs
	default:
		e := newEdit(s.current)
		reply.Err = e.apply(c)
		if reply.Err == nil && e.changed {
			s.current = e.Map
		}
	}
	if s.current != nil {
		reply.Version = s.current.Version
	}
	return encode(reply)
}

func (s *State) adopt(m *shardmap.Map) *api.Error {
	if err := m.Validate(); err != nil {
		return invalid("%v", err)
	}
	switch {
	case s.current != nil && s.current.Cluster != m.Cluster:
		return invalid("%v", shardmap.ErrOtherCluster)
	case s.current != nil && (m.Version < s.current.Version || m.Version == 1):
		return nil
	case m.Version > 1:
		m.Version += recoveryVersionGap
		m.Base = m.Version
	}
	if s.current != nil {
		m.Rules = max(m.Rules, s.current.Rules)
	}
	s.current = m
	return nil
}

// Relocate gives a successor of the map that wants the catalog on other nodes. It
// is the only map not made by the catalog, for when no copy of that is left.
func Relocate(m *shardmap.Map, want []shardmap.NodeID) *shardmap.Map {
	next := m.Clone()
	next.Version += recoveryVersionGap
	next.Base, next.Catalog.Want, next.Catalog.Changed = next.Version, want, next.Version
	return next
}

func (s *State) recordJob(job Job, stamp int64) (*Job, *api.Error) {
	if job.Name == "" || len(job.Name) > api.MaxStringBytes || len(job.Note) > MaxNoteBytes {
		return nil, invalid("job: needs a name of at most %d bytes, and a note of at most %d", api.MaxStringBytes, MaxNoteBytes)
	}
	size := 0
	for i := range s.jobs {
		known := &s.jobs[i]
		if known.Name == job.Name {
			known.Done = known.Done || job.Done
			return known, nil
		}
		size += s.sizeOf(known)
	}
	if size > maxJobBytes {
		return nil, api.Errorf(api.CodeTooLarge, "job: the catalog is full, with %d import jobs; send more chunks under one job", len(s.jobs))
	}
	job.Recorded = time.UnixMilli(stamp).UTC()
	if job.Before.IsZero() {
		job.Before = job.Recorded
	}
	job.Before = time.UnixMilli(job.Before.UnixMilli()).UTC()
	if _, err := job.Before.MarshalJSON(); err != nil {
		return nil, invalid("before: %v", err)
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

// snapshot is the catalog's checkpoint. Its format is the version of its map's rules.
type snapshot struct {
	Format codec.Rules   `json:"format"`
	Map    *shardmap.Map `json:"map"`
	Jobs   []Job         `json:"jobs,omitempty"`
}

// Marshal gives the whole state. Equal states give equal bytes.
func (s *State) Marshal() []byte {
	format := codec.RulesV1
	if s.current != nil {
		format = s.current.Rules.OrFirst()
	}
	return encode(snapshot{format, s.current, s.jobs})
}

// Unmarshal reverses Marshal.
func Unmarshal(data []byte) (*State, error) {
	var snap snapshot
	if err := json.Unmarshal(data, &snap); err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	if snap.Format == 0 || snap.Format > codec.NewestRules {
		return nil, fmt.Errorf("the catalog has format %d, and this version reads up to %d", snap.Format, codec.NewestRules)
	}
	if snap.Map != nil {
		if err := snap.Map.Validate(); err != nil {
			return nil, fmt.Errorf("decode the catalog: %w", err)
		}
	}
	return &State{current: snap.Map, jobs: snap.Jobs}, nil
}

func invalid(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeInvalid, format, args...)
}
