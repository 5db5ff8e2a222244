package daemon

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

func sampleMapFile(t testing.TB) []byte {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	m := &shardmap.Map{Cluster: [16]byte{7}, Version: 1, Schema: s, Nodes: []shardmap.Node{{ID: 1, State: shardmap.Active}}}
	placement.First(m, 2)
	data, err := encodeIdentity(identity{Self: 1, Map: m}, codec.NewestRules)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestMapFileShowsAnyDamage(t *testing.T) {
	data := sampleMapFile(t)
	if saved, err := decodeIdentity(data); err != nil || saved.Self != 1 {
		t.Fatalf("a whole file gave %v, %v", saved, err)
	}
	for i := range data {
		_, cutErr := decodeIdentity(data[:i])
		data[i] ^= 2
		_, flipErr := decodeIdentity(data)
		data[i] ^= 2
		if !errors.Is(cutErr, disk.ErrDamaged) || !errors.Is(flipErr, disk.ErrDamaged) {
			t.Fatalf("at byte %d, a cut gave %v and a flipped bit %v", i, cutErr, flipErr)
		}
	}
}

func TestNewerMapFileIsLeftAlone(t *testing.T) {
	data := sampleMapFile(t)
	newer := mapFormat(codec.NewestRules + 1)
	newer.AppendPreamble(data[:0], [16]byte{7})
	if _, err := decodeIdentity(data); !errors.Is(err, disk.ErrNewerFormat) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyOtherNodesGroupsGoUnsaved(t *testing.T) {
	on := func(ids ...shardmap.NodeID) shardmap.Shard { return shardmap.Shard{Want: ids, Have: ids, Changed: 2} }
	old := &shardmap.Map{Version: 1, Shards: []shardmap.Shard{{Want: []shardmap.NodeID{1, 2}}, {Want: []shardmap.NodeID{2, 3}}}}
	for name, change := range map[string]func(*shardmap.Map){
		"others": func(m *shardmap.Map) { m.Shards[1] = on(2, 4) },
		"gained": func(m *shardmap.Map) { m.Shards[1] = on(2, 1) },
		"lost":   func(m *shardmap.Map) { m.Shards[0] = on(2, 3) },
		"tokens": func(m *shardmap.Map) { m.TokensChanged = 2 },
		"nodes":  func(m *shardmap.Map) { m.SetNode(shardmap.Node{ID: 5, Changed: 2}) },
	} {
		next := old.Clone()
		next.Version++
		change(next)
		if affectsNode(1, old, next) == (name == "others") {
			t.Errorf("%s: saved is %v", name, affectsNode(1, old, next))
		}
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(sampleMapFile(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if saved, err := decodeIdentity(data); err == nil && saved.Map.Validate() != nil {
			t.Error("an invalid map was loaded")
		}
	})
}
