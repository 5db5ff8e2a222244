package engine

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// family gives the log of the twins' copy on disk to that copy's children.
type family struct {
	*twins
	children []*child
	archived []Job
	drawn    map[codec.Kind]bool
	badField api.Event
}

// child is a shard of a cluster with more shards. It is swept, merged and restarted at random moments.
type child struct {
	*rig
	merger
	disk           *disktest.Disk
	number, shards int
	checkpoint     uint64
	replayed       int // of the family's archived entries
}

func TestChildrenTogetherEqualTheirParent(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFamily(t, seed)
			acts := f.acts()
			for step, turn := range append(f.random.Perm(2*len(acts)), f.random.Perm(2*len(acts))...) {
				f.pass(int64(f.skewed(200_000)))
				acts[turn%len(acts)]()
				f.apply(f.live(f.racingEvents()...))
				f.sendStream(nil)
				f.stepMerges()
				if step > 2*len(acts) || seed%2 == 0 {
					f.catchUp(f.children[f.random.IntN(len(f.children))])
				}
			}
			f.switchOver()
			for _, kind := range replayedKinds {
				if !f.drawn[kind] {
					t.Errorf("no command of kind %d (%v) was drawn", kind, kind)
				}
			}
			for range 10 {
				f.compareAnswers()
				f.saveInBoth()
			}
			f.compareContents()
			f.doubleByBackups()
			f.compareContents()
			for _, c := range f.children {
				f.wantOnlyOwnData(c)
			}
		})
	}
}

func newFamily(t *testing.T, seed uint64) *family {
	f := &family{twins: newTwins(t, seed), drawn: map[codec.Kind]bool{}}
	t.Cleanup(func() {
		f.abandon()
		f.other.Close()
	})
	f.onEntry = func(job Job) {
		f.mirror(job)
		f.archived = append(f.archived, f.log[len(f.log)-1])
		for command := range codec.Commands(job.Data) {
			f.drawn[codec.KindOf(command)] = true
		}
	}
	f.changeSchema()
	shards := codec.Doublings(1)[seed%3]
	for number := range shards {
		f.children = append(f.children, f.newChild(number, shards))
	}
	return f
}

func (f *family) newChild(number, shards int) *child {
	c := &child{rig: &rig{t: f.t, pool: NewSeededPool([32]byte{byte(number)}), now: f.now}, disk: new(disktest.Disk), number: number, shards: shards}
	c.pool.UseSmallFiles(64 << 10)
	c.shard, c.files = NewShard(c.pool, testSecret, number, shards), uint64(shards)<<32
	c.shard.UseDisk(c.disk)
	f.t.Cleanup(func() {
		c.abandon()
		if c.shard.Close(); c.pool.Used() != 0 && !f.t.Failed() {
			f.t.Errorf("%d bytes leaked", c.pool.Used())
		}
	})
	c.must(codec.SetRules(codec.NewestRules))
	return c
}

func (f *family) changeSchema() {
	for range f.skewed(20) {
		f.moveOne(f.codec.Schema())
	}
	f.evolve(strings.Replace(f.schemaText(), "note: string}", `note: string, count: int, twice: {derive: "count * 2"}}`, 1) + `
      twice: {counter: {sum: twice}, bucket: 1m, keep: 3h}
      twices: {sequence: {fields: [kind, twice], limit: 3}, keep: 3h}
  zone:
    key: item
    objects:
      profile: {table: {fields: [kind]}}
`)
}

func (f *family) overlapSchemas() {
	f.serial++
	added := fmt.Sprintf("    objects:\n      added%d: {counter: {}, keep: 1h, bucket: 1m}\n", f.serial)
	outdated := f.overlapWith(strings.Replace(string(f.codec.Schema().YAML()), "    objects:\n", added, 1))
	f.apply(outdated.live(f.racingEvents()...))
	f.must(codec.EndOverlap(f.codec.Schema().Version))
}

