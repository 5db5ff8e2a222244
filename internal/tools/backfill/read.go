package backfill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// selection is the part of the files that a job is for.
type selection struct {
	period codec.Period
	// inTopics takes the place of period for the records of topics.
	inTopics codec.Period
	only     []string        // objects, or none for all
	fills    bool            // the updates end with their earlier fingerprints, for findFillOverlaps
	keys     map[string]bool // encoded keys, or nil for all
	// watched has, by shard and entity type, the times whose updates are kept as bystanders if they aren't selected. It may be nil.
	watched []map[schema.EntityID]codec.Period
}

// encoded is a batch of rows, encoded for the shards.
type encoded struct {
	fates         []fate
	runs          []spoolRun // by shard
	probes        []spoolRun // by shard; see addProbes
	period        codec.Period
	bystanders    []spoolRun // by shard
	extent        codec.Period
	precision     precision
	largestUpdate int
	bad           []BadRow
	shown         []string

	// Of the current row:
	updates []codec.Update
	bytes   []byte
}

var encodedPool = sync.Pool{New: func() any { return new(encoded) }}

// shownEvents is how many events a dry run shows of each file.
const shownEvents = 3

// read checks every row, reports the invalid ones, and spools the updates of those that are selected.
func (j *Job) read(ctx context.Context, selected selection) error {
	var size, before int64
	for _, source := range j.sources {
		size += source.Size
	}
	j.enter(Reading, size)
	j.spool, j.bystanders, j.absent = newSpool(j.codec.Shards()), newSpool(j.codec.Shards()), map[string]string{}
	if _, err := j.codec.NewHistoryEncoder(selected.only); err != nil {
		return err
	}
	probes := newSpool(j.codec.Shards())
	defer probes.close()
	files := ingest.NewFiles(j.codec.Schema(), &j.options.Mapping)
	for _, source := range j.sources {
		if err := j.readFile(ctx, files, source, &selected, probes, before); err != nil {
			return fmt.Errorf("%s: %w", source.Name, err)
		}
		before += source.Size
	}
	if err := j.checkFiles(files); err != nil {
		return err
	}
	if err := j.readTopics(ctx, selected, probes); err != nil {
		return err
	}
	j.rows.skipped = make([]uint64, len(j.rows.fates)/64+1)
	return j.askProbes(ctx, probes)
}

func (j *Job) checkFiles(files *ingest.Files) error {
	if len(j.sources) == 0 {
		return nil
	}
	notes, err := files.Check()
	for _, note := range notes {
		j.note(j.sources[len(j.sources)-1].Name, "%s", note)
	}
	if _, isLack := errors.AsType[ingest.LackError](err); isLack { // that matters only in a file with selected rows
		return nil
	}
	return err
}

func (j *Job) readFile(ctx context.Context, files *ingest.Files, source ingest.Source, selected *selection, probes *spool, bytesBefore int64) error {
	reader, err := files.Open(source)
	if err != nil {
		return err
	}
	shown, hasSelected := 0, false
	encode := func(rows []ingest.Row) *encoded { return j.encode(rows, selected) }
	err = ingest.Read(ctx, reader, encode, func(batch *encoded) error {
		defer encodedPool.Put(batch)
		j.done.Store(bytesBefore + reader.BytesRead())
		j.show(batch, BadRow{File: source.Name, Header: reader.Header()}, &shown)
		hasSelected = hasSelected || !batch.period.Empty()
		return j.keep(batch, probes)
	})
	for _, note := range reader.Notes() {
		j.note(source.Name, "%s", note)
	}
	if hasSelected {
		if j.lack == nil && reader.Lack() != nil {
			j.lack = refuse("%v", reader.Lack())
		}
		for _, field := range reader.Absent() {
			j.absent[field] = source.Name
		}
	}
	return err
}

// show reports a batch's bad rows, which are from the same place as origin, and its events until a source has shown enough.
func (j *Job) show(batch *encoded, origin BadRow, shown *int) {
	for _, row := range batch.bad {
		if origin.Line, origin.Text, origin.Cause = row.Line, row.Text, row.Cause; j.options.OnBadRow != nil {
			j.options.OnBadRow(origin)
		}
	}
	for _, event := range batch.shown[:min(len(batch.shown), shownEvents-*shown)] {
		j.options.OnEvent(event)
		*shown++
	}
}

func (j *Job) keep(batch *encoded, probes *spool) error {
	first := len(j.rows.fates)
	if int64(first+len(batch.fates)) > math.MaxUint32 {
		return fmt.Errorf("there are more than %d rows: give fewer files at a time", uint32(math.MaxUint32))
	}
	j.rows.fates = append(j.rows.fates, batch.fates...)
	j.rows.period = j.rows.period.Hull(batch.period)
	j.rows.extent = j.rows.extent.Hull(batch.extent)
	j.rows.largestUpdate = max(j.rows.largestUpdate, batch.largestUpdate)
	j.rows.precision = max(j.rows.precision, batch.precision)
	for shard := range batch.runs {
		if err := errors.Join(j.spool.add(shard, first, &batch.runs[shard]), probes.add(shard, first, &batch.probes[shard]),
			j.bystanders.add(shard, first, &batch.bystanders[shard])); err != nil {
			return fmt.Errorf("writing a temporary file in %s, which TMPDIR can change: %w", os.TempDir(), err)
		}
	}
	return nil
}

