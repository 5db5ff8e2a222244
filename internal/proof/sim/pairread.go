package sim

import (
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
)

// pairRead asks any number of nodes for a half, as a client with any old map might. Every two replies that
// a client would join are judged as one answer.
type pairRead struct {
	halves []answeredHalf
	// joined holds those answers.
	joined []*read
}

type answeredHalf struct {
	*read
	node nodeID
}

// askHalves sends a half to every node, each within the spread.
func (l *clients) askHalves(k *key, spread time.Duration) {
	c, pair := l.c, &pairRead{}
	for _, m := range c.machines {
		r := &read{key: k, mode: wire.Half, pair: pair}
		c.after(c.between(0, spread+time.Microsecond), func() { r.send(c, m) })
	}
}

func (p *pairRead) take(from *process, half *read, newestEpoch replica.Epoch) {
	for _, other := range p.halves {
		reply, ok := wire.JoinHalves(other.reply, half.reply)
		if !ok || other.node == from.id {
			continue
		}
		whole := &read{key: half.key, mode: wire.Half, arrivedAt: min(other.arrivedAt, half.arrivedAt), reply: reply, done: true}
		from.c.stats["pair reads"]++
		from.c.oracle.shown(from, whole, newestEpoch)
		p.joined = append(p.joined, whole)
	}
	p.halves = append(p.halves, answeredHalf{half, from.id})
}