// acts has one for each kind of command, and for each way in which a kind can depend on an entity's contents.
func (f *family) acts() []func() {
	each := func(commands func() [][]byte) func() { return func() { f.apply(commands()...) } }
	recent := func() codec.Period { return codec.Period{From: f.now - 1 - int64(f.skewed(int(hour))), To: f.now} }
	other := func(id uint64) *codec.Stream {
		return &codec.Stream{Name: "other", ID: id, Partitions: []codec.Partition{{Position: codec.Position{Clock: f.now}}}}
	}
	return []func(){
		f.changeSchema, f.fill, f.fill, f.eraseUser, f.eraseUser, f.redact, f.repair, f.repair, f.markEvents, f.noteLacks, f.loadTable, f.correctBadField,
		f.trackImport, f.overlapSchemas,
		func() {
			f.apply(codec.TopUp{Period: codec.Period{To: f.now - hour}, RecoveredAt: f.shard.store.cutoffs.recoveredAt}.Command())
		},
		func() {
			f.apply(f.chunk(api.Import{Job: "history", Chunk: uint64(f.serial), Events: f.eventsOf(f.now-7*hour, f.now), Disjoint: true}))
		},
		func() { f.sendStream(f.eventsOf(f.now-int64(f.skewed(int(hour)))-1, f.now)) },
		func() { f.sendStream(f.racingEvents()) },
		func() {
			f.now -= int64(f.skewed(int(hour)))
			f.apply(codec.Rewind())
		},
		each(func() [][]byte {
			return [][]byte{(&codec.RepairStep{Action: codec.RepairSplit, Version: f.codec.Schema().Version, Run: 1}).Command()}
		}),
		each(func() [][]byte {
			return [][]byte{codec.OpenStream(other(2), 0), codec.MoveStream(other(3), 2), codec.ShedIDs(), codec.RetireStream("other")}
		}),
		each(func() [][]byte {
			e := f.codec.Schema().Entity("user")
			blocking := codec.Blocking{Version: f.codec.Schema().Version, Reference: codec.Reference{Entity: e.ID, Fields: e.Key}}
			hash, _ := f.codec.BlockedHash(blocking.Reference, f.anyKey())
			blocking.Add(codec.AllEvents, hash, f.now-hour)
			return [][]byte{blocking.Command(), codec.BackedUp(f.shard.store.revisions.count), codec.SetRules(codec.NewestRules)}
		}),
		each(func() [][]byte {
			tally := append(codec.PartitionRef{Stream: 1}.AppendTo([]byte{byte(codec.KindSaveTally)}), make([]byte, 9)...)
			return [][]byte{tally, codec.ChangeRoster(codec.Roster{7}, nil), codec.PendingNote{Settled: true}.Command()}
		}),
		// A gap of the whole shard would hide all others, so each is repaired at once.
		func() {
			f.apply(codec.AcceptLoss(), codec.ExtendLoss(recent()), codec.ExtendUnsealedLoss(recent(), 9), codec.SourceStopped(), codec.Vouch(f.now+day))
			f.pass(12 * minute)
			f.sendStream(nil)
			f.repairToNothing(codec.Period{From: f.now - 2*hour, To: f.now - 10*minute}, f.chance(2))
		},
	}
}

func (f *family) anyKey() []byte {
	key, _ := f.codec.Key("user", []string{fmt.Sprint("u", f.skewed(30))})
	return key
}

// repairToNothing is a repair that removes no part and brings no event.
func (f *family) repairToNothing(p codec.Period, beginsAnother bool) {
	step := codec.RepairStep{Version: f.codec.Schema().Version, Run: f.index, Revision: f.shard.store.revision, Period: p}
	f.apply(step.Command())
	step.Action, step.Number = codec.RepairEnd, 1
	if f.apply(step.Command()); beginsAnother {
		f.apply((&codec.RepairStep{Version: step.Version, Run: f.index, Revision: f.shard.store.revision, Period: p, Key: f.anyKey()}).Command())
	}
}

func (f *family) markEvents() {
	var missing codec.Missing
	rejected := codec.Rejected{Stream: "s"}
	for i, e := range f.eventsOf(f.now-hour, f.now) {
		u := f.updatesOf(e)[0]
		switch key, body, time := codec.SplitUpdate(u.Data); i % 3 {
		case 0:
			f.codec.AddMissing(&missing, u)
		case 1:
			missing.AddSpan(f.codec.SpanOf(u))
		default:
			rejected.Updates = append(rejected.Updates, codec.RejectedUpdate{
				Key: key, ID: body[:codec.IDBytes], Period: codec.Period{From: time, To: time + 1}, Objects: []codec.MissingObject{codec.AllObjects},
			})
		}
	}
	f.apply(missing.Command(), rejected.Command())
}

func (f *family) someEntities() (codec.ObjectRef, codec.EntitySet, codec.Period) {
	entity, slot, _ := f.codec.FindObject("user.all")
	hashes := []uint64{f.codec.EntityHash(f.anyKey()), f.codec.EntityHash(f.anyKey())}
	return codec.ObjectRef{Entity: entity.ID, Object: slot.ID}, codec.NewEntitySet(hashes), codec.Period{From: f.now - minute, To: f.now}
}

