package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const yearOnDisk = `
fields: {card: string, merchant: string, amount: int}
entities:
  card:
    key: card
    seen: {keep: 365d, store: disk}
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
      spend: {counter: {sum: amount}, keep: 365d, bucket: 1d, store: disk}
      merchants: {distinct: {of: merchant, max_members: 3, first_seen: true}, keep: 365d, bucket: 1d, store: disk}
      last: {sequence: {fields: [merchant, amount], limit: 2}, keep: 365d, store: disk}
  merchant:
    key: merchant
    objects:
      cards: {distinct: {of: card}, keep: 365d, bucket: 1d, store: disk}
checks:
  largest:
    amount: {ask: card.last, last: 2, reduce: max, of: amount}
`

var yearInMemory = strings.ReplaceAll(yearOnDisk, ", store: disk", "")

type diskRig struct {
	*rig
	disk *disktest.Disk
	merger
	serial int
}

func newDiskRig(t testing.TB, schemaText string) *diskRig {
	r := &diskRig{rig: &rig{t: t, pool: NewSeededPool([32]byte{}), now: noon}, disk: new(disktest.Disk)}
	r.pool.UseSmallFiles(64 << 10)
	r.shard = NewShard(r.pool, testSecret, 0, 1)
	r.shard.UseDisk(r.disk)
	t.Cleanup(func() { r.shard.Close() })
	r.must(codec.SetRules(codec.NewestRules))
	r.useSchema(mustParse(t, schemaText))
	return r
}

// filedCards returns a rig in which each of the cards c0, c1, ... has paid 5 at m0, and memory holds nothing.
func filedCards(t testing.TB, cards int) *diskRig {
	r := newDiskRig(t, yearOnDisk)
	for i := range cards {
		r.pay(fmt.Sprint("c", i), "m0")
	}
	r.pass(2 * day)
	r.settle()
	return r
}

func (r *diskRig) paymentAt(at int64, card, merchant string) api.Event {
	r.serial++
	return event(fmt.Sprint("e", r.serial), at, api.String("card", card), api.String("merchant", merchant), api.Int("amount", 5))
}

func (r *diskRig) pay(card, merchant string) { r.must(r.live(r.paymentAt(r.now, card, merchant))) }

func (r *diskRig) settle() {
	r.mergeAll(r.t, r.shard)
	sweepAll(r.shard)
	r.disk.Reads = 0
}

func (r *diskRig) restart() {
	pages := drain(r.shard.Snapshot())
	r.shard.Close()
	r.shard = loadWithDisk(r.t, r.pool, r.disk, pages)
}

// saved returns all that a copy of the shard would keep on its disk.
func (r *diskRig) saved() [][]byte {
	return withFiles(r.disk, r.shard.Files(), drain(r.shard.Snapshot()))
}

func (r *diskRig) readWith(pages *Pages, questions ...api.Question) (string, error) {
	var plan codec.Plan
	r.codec.Plan(&plan, questions)
	data, _, err := r.shard.ReadWithin(nil, codec.ParseQuery(plan.Queries[0].Data), nil, pages, r.now, smallAnswerBytes)
	if err != nil {
		return "", err
	}
	answers, shown := make([]api.Answer, len(questions)), []string{}
	if err := plan.Queries[0].Decode(data, answers); err != nil {
		return "", err
	}
	for _, answer := range answers {
		shown = append(shown, show(answer))
	}
	return strings.Join(shown, " "), nil
}

var attemptsOfC1, spendOfC1 = question("card", "c1", "attempts", hour), question("card", "c1", "spend", 365*day)

func TestAnUpdateReadsNoFileAndACheckReadsOnePage(t *testing.T) {
	r := filedCards(t, 2000)
	if stats := r.shard.Stats(); stats.Entities != 0 || stats.FiledEntities != 2001 || len(r.shard.Files()) < 3 {
		t.Fatalf("%d entities are in memory, and %d in %d files", stats.Entities, stats.FiledEntities, len(r.shard.Files()))
	}
	r.pay("c1", "m1")
	r.want(attemptsOfC1, "1")
	if r.disk.Reads != 0 {
		t.Fatalf("an update and a question to memory took %d reads", r.disk.Reads)
	}
	if got, err := r.readWith(nil, spendOfC1, question("card", "c1", "merchants", 365*day)); got != "10 2" || r.disk.Reads != 1 {
		t.Fatalf("got %q, %v in %d reads", got, err, r.disk.Reads)
	}
	for i := range 2000 {
		r.want(question("card", fmt.Sprint("new", i), "spend", day), "0")
	}
	if r.disk.Reads > 40 {
		t.Errorf("2,000 new cards took %d reads", r.disk.Reads)
	}
}

