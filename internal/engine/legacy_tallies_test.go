package engine

import (
	"encoding/binary"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestTalliesAreKeptOnlyUnderTheirOwnRules(t *testing.T) {
	r := newRig(t, `{fields: {card: string}, entities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}}`)
	r.must(codec.SetRules(codec.RulesV6))
	r.must(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, Partitions: make([]codec.Partition, 1)}, 0))
	partition := codec.PartitionRef{Stream: 1}
	save := func(replaced, tally string) []byte {
		command := binary.LittleEndian.AppendUint64(partition.AppendTo([]byte{byte(codec.KindSaveTally)}), codec.TallyHash([]byte(replaced)))
		return codec.AppendBytes(command, []byte(tally))
	}
	r.must(save("", "first"))
	r.restart()
	r.expect(codec.Overtaken, save("", "second"))
	r.must(save("first", "second"))

	r.must(codec.SetRules(codec.RulesV7))
	r.must(save("second", "third"))
	if r.restart(); len(r.shard.store.tallies) > 0 {
		t.Errorf("the shard keeps %q", r.shard.store.tallies[partition])
	}
}