func (f *family) noteLacks() {
	for _, areCarried := range []bool{false, true} {
		object, entities, period := f.someEntities()
		lack := codec.Lack{Value: codec.NeededValue{Name: fmt.Sprint("v", f.index)}, Object: object, Period: period, Entities: entities}
		f.must((&codec.StreamLacks{Stream: "s", Noted: []codec.Lack{lack}, AreCarried: areCarried}).Command())
	}
}

func (f *family) trackImport() {
	object, entities, period := f.someEntities()
	f.must((&codec.ImportStep{Action: codec.ImportBegin, Events: f.index, Period: period, Objects: []codec.ObjectRef{object}, Entities: entities}).Command())
}

func (f *family) loadTable() {
	entity, slot, _ := f.codec.FindObject("zone.profile")
	l := &codec.Load{Table: codec.ObjectRef{Entity: entity.ID, Object: slot.ID}, Number: codec.Origin(f.index), Run: f.index, AsOf: f.now, Replaces: f.chance(2)}
	var rows [][]api.Field
	for range 20 {
		rows = append(rows, []api.Field{{Name: "item", Value: f.item()}, api.String("kind", fmt.Sprint(f.index))})
	}
	f.must(f.codec.BeginLoad(l))
	f.apply((&tableRig{diskRig: &diskRig{rig: f.rig}}).rows(l, rows...), f.codec.EndLoad(l))
}

// correctBadField saves an event with a bad field, and has the stream correct it. The next call repeats that correction, which the
// stream doesn't pass unless it is a duplicate.
func (f *family) correctBadField() {
	if f.badField.ID != "" {
		f.sendStream([]api.Event{f.badField, f.newEvent(f.now)})
	}
	f.badField = event(fmt.Sprint("bad", f.index), f.now, api.String("user", fmt.Sprint("u", f.skewed(30))), api.Int("count", math.MaxInt64))
	f.apply(f.ofCheck(f.badField, codec.ChunkHeader{}))
	f.badField.Fields[1] = api.Int("count", 1)
	f.sendStream([]api.Event{f.badField, f.newEvent(f.now)})
	if f.chance(2) {
		f.pass(6 * minute)
		f.sendStream([]api.Event{f.badField, f.newEvent(f.now)})
	}
}

func (f *family) disturbChild(c *child) {
	for range f.skewed(30) {
		c.shard.Sweep()
	}
	for range f.skewed(40) {
		_, err := c.step(c.shard, func(try func(*Pages) error) error { return try(nil) })
		f.noError(err)
	}
	if !f.chance(4) {
		return
	}
	c.abandon()
	sn := c.shard.Snapshot()
	pages := drain(sn)
	c.shard.Close()
	c.shard = NewShard(c.pool, testSecret, c.number, c.shards)
	c.shard.UseDisk(c.disk)
	for _, page := range pages {
		f.noError(c.shard.Load(page))
	}
	f.noError(c.shard.FinishLoad())
}

// pagesOf returns a checkpoint in pages that end anywhere.
func (f *family) pagesOf(s *Shard, disk *disktest.Disk) [][]byte {
	return slices.Collect(slices.Chunk(slices.Concat(withFiles(disk, s.Files(), drain(s.Snapshot()))...), 20+f.skewed(100)*2500))
}

// catchUp gives a child the entries that it lacks, or a checkpoint in their place. It must then keep the parent's books.
func (f *family) catchUp(c *child) {
	send := func(command codec.Follow) {
		if c.must(command.Command()); command.Number < 10 || f.chance(20) {
			f.disturbChild(c)
		}
	}
	if c.checkpoint == 0 || f.chance(30) {
		c.checkpoint++
		send(codec.Follow{Action: codec.BeginCheckpoint, Checkpoint: c.checkpoint, Number: c.checkpoint - 1, At: codec.LogPosition{Index: f.index}})
		for number, page := range f.pagesOf(f.other, f.disk) {
			send(codec.Follow{Action: codec.LoadPage, Checkpoint: c.checkpoint, Number: uint64(number), Data: page})
		}
		send(codec.Follow{Action: codec.EndCheckpoint, Checkpoint: c.checkpoint})
	} else {
		replay := replayOf(f.archived[c.replayed:])
		f.noError(c.shard.Adopt(codec.AppendCommand(nil, replay), nil))
		c.must(replay)
		f.disturbChild(c)
	}
	c.replayed = len(f.archived)
	want := booksOf(f.other.store)
	for name, got := range booksOf(c.shard.store) {
		if !bytes.Equal(got, want[name]) {
			f.t.Fatalf("after entry %d, child %d differs from its parent in its %s:\n%x, want\n%x", f.index, c.number, name, got, want[name])
		}
	}
}

