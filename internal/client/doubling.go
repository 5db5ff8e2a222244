package client

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A promoted standby may have more shards than the cluster that it replaces. Whatever the client has encoded by then names the old ones.
// An operation for one entity moves to that entity's new shard as it is. A write of several updates may now belong to several shards, so
// its calls are encoded again, as after a change of the schema.

// ErrDoubled ends a call that names a shard by its number.
var ErrDoubled = api.Errorf(api.CodeUnavailable, "the cluster has got more shards during the call")

// isDoubled reports whether the calls that go on from an earlier lineage were encoded for fewer shards.
func (c *Client) isDoubled() bool {
	return c.continued != nil && len(c.continued.Shards) != len(c.view.Shards)
}

// moveCalls runs before any operation is sent to the promoted cluster.
func (c *Client) moveCalls() {
	for _, k := range c.calls.all() {
		if k.waiting() {
			c.moveCall(k)
		}
	}
	for i := range c.retries.backingOff {
		paused := &c.retries.backingOff[i]
		c.shards[paused.shard].backingOff -= paused.bytes
		paused.shard = paused.op.shard
		c.shards[paused.shard].backingOff += paused.bytes
	}
	for i := range c.shards {
		if open := c.shards[i].open; open != nil && open.write != nil {
			if !open.done { // its calls have ended
				c.retire(&open.op)
			}
			open.write = nil
		}
	}
}

// releaseMoved routes the operations that still wait in the queues of their old shards.
func (c *Client) releaseMoved() {
	for shard := range c.continued.Shards {
		c.unpark(shardOf(shard))
		c.releaseAll(shardOf(shard))
	}
}

// moveCall also takes a call that is about to be submitted.
func (c *Client) moveCall(k *call) {
	switch call := k.self.(type) {
	case *Check:
		c.moveCheck(call)
	case *eventSave:
		c.moveSave(call)
		c.moveWrites(&call.Write)
	case *Write:
		if call.events == nil && len(call.updates) > 0 {
			c.abort(k, ErrDoubled)
		} else {
			c.moveWrites(call)
		}
	default:
		c.abort(k, ErrDoubled)
	}
}

func (c *Client) moveCheck(k *Check) {
	if k.plan == nil {
		return
	}
	for _, queries := range [...][]codec.Query{k.plan.Queries, k.queries()} {
		for i := range queries {
			queries[i].Shard = c.view.Codec.ShardOfKey(queries[i].Key())
		}
	}
	for i := range k.reads {
		if r := &k.reads[i]; !r.done {
			c.move(&r.op, r.query.Key())
		}
	}
	if k.saveAfter != nil {
		c.moveSave(k.saveAfter)
	}
	for _, w := range [...]*Write{k.saveFirst, k.lookup} {
		if w != nil {
			c.moveWrites(w)
		}
	}
}

// moveSave moves the writes that are done too, since a check finds its event's writes by their shards.
func (c *Client) moveSave(s *eventSave) {
	for i := range s.writes {
		w := &s.writes[i]
		c.move(&w.op, codec.ParseQuery(w.eventQuery).Key)
		if w.watch.name != nil {
			c.unwatchUpdate(w, false)
			c.nameKeyOf(w)
		}
	}
}

func (c *Client) moveWrites(call *Write) {
	if e := call.encoding; e != nil {
		for i := range e.updates {
			key, _, _ := codec.SplitUpdate(e.updates[i].Data)
			e.updates[i].Shard = c.view.Codec.ShardOfKey(key)
		}
	}
	call.writes = slices.DeleteFunc(call.writes, func(prepared *write) bool {
		if c.moveWhole(prepared) {
			return false
		}
		for _, m := range prepared.members {
			call.updates[m.index].outcome, call.stale = codec.WrongSchema, true
		}
		return true
	})
	for i := range call.updates {
		if w := call.updates[i].write; w != nil && w.save == nil && !w.done && !c.moveWhole(w) {
			w.inDoubt = w.inDoubt || w.attempts > w.replies
			c.retire(&w.op)
			for _, m := range w.members {
				w.settle(c, m, codec.WrongSchema, nil)
			}
		}
	}
}

// moveWhole moves a write that has a command of one update, and reports whether it has.
func (c *Client) moveWhole(w *write) bool {
	var batch codec.Batch
	if !batch.Open(w.command) || batch.Count > 1 {
		return false
	}
	key, _, _ := batch.Next()
	c.move(&w.op, key)
	return true
}

// move gives an operation, and its charge, to a key's shard.
func (c *Client) move(o *op, key []byte) {
	bytes := o.bytes
	c.charge(o, -bytes)
	o.shard, o.tries = shardOf(c.view.Codec.ShardOfKey(key)), 0
	c.charge(o, bytes)
}
