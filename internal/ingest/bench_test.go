package ingest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/wire/api"
)

// BenchmarkRead times a file of events, from its bytes to valid rows.
func BenchmarkRead(b *testing.B) {
	const rows = 200_000
	s := parseSchema(b, examples.Tallowmere)
	for _, format := range []struct{ name, header, row, flags string }{
		{"CSV", "id,time,type,outcome,amount,card_id,device_id,account_id,merchant_id\n",
			"%032x,2027-01-05T10:00:00.%03dZ,view,ok,,,%016x,%016x,\n", ""},
		{"JSONLines", "",
			`{"id":"%032x","time":"2027-01-05T10:00:00.%03dZ","type":"view","outcome":"ok","device_id":"%016x","account_id":"%016x"}` + "\n", ""},
		{"NestedJSON", "",
			`{"uuid":"%032x","time":"2027-01-05 10:00:00.%03d UTC","data":{"type":"view","outcome":"ok"},"device":{"id":"%016x","os":"ios"},"account":{"id":"%016x"}}` + "\n",
			"--rename uuid=id --flatten data"},
		{"CSVWithMadeIDs", "ref,time,type,outcome,device_id,account_id\n", "%032x,2027-01-05 10:00:00.%03d,view,ok,%016x,%016x\n", "--make-ids --time-zone Europe/Paris"},
	} {
		b.Run(format.name, func(b *testing.B) {
			var text strings.Builder
			text.WriteString(format.header)
			for i := range rows {
				fmt.Fprintf(&text, format.row, i, i%1000, rand.Uint64(), rand.Uint64())
			}
			m := flags(b, strings.Fields(format.flags)...)
			b.ResetTimer()
			for range b.N { // not b.Loop, whose first run ignores -cpu
				r, err := NewFiles(s, &m).Open(Source{"file", strings.NewReader(text.String()), int64(text.Len())})
				if err == nil {
					err = Read(b.Context(), r, func(rows []Row) error { return rows[0].Err }, func(err error) error { return err })
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

// BenchmarkDecode times a stream's record, from its JSON to its event and its lacks.
func BenchmarkDecode(b *testing.B) {
	const (
		row    = `{"id":7,"time":1799100000000,"type":"payment","card":"c1","amount":5,"list":"fraud","reason":"lost"}`
		source = `"source":{"version":"3.7.1","connector":"postgresql","name":"db","ts_ms":1799100000000,"snapshot":null,"db":"shop","schema":"public","table":"t","txId":735,"lsn":22344600}`
		insert = `{"before":null,"after":` + row + `,` + source + `,"op":"c","ts_ms":1799100000001}`
		follow = "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.card,source.lsn"
	)
	fields := strings.Repeat(`{"type":"string","optional":true,"field":"other"},`, 40) + `{"type":"string","optional":false,"field":"op"}`
	for _, c := range []struct{ name, record, flags string }{
		{"Event", row, ""},
		{"Insert", insert, "--changes insert --flatten after"},
		{"InsertWithSchema", `{"schema":{"type":"struct","optional":false,"fields":[` + fields + `]},"payload":` + insert + `}`, "--changes insert --flatten payload.after"},
		{"UpdateOfATable", `{"before":` + row + `,"after":` + row + `,` + source + `,"op":"u"}`, follow},
	} {
		b.Run(c.name, func(b *testing.B) {
			d, err := NewDecoder(parseSchema(b, []byte(listsSchema)), new(flags(b, strings.Fields(c.flags)...)))
			if err != nil {
				b.Fatal(err)
			}
			record := Record{JSON: []byte(c.record)}
			var event api.Event
			for b.Loop() {
				if event, err = d.DecodeRecord(record, event.Fields[:0]); err != nil || len(d.Lacks()) > 0 {
					b.Fatal(err, d.Lacks())
				}
			}
		})
	}
}