// booksOf returns the parts of a store that decide outcomes.
func booksOf(st *store) map[string][]byte {
	var ids digest
	ids.addIDs(&st.ids.Table)
	ids.addIDs(&st.streams.backlog.Table)
	var ledgers []byte
	for i := range st.ledgers {
		ledgers = st.ledgers[i].AppendTo(ledgers)
	}
	return map[string][]byte{
		"IDs": fmt.Append(nil, ids), "times": fmt.Append(nil, st.stamp, st.newest, st.erasedUpTo), "ledgers": ledgers, "streams": st.appendStreams(nil),
		"revisions": fmt.Append(nil, st.revision, st.revisions.count, st.repair.nextStep, st.repairing), "imports": st.imports.appendTo(nil),
		"erasures": st.cutoffs.appendTo(st.blocked.appendTo(nil)), "loads": st.appendLoads(nil),
	}
}

// switchOver opens the children from a seal, which it then lifts, so that the parent can go on beside them.
func (f *family) switchOver() {
	f.markEvents()
	f.noteLacks()
	f.pass(second)
	f.must(codec.Seal{For: 5, MapVersion: 1}.Command())
	for _, c := range f.children {
		f.catchUp(c)
		c.now = f.now
		c.must(codec.Follow{Action: codec.StopFollowing, Number: 5}.Command())
	}
	f.must(codec.Seal{MapVersion: 2}.Command())
}

func (f *family) childOf(key []byte) *child {
	number, _ := codec.Place(f.codec.EntityHash(key), len(f.children))
	return f.children[number]
}

// forgetHeldEvents rules out retries that only a hold of the IDs would catch, if their child lacks that hold. It has none for its siblings' gaps.
func (f *family) forgetHeldEvents() {
	st, overdue := f.shard.store, map[string]bool{}
	lacksHold := func(u codec.Update) bool {
		key, _, _ := codec.SplitUpdate(u.Data)
		return f.childOf(key).shard.store.idHold != st.idHold
	}
	for _, e := range f.sent {
		if st.idHold.from != 0 && e.Time.UnixMilli() < f.now-st.rememberIDs+minute && slices.ContainsFunc(f.updatesOf(e.Event), lacksHold) {
			overdue[e.ID] = true
		}
	}
	f.sent = slices.DeleteFunc(f.sent, func(e sentEvent) bool { return overdue[e.ID] })
}

// saveInBoth sends new events and retries, and wants the same outcomes from the children as from their parent.
func (f *family) saveInBoth() {
	f.pass(int64(f.skewed(30_000)))
	f.must(codec.RetireStream("s"))
	f.must(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, Partitions: []codec.Partition{{Position: codec.Position{Clock: f.now}}}}, 0))
	last := f.archived[len(f.archived)-2:]
	f.forgetHeldEvents()
	command := f.live(f.racingEvents()...)
	want := f.apply(command)
	var keys [][]byte
	for key := range codec.Keys(command) {
		keys = append(keys, key)
	}
	for _, c := range f.children {
		c.now = f.now
		for _, job := range last {
			c.apply(slices.Collect(codec.Commands(job.Data))...)
		}
		for i, got := range c.apply(command) {
			if isOwn := f.childOf(keys[i]) == c; isOwn && got != want[i] || !isOwn && got != codec.Invalid {
				f.t.Fatalf("update %d got %v from child %d, and %v from the parent", i, got, c.number, want[i])
			}
		}
		f.disturbChild(c)
	}
}

func (f *family) compareAnswers() {
	for range 100 {
		q, o := f.anyQuestion()
		key, _ := f.codec.Key(q.Entity, q.KeyParts)
		got, want := f.askShard(f.childOf(key).shard, q), f.askShard(f.other, q)
		if o.FirstSeen && want.Reason == codec.GapFirstSeen.Reason() { // a sibling's entity may be the cause
			got.Complete, got.Reason = want.Complete, want.Reason
		}
		if show(got) != show(want) || got.Complete != want.Complete {
			f.t.Fatalf("%+v got\n%s %s, want\n%s %s", q, show(got), got.Reason, show(want), want.Reason)
		}
	}
}

