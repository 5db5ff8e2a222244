package transport

import (
	"bytes"
	"context"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// ErrWrongSchema says that a query was encoded for another version of the schema than its shard has. Refresh the
// client and encode it again. Compare with ==, since errors.Is matches any error with the same code.
var ErrWrongSchema = api.Errorf(api.CodeUnavailable, "the schema is changing")

// Query has a shard's primary answer an encoded query, and returns the answer's bytes. It serves Lately's own tools,
// and tries until ctx ends.
func (c *Client) Query(ctx context.Context, shard int, query []byte) ([]byte, error) {
	if err := c.checkShard(shard); err != nil {
		return nil, err
	}
	if len(query) > maxCallBytes {
		return nil, api.Errorf(api.CodeTooLarge, "the query takes more than %d MiB", maxCallBytes>>20)
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	read, err := c.readPrimary(ctx, shard, query)
	if err != nil {
		return nil, err
	}
	return read.answer, nil
}

// readPrimary repeats a primaryRead until the shard has a primary that answers it.
func (c *Client) readPrimary(ctx context.Context, shard int, query []byte) (*primaryRead, *api.Error) {
	var p *primaryRead
	isFinal := func(error) bool {
		callEnded, onlyOneNode := p.err.Cause != nil, p.call.only != 0
		return callEnded || onlyOneNode || !p.err.Retryable || p.err == ErrWrongSchema
	}
	err := retry.Every(25*time.Millisecond, isFinal).Until(ctx, func(ctx context.Context) error {
		p = c.tryPrimary(ctx, shard, query)
		if p.err != nil {
			return p.err
		}
		return nil
	})
	return p, typedError(err)
}

func (c *Client) tryPrimary(ctx context.Context, shard int, query []byte) *primaryRead {
	p := &primaryRead{dispatcher: c.reads, query: query, finished: make(chan struct{})}
	p.call, p.err = c.newCall(ctx, p)
	if p.err == nil {
		p.route = route{shard: shardmap.ShardID(shard), only: p.call.only, needsPrimary: true}
		p.encodeAgain()
		<-p.finished
	}
	return p
}

// primaryRead is a call and its one request, which only a primary answers. It asks each copy at most once.
type primaryRead struct {
	call
	route
	dispatcher *dispatcher
	query      []byte
	finished   chan struct{}

	answer  []byte
	primary string
	epoch   uint64
	err     *api.Error
}

func (p *primaryRead) encodeAgain() {
	d := p.dispatcher
	d.mu.Lock()
	defer d.unlock()
	if d.register(&p.call) {
		d.charge(&p.route, len(p.query)+bytesPerQuestion)
		d.dispatch(p)
	}
}

func (p *primaryRead) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: p.shard, Mode: wire.Primary, Query: p.query})
}

func (p *primaryRead) answered(reply *wire.Reply, from *peer) {
	p.dispatcher.retire(&p.route)
	switch {
	case !p.wanted():
	case reply.Status == wire.OK:
		p.answer, p.primary, p.epoch = bytes.Clone(reply.Body), from.name, reply.Epoch
		p.dispatcher.end(&p.call)
	case reply.Status == wire.WrongSchema:
		p.err = ErrWrongSchema
		p.dispatcher.end(&p.call)
	default:
		p.failed(from.refusal(reply))
	}
}

func (p *primaryRead) acceptsLateReply(*wire.Reply) bool { return true }
func (p *primaryRead) wanted() bool                      { return p.state == callWaiting }
func (p *primaryRead) failed(reason *api.Error)          { p.dispatcher.abortCall(&p.call, reason) }
func (p *primaryRead) abort(reason *api.Error)           { p.err = p.dispatcher.explain(&p.route, reason) }
func (p *primaryRead) finish()                           { close(p.finished) }
