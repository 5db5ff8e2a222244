package eventloop

import (
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// collector exports the node's state as it is at each scrape.
type collector struct{ node *Node }

// Describe sends nothing, which tells the registry that the metrics vary.
func (collector) Describe(chan<- *prometheus.Desc) {}

type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.emit(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value uint64) {
	s.emit(prometheus.CounterValue, name, help, float64(value), nil)
}

// emit takes labels as names and values in turn.
func (s scrape) emit(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, fixed), kind, value)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	n, s := c.node, scrape(out)
	status := n.hostStatus()
	s.counter("lately_elections_total", "Epochs won by this node's copies after a primary was lost.", status.Elections)
	s.counter("lately_handovers_total", "Epochs that a live primary passed to this node's copies.", status.Handovers)
	s.counter("lately_checkpoints_total", "Checkpoints taken, of one copy each.", status.Checkpoints)
	s.counter("lately_checkpoints_fetched_total", "Checkpoints loaded from peers.", status.Fetches)
	s.counter("lately_superseded_total", "Times that peers knew of a later start of this node, as after a clone ran.", status.Superseded)
	s.gauge("lately_log_tail_bytes", "Bytes of log that a restart would read.", float64(status.LogTail))
	s.gauge("lately_clock_agrees", "Whether the clock is within a second of most peers'.", oneIf(status.ClockAgrees))
	s.gauge("lately_disk_stalled", "Whether an fsync is overdue.", oneIf(status.DiskStalled))
	s.gauge("lately_slow", "Whether the node leaves its primaries to faster peers.", oneIf(status.Slow))
	s.gauge("lately_disk_free_bytes", "Free bytes on the data directory's disk.", float64(n.store.Space().Free))
	s.gauge("lately_memory_used_bytes", "Bytes that the copies hold, remembered IDs included.", float64(n.pool.Used()))
	s.gauge("lately_memory_budget_bytes", "Bytes at which all events are refused.", float64(n.config.MemoryBudget))
	s.gauge("lately_memory_refuses_from_bytes", "Bytes from which imports and some events are refused.", float64(status.Room.Memory.RefusesFrom(n.config.MemoryBudget)))
	s.gauge("lately_writes_in_flight_bytes", "Bytes admitted and not yet answered.", float64(n.server.InFlight()))
	s.gauge("lately_shards_changed_since_backup", "Shards led here whose last import, repair, erasure or schema change the newest backup lacks.", float64(n.revisedSinceBackup()))
	c.collectCopies(s, status)
	c.collectShards(s)
	c.collectDataFiles(s, status)
	c.collectStreams(s)
	c.collectGaps(s)
	c.collectThrottling(s)
}

func (c collector) collectDataFiles(s scrape, status replicaset.Status) {
	var damaged float64
	for _, held := range status.Copies {
		damaged += oneIf(held.Damaged)
	}
	s.gauge("lately_damaged_copies", "Copies that can't read a data file or their log, and wait for a peer's state.", damaged)
	s.gauge("lately_purge_overdue", "Whether data files may still hold what was erased over --erase-within ago.",
		oneIf(oldestPurge(c.node.machines()) > c.node.config.EraseWithin))
	s.gauge("lately_data_file_bytes", "Bytes of the files that hold objects with store: disk.", float64(c.node.dataBytes()))
}

func (c collector) collectStreams(s scrape) {
	for _, stream := range c.node.streams() {
		s.gauge("lately_stream_lag_seconds", "How far behind a stream is, on the shards that this node leads.", float64(stream.LagMs)/1000, "stream", stream.Name)
	}
	for lacked, since := range c.node.lackStarts() {
		s.gauge("lately_stream_lack_timestamp_seconds", "The time from which answers are incomplete because a stream's records lacked a needed value.",
			float64(since)/1000, "stream", lacked[0], "field", lacked[1])
	}
	for name, offset := range c.node.streamOffsets() {
		s.gauge("lately_stream_offset", "The sum of a stream's offsets over its partitions, which rises by one for each record read.", float64(offset), "stream", name)
	}
}

// ownCPUStatFiles is found once, since reading the mount table took a tenth of a scrape.
var ownCPUStatFiles = sync.OnceValues(func() ([]string, error) { return cgroupFiles(os.DirFS("/"), cpuStatFiles) })

