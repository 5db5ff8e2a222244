package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestDebeziumsPlaceholderIsNoValue(t *testing.T) {
	const (
		updates = "--changes insert,update --flatten after --id-from after.id,source.lsn "
		text    = `"__debezium_unavailable_value"`
		bytes   = "[95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101]"
		cure    = " --null-values __debezium_unavailable_value"
	)
	for _, c := range []struct{ member, args string }{
		{`"device":` + text, ""},
		{`"device":"X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="`, ""},
		{`"device":"5f5f646562657a69756d5f756e617661696c61626c655f76616c7565"`, ""},
		{`"d":` + text, "--rename after.d.id=device --absent device"},
		{`"d":[` + text + "]", "--rename after.d.1=device --absent device"},
		{`"d":["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]`, "--rename after.d.0=device"},
		{`"d":` + bytes, "--rename after.d.0=device"},
		{`"d":{` + text + ":" + text + "}", "--rename after.d.id=device --absent device"},
		{`"status":"ok","note":"n","d":{` + text + ":" + text + "}", "--flatten after.d --absent device"},
		{`"status":"ok","note":"n","d":` + text, "--flatten after.d --absent device"},
		{fmt.Sprintf(`"d":%q`, "{"+text+":"+text+"}"), "--rename after.d.id=device --absent device"},
	} {
		line := expand(`{"op":"u","source":{"lsn":1},"before":null,"after":{ROW,"type":"topup","amount":1,` + c.member + "}}")
		args := updates + c.args
		v := judgeRecord(t, Record{JSON: []byte(line)}, args)
		if v.flagged != "ambiguous placeholder in device:paid" || strings.Contains(v.event, "device") || !strings.Contains(fmt.Sprint(v.refusal), cure) {
			t.Errorf("%s: got %+v and %v", c.member, v, v.refusal)
		}
		if v := judgeRecord(t, Record{JSON: []byte(line)}, args+cure); v.flagged != "" || v.refusal != nil || strings.Contains(v.event, "device") {
			t.Errorf("%s, as a null: got %+v and %v", c.member, v, v.refusal)
		}
		loadFor(t, parseSchema(t, []byte(lacksSchema)), line, flags(t, strings.Fields("--absent note "+args)...)).wantRefusal(t, cure)
	}
	const table = "id,time,card,type,amount,device\ne,1799100000000,c,topup,1,__debezium_unavailable_value\n"
	loadFor(t, parseSchema(t, []byte(lacksSchema)), table, flags(t, "--absent", "note")).wantRefusal(t, cure)
	if o := loadFor(t, parseSchema(t, []byte(lacksSchema)), table, flags(t, "--absent", "note", "--verbatim", "device")); o.err != nil || !strings.Contains(fmt.Sprint(o.events), unavailable) {
		t.Errorf("as text, got %+v", o)
	}
}

func TestDebeziumsPlaceholderIsTheValueBeforeTheUpdate(t *testing.T) {
	update := func(status string) Record {
		const row = `{ROW,"type":"topup","amount":1,"status":%q,"device":%q}`
		return Record{JSON: []byte(expand(fmt.Sprintf(`{"op":"u","source":{"lsn":1},"before":`+row+`,"after":`+row+"}", "new", "d1", status, unavailable)))}
	}
	const args = "--changes insert,update --flatten after --id-from after.id,after.status"
	if v := judgeRecord(t, update("ok"), args); v.flagged != "" || !strings.Contains(v.event, `"device":"d1"`) {
		t.Errorf("an event gave %+v", v)
	}
	if v := judgeRecord(t, update("new"), args); v.flagged != "" || v.event != "" {
		t.Errorf("an update that keeps its ID gave %+v", v)
	}
}
