package ingest

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// Some warehouses export names in capitals.
func TestKnownCapitalsHideNoEnvelope(t *testing.T) {
	bug := knownbug.Open(t, "capitals-hide-a-change-record")
	s := parseSchema(t, []byte(shopSchema))
	const file = "OP,AFTER.ID,AFTER.TIME,AFTER.CARD_ID\nc,1,1799100000000,c\nu,1,1799100000001,c\n"
	if o := loadFor(t, s, strings.ToLower(file), flags(t, "--flatten", "after", "--changes", "insert", "--absent", "amount")); o.err != nil || len(o.events) != 1 {
		t.Fatalf("in small letters, the file gave %+v", o)
	}
	if o := loadFor(t, s, file, flags(t, "--flatten", "AFTER", "--changes", "insert", "--absent", "amount")); o.err == nil && len(o.events) > 1 {
		bug.Errorf("an insert and an update gave %d events", len(o.events))
	}
}
