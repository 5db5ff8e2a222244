package backfill

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A ledger finds events by their time, so it can't recognise a file whose times have been corrected. For that, each job
// stores a note in the catalog, with the times of a sample of its updates. The sample is of those with the lowest
// hashes of ID and key, so two files that share events also share a part of their samples.

const (
	// sampleSize is how many events a note names. A smaller file has them all.
	sampleSize = 256
	// shortSampleSize is how many of them the catalog keeps in an old note, which is enough to recognise the same file.
	shortSampleSize = 8
)

// sampled is an update's name, and its time.
type sampled struct {
	name uint64
	time int64
}

type noteKind byte

const (
	noteImport           noteKind = iota
	noteUnverifiedImport          // with Disjoint or Force, of rows that the ledger couldn't show to be new
	notePeriodRepair
	noteEntityRepair
	noteFill
	noteDisplaced // has only the period in which the next repair leaves displaced events missing
)

// These flags stand beside the kind, in a note's first byte.
const (
	noteDerivedIDs = 0x80
	noteHasPlan    = 0x40
)

func (k noteKind) isImport() bool { return k == noteImport || k == noteUnverifiedImport }

type note struct {
	admin.Job
	plan
	kind       noteKind
	derivedIDs bool // the rows' IDs were made from other columns
	period     codec.Period
	content    codec.Tally // of all the job's updates
	sample     []sampled
}

// notePrefix distinguishes notes from the catalog's records of HTTP imports, and of the first release's imports.
const notePrefix = admin.NotePrefix

// encode writes the note with its first events, so that a shorter sample gives a prefix of a longer one.
func (n *note) encode(events int) []byte {
	span := codec.Span{Tally: n.content}
	first := byte(n.kind)
	if n.derivedIDs {
		first |= noteDerivedIDs
	}
	if n.rows > 0 {
		first |= noteHasPlan
	}
	data := span.AppendTo(n.period.AppendTo([]byte{first}))
	if n.rows > 0 {
		data = appendPair(appendPair(data, n.rows, n.version), n.firstRow, n.chunkUpdates)
	}
	for _, s := range n.sample[:min(events, len(n.sample))] {
		data = codec.AppendTime(binary.LittleEndian.AppendUint64(data, s.name), s.time)
	}
	return data
}

// appendPair writes two numbers of a plan in the shape of a sampled update, as the notes in catalogs and backups have them.
func appendPair(data []byte, a, b uint32) []byte {
	return codec.AppendTime(binary.LittleEndian.AppendUint64(data, uint64(a)<<32|uint64(b)), 0)
}

func readPair(r *codec.Reader) (a, b uint32) {
	both, _ := r.Uint64(), r.Time()
	return uint32(both >> 32), uint32(both)
}

func decodeNote(job admin.Job) (n *note, ok bool) {
	r := codec.NewReader(job.Note)
	first := r.Byte()
	n = &note{Job: job, kind: noteKind(first &^ (noteDerivedIDs | noteHasPlan)), derivedIDs: first&noteDerivedIDs != 0, period: r.Period(), content: r.Span().Tally}
	if first&noteHasPlan != 0 {
		n.rows, n.version = readPair(&r)
		n.firstRow, n.chunkUpdates = readPair(&r)
	}
	for r.More() {
		n.sample = append(n.sample, sampled{r.Uint64(), r.Time()})
	}
	return n, r.Done() && strings.HasPrefix(job.Name, notePrefix)
}

// notebook has the notes of earlier jobs, and the draft of this job's note.
type notebook struct {
	earlier []*note        // oldest first
	newest  string         // the name of the catalog's last job
	repairs []codec.Period // of those that are repairs
	known   map[uint64]knownEvent
	// restores are those of backups, oldest first.
	restores []restore
	// filled has what earlier fills have counted in their files.
	filled []eventCounts
	// repaired has the events that have left known for a repair of their time, which may have loaded them again.
	repaired map[uint64]knownEvent
	// beforeForeign is how many of earlier precede the catalog's last job that has no note, such as an import over HTTP.
	beforeForeign int
	// unrecordedBefore is the event time before which the notes may lack an import, since the catalog was recovered.
	unrecordedBefore int64
	// prefixes are the imports whose files had just the first rows of this job's, shortest first.
	prefixes []*note
	// retimed covers the periods of the imports that had all the events of this job's files, or of their first rows, and some at other times.
	retimed codec.Period

	mu    sync.Mutex
	draft note
	moved codec.Period // covers the periods of the earlier jobs that had an event of these files at another time
	// example is one such event's earlier time, and its time now.
	example [2]int64
	// halfLoaded says that an unfinished import had an event of these files, so that only some of its entities may have it.
	halfLoaded bool
}

type knownEvent struct {
	time int64
	note *note
}

