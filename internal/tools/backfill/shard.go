package backfill

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	requestTimeout = job.RequestTimeout
	// batchBytes is the size at which a command ends. An interrupted import of an earlier release has cut its numbered chunks
	// by it, and can be finished only with the same value.
	batchBytes = 64 << 10
)

// These errors have the code invalid, so that retry.Within doesn't retry them.
var (
	errSchemaChanged = job.Sentinel(api.Errorf(api.CodeInvalid, "the schema has changed meanwhile; run the same command again"))
	errOvertaken     = job.Sentinel(api.Errorf(api.CodeInvalid, "another import or repair has changed the same shard meanwhile; run the same command again once that has ended"))
)

// shard sends a job's commands and queries to one shard. It is for one goroutine.
type shard struct {
	job    *Job
	number int
	// reserved is how many bytes of Job.memory the shard holds.
	reserved int64
	// loaded holds its updates, if they are in memory.
	loaded *loadBuffer
	// repairing says that the job has itself begun a repair of the shard.
	repairing bool
	// askedIDs says that classify has gone by IDs, which the shard will forget.
	askedIDs bool
	// These are reused from one inspection or chunk to the next.
	builder   codec.Builder
	inspected []byte
}

func (s *shard) inspect(ctx context.Context, q codec.Inspection) (answer []byte, err error) {
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		answer, err = s.job.cluster.Query(ctx, s.number, q.Query())
		if err != nil && q.Kind != codec.InspectLedger && s.schemaChanged(ctx) {
			return errSchemaChanged
		}
		return err
	})
	return answer, err
}

func (s *shard) schemaChanged(ctx context.Context) bool {
	_, err := s.ledger(ctx)
	return errors.Is(err, errSchemaChanged)
}

// anyLedger reads the ledger, whichever version of the schema the shard has.
func (s *shard) anyLedger(ctx context.Context) (*codec.Ledger, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectLedger, Batch: []byte(codec.WithSharedSpans)})
	if err != nil {
		return nil, err
	}
	ledger, err := codec.ParseLedger(answer)
	if err == nil {
		s.job.shared.resolve(s.number, ledger)
	}
	return ledger, err
}

// ledger reads the ledger. It first waits for the shard to get the job's version of the schema.
func (s *shard) ledger(ctx context.Context) (ledger *codec.Ledger, err error) {
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		ledger, err = s.anyLedger(ctx)
		if err != nil {
			return err
		}
		switch version := s.job.codec.Schema().Version; {
		case ledger.Version > version:
			return errSchemaChanged
		case ledger.Version < version:
			return codec.WrongSchema.Err()
		}
		return nil
	})
	return ledger, err
}

// submit sends a command until every outcome is final. Every command of a job is safe to repeat.
func (s *shard) submit(ctx context.Context, command []byte) (outcomes []codec.Outcome, err error) {
	switch outcomes, err = job.Submit(ctx, s.job.cluster, requestTimeout, s.number, command); {
	case err != nil:
	case outcomes[0] == codec.WrongSchema:
		err = errSchemaChanged
	case outcomes[0] == codec.Overtaken:
		err = errOvertaken
	}
	return outcomes, err
}

// command submits a command that has one outcome, and returns an error unless that is a success.
func (s *shard) command(ctx context.Context, command []byte) error {
	outcomes, err := s.submit(ctx, command)
	if err == nil && !outcomes[0].OK() {
		return outcomes[0].Err()
	}
	return err
}

// chunk is a command that imports updates.
type chunk struct {
	command []byte
	rows    []uint32 // of its updates
	mode    codec.ImportMode
	erased  codec.ErasedKeys
}

func (c *chunk) size() int64 { return int64(cap(c.command) + 4*cap(c.rows)) }

// fenced makes the shard reject a header's commands if a repair has begun since the job first read its ledger.
func (s *shard) fenced(header *codec.ChunkHeader) *codec.ChunkHeader {
	header.Fenced, header.Basis.Revision = true, s.job.ledgers[s.number].Revision
	return header
}

// chunks encodes updates in order: perChunk in each command, or batchBytes if that is 0. before adjusts the header for a
// command of so many updates, and next does so after each command.
func (s *shard) chunks(updates []update, perChunk int, header *codec.ChunkHeader, before func(count int), next func()) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for rest := s.job.withhold(updates); len(rest) > 0; next() {
			var tally codec.Tally
			count, size := 0, 0
			for ; count < len(rest) && (count < perChunk || perChunk == 0 && size < s.job.batchBytes); count++ {
				size += len(rest[count].data)
				rest[count].addTo(&tally)
			}
			before(count)
			header.Digest, header.Erased = uint32(tally.Identity>>32), s.erasedKeysIn(rest[:count])
			rows := make([]uint32, count)
			for i := range rows {
				rows[i] = rest[i].row
			}
			if !yield(chunk{s.batch(*header, rest[:count]), rows, header.Mode, header.Erased}) {
				return
			}
			rest = rest[count:]
		}
	}
}

