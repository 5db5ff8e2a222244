package ingest

import (
	"fmt"
	"strings"
	"testing"
)

const membersSchema = `
fields: {card: string, seen: string, amount: decimal(2)}
entities:
  card:
    key: card
    objects:
      seen_set: {distinct: {of: seen}, keep: 1d, bucket: 1h}
      spend:    {counter: {sum: amount}, keep: 1d, bucket: 1h}`

// connectRecord returns an insert as Connect's converter writes it, with one column beside the card. snapshot is JSON.
func connectRecord(column, columnType, value, snapshot string) string {
	return fmt.Sprintf(`{"schema":{"type":"struct","optional":false,"fields":[{"type":"struct","field":"after","fields":[{%s,"optional":true,"field":%q}]},`+
		`{"type":"struct","field":"source","fields":[{"type":"string","optional":true,"default":"false","field":"snapshot"}]}]},`+
		`"payload":{"op":"c","source":{"snapshot":%s},"after":{"id":1,"time":1799100000000,"card":"c1",%[2]q:%[4]s}}}`, columnType, column, snapshot, value)
}

const connectDecimal = `"type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":`

// The exported cells are those of PostgreSQL 15, and the records' values those of Debezium 3.7.
func TestAValueIsTheSameInARecordAndInAnExport(t *testing.T) {
	s := parseSchema(t, []byte(membersSchema))
	for _, c := range []struct{ column, columnType, value, exported string }{
		{"seen", `"type":"string"`, `"c1      "`, "c1      "},
		{"seen", connectDecimal + `{"scale":"0"}`, `"DjYXTwzh8g=="`, "4000123412341234"},
		{"seen", connectDecimal + `{"scale":"2"}`, `"BOI="`, "12.50"},
		{"amount", connectDecimal + `{"scale":"2"}`, `"+123"`, "-3036.89"},
		{"amount", connectDecimal + `{"scale":"2"}`, `12.5`, "12.50"},
		{"amount", `"type":"struct","name":"io.debezium.data.VariableScaleDecimal"`, `{"scale":1,"value":"Dw=="}`, "1.500"},
		{"seen", `"type":"bytes"`, `"Af8="`, `\x01ff`},
		{"seen", `"type":"int32","name":"io.debezium.time.Date"`, "20823", "2027-01-05"},
		{"seen", `"type":"int64","name":"io.debezium.time.MicroTimestamp"`, "1799143200123450", "2027-01-05 10:00:00.12345"},
		{"seen", `"type":"int64","name":"io.debezium.time.MicroTime"`, "36001000000", "10:00:01"},
		{"seen", `"type":"string","name":"io.debezium.time.ZonedTimestamp"`, `"2027-01-10T18:46:11.562100Z"`, "2027-01-10 18:46:11.5621+00"},
		{"seen", `"type":"string","name":"io.debezium.data.Uuid","default":"00000000-0000-0000-0000-000000000000"`, `"00000000-0000-0000-0000-000000000000"`, ""},
	} {
		const absent = "--absent seen,amount --as-exported"
		export := loadFor(t, s, "id,time,card,"+c.column+"\n1,1799100000000,c1,"+c.exported+"\n", flags(t, strings.Fields(absent)...))
		record := connectRecord(c.column, c.columnType, c.value, `"false"`)
		event, err := decoderWith(t, membersSchema, "--flatten payload.after "+absent).Decode(record, nil)
		if err != nil {
			t.Fatalf("%s: %v", record, err)
		}
		export.want(t, Show(s, event))
		loadFor(t, s, record, flags(t, strings.Fields("--flatten payload.after "+absent)...)).want(t, Show(s, event))

		if c.column == "seen" {
			d := decoderWith(t, membersSchema, "--flatten payload.after --absent seen,amount")
			if _, err := d.Decode(record, nil); err != nil || (len(d.Lacks()) > 0) != (c.exported != "") {
				t.Errorf("with no choice of a spelling, %s gives %+v and %v", c.value, d.Lacks(), err)
			}
			event, err = decoderWith(t, membersSchema, "--flatten payload.after --verbatim seen "+absent).Decode(record, nil)
			if err != nil || event.Fields[1].Value.Text() != strings.Trim(c.value, `"`) {
				t.Errorf("with --verbatim, %s gives %v and %v", c.value, event.Fields, err)
			}
		}
	}
}