func (j *Job) readNotes(ctx context.Context) (*notebook, error) {
	if err := j.markRecovery(ctx); err != nil {
		return nil, err
	}
	var jobs []admin.Job
	if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		jobs, err = j.catalog.Jobs(ctx)
		return err
	}); err != nil {
		return nil, fmt.Errorf("listing earlier imports: %w", err)
	}
	b := &notebook{known: map[uint64]knownEvent{}, repaired: map[uint64]knownEvent{}, unrecordedBefore: j.unrecordedBefore(jobs)}
	for _, job := range jobs {
		switch {
		case strings.HasPrefix(job.Name, admin.RestoreMarkPrefix):
			b.addRestore(job)
			continue
		case strings.HasPrefix(job.Name, admin.FilledPrefix):
			b.addFilled(job)
			continue
		}
		b.newest = job.Name
		n, ok := decodeNote(job)
		if !ok {
			b.beforeForeign = len(b.earlier)
			continue
		}
		if n.kind == notePeriodRepair && n.Done {
			b.followRepair(n)
		}
		for _, s := range n.sample {
			b.known[s.name] = knownEvent{s.time, n}
		}
		b.earlier = append(b.earlier, n)
		if n.kind == notePeriodRepair || n.kind == noteEntityRepair {
			b.repairs = append(b.repairs, n.period)
		}
		if n.derivedIDs {
			j.derivedIDs = j.derivedIDs.Hull(n.period)
		}
		if !n.kind.isImport() && n.kind != noteDisplaced {
			j.revised = j.revised.Hull(n.period)
		}
	}
	return b, nil
}

// followRepair moves the events of a repair's period from known to repaired. It forgets those of any job of which the
// repair's sample shows an event to be gone.
func (b *notebook) followRepair(repair *note) {
	for name, event := range b.known {
		if repair.period.Contains(event.time) {
			b.repaired[name] = event
			delete(b.known, name)
		}
	}
	removed := map[*note]bool{}
	for name, event := range b.repaired {
		if repair.period.Contains(event.time) && repair.lacks(name) {
			removed[event.note] = true
		}
	}
	maps.DeleteFunc(b.repaired, func(_ uint64, event knownEvent) bool {
		return removed[event.note] && repair.period.Contains(event.time)
	})
}

// lacks reports whether the job certainly had no update of a name. Its sample has all the names up to its last.
func (n *note) lacks(name uint64) bool {
	at, found := slices.BinarySearchFunc(n.sample, name, func(s sampled, name uint64) int { return cmp.Compare(s.name, name) })
	return !found && (at < len(n.sample) || uint64(len(n.sample)) == n.content.Count)
}

// wasRepaired reports whether an earlier job had the update, and a repair since may have kept it.
func (b *notebook) wasRepaired(u *update) bool {
	if len(b.repaired) == 0 {
		return false
	}
	event, found := b.repaired[u.name()]
	return found && event.time == u.time
}

func (b *notebook) reset(period codec.Period, derivedIDs bool) {
	b.draft, b.moved = note{period: period, derivedIDs: derivedIDs}, codec.Period{}
}