func (collector) collectThrottling(s scrape) {
	files, findErr := ownCPUStatFiles()
	periods, err := throttledPeriods(os.DirFS("/"), files)
	if findErr == nil && err == nil { // an absent series is better than a zero that isn't known
		s.counter("lately_cpu_throttled_periods_total", "Scheduling periods, usually of 100 ms, in which a CPU quota stopped this process.", periods)
	}
}

func (collector) collectCopies(s scrape, status replicaset.Status) {
	var primaries, suspects, waiting, silent, lag float64
	for _, c := range status.Copies {
		primaries += oneIf(c.Leads)
		suspects += oneIf(!c.Trusted)
		waiting += oneIf(c.Wait != replica.NotWaiting || c.StampAhead)
		lag += float64(c.Commit - c.Applied)
	}
	for _, p := range status.Peers {
		silent += oneIf(p.Silent > replica.LeaseTime)
	}
	s.gauge("lately_copies", "Copies on this node.", float64(len(status.Copies)))
	s.gauge("lately_primaries", "Copies that are primaries.", primaries)
	s.gauge("lately_suspect_copies", "Copies that have yet to prove their disk.", suspects)
	s.gauge("lately_waiting_copies", "Copies that lack a primary or a majority, or are catching up.", waiting)
	s.gauge("lately_replay_lag_entries", "Committed entries that are not applied yet.", lag)
	s.gauge("lately_peers", "Nodes that this one shares a group with.", float64(len(status.Peers)))
	s.gauge("lately_silent_peers", "Peers that have been silent for longer than a lease.", silent)
}

func (c collector) collectShards(s scrape) {
	var reads, updates uint64
	for i := range c.node.metrics.byShard {
		counts := &c.node.metrics.byShard[i]
		reads, updates = reads+counts.reads.Load(), updates+counts.updates.Load()
	}
	s.counter("lately_reads_total", "Reads answered, of one entity each.", reads)
	s.counter("lately_updates_total", "Updates acknowledged, of one entity each.", updates)

	var ids, idBytes, entities, newest, unmerged int64
	byObject, lastSaved, loaded := map[[2]string]int64{}, map[[2]string]int64{}, map[[2]string]int64{}
	var backedUp int64
	c.node.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if v.Machine.Shard != nil {
			stats := v.Machine.Shard.Stats()
			ids, idBytes, entities = ids+stats.IDs, idBytes+stats.IDBytes, entities+stats.Entities
			newest, backedUp = max(newest, stats.Newest), max(backedUp, v.Machine.Shard.BackedUpAt())
			unmerged += stats.UnmergedBytes
			for _, o := range stats.Objects {
				name := [2]string{o.Entity, o.Object}
				byObject[name] += o.Bytes
				lastSaved[name] = max(lastSaved[name], o.LastSaved)
				if oldest, found := loaded[name]; !found || o.LoadedAsOf < oldest {
					loaded[name] = o.LoadedAsOf
				}
			}
		}
	})
	for name, bytes := range byObject {
		s.gauge("lately_object_memory_bytes", "Bytes that an object holds, over all entities.", float64(bytes), "entity", name[0], "object", name[1])
		if at := loaded[name]; at > 0 {
			s.gauge("lately_table_snapshot_timestamp_seconds", "Time of the newest snapshot that a table has all of.", float64(at)/1000, "entity", name[0], "object", name[1])
		}
		if at := lastSaved[name]; at > 0 {
			s.gauge("lately_object_saved_timestamp_seconds", "When a live event last counted in an object.", float64(at)/1000, "entity", name[0], "object", name[1])
		}
	}
	s.gauge("lately_backup_timestamp_seconds", "When a backup last finished. A restart may set it back to 0.", float64(backedUp)/1000)
	s.gauge("lately_remembered_ids", "Event IDs remembered, once for each entity.", float64(ids))
	s.gauge("lately_id_memory_bytes", "Bytes that remembered IDs take.", float64(idBytes))
	s.gauge("lately_unmerged_bytes", "Bytes of memory that merges into data files would free.", float64(unmerged))
	s.gauge("lately_entities", "Entities in this node's copies.", float64(entities))
	s.gauge("lately_newest_event_timestamp_seconds", "Time of the newest saved event.", float64(newest)/1000)
}