func TestACheckWithoutItsPageFlagsOnlyWhatIsOnDisk(t *testing.T) {
	r := filedCards(t, 10)
	r.pay("c1", "m1")
	var pages Pages
	if _, err := r.readWith(&pages, attemptsOfC1, spendOfC1); !errors.Is(err, ErrNeedsPages) || len(pages.List) != 1 {
		t.Fatalf("got %v, and %d pages", err, len(pages.List))
	}
	pages.GivenUp = true
	if got, err := r.readWith(&pages, attemptsOfC1, spendOfC1); got != "1 0+" {
		t.Errorf("got %q, %v", got, err)
	}
	key, _ := r.codec.Key("card", []string{"c1"})
	listing := codec.Inspection{Kind: codec.InspectContents, Key: key}.Query()
	if _, _, err := r.shard.ReadWithin(nil, codec.ParseQuery(listing), nil, &pages, r.now, smallAnswerBytes); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a listing without its page got %v", err)
	}
}

func TestAPendingMemberIsLookedUpAgainOnceThePageHasCome(t *testing.T) {
	r := filedCards(t, 10)
	again := r.paymentAt(r.now, "c1", "m0")
	waiting := r.wait(again)
	waiting.ask(attemptsOfC1, again)
	if got, _ := waiting.ask(question("card", "c1", "merchants", 365*day), again); got != "1" {
		t.Errorf("got %s merchants", got)
	}
}

func TestAReductionCountsFiledDeferredAndPendingItems(t *testing.T) {
	r := filedCards(t, 10)
	small := event("small", r.now, api.String("card", "c1"), api.Int("amount", 2))
	if got := r.check("largest", small, r.wait(small)); got[0] != "5" {
		t.Errorf("with a filed item, got %v", got)
	}
	r.must(r.live(event("large", r.now, api.String("card", "c1"), api.Int("amount", 9))))
	if got := r.check("largest", small, r.wait(small)); got[0] != "9" {
		t.Errorf("with a deferred item, got %v", got)
	}
}

func TestAFullSetInAFileIsStillFlaggedAfterARestart(t *testing.T) {
	r := newDiskRig(t, yearOnDisk)
	for i := range 4 {
		r.pay("c1", fmt.Sprint("m", i))
	}
	r.pass(2 * day)
	r.settle()
	r.restart()
	r.want(question("card", "c1", "merchants", 365*day), "3+")
}

func TestADamagedPageIsNoEmptyEntity(t *testing.T) {
	r := filedCards(t, 10)
	r.disk.File(r.shard.Files()[0].ID)[100] ^= 1
	if _, err := r.readWith(nil, spendOfC1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a read got %v", err)
	}
	r.pass(2 * day)
	var err error
	for more := true; more && err == nil; {
		more, err = r.step(r.shard, func(try func(*Pages) error) error { return try(nil) })
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("a merge got %v", err)
	}
	other := NewShard(r.pool, testSecret, 0, 1)
	defer other.Close()
	if err := other.Load(slices.Concat(r.saved()...)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a transfer got %v", err)
	}
	if r.shard.Digest(); !errors.Is(r.shard.Err(), ErrCorrupt) {
		t.Errorf("the digest got %v", r.shard.Err())
	}
}

func TestAFailedReadInsideACommandStopsTheShard(t *testing.T) {
	r := filedCards(t, 10)
	r.pay("c1", "m1")
	r.disk.Err = errors.New("the disk is gone")
	key, _ := r.codec.Key("card", []string{"c1"})
	r.apply((&codec.Erasure{Version: 1, Action: codec.DropEntity, Key: key, Time: noon - day}).Command())
	if _, err := r.readWith(nil, attemptsOfC1); !errors.Is(err, ErrUnavailable) || !errors.Is(r.shard.Err(), r.disk.Err) {
		t.Errorf("a read got %v, and the shard has %v", err, r.shard.Err())
	}
	other := NewShard(r.pool, testSecret, 0, 1)
	defer other.Close()
	if err := other.Load(slices.Concat(r.saved()...)); err == nil {
		t.Error("its snapshot loads")
	}
}

func TestARestoreThatLacksAFileIsRefused(t *testing.T) {
	r := filedCards(t, 2000)
	pages := withFiles(r.disk, r.shard.Files()[1:], drain(r.shard.Snapshot()))
	r.must(codec.RestoreBegin())
	for i, page := range pages {
		r.must(codec.RestorePage(uint64(i), page))
	}
	r.expect(codec.Invalid, codec.RestoreEnd())
}

