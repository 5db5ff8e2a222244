package ingest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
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

// firstRename reads an event each second, with these members. It returns the number of the event at which a rename is
// noticed, and of the one from which it is marked, or -1 twice.
func firstRename(t *testing.T, events int, members func(i int) string) (at, since int) {
	const start = 1799100000000
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	for i := range events {
		if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":%d,"card_id":"c",%s}`, start+1000*i, members(i)), nil); err != nil {
			t.Fatal(err)
		}
		if renamed := decoder.WatchForRenames(int64(start + 1000*i)); len(renamed) > 0 {
			return i, int(renamed[0].Since-start) / 1000
		}
	}
	return -1, -1
}

// optionalAmount lacks the field in each fiftieth event, and in all from event 2,000 on.
func optionalAmount(with, without string) func(int) string {
	return func(i int) string {
		if i%50 == 9 || i >= 2000 {
			return without
		}
		return fmt.Sprintf(with, i)
	}
}

func TestARunOfAKindThatNeverHasTheFieldTakesTenTimesAsLong(t *testing.T) {
	at, since := firstRename(t, 3000, optionalAmount(`"amount":%d,"amount_kind":"sale"`, `"amount_kind":"none"`))
	if at < 2300 || at > 2330 || since != 9 {
		t.Errorf("noticed at %d since %d, want after about 300 in a row, and all before them", at, since)
	}
}

func TestKnownARunWithoutAnOptionalFieldIsNoRename(t *testing.T) {
	for name, members := range map[string]func(int) string{
		"a value that never has the field": optionalAmount(`"amount":%d,"amount_kind":"sale"`, `"amount_kind":"none"`),
		"a value that has had many":        optionalAmount(`"amount":%d,"amount_unit":"EUR"`, `"amount_unit":"EUR"`),
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Open(t, "an-optional-field-flags-a-healthy-stream")
			switch at, since := firstRename(t, 13_000, members); {
			case since != 9:
				t.Errorf("noticed at %d since %d, want by the longest run, and all before it", at, since)
			case at != 2000+maxStandIns-1:
				bug.Errorf("event %d flags the stream, want only the longest run to", at)
			}
		})
	}
}

func TestAFieldThatGivesWayToARoundedColumnIsNoticedSoon(t *testing.T) {
	members := func(i int) string {
		cents := 100 + i*37%5000
		if i >= 2000 {
			return fmt.Sprintf(`"amount_eur":%d`, cents/100)
		}
		return fmt.Sprintf(`"amount":%d,"amount_eur":%d`, cents, cents/100)
	}
	if at, since := firstRename(t, 3000, members); at > 2040 || since != 2000 {
		t.Errorf("noticed at %d since %d, want by 2040 since 2000", at, since)
	}
}

func TestARenameSaysFromWhenToRepair(t *testing.T) {
	text := Renamed{Field: "amount", Column: "amt", Since: 1799100009000}.String()
	for _, want := range []string{"--rename amt=amount", "--ignore amt", "repair from 2027-01-04T22:00:09Z"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q lacks %q", text, want)
		}
	}
}

// gradually has every producer write both names. One of ten stops at event 2,000, and the rest at 4,000.
func gradually(name string, value func(amount int) any) func(int) string {
	return func(i int) string {
		amount := 1 + i%700
		member := fmt.Sprintf(`%q:%v`, name, value(amount))
		if i >= 4000 || i >= 2000 && i%10 == 0 {
			return member
		}
		return fmt.Sprintf(`"amount":%d,%s`, amount, member)
	}
}

func converted(amount int) any { return 3*amount + 1 }

func TestAGradualRenameIsMarkedFromItsFirstEvent(t *testing.T) {
	for name, c := range map[string]struct {
		value  func(int) any
		latest int
	}{
		"amt":          {func(amount int) any { return amount }, 2400},
		"amount_cents": {func(amount int) any { return 100 * amount }, 2400},
		"amount_euros": {func(amount int) any { return float64(amount) / 100 }, 2400},
		"amount_local": {converted, 4040},
	} {
		if at, since := firstRename(t, 5000, gradually(name, c.value)); at > c.latest || since != 2000 {
			t.Errorf("%s: noticed at %d since %d, want by %d since 2000", name, at, since, c.latest)
		}
	}
}

func TestAColumnThatMostlyAgreesWithAnOptionalFieldIsNoRename(t *testing.T) {
	for _, share := range []float64{0.02, 0.2, 0.5, 0.9} {
		for seed := range uint64(20) {
			random := rand.New(rand.NewPCG(seed, 1))
			members := func(int) string {
				due := 1 + random.IntN(4)
				if random.Float64() >= share {
					return fmt.Sprintf(`"amount_due":%d`, due)
				}
				amount := due
				if random.IntN(50) == 0 {
					amount = 7
				}
				return fmt.Sprintf(`"amount":%d,"amount_due":%d`, amount, due)
			}
			if at, _ := firstRename(t, 4000, members); at >= 0 {
				t.Errorf("share %v, seed %d: noticed at %d", share, seed, at)
			}
		}
	}
}

// halfRenamed has only the new name in every second event from this one on, and both names in the rest.
func halfRenamed(from int) func(int) string {
	return func(i int) string {
		if i >= from && i%2 == 0 {
			return fmt.Sprintf(`"amt":%d`, 1+i)
		}
		return fmt.Sprintf(`"amount":%d,"amt":%[1]d`, 1+i)
	}
}

