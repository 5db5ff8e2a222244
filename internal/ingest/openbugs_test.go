package ingest

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// The record's bare key is the row's id. The update sets its card from 7 to that same number, and has no row before.
func TestKnownAnUpdateToTheValueOfItsBareKeyLeavesTheOldRow(t *testing.T) {
	isFlagged := func(key string) bool {
		d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.id,source.lsn")
		update := `{"op":"u","before":null,"after":{"id":` + key + `,"card":5,"list":"fraud","reason":"lost"},"source":{"ts_ms":1799100000000,"lsn":9}}`
		if _, err := d.DecodeRecord(Record{JSON: []byte(update), Delivery: Delivery{Key: key}}, nil); err != nil {
			t.Fatal(err)
		}
		return len(d.Lacks()) > 0
	}
	if !isFlagged("6") {
		t.Fatal("an update with another key flags nothing")
	}
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", !isFlagged("5"), "the card 7 keeps its row, with no flag")
}
