package ingest

import (
	"fmt"
	"strings"
	"testing"
)

// ExtractNewRecordState writes such records if it rewrites deletes, and its add.fields has members of source.
func TestAChangedKeyInAFileOfUnwrappedRecordsIsRefused(t *testing.T) {
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--changes", "insert", "--absent", "amount")
	load := func(members string, places ...int) outcome {
		record := func(op, id string, place int) string {
			return fmt.Sprintf(`{"id":%q,"time":1799100000000,"card_id":"c","__op":%q,"__deleted":"%t",`+members+"}\n", id, op, op == "d", place)
		}
		return loadFor(t, s, record("c", "1", places[0])+record("d", "1", places[1])+record("c", "2", places[2]), m)
	}
	for _, members := range []string{
		`"__source_lsn":%d`, `"__lsn":%d`, `"__source_pos":4,"__source_file":"bin.%d"`,
		`"__pos":%d`, `"__scn":%d`, `"__change_lsn":%d`, `"__pos":4,"__file":"bin.%d"`, `"__SOURCE_LSN":%d`,
	} {
		if o := load(members, 10, 20, 21); o.err != nil || len(o.events) != 2 {
			t.Errorf("%s: a delete and an unrelated insert gave %+v", members, o)
		}
		if o := load(members, 10, 20, 20); o.err == nil || !strings.Contains(o.err.Error(), "update of a primary key") {
			t.Errorf("%s: one row whose key changed gave %+v", members, o)
		}
	}
	if o := load(`"__source_ts_ms":179910000000%d`, 0, 0, 0); o.err != nil || len(o.events) != 2 {
		t.Errorf("a delete and an insert of the same millisecond gave %+v", o)
	}
}
