package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

func TestAnEventThatWasGivenUpDelaysOnlyItsShardsRollCall(t *testing.T) {
	for shard, waits := range map[shardmap.ShardID]bool{0: true, 1: false} {
		h := newHarness(t, 0)
		h.checkNewCards(0, 1)
		conn, save := h.takeSent()[0].conn, h.client.calls.saves.head.self.(*eventSave)
		save.counted = true
		h.client.config.OnGiveUp = func(GivenUp) { h.client.BeginMarking(0) }
		h.client.AbortCalls()
		answers := func() bool {
			before := conn.frames.Len()
			h.client.answerRollCalls()
			return conn.frames.Len() > before
		}
		h.must(h.client.Receive(conn, new(wire.RollCall{Number: 1, Shards: []shardmap.ShardID{shard}}.Reply())))
		if answers() == waits {
			t.Errorf("the roll call of %v was answered at once: %t", shard, waits)
		}
		h.client.Flush().Finished.Finish()
		if h.client.Advance(h.client.now + time.Hour); answers() {
			t.Errorf("the roll call of %v was answered while the shell held a mark", shard)
		}
		h.client.EndMarking(0)
		h.client.Advance(h.client.now + rollCallPause)
		if answers() != waits {
			t.Errorf("the roll call of %v was answered after the marks: %t", shard, !waits)
		}
	}
}
