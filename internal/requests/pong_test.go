package requests

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
)

func TestAPingBringsFewChangesOfTheMapAndNoTokens(t *testing.T) {
	a := newAdmitting(t)
	m := &shardmap.Map{Version: 7, Schema: new(schema.Schema), Shards: make([]shardmap.Shard, maxChangesInPong+2), Tokens: make([]shardmap.Token, 1), TokensChanged: 7}
	for i := range m.Shards {
		m.Shards[i].Changed = 5
	}
	m.Shards[3].Changed = 7
	a.server.SetMap(m)
	changesSince := func(version uint32) []byte {
		w := a.server.NewWorker()
		w.Begin(time.Second)
		receiveOps(t, w, a.session, wire.Op{MapSince: version})
		w.End()
		return a.conn.replies[len(a.conn.replies)-1].Body
	}
	var delta shardmap.Delta
	if err := json.Unmarshal(changesSince(6), &delta); err != nil || delta.Version != 7 || len(delta.Groups) != 1 || delta.Tokens != nil {
		t.Errorf("the changes are %+v: %v", delta, err)
	}
	if body := changesSince(4); len(body) > 0 {
		t.Errorf("a loop encoded %d bytes of changes", len(body))
	}
	if body := a.server.pong(&operation{Op: wire.Op{MapSince: 6}}).Body; len(body) > 0 {
		t.Errorf("a token without rights got %s", body)
	}
}
