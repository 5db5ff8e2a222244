package erasure

import (
	"context"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// mention is a place where another entity holds an erased key: its own key if Object is 0, and otherwise an item.
type mention struct {
	codec.Part
	shard  int
	erased string // the encoded key
}

// visitor sees to a mention. For an item, it returns the time before which the object's items lose the key, or 0.
type visitor func(context.Context, mention) (before int64, _ error)

// search scans every shard for the mentions of encoded keys.
func (e *Eraser) search(ctx context.Context, r Reference, keys []string, visit visitor) error {
	for keys := range slices.Chunk(keys, codec.MaxMentions/2) {
		var hashes []uint64
		byCell, wanted := map[uint64]string{}, map[string]bool{}
		for _, key := range keys {
			inKey, inCell, err := e.codec.MentionHashes(r.Fields[0], string(codec.KeyPart([]byte(key), 0, len(r.Fields))))
			if err != nil {
				continue // the field's type can't hold this key
			}
			hashes, wanted[key] = append(hashes, inKey), true
			if len(r.Fields) == 1 {
				hashes, byCell[inCell] = append(hashes, inCell), key
			}
		}
		mentions := codec.NewMentions(r.Fields[0], hashes)
		err := e.eachShard(ctx, Searching, func(ctx context.Context, shard int) error {
			return e.searchShard(ctx, shard, &mentions, func(part codec.Part) (int64, error) {
				m := mention{Part: part, shard: shard, erased: byCell[part.Row]}
				if part.Object == 0 {
					m.erased = r.HeldKey(e.codec, part.Key)
				}
				if !wanted[m.erased] {
					return 0, nil
				}
				return visit(ctx, m)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Eraser) searchShard(ctx context.Context, shard int, mentions *codec.Mentions, visit func(codec.Part) (before int64, _ error)) error {
	redactions := e.codec.NewPartBatch(func(parts []codec.Part) error {
		return e.submit(ctx, shard, (&codec.Redaction{Version: e.codec.Schema().Version, Field: mentions.Field, Parts: parts}).Command())
	})
	ask := func(q codec.Inspection) ([]byte, error) { return e.inspect(ctx, shard, q) }
	var last codec.Part
	err := codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}.EachPart(ask, func(part codec.Part) error {
		// A shard lists a value's oldest item and then its newest, and one redaction serves both.
		isListedAgain := part.Object != 0 && part.Object == last.Object && part.Row == last.Row && slices.Equal(part.Key, last.Key)
		before, err := visit(part)
		last = part
		if err != nil || before == 0 || isListedAgain {
			return err
		}
		part.Seen = before
		return redactions.Add(part)
	})
	if err != nil {
		return err
	}
	return redactions.Flush()
}

// Redact removes keys that were erased earlier from all sequences and lists. before has, by encoded key, the time before
// which the items lose it.
func (e *Eraser) Redact(ctx context.Context, before map[string]int64) error {
	return e.withShardsSchema(ctx, func() error {
		for _, r := range references(e.codec.Schema()) {
			if !r.inItems(e.codec) {
				continue
			}
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(before)), func(key string) bool { return codec.EntityOf([]byte(key)) != r.Entity })
			err := e.search(ctx, r, keys, func(_ context.Context, m mention) (int64, error) {
				if m.Object == 0 {
					return 0, nil
				}
				return before[m.erased], nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
