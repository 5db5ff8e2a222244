package eventloop

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// WorkMeter measures a node's work over shorter times than Status does, and without a step of its host. The zero value is ready for use.
type WorkMeter struct {
	at     time.Time
	worked time.Duration
	counts [][2]uint64
	copies []admin.CopyReport
}

// read returns the share of their time in which the loops have worked since the last call, and visits each shard with its rates.
func (w *WorkMeter) read(m *metrics, loops *loopGroup, visit func(shardmap.ShardID, shardRates)) (busy float64) {
	now, worked := time.Now(), time.Duration(loops.busy.Load())
	seconds := now.Sub(w.at).Seconds()
	if w.counts == nil {
		w.counts = make([][2]uint64, len(m.byShard))
	}
	for i, last := range w.counts {
		w.counts[i] = [2]uint64{m.byShard[i].reads.Load(), m.byShard[i].updates.Load()}
		visit(shardmap.ShardID(i), shardRates{float64(w.counts[i][0]-last[0]) / seconds, float64(w.counts[i][1]-last[1]) / seconds})
	}
	busy = (worked - w.worked).Seconds() / seconds / float64(max(loops.limit.Load(), 1))
	w.at, w.worked = now, worked
	return busy
}

// HasBot is as in requests.Server.
func (n *Node) HasBot() bool { return n.server.HasBot(now().Mono) }

// AwaitRelief is as in requests.Server.
func (n *Node) AwaitRelief() { n.server.AwaitRelief(now().Mono) }

// MeasureWork returns a report that has only how busy the node has been since the meter's last use, and the reads of the shards that it leads.
// It leaves their updates out, of which an import can give one shard many for a moment. The meter's next use overwrites the report.
func (n *Node) MeasureWork(meter *WorkMeter) (r admin.Report) {
	r.Copies = meter.copies[:0]
	r.Busy = meter.read(n.metrics, &n.loops, func(id shardmap.ShardID, rates shardRates) {
		if n.Leads(id) {
			r.Copies = append(r.Copies, admin.CopyReport{Shard: id, Serving: true, ReadsPerSecond: rates.reads})
		}
	})
	meter.copies = r.Copies
	return r
}
