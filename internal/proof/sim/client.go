package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// eventSchema makes an answer name its events: the nth event of a key has the
// amount 2^n. The other objects put every kind of state into digests and checkpoints.
var eventSchema = func() *schema.Schema {
	s, err := schema.Parse([]byte(`
fields: {key: string, amount: int, ballast: string}
entities:
  card:
    key: key
    objects:
      count:   {counter: {}, keep: 1h, bucket: 1s}
      sum:     {counter: {sum: amount}, keep: 1h, bucket: 1s}
      amounts: {distinct: {of: amount}, keep: 1h, bucket: 1m}
      latest:  {sequence: {fields: [amount, ballast], limit: 3}, keep: 1h}
`))
	if err != nil {
		panic(err)
	}
	return s
}()

const (
	window       = time.Hour
	writeTimeout = 300 * time.Millisecond
	// holdLimit is how long a node holds a read that it can't answer yet.
	holdLimit = 250 * time.Millisecond
)

// clients send writes and reads. They reach every node, whatever is cut between the nodes.
type clients struct {
	c       *cluster
	encoder *codec.Encoder
	// gap is the usual time between requests; zero stops them.
	gap time.Duration
	// bulky is the share of writes that are large enough to fill a follower's window.
	bulky float64
	// readStalls is the share of reads whose goroutine is put to sleep halfway.
	readStalls float64
}

func (l *clients) init(c *cluster) { l.c, l.encoder = c, c.codec.NewEncoder() }

// start sends random requests until gap is cleared.
func (l *clients) start(gap time.Duration) {
	l.gap = gap
	l.request()
}

func (l *clients) request() {
	c := l.c
	if l.gap == 0 {
		return
	}
	c.after(c.between(0, 2*l.gap), l.request)
	shard := shardID(c.rand.IntN(c.shards))
	if n := c.rand.IntN(10); n < 4 {
		age := pick(c.rand, 0, 0, 0, 0, 0, time.Minute, lateness-time.Second, lateness+10*time.Second)
		if n == 0 && c.planner.latest.Rules >= codec.RulesV2 {
			l.sendBurst(shard, age)
			return
		}
		w := l.newWrite(shard, 1+c.rand.IntN(2), age)
		w.awaited = c.round > 0 && c.chance(0.1)
		w.keepTrying(1 + c.rand.IntN(12))
		if c.chance(0.05) {
			c.after(c.between(0, 4*time.Second), func() { w.keepTrying(3) })
		}
	} else {
		mode := pick(c.rand, wire.Primary, wire.Quorum, wire.Secondary)
		r := &read{key: c.oracle.anyKey(shard), mode: mode}
		r.send(c, l.guess(shard, mode == wire.Primary))
	}
}

// guess picks a node. It favours any that believes itself primary, rightly or not.
func (l *clients) guess(shard shardID, primary bool) *machine {
	c := l.c
	if primary && c.chance(0.5) {
		return c.primary(shard)
	}
	first := c.rand.IntN(len(c.machines))
	for i := range c.machines {
		m := c.machines[(first+i)%len(c.machines)]
		if v := m.view(shard); v != nil && (v.Leads || !primary) {
			return m
		}
	}
	return c.machines[first]
}

// write is a batch of events for one key, which is sent again with the same IDs until it has an outcome.
type write struct {
	c      *cluster
	key    *key
	events []*event
	entry  []byte
	// awaited says that a check waits for the write, so it isn't gathered into a round.
	awaited bool
	// counted says that a check which saves after has brought it.
	counted bool
	// outcomes are those of the last reply that decided the events.
	outcomes []codec.Outcome
}

// attempt is one arrival of a write at a node.
type attempt struct {
	*write
	// newestEpoch is the highest that had a primary when the write arrived.
	newestEpoch replica.Epoch
	finished    bool
	// heldBy is the process that has gathered it, if any has.
	heldBy *process
}

func (l *clients) newWrite(shard shardID, events int, age time.Duration) *write {
	c := l.c
	w := &write{c: c, key: c.oracle.keyWithRoom(shard, events)}
	var batch codec.Builder
	batch.Reset(l.encoder)
	for range events {
		e := w.key.newEvent(c.trueMs() - age.Milliseconds())
		w.events, e.lateFromTheStart = append(w.events, e), age > lateness+5*time.Second
		batch.Add(l.encode(e.String(), e.timeMs, api.String("key", w.key.name), api.Int("amount", int64(e.bit))))
	}
	w.entry = codec.AppendCommand(nil, batch.AppendTo(nil))
	if l.bulky > 0 && c.chance(l.bulky) {
		w.entry = codec.AppendCommand(w.entry, l.largeCommand(shard))
	}
	return w
}

// largeCommand returns a large command for a key that nobody asks about.
func (l *clients) largeCommand(shard shardID) []byte {
	var batch codec.Builder
	batch.Reset(l.encoder)
	name := api.String("key", l.c.oracle.nameIn(shard, "ballast"))
	update := l.encode(fmt.Sprint(l.c.now), l.c.trueMs(), name, api.String("ballast", strings.Repeat("b", 1000)))
	for range 100 {
		batch.Add(update)
	}
	return batch.AppendTo(nil)
}

func (l *clients) encode(id string, timeMs int64, fields ...api.Field) []byte {
	updates, _, _, err := l.encoder.Append(nil, nil, &api.Event{ID: id, Time: time.UnixMilli(timeMs), Fields: fields})
	if err != nil {
		panic(err)
	}
	return updates[0].Data
}

func (w *write) keepTrying(tries int) {
	w.outcomes = nil
	w.send(w.c.clients.guess(w.key.shard, true))
	if tries > 1 {
		w.c.after(writeTimeout, func() {
			if w.outcomes == nil {
				w.keepTrying(tries - 1)
			}
		})
	}
}

func (w *write) send(to *machine) {
	w.c.network.carry(func() {
		if p := to.process; p != nil {
			p.perform(func() { p.serveWrite(w) })
		}
	})
}

func (p *process) propose(w *write) {
	if v := p.view(w.key.shard); v == nil || v.Writes.OnlyEvents() {
		return
	}
	a := &attempt{write: w, newestEpoch: p.c.audit.newestEpoch[w.key.shard]}
	if p.host.Propose(w.key.shard, w.entry, a) == host.Accepted {
		p.c.oracle.logged(w)
	}
}

func (a *attempt) done(p *process, at replica.Position, result []byte) {
	a.finish()
	outcomes := make([]codec.Outcome, len(a.events))
	for i := range outcomes {
		outcomes[i] = codec.Outcome(result[i])
	}
	if p.c.trace != nil {
		p.c.logf("%v answers %v at %v: %v", p, a.events, at, outcomes)
	}
	if a.key != nil { // an operator's command has none
		p.c.oracle.answered(a, at, outcomes)
	}
	if len(outcomes) > 0 && !outcomes[0].Retryable() {
		p.c.network.carry(func() { a.outcomes = outcomes })
	}
}

func (a *attempt) abandon(*process) {
	a.c.stats["writes of unknown outcome"]++
	a.finish()
}

func (a *attempt) finish() {
	if a.finished {
		a.c.fail("once", "the write of %v was answered twice", a.events)
	}
	a.finished = true
	if a.heldBy != nil {
		for _, e := range a.events {
			a.heldBy.inHand[e]--
		}
	}
}
