package eventloop

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// metrics counts what the node does, for Prometheus and for Status.
type metrics struct {
	readSeconds, writeSeconds, syncSeconds prometheus.Histogram
	logBytes, checkpointBytes, quorumReads prometheus.Counter
	mergeBytes, pageReads                  prometheus.Counter
	refusals, unsaved                      *prometheus.CounterVec

	byShard []shardCounts
	rates   atomic.Pointer[rates]

	// The rest belongs to sample.
	meter                     WorkMeter
	readBuckets, writeBuckets []uint64
	flagged                   flaggedSampler
}

type shardCounts struct{ reads, updates atomic.Uint64 }

type rates struct {
	byShard           map[shardmap.ShardID]shardRates
	readP99, writeP99 time.Duration
	// busy is the share of their time in which the event loops worked.
	busy    float64
	flagged []admin.FlaggedReads
}

type shardRates struct{ reads, updates float64 }

func newMetrics(n *Node) *metrics {
	factory := promauto.With(n.config.Metrics)
	histogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(15.625e-6, 2, 19)})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	shards := len(n.config.Map.Shards)
	m := &metrics{
		readSeconds:     histogram("lately_read_seconds", "Time to answer the reads that arrived for one turn of an event loop."),
		writeSeconds:    histogram("lately_write_seconds", "Time from proposing an entry to acknowledging it."),
		syncSeconds:     histogram("lately_log_sync_seconds", "Time to write and fsync a batch of the log."),
		logBytes:        counter("lately_log_written_bytes_total", "Bytes written to the log."),
		checkpointBytes: counter("lately_checkpoint_written_bytes_total", "Bytes written to checkpoints."),
		mergeBytes:      counter("lately_merge_written_bytes_total", "Bytes that merges wrote to data files."),
		pageReads:       counter("lately_data_reads_total", "Reads of data files for checks and inspections."),
		quorumReads:     counter("lately_quorum_reads_total", "Reads that this node answered in their primary's place."),
		refusals:        counters("lately_refusals_total", "Requests, or updates of a hot entity, that were turned away.", "cause"),
		unsaved:         counters("lately_unsaved_updates_total", "Logged updates that added nothing.", "outcome"),
		byShard:         make([]shardCounts, shards), meter: WorkMeter{at: time.Now()},
		flagged: flaggedSampler{node: n},
	}
	m.Refused(wire.Overloaded.String(), 0)
	m.rates.Store(&rates{})
	return m
}

func label(words string) string { return strings.ReplaceAll(words, " ", "_") }

// Refused implements requests.Metrics, as do the next three methods.
func (m *metrics) Refused(cause string, count int) {
	m.refusals.WithLabelValues(label(cause)).Add(float64(count))
}

func (m *metrics) Answered(shard shardmap.ShardID) { m.byShard[shard].reads.Add(1) }
func (m *metrics) StoodIn()                        { m.quorumReads.Inc() }

func (m *metrics) Acknowledged(shard shardmap.ShardID, outcomes []byte, took time.Duration) {
	m.byShard[shard].updates.Add(uint64(len(outcomes)))
	m.writeSeconds.Observe(took.Seconds())
	for _, outcome := range outcomes {
		if outcome := codec.Outcome(outcome); outcome != codec.Saved {
			m.unsaved.WithLabelValues(label(outcome.String())).Inc()
		}
	}
}

// sample works out the rates since its last call.
func (m *metrics) sample(loops *loopGroup) {
	seconds := time.Since(m.meter.at).Seconds()
	r := &rates{
		byShard: map[shardmap.ShardID]shardRates{},
		readP99: recentP99(m.readSeconds, &m.readBuckets), writeP99: recentP99(m.writeSeconds, &m.writeBuckets),
		flagged: m.flagged.sample(seconds),
	}
	r.busy = m.meter.read(m, loops, func(id shardmap.ShardID, rates shardRates) {
		if rates != (shardRates{}) {
			r.byShard[id] = rates
		}
	})
	m.rates.Store(r)
}

// recentP99 returns the upper edge of the bucket that holds the 99th percentile
// of what was observed since the counts in last, which it updates.
func recentP99(h prometheus.Histogram, last *[]uint64) (p99 time.Duration) {
	var metric dto.Metric
	if h.Write(&metric) != nil {
		return 0
	}
	buckets := metric.GetHistogram().GetBucket()
	if *last == nil {
		*last = make([]uint64, len(buckets))
	}
	total := buckets[len(buckets)-1].GetCumulativeCount() - (*last)[len(buckets)-1]
	for i, b := range buckets {
		if p99 == 0 && total > 0 && 100*(b.GetCumulativeCount()-(*last)[i]) >= 99*total {
			p99 = time.Duration(b.GetUpperBound() * float64(time.Second))
		}
		(*last)[i] = b.GetCumulativeCount()
	}
	return p99
}
