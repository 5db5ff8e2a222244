package ingest

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestEventsThatShareAnIDForLackOfAPartAreNoticed(t *testing.T) {
	const start = 1799100000000
	for name, c := range map[string]struct {
		first, second string
		noticed       bool
	}{
		"a renamed part":           {`"session":"s","attempt_no":1`, `"session":"s","attempt_no":2`, true},
		"a part that is left null": {`"session":"s","attempt":null,"attempt_no":1`, `"session":"s","attempt":null,"attempt_no":2`, true},
		"a resend":                 {`"session":"s","attempt_no":1,"sent":1`, `"session":"s","attempt_no":1,"sent":2`, false},
		"other IDs":                {`"session":"s","attempt_no":1`, `"session":"t","attempt_no":2`, false},
		"a whole ID":               {`"session":"s","attempt":1,"attempt_no":1`, `"session":"s","attempt":1,"attempt_no":2`, false},
		"an ignored column":        {`"session":"s","attempt_trace":1`, `"session":"s","attempt_trace":2`, false},
		"a row's update":           {`"__op":"c","session":"s","attempt":null,"attempt_no":1`, `"__op":"u","session":"s","attempt":null,"attempt_no":2`, false},
	} {
		mapping := &Mapping{IDFrom: []string{"session", "attempt"}, Ignore: []string{"attempt_trace"}, Changes: []string{"insert", "update"}}
		decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), mapping)
		if err != nil {
			t.Fatal(err)
		}
		var renamed []Renamed
		for i, members := range []string{c.first, c.second} {
			if _, err := decoder.Decode(fmt.Sprintf(`{"time":%d,"card_id":"c","amount":1,%s}`, start+i, members), nil); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			renamed = append(renamed, decoder.WatchForRenames(int64(start+i))...)
		}
		if (len(renamed) > 0) != c.noticed || c.noticed && renamed[0] != (Renamed{"attempt", "attempt_no", start, true}) {
			t.Errorf("%s: got %v", name, renamed)
		}
	}
}

func TestKnownAPartOfTheIDUnderAnUnrelatedNameIsNoticed(t *testing.T) {
	bug := knownbug.Open(t, "a-stream-accepts-an-id-that-lacks-a-part")
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{IDFrom: []string{"session", "attempt"}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range 50 {
		_, err := decoder.Decode(fmt.Sprintf(`{"time":1799100000000,"card_id":"c","amount":1,"session":"s","try":%d}`, i), nil)
		if err != nil || len(decoder.WatchForRenames(1799100000000)) > 0 {
			return
		}
	}
	bug.Error("50 events share an ID, and none is rejected or flagged")
}
