package client

import (
	"bytes"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// ErrWrongSchema says that a query was encoded for another version of the schema than its shard has. Refresh the
// client and encode it again. Compare with ==, since errors.Is matches any error with the same code.
var ErrWrongSchema = api.Errorf(api.CodeUnavailable, "the schema is changing")

// QueryResult is a primary's answer to a Query.
type QueryResult struct {
	Answer  []byte
	Primary string
	Epoch   uint64
}

// Query is the call with which Lately's own tools have a shard's primary answer an encoded query.
type Query struct {
	call
	read   read
	query  codec.Query
	done   Receiver[QueryResult]
	result QueryResult
	err    *api.Error
}

// NewQuery returns a call that tries until it is canceled. Only a serving primary answers an empty query.
func NewQuery(options Options, shard int, query []byte, done Receiver[QueryResult]) *Query {
	q := &Query{query: codec.Query{Shard: shard, Data: query}, done: done}
	q.Options, q.self = options, q
	q.read.init(q, &q.call, &q.query, primaryOnly)
	return q
}

func (q *Query) encode(*View)     {}
func (q *Query) submit(c *Client) { c.submit(&q.read.op, len(q.query.Data)+bytesPerQuestion) }
func (q *Query) finish()          { q.done.Receive(q.result, q.err) }

func (q *Query) answered(c *Client, r *read, reply *wire.Reply, from *node) {
	switch reply.Status {
	case wire.Overloaded:
		c.backOff(&r.op, from.refusal(reply))
		return
	case wire.OK:
		q.result = QueryResult{Answer: bytes.Clone(reply.Body), Primary: from.name, Epoch: reply.Epoch}
	case wire.WrongSchema:
		q.err = ErrWrongSchema
	default:
		q.err = from.refusal(reply)
	}
	c.retire(&r.op)
	c.end(&q.call)
}

func (q *Query) refused(c *Client, _ *read, reason *api.Error) {
	q.err = reason
	c.end(&q.call)
}

func (q *Query) abort(c *Client, reason *api.Error) {
	q.refused(c, &q.read, c.explain(&q.read.op, reason))
}
