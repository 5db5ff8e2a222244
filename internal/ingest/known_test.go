package ingest

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownARenameThatBeginsWithBothNamesIsNoticed(t *testing.T) {
	bug := knownbug.Open(t, "a-producer-renames-a-field")
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	members := `"amount":1,"amount_cents":1`
	for range 2 * maxStandIns {
		if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":1799100000000,"card_id":"c",%s}`, members), nil); err != nil {
			t.Fatal(err)
		}
		if len(decoder.WatchForRenames(1799100000000)) > 0 {
			return
		}
		members = `"amount_cents":1`
	}
	bug.Error("the field has stopped coming, and nothing is marked")
}
