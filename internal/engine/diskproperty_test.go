package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// twins gives one log to two copies. The rig's keeps everything in memory, and is never swept or loaded. The other's schema
// moves objects to disk and back, and it is merged, swept, saved and loaded at random moments.
type twins struct {
	*world
	disk   *disktest.Disk
	onDisk map[string]bool // by entity type and object
	limit  int             // of the sequence `recent`
	log    []Job           // as the other copy has it, since its snapshot's cut

	merger
	transfers bool // the snapshot under way goes to a new disk

	backups  [2][][]byte
	backedUp *codec.Codec
	stream   codec.Position
}

func TestAShardOnDiskEqualsOneInMemory(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newTwins(t, seed)
			for step := range 300 {
				w.act()
				w.disturb()
				w.compareAnswers()
				if step%16 == 0 {
					w.compareDigests()
				}
			}
			w.finish()
		})
	}
}

func newTwins(t *testing.T, seed uint64) *twins {
	w := &twins{disk: new(disktest.Disk), onDisk: map[string]bool{}, limit: 5}
	w.world = &world{random: rand.New(rand.NewPCG(seed, 39)), otherPool: NewSeededPool([32]byte{1})}
	w.rig = &rig{t: t, pool: NewSeededPool([32]byte{}), now: noon}
	if seed%2 == 0 {
		w.otherPool.inlineBytes, w.otherPool.entryBytes = alwaysInlineBytes, 16<<10
	}
	if seed%3 == 1 {
		w.otherPool.spillBytes = 1000
	}
	w.otherPool.UseSmallFiles(64 << 10 << (seed % 4))
	w.shard, w.other = NewShard(w.pool, testSecret, 0, 1), NewShard(w.otherPool, testSecret, 0, 1)
	t.Cleanup(w.shard.Close)
	w.other.UseDisk(w.disk)
	w.onEntry = w.mirror
	w.must(codec.SetRules(codec.NewestRules))
	for range seed % 3 * 30 {
		w.moveOne(mustParse(t, w.schemaText()))
	}
	w.useSchema(mustParse(t, w.schemaText()))
	w.must(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, HeldIDs: 1 << 20, Partitions: make([]codec.Partition, 1)}, 0))
	return w
}

func (w *twins) schemaText() string {
	longer := strings.NewReplacer(
		"keep: 3m", []string{"keep: 3m", "keep: 2h"}[min(w.random.IntN(4), 1)],
		"keep: 10m", "keep: 1h", "keep: 20m", "keep: 90m", "limit: 20}", fmt.Sprint("limit: ", w.limit, "}"),
	)
	return longer.Replace(withNewestTypes(randomSchema(w.random))) +
		"      net: {counter: {sum: score, at: paid_at}, bucket: 10m, keep: 3h}\n" +
		"      full: {distinct: {of: item, first_seen: true, max_members: 3}, bucket: 10m, keep: 1h}\n" +
		"      hourly: {counter: {sum: amount}, bucket: 1h, keep: 3h}\n" +
		"      carted: {distinct: {of: cart, first_seen: true}, bucket: 10m, keep: 1h}\n" +
		"      by_item: {counter: {sum: amount, by: item, max_members: 300}, bucket: 10m, keep: " + []string{"1h", "3h"}[w.random.IntN(2)] + "}\n" +
		"      by_kind: {counter: {by: kind}, bucket: 15s, keep: " + []string{"1h", "3h"}[w.random.IntN(2)] + "}\n" +
		"      short: {distinct: {of: item, first_seen: true}, bucket: 1m, keep: 3m}\n"
}

func (w *twins) moveOne(s *schema.Schema) {
	e := &s.Entities[min(w.random.IntN(8), 1)]
	w.onDisk[e.Name+"."+e.AllObjects()[w.random.IntN(len(e.AllObjects()))].Name] = !w.chance(5)
}

