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
	const onlyTime = `"__source_ts_ms":179910000000%d`
	if o := load(onlyTime, 0, 1, 2); o.err != nil || len(o.events) != 2 {
		t.Errorf("a delete and an insert of different milliseconds gave %+v", o)
	}
	for _, members := range []string{onlyTime, `"other":%d`} {
		m = flags(t, "--changes", "insert", "--absent", "amount")
		if o := load(members, 0, 1, 1); o.err == nil || !strings.Contains(o.err.Error(), "--absent __lsn") {
			t.Errorf("%s: a pair without a place gave %+v", members, o)
		}
		m = flags(t, "--changes", "insert", "--absent", "amount,__lsn")
		if o := load(members, 0, 1, 1); o.err != nil || len(o.events) != 2 {
			t.Errorf("%s: once confirmed, it gave %+v", members, o)
		}
	}
	if o := load(`"__lsn":%d`, 10, 20, 20); o.err == nil {
		t.Errorf("that confirmation excuses a pair that names one place: %+v", o)
	}
}

func TestAnUnwrappedRecordWithoutItsOpIsRefusedOrFlaggedByDefault(t *testing.T) {
	for members, isUnwrapped := range map[string]bool{
		`"__deleted":"false"`: true, `"__source_ts_ms":1799100000000`: true, `"__commit_lsn":"27:1"`: true, `"__gtid":"a:1"`: true, `"__txId":5`: true,
		`"__table":"payments"`: true, `"__typename":"P"`: false, `"__file":"a.json"`: false,
	} {
		text := `{"id":"e","time":1799100000000,"card":"c","type":"payment","status":"ok","amount":2,` + members + "}"
		for args, isDoubted := range map[string]bool{"": isUnwrapped, "--absent __op": false} {
			v := judgeRecord(t, Record{JSON: []byte(text)}, args)
			o := loadFor(t, parseSchema(t, []byte(lacksSchema)), text, flags(t, strings.Fields("--absent note "+args)...))
			namesCure := func(err error) bool { return strings.Contains(fmt.Sprint(err), "--absent __op") }
			if (v.flagged != "") != isDoubted || (o.err != nil) != isDoubted || namesCure(o.err) != isDoubted {
				t.Errorf("%s with %q: a stream got %+v, and a file %v", members, args, v, o.err)
			}
		}
	}
}

func TestATableOfUnwrappedRecordsNeedsItsOpAsJSONDoes(t *testing.T) {
	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time"`
		Card   string `parquet:"card_id"`
		Amount int64  `parquet:"amount"`
		Logged int64  `parquet:"__source_ts_ms"`
	}
	const table = "id,time,card_id,amount,__source_ts_ms\n1,1799100000000,2,3,1799100000000\n"
	s := parseSchema(t, []byte(shopSchema))
	for _, file := range []string{table, strings.ToUpper(table), parquetFile(t, row{"1", 1799100000000, "2", 3, 1799100000000})} {
		loadFor(t, s, file, Mapping{}).wantRefusal(t, "--absent __op")
		loadFor(t, s, file, flags(t, "--absent", "__op")).want(t, `{"id":"1","time":"2027-01-04T22:00:00Z","card_id":"2","amount":3}`)
	}
}
