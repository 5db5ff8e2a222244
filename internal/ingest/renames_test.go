package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestARenamedFieldIsNoticedAndARareOneIsNot(t *testing.T) {
	const start, change = 1799100000000, 12_000
	// when returns the members of an event from the change on, if its number is a multiple of every, and else the usual ones.
	when := func(every int, changed, usual string) func(int) string {
		return func(i int) string {
			if i >= change && i%every == 0 {
				return changed
			}
			return usual
		}
	}
	for name, c := range map[string]struct {
		members func(i int) string
		since   int // the first event that has lost the field, or -1
	}{
		"a similar name":          {when(1, `"amt":1`, `"amount":1`), change},
		"a run of another kind":   {when(1, `"attempt":1`, `"amount":1`), -1},
		"one producer of many":    {when(10, `"amt":1`, `"amount":1`), change},
		"renamed before a start":  {func(int) string { return `"amt":1` }, 0},
		"a new member beside it":  {when(1, `"amount":1,"amount_due":2`, `"amount":1`), -1},
		"a new kind of event":     {when(2, `"attempt":1`, `"amount":1`), -1},
		"a field that just stops": {when(1, `"note":"x"`, `"amount":1`), -1},
		"a field that never came": {func(int) string { return `"attempt":1` }, -1},
		"both names for a while":  {when(1, `"amount_cents":1`, `"amount":1,"amount_cents":1`), change},
		"both names once": {func(i int) string {
			if i == change-1 {
				return `"amount":1,"amount_cents":1`
			}
			return when(1, `"amount_cents":1`, `"amount":1`)(i)
		}, change},
		"runs of a kind that seldom has both": {func(i int) string {
			switch {
			case i%1000 == 0:
				return `"amount":1,"amount_due":1`
			case i%1000 <= 100:
				return `"amount_due":1`
			}
			return `"amount":1`
		}, -1},
		"a rare field": {func(i int) string {
			members := when(1, `"amount_due":2`, `"note":"x"`)(i)
			if i%5000 == 4999 {
				members += `,"amount":1`
			}
			return members
		}, -1},
	} {
		decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{})
		if err != nil {
			t.Fatal(err)
		}
		since := -1
		for i := 0; i < 2*change && since < 0; i++ {
			if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":%d,"card_id":"c",%s}`, start+i, c.members(i)), nil); err != nil {
				t.Fatal(err)
			}
			for _, renamed := range decoder.WatchForRenames(int64(start + i)) {
				since = int(renamed.Since - start)
			}
		}
		if since != c.since {
			t.Errorf("%s: noticed since %d, want %d", name, since, c.since)
		}
	}
}

// runWithoutAnOptionalField reads an event each second from 22:00. All have amount_kind. Each fiftieth lacks amount, and so
// do the last 40, from 22:33:20.
func runWithoutAnOptionalField(t *testing.T) (renamed []Renamed) {
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	for i := range int64(2040) {
		at, amount := 1799100000000+1000*i, `,"amount":1`
		if i%50 == 9 || i >= 2000 {
			amount = ""
		}
		if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":%d,"card_id":"c","amount_kind":1%s}`, at, amount), nil); err != nil {
			t.Fatal(err)
		}
		renamed = append(renamed, decoder.WatchForRenames(at)...)
	}
	return renamed
}

func TestARenameIsMarkedFromItsRunAndNamesEarlierEvents(t *testing.T) {
	renamed := runWithoutAnOptionalField(t)
	if len(renamed) == 0 {
		t.Fatal("nothing was noticed")
	}
	if r := renamed[0]; r.Since != 1799102000000 || !strings.Contains(r.String(), "repair from 2027-01-04T22:00:09Z") {
		t.Errorf("since %d: %s", r.Since, r)
	}
}

func TestKnownARunWithoutAnOptionalFieldIsNoRename(t *testing.T) {
	bug := knownbug.Open(t, "an-optional-field-flags-a-healthy-stream")
	if renamed := runWithoutAnOptionalField(t); len(renamed) > 0 {
		bug.Errorf("%s", renamed[0])
	}
}