// mirror gives the other copy an entry that the rig's has applied.
func (w *twins) mirror(job Job) {
	if r := codec.NewReader(job.Data); r.More() && codec.KindOf(r.Bytes()) == codec.KindSetSchema {
		moved := disktest.OnDisk(w.codec.Schema(), func(entity string, o schema.Object) bool { return w.onDisk[entity+"."+o.Name] })
		job.Data = codec.AppendCommand(nil, codec.SetSchema(moved))
	}
	if w.chance(2) {
		w.noError(w.withPages(func(pages *Pages) error { return w.other.Adopt(job.Data, pages) }))
	}
	w.log = append(w.log, job)
	w.replay(w.other, w.log[len(w.log)-1:])
	w.noError(w.other.Err())
}

func (w *twins) noError(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("at entry %d: %v", w.index, err)
	}
}

// withPages lets the engine read for itself, or else reads for it.
func (w *twins) withPages(try func(*Pages) error) error {
	if w.chance(3) {
		return try(nil)
	}
	return w.other.device.supply(nil, try)
}

func (w *twins) act() {
	w.pass(int64(w.skewed(400_000)) - 20)
	switch n := w.random.IntN(200); {
	case n < 110:
		w.apply(w.live(w.racingEvents()...))
	case n < 130:
		w.apply(w.chunk(api.Import{Job: "history", Chunk: uint64(w.serial), Events: w.eventsOf(w.now-7*hour, w.now), Disjoint: true}))
	case n < 140:
		w.sendStream(w.eventsOf(w.now-int64(w.skewed(int(hour)))-1, w.now))
	case n < 145:
		w.fill()
	case n < 157:
		for range w.skewed(12) {
			w.moveOne(w.codec.Schema())
		}
		w.limit += w.skewed(4)
		w.evolve(w.schemaText())
	case n < 167:
		w.eraseUser()
	case n < 175:
		w.redact()
	case n < 183:
		w.repair()
	case n < 186:
		w.apply((&codec.RepairStep{Action: codec.RepairSplit, Version: w.codec.Schema().Version, Run: 1}).Command())
	case n < 188:
		w.now -= w.random.Int64N(hour)
		w.must(codec.Rewind())
	case n < 190:
		w.backUpOrRestore()
	default:
		w.pass(w.random.Int64N(hour))
	}
	if !w.chance(8) { // or answers would be incomplete, whatever else is so
		w.sendStream(nil)
	}
}

func (w *twins) eventsOf(from, to int64) (events []api.Event) {
	for range 1 + w.skewed(250) {
		events = append(events, w.newEvent(from+w.random.Int64N(to-from)))
	}
	return events
}

func (w *twins) addUpdates(builder *codec.Builder, events []api.Event) {
	for _, e := range events {
		for _, u := range w.updatesOf(e) {
			builder.Add(u.Data)
		}
	}
}

func (w *twins) sendStream(events []api.Event) {
	var builder codec.Builder
	builder.Reset(w.codec.NewEncoder())
	w.addUpdates(&builder, events)
	progress := codec.Progress{Stream: 1, Disjoint: true, Offsets: slices.Repeat([]int64{w.stream.Offset}, builder.Len())}
	to := codec.Position{Offset: w.stream.Offset + 1, Clock: w.now}
	progress.Stretches = []codec.Stretch{{From: w.stream.Offset, To: to, Updates: len(progress.Offsets)}}
	w.apply(builder.AppendStream(nil, &progress))
	w.stream = w.shard.Streams()[0].Partitions[0].Position
}

func (w *twins) fill() {
	objects := w.codec.Schema().Entity("user").Objects
	name := "user." + objects[w.random.IntN(len(objects))].Name
	w.apply(w.chunk(api.Import{Job: name, Chunk: uint64(w.serial), Only: []string{name}, Events: w.eventsOf(w.now-4*hour, w.now)}))
	if w.chance(2) {
		w.markFilled(time.UnixMilli(w.now-day), name)
	}
}

func (w *twins) eraseUser() {
	user := fmt.Sprint("u", w.skewed(900))
	key, _ := w.codec.Key("user", []string{user})
	holder, _ := w.codec.Key("pair", []string{user, "-2"})
	erasure := codec.Erasure{Version: w.codec.Schema().Version, Action: codec.DropEntity, Key: key, Time: w.now - w.random.Int64N(hour)}
	if w.chance(2) {
		w.erase("user", user)
		erasure.Time = max(w.now, w.shard.store.newest)
	}
	w.apply(erasure.Command())
	erasure.Action, erasure.Key = codec.DropHolder, holder
	w.apply(erasure.Command())
}

