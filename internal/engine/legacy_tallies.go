package engine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// tallies are the counts of dead letters that a shard kept for consumers before RulesV7. None is empty.
type tallies map[codec.PartitionRef][]byte

// saveTally applies a command of KindSaveTally.
func (st *onceState) saveTally(p codec.PartitionRef, replaces uint64, tally []byte) codec.Outcome {
	switch held := st.tallies[p]; {
	case st.rules >= codec.RulesV7: // the consumer is yet to be upgraded
		return codec.Saved
	case !st.hasPartition(p):
		return codec.Overtaken
	case bytes.Equal(held, tally):
		return codec.Duplicate
	case codec.TallyHash(held) != replaces:
		return codec.Overtaken
	}
	st.tallies.set(p, tally)
	return codec.Saved
}

func (t *tallies) set(p codec.PartitionRef, tally []byte) {
	if len(tally) == 0 {
		delete(*t, p)
		return
	}
	if *t == nil {
		*t = tallies{}
	}
	(*t)[p] = bytes.Clone(tally)
}

// dropRetiredTallies follows the retirement or the replacement of a stream.
func (st *onceState) dropRetiredTallies() {
	maps.DeleteFunc(st.tallies, func(p codec.PartitionRef, _ []byte) bool { return !st.hasPartition(p) })
}

func (t *tallies) appendTo(dst []byte) []byte {
	inOrder := func(a, b codec.PartitionRef) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Partition, b.Partition))
	}
	for _, p := range slices.SortedFunc(maps.Keys(*t), inOrder) {
		dst = codec.AppendBytes(p.AppendTo(dst), (*t)[p])
	}
	return dst
}

func (t *tallies) read(r *codec.Reader) {
	for r.More() {
		t.set(r.PartitionRef(), r.Bytes())
	}
}
