package ingest

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// ExtractNewRecordState writes such records if it rewrites deletes, and its add.fields has source.lsn.
func TestKnownAChangedKeyInAFileOfUnwrappedRecordsIsRefused(t *testing.T) {
	bug := knownbug.Open(t, "an-unwrapped-change-of-a-key-counts-twice")
	record := func(op, id string, lsn int) string {
		return fmt.Sprintf(`{"id":%q,"time":1799100000000,"card_id":"c","__op":%q,"__deleted":"%t","__source_lsn":%d}`+"\n", id, op, op == "d", lsn)
	}
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--changes", "insert", "--absent", "amount")
	if o := loadFor(t, s, record("c", "1", 10)+record("d", "1", 20)+record("c", "2", 21), m); o.err != nil || len(o.events) != 2 {
		t.Fatalf("a delete and an unrelated insert gave %+v", o)
	}
	if o := loadFor(t, s, record("c", "1", 10)+record("d", "1", 20)+record("c", "2", 20), m); o.err == nil && len(o.events) != 1 {
		bug.Errorf("one row whose key changed gave %d events", len(o.events))
	}
}