// redact removes a value wherever the other copy finds it. Then the rig's copy, which has applied the same, must have it in no answer.
func (w *twins) redact() {
	field, value := w.codec.Schema().Field("item").ID, fmt.Sprint("i", w.skewed(20))
	_, hash, _ := w.codec.MentionHashes(field, value)
	mentions := codec.NewMentions(field, []uint64{hash})
	search := codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}
	for _, part := range w.list(w.other, search) {
		part.Seen = w.now + day
		w.must((&codec.Redaction{Version: w.codec.Schema().Version, Field: field, Parts: []codec.Part{part}}).Command())
	}
	st := w.shard.store
	for _, part := range w.list(w.shard, search) {
		o := st.entityOf(part.Key).object(part.Object)
		if o.inputKind == inputMember {
			continue // a set keeps an erased member's row
		}
		for _, item := range st.keptItems(new(st.viewOf(part.Key, o))) {
			if found, _, _ := st.mentionAt(o, item.Cells, o.columnOf(field)); found == hash {
				w.t.Fatalf("at entry %d, the search has missed %s in %s of %q", w.index, value, o.Name, part.Key)
			}
		}
	}
}

// list goes through a listing, while the other copy is merged and its entities are adopted.
func (w *twins) list(shard *Shard, q codec.Inspection) (parts []codec.Part) {
	ask := func(q codec.Inspection) ([]byte, error) {
		if shard == w.other && w.chance(4) {
			w.stepMerges()
			key, _ := w.codec.Key("user", []string{w.user()})
			w.other.change(func() { w.other.store.adopt(key) })
		}
		return w.read(shard, q.Query(), nil), nil
	}
	w.noError(q.EachPart(ask, func(part codec.Part) error {
		parts = append(parts, part)
		return nil
	}))
	return parts
}

func (w *twins) repair() {
	st, to := w.shard.store, w.now-11*minute-w.random.Int64N(hour)
	step := codec.RepairStep{Version: st.schema.Version, Run: w.index, Revision: st.revision, Period: codec.Period{From: to - 1 - int64(w.skewed(int(hour))), To: to}}
	if w.chance(3) {
		step.Key, _ = w.codec.Key("user", []string{w.user()})
	}
	if w.apply(step.Command())[0] != codec.Saved {
		return
	}
	contents := codec.Inspection{Kind: codec.InspectContents, Period: step.Period, Key: step.Key}
	preview := func(shard *Shard, parts []codec.Part) []byte {
		return w.read(shard, codec.Inspection{Kind: codec.InspectRemoval, Period: step.Period, Batch: codec.AppendParts(nil, parts)}.Query(), nil)
	}
	parts, listed := w.list(w.other, contents), map[string]bool{}
	for _, part := range parts {
		listed[string(codec.AppendParts(nil, []codec.Part{part}))] = true
	}
	for _, part := range w.list(w.shard, contents) { // it may also have parts that have expired
		if one := []codec.Part{part}; !listed[string(codec.AppendParts(nil, one))] {
			if removed, _ := codec.ParseRemovalPreview(preview(w.shard, one), 1); removed.Replaced[0] > 0 && part.Row != codec.OverflowRow {
				w.t.Fatalf("at entry %d, the listing lacks %+v", w.index, part)
			}
		}
	}
	removals := w.codec.NewPartBatch(func(parts []codec.Part) error {
		// A preview shows an overflow mark that has expired, until the sweep drops it.
		rows := slices.DeleteFunc(slices.Clone(parts), func(p codec.Part) bool { return p.Row == codec.OverflowRow })
		if !bytes.Equal(preview(w.shard, rows), preview(w.other, rows)) {
			w.t.Fatalf("at entry %d, the previews differ", w.index)
		}
		step.Action, step.Parts = codec.RepairRemove, parts
		step.Number++
		w.must(step.Command())
		return nil
	})
	for _, part := range parts {
		w.noError(removals.Add(part))
	}
	w.noError(removals.Flush())
	var builder codec.Builder
	builder.ResetImport(w.codec, codec.ChunkHeader{Mode: codec.Repairing, Job: step.Run, Number: step.Number + 1})
	w.addUpdates(&builder, w.eventsOf(step.Period.From, to))
	w.apply(builder.AppendTo(nil))
	step.Action, step.Parts, step.Number = codec.RepairEnd, nil, step.Number+2
	w.must(step.Command())
}

