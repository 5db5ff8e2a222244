package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestANewStreamMustStartAfterErasuresOfEarlierRules(t *testing.T) {
	for _, hasErased := range []bool{false, true} {
		r := newRig(t, `{fields: {card: string}, entities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}}`)
		r.must(codec.SetRules(codec.RulesV4))
		want := int64(0)
		if card := r.codec.Schema().Entity("card"); hasErased {
			want = r.now + 1
			r.must((&codec.Blocking{
				Version: r.codec.Schema().Version, Reference: codec.Reference{Entity: card.ID, Fields: card.Key}, UpTo: r.now, Hashes: []uint64{1},
			}).Command())
		}
		r.pass(day)
		r.must(codec.SetRules(codec.NewestRules))
		var query codec.ParsedQuery
		query.Parse(codec.Inspection{Kind: codec.InspectStreams, Batch: []byte{1}}.Query())
		answer, _, err := r.shard.ReadWithin(nil, &query, nil, nil, r.now, 1<<10)
		if err != nil {
			t.Fatal(err)
		}
		if streams, err := codec.ParseStreams(answer); err != nil || streams.UnblockedBefore != want {
			t.Errorf("got %+v and %v, want streams to start from %d", streams, err, want)
		}
	}
}