func TestAPurgeLeavesNoErasedKeyInAnyFile(t *testing.T) {
	r := filedCards(t, 2000)
	r.pay("c1", "secret-shop")
	r.pay("secret-card", "m0")
	r.pass(2 * day)
	r.settle()
	r.pay("c2", "secret-shop")
	for range 8 { // these displace the shop, so that no search finds it
		r.pay("c1", "m0")
		r.pay("c2", "m0")
	}
	r.erase("merchant", "secret-shop")
	r.erase("card", "secret-card")
	if r.disk.Reads != 0 || !bytes.Contains(slices.Concat(r.saved()...), []byte("secret")) {
		t.Fatalf("the erasures took %d reads, or left nothing to purge", r.disk.Reads)
	}
	r.want(question("card", "secret-card", "spend", 365*day), "0")

	r.restart()
	r.shard.BeginPurge()
	r.settle()
	if r.shard.PurgedUpTo() < r.shard.LastErasure() || bytes.Contains(slices.Concat(r.saved()...), []byte("secret")) {
		t.Error("an erased key is still there")
	}
	r.restart()
	if r.shard.BeginPurge(); r.shard.PurgedUpTo() < r.shard.LastErasure() {
		t.Error("a second purge has work to do")
	}
}

func TestAHotEntityIsAdoptedOnceAndALargeOneStaysInMemory(t *testing.T) {
	r := filedCards(t, 10)
	for i := range 12_000 {
		r.pay(fmt.Sprint("new", i), "m0")
		if r.shard.WantsAdoption() {
			if err := r.shard.Adopt(nil, nil); err != nil {
				t.Fatal(err)
			}
			r.disk.Err = errors.New("a second read")
		}
	}
	if r.disk.Err == nil || r.shard.Err() != nil {
		t.Fatalf("the merchant was never adopted, or: %v", r.shard.Err())
	}
	r.disk.Err = nil
	r.settle()
	if r.want(question("merchant", "m0", "cards", 365*day), "12010"); r.disk.Reads != 0 {
		t.Errorf("the merchant took %d reads", r.disk.Reads)
	}
}

func TestExistingObjectsMoveToDiskAndBack(t *testing.T) {
	r := newDiskRig(t, yearInMemory)
	for i := range 2000 {
		r.pay(fmt.Sprint("c", i), "m0")
	}
	r.pass(2 * hour)
	r.evolve(yearOnDisk)
	r.settle()
	if r.want(spendOfC1, "5"); r.shard.Stats().Entities != 0 {
		t.Errorf("%d entities are still in memory", r.shard.Stats().Entities)
	}
	r.pay("c1", "m0")
	r.evolve(yearInMemory)
	r.want(spendOfC1, "10")
	r.settle()
	if r.want(spendOfC1, "10"); r.disk.Reads != 0 {
		t.Errorf("back in memory, a question took %d reads", r.disk.Reads)
	}
}

func TestObjectsReturnToMemoryOnlyWhileItHasRoom(t *testing.T) {
	r := filedCards(t, 100)
	r.pool.LimitReturns(0)
	r.evolve(yearInMemory)
	r.pay("c1", "m0")
	r.pass(2 * day) // makes a merge due
	r.settle()
	if r.want(spendOfC1, "10"); r.shard.Stats().Entities != 0 {
		t.Errorf("%d entities are in memory", r.shard.Stats().Entities)
	}
	r.restart()
	r.pool.LimitReturns(math.MaxInt64)
	r.settle()
	if r.want(spendOfC1, "10"); r.disk.Reads != 0 {
		t.Errorf("with room, a question still took %d reads", r.disk.Reads)
	}
}

func TestASchemaChangeDuringAnEvictionLeavesNoErasedKeyBehind(t *testing.T) {
	r := filedCards(t, 10)
	r.pay("that-left", "m0")
	r.pass(2 * day)
	r.settle()
	r.erase("card", "that-left")
	r.shard.BeginPurge()
	for !r.committed {
		if more, err := r.step(r.shard, func(try func(*Pages) error) error { return try(nil) }); !more || err != nil {
			t.Fatalf("the purge began no merge, or gave %v", err)
		}
	}
	r.evolve(yearOnDisk + "remember_ids: 1h\n")
	r.settle()
	if bytes.Contains(slices.Concat(r.saved()...), []byte("that-left")) {
		t.Error("the key has outlasted the purge")
	}
}

func TestEarlierRulesRefuseObjectsOnDisk(t *testing.T) {
	r := newRig(t, yearInMemory)
	r.must(codec.SetRules(codec.RulesV4))
	next := mustParse(t, yearOnDisk)
	next.Version = 2
	r.expect(codec.Invalid, codec.SetSchema(next))
}

