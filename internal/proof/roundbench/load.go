package main

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loadStarts leaves the nodes time to elect their primaries.
const loadStarts = 8 * time.Second

// load is the traffic of the service shape: checks that save after, and each consumer's batches every flow.Gather.
type load struct {
	shards       int
	accounts     uint64
	checksPerS   float64
	sale         float64
	warmUp, time time.Duration
}

// start returns a cluster that has all its requests waiting, and has served those of the warm-up. Its files are in dir.
func (l *load) start(dir string) *cluster {
	w := workload.Tallowmere(l.accounts, 1)
	m := newMap(must(schema.Parse(w.Schema)), l.shards)
	c := newCluster(m, dir)
	d := &drawing{load: l, cluster: c, workload: w, codec: codec.New(m.Schema, m.Secret, l.shards), random: rand.New(rand.NewPCG(1, 2))}
	d.drawAll()
	c.runUntil(loadStarts + l.warmUp)
	c.counts, c.spent = counts{}, [phases]time.Duration{}
	return c
}

// drawing encodes a load's requests before any is timed.
type drawing struct {
	*load
	cluster  *cluster
	workload *workload.Workload
	codec    *codec.Codec
	random   *rand.Rand
	encoder  *codec.Encoder
	// batches, by shard, have the events that no check brings.
	batches []codec.Builder
}

func (d *drawing) drawAll() {
	const checksPerEvent = 0.15
	d.encoder, d.batches = d.codec.NewEncoder(), make([]codec.Builder, d.shards)
	for i := range d.batches {
		d.batches[i].Reset(d.encoder)
	}
	flushAt, consumer, meanGap := loadStarts, 0, float64(time.Second)*checksPerEvent/d.checksPerS
	for at := loadStarts; at < loadStarts+d.warmUp+d.time; at += time.Duration(d.random.ExpFloat64() * meanGap) {
		if at >= flushAt {
			d.sendBatches(at, clients+consumer%consumers)
			flushAt, consumer = flushAt+flow.Gather/consumers, consumer+1
		}
		d.drawEvent(at)
	}
}

func (d *drawing) drawEvent(at time.Duration) {
	w, e := d.workload, workload.Event{ID: [2]uint64{d.random.Uint64(), d.random.Uint64()}, Time: firstMs + at.Milliseconds()}
	if w.Draw(d.random, &e); e.Checked && d.random.Float64() < d.sale {
		e.Values[slices.IndexFunc(w.Fields, func(f workload.Field) bool { return f.Name == "merchant_id" })] = 0
	}
	event := api.Event{ID: string(e.AppendID(nil)), Time: time.UnixMilli(e.Time)}
	for i, field := range w.Fields {
		if e.Carries.Has(i) && field.Type == workload.Int {
			event.Fields = append(event.Fields, api.Int(field.Name, int64(e.Values[i])))
		} else if e.Carries.Has(i) {
			event.Fields = append(event.Fields, api.String(field.Name, d.text(&e, i)))
		}
	}
	updates, _, _, _ := d.encoder.Append(nil, nil, &event)
	if e.Checked {
		d.sendCheck(at, &e, updates)
		return
	}
	for _, u := range updates {
		d.batches[u.Shard].Add(u.Data)
	}
}

func (d *drawing) text(e *workload.Event, field int) string {
	return string(d.workload.Fields[field].AppendText(nil, e.Values[field]))
}

func (d *drawing) salt() uint64 { return codec.SaltNumber(d.random.Uint64(), codec.NewestRules) }

func (d *drawing) sendCheck(at time.Duration, e *workload.Event, updates []codec.Update) {
	questions := make([]api.Question, len(d.workload.Questions))
	for i, q := range d.workload.Questions {
		o := &d.workload.Objects[q.Object]
		if questions[i] = (api.Question{Entity: o.Entity, Key: d.text(e, o.Key), Object: o.Name, Window: q.Window}); q.Member {
			questions[i].Member = api.StringValue(d.text(e, o.Input))
		}
	}
	var plan codec.Plan
	d.codec.Plan(&plan, questions)
	d.codec.SaveAfter(&plan, updates)
	session := d.random.IntN(clients)
	for _, q := range plan.Queries {
		d.send(q.Shard%nodes, session, at, wire.Op{
			Shard: shardmap.ShardID(q.Shard), Asks: true, Mode: wire.PrimaryOnly, TimeLeft: time.Second, Query: q.Data, SavesEvent: true, FromCheck: true,
			Salt: d.salt(), AckWithin: flow.NodeDeadline,
		})
	}
}

func (d *drawing) sendBatches(at time.Duration, session int) {
	var ops [nodes][]wire.Op
	for i := range d.batches {
		if b := &d.batches[i]; b.Len() > 0 {
			b.SetSalt(d.salt())
			ops[i%nodes] = append(ops[i%nodes], wire.Op{Shard: shardmap.ShardID(i), Command: b.AppendTo(nil), AckWithin: flow.NodeDeadline})
			b.Reset(d.encoder)
		}
	}
	for to := range ops {
		d.send(to, session, at, ops[to]...)
	}
}

func (d *drawing) send(to, session int, at time.Duration, ops ...wire.Op) {
	frame, first := wire.BeginRequest(nil, at)
	for i := range ops {
		frame = wire.AppendOp(frame, &ops[i])
	}
	message := must(wire.NewReader(bytes.NewReader(wire.EndFrame(frame, first)), wire.MaxMessageBytes).Next())
	n := d.cluster.nodes[to]
	n.requests = append(n.requests, request{at, session, message})
}
