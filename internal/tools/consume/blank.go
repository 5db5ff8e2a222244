package consume

import (
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// Some producers write a tombstone as an empty value, and a missing key as the word null. Neither is a fault that should stop a stream.

// skipIfBlank turns the decoder's error into a skip, if a record's empty value or its key null leaves no event for any entity.
func (r *Reader) skipIfBlank(record *kgo.Record, err error) error {
	_, isKeyless := errors.AsType[ingest.KeylessError](err)
	isEmpty := len(record.Value) == 0
	switch {
	case err == nil:
		return nil
	case isKeyless && (isEmpty || string(record.Key) == jsonNull && names(r.columns, keyColumn)):
		return skipped{reason: "its value is empty or its key is null, and it has no entity's key", inDoubt: true}
	case isEmpty && r.decoder.NeedsValue(), r.isBlank(record) && (len(record.Headers) == 0 || !names(r.columns, headersColumn)):
		return errTombstone
	}
	return err
}

// isBlank reports whether the last record lacks an ID or a time, and has an empty value and no header that the mapping names.
func (r *Reader) isBlank(record *kgo.Record) bool {
	isNamed := func(h kgo.RecordHeader) bool { return names(r.columns, headersColumn+"."+h.Key) }
	return len(record.Value) == 0 && r.wasDecoded && (r.last.ID == "" || !isTime(r.time)) && !slices.ContainsFunc(record.Headers, isNamed)
}
