package backfill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file keeps an import, a fill or a repair from bringing erased keys back into other entities. The shards'
// blocklists do that only for recent erasures, so the job asks each erased entity's own shard, which never forgets.
//
// Usually a row has an update for the entity that it names, and the job asks with that. Otherwise it asks with a probe:
// when the job is for other entities or objects only, or when the row names the entity in a field such as a payee.

// erasures are the erased entities that a job's files have events of.
type erasures struct {
	references []erasure.Reference
	lookedAt   []int64 // by shard, as in codec.ErasedKeys

	mu   sync.Mutex                // guards keys until the comparison begins, from when they are only read
	keys map[string]erasure.Extent // by encoded key

	waitNote sync.Once
	indexing sync.Once
	byHash   []map[uint64]erasure.Extent // for each reference, the keys by their hashes on a blocklist
}

func (e *erasures) add(extents map[string]erasure.Extent) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for key, extent := range extents {
		e.keys[key] = extent.Union(e.keys[key])
	}
}

// holdsErasedKey reports whether an update doesn't count because its key holds one whose event is erased.
func (j *Job) holdsErasedKey(u *update) bool {
	return slices.ContainsFunc(j.erasures.references, func(r erasure.Reference) bool {
		return u.time < j.erasures.keys[r.HeldKey(j.codec, u.key())].In(r).Before
	})
}

// noID is the ID in a probe for an event that the entity's shard never gets.
var noID [codec.IDBytes]byte

// addProbes adds a probe for each entity that a row names, that may have been erased since, and for which b's updates
// have none.
func (j *Job) addProbes(b *encoded, index int, row schema.Row, time int64) {
	for _, r := range j.erasures.references {
		isForEntity := func(u codec.Update) bool { return u.Entity == r.Entity }
		if r.IsOwnKey() && slices.ContainsFunc(b.updates, isForEntity) {
			continue
		}
		for key := range r.KeysIn(j.codec, row) {
			shard, id := j.codec.ShardOfKey(key), noID
			if time > j.ledgers[shard].ErasedUpTo {
				continue
			}
			if r.OwnKey().IsIn(j.codec, row, key) {
				_, body, _ := codec.SplitUpdate(b.updates[0].Data)
				id = [codec.IDBytes]byte(body)
			}
			b.probes[shard].add(index, codec.AppendProbe(nil, time, key, id))
		}
	}
}

// askProbes finds the erased entities among those for which the files gave probes.
func (j *Job) askProbes(ctx context.Context, probes *spool) error {
	for number := range j.codec.Shards() {
		updates, err := probes.load(number, &j.rows, new(loadBuffer))
		if err != nil {
			return fmt.Errorf("reading back the temporary file in %s: %w", os.TempDir(), err)
		}
		if err := (&shard{job: j, number: number}).findErased(ctx, updates); err != nil {
			return err
		}
	}
	return nil
}

// findErasedRows finds the erased entities that the files have updates for. It must end before any shard is compared,
// since one shard's erased key decides what the others are sent.
func (j *Job) findErasedRows(ctx context.Context) error {
	if len(j.askedTypes()) == 0 || !slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool { return l.ErasedUpTo > 0 }) {
		return nil
	}
	err := j.eachLoadedShard(ctx, Comparing, func(ctx context.Context, s *shard, updates []update) error { return s.findErased(ctx, updates) })
	if err != nil {
		return err
	}
	if refusal := erasure.RefuseInherited(j.codec.Schema(), j.erasures.keys); refusal != nil {
		return refuse("%s", refusal.Message)
	}
	return nil
}

// askedTypes returns the entity types whose keys other entities can hold, and those that may have inherited erasures.
func (j *Job) askedTypes() map[schema.EntityID]bool {
	types := map[schema.EntityID]bool{}
	for _, r := range j.erasures.references {
		types[r.Entity] = true
	}
	for _, e := range j.codec.Schema().Entities {
		if erasure.MayInherit(&e) {
			types[e.ID] = true
		}
	}
	return types
}

// findErased records which of a shard's updates belong to erased entities of the askedTypes.
func (s *shard) findErased(ctx context.Context, updates []update) error {
	rejected, err := s.findRejected(ctx, updates)
	if err != nil {
		return err
	}
	extents, err := s.job.eraser().Extents(ctx, rejected)
	s.job.erasures.add(extents)
	return err
}

// findRejected returns, by encoded key, the latest time among the updates that the shard takes for erased.
func (s *shard) findRejected(ctx context.Context, updates []update) (map[string]int64, error) {
	erasedUpTo := s.job.ledgers[s.number].ErasedUpTo
	types := s.job.askedTypes()
	var asked []update
	for _, u := range updates {
		if u.time <= erasedUpTo && types[codec.EntityOf(u.key())] {
			asked = append(asked, u)
		}
	}
	rejected := map[string]int64{}
	for updates := range slices.Chunk(asked, codec.MaxInspectedUpdates) {
		outcomes, err := s.try(ctx, updates)
		if err != nil {
			return nil, err
		}
		for i, outcome := range outcomes {
			if key := string(updates[i].key()); outcome == codec.Erased {
				rejected[key] = max(rejected[key], updates[i].time)
			}
		}
	}
	return rejected, nil
}

// withhold strips the inputs from each update whose key holds one that was erased after the event. The empty
// update is still sent, so that its shard's ledger agrees with the files.
func (j *Job) withhold(updates []update) []update {
	if len(j.erasures.keys) == 0 {
		return updates
	}
	updates = slices.Clone(updates)
	for i := range updates {
		if u := &updates[i]; j.holdsErasedKey(u) {
			u.data = j.codec.WithoutInputs(u.data)
		}
	}
	return updates
}