// compareContents wants the children's entities and tallies to add up to their parent's.
func (f *family) compareContents() {
	add := func(s *Shard, entities *uint64, tallies map[schema.EntityID]codec.Tally) {
		st := s.store
		st.eachRecord(func(record block.Block) {
			if key, _ := record.Key(); !isNote(key) {
				*entities += st.digestRecord(record)
			}
		})
		filed, err := st.digestFiles()
		f.noError(err)
		*entities += filed
		for entity, spans := range st.describeLedger(0, true).Spans {
			for _, span := range spans {
				sum := tallies[entity]
				sum.Merge(span.Tally)
				tallies[entity] = sum
			}
		}
	}
	var got, want uint64
	gotTallies, wantTallies := map[schema.EntityID]codec.Tally{}, map[schema.EntityID]codec.Tally{}
	add(f.other, &want, wantTallies)
	for _, c := range f.children {
		add(c.shard, &got, gotTallies)
		checkAccounts(f.t, c.shard)
	}
	if got != want || fmt.Sprint(gotTallies) != fmt.Sprint(wantTallies) {
		f.t.Fatalf("the children have entities %x and tallies %v, and their parent %x and %v", got, gotTallies, want, wantTallies)
	}
}

// doubleByBackups replaces each child with two of its own.
func (f *family) doubleByBackups() {
	var next []*child
	for _, parent := range f.children {
		pages := f.pagesOf(parent.shard, parent.disk)
		for range 2 {
			c := f.newChild(len(next), 2*len(f.children))
			c.must(codec.RestoreBegin())
			for number, page := range pages {
				if c.must(codec.RestorePage(uint64(number), page)); number < 3 {
					f.disturbChild(c)
				}
			}
			c.now = parent.shard.Stamp()
			c.must(codec.RestoreEnd())
			next = append(next, c)
		}
	}
	f.children = next
}

// wantOnlyOwnData does the merges that are due, and then looks for anything of a sibling's entities in memory and in the files.
func (f *family) wantOnlyOwnData(c *child) {
	c.mergeAll(f.t, c.shard)
	st := c.shard.store
	var hashes []uint64
	st.eachRecord(func(record block.Block) {
		if key, _ := record.Key(); !isNote(key) {
			hashes = append(hashes, st.hasher.Sum64(key))
		}
	})
	for file := range st.disk.files {
		for number := range file.index.Pages() {
			page, err := file.index.Open(number, c.disk.File(file.ID)[file.index.Offset(number):file.index.Offset(number+1)])
			f.noError(err)
			for key := range page.All() {
				hashes = append(hashes, st.hasher.Sum64(key))
			}
		}
	}
	for _, span := range st.missing.spansIn(codec.Period{To: math.MaxInt64}) {
		hashes = append(hashes, span.Entity)
	}
	for _, l := range st.lacks {
		hashes = append(hashes, l.Entities...)
	}
	for _, l := range st.losses {
		hashes = append(hashes, l.entity)
	}
	for _, u := range st.imports {
		hashes = append(hashes, u.entities...)
	}
	if slices.ContainsFunc(hashes, func(hash uint64) bool { return hash != codec.AllEntities && !st.ownsHash(hash) }) {
		f.t.Errorf("child %d of %d keeps an entity of another", c.number, c.shards)
	}
}

func TestAShardLoadsOnlyItsOwnParent(t *testing.T) {
	for _, c := range []struct {
		parent, parents, child, children int
		rules                            codec.Rules
		want                             codec.Outcome
	}{
		{1, 3, 7, 12, codec.RulesV7, codec.Saved},
		{1, 3, 8, 12, codec.RulesV7, codec.Invalid},
		{1, 3, 3, 9, codec.RulesV7, codec.Invalid},
		{0, 1, 0, 16, codec.RulesV7, codec.Invalid},
		{0, 2, 0, 1, codec.RulesV7, codec.Invalid},
		{1, 3, 7, 12, codec.RulesV6, codec.Invalid},
	} {
		pool := NewPool()
		child := &rig{t: t, now: noon, shard: NewShard(pool, testSecret, c.child, c.children)}
		child.apply(codec.SetRules(c.rules), codec.RestoreBegin())
		if got := child.apply(codec.RestorePage(0, drain(NewShard(pool, testSecret, c.parent, c.parents).Snapshot())[0])); got[0] != c.want {
			t.Errorf("%+v got %v", c, got)
		}
	}
}
