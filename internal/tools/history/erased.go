package history

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/schema"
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

	mu   sync.Mutex                // guards keys until the comparison begins, from when they are only read
	keys map[string]erasure.Extent // by encoded key

	blocking sync.Once
	blockErr error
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
		return j.erasures.keys[r.HeldKey(j.codec, u.key())].Has(u.time)
	})
}

// addProbes adds a probe for each entity that a row names, that may have been erased since, and for which b's updates
// have none.
func (j *Job) addProbes(b *encoded, index int, row schema.Row, time int64) {
	for _, r := range j.erasures.references {
		isForEntity := func(u codec.Update) bool { return u.Entity == r.Entity }
		if r.IsOwnKey() && slices.ContainsFunc(b.updates, isForEntity) {
			continue
		}
		key, named := r.KeyIn(j.codec, row)
		if !named {
			continue
		}
		if shard := j.codec.ShardOfKey(key); time <= j.ledgers[shard].ErasedUpTo {
			_, body, _ := codec.SplitUpdate(b.updates[0].Data)
			b.probes[shard].add(index, codec.AppendProbe(nil, time, key, [codec.IDBytes]byte(body)))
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
	if len(j.erasures.references) == 0 || !slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool { return l.ErasedUpTo > 0 }) {
		return nil
	}
	return j.eachLoadedShard(ctx, Comparing, func(ctx context.Context, s *shard, updates []update) error { return s.findErased(ctx, updates) })
}

// findErased records which of a shard's updates belong to erased entities whose keys other entities can hold.
func (s *shard) findErased(ctx context.Context, updates []update) error {
	erasedUpTo := s.job.ledgers[s.number].ErasedUpTo
	mentioned := map[schema.EntityID]bool{}
	for _, r := range s.job.erasures.references {
		mentioned[r.Entity] = true
	}
	var asked []update
	for _, u := range updates {
		if u.time <= erasedUpTo && mentioned[codec.EntityOf(u.key())] {
			asked = append(asked, u)
		}
	}
	rejected := map[string][]int64{}
	for updates := range slices.Chunk(asked, codec.MaxInspectedUpdates) {
		outcomes, err := s.try(ctx, updates)
		if err != nil {
			return err
		}
		for i, outcome := range outcomes {
			if key := string(updates[i].key()); outcome == codec.Erased {
				rejected[key] = append(rejected[key], updates[i].time)
			}
		}
	}
	extents, err := s.job.eraser().Extents(ctx, rejected)
	s.job.erasures.add(extents)
	return err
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

// blockErased puts the erased keys on the blocklists before the job's first events are sent, so that no sequence holds them
// even if the job is killed. finish removes those for which there was no room.
func (j *Job) blockErased(ctx context.Context) error {
	e := &j.erasures
	e.blocking.Do(func() { e.blockErr = j.eraser().BlockAgain(ctx, e.keys) })
	return e.blockErr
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
	return j.describeLosses(ledgers), adviseBackup(ledgers...), nil
}