func TestADefaultIsAmbiguousIfTheConverterWritesItForANull(t *testing.T) {
	for _, c := range []struct {
		value, snapshot, args string
		isAmbiguous           bool
	}{
		{`"web"`, `"false"`, "", true},
		{`"web"`, `"false"`, "--verbatim seen", false},
		{`"web"`, "null", "", false},
		{`"app"`, `"false"`, "", false},
	} {
		d := decoderWith(t, membersSchema, "--flatten payload.after --absent amount "+c.args)
		_, err := d.Decode(connectRecord("seen", `"type":"string","default":"web"`, c.value, c.snapshot), nil)
		lacks := d.Lacks()
		if err != nil || (len(lacks) > 0) != c.isAmbiguous || c.isAmbiguous && !strings.Contains(lacks[0].Ambiguity(), "replace.null.with.default") {
			t.Errorf("%+v: got %+v and %v", c, lacks, err)
		}
	}
}

func TestAKeyInBase64IsAmbiguousWithoutASchema(t *testing.T) {
	for _, c := range []struct {
		op, card, args string
		isAmbiguous    bool
	}{
		{"c", "DjYXTwzh8g==", "", true},
		{"c", "DjYXTwzh8g==", "--verbatim card", false},
		{"c", "1B2M2Y8AsgTpgAmY7PhCfg==", "", false},
		{"", "DjYXTwzh8g==", "", false},
	} {
		d := decoderWith(t, membersSchema, "--flatten after --absent seen "+c.args)
		_, err := d.Decode(fmt.Sprintf(`{"op":%q,"after":{"id":1,"time":1799100000000,"card":%q,"amount":1}}`, c.op, c.card), nil)
		if lacks := d.Lacks(); err != nil || (len(lacks) > 0) != c.isAmbiguous {
			t.Errorf("%+v: got %+v and %v", c, lacks, err)
		}
	}
}

func TestAnUpdatesNullGeometryIsUnknownWithoutTheRowBefore(t *testing.T) {
	insert := connectRecord("place", `"type":"struct","name":"io.debezium.data.geometry.Geography"`, "null", "null")
	for op, isUnknown := range map[string]bool{`"op":"c"`: false, `"op":"u","before":null`: true, `"op":"u","before":{"place":null}`: false} {
		d := decoderWith(t, membersSchema, "--flatten payload.after --rename payload.after.place.wkb=seen --absent amount,__before --nullable seen --changes insert,update")
		_, err := d.Decode(strings.Replace(insert, `"op":"c"`, op, 1), nil)
		if lacks := d.Lacks(); err != nil || (len(lacks) > 0) != isUnknown || isUnknown && lacks[0].Name != ambiguousPrefix+"placeholder in seen" {
			t.Errorf("%s: got %+v and %v", op, lacks, err)
		}
	}
}

func TestADeleteOfAPaddedKeyIsAmbiguousUntilASpellingIsChosen(t *testing.T) {
	const deletion = `{"op":"d","before":{"id":1,"card":"c1  ","list":"fraud"},"after":null,"source":{"ts_ms":1799100000000,"lsn":5}}`
	for args, want := range map[string]string{"": "c1  ?", "--verbatim card": "c1  ", "--as-exported": "c1"} {
		d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time "+args)
		_, _ = d.Decode(deletion, nil) // it is no event
		if got := d.Removals()[0].Row[d.json.schema.Field("card").ID].Text() + strings.Repeat("?", min(1, len(d.Lacks()))); got != want {
			t.Errorf("%q removes %q, want %q", args, got, want)
		}
	}
}
