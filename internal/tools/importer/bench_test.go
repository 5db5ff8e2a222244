package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

// discard takes chunks without looking at them.
type discard struct{ *fakeCluster }

func (discard) Import(_ context.Context, chunk api.Import) ([]api.Result, error) {
	return []api.Result{}, nil
}

// BenchmarkBothPasses times the importer alone, without the client's encoding or a cluster.
func BenchmarkBothPasses(b *testing.B) {
	const rows = 1_000_000
	for _, format := range []struct{ name, header, row string }{
		{"CSV", "id,time,type,outcome,amount,card_id,device_id,account_id,merchant_id\n",
			"%032x,2027-01-05T10:00:00.%03dZ,view,ok,,,%016x,%016x,\n"},
		{"JSONLines", "",
			`{"id":"%032x","time":"2027-01-05T10:00:00.%03dZ","type":"view","outcome":"ok","device_id":"%016x","account_id":"%016x"}` + "\n"},
	} {
		var text strings.Builder
		text.WriteString(format.header)
		for i := range rows {
			fmt.Fprintf(&text, format.row, i, i%1000, rand.Uint64(), rand.Uint64())
		}
		b.Run(format.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c := discard{newFakeCluster(b)}
				summary, err := New(c, c, Source{"file", strings.NewReader(text.String()), int64(text.Len())}, Options{Before: c.clock}).Run(b.Context())
				if err != nil || summary.Bad > 0 {
					b.Fatal(summary, err)
				}
			}
			b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
