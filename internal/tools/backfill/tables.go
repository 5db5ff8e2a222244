package backfill

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// Loaded rows are no events, so no job of this package brings them back. This file keeps a fill, a repair and a vouch from standing in for a load.

func (j *Job) readTable(ctx context.Context, table codec.ObjectRef) ([]codec.TableState, error) {
	states := make([]codec.TableState, j.codec.Shards())
	return states, j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		answer, err := s.inspect(ctx, codec.InspectionOfTable(table))
		if err == nil {
			states[s.number], err = codec.ParseTableState(answer)
		}
		return err
	})
}

func loadCommand(table *codec.Slot) string {
	if table.TakesEvents() {
		return "lately load " + table.FullName + " FILE... --replace --as-of TIME"
	}
	return "lately load " + table.FullName + " FILE... --replace"
}

// refuseLoadedTables refuses to fill a table that lacks loaded rows, and not the events from before it was added.
func (j *Job) refuseLoadedTables(ctx context.Context, targets []*target) error {
	for _, t := range targets {
		if t.Table == nil {
			continue
		}
		states, err := j.readTable(ctx, t.ref())
		if err != nil {
			return err
		}
		if !t.TakesEvents() || !slices.ContainsFunc(states, func(s codec.TableState) bool { return s.LoadedAsOf == 0 || s.AwaitsAsOf > 0 }) {
			return refuse("%s lacks rows that only a load brings, so no fill can complete it. Run:\n  %s", t.name, loadCommand(t.Slot))
		}
	}
	return nil
}

// refuseLostLoads refuses a vouch while a shard that waits for it lacks a load that another shard has had. The shard itself can't
// know of that load, and would take the missing rows for keys that have none.
func (j *Job) refuseLostLoads(ctx context.Context, ledgers []*codec.Ledger) error {
	awaitsVouch := func(l *codec.Ledger) bool { return !lossOf(l, codec.GapUndone).Empty() }
	if !slices.ContainsFunc(ledgers, awaitsVouch) {
		return nil
	}
	for _, entity := range j.codec.Layout().Entities {
		for i := range entity.Slots {
			table := &entity.Slots[i]
			if table.Table == nil {
				continue
			}
			states, err := j.readTable(ctx, codec.ObjectRef{Entity: entity.ID, Object: table.ID})
			if err != nil {
				return err
			}
			for shard, own := range states {
				isAhead := func(other codec.TableState) bool {
					return max(other.Last.AsOf, other.LoadedAsOf) >= horizon(&table.Object, other.Now) && lacksLoadOf(&own.Loads, &other.Loads)
				}
				if awaitsVouch(ledgers[shard]) && slices.ContainsFunc(states, isAhead) {
					return refuse("shard %d lacks a load of %s that other shards have had. Load the whole table, and then vouch:\n  %s", shard, table.FullName, loadCommand(table))
				}
			}
		}
	}
	return nil
}

// lacksLoadOf reports whether one shard's loads show that it has missed one of another's. A load that replaces the table makes up for all
// earlier ones, and any other only for itself. A load that the shard has begun and not ended flags it anyway.
func lacksLoadOf(own, other *codec.Loads) bool {
	switch {
	case own.Last.Number < other.Last.Number:
		return true
	case own.Unfinished && own.Last.Replaces && own.Last.AsOf >= other.ReplacedAsOf:
		return false
	case own.ReplacedBy != 0 || other.ReplacedBy != 0:
		return own.ReplacedBy < other.ReplacedBy
	}
	return other.OldestAsOf != 0 && own.OldestAsOf > other.OldestAsOf
}

// trueRows has, by table and key, the Row and Seen of the last true event.
type trueRows map[codec.ObjectRef]map[string]codec.Part

func (r *repair) findTrueRows(sorted []update) trueRows {
	rows, reader := trueRows{}, engine.NewUpdateReader(r.codec.Schema())
	for _, entity := range r.codec.Layout().Entities {
		for i := range entity.Slots {
			if slot := &entity.Slots[i]; slot.Table != nil {
				rows[codec.ObjectRef{Entity: entity.ID, Object: slot.ID}] = map[string]codec.Part{}
			}
		}
	}
	if len(rows) == 0 {
		return nil
	}
	for _, u := range r.withhold(sorted) {
		key, body, _ := codec.SplitUpdate(u.data)
		reader.Inputs(key, body, func(object *codec.Slot, checksum uint64) {
			if object.Table != nil {
				rows[codec.ObjectRef{Entity: codec.EntityOf(key), Object: object.ID}][string(key)] = codec.Part{Row: checksum, Seen: u.time + 1}
			}
		})
	}
	return rows
}

// describe gives a table's part what the shard judges its row by.
func (t trueRows) describe(part codec.Part) codec.Part {
	if byKey := t[codec.ObjectRef{Entity: codec.EntityOf(part.Key), Object: part.Object}]; byKey != nil {
		last := byKey[string(part.Key)]
		part.Row, part.Seen = cmp.Or(last.Row, codec.NoTrueRow), last.Seen
	}
	return part
}

func (r *repair) describeWrongRows() (lines []string) {
	for _, entity := range r.codec.Layout().Entities {
		for i := range entity.Slots {
			table := &entity.Slots[i]
			if rows := r.preview.wrongRows[codec.ObjectRef{Entity: entity.ID, Object: table.ID}]; rows > 0 {
				lines = append(lines, fmt.Sprintf("Events that the files lack have set or deleted %s of %s. No repair can undo that, so those answer complete: false. "+
					"Send a newer event for each, or run:\n  %s", words.Count(rows, "row"), table.FullName, loadCommand(table)))
			}
		}
	}
	return lines
}