func TestAShardWithoutADiskKeepsEverythingInMemory(t *testing.T) {
	r := &diskRig{rig: newestRig(t, yearInMemory)}
	r.evolve(yearOnDisk)
	r.pay("c1", "m0")
	r.pass(2 * day)
	r.pay("c1", "m0")
	if r.want(spendOfC1, "10"); r.shard.MergeDue(r.now, true) {
		t.Error("a merge is due")
	}
	r.pass(800 * day)
	if sweepAll(r.shard); r.shard.Stats().Entities != 0 {
		t.Errorf("%d entities outlast their contents", r.shard.Stats().Entities)
	}
}

func TestMergesWaitForTheEndOfAnImport(t *testing.T) {
	r := newDiskRig(t, yearOnDisk)
	for chunk := range int64(100) {
		var events []api.Event
		for i := range 100 {
			events = append(events, r.paymentAt(noon-(100-chunk)*day, fmt.Sprint("c", i), "m0"))
		}
		r.now += second
		r.must(r.chunk(api.Import{Job: "year", Chunk: uint64(chunk), Events: events, Disjoint: true}))
		if r.shard.MergeDue(r.now, false) || !r.shard.MergeDue(r.now, true) {
			t.Fatal("a merge should be due only if memory is short")
		}
	}
	if !r.shard.MergeDue(r.now+importPause, false) {
		t.Error("no merge is due after the import")
	}
}

// Adopt follows the commands' code by hand, so this shows when a command has come to read more.
func TestAdoptForeseesWhatCommandsRead(t *testing.T) {
	r := filedCards(t, 10)
	keyOf := func(card string) []byte {
		key, _ := r.codec.Key("card", []string{card})
		return key
	}
	last := r.codec.Schema().Entity("card").Object("last").ID
	for i, command := range []func() []byte{
		(&codec.Erasure{Version: 1, Action: codec.DropEntity, Key: keyOf("c1"), Time: noon - day}).Command,
		(&codec.Redaction{Version: 1, Field: r.codec.Schema().Field("merchant").ID, Parts: []codec.Part{{Key: keyOf("c2"), Object: last}}}).Command,
		func() []byte {
			return r.chunk(api.Import{Job: "old", Events: []api.Event{r.paymentAt(noon-400*day, "c3", "m9")}, Disjoint: true})
		},
		func() []byte {
			r.must((&codec.RepairStep{Version: 1, Run: 1, Revision: r.shard.store.revision, Period: codec.Period{From: noon, To: noon + day}}).Command())
			return (&codec.RepairStep{Action: codec.RepairRemove, Version: 1, Run: 1, Number: 1, Parts: []codec.Part{{Key: keyOf("c4"), Object: last}}}).Command()
		},
		func() []byte {
			r.must((&codec.RepairStep{Action: codec.RepairSplit, Version: 1, Run: 1}).Command())
			r.pass(5 * minute)
			return r.live(r.paymentAt(r.now, "c5", "m0"))
		},
	} {
		command := command()
		entry := codec.AppendCommand(nil, command)
		if r.shard.Adopt(entry, nil) != nil || r.disk.Reads != i+1 {
			t.Fatalf("command %d: %d reads", i, r.disk.Reads)
		}
		if r.must(command); r.disk.Reads != i+1 {
			t.Fatalf("command %d has read for itself", i)
		}
	}
}

func TestReadsBesideMergesSeeEveryUpdate(t *testing.T) {
	r := filedCards(t, 200)
	var (
		readers sync.WaitGroup
		plan    codec.Plan
	)
	r.codec.Plan(&plan, []api.Question{spendOfC1})
	const payments = 300
	readers.Go(func() {
		for answers, last := make([]api.Answer, 1), int64(5); last < 5+5*payments; last = answers[0].Value {
			data, _, err := r.shard.Read(nil, plan.Queries[0].Data, 0)
			if err != nil || plan.Queries[0].Decode(data, answers) != nil || answers[0].Value < last || answers[0].Value > 5+5*payments {
				t.Errorf("got %d after %d: %v", answers[0].Value, last, err)
				return
			}
		}
	})
	for range payments {
		r.pay("c1", "m0")
		r.mergeAll(t, r.shard)
		drain(r.shard.Snapshot())
	}
	readers.Wait()
}

func TestAMergeKeepsWhatAnUpdateAfterItsCutContinues(t *testing.T) {
	r := filedCards(t, 10)
	r.pass(300 * day)
	r.merge = r.shard.Merge(r.files+1, r.now, false)
	r.files++
	r.pay("c1", "m0")
	r.pass(100 * day)
	r.settle()
	r.want(api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}, fmt.Sprint(noon))
}