func TestARenameIsNoticedWhileAProducerWritesBothNames(t *testing.T) {
	for from, latest := range map[int]int{0: 2200, 30: 300} {
		if at, since := firstRename(t, 3000, halfRenamed(from)); at > latest || since != from {
			t.Errorf("noticed at %d since %d, want by %d since %d", at, since, latest, from)
		}
	}
}

func TestKnownAnOptionalFieldThatAlwaysEqualsAColumnIsNoRename(t *testing.T) {
	bug := knownbug.Open(t, "a-column-that-mostly-agrees-flags-a-healthy-stream")
	members := func(i int) string {
		if i%10 == 0 {
			return fmt.Sprintf(`"amount":%d,"amount_due":%[1]d`, 1+i)
		}
		return fmt.Sprintf(`"amount_due":%d`, 1+i)
	}
	if at, _ := firstRename(t, 12_000, members); at >= 0 {
		bug.Errorf("the field's share has never changed, and event %d flags the stream", at)
	}
}

func TestKnownAColumnThatComesInPlaceOfAnOptionalFieldIsNoRename(t *testing.T) {
	bug := knownbug.Open(t, "an-optional-field-flags-a-healthy-stream")
	members := func(i int) string {
		if i%20 == 19 {
			return `"amount_due":1`
		}
		return `"amount":1`
	}
	if at, _ := firstRename(t, 12_000, members); at >= 0 {
		bug.Errorf("the field's share has never changed, and event %d flags the stream", at)
	}
}

func TestKnownAGradualRenameThatConvertsIsNoticedAtOnce(t *testing.T) {
	bug := knownbug.Open(t, "an-optional-field-flags-a-healthy-stream")
	if at, _ := firstRename(t, 4000, gradually("amount_local", converted)); at < 0 {
		bug.Error("200 events have lacked the field, and nothing is flagged")
	}
}

func TestDecodersCountTowardARenameTogether(t *testing.T) {
	const start, cores = 1799100000000, 4
	s := parseSchema(t, []byte(shopSchema))
	var decoders []*Decoder
	var noticed atomic.Int64
	var group sync.WaitGroup
	for range cores {
		decoder, err := NewDecoder(s, &Mapping{})
		if err != nil {
			t.Fatal(err)
		}
		decoders = append(decoders, decoder)
		decoder.WatchWith(decoders[0])
	}
	for _, decoder := range decoders {
		group.Go(func() {
			for range maxStandIns / cores {
				if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":%d,"card_id":"c","amt":1}`, start), nil); err != nil {
					t.Error(err)
					return
				}
				noticed.Add(int64(len(decoder.WatchForRenames(start))))
			}
		})
	}
	group.Wait()
	if noticed.Load() != 1 {
		t.Errorf("the rename was noticed %d times, want once, at the last record", noticed.Load())
	}
}

func TestRecalledEventsFromBeforeAFieldDoNotMakeItLookRare(t *testing.T) {
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	count := func(events int, member string, recalled bool) (renamed int) {
		for range events {
			if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":1799100000000,"card_id":"c",%q:1}`, member), nil); err != nil {
				t.Fatal(err)
			}
			if recalled {
				decoder.RecallForRenames()
			} else {
				renamed += len(decoder.WatchForRenames(1799100000000))
			}
		}
		return renamed
	}
	count(1000, "amount", false)
	count(2*maxStandIns, "amt", true)
	if count(10, "amt", false) > 0 {
		t.Error("events from before the field count toward a rename")
	}
	if count(30, "amt", false) == 0 {
		t.Error("40 renamed events are not noticed")
	}
}

func TestKnownConsumersCountTowardARenameTogether(t *testing.T) {
	bug := knownbug.Open(t, "a-rename-is-missed-past-its-bound")
	for range 2 {
		if at, _ := firstRename(t, maxStandIns*3/5, func(int) string { return `"amt":1` }); at >= 0 {
			return
		}
	}
	bug.Error("two consumers have read 12,000 events with amt for amount, and neither has noticed")
}

func TestAFieldThatOnlySomeRecordsHaveIsWatchedOnceItHasCome(t *testing.T) {
	for name, c := range map[string]struct {
		live, recalled int
		noticed        bool
	}{"it has come": {1000, 0, true}, "it came before a restart": {0, 1000, true}, "it has never come": {}} {
		decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), &Mapping{Rename: map[string]string{"gross": "amount"}, Absent: []string{"amount"}})
		if err != nil {
			t.Fatal(err)
		}
		read := func(events int, member string, follow func()) {
			for range events {
				if _, err := decoder.Decode(fmt.Sprintf(`{"id":"e","time":1799100000000,"card_id":"c",%q:1}`, member), nil); err != nil {
					t.Fatal(err)
				}
				follow()
			}
		}
		noticed := false
		watch := func() { noticed = len(decoder.WatchForRenames(1799100000000)) > 0 || noticed }
		read(c.recalled, "gross", decoder.RecallForRenames)
		read(c.live, "gross", watch)
		read(maxStandIns, "gross_amount", watch)
		if noticed != c.noticed || !decoder.HasStandIn() {
			t.Errorf("%s: noticed is %t, and a recall would begin is %t", name, noticed, decoder.HasStandIn())
		}
	}
}