// add enters a shard's updates in the draft.
func (b *notebook) add(updates []update) {
	var (
		content codec.Tally
		sample  []sampled
	)
	highest := ^uint64(0) // the highest name that can still enter the sample
	for i := range updates {
		u := &updates[i]
		u.addTo(&content)
		if name := u.name(); name < highest {
			sample = append(sample, sampled{name, u.time})
		}
		if len(sample) == 2*sampleSize {
			sample = lowest(sample)
			highest = sample[sampleSize-1].name
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.draft.content.Merge(content)
	b.draft.sample = lowest(append(b.draft.sample, sample...))
}

func lowest(sample []sampled) []sampled {
	slices.SortFunc(sample, func(a, b sampled) int { return cmp.Compare(a.name, b.name) })
	return sample[:min(len(sample), sampleSize)]
}

// recognise reports whether an earlier job's sample has the update, with the same time. If it has another time, the event
// would count twice, so recognise extends moved, unless a repair is about to remove that time as part of replaced.
func (b *notebook) recognise(u *update, replaced codec.Period) (sameTime bool) {
	if len(b.known) == 0 {
		return false
	}
	event, found := b.known[u.name()]
	if found && event.time != u.time && !replaced.Contains(event.time) {
		b.noteMoved(event.note.period, event.time, u.time)
	}
	if found && event.note.kind.isImport() && !event.note.Done {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.halfLoaded = true
	}
	return found && event.time == u.time
}

// noteMoved records that the cluster has events of the files in another period, and gives one's two times.
func (b *notebook) noteMoved(p codec.Period, earlier, now int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.moved, b.example = b.moved.Hull(p), [2]int64{earlier, now}
}

// importsInForce yields the imports that reach into a period and that no repair may have undone since, newest first.
func (b *notebook) importsInForce(p codec.Period) iter.Seq[*note] {
	return func(yield func(*note) bool) {
		var repairs []*note
		for _, n := range slices.Backward(b.earlier) {
			undoes := func(repair *note) bool { return repair.period.Overlaps(n.period) }
			switch {
			case n.kind == notePeriodRepair || n.kind == noteEntityRepair:
				repairs = append(repairs, n)
			case n.kind.isImport() && n.period.Overlaps(p) && !slices.ContainsFunc(repairs, undoes) && !yield(n):
				return
			}
		}
	}
}

// unfinishedImports returns the imports in force that reach into the draft's period, and haven't ended.
func (b *notebook) unfinishedImports() []*note {
	return slices.DeleteFunc(slices.Collect(b.importsInForce(b.draft.period)), func(n *note) bool { return n.Done })
}

// same returns the note of an earlier import of exactly these events, or nil if there is none or a repair may have undone it since.
func (b *notebook) same() *note {
	for n := range b.importsInForce(b.draft.period) {
		if n.content == b.draft.content {
			return n
		}
	}
	return nil
}

// hasImportOf reports whether an import in force had just the events of this tally.
func (b *notebook) hasImportOf(events codec.Tally) bool {
	for n := range b.importsInForce(b.draft.period) {
		if sameEvents(n.content, events) {
			return true
		}
	}
	return false
}

// resemblesEarlierRelease reports whether an earlier release has imported as many updates, from the same first to the same
// last millisecond. It misread some columns, such as Parquet's JSON, so those may be these rows under other IDs.
func (b *notebook) resemblesEarlierRelease() bool {
	for n := range b.importsInForce(b.draft.period) {
		if n.rows == 0 && n.period == b.draft.period && n.content.Count == b.draft.content.Count {
			return true
		}
	}
	return false
}

// refuseResembling follows resemblesEarlierRelease, which is no proof.
func (j *Job) refuseResembling(p codec.Period) error {
	return j.refuseImport(p, "an import by an earlier release was of the same size and period. That release read some columns differently, so those may be these rows under other IDs. "+
		"If it had other rows, give --force. If it had these, or you can't tell, run a repair %s", withAllEvents)
}

// repeatsRepair reports whether the draft has at least as many updates as the last repair of its period. A note doesn't
// name a repair's entities, so for those the draft must have the same IDs and times, with no import since.
func (b *notebook) repeatsRepair(kind noteKind, p codec.Period) bool {
	for i, n := range slices.Backward(b.earlier) {
		switch {
		case n.kind == noteDisplaced || n.kind == noteFill || !n.period.Overlaps(p):
		case kind == notePeriodRepair && !n.kind.isImport():
			return n.kind == kind && n.period == p && n.content.Count <= b.draft.content.Count
		case kind == noteEntityRepair && n.kind != kind:
			return false
		case n.kind == kind && n.period == p && sameEvents(n.content, b.draft.content):
			return i >= b.beforeForeign
		}
	}
	return false
}

// resumedRepair returns the period of the last unfinished repair that overlaps p, if that had just the draft's events and values.
func (b *notebook) resumedRepair(kind noteKind, p codec.Period) codec.Period {
	for _, n := range slices.Backward(b.earlier) {
		switch isRepair := n.kind == notePeriodRepair || n.kind == noteEntityRepair; {
		case !isRepair || n.Done || !n.period.Overlaps(p):
		case n.kind == kind && n.content == b.draft.content:
			return n.period
		default:
			return codec.Period{}
		}
	}
	return codec.Period{}
}

func sameEvents(a, b codec.Tally) bool { return a.Count == b.Count && a.Identity == b.Identity }

// finish encodes and names the draft.
func (b *notebook) finish(kind noteKind) *note {
	b.draft.kind = kind
	b.draft.finish(b.newest)
	return &b.draft
}

// finish encodes and names a note. lastJob is the name of the catalog's last job.
func (n *note) finish(lastJob string) {
	n.Note, n.ShortNote = n.encode(sampleSize), len(n.encode(shortSampleSize))
	// Shards remember an import's chunks under this name for ever. Hashing the catalog's last job into it gives two
	// concurrent runs the same name, and gives a new name to a run that follows a repair.
	n.Name = fmt.Sprintf("%s%016x", notePrefix, xxh3.Hash(append([]byte(lastJob), n.Note...)))
}

// saveNote writes a note to the catalog. If that has a note of this name already, only Done changes.
func (j *Job) saveNote(ctx context.Context, n *note, done bool) error {
	return j.saveJob(ctx, admin.Job{Name: n.Name, Note: n.Note, ShortNote: n.ShortNote, Done: done, Repair: !n.kind.isImport() && n.kind != noteFill})
}

func (j *Job) saveJob(ctx context.Context, job admin.Job) error {
	if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		_, err := j.catalog.Job(ctx, job)
		return err
	}); err != nil {
		return fmt.Errorf("recording the job in the catalog: %w", err)
	}
	return nil
}
