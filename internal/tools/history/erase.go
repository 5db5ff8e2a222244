package history

import (
	"context"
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

// Erasure says how far an erasure has reached.
type Erasure struct {
	Entities  int64 // whose keys of several fields held an erased key, and which were erased too
	Sequences int64 // and lists, from whose items an erased key was removed
}

// erasuresAtOnce fills the nodes' rounds.
const erasuresAtOnce = 512

// Erase erases entities of one type.
func (j *Job) Erase(ctx context.Context, entityName string, keys [][]string) error {
	erased := j.erasures.keys
	for _, parts := range keys { // all are checked before any is erased
		key, err := j.codec.Key(entityName, parts)
		if err != nil {
			return err
		}
		erased[string(key)] = api.MaxTimeMillis
	}
	j.enter(Sending, int64(len(erased)))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(j.erasingAtOnce)
	for key := range erased {
		group.Go(func() error {
			defer j.done.Add(1)
			return (&shard{job: j, number: j.codec.ShardOfKey([]byte(key))}).command(groupCtx, codec.EraseKey([]byte(key)))
		})
	}
	return group.Wait()
}

// AwaitStreams follows Erase. It waits until every stream has brought what it held by then, since that may mention the
// erased keys. It returns the name of a stream that hasn't in time, if there is one.
func (j *Job) AwaitStreams(ctx context.Context) (behind string, _ error) {
	const timeout, pause = 15 * time.Second, 200 * time.Millisecond
	var (
		erasedBy atomic.Int64 // the clock of the shard that answers first
		slowest  atomic.Value
	)
	deadline := time.Now().Add(timeout)
	j.enter(Waiting, int64(j.codec.Shards()))
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		for ; ; time.Sleep(pause) {
			answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectStreams})
			if err != nil {
				return err
			}
			held, err := codec.ParseStreams(answer)
			if err != nil {
				return err
			}
			erasedBy.CompareAndSwap(0, held.Now)
			i := slices.IndexFunc(held.Streams, func(stream codec.Stream) bool { return stream.Clock() < erasedBy.Load() })
			if i < 0 {
				return nil
			}
			if time.Now().After(deadline) {
				slowest.Store(held.Streams[i].Name)
				return nil
			}
		}
	})
	behind, _ = slowest.Load().(string)
	return behind, err
}

// EraseMentions follows Erase, and searches every shard for the erased keys.
func (j *Job) EraseMentions(ctx context.Context) (Erasure, error) { return j.removeMentions(ctx, true) }

// erasedKeys has, for encoded keys, the time before which their events don't count.
type erasedKeys map[string]int64

// within returns the latest time of the erased keys that are part of a key of several fields, or 0.
func (j *Job) within(key []byte) (before int64) {
	holder := j.codec.Schema().EntityByID(codec.EntityOf(key))
	for _, r := range j.erasures.references {
		if holder == nil || !r.inKeyOf(holder) {
			continue
		}
		var parts []string
		for _, field := range r.fields {
			parts = append(parts, string(codec.KeyPart(key, slices.Index(holder.Key, field), len(holder.Key))))
		}
		if heldKey, err := j.codec.Key(r.entity.Name, parts); err == nil {
			before = max(before, j.erasures.keys[string(heldKey)])
		}
	}
	return before
}

// search is a look for some erased keys of one entity type in every shard.
type search struct {
	mentions codec.Mentions
	before   map[uint64]int64 // by the hash of a key as a cell
	entities bool             // whose keys hold one are to be erased too

	erasedToo, redacted atomic.Int64
}

func (j *Job) removeMentions(ctx context.Context, entities bool) (reached Erasure, _ error) {
	erased := j.erasures.keys
	for _, r := range j.erasures.references {
		if !entities && !r.inItems(j.codec) {
			continue
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(erased)), func(key string) bool { return codec.EntityOf([]byte(key)) != r.entity.ID })
		for keys := range slices.Chunk(keys, codec.MaxMentions/2) {
			s := &search{before: map[uint64]int64{}, entities: entities}
			var hashes []uint64
			for _, key := range keys {
				inKey, inCell, err := j.codec.MentionHashes(r.fields[0], string(codec.KeyPart([]byte(key), 0, len(r.fields))))
				if err != nil {
					return reached, err
				}
				hashes = append(hashes, inKey)
				if len(r.fields) == 1 {
					hashes, s.before[inCell] = append(hashes, inCell), erased[key]
				}
			}
			s.mentions = codec.NewMentions(r.fields[0], hashes)
			j.enter(Searching, int64(j.codec.Shards()))
			err := j.eachShard(ctx, s.run)
			reached.Entities, reached.Sequences = reached.Entities+s.erasedToo.Load(), reached.Sequences+s.redacted.Load()
			if err != nil {
				return reached, err
			}
		}
	}
	return reached, nil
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

// erasures are the erased entities that a job's files have events of. Those events must not bring the keys back into
// other entities either, and only the erased entity's own shard knows of it.
type erasures struct {
	references []reference

	mu   sync.Mutex
	keys erasedKeys
}

// findErased asks a shard about those of its updates whose keys other entities can hold.
func (s *shard) findErased(ctx context.Context, sorted []update) error {
	erasedUpTo := s.job.ledgers[s.number].ErasedUpTo
	mentioned := map[schema.EntityID]bool{}
	for _, r := range s.job.erasures.references {
		mentioned[r.entity.ID] = true
	}
	var asked []update
	for _, u := range sorted {
		if u.time <= erasedUpTo && mentioned[codec.EntityOf(u.key())] {
			asked = append(asked, u)
		}
	}
	for updates := range slices.Chunk(asked, codec.MaxInspectedUpdates) {
		outcomes, err := s.try(ctx, updates)
		if err != nil {
			return err
		}
		s.job.erasures.note(updates, outcomes)
	}
	return nil
}

func (e *erasures) note(sorted []update, outcomes []codec.Outcome) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i, outcome := range outcomes {
		if outcome == codec.Erased {
			e.keys[string(sorted[i].key())] = sorted[i].time + 1
		}
	}
}

// withhold empties the updates whose keys hold one that was erased after them. They still go to their shard, so that its
// ledger agrees with the files.
func (j *Job) withhold(updates []update) []update {
	if len(j.erasures.keys) == 0 {
		return updates
	}
	updates = slices.Clone(updates)
	for i := range updates {
		if u := &updates[i]; u.time < j.within(u.key()) {
			u.data = j.codec.WithoutInputs(u.data)
		}
	}
	return updates
}

// finish ends a job that has sent events. It removes erased keys from the items that those have added, and returns
// what the cluster still flags for all entities, and any advice on backups.
func (j *Job) finish(ctx context.Context) (losses, backup []string, _ error) {
	if _, err := j.removeMentions(ctx, false); err != nil {
		return nil, nil, err
	}
	ledgers, err := j.readLedgers(ctx)
	if err != nil {
		return nil, nil, err
	}
	return j.describeLosses(ledgers), adviseBackup(ledgers...), nil
}
