package backfill

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// prepare reads the cluster's ledgers and notes, and then the files.
func (j *Job) prepare(ctx context.Context, selected selection) (book *notebook, err error) {
	if j.ledgers == nil {
		j.ledgers, err = j.readLedgers(ctx)
		if err != nil {
			return nil, err
		}
	}
	j.options.Mapping.BesideStreams, err = j.mayHaveHadStreams(ctx)
	if err != nil {
		return nil, err
	}
	book, err = j.readNotes(ctx)
	if err != nil {
		return nil, err
	}
	return book, j.read(ctx, selected)
}

// mayHaveHadStreams counts retired streams too, whose keys and members remain.
func (j *Job) mayHaveHadStreams(ctx context.Context) (bool, error) {
	if j.hasStreams() {
		return true, nil
	}
	had := make([]bool, j.codec.Shards()) // a recovery may have emptied some shards
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectHadStreams})
		had[s.number] = slices.Equal(answer, []byte{1})
		return err
	})
	return slices.Contains(had, true), err
}

// survey is the comparison stage, and changes nothing in the cluster. For each shard it drops repeated rows, adds the
// updates to the job's note, and calls compare with them in order of time. It fails if any row is bad, unless
// SkipBadRows is set.
//
// A row that one shard finds bad must be left out on the other shards too, so survey then makes another pass. It calls
// reset before each pass.
func (j *Job) survey(ctx context.Context, book *notebook, reset func(), compare func(context.Context, *shard, []update) error) error {
	if err := j.findErasedRows(ctx); err != nil {
		return err
	}
	for pass := 0; ; pass++ {
		badBefore := j.rows.summary().Bad
		book.reset(j.rows.period, j.derivesIDs())
		j.rows.replace(fresh|doubtful, 0)
		reset()
		if err := j.resolveSharedSpans(ctx); err != nil {
			return err
		}
		err := j.eachLoadedShard(ctx, Comparing, func(ctx context.Context, s *shard, updates []update) error {
			if pass == 0 {
				updates = j.rows.dropRepeats(updates)
			}
			sortByTime(updates)
			book.add(updates)
			return compare(ctx, s, updates)
		})
		if err != nil {
			return err
		}
		bad := j.rows.summary().Bad
		if bad > badBefore && j.options.SkipBadRows {
			continue
		}
		if err := j.reportBadRows(ctx); err != nil {
			return err
		}
		if bad > 0 && !j.options.SkipBadRows {
			return j.refuseBadRows(bad, book)
		}
		return nil
	}
}

// end frees the job's temporary file, and counts its rows.
func (j *Job) end() Summary {
	j.spool.close()
	j.bystanders.close()
	return j.rows.summary()
}
