package consume

import (
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestARowRepeatsOnlyAnEarlierRecordThatIsRemembered(t *testing.T) {
	var rows recentRows
	want := func(why string, offset int64, used uint64, repeats bool) {
		t.Helper()
		if got := rows.add(&kgo.Record{Offset: offset}, "id", used); got != repeats {
			t.Errorf("%s: repeats is %v", why, got)
		}
	}
	others := func(prefix string, count int) {
		for i := range count {
			rows.add(&kgo.Record{}, prefix+strconv.Itoa(i), 0)
		}
	}
	want("the first record", 1, 7, false)
	want("the same record, read again", 1, 7, false)
	want("other values", 2, 8, false)
	others("a", rememberedRows)
	want("the same values", 3, 8, true)
	others("b", 2*rememberedRows)
	want("a forgotten record", 4, 8, false)
}

func TestShortIDsOfSeveralPartitionsKeepTheirOwnRows(t *testing.T) {
	const ids, partitions = 400, 4
	var rows recentRows
	for offset := range int64(2) {
		for i := range ids * partitions {
			record, id := &kgo.Record{Partition: int32(i % partitions), Offset: offset}, strconv.Itoa(10_000+i/partitions)+"|ok"
			if repeats := rows.add(record, id, uint64(i)); repeats != (offset == 1) {
				t.Fatalf("%s in partition %d at offset %d: repeats is %v", id, record.Partition, offset, repeats)
			}
		}
	}
}

func TestKnownARowRepeatsARecordFromLongBefore(t *testing.T) {
	bug := knownbug.Open(t, "a-bulk-update-flags-a-change-stream")
	var rows recentRows
	for i := range int64(2*rememberedRows + 1) {
		rows.add(&kgo.Record{Offset: i}, strconv.FormatInt(i, 10), 7)
	}
	if !rows.add(&kgo.Record{Offset: 2*rememberedRows + 1}, "0", 7) {
		bug.Error("an update that changes no used value counts towards a run")
	}
}
