package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// isTaken says that a command would load the file and exit with 0.
func (o outcome) isTaken() bool { return o.err == nil && len(o.bad) == 0 }

func (o outcome) mentions(text string) bool {
	return strings.Contains(strings.Join(o.events, "\n"), text)
}

func TestKnownNoRowOfACanalRecordIsDropped(t *testing.T) {
	bug := knownbug.Open(t, "canal-records-are-misread")
	o := load(t, `{"type": "INSERT", "isDdl": false, "es": 1799100000000, "data": [{"id": "1", "card_id": "c1"}, {"id": "2", "card_id": "c2"}]}`,
		flags(t, "--flatten", "data.0", "--rename", "es=time,data.0.id=id"))
	if o.isTaken() && len(o.events) != 2 {
		bug.Errorf("two rows gave %s", o.events)
	}
}

func TestKnownAChangeLogsUpdateIsNoEvent(t *testing.T) {
	bug := knownbug.Open(t, "changes-count-as-events")
	const change = `{"op": %q, "before": null, "after": {"id": "p1", "time": 1799100000000, "card_id": "c1", "amount": %d}}` + "\n"
	o := load(t, fmt.Sprintf(change+change, "c", 10, "u", 20), flags(t, "--flatten", "after"))
	if o.isTaken() && len(o.events) != 1 {
		bug.Errorf("an insert and its update gave %s", o.events)
	}
}

func TestKnownRowsAboveAHeaderAreNotSkipped(t *testing.T) {
	bug := knownbug.Open(t, "files-lose-rows-and-fields")
	if o := load(t, payment(1)+payment(2)+csvFile(payments(3, 10)), Mapping{}); o.isTaken() && len(o.events) != 9 {
		bug.Errorf("%d of 9 rows were read", len(o.events))
	}
}

func TestKnownAQuotedNullIsNoKey(t *testing.T) {
	bug := knownbug.Open(t, "nulls-and-keys-are-confused")
	o := load(t, `"id","time","card_id","device_id"`+"\n"+`"e1","1799100000000","c1","NULL"`+"\n", Mapping{})
	if o.isTaken() && o.mentions("NULL") {
		bug.Errorf("got %s", o.events)
	}
}

func TestKnownAVerbatimNAIsKept(t *testing.T) {
	bug := knownbug.Open(t, "nulls-and-keys-are-confused")
	const file = "\"Transaction ID\",time,card_id,country\np1,\"2027-01-05 10:00:00\",c1,NA\np2,\"2027-01-05 11:00:00\",c1,ZA\n"
	o := loadFor(t, parseSchema(t, []byte(shopSchema)), file, flags(t, "--verbatim", "country", "--time-zone", "UTC", "--rename", "Transaction ID=id"))
	if !o.isTaken() {
		t.Fatal(o.err, o.bad)
	}
	if !o.mentions("NA") {
		bug.Errorf("got %s", o.events)
	}
}

func TestKnownASpreadsheetsGuardIsNoPartOfAKey(t *testing.T) {
	bug := knownbug.Open(t, "escapes-stay-in-keys")
	o := load(t, "id,time,card_id\ne1,1799100000000,'-Nq3kZ_a\n", Mapping{})
	if o.isTaken() && o.mentions("'-") && !slices.ContainsFunc(o.notes, func(note string) bool { return strings.Contains(note, "'-") }) {
		bug.Errorf("got %s", o.events)
	}
}

func loadParquetRows[Row any](t *testing.T, rows ...Row) outcome {
	var file bytes.Buffer
	if err := parquet.Write(&file, rows); err != nil {
		t.Fatal(err)
	}
	return load(t, file.String(), Mapping{})
}

func TestKnownBytesGiveOneKeyInEveryParquetFile(t *testing.T) {
	bug := knownbug.Open(t, "one-value-gets-two-keys")
	type row struct {
		ID     string  `parquet:"id"`
		Time   int64   `parquet:"time,timestamp"`
		Device [4]byte `parquet:"device_id"`
	}
	printable, other := row{"e1", 1799100000000, [4]byte{65, 66, 67, 68}}, row{"e2", 1799100000000, [4]byte{10, 0, 200, 1}}
	alone, mixed := loadParquetRows(t, printable), loadParquetRows(t, printable, other, other)
	if alone.isTaken() && mixed.isTaken() && alone.events[0] != mixed.events[0] {
		bug.Errorf("one row is %s and %s", alone.events[0], mixed.events[0])
	}
}

func TestKnownASparseParquetColumnUnderAnotherNameIsNoticed(t *testing.T) {
	bug := knownbug.Open(t, "parquet-misses-a-renamed-column-that-begins-with-nulls")
	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time,timestamp"`
		Card   string `parquet:"card_id"`
		Amount *int64 `parquet:"amount_cents,optional"`
	}
	rows := make([]row, 1000)
	for i := range rows {
		rows[i] = row{ID: fmt.Sprint(i), Time: 1799100000000, Card: "c1"}
		if i >= 600 {
			rows[i].Amount = new(int64(10))
		}
	}
	loadParquetRows(t, rows[600:]...).wantRefusal(t, "amount_cents")
	if loadParquetRows(t, rows...).isTaken() {
		bug.Error("the file is read without its amounts")
	}
}