// send imports updates in order, one command at a time. next adjusts the header after each command.
func (s *shard) send(ctx context.Context, updates []update, header *codec.ChunkHeader, next func()) error {
	for c := range s.chunks(updates, 0, header, func(int) {}, next) {
		if err := s.sendChunk(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// sendUnloaded sends chunks whose updates the caller no longer holds. Chunks need a third of the updates' memory, so it
// shrinks the shard's reservation as it goes, and more shards can have a command in flight.
func (s *shard) sendUnloaded(ctx context.Context, chunks []chunk) error {
	var unsent int64
	for i := range chunks {
		unsent += chunks[i].size()
	}
	for i, c := range chunks {
		s.reserveOnly(unsent)
		if err := s.sendChunk(ctx, c); err != nil {
			return err
		}
		unsent, chunks[i] = unsent-c.size(), chunk{}
	}
	return nil
}

func (s *shard) sendChunk(ctx context.Context, c chunk) error {
	outcomes, err := s.submitOnceThereIsRoom(ctx, c)
	if err != nil {
		return err
	}
	if c.mode == codec.Numbered && !slices.ContainsFunc(outcomes, func(o codec.Outcome) bool { return o != codec.IDConflict }) {
		return s.job.refuseRest("the files no longer divide into the chunks that an earlier run of this import has sent")
	}
	if c.mode == codec.ToppingUp && slices.Contains(outcomes, codec.Forgotten) {
		return s.job.refuseRest("while the top-up ran, the cluster forgot the IDs of its period")
	}
	return s.job.rows.record(c.rows, outcomes, c.mode)
}

func (s *shard) batch(header codec.ChunkHeader, updates []update) []byte {
	builder := &s.builder
	builder.ResetImport(s.job.codec, header)
	for i := range updates {
		builder.Add(updates[i].data)
	}
	return builder.AppendTo(nil)
}

func (t *rowTable) record(rows []uint32, outcomes []codec.Outcome, mode codec.ImportMode) error {
	for i, outcome := range outcomes {
		t.prefetch(rows[min(i+prefetchRows, len(rows)-1)])
		switch row := rows[i]; {
		case outcome == codec.Erased:
			t.mark(row, erased)
		case outcome == codec.IDConflict:
			t.mark(row, differs)
		case !outcome.OK():
			return outcome.Err()
		case mode == codec.Repairing, outcome == codec.Saved && mode != codec.Backdating:
			t.mark(row, fresh)
		}
	}
	return nil
}

// backdate sends a shard's expired updates again, from new to old, so that each can move a first sighting further back.
// Call it after all other updates have been sent. It is safe to repeat.
func (s *shard) backdate(ctx context.Context, sorted []update) error {
	if len(sorted) == 0 {
		return nil
	}
	return s.backdateFrom(ctx, sorted[0].time, func(context.Context) ([]update, error) { return sorted, nil })
}

// backdateFrom is backdate for updates of which the oldest has this time. It calls load only if some may have expired.
func (s *shard) backdateFrom(ctx context.Context, oldest int64, load func(context.Context) ([]update, error)) error {
	if !keepsFirstSeen(s.job.codec) {
		return nil
	}
	keep := shortestFirstSeenKeep(s.job.codec)
	ledger, err := s.ledger(ctx)
	if err != nil || oldest >= ledger.Now-keep {
		return err
	}
	updates, err := load(ctx)
	if err != nil {
		return err
	}
	reader := engine.NewUpdateReader(s.job.codec.Schema())
	var expired []update
	for _, u := range updates {
		if u.time >= ledger.Now-keep || s.job.rows.skips(u.row) {
			continue
		}
		key, body, _ := codec.SplitUpdate(u.data)
		wanted := false
		reader.Affected(key, body, func(object *codec.Slot) {
			wanted = wanted || object.FirstSeen && u.time < ledger.Now-object.Keep
		})
		if wanted {
			expired = append(expired, u)
		}
	}
	sortByTime(expired)
	slices.Reverse(expired)
	header := &codec.ChunkHeader{Mode: codec.Backdating, Only: len(s.job.options.Mapping.Objects) > 0}
	if !s.repairing {
		header = s.fenced(header)
	}
	return s.send(ctx, expired, header, func() {})
}

func keepsFirstSeen(c *codec.Codec) bool { return shortestFirstSeenKeep(c) < math.MaxInt64 }

// shortestFirstSeenKeep returns math.MaxInt64 if no object keeps first sightings.
func shortestFirstSeenKeep(c *codec.Codec) int64 {
	keep := int64(math.MaxInt64)
	for _, entity := range c.Layout().Entities {
		for _, slot := range entity.Slots {
			if slot.FirstSeen {
				keep = min(keep, slot.Keep)
			}
		}
	}
	return keep
}
