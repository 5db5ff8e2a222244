package consume

import (
	"bytes"
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestABatchOfTooManyRecordsIsTooLarge(t *testing.T) {
	tombstone := kmsg.Record{Length: 6}
	for records, want := range map[int]error{maxBatchRecords: nil, maxBatchRecords + 1: kgo.ErrMaxDecompress} {
		u := unpacker{one: kgo.DefaultDecompressor()}
		if _, err := u.Decompress(bytes.Repeat(tombstone.AppendTo(nil), records), kgo.CodecNone); !errors.Is(err, want) {
			t.Errorf("%d records gave %v", records, err)
		}
	}
}
