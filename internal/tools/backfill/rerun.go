package backfill

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An import that is run again must repeat its first run's plan, or stop. The same rows encode differently after a schema
// change or an erasure, so the import's note records what the plan depends on.

// plan is the part of an import's note that a rerun needs. It is zero in the notes of earlier releases.
type plan struct {
	rows    uint32 // of the files
	version uint32 // of the schema whose fields and entity types the updates have

	// Of an unverified import, whose chunks the shards know by their numbers:
	firstRow     uint32 // the rows before it are an earlier import's
	chunkUpdates uint32
}

// findEarlierRuns finds the imports whose files had just the first rows of these, and sets book.prefixes. If these very
// rows were imported under an earlier schema, it reads them again as that run did.
func (j *Job) findEarlierRuns(ctx context.Context, book *notebook, selected selection) error {
	var shorter, outdated []*note
	for n := range book.importsInForce(j.rows.period) {
		switch rows := uint32(len(j.rows.fates)); {
		case n.rows == 0 || n.rows > rows || !j.trusts(n):
		case n.rows == rows && j.hasAdditionsSince(n.version):
			outdated = append(outdated, n)
		case n.rows < rows:
			shorter = append(shorter, n)
		}
	}
	for i, n := range outdated {
		if err := j.readAgain(ctx, selected, n.version); err != nil {
			return err
		}
		tallies, err := j.tallyFirstRows(ctx, outdated[i:i+1])
		if err != nil || tallies[0] == n.content {
			return err
		}
	}
	if len(outdated) > 0 {
		if err := j.readAgain(ctx, selected, j.codec.Schema().Version); err != nil {
			return err
		}
	}
	slices.SortStableFunc(shorter, func(a, b *note) int { return int(a.rows) - int(b.rows) })
	tallies, err := j.tallyFirstRows(ctx, shorter)
	for i, tally := range tallies {
		if tally == shorter[i].content {
			book.prefixes = append(book.prefixes, shorter[i])
		}
		book.compareTimes(shorter[i], tally)
	}
	j.interrupted = slices.DeleteFunc(slices.Clone(book.prefixes), func(n *note) bool { return n.Done })
	return err
}

// trusts reports whether a note says what the shards have. A restore or a recovery may have kept a finished note, and
// lost its events.
func (j *Job) trusts(n *note) bool { return !n.Done || !j.mayHaveLostImports() }

func (j *Job) mayHaveLostImports() bool {
	return j.hasLoss(codec.GapLoss) || j.hasLoss(codec.GapUndone)
}

func (j *Job) hasAdditionsSince(version uint32) bool {
	s := j.codec.Schema()
	return slices.ContainsFunc(s.Fields, func(f schema.Field) bool { return f.AddedIn > version }) ||
		slices.ContainsFunc(s.Entities, func(e schema.Entity) bool { return e.AddedIn > version })
}

// readAgain reads the files as of a version of the schema, and reports nothing a second time.
func (j *Job) readAgain(ctx context.Context, selected selection, version uint32) error {
	options := j.options
	defer func() { j.options = options }()
	j.options.OnBadRow, j.options.OnNote, j.options.OnEvent = nil, nil, nil
	j.end()
	j.rows, j.version = rowTable{}, version
	return j.read(ctx, selected)
}

// asOfVersion makes a row's updates those of the job's earlier version of the schema: it drops those for entity types
// that were added since, and takes the fields that were added since out of their fingerprints.
func (j *Job) asOfVersion(updates []codec.Update, encoder *codec.Encoder, row schema.Row, time int64) []codec.Update {
	s, earlier := j.codec.Schema(), slices.Clone(row)
	for _, field := range s.Fields {
		if field.AddedIn > j.version {
			clear(earlier[field.ID : field.ID+1])
		}
	}
	updates = slices.DeleteFunc(updates, func(u codec.Update) bool {
		return slices.ContainsFunc(s.Entities, func(e schema.Entity) bool { return e.ID == u.Entity && e.AddedIn > j.version })
	})
	identified, _ := encoder.AppendBound(nil, nil, earlier, time)
	for i, u := range updates { // their keys are of earlier fields, so identified isn't empty
		_, body, _ := codec.SplitUpdate(u.Data)
		_, earlierBody, _ := codec.SplitUpdate(identified[0].Data)
		copy(body, earlierBody[:codec.IDBytes])
		_, others := codec.CutEarlier(body) // they go with the fingerprint that was just replaced
		updates[i].Data = u.Data[:len(u.Data)-len(others)]
	}
	return updates
}

