package requests

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

func TestAnIdleClientIsToldAtOnceThatANodeWasGivenUp(t *testing.T) {
	a := newAdmitting(t)
	var ended recordingConn
	a.server.EndSession(a.server.NewSession(&ended, nil, nil))

	givenUp := shardmap.Node{ID: 2, State: shardmap.Dead, GivenUpAt: 1, Changed: 3}
	a.server.SetMap(&shardmap.Map{Version: 2, Nodes: []shardmap.Node{{ID: 2, State: shardmap.Dead, Changed: 2}}})
	a.server.SetMap(&shardmap.Map{Version: 3, Nodes: []shardmap.Node{givenUp}})
	a.server.SetMap(&shardmap.Map{Version: 4, Nodes: []shardmap.Node{givenUp, {ID: 3, Changed: 4}}})

	if told := a.conn.replies; len(told) != 1 || told[0].Tag != wire.TagNodesChanged || told[0].Position != 3 {
		t.Errorf("only the news of version 3 is worth a packet, and the client got %+v", told)
	}
	if len(ended.replies) > 0 {
		t.Error("the server still has a session that has ended")
	}
}

func TestAnIdleClientIsToldAtOnceOfANewSchema(t *testing.T) {
	a := newAdmitting(t)
	a.server.SetMap(&shardmap.Map{Version: 2})
	a.server.SetMap(&shardmap.Map{Version: 3, SchemaChanged: 3})
	a.server.SetMap(&shardmap.Map{Version: 4, SchemaChanged: 3})
	if told := a.conn.replies; len(told) != 1 || told[0].Tag != wire.TagNodesChanged || told[0].Position != 3 {
		t.Errorf("the client got %+v", told)
	}
}
