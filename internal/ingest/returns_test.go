package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileInWhichAnIDReturnsIsRefused(t *testing.T) {
	const args = "--absent note --changes insert,update --flatten after --id-from after.id,after.status"
	change := func(op string, lsn int, before, status string) string {
		return expand(fmt.Sprintf(`{"op":%q,"source":{"lsn":%d},"before":%s,"after":{ROW,"type":"view","status":%q}}`+"\n", op, lsn, before, status))
	}
	twoChanges := change("c", 1, "null", "failed") + change("u", 2, `{ROW,"type":"view","status":"failed"}`, "pending")
	returning := twoChanges + change("u", 3, `{ROW,"type":"view","status":"pending"}`, "failed")
	load := func(file, args string) outcome {
		return loadFor(t, parseSchema(t, []byte(lacksSchema)), file, flags(t, strings.Fields(args)...))
	}
	load(returning, args).wantRefusal(t, "file:3", "file:1", "--uncompared source.lsn")
	midway := change("u", 2, `{ROW,"type":"view","status":"pending"}`, "failed") + change("u", 3, `{ROW,"type":"view","status":"failed"}`, "pending")
	load(midway+change("u", 4, `{ROW,"type":"view","status":"pending"}`, "failed"), args).wantRefusal(t, "file:2", "file:1", "--uncompared source.lsn")
	if o := load(returning, args+",source.lsn --uncompared source.lsn"); o.err != nil || len(o.events) != 3 {
		t.Errorf("with its place in the ID, got %+v", o)
	}
	if o := load(twoChanges+twoChanges, args); o.err != nil {
		t.Errorf("a resend gave %v", o.err)
	}
}

func TestWithoutTheRowBeforeOnlyItsPlaceShowsThatAnUpdateIsAResend(t *testing.T) {
	load := func(sources ...string) outcome {
		var file string
		for _, source := range sources {
			file += expand(`{"op":"u","source":{` + source + `},"before":null,"after":{ROW,"type":"view","status":"failed"}}` + "\n")
		}
		const args = "--absent note,__before --changes insert,update --flatten after --id-from after.id,after.status"
		return loadFor(t, parseSchema(t, []byte(lacksSchema)), file, flags(t, strings.Fields(args)...))
	}
	load(`"lsn":1`, `"lsn":3`).wantRefusal(t, "file:2", "file:1", "--uncompared source.lsn")
	load("", "").wantRefusal(t, "file:2", "file:1", "--uncompared source.lsn")
	if o := load(`"lsn":1`, `"lsn":1`); o.err != nil {
		t.Errorf("a resend gave %v", o.err)
	}
}

func TestAnImportNeedsAllEarlierChangesOfARowWhoseIDCanReturn(t *testing.T) {
	const row = `{ROW,"type":"view","status":%q,"version":%d}`
	insert := fmt.Sprintf(`{"op":"c","source":{"lsn":1},"before":null,"after":`+row+"}\n", "pending", 1)
	update := fmt.Sprintf(`{"op":"u","source":{"lsn":2},"before":`+row+`,"after":`+row+"}\n", "pending", 1, "failed", 2)
	const (
		withoutBefore = `{"op":"u","source":{"lsn":2,"ts_ms":7},"before":null,"after":{ROW,"type":"view","status":"failed","order_time":5,"updated_at":6}}`
		reopened      = `{"op":"u","source":{"lsn":2},"before":{ROW,"type":"view","status":"ok","settled_time":5},"after":{ROW,"type":"view","status":"pending","settled_time":null}}`
	)
	for _, c := range []struct {
		file, id  string
		isRefused bool
	}{
		{update, "after.status", true},
		{update, "after.status --verbatim after.id", true},
		{update + insert, "after.status", false},
		{update, "after.status --verbatim after.status", false},
		{update, "after.version", false},
		{update, "source.lsn", false},
		{withoutBefore, "after.status,after.order_time --absent __before", true},
		{withoutBefore, "after.status,after.updated_at --absent __before", false},
		{withoutBefore, "after.status,source.ts_ms --absent __before", false},
		{reopened, "after.status,after.settled_time --nullable after.settled_time", true},
		{update, "after.status,source.lsn --uncompared source.lsn", false},
	} {
		m := flags(t, strings.Fields("--absent note --changes insert,update --flatten after --id-from after.id,"+c.id)...)
		m.BesideOtherImports = true
		if o := loadFor(t, parseSchema(t, []byte(lacksSchema)), expand(c.file), m); (o.err != nil) != c.isRefused {
			t.Errorf("%s with %s: got %v", c.file, c.id, o.err)
		}
	}
}
