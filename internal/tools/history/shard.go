package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// requestTimeout is how long one request may take. History yields to live traffic, so it is generous.
	requestTimeout = time.Minute
	// batchBytes is the size at which a command ends. Shards remember numbered chunks, so changing it would make an
	// interrupted import of an earlier release conflict with its own chunks.
	batchBytes = 64 << 10
)

// Both have a code that retry.Within doesn't retry.
var (
	errSchemaChanged = api.Errorf(api.CodeInvalid, "the schema has changed meanwhile; run the same command again")
	errOvertaken     = api.Errorf(api.CodeInvalid, "another import or repair has changed the same shard meanwhile; run the same command again once that has ended")
)

// shard sends a job's commands and queries to one shard. It is for one goroutine.
type shard struct {
	job    *Job
	number int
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
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectLedger})
	if err != nil {
		return nil, err
	}
	return codec.ParseLedger(answer)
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
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		tried, err := s.job.cluster.Submit(ctx, s.number, command)
		if err != nil {
			return err
		}
		outcomes = tried
		switch undecided := slices.IndexFunc(outcomes, codec.Outcome.Retryable); {
		case outcomes[0] == codec.WrongSchema:
			return errSchemaChanged
		case outcomes[0] == codec.Overtaken:
			return errOvertaken
		case undecided >= 0:
			return outcomes[undecided].Err()
		}
		return nil
	})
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

// send imports updates in order, one command at a time. next adjusts the header for each command after the first.
func (s *shard) send(ctx context.Context, updates []update, header *codec.ChunkHeader, next func()) error {
	var builder codec.Builder
	updates = s.job.withhold(updates)
	for len(updates) > 0 {
		var tally codec.Tally
		count, size := 0, 0
		for ; count < len(updates) && size < batchBytes; count++ {
			size += len(updates[count].data)
			updates[count].addTo(&tally)
		}
		header.Digest = uint32(tally.Identity >> 32)
		outcomes, err := s.submit(ctx, s.batch(&builder, *header, updates[:count]))
		if err != nil {
			return err
		}
		if err := s.job.rows.record(updates[:count], outcomes, header.Mode); err != nil {
			return err
		}
		updates = updates[count:]
		next()
	}
	return nil
}

func (s *shard) batch(builder *codec.Builder, header codec.ChunkHeader, updates []update) []byte {
	builder.ResetImport(s.job.codec, header)
	for i := range updates {
		builder.Add(updates[i].data)
	}
	return builder.AppendTo(nil)
}

func (t *rowTable) record(updates []update, outcomes []codec.Outcome, mode codec.ImportMode) error {
	for i, outcome := range outcomes {
		switch row := updates[i].row; {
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
	if !keepsFirstSeen(s.job.codec) || len(sorted) == 0 {
		return nil
	}
	ledger, err := s.ledger(ctx)
	if err != nil {
		return err
	}
	reader := engine.NewUpdateReader(s.job.codec.Schema())
	var expired []update
	for _, u := range slices.Backward(sorted) {
		key, body, _ := codec.SplitUpdate(u.data)
		wanted := false
		reader.Inputs(key, body, func(object *codec.Slot, _ uint64) {
			wanted = wanted || object.FirstSeen && u.time < ledger.Now-object.Keep
		})
		if wanted && !s.job.rows.skips(u.row) {
			expired = append(expired, u)
		}
	}
	return s.send(ctx, expired, &codec.ChunkHeader{Mode: codec.Backdating}, func() {})
}

func keepsFirstSeen(c *codec.Codec) bool {
	return slices.ContainsFunc(c.Layout().Entities, func(e codec.EntityLayout) bool {
		return slices.ContainsFunc(e.Slots, func(slot codec.Slot) bool { return slot.FirstSeen })
	})
}
