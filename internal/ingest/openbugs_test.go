package ingest

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// The connector keys its records by the card. An update moves the row from card 7 to card 5, and has no row before.
func TestKnownAnUpdateOfAKeyFromMessageKeyColumnsLeavesTheOldRow(t *testing.T) {
	isNoticed := func(primaryKey string) bool {
		d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.card,source.lsn")
		for _, change := range []struct{ op, card string }{{"c", "7"}, {"u", "5"}} {
			record := `{"op":"` + change.op + `","before":null,"after":{"` + primaryKey + `":1,"card":` + change.card + `,"list":"fraud","reason":"lost"},"source":{"ts_ms":1799100000000,"lsn":9}}`
			if _, err := d.DecodeRecord(Record{JSON: []byte(record), Delivery: Delivery{Key: `{"card":` + change.card + `}`}}, nil); err != nil {
				t.Fatal(err)
			}
		}
		return len(d.RowLacks())+len(d.Removals()) > 0
	}
	if !isNoticed("id") {
		t.Fatal("beside a column named id, the update flags nothing")
	}
	knownbug.Expect(t, "journal/bugs/a-records-key-passed-for-the-primary-key.md", !isNoticed("listing_no"), "card 7 keeps its row, with no flag")
}
