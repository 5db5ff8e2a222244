package server

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// watchedNode has a copy of the first of two shards. Its times are in minutes.
type watchedNode struct {
	*logEnds
	current *shardmap.Map
	maps    uint64
}

const minuteMs = 60_000

var (
	cardType   = schema.Entity{ID: 1, AddedIn: 1}
	deviceType = schema.Entity{ID: 2, AddedIn: 1}
)

func (n *watchedNode) takeMap(lineage uint64, version uint32, types ...schema.Entity) {
	n.maps++
	n.current = &shardmap.Map{
		Version: catalog.FirstVersion(lineage) + n.maps, Rules: codec.RulesV4, Shards: make([]shardmap.Shard, 2),
		Schema: &schema.Schema{Version: version, Entities: types},
	}
}

func (n *watchedNode) see(minute int64, version uint32, serving bool) {
	n.note(n.current, []admin.CopyReport{{EndIndex: 1, Stamp: minute * minuteMs, Schema: version, Serving: serving}})
}

// tellOtherShard returns what the node has to tell the shard of which it has no copy.
func (n *watchedNode) tellOtherShard() codec.Period {
	n.findLosses(n.current)
	defer clear(n.untold)
	return n.untold[1]
}

func TestEveryShardIsToldWhileOneHadASchemaThatLeftATypeOut(t *testing.T) {
	n := &watchedNode{logEnds: newLogEnds()}
	expect := func(when string, from, to int64) {
		t.Helper()
		want := codec.Period{From: max(from*minuteMs-logEndSlack.Milliseconds(), 0), To: to * minuteMs}
		if got := n.tellOtherShard(); got != want {
			t.Errorf("%s, the loss is %v, want %v", when, got, want)
		}
	}
	n.takeMap(0, 1, cardType, deviceType)
	n.see(10, 1, false)
	n.takeMap(0, 2, cardType)
	n.see(11, 2, false)
	n.takeMap(0, 3, cardType, schema.Entity{ID: deviceType.ID, AddedIn: 3})
	n.see(12, 3, false)
	expect("before any recovery", 0, 0)
	n.takeMap(1, 1, cardType, deviceType)
	expect("at the recovered map", 10, 12)
	n.see(13, 3, false)
	expect("while the shard lags", 10, 13)
	n.takeMap(1, 1002, cardType, deviceType)
	n.see(14, 1002, false)
	expect("once the shard has followed", 10, 14)
	n.see(15, 1002, true)
	expect("afterwards", 0, 0)
	n.see(16, 3, false)
	expect("in a replay", 0, 0)
	n.see(17, 3, true)
	expect("when a primary has the lost schema", 10, 17)

	n = &watchedNode{logEnds: newLogEnds()}
	n.takeMap(0, 2, cardType)
	n.see(20, 1, false)
	n.takeMap(1, 1, cardType, deviceType)
	expect("after a start with the lost map and an older checkpoint", 0, 20)
}

func TestATypeThatTheRecoveredCatalogAddedLacksOnlyTheEventsOfVoidedLogs(t *testing.T) {
	added := schema.Entity{ID: 1027, AddedIn: 1003}
	for name, c := range map[string]struct {
		types     []schema.Entity
		recovered int64
		want      codec.Period
	}{
		"the log outlasted its recovery": {[]schema.Entity{cardType, added}, 15, codec.Period{From: 15 * minuteMs, To: 20 * minuteMs}},
		"the log ended before it":        {[]schema.Entity{cardType, added}, 25, codec.Period{}},
		"no type was added":              {[]schema.Entity{cardType}, 15, codec.Period{}},
	} {
		n := &watchedNode{logEnds: newLogEnds()}
		n.takeMap(0, 1, cardType, deviceType)
		n.see(10, 1, true)
		n.takeMap(0, 2, cardType)
		n.see(20, 2, true)
		n.takeMap(1, 1003, c.types...)
		n.current.Shards[0] = shardmap.Shard{HaveEpoch: uint64(replica.FirstEpoch(1)), Recoveries: []int64{c.recovered * minuteMs}}
		if got := n.tellOtherShard(); got != c.want {
			t.Errorf("%s: the loss is %v, want %v", name, got, c.want)
		}
		n.takeMap(1, 1004, append(c.types, schema.Entity{ID: 1028, AddedIn: 1004})...)
		if got := n.tellOtherShard(); !got.Empty() {
			t.Errorf("%s: a later type brings the loss %v", name, got)
		}
	}
}

func TestAVoidedLogThatLackedATypeMarksEveryShard(t *testing.T) {
	added := schema.Entity{ID: 3, AddedIn: 2}
	for name, c := range map[string]struct {
		versions [3]uint32 // of the log, at minutes 10, 12 and 20
		want     codec.Period
	}{
		"the log never had the type":    {[3]uint32{1, 1, 1}, codec.Period{From: 15 * minuteMs, To: 20 * minuteMs}},
		"it took the type at its end":   {[3]uint32{1, 1, 2}, codec.Period{From: 15 * minuteMs, To: 20 * minuteMs}},
		"it had it before the recovery": {[3]uint32{1, 2, 2}, codec.Period{}},
		"it was seen being dropped":     {[3]uint32{2, 2, 0}, codec.Period{}},
	} {
		n := &watchedNode{logEnds: newLogEnds()}
		n.takeMap(0, 1, cardType)
		for i, minute := range []int64{10, 12, 20} {
			n.see(minute, c.versions[i], true)
		}
		n.takeMap(0, 2, cardType, added)
		if got := n.tellOtherShard(); !got.Empty() {
			t.Errorf("%s: without a recovery, the loss is %v", name, got)
		}
		n.current.Shards[0] = shardmap.Shard{HaveEpoch: uint64(replica.FirstEpoch(1)), Recoveries: []int64{15 * minuteMs}}
		if got := n.tellOtherShard(); got != c.want {
			t.Errorf("%s: the loss is %v, want %v", name, got, c.want)
		}
	}
}

func TestADroppedLogIsLostUntilItsLastEntry(t *testing.T) {
	n := &watchedNode{logEnds: newLogEnds()}
	n.takeMap(0, 1, cardType)
	n.see(10, 1, true)
	n.noteDropped([]admin.CopyReport{{Stamp: 20 * minuteMs}})
	if n.findLosses(n.current); len(n.untold) > 0 {
		t.Errorf("without a recovery, the losses are %v", n.untold)
	}
	n.current.Shards[0] = shardmap.Shard{HaveEpoch: uint64(replica.FirstEpoch(1)), Recoveries: []int64{15 * minuteMs}}
	n.findLosses(n.current)
	if want := (codec.Period{From: 15 * minuteMs, To: 20 * minuteMs}); n.untold[0] != want {
		t.Errorf("the loss is %v, want %v", n.untold[0], want)
	}
}
