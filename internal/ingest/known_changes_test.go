package ingest

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// Each file has one insert. Spreadsheets and pandas write booleans with capitals, and some warehouses do so with names.
func TestKnownCapitalsHideNoChangeRecord(t *testing.T) {
	bug := knownbug.Open(t, "capitals-hide-a-change-record")
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--changes", "insert", "--absent", "amount")
	for _, file := range []string{
		"id,time,card_id,__deleted\n1,1799100000000,c,False\n2,1799100000000,c,True\n",
		"id,time,card_id,__op,__source_snapshot\n1,1799100000000,c,c,FALSE\n2,1799100000000,c,c,TRUE\n",
		"ID,TIME,CARD_ID,__OP\n1,1799100000000,c,c\n2,1799100000000,c,d\n",
	} {
		if o := loadFor(t, s, strings.ToLower(file), m); o.err != nil || len(o.events) != 1 {
			t.Fatalf("in small letters, %q gave %+v", file, o)
		}
		if o := loadFor(t, s, file, m); o.err == nil && len(o.events) > 1 {
			bug.Errorf("%q gave %d events", file, len(o.events))
		}
	}
}

// ExtractNewRecordState takes a member of source by its own name too, and then writes it without "source_".
func TestKnownAChangedKeyIsRefusedByTheShortNameOfItsPlace(t *testing.T) {
	bug := knownbug.Open(t, "a-short-name-of-a-place-in-the-log-is-missed")
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--changes", "insert", "--absent", "amount")
	const rows = "\n1,1799100000000,c,c,10\n1,1799100000001,c,d,20\n2,1799100000001,c,c,20\n"
	for _, place := range []string{"pos", "scn", "change_lsn"} {
		if o := loadFor(t, s, "id,time,card_id,__op,__source_"+place+rows, m); o.err == nil {
			t.Fatalf("with __source_%s, one row whose key changed gave %+v", place, o)
		}
		if o := loadFor(t, s, "id,time,card_id,__op,__"+place+rows, m); o.err == nil && len(o.events) > 1 {
			bug.Errorf("with __%s, one row whose key changed gave %d events", place, len(o.events))
		}
	}
}