// tallyFirstRows returns, for each note, the tally of as many of the files' first rows as it had. The notes must be in
// order of that number.
func (j *Job) tallyFirstRows(ctx context.Context, notes []*note) ([]codec.Tally, error) {
	if len(notes) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	tallies, badBefore := make([]codec.Tally, len(notes)), j.rows.summary().Bad
	err := j.eachLoadedShard(ctx, Comparing, func(_ context.Context, _ *shard, updates []update) error {
		own := make([]codec.Tally, len(notes)+1)
		for _, u := range j.rows.dropRepeats(updates) {
			u.addTo(&own[sort.Search(len(notes), func(i int) bool { return u.row < notes[i].rows })])
		}
		mu.Lock()
		defer mu.Unlock()
		var sum codec.Tally
		for i := range tallies {
			sum.Merge(own[i])
			tallies[i].Merge(sum)
		}
		return nil
	})
	if err == nil && j.rows.summary().Bad > badBefore { // other shards may have counted such a row
		return j.tallyFirstRows(ctx, notes)
	}
	return tallies, err
}

// loaded returns the import that accounts for most of the files' first rows, or nil. It has ended, or is one that only its
// own plan can finish.
func (b *notebook) loaded() *note {
	for _, n := range slices.Backward(b.prefixes) {
		if n.Done || n.kind == noteUnverifiedImport {
			return n
		}
	}
	return nil
}

// loadedRows returns how many of the files' first rows are those of loaded.
func (b *notebook) loadedRows() uint32 {
	if n := b.loaded(); n != nil {
		return n.rows
	}
	return 0
}

// prefixRows returns how many of the files' first rows some import has had, whether or not it ended.
func (b *notebook) prefixRows() uint32 {
	if len(b.prefixes) == 0 {
		return 0
	}
	return b.prefixes[len(b.prefixes)-1].rows
}

// canResume reports whether an unfinished, unverified import can go on by its chunks' numbers. It can't if a later import
// or fill may have brought some of its events, or if the rows that it left out are in another place.
func (b *notebook) canResume(n *note) bool {
	since := b.earlier[slices.Index(b.earlier, n):]
	if slices.ContainsFunc(since, func(later *note) bool { return later.kind == noteFill && later.period.Overlaps(n.period) }) {
		return false
	}
	for later := range b.importsInForce(n.period) {
		if later == n {
			break
		}
		if slices.ContainsFunc(later.sample, func(s sampled) bool { return slices.Contains(n.sample, s) }) {
			return false
		}
	}
	return n.firstRow == 0 || slices.ContainsFunc(b.prefixes, func(p *note) bool { return p.rows == n.firstRow })
}

// refuseBeforeImportEnds refuses a fill after which an unfinished import could not be resumed. See canResume and leavesOutCompleteType.
func (j *Job) refuseBeforeImportEnds(book *notebook, targets []*target) error {
	for n := range book.importsInForce(codec.Period{To: math.MaxInt64}) {
		leavesOut := func(t *target) bool {
			return n.rows > 0 && t.entity.AddedIn > n.version && (t.FirstSeen || n.period.To > j.neededFrom(t))
		}
		mayRepeat := n.kind == noteUnverifiedImport && n.period.Overlaps(j.rows.period)
		if !n.Done && !j.options.Force && (mayRepeat || slices.ContainsFunc(targets, leavesOut)) {
			return j.refuseForRepair(n.period, "an import of events from %s to %s began and didn't end, and couldn't be finished after this fill. "+
				"Run that import again, and then this command, with files that have its events too. If you no longer have its files, run a repair %s",
				formatTime(n.period.From), formatTime(n.period.To-1), withAllEvents)
		}
	}
	return nil
}

// leavesOutCompleteType reports whether asOfVersion has dropped updates that some object of a newer entity type is taken to have.
func (j *Job) leavesOutCompleteType() bool {
	for _, entity := range j.codec.Layout().Entities {
		if entity.AddedIn <= j.version {
			continue
		}
		for _, slot := range entity.Slots {
			kept := slot.FirstSeen || j.rows.period.To > horizon(&slot.Object, j.ledgers[0].Now)
			if kept && slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool {
				return l.Lacking[codec.ObjectRef{Entity: entity.ID, Object: slot.ID}] < j.rows.period.To
			}) {
				return true
			}
		}
	}
	return false
}

// chunkUpdates returns how many updates make a chunk of about batchBytes, and never of much more.
func (j *Job) chunkUpdates() uint32 {
	var bytes, count int64
	for shard := range j.spool.shards {
		bytes += j.spool.size(shard)
		count += int64(j.spool.shards[shard].count)
	}
	return uint32(max(min(int64(j.batchBytes)*count/bytes, 16*batchBytes/int64(j.rows.largestUpdate)), 1))
}