// backUpOrRestore restores each copy from a backup of its own kind.
func (w *twins) backUpOrRestore() {
	if w.backups[0] == nil {
		if w.snapshot == nil {
			w.backedUp = w.codec
			w.backups = [2][][]byte{drain(w.shard.Snapshot()), withFiles(w.disk, w.other.Files(), drain(w.other.Snapshot()))}
		}
		return
	}
	w.must(codec.RestoreBegin())
	for number := range uint64(max(len(w.backups[0]), len(w.backups[1]))) {
		page := func(side int) []byte {
			return codec.RestorePage(number, slices.Concat(w.backups[side][min(int(number), len(w.backups[side])):min(int(number)+1, len(w.backups[side]))]...))
		}
		w.onEntry = func(job Job) {
			job.Data = codec.AppendCommand(nil, page(1))
			w.mirror(job)
		}
		w.must(page(0))
		w.disturb()
	}
	w.onEntry, w.backups, w.codec = w.mirror, [2][][]byte{}, w.backedUp
	w.must(codec.RestoreEnd())
	w.must(codec.Vouch(w.now + day))
	w.stream = w.shard.Streams()[0].Partitions[0].Position
}

// withFiles appends the pages of a snapshot's files.
func withFiles(disk *disktest.Disk, files []File, pages [][]byte) [][]byte {
	for _, f := range files {
		pages = slices.AppendSeq(append(pages, AppendFileHeader(nil, f)), slices.Chunk(disk.File(f.ID), 50_000))
	}
	return pages
}

// merger drives a shard's merges, a step at a time.
type merger struct {
	merge           *Merge
	file            []byte
	files           uint64
	done, committed bool
}

// step reports false if no merge is under way or due.
func (m *merger) step(s *Shard, supply func(try func(*Pages) error) error) (more bool, err error) {
	switch {
	case m.merge == nil:
		m.files++
		m.merge = s.Merge(m.files, s.Stamp(), true)
		return m.merge != nil, nil
	case !m.done:
		err = supply(func(pages *Pages) (err error) {
			m.file, m.done, err = m.merge.Next(m.file, pages)
			return err
		})
	case !m.committed:
		m.committed, err = true, errors.Join(s.device.Put(m.files, m.file), m.merge.Commit())
	case !m.merge.Evict():
		m.abandon()
	}
	if errors.Is(err, ErrMergeOvertaken) {
		m.abandon()
		return true, nil
	}
	return true, err
}

func (m *merger) abandon() {
	if m.merge != nil {
		m.merge.Close()
	}
	*m = merger{files: m.files}
}

func (w *twins) stepMerges() {
	if w.chance(60) {
		w.abandon()
	}
	if w.files%3 == 1 { // memory has no room for returning objects
		w.other.pool.LimitReturns(0)
		defer w.other.pool.LimitReturns(math.MaxInt64)
	}
	for range w.skewed(40) {
		_, err := w.step(w.other, w.withPages)
		w.noError(err)
	}
}

func (w *twins) disturb() {
	for range w.skewed(30) {
		w.other.Sweep()
	}
	if w.chance(10) {
		w.other.BeginPurge()
	}
	if w.chance(10) {
		w.noError(w.other.Adopt(nil, nil))
	}
	if w.index/150%3 != 0 { // in the other periods, deferred updates pile up over several eras
		w.stepMerges()
	}
	switch {
	case w.snapshot == nil && w.chance(5):
		w.snapshot, w.pages, w.log, w.transfers = w.other.Snapshot(), nil, nil, w.chance(2)
	case w.snapshot != nil && w.chance(2):
		page, done := w.snapshot.next(nil, 100_000)
		if w.pages = append(w.pages, page); done {
			w.restartOther()
		}
	}
}

