package replicaset

import (
	"testing"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The shard may forget the ID before the deposit's first review, and would then save the event again.
func TestASecondaryKeepsNoDepositOfADuplicate(t *testing.T) {
	p := newPrimary(t)
	saved, unsaved := p.newEvent("c", ""), p.newEvent("c", "")
	p.commit(p.take(saved))
	p.view.Leads, p.view.CanExchange, p.view.FreshAsOf = false, true, p.now
	for kept, event := range [][]codec.Update{saved, unsaved} {
		key, body, at := codec.SplitUpdate(event[0].Data)
		query := codec.ParsedQuery{Version: 1, Key: key, Event: codec.OwnEvent{Time: at, Body: body}}
		reply := p.readPath.Deposit(0, p.commandOf(event), &query, 1, p)
		if batches := p.readPath.pending[0].deposits.batches; reply.Status != wire.OK || len(batches) != kept {
			t.Errorf("the reply is %v, and the copy has %d batches in place of %d", reply.Status, len(batches), kept)
		}
	}
}
