package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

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
		"an update without nulls":  {`"__op":"c","session":"s","attempt_no":1`, `"__op":"u","session":"s","attempt_no":2`, false},
		"two inserts":              {`"__op":"c","session":"s","attempt_no":1`, `"__op":"c","session":"s","attempt_no":2`, true},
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
		file := fmt.Sprintf(`{%[1]s,%[2]s} {%[1]s,%[3]s} {%[1]s,"__op":"c","session":"u","attempt":1,"attempt_trace":1}`, `"time":1799100000000,"card_id":"c","amount":1`, c.first, c.second)
		if err := loadFor(t, parseSchema(t, []byte(shopSchema)), strings.ReplaceAll(file, " ", "\n"), *mapping).err; (err != nil) != c.noticed {
			t.Errorf("%s, as a file: got %v", name, err)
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

func TestAnExportThatSpansTheRenameOfAPartNeedsBothNames(t *testing.T) {
	const rows = 2 * samplesPerBatch
	asJSON, asCSV := "", "time,card_id,amount,session,attempt,attempt_no\n"
	for i := range rows { // only the last pair of each half shares a session
		const record = `{"time":1799100000000,"card_id":"c","amount":1,"session":"%s%d",%q:%d}` + "\n"
		session := min(i, rows-2)
		asJSON += fmt.Sprintf(record, "old", session, "attempt", i) + fmt.Sprintf(record, "new", session, "attempt_no", i)
		asCSV += fmt.Sprintf("1799100000000,c,1,old%[1]d,%[2]d,\n1799100000000,c,1,new%[1]d,,%[2]d\n", session, i)
	}
	s := parseSchema(t, []byte(shopSchema))
	for _, file := range []string{asJSON, asCSV} {
		loadFor(t, s, file, flags(t, "--id-from", "session,attempt")).wantRefusal(t, "--id-from session,attempt,attempt_no", "changes every ID", "need a repair")
		loadFor(t, s, file, flags(t, "--id-from", "session,attempt_no")).wantRefusal(t, "--id-from session,attempt_no,attempt")
		o := loadFor(t, s, file, flags(t, "--id-from", "session,attempt,attempt_no"))
		if different := len(slices.Compact(slices.Sorted(slices.Values(o.events)))); o.err != nil || different != 2*rows {
			t.Errorf("with both names, got %d different events and %v", different, o.err)
		}
		if err := loadFor(t, s, file, flags(t, "--id-from", "session,attempt", "--ignore", "attempt_no")).err; err != nil {
			t.Errorf("with --ignore, got %v", err)
		}
	}
}

func TestAFieldThatIsAnOptionalPartOfTheIDIsWatchedOnceItHasCome(t *testing.T) {
	const start = `{"time":1799100000000,"card_id":"c","order":"o",`
	mapping := &Mapping{IDFrom: []string{"order", "amount"}, Absent: []string{"amount"}}
	for _, later := range []string{`"amount_due":1}`, `"cart":{"amount":1}}`} {
		if !noticesRename(t, parseSchema(t, []byte(shopSchema)), mapping, start+`"amount":1}`, start+later) {
			t.Errorf("%s in place of the field wasn't noticed", later)
		}
	}
}

// parquetAcrossARename has two attempts under each name of their column. No column has the field amount, and a time would fit it.
func parquetAcrossARename(t *testing.T, part parquet.Node, values [2]parquet.Value) string {
	var out strings.Builder
	w := parquet.NewWriter(&out, parquet.NewSchema("row", parquet.Group{
		"attempt": parquet.Optional(part), "attempt_no": parquet.Optional(part), "card_id": parquet.String(), "time": parquet.Int(64),
	}))
	for i := range 4 {
		row := parquet.Row{
			parquet.Value{}.Level(0, 0, 0), parquet.Value{}.Level(0, 0, 1),
			parquet.ValueOf(fmt.Sprint("c", i/2)).Level(0, 0, 2), parquet.Int64Value(1799100000000).Level(0, 0, 3),
		}
		row[i/2] = values[i%2].Level(0, 1, i/2)
		if _, err := w.WriteRows([]parquet.Row{row}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestARenamedPartIsNoticedInParquetTimestampsAndBytes(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	times := [2]parquet.Value{parquet.Int64Value(1799100000000), parquet.Int64Value(1799100001000)}
	binary := [2]parquet.Value{parquet.ByteArrayValue([]byte{0xff, 1}), parquet.ByteArrayValue([]byte{0xff, 2})}
	for name, c := range map[string]struct {
		part   parquet.Node
		values [2]parquet.Value
	}{
		"timestamps": {parquet.Timestamp(parquet.Millisecond), times},
		"bytes":      {parquet.Leaf(parquet.ByteArrayType), binary},
	} {
		t.Run(name, func(t *testing.T) {
			file := parquetAcrossARename(t, c.part, c.values)
			loadFor(t, s, file, flags(t, "--id-from", "card_id,attempt")).wantRefusal(t, "--id-from card_id,attempt,attempt_no")
			o := loadFor(t, s, file, flags(t, "--id-from", "card_id,attempt,attempt_no"))
			if different := len(slices.Compact(slices.Sorted(slices.Values(o.events)))); o.err != nil || different != 4 {
				t.Errorf("with both names, got %d different events and %v", different, o.err)
			}
			resent := parquetAcrossARename(t, c.part, [2]parquet.Value{c.values[0], c.values[0]})
			if err := loadFor(t, s, resent, flags(t, "--id-from", "card_id,attempt")).err; err != nil {
				t.Errorf("equal rows: got %v", err)
			}
		})
	}
}
