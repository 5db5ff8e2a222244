package consume

import (
	"context"

	"github.com/go-faster/jx"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// A tombstone is a record with no value. It says that its key was deleted, but not from which table, nor as which event. So it is read as the
// value that --tombstone gives. Without one it is skipped, and flags the tables that the topic may feed.

// tombstoneValue returns the value that a tombstone stands for, or nil.
func tombstoneValue(mapping *ingest.Mapping, decoder *ingest.Decoder) ([]byte, error) {
	switch value := []byte(mapping.Tombstone); {
	case len(value) == 0, mapping.Tombstone == ingest.SkipTombstones:
		return nil, nil
	case !jx.Valid(value) || jx.DecodeBytes(value).Next() != jx.Object:
		return nil, stop(`--tombstone: must be a JSON object, such as '{"type": "unblock"}', or %s`, ingest.SkipTombstones)
	case decoder.NeedsValue(): // a deletion that had another clock than the rows could outrank a row that follows it
		return nil, stop("--tombstone: a tombstone has no value, so every record's time and ID must come from outside the value, " +
			"as with --rename kafka:timestamp=time --id-from kafka:key,kafka:timestamp. Otherwise have the producer write its deletes as records")
	default:
		return value, nil
	}
}

// doubtTombstone takes a tombstone that was skipped. Debezium follows each delete with one, which adds nothing.
// That delete may be from before the partition's assignment.
func (f *Feed) doubtTombstone(ctx context.Context, r *Reader, p *partition, record *kgo.Record, rejections int) error {
	if p.hasDeletes {
		return nil
	}
	lacks := r.decoder.TombstoneLacks()
	if len(lacks) > 0 && !p.changes.isRecalled {
		if err := f.recallChanges(ctx, r, p, record.Offset); err != nil || p.hasDeletes {
			return err
		}
	}
	r.addLacks(lacks, record, rejections)
	return nil
}
