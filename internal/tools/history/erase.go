package history

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An erasure has four steps, and each is safe to repeat:
//
//  1. FindKeys looks the keys up, so that the command can say how many of them matched.
//  2. Erase drops the entities. From then on their shards reject their earlier events.
//  3. EraseMentions adds the keys to every shard's blocklist, so that no earlier event can bring them into other entities.
//  4. It then searches every shard for the keys that other entities hold already.

// Matches says which of the keys to erase the cluster knows. A key that is given twice counts once.
type Matches struct {
	Held    int        // keys whose entities the cluster holds
	Missing [][]string // all other keys, in the order given
	Earlier int        // how many of those an earlier erasure named
}

// Erasure counts what an erasure has changed in other entities.
type Erasure struct {
	Entities  int64 // entities that were erased too, because their composite keys held an erased key
	Sequences int64 // sequences and lists from whose items an erased key was removed
}

// erasuresAtOnce is how many keys are erased concurrently, so that many erasures share each of a node's log syncs.
const erasuresAtOnce = 512

// eachKey calls work once for each distinct key, concurrently. If any key is invalid, it calls work for none.
func (j *Job) eachKey(ctx context.Context, stage Stage, entityName string, keys [][]string, work func(_ context.Context, _ *shard, index int, key []byte) error) error {
	indexes := map[string]int{}
	for i, parts := range slices.Backward(keys) {
		key, err := j.codec.Key(entityName, parts)
		if err != nil {
			return err
		}
		indexes[string(key)] = i
	}
	j.enter(stage, int64(len(indexes)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(j.erasingAtOnce)
	for key, index := range indexes {
		group.Go(func() error {
			defer j.done.Add(1)
			return work(ctx, &shard{job: j, number: j.codec.ShardOfKey([]byte(key))}, index, []byte(key))
		})
	}
	return group.Wait()
}

// FindKeys looks up entities of one type, and changes nothing.
func (j *Job) FindKeys(ctx context.Context, entityName string, keys [][]string) (Matches, error) {
	var held, earlier atomic.Int64
	missing := make([]bool, len(keys))
	err := j.eachKey(ctx, Comparing, entityName, keys, func(ctx context.Context, s *shard, index int, key []byte) error {
		errHeld := errors.New("the entity has contents")
		contents := codec.Inspection{Kind: codec.InspectContents, Period: codec.Period{To: api.MaxTimeMillis}, Key: key}
		err := s.list(ctx, contents, func(codec.Part) error { return errHeld })
		if errors.Is(err, errHeld) {
			held.Add(1)
			return nil
		} else if err != nil {
			return err
		}
		outcomes, err := s.try(ctx, []update{{data: codec.AppendProbe(nil, api.MinTimeMillis, key, [codec.IDBytes]byte{})}})
		if err != nil {
			return err
		}
		missing[index] = true
		if outcomes[0] == codec.Erased {
			earlier.Add(1)
		}
		return nil
	})
	matches := Matches{Held: int(held.Load()), Earlier: int(earlier.Load())}
	for i, key := range keys {
		if missing[i] {
			matches.Missing = append(matches.Missing, key)
		}
	}
	return matches, err
}

// Erase erases entities of one type, whether or not the cluster has them.
func (j *Job) Erase(ctx context.Context, entityName string, keys [][]string) error {
	return j.eachKey(ctx, Sending, entityName, keys, func(ctx context.Context, s *shard, _ int, key []byte) error {
		j.erasures.add(key, api.MaxTimeMillis)
		return s.command(ctx, codec.EraseKey(key))
	})
}

// EraseMentions follows Erase. It removes the erased keys from other entities, and keeps them out from then on. Shards
// that still follow the rules of an earlier release have no blocklist, so rules says whether to fill one.
//
// If a blocklist has no room, it searches a second time once no earlier event can come any more. That takes five
// minutes, or as long as a stream is behind.
func (j *Job) EraseMentions(ctx context.Context, rules codec.Rules) (reached Erasure, _ error) {
	erasedBy, err := j.latestClock(ctx)
	if err != nil {
		return reached, err
	}
	allBlocked := true
	if rules >= codec.RulesV3 {
		allBlocked, err = j.block(ctx, erasedBy)
		if err != nil {
			return reached, err
		}
	}
	if err := j.removeMentions(ctx, true, &reached); err != nil || allBlocked {
		return reached, err
	}
	if err := j.awaitSettled(ctx, erasedBy); err != nil {
		return reached, err
	}
	return reached, j.removeMentions(ctx, true, &reached)
}

// latestClock returns the latest of the shards' clocks, which is no earlier than any erasure so far.
func (j *Job) latestClock(ctx context.Context) (now int64, _ error) {
	ledgers, err := j.readLedgers(ctx)
	if err != nil {
		return 0, err
	}
	for _, ledger := range ledgers {
		now = max(now, ledger.Now)
	}
	return now, nil
}

// block adds the erased keys to every shard's blocklist, and reports whether all had room.
func (j *Job) block(ctx context.Context, upTo int64) (allBlocked bool, _ error) {
	var commands [][]byte
	total := 0
	for _, r := range j.erasures.references {
		hashes := r.blockedHashes(j.codec, j.erasures.keysOf(r.entity.ID))
		total += len(hashes)
		for hashes := range slices.Chunk(hashes, codec.MaxMentions) {
			blocking := codec.Blocking{Version: j.codec.Schema().Version, Reference: r.Reference, UpTo: upTo, Hashes: hashes}
			commands = append(commands, blocking.Command())
		}
	}
	if total > codec.MaxBlocked {
		return false, nil
	}
	var isFull atomic.Bool
	j.enter(Sending, int64(j.codec.Shards()))
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		for _, command := range commands {
			outcomes, err := s.submit(ctx, command)
			switch {
			case err != nil:
				return err
			case outcomes[0] == codec.BlocklistFull:
				isFull.Store(true)
			case !outcomes[0].OK():
				return outcomes[0].Err()
			}
		}
		return nil
	})
	return !isFull.Load(), err
}

