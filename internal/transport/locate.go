package transport

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Location says which nodes hold an entity.
type Location struct {
	Shard       int      `json:"shard"`
	Epoch       uint64   `json:"epoch"`
	Primary     string   `json:"primary"`
	Secondaries []string `json:"secondaries"`
}

// Locate asks an entity's shard who its primary is now, waiting for one if need be.
func (c *Client) Locate(ctx context.Context, entity string, key ...string) (Location, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	var shard int
	err := c.withFreshSchema(ctx, func(current *codec.Codec) (err *api.Error) {
		shard, err = current.ShardOf(entity, key...)
		return err
	})
	if err != nil {
		return Location{}, err
	}
	p := c.probe(ctx, shard)
	for p.err != nil {
		if !p.err.Retryable || p.call.only != 0 || !sleep(ctx, 25*time.Millisecond) {
			return Location{}, p.err
		}
		p = c.probe(ctx, shard)
	}

	_ = c.directory.refresh(ctx, false) // copies may have moved; if this fails, the old map is the best there is
	v := c.directory.view()
	p.location.Secondaries = []string{}
	for _, id := range v.Shards[p.shard].Have {
		if name := v.Name(id); name != p.location.Primary {
			p.location.Secondaries = append(p.location.Secondaries, name)
		}
	}
	return p.location, nil
}

// probe is a call and its one request: a read with no query, which only a
// serving primary answers.
type probe struct {
	call
	trip
	lane     *lane
	location Location
	err      *api.Error
	finished chan struct{}
}

// probe asks each copy of a shard at most once.
func (c *Client) probe(ctx context.Context, shard int) *probe {
	p := &probe{lane: c.reads, location: Location{Shard: shard}, finished: make(chan struct{})}
	if p.call, p.err = c.newCall(ctx, p); p.err == nil {
		p.trip = trip{shard: shardmap.ShardID(shard), only: p.call.only, alone: true}
		p.encodeAgain()
		<-p.finished
	}
	return p
}

func (p *probe) encodeAgain() {
	l := p.lane
	l.mu.Lock()
	defer l.unlock()
	if l.enter(&p.call) {
		l.charge(&p.trip, bytesPerQuestion)
		l.dispatch(p)
	}
}

func (p *probe) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: p.shard, Mode: wire.Primary})
}

func (p *probe) answered(reply *wire.Reply, from *peer) {
	p.lane.retire(&p.trip)
	if reply.Status != wire.OK {
		p.failed(from.refusal(reply))
	} else if p.wanted() {
		p.location.Primary, p.location.Epoch = from.name, reply.Epoch
		p.lane.end(&p.call)
	}
}

func (p *probe) takesLate(*wire.Reply) bool { return true }
func (p *probe) wanted() bool               { return p.state == callWaiting }
func (p *probe) failed(reason *api.Error)   { p.lane.abortCall(&p.call, reason) }
func (p *probe) abort(reason *api.Error)    { p.err = p.lane.explain(&p.trip, reason) }
func (p *probe) finish()                    { close(p.finished) }
