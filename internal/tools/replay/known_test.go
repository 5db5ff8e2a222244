package replay

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAWindowThatStartsBeforeTheDataIsIncomplete(t *testing.T) {
	bug := knownbug.Open(t, "replay-calls-early-windows-complete")
	row := run(t, shopSchema, Options{Check: "wide"}, "id,time,type,card,shop,amount\ne1,2020-01-01T10:00:00Z,payment,c1,s1,100\n").rows(t)[0]
	if incomplete := row[len(row)-1]; incomplete == "" {
		bug.Errorf("the first row is complete: %q", row)
	}
}
