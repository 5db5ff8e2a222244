package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const onlyShops = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
`

var (
	shopCount  = api.Question{Entity: "shop", Key: "gone", Object: "n", Window: api.Day}
	visitCount = api.Question{Entity: "visit", KeyParts: []string{"c0", "gone"}, Object: "n", Window: api.Day}
	lastItems  = api.Question{Entity: "card", Key: "c0", Object: "short", Last: 3}
)

// payAtGone saves a payment of card c0 at the shop that the tests erase, a second from now.
func (c *cluster) payAtGone(amount int64) payment {
	c.pass(second)
	p := payment{id: fmt.Sprint("e", amount), time: c.now, card: "c0", shop: "gone", amount: amount}
	c.live(p)
	return p
}

func (c *cluster) wantOnlySecondPayment() {
	c.t.Helper()
	c.wantOf(shopCount, 1)
	c.wantOf(visitCount, 1)
	c.wantOf(lastItems, "2gone 1")
}

// recorder keeps a copy of each command that it passes on.
type recorder struct {
	*cluster
	sendAgain []func()
}

func (r *recorder) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	r.sendAgain = append(r.sendAgain, func() { r.apply(shard, command) })
	return r.cluster.Submit(ctx, shard, command)
}

func TestLateCopiesOfAnErasureEraseNothingMore(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.payAtGone(1)
	request, copies := requestFor("shop", 0, "gone"), &recorder{cluster: c}
	request.Now = true
	_, err := c.eraserOn(copies).Erase(t.Context(), request)
	c.must(err)
	c.payAtGone(2)
	for _, send := range copies.sendAgain {
		send()
	}
	c.wantOnlySecondPayment()

	c.eraseBy(request) // a new call is a new request
	c.wantOf(shopCount, 0)
	c.wantNowhere("gone")
}

// interleaver calls before ahead of each query.
type interleaver struct {
	*cluster
	before func()
}

func (i *interleaver) Query(ctx context.Context, shard int, query []byte) ([]byte, error) {
	i.before()
	return i.cluster.Query(ctx, shard, query)
}

// The other erasure runs before each of the first one's queries in turn.
func TestOverlappingErasuresKeepTheEventsAfterTheirTimes(t *testing.T) {
	request := requestFor("shop", 0, "gone")
	request.Now = true
	for at, overlaps := 0, true; overlaps; at++ {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		c.payAtGone(1)
		c.pass(2 * minute)
		var other int64
		queries := 0
		report, err := c.eraserOn(&interleaver{c, func() {
			if queries++; queries == at+1 {
				other = c.eraseBy(request).Results[0].Time
				c.pass(second)
			}
		}}).Erase(t.Context(), request)
		c.must(err)
		overlaps = other != 0
		c.live(payment{id: "later", time: max(other, report.Results[0].Time) + 1, card: "c0", shop: "gone", amount: 2})
		c.wantOnlySecondPayment()
	}
}

func TestARerunNoticesLaterEventsThatOnlyMentionTheKey(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.payAtGone(1)
	c.eraseEverywhere("card", "gone")
	if got := c.eraseEverywhere("card", "gone").Results[0]; got.HasLater || !got.Matched {
		t.Errorf("got %+v", got)
	}
	c.payAtGone(2)
	if got := c.eraseEverywhere("card", "gone").Results[0]; !got.HasLater {
		t.Errorf("got %+v", got)
	}
}

func TestAnErasureIsRepeatedAsOfItsTimeAfterARestore(t *testing.T) {
	for name, resumesFirst := range map[string]bool{"before writes resume": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, mentions)
			export := []payment{c.payAtGone(1)}
			b := c.backUp()
			c.pass(second)
			erasedAt := c.eraseEverywhere("shop", "gone").Results[0].Time
			export = append(export, c.payAtGone(2))
			c.pass(10 * minute)
			c.restore(b)
			if resumesFirst {
				c.pass(10 * minute)
				export = append(export, c.payAtGone(3))
			}
			if _, err := c.eraser().Erase(t.Context(), requestFor("shop", 0, "gone")); !errors.Is(err, erasure.ErrTimeNeeded) {
				t.Fatalf("without a time: got %v", err)
			}
			c.eraseBy(requestFor("shop", erasedAt, "gone"))
			c.vouch()
			c.pass(20 * minute)
			c.repairCounted(codec.Period{From: noon - hour, To: noon + 15*minute}, export[:2])
			c.wantOf(shopCount, len(export)-1)
			c.wantOf(visitCount, len(export)-1)
			c.wantOf(lastItems, map[bool]string{false: "2gone 1", true: "3gone 2gone 1"}[resumesFirst])
		})
	}
}

func TestABucketThatSpansAnErasuresTimeIsIncompleteUntilARepair(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	export := []payment{c.payAtGone(1), c.payAtGone(2)}
	c.eraseBy(requestFor("shop", export[0].time, "gone"))
	for _, q := range []api.Question{shopCount, visitCount} {
		if got := c.ask(q); got.Complete || got.Value != 0 {
			t.Errorf("%s has %+v", q.Entity, got)
		}
	}
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOnlySecondPayment()
}

func TestAnErasureAsOfATimeDividesSetsAndSequences(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, codec.NewestRules, mentions)
	var file []payment
	for i := range 3000 { // so many that the objects are trees
		file = append(file, payment{id: fmt.Sprint(i), time: noon - hour + int64(i)*second, card: "c0", shop: fmt.Sprint("s", i), amount: int64(i)})
	}
	c.load(file, Import{})
	c.eraseBy(requestFor("card", file[2940].time-1, "c0"))
	c.want("c0", "shops", day, 60)
	c.wantOf(lastItems, "2999s2999 2998s2998 2997s2997")
	c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "long", Last: 3, Skip: 59}, "2940s2940")
	for shop, want := range map[string]int{"s2939": 0, "s2940": 1} {
		c.wantOf(api.Question{Entity: "visit", KeyParts: []string{"c0", shop}, Object: "n", Window: api.Day}, want)
	}
}

func TestALargeErasureKeepsTheEventsThatComeWhileItWaits(t *testing.T) {
	t.Parallel()
	slowtest.SkipUnlessRace(t)
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.payAtGone(1)
	keys := []string{"gone"}
	for i := range codec.MaxBlocked {
		keys = append(keys, fmt.Sprint("s", i))
	}
	eraser, waits := c.eraser(), 0
	eraser.Sleep = func(context.Context, time.Duration) bool {
		if waits++; waits == 1 {
			c.payAtGone(2)
		}
		c.pass(6 * minute)
		return true
	}
	_, err := eraser.Erase(t.Context(), requestFor("shop", 0, keys...))
	c.must(err)
	c.wantOnlySecondPayment()
}

func TestAnErasureThatFillsTheBlocklistsEndsThoughAnEventIsStampedAhead(t *testing.T) {
	t.Parallel()
	slowtest.SkipUnlessRace(t)
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	keys := []string{"gone"}
	for i := range codec.MaxBlocked - 1 {
		keys = append(keys, fmt.Sprint("s", i))
	}
	c.live(payment{id: "ahead", time: noon + 20*second, shop: "gone"})
	eraser := c.eraser()
	eraser.Sleep = func(context.Context, time.Duration) bool {
		c.pass(6 * minute)
		return c.now <= noon+30*minute // or it waits for its own entries
	}
	_, err := eraser.Erase(t.Context(), requestFor("shop", 0, keys...))
	c.must(err)
}

func TestAnErasedMemberHasOnePlaceInAList(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	listed := api.Question{Entity: "card", Key: "c0", Object: "shops", Last: 3}
	var file []payment
	for i, shop := range []string{"s3", "s2", "gone", "gone", "gone"} {
		file = append(file, payment{id: fmt.Sprint(i), time: noon - minute + int64(i), card: "c0", shop: shop})
	}
	c.live(file[:3]...)
	c.eraseEverywhere("shop", "gone")
	c.live(file[4], file[3])
	c.wantOf(listed, " s2 s3")
	c.payAtGone(1)
	c.wantOf(listed, "gone s2 s3")
	c.live(payment{id: "late", time: noon - second, card: "c0", shop: "gone"})
	c.wantOf(listed, "gone s2 s3")
}

func TestAnErasureReachesATypeWithTheSameKey(t *testing.T) {
	const twin = "  twin: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\n"
	c := newCluster(t, 1, codec.NewestRules, mentions+twin)
	c.payAtGone(1)
	c.eraseEverywhere("shop", "gone")
	c.wantNowhere("gone")
	c.live(payment{id: "late", time: noon, card: "c0", shop: "gone"})
	c.wantNowhere("gone")
}

func TestAnErasedKeyStaysOutOfObjectsThatAreAddedLater(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	c.eraseEverywhere("shop", "gone")
	c.evolve(mentions)
	c.live(payment{id: "late", time: noon - second, card: "c0", shop: "gone"})
	c.wantNowhere("gone")
}

func TestABackupInsideAnErasureIsOutdated(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops+"  card: {key: card, objects: {last: {sequence: {fields: [shop], limit: 3}, keep: 24h}}}\n")
	c.payAtGone(1)
	c.onSubmit = func() {
		if c.ask(shopCount).Value == 0 {
			c.onSubmit = nil
			c.must(c.job(nil).beginBackup(t.Context())(t.Context()))
		}
	}
	if !c.eraseEverywhere("shop", "gone").OutdatesBackup {
		t.Error("the backup holds the key, and counts as current")
	}
}

// watcher calls onListing when a job lists a shard's contents, as a repair's comparison does.
type watcher struct {
	*cluster
	onListing func()
}

func (w *watcher) Query(ctx context.Context, shard int, query []byte) ([]byte, error) {
	if q, _ := codec.ParseInspection(query); q.Kind == codec.InspectContents {
		w.onListing()
	}
	return w.cluster.Query(ctx, shard, query)
}

// Shards are compared side by side, and read the erased keys without a lock.
func TestARepairFindsErasedKeysBeforeItComparesShards(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	var file []payment
	var shops []string
	for i := range 300 {
		shops = append(shops, fmt.Sprint("gone", i))
		file = append(file, payment{id: fmt.Sprint(i), time: noon - hour + int64(i), card: fmt.Sprint("c", i), shop: shops[i]})
	}
	c.load(file, Import{})
	c.eraseEverywhere("shop", shops...)
	job := c.jobOn(csvOf(file), Options{DryRun: true})
	var known []int
	job.cluster = &watcher{c, func() { known = append(known, len(job.erasures.keys)) }}
	_, err := job.Repair(t.Context(), repairOf(codec.Period{From: noon - hour, To: noon - 30*minute}))
	c.must(err)
	if len(known) == 0 || known[0] != 2*len(shops) { // each shop, and its visit
		t.Errorf("the comparisons knew of %v erased keys", known)
	}
}

// staleClient has an old schema until it is refreshed.
type staleClient struct {
	*cluster
	known *codec.Codec
}

func (s *staleClient) Codec() *codec.Codec { return s.known }

func (s *staleClient) Refresh(context.Context) error {
	s.known = s.codec
	return nil
}

func TestAnErasureFollowsTheShardsSchema(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	client := &staleClient{c, c.codec}
	c.evolve(mentions)
	c.payAtGone(1)
	_, err := c.eraserOn(client).Erase(t.Context(), requestFor("shop", 0, "gone"))
	c.must(err)
	c.wantNowhere("gone")
}

func TestAKilledImportLeavesNoErasedKey(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.eraseLongAgo("shop", "gone")
	c.pass(hour)
	c.onSubmit = func() { c.wantNowhere("gone") } // before any command, the job may be killed
	c.load([]payment{{id: "old", time: noon - hour, card: "c0", shop: "gone", amount: 1}}, Import{})
	c.wantOf(lastItems, "1")
}

func TestAKilledImportLeavesNoErasedKeyThoughTheBlocklistsAreFull(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.eraseLongAgo("shop", "gone")
	c.onSubmit = func() {
		if items := spell(c.ask(lastItems)); strings.Contains(items, "gone") {
			t.Fatalf("a kill would leave the items %q", items)
		}
	}
	c.load([]payment{{id: "old", time: noon - hour, card: "c0", shop: "gone", amount: 1}}, Import{})
	c.wantOf(lastItems, "1")
}

func TestAnImportSaysOnceWhyItWaitsForTheBlocklists(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.eraseLongAgo("shop", "gone")
	var notes []string
	file := csvOf([]payment{{id: "old", time: noon - hour, card: "c0", shop: "gone", amount: 1}})
	_, err := c.jobOn(file, Options{OnNote: func(_, note string) { notes = append(notes, note) }}).Import(t.Context(), Import{})
	c.must(err)
	if strings.Count(strings.Join(notes, "\n"), "waiting for room") != 1 {
		t.Errorf("got the notes %q", notes)
	}
}

func TestAnImportedChunkCannotBringBackAKeyThatLeftTheBlocklists(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.eraseLongAgo("shop", "gone")
	old := payment{id: "old", time: noon - hour, card: "c0", shop: "gone", amount: 1}
	if !slices.Contains(c.chunk(api.Import{Job: "j"}, old), codec.BlocklistFull) {
		t.Fatal("the blocklists have no room, and the chunk is taken")
	}
	c.wantNowhere("gone")
	c.pass(6 * minute)
	if outcomes := c.chunk(api.Import{Job: "j"}, old); !slices.Contains(outcomes, codec.Saved) {
		t.Fatal(outcomes)
	}
	c.wantNowhere("gone")
	c.wantOf(lastItems, "1")
}

func TestTheRetryOfAnEventThatWasStampedAheadCannotBringAKeyBack(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	ahead := payment{id: "ahead", time: noon + 20*second, card: "c0", shop: "gone", amount: 1}
	c.live(ahead) // it reaches only the shop
	c.evolve(mentions)
	c.eraseEverywhere("shop", "gone")
	c.live(ahead)
	c.wantNowhere("gone")
}