// encode runs on many goroutines at once.
func (j *Job) encode(rows []ingest.Row, selected *selection) *encoded {
	b := encodedPool.Get().(*encoded)
	b.reset(j.codec.Shards())
	encoder, _ := j.codec.NewHistoryEncoder(selected.only) // read has already checked this error
	if selected.fills {
		encoder.TellAllFingerprints()
	}
	horizons := j.horizons()
	hasErasures := slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool { return l.ErasedUpTo > 0 })
	for i := range rows {
		row := &rows[i]
		f, err := j.encodeRow(b, i, encoder, row, selected)
		if err != nil {
			b.bad = append(b.bad, BadRow{Line: row.Line, Text: row.Text, Cause: err.Error()})
		} else {
			b.extent = b.extent.Hull(codec.Period{From: row.Event.Time.UnixMilli(), To: row.Event.Time.UnixMilli() + 1})
			b.precision = max(b.precision, precisionOf(row.Event.Time.UnixMilli()))
		}
		if f == 0 {
			time := row.Event.Time.UnixMilli()
			b.period = b.period.Hull(codec.Period{From: time, To: time + 1})
			for _, u := range b.updates {
				b.runs[u.Shard].add(i, u.Data)
				b.largestUpdate = max(b.largestUpdate, len(u.Data))
			}
			if hasErasures {
				j.addProbes(b, i, row.Values, time)
			}
			if !slices.ContainsFunc(b.updates, func(u codec.Update) bool { return time >= horizons[u.Entity] }) {
				f = tooOld
			}
			if j.options.DryRun && j.options.OnEvent != nil && len(b.shown) < shownEvents {
				b.shown = append(b.shown, ingest.Show(j.codec.Schema(), row.Event))
			}
		}
		b.fates = append(b.fates, f)
	}
	return b
}

func (b *encoded) reset(shards int) {
	*b = encoded{
		fates: b.fates[:0], runs: emptyRuns(b.runs, shards), probes: emptyRuns(b.probes, shards),
		bystanders: emptyRuns(b.bystanders, shards), updates: b.updates, bytes: b.bytes,
	}
}

// emptyRuns reuses the memory of some runs.
func emptyRuns(runs []spoolRun, shards int) []spoolRun {
	runs = slices.Grow(runs[:0], shards)[:shards]
	for i := range runs {
		runs[i] = spoolRun{records: runs[i].records[:0]}
	}
	return runs
}

// encodeRow sets b.updates to the row's selected updates. If there are none, the fate that it returns says why.
func (j *Job) encodeRow(b *encoded, index int, encoder *codec.Encoder, row *ingest.Row, selected *selection) (fate, error) {
	time := row.Event.Time.UnixMilli()
	switch _, isKeyless := errors.AsType[ingest.KeylessError](row.Err); {
	case isKeyless && selected.keys == nil && selected.period.Contains(time):
		return invalid | keyless, row.Err
	case row.Err != nil && j.mayPrecedeRule(encoder, row, selected):
		return invalid | perhapsSaved, row.Err
	case row.Err != nil:
		return invalid, row.Err
	case !selected.period.Contains(time) && selected.watched == nil:
		return outside, nil
	case selected.period.Contains(time) && time > j.ledgers[0].Now+api.MaxEarliness.Milliseconds():
		return invalid, fmt.Errorf("time: %s is in the future; check its time zone and its unit", formatTime(time))
	}
	j.codec.Schema().BindDropped(row.Values, row.Event.Fields)
	b.updates, b.bytes = encoder.AppendBound(b.updates[:0], b.bytes[:0], row.Values, time)
	if j.version < j.codec.Schema().Version {
		b.updates = j.asOfVersion(b.updates, encoder, row.Values, time)
	}
	if selected.watched != nil { // only a repair has bystanders, or keys
		b.updates = slices.DeleteFunc(b.updates, func(u codec.Update) bool {
			key, _, _ := codec.SplitUpdate(u.Data)
			unselected := !selected.period.Contains(time) || selected.keys != nil && !selected.keys[string(key)]
			if unselected && selected.watched[u.Shard][u.Entity].Contains(time) {
				b.bystanders[u.Shard].add(index, u.Data)
			}
			return unselected
		})
	}
	if len(b.updates) == 0 {
		return outside, nil
	}
	return 0, nil
}

// horizons returns, by the ID of an entity type, the time of the oldest event that any of its objects keeps.
func (j *Job) horizons() []int64 {
	horizons := slices.Repeat([]int64{math.MaxInt64}, int(j.codec.Schema().LastEntity)+1)
	for _, entity := range j.codec.Layout().Entities {
		for i := range entity.Slots {
			horizons[entity.ID] = min(horizons[entity.ID], horizon(&entity.Slots[i].Object, j.ledgers[0].Now))
		}
	}
	return horizons
}

// horizon returns the start of an object's longest window.
func horizon(o *schema.Object, now int64) int64 { return codec.Horizon(o, now) }
