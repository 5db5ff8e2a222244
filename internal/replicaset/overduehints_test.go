package replicaset

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestDroppedHintsAreMarkedOnceTheirSenderIsGone(t *testing.T) {
	const sender, eventTime = 7, 1000
	for _, isGone := range []bool{false, true} {
		rp := NewReadPath(1)
		rp.setMap(&shardmap.Map{Rules: codec.RulesV6})
		if !isGone {
			rp.Senders.Connect(wire.Presence{Sender: sender}, nil)
		}
		p := &rp.pending[0]
		for i := range 100 {
			key := fmt.Append(nil, "card", i)
			p.hints.add(time.Second, hashKey(key), pendingUpdate{key: key, body: make([]byte, codec.IDBytes), time: eventTime, ofCheck: true, sender: sender}, true)
		}
		p.hints.dropOldest(0)
		for now := time.Second; now < 3*HintLasts; now += sweepInterval {
			p.refresh(Time{Mono: now}, new(View))
		}
		var marked codec.MissingSpans
		for _, batch := range p.deposits.batches {
			for _, command := range codec.Deposits(batch.commands) {
				control, err := codec.ParseControl(command)
				if err != nil {
					t.Fatal(err)
				}
				marked.AddAll(control.Missing.Spans)
			}
		}
		isMarked := marked.LastEnd(rp.hasher.Load().Sum64([]byte("card42")), codec.ObjectRef{Object: 1}, codec.Period{From: eventTime, To: eventTime + 1}) > 0
		if isMarked != isGone || isGone && len(marked) != 100 {
			t.Errorf("the sender is gone: %t, and %d entities are marked", isGone, len(marked))
		}
	}
}
