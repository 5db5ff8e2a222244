package engine

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func BenchmarkWorkload(b *testing.B) {
	for _, w := range []*workload.Workload{
		workload.Tallowmere(*benchAccounts, 1), workload.APIGateway(*benchAccounts, 1), workload.Game(*benchAccounts, 1),
	} {
		b.Run(w.Name, func(b *testing.B) {
			n := newBenchNode(b, w)
			n.loadHistory(*benchHistory)
			b.ReportMetric(per(n.applying, n.updates), "import-ns/update")
			b.ReportMetric(per(n.pool.Resident(), w.Accounts), "unswept-B/account")
			n.sweep().report(b, "sweep")
			n.sweep()
			n.sweep()
			b.ReportMetric(per(n.pool.Resident(), w.Accounts), "B/account")
			b.ReportMetric(per(n.stats().Bytes, w.Accounts), "block-B/account")

			n.cost = cost{}
			n.run(*benchRate, *benchSeconds)
			b.ReportMetric(per(n.applying, n.updates), "ns/update")
			b.ReportMetric(per(n.reading, n.checked), "ns/check")
			b.ReportMetric(per(n.encoding, n.events), "encode-ns/event")
			b.ReportMetric(per(n.bytes, n.events), "command-B/event")
			stats := n.stats()
			b.ReportMetric(per(stats.IDBytes, stats.IDs)*per(n.updates, n.events), "ID-B/event")
			n.saveAndLoad()
		})
	}
}

// BenchmarkHotCard grows one card's set at 20,000 events a second, saves it under that load, and lets it expire.
func BenchmarkHotCard(b *testing.B) {
	for _, members := range []int{16_000, 16_000_000} {
		b.Run(strconv.Itoa(members), func(b *testing.B) {
			n := newBenchNode(b, workload.Tallowmere(1, 1))
			encoder, sent := n.codec.NewEncoder(), 0
			events := make([]api.Event, 200)
			send := func() {
				n.now += 10
				for i := range events {
					events[i] = event(strconv.Itoa(sent), n.now, api.String("type", "payment"), api.String("outcome", "ok"),
						api.Int("amount", 100), api.String("card_id", "c1"), api.String("merchant_id", strconv.Itoa(sent)))
					sent++
				}
				n.save(encoder, events)
			}
			var applying timings
			for sent < members*9/10 {
				send()
			}
			n.cost = (cost{})
			for sent < members {
				before := n.applying
				send()
				applying = append(applying, n.applying-before)
			}
			b.ReportMetric(per(n.applying, n.events), "ns/event")
			applying.report(b, "200-events")

			shard, _ := n.codec.ShardOf("card", "c1")
			hot := n.shards[shard]
			b.ReportMetric(per(hot.Stats().Objects[3].Bytes, members), "B/member")
			var plan codec.Plan
			n.codec.Plan(&plan, []api.Question{card("attempts", minute), card("attempts", hour), card("spend", day), card("merchants", day)})
			started, answer := time.Now(), []byte(nil)
			for range 10_000 {
				answer, _, _ = hot.Read(answer[:0], plan.Queries[0].Data, n.now)
			}
			b.ReportMetric(per(time.Since(started), 10_000), "ns/read")

			var saving timings
			sn, backlog := hot.Snapshot(), 0
			for page, done := []byte(nil), false; !done; {
				send()
				backlog = max(backlog, sn.queued.Size())
				saving.time(func() { page, done = sn.Next(page[:0]) })
			}
			sn.Close()
			saving.report(b, "snapshot")
			b.ReportMetric(float64(backlog>>10), "backlog-KiB")
			n.expire(25 * hour)
		})
	}
}

// BenchmarkSetSize sees the members of one set again, in random order, with no IDs to remember.
func BenchmarkSetSize(b *testing.B) {
	for _, members := range []int{16_000, 16_000_000} {
		b.Run(strconv.Itoa(members), func(b *testing.B) {
			n, events := newBenchNode(b, &workload.Workload{Schema: []byte(botSchema(members))}), make([]api.Event, 2000)
			for sent := 0; sent < members+2_000_000; {
				if sent == members {
					n.cost = cost{}
				}
				for i := range events {
					member := sent + i
					if member >= members {
						member = n.random.IntN(members)
					}
					events[i] = event("e", n.now, api.String("k", "key"), api.String("x", strconv.Itoa(member)))
				}
				n.now, sent = n.now+100, sent+len(events)
				chunk, _ := n.codec.NewChunk(&api.Import{Chunk: uint64(sent), UniqueIDs: true, Disjoint: true})
				n.save(chunk.NewEncoder(), events)
			}
			b.ReportMetric(per(n.applying, n.updates), "ns/update")
		})
	}
}

// expire lets time pass, and reports what the sweep then does.
func (n *benchNode) expire(after int64) {
	n.now += after
	for i, s := range n.shards {
		n.jobs[i] = Job{Shard: s, Stamp: n.now}
	}
	var tick timings
	tick.time(func() { n.applier.Apply(n.jobs) })
	n.b.ReportMetric(float64(tick[0].Microseconds()), "tick-µs")
	n.b.ReportMetric(float64(n.pool.Resident()>>20), "before-MiB")
	append(n.sweep(), n.sweep()...).report(n.b, "expiry")
	n.b.ReportMetric(float64(n.pool.Resident()>>20), "after-MiB")
}

// BenchmarkWindowEdge expires 20 million buckets, members and IDs at once.
func BenchmarkWindowEdge(b *testing.B) {
	n := newBenchNode(b, workload.Tallowmere(1, 1))
	encoder, events := n.codec.NewEncoder(), make([]api.Event, 2000)
	const itemsPerEvent = 6 // two buckets and a member on the card, a member on the merchant, and an ID on each
	for sent := 0; sent < 20_000_000/itemsPerEvent; n.save(encoder, events) {
		for i := range events {
			events[i] = payment(strconv.Itoa(sent), noon, fmt.Sprint("c", sent), fmt.Sprint("m", sent%50_000), 100)
			sent++
		}
	}
	n.expire(25 * hour)
}