// readStamps must precede the job's first look at the ledgers, which say whether any key may be erased.
func (j *Job) readStamps(ctx context.Context) error {
	if j.erasures.lookedAt != nil {
		return nil
	}
	j.erasures.lookedAt = make([]int64, j.codec.Shards())
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		if len(j.erasures.references) == 0 {
			j.erasures.lookedAt[s.number] = codec.NamesNoKey
			return nil
		}
		answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectStamp})
		stamp := codec.NewReader(answer)
		j.erasures.lookedAt[s.number] = stamp.Time()
		return err
	})
}

// erasedKeysIn returns the erased keys in a chunk's items and members, so that no question finds them even if the job is killed.
// A job may have more such keys than a blocklist holds, but a chunk can't.
func (s *shard) erasedKeysIn(updates []update) codec.ErasedKeys {
	e := &s.job.erasures
	erased := codec.ErasedKeys{LookedAt: e.lookedAt[s.number]}
	if len(e.keys) > 0 {
		e.indexing.Do(s.job.indexErased)
		for i, r := range e.references {
			erased.Blockings = append(erased.Blockings, s.job.blockingsFor(updates, r, e.byHash[i])...)
		}
	}
	return erased
}

func (j *Job) indexErased() {
	erased := erasure.WithoutHolders(j.codec, j.erasures.keys)
	for _, r := range j.erasures.references {
		extents := map[uint64]erasure.Extent{}
		for key, extent := range erased {
			if codec.EntityOf([]byte(key)) != r.Entity {
				continue
			}
			for _, hash := range j.codec.BlockedHashes(r.Reference, []byte(key)) {
				extents[hash] = extent.In(r)
			}
		}
		j.erasures.byHash = append(j.erasures.byHash, extents)
	}
}

func (j *Job) blockingsFor(updates []update, r erasure.Reference, erased map[uint64]erasure.Extent) []codec.Blocking {
	if len(erased) == 0 {
		return nil
	}
	blocking := codec.Blocking{Version: j.codec.Schema().Version, Reference: r.Reference}
	reader, added := engine.NewUpdateReader(j.codec.Schema()), map[uint64]bool{}
	add := func(hash uint64, time int64) {
		if extent := erased[hash]; time < max(extent.Before, extent.DoubtfulBefore) && !added[hash] {
			added[hash] = true
			extent.AddTo(&blocking, hash)
		}
	}
	for _, u := range updates {
		key, body, time := codec.SplitUpdate(u.data)
		reader.KeysIn(key, body, r.Fields, func(held []byte) { add(j.codec.CellHash(held), time) })
		reader.MembersIn(j.codec, key, body, r.Fields, func(hash uint64) { add(hash, time) })
		// The job withholds a longer key's erased updates itself, but only the shard can flag it for a doubtful one.
		if held := r.HeldKey(j.codec, key); time >= j.erasures.keys[held].Before && time < j.erasures.keys[held].DoubtfulBefore {
			if hash, err := j.codec.BlockedHash(r.Reference, []byte(held)); err == nil {
				add(hash, time)
			}
		}
	}
	return blocking.Split()
}

// A full blocklist has room once its erasures are five minutes old, unless a stream is behind.
const (
	roomPause = 5 * time.Second
	roomTries = int(2 * api.MaxLateness / roomPause)
)

// submitChunk sends a chunk with its erased keys.
func (s *shard) submitChunk(ctx context.Context, c chunk) ([]codec.Outcome, error) {
	defer s.job.window.leave(s.job.window.enter())
	return s.submit(ctx, c.command)
}

var errErasedMeanwhile = errors.New("an erasure has run meanwhile, and the blocklists are too full to keep its keys out. Run the same command again, which looks them up")

func (s *shard) submitOnceThereIsRoom(ctx context.Context, c chunk) ([]codec.Outcome, error) {
	for range roomTries {
		switch outcomes, err := s.submitChunk(ctx, c); {
		case err == nil && outcomes[0] == codec.ErasedMeanwhile:
			return nil, errErasedMeanwhile
		case err != nil || outcomes[0] != codec.BlocklistFull:
			return outcomes, err
		}
		s.job.erasures.waitNote.Do(func() {
			s.job.note(s.job.Name(), "waiting for room on the blocklists, which keep the erased keys that the files name out of other entities. "+
				"They are full of recent erasures, or a stream is behind. This can take ten minutes")
		})
		if !s.job.sleep(ctx, roomPause) {
			return nil, ctx.Err()
		}
	}
	return nil, errors.New("the files name erased keys, and the blocklists have no room to keep those out. " +
		"Run the same command again once no erasure is under way and every stream has caught up")
}

func (j *Job) eraser() *erasure.Eraser {
	return &erasure.Eraser{Cluster: j.cluster, Serial: j.atOnce == 1}
}

// finish ends a job that has sent events. It removes erased keys from the items that those have added, and returns
// what the cluster still flags for all entities, and any advice on backups.
func (j *Job) finish(ctx context.Context) (losses, backup []string, _ error) {
	if err := j.eraser().Redact(ctx, j.erasures.keys); err != nil {
		return nil, nil, err
	}
	ledgers, err := j.readLedgers(ctx)
	if err != nil {
		return nil, nil, err
	}
	j.ledgers = ledgers // the job may have added a gap, whose repair needs --events
	return j.describeLosses(ledgers), adviseBackup(ledgers...), nil
}