func TestAListingFindsAnEntityThatLeavesTheFilesBetweenItsPasses(t *testing.T) {
	for name, leave := range map[string]func(*diskRig){
		"it has grown large":       func(r *diskRig) { r.pool.entryBytes = 1 },
		"its objects go to memory": func(r *diskRig) { r.evolve(yearInMemory) },
	} {
		r, pages, keys := filedCards(t, 10), 0, map[string]bool{}
		ask := func(q codec.Inspection) (answer []byte, err error) {
			if pages++; pages == 2 {
				leave(r)
				r.pass(2 * day)
				r.settle()
			}
			answer, _, err = r.shard.Read(nil, q.Query(), r.now)
			return answer, err
		}
		err := codec.Inspection{Kind: codec.InspectContents, Period: codec.Period{To: r.now}}.EachPart(ask, func(part codec.Part) error {
			keys[string(part.Key)] = true
			return nil
		})
		if err != nil || len(keys) != 11 {
			t.Errorf("%s: %d entities are listed: %v", name, len(keys), err)
		}
	}
}

func TestABurstOnOneEntityIsCountedWhileTheDiskStalls(t *testing.T) {
	r := filedCards(t, 10)
	var burst []api.Event
	for range 10_000 {
		burst = append(burst, r.paymentAt(r.now, "c1", "m0"))
	}
	for events := range slices.Chunk(burst, 1000) {
		command := r.live(events...)
		if err := r.shard.Adopt(codec.AppendCommand(nil, command), new(Pages)); err != nil {
			t.Fatal(err)
		}
		r.must(command)
	}
	if r.want(attemptsOfC1, "10000"); r.disk.Reads != 0 {
		t.Fatalf("the burst took %d reads", r.disk.Reads)
	}
	r.restart()
	r.want(spendOfC1, "50005")
	if err := r.shard.Adopt(nil, nil); err != nil || r.shard.store.disk.spilledBytes != 0 {
		t.Fatalf("%d bytes are still spilled: %v", r.shard.store.disk.spilledBytes, err)
	}
	r.want(spendOfC1, "50005")
}

func TestAnEntityThatOutgrowsOneRecordCanBeAdopted(t *testing.T) {
	text := "fields: {card: string, merchant: string, amount: int}\nentities:\n  card:\n    key: card\n    objects:\n"
	for i := range 24 {
		text += fmt.Sprintf("      set%d: {distinct: {of: merchant}, keep: 365d, bucket: 1d, store: %s}\n", i, []string{"memory", "disk"}[i%2])
	}
	r := newDiskRig(t, text)
	for i := range 200 {
		r.pay("c1", fmt.Sprint("m", i))
	}
	r.settle()
	digest := r.shard.Digest()
	key, _ := r.codec.Key("card", []string{"c1"})
	r.shard.change(func() { r.shard.store.adopt(key) })
	if r.restart(); r.shard.Digest() != digest || r.shard.Stats().FileBytes < 20_000 {
		t.Error("the digest has changed, or the sets were never in a file")
	}
	r.want(question("card", "c1", "set23", day), "200")
}

func TestABurstPastAllRoomWaitsForTheDiskAndLosesNothing(t *testing.T) {
	r, waits := filedCards(t, 10), false
	payments, merchant := maxSpilledBytes/1000+500, strings.Repeat("m", 1000)
	for range payments {
		r.pay("c1", merchant)
		waits = waits || errors.Is(r.shard.Adopt([]byte{}, new(Pages)), ErrNeedsPages)
	}
	if spilled := r.shard.store.disk.spilledBytes; !waits || spilled != 0 {
		t.Errorf("an entry was told to wait: %v; %d bytes are still spilled", waits, spilled)
	}
	r.want(spendOfC1, fmt.Sprint(5+5*payments))
}

func TestAStandbyAdoptsForTheEntriesThatItReplays(t *testing.T) {
	r := filedCards(t, 10)
	key, _ := r.codec.Key("card", []string{"c1"})
	erasure := codec.AppendCommand(nil, (&codec.Erasure{Version: 1, Action: codec.DropEntity, Key: key, Time: noon - day}).Command())
	r.shard.store.follows = true
	if err := r.shard.Adopt(codec.AppendCommand(nil, replayOf([]Job{{Index: 1, Stamp: r.now, Data: erasure}})), new(Pages)); !errors.Is(err, ErrNeedsPages) {
		t.Errorf("got %v", err)
	}
}
