package engine

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var benchSpeedup = flag.Uint64("speedup", 1, "how many times faster BenchmarkYear's live days pass")

// BenchmarkYear imports a year of a card issuer's events, and then lives through four more days. Its files are in memory, so its
// times leave out all I/O. Run it with -accounts 20000 -shards 1.
func BenchmarkYear(b *testing.B) {
	for _, store := range []string{"memory", "disk"} {
		b.Run(store, func(b *testing.B) {
			w := workload.Year(*benchAccounts, 1)
			n := &yearNode{benchNode: newBenchNode(b, w)}
			if store == "disk" {
				n.moveToDisk()
			}
			n.loadHistory(workload.YearEvents)
			b.ReportMetric(float64(n.applying)/float64(n.updates), "import-ns/update")
			n.now += minute
			n.maintain()
			n.perAccount(n.written, "files-B/account")
			n.cost, n.written, n.merging, n.peak = cost{}, 0, nil, 0
			n.live(4 * int64(min(*benchSpeedup, 10)))
		})
	}
}

type yearNode struct {
	*benchNode
	disk          disktest.Disk
	files         uint64
	written, peak int64
	merging       timings
	checkReads    int
}

func (n *yearNode) perAccount(bytes int64, unit string) {
	n.b.ReportMetric(float64(bytes)/float64(n.w.Accounts), unit)
}

func (n *yearNode) moveToDisk() {
	next := mustParse(n.b, string(workload.OnDisk(n.w.Schema, 25*time.Hour)))
	next.Version++
	n.codec = codec.New(next, testSecret, len(n.shards))
	for _, s := range n.shards {
		s.UseDisk(&n.disk)
		n.apply([]Job{{Shard: s, Stamp: n.now, Data: codec.AppendCommand(nil, codec.SetSchema(next))}})
	}
}

func (n *yearNode) must(err error) {
	if err != nil {
		n.b.Fatal(err)
	}
}

func (n *yearNode) maintain() {
	var held int64
	n.sweep()
	for _, s := range n.shards {
		stats := s.Stats()
		held += stats.Bytes - stats.IDBytes
		for file := make([]byte, 0, 2*maxFileBytes); s.MergeDue(n.now, false); file = file[:0] {
			var err error
			n.files++
			merge := s.Merge(n.files, n.now, false)
			for done := false; !done; n.must(err) {
				n.merging.time(func() { file, done, err = merge.Next(file, nil) })
			}
			n.written += int64(len(file))
			n.must(n.disk.Put(n.files, file))
			n.must(merge.Commit())
			for more := true; more; {
				n.merging.time(func() { more = merge.Evict() })
			}
			merge.Close()
		}
	}
	n.peak = max(n.peak, held)
}

func (n *yearNode) live(days int64) {
	span, pause := days*day/int64(*benchSpeedup), hour/int64(*benchSpeedup)
	traffic := workload.History{Seed: 2, Events: n.w.Accounts * workload.YearEvents * uint64(days) / 365, End: time.UnixMilli(n.now + span), Span: duration(span)}
	for chunk := range traffic.Chunks() {
		for _, e := range n.w.AppendChunk(nil, traffic, chunk) {
			if e.Time/pause > n.now/pause {
				n.maintain()
			}
			if n.now = e.Time; e.Checked {
				n.check(&e)
			}
			n.save(n.codec.NewEncoder(), []api.Event{n.render(&e)})
			for _, s := range n.shards {
				n.must(s.Adopt(nil, nil))
			}
		}
	}
	n.b.ReportMetric(float64(n.applying)/float64(n.updates), "ns/update")
	n.b.ReportMetric(float64(n.reading)/float64(n.checked), "ns/check")
	n.b.ReportMetric(float64(n.checkReads)/float64(n.checked), "reads/check")
	n.perAccount(n.peak, "peak-B/account")
	n.perAccount(n.written/days, "merged-B/account/day")
	if len(n.merging) > 0 {
		n.b.ReportMetric(float64(n.written)/1e6/n.merging.total().Seconds(), "merge-MB/s")
		n.merging.report(n.b, "merge")
	}
	n.reload()
	n.search("card_id")
	n.search("merchant_id")
}

// search times an erasure's search for a value that nothing holds.
func (n *yearNode) search(field string) {
	mentions, started := codec.NewMentions(n.codec.Schema().Field(field).ID, []uint64{1}), time.Now()
	for _, s := range n.shards {
		n.must(codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}.EachPart(func(q codec.Inspection) ([]byte, error) {
			answer, _, err := s.Read(nil, q.Query(), n.now)
			return answer, err
		}, func(codec.Part) error { return nil }))
	}
	n.perAccount(int64(time.Since(started)), field+"-search-ns/account")
}

func (n *yearNode) check(e *workload.Event) {
	var plan codec.Plan
	n.codec.Plan(&plan, n.questions(e))
	n.checked++
	answer, reads := make([]byte, 0, 4096), n.disk.Reads
	for _, query := range plan.Queries {
		s, parsed := n.shards[query.Shard], codec.ParseQuery(query.Data)
		n.must(s.device.supply(nil, func(pages *Pages) error {
			started := time.Now()
			_, _, err := s.ReadWithin(answer, parsed, nil, pages, n.now, smallAnswerBytes)
			n.reading += time.Since(started)
			return err
		}))
	}
	n.checkReads += n.disk.Reads - reads
}

func (n *yearNode) reload() {
	var (
		loading timings
		bytes   int
	)
	for i, s := range n.shards {
		saved, loaded := slices.Concat(drain(s.Snapshot())...), NewShard(n.pool, testSecret, i, len(n.shards))
		loaded.UseDisk(&n.disk)
		loading.time(func() {
			n.must(loaded.Load(saved))
			n.must(loaded.FinishLoad())
		})
		bytes += len(saved)
		loaded.Close()
	}
	n.perAccount(int64(bytes), "checkpoint-B/account")
	n.perAccount(int64(loading.total()), "load-ns/account")
}
