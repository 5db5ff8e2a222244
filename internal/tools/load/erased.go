package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// mustLookUpErased reports whether the blocklists may lack an erased key of the snapshot. They have only the fields that held such keys at
// the time of the erasure, and a check may have given another since. A dated snapshot is refused if they have dropped a later erasure.
func (j *Job) mustLookUpErased(states []codec.TableState) bool {
	entity, slot, _ := j.codec.FindObject(j.table.String())
	holdsChecksKey := slices.ContainsFunc(erasure.HeldReferences(j.codec), func(r erasure.Reference) bool {
		return !r.IsOwnKey() && (r.InKeyOf(entity.ID, entity.Key) || r.InItemsOf(entity.Key, slot.Columns))
	})
	return slices.ContainsFunc(states, func(s codec.TableState) bool {
		return s.HasErasures && holdsChecksKey || j.isUndated && s.UnblockedBefore > 0
	})
}

// lookUpErased asks the keys' own shards, which never forget. It refuses an undated snapshot with an erased key, and for a dated
// one collects the entries with which the blocklists keep such keys out.
func (j *Job) lookUpErased(ctx context.Context, rows []ingest.Row) error {
	var events []api.Event
	at := time.UnixMilli(j.load.AsOf)
	if j.isUndated {
		at = time.UnixMilli(api.MinTimeMillis)
	}
	for i := range rows {
		if rows[i].Err == nil {
			events = append(events, api.Event{Time: at, Fields: rows[i].Event.Fields})
		}
	}
	erased, _, err := (&erasure.Eraser{Cluster: j.Cluster}).FindKeysIn(ctx, events)
	switch {
	case err != nil:
		return fmt.Errorf("looking for erased keys: %w", err)
	case j.isUndated && len(erased.Blockings) > 0:
		return errors.New("it names a key that has been erased. " + giveAsOf)
	}
	j.erased.add(erased.Blockings)
	return nil
}

// erasedKeys has the blocklists' entries for a snapshot's erased keys, each once.
type erasedKeys struct {
	mu        sync.Mutex
	blockings []codec.Blocking  // one for each reference
	added     []map[uint64]bool // their hashes
}

func (e *erasedKeys) add(blockings []codec.Blocking) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, found := range blockings {
		i := slices.IndexFunc(e.blockings, func(b codec.Blocking) bool { return b.Equal(found.Reference) })
		if i < 0 {
			i = len(e.blockings)
			e.blockings, e.added = append(e.blockings, codec.Blocking{Version: found.Version, Reference: found.Reference}), append(e.added, map[uint64]bool{})
		}
		for n, hash := range found.Hashes {
			if !e.added[i][hash] {
				e.added[i][hash] = true
				e.blockings[i].Hashes, e.blockings[i].Times = append(e.blockings[i].Hashes, hash), append(e.blockings[i].Times, found.Times[n])
			}
		}
	}
}

// block puts the entries on every shard's blocklist. A shard that then drops one refuses the load's rows.
func (e *erasedKeys) block(ctx context.Context, j *Job) error {
	for i := range e.blockings {
		for _, part := range e.blockings[i].Split() {
			if err := j.eachShard(ctx, func(ctx context.Context, shard int) error { return j.step(ctx, shard, part.Command()) }); err != nil {
				return err
			}
		}
	}
	return nil
}
