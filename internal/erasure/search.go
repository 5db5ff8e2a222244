package erasure

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// mention is a place where another entity holds an erased key: its own key if Object is 0, and otherwise a sequence, a list or a set.
type mention struct {
	codec.Part
	shard  int
	erased string // the encoded key

	oldest, newest int64 // of its items or sightings
	inSet          bool
}

// visitor sees to a mention. It returns the extent of the items that lose the key.
type visitor func(context.Context, mention) (Extent, error)

// search scans every shard for the mentions of encoded keys.
func (e *Eraser) search(ctx context.Context, r Reference, keys []string, visit visitor) error {
	var longKey codec.Reference
	if len(r.Fields) > 1 {
		longKey = r.Reference
	}
	for keys := range slices.Chunk(keys, codec.MaxMentions/(1+r.HashesPerKey())) {
		var hashes []uint64
		byCell, wanted := map[uint64]string{}, map[string]bool{}
		for _, key := range keys {
			inKey, _, _ := e.codec.MentionHashes(r.Fields[0], string(codec.KeyPart([]byte(key), 0, len(r.Fields))))
			blocked := e.codec.BlockedHashes(r.Reference, []byte(key))
			if blocked == nil {
				continue // the fields' types can't hold this key
			}
			hashes, wanted[key] = append(hashes, inKey), true
			for _, hash := range blocked {
				hashes, byCell[hash] = append(hashes, hash), key
			}
		}
		mentions := codec.NewMentions(r.Fields[0], hashes)
		mentions.LongKey = longKey
		err := e.eachShard(ctx, Searching, func(ctx context.Context, shard int) error {
			return e.searchShard(ctx, shard, &mentions, func(m mention) (Extent, error) {
				m.erased = byCell[m.Row]
				if m.Object == 0 {
					m.erased = r.HeldKey(e.codec, m.Key)
				}
				if !wanted[m.erased] {
					return Extent{}, nil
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

func (e *Eraser) newRedactions(ctx context.Context, shard int, mentions *codec.Mentions, doubtful bool) *codec.PartBatch {
	batch := e.codec.NewPartBatch(func(parts []codec.Part) error {
		redaction := codec.Redaction{Version: e.codec.Schema().Version, Field: mentions.Field, LongKey: mentions.LongKey, Parts: parts, Doubtful: doubtful}
		return e.submit(ctx, shard, redaction.Command())
	})
	batch.SharesRebuilds = e.Cluster.Map().Rules >= codec.RulesV8
	return batch
}

func (e *Eraser) searchShard(ctx context.Context, shard int, mentions *codec.Mentions, visit func(mention) (Extent, error)) error {
	erased, doubtful := e.newRedactions(ctx, shard, mentions, false), e.newRedactions(ctx, shard, mentions, true)
	hidden := map[uint64]bool{} // one part hides a member in all of the shard's sets
	err := e.listMentions(ctx, shard, mentions, func(m mention) error {
		extent, err := visit(m)
		if err != nil || m.Object == 0 || m.oldest >= max(extent.Before, extent.DoubtfulBefore) {
			return err
		}
		m.Seen = extent.Before
		if m.inSet {
			if hidden[m.Row] {
				return nil
			}
			hidden[m.Row] = true
			return erased.Add(m.Part)
		}
		if err := erased.Add(m.Part); err != nil || m.newest < extent.Before || extent.DoubtfulBefore <= extent.Before {
			return err
		}
		if err := erased.Flush(); err != nil { // or the items that are known to be erased would be doubted too
			return err
		}
		m.Seen = extent.DoubtfulBefore
		return doubtful.Add(m.Part)
	})
	if err != nil {
		return err
	}
	if err := erased.Flush(); err != nil {
		return err
	}
	return doubtful.Flush()
}

// listMentions joins the parts that a shard lists for one value in one place.
func (e *Eraser) listMentions(ctx context.Context, shard int, mentions *codec.Mentions, visit func(mention) error) error {
	ask := func(q codec.Inspection) ([]byte, error) { return e.inspect(ctx, shard, q) }
	var items mention
	holders := map[string]bool{} // a listing starts again after a failover
	endItems := func() error {
		if items.Object == 0 {
			return nil
		}
		return visit(items)
	}
	err := codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}.EachPart(ask, func(part codec.Part) (err error) {
		if part.Object == 0 {
			if holders[string(part.Key)] {
				return nil
			}
			holders[string(part.Key)] = true
			return visit(mention{Part: part, shard: shard})
		}
		if part.Object != items.Object || part.Row != items.Row || !slices.Equal(part.Key, items.Key) {
			err = endItems()
			items = mention{Part: part, shard: shard, oldest: part.Seen - 1, inSet: e.isOfSet(part)}
		}
		// A shard lists an object on disk twice: first its unmerged items, and then all of them.
		items.oldest, items.newest = min(items.oldest, part.Seen-1), max(items.newest, part.Seen-1)
		return err
	})
	if err != nil {
		return err
	}
	return endItems()
}

func (e *Eraser) isOfSet(part codec.Part) bool {
	holder := e.codec.Schema().EntityByID(codec.EntityOf(part.Key))
	return holder != nil && slices.ContainsFunc(holder.Objects, func(o schema.Object) bool { return o.ID == part.Object && o.Kind == schema.Distinct })
}

// Redact removes keys that were erased earlier, which are encoded, from all sequences and lists.
func (e *Eraser) Redact(ctx context.Context, erased map[string]Extent) error {
	return e.withShardsSchema(ctx, func() error {
		for _, r := range erasableReferences(e.codec.Schema()) {
			if !r.inItems(e.codec) {
				continue
			}
			extentOf := func(_ context.Context, m mention) (Extent, error) {
				return Extent{Before: erased[m.erased].In(r).Before}, nil
			}
			if err := e.search(ctx, r, r.keysOf(erased), extentOf); err != nil {
				return err
			}
		}
		return nil
	})
}