// awaitSettled waits until no shard can get an event stamped upTo or earlier, either live or from a stream.
func (j *Job) awaitSettled(ctx context.Context, upTo int64) error {
	j.enter(Waiting, int64(j.codec.Shards()))
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		for {
			ledger, err := s.ledger(ctx)
			if err != nil || ledger.Settled > upTo {
				return err
			}
			j.sleep(time.Second)
		}
	})
}

// erasures are the entities that a job erases, or the erased ones that its files have events of.
type erasures struct {
	references []reference

	mu   sync.Mutex
	keys map[string]int64 // by encoded key, the time before which its events don't count
}

func (e *erasures) add(key []byte, before int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.keys[string(key)] = max(e.keys[string(key)], before)
}

// keysOf lists the keys of one entity type, in order.
func (e *erasures) keysOf(entity schema.EntityID) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.keys)), func(key string) bool { return codec.EntityOf([]byte(key)) != entity })
}

// within returns the time before which a composite key's events don't count because a part of it was erased, or 0.
func (j *Job) within(key []byte) (before int64) {
	holder := j.codec.Schema().EntityByID(codec.EntityOf(key))
	for _, r := range j.erasures.references {
		if holder == nil || !r.InKeyOf(holder.ID, holder.Key) {
			continue
		}
		var parts []string
		for _, field := range r.Fields {
			parts = append(parts, string(codec.KeyPart(key, slices.Index(holder.Key, field), len(holder.Key))))
		}
		if heldKey, err := j.codec.Key(r.entity.Name, parts); err == nil {
			before = max(before, j.erasures.keys[string(heldKey)])
		}
	}
	return before
}

// search scans every shard for some erased keys of one entity type, and removes them from other entities.
type search struct {
	mentions codec.Mentions
	before   map[uint64]int64 // by the hash that a key has inside a sequence's item, the time before which it is removed
	entities bool             // also erase the entities whose composite keys hold an erased key

	erasedToo, redacted atomic.Int64
}

// removeMentions searches every shard for the erased keys, and adds what it has changed to reached.
func (j *Job) removeMentions(ctx context.Context, entities bool, reached *Erasure) error {
	for _, r := range j.erasures.references {
		if !entities && !r.inItems(j.codec) {
			continue
		}
		for keys := range slices.Chunk(j.erasures.keysOf(r.entity.ID), codec.MaxMentions/2) {
			s := &search{before: map[uint64]int64{}, entities: entities}
			var hashes []uint64
			for _, key := range keys {
				inKey, inCell, err := j.codec.MentionHashes(r.Fields[0], string(codec.KeyPart([]byte(key), 0, len(r.Fields))))
				if err != nil {
					continue // the field's type can't hold this key
				}
				hashes = append(hashes, inKey)
				if len(r.Fields) == 1 {
					hashes, s.before[inCell] = append(hashes, inCell), j.erasures.keys[key]
				}
			}
			s.mentions = codec.NewMentions(r.Fields[0], hashes)
			j.enter(Searching, int64(j.codec.Shards()))
			err := j.eachShard(ctx, s.run)
			reached.Entities += s.erasedToo.Load()
			reached.Sequences += s.redacted.Load()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *search) run(ctx context.Context, sh *shard) error {
	defer sh.job.done.Add(1)
	c := sh.job.codec
	redactions := sh.newPartBatch(func(parts []codec.Part) error {
		return sh.command(ctx, (&codec.Redaction{Version: c.Schema().Version, Field: s.mentions.Field, Parts: parts}).Command())
	})
	err := sh.list(ctx, codec.Inspection{Kind: codec.InspectMentions, Batch: s.mentions.Bytes()}, func(part codec.Part) error {
		switch {
		case part.Object != 0 && s.before[part.Row] > 0:
			s.redacted.Add(1)
			part.Seen = s.before[part.Row]
			return redactions.add(part)
		case part.Object == 0 && s.entities && sh.job.within(part.Key) > 0:
			s.erasedToo.Add(1)
			return sh.command(ctx, codec.EraseKey(part.Key))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return redactions.flush()
}
