package consume

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/latelydb/lately/internal/buildinfo"
)

// Counts are a consumer's totals. Lag is not among them: the nodes report it, and so it shows when no consumer runs.
type Counts struct {
	Records, Updates, Duplicates, Erased, Skipped, Rejected, Late, Met, Undecided atomic.Int64
}

// Handler serves the counts to Prometheus, at /metrics.
func (c *Counts) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.Collector("consumer"), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := func(name, help string, count *atomic.Int64) {
		options := prometheus.CounterOpts{Name: "lately_consumer_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(count.Load()) }))
	}
	add("records", "Records read from the topic.", &c.Records)
	add("updates", "Updates of entities that a shard has decided on.", &c.Updates)
	add("duplicate_updates", "Updates that their shard had already.", &c.Duplicates)
	add("erased_updates", "Updates from before an erasure of their entity.", &c.Erased)
	add("skipped_records", "Tombstones, and change records that are no events.", &c.Skipped)
	add("late_records", "Records that went to the dead-letter topic as too late.", &c.Late)
	add("dead_letters", "Records written to the dead-letter topic.", &c.Rejected)
	add("alerts", "Alerts written for records that meet the condition.", &c.Met)
	add("undecided", "Alerts written for records that may meet it.", &c.Undecided)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}