func (w *twins) restartOther() {
	if w.transfers {
		w.pages, w.disk = withFiles(w.disk, w.snapshot.Files(), w.pages), new(disktest.Disk)
	}
	if w.other.serving() {
		checkAccounts(w.t, w.other)
	}
	w.snapshot.Close()
	w.abandon()
	w.other.Close()
	w.snapshot, w.other = nil, loadWithDisk(w.t, w.otherPool, w.disk, w.pages)
	w.replay(w.other, w.log)
}

func (w *twins) read(shard *Shard, query []byte, pending *Overlay) (answer []byte) {
	w.t.Helper()
	w.noError(w.withPages(func(pages *Pages) (err error) {
		var deferred DeferredReductions
		before := shard.Bytes()
		answer, _, err = shard.ReadDeferring(nil, codec.ParseQuery(query), pending, pages, w.now, &deferred)
		if shard.Bytes() != before {
			w.t.Fatalf("at entry %d, a read has changed the shard", w.index)
		}
		answer, err = deferred.Finish(answer, err)
		if errors.Is(err, ErrNeedsPages) && w.chance(50) { // the file may be replaced while the read is parked
			w.stepMerges()
		}
		return err
	}))
	return answer
}

func (w *twins) compareAnswers() {
	var events []api.Event
	if w.chance(4) {
		events = w.racingEvents()
	}
	waiting := [2]*waitingEvents{w.wait(events...), w.wait(events...)}
	for range 30 {
		var plan codec.Plan
		q, _ := w.anyQuestion()
		w.codec.Plan(&plan, []api.Question{q})
		if events != nil {
			w.codec.SaveAfter(&plan, w.updatesOf(events[0]))
		}
		query := &plan.Queries[0]
		want, got := w.read(w.shard, query.Data, waiting[0].overlayOf(query.Key())), w.read(w.other, query.Data, waiting[1].overlayOf(query.Key()))
		spell := func(data []byte) string {
			answers := make([]api.Answer, 1)
			if err := query.Decode(data, answers); err != nil {
				w.t.Fatal(err)
			}
			return fmt.Sprint(query.Verdict, " ", show(answers[0]), answers[0].Reason)
		}
		if !bytes.Equal(got, want) && spell(got) != spell(want) {
			w.t.Fatalf("at entry %d, %+v got\n%s, want\n%s\non disk: %v", w.index, q, spell(got), spell(want), slices.Sorted(maps.Keys(w.onDisk)))
		}
	}
}

func (w *twins) compareDigests() {
	if w.other.Digest() != w.shard.Digest() {
		w.t.Fatalf("the digests differ at entry %d: %v", w.index, w.other.Err())
	}
}

// finish checks that memory and the files are empty once everything has expired.
func (w *twins) finish() {
	w.compareDigests()
	if w.snapshot != nil {
		w.snapshot.Close()
	}
	if len(w.other.Files()) == 0 {
		w.t.Log("the run has ended without a file")
	}
	w.abandon()
	w.pass(3 * day)
	w.erase("user", "nobody")
	for range 3 {
		sweepAll(w.other)
	}
	w.other.BeginPurge()
	w.mergeAll(w.t, w.other)
	sweepAll(w.other)
	w.compareDigests()
	if stats := w.other.Stats(); stats.Entities != 0 || stats.FiledEntities != 0 || len(w.other.store.disk.eras) > 0 {
		w.t.Errorf("after everything expired, %d entities are in memory and %d in files, and %d eras are kept",
			stats.Entities, stats.FiledEntities, len(w.other.store.disk.eras))
	}
	w.other.Close()
	if w.otherPool.Used() != 0 {
		w.t.Errorf("%d bytes leaked", w.otherPool.Used())
	}
}

func (m *merger) mergeAll(t testing.TB, s *Shard) {
	t.Helper()
	for more := true; more; {
		var err error
		if more, err = m.step(s, func(try func(*Pages) error) error { return try(nil) }); err != nil {
			t.Fatal(err)
		}
	}
}
