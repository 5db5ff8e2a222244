package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// payersAndPayees has cards in two fields of a device's items.
var payersAndPayees = strings.Replace(payees, "  route:",
	"  device: {key: device, objects: {used: {sequence: {fields: [card, shop, amount], limit: 9}, keep: 24h}}}\n  route:", 1)

// evictErasures fills the blocklists with newer entries, each of its own time, so that one more entry evicts just one.
func (c *cluster) evictErasures() {
	c.pass(10 * minute)
	filler := codec.Blocking{Version: c.codec.Schema().Version, Reference: codec.Reference{Entity: 1, Fields: []schema.FieldID{1}}}
	for i := range int64(codec.MaxBlocked) {
		filler.Add(codec.AllEvents, uint64(i), c.now-i)
	}
	c.everywhere(filler.Command())
	c.pass(10 * minute)
}

func paymentsOf(card string) (payments []payment) {
	for i := range 6 {
		device := fmt.Sprint("d", i)
		payments = append(payments,
			payment{id: fmt.Sprint("from", len(card), i), time: noon - hour, card: card, device: device, shop: "other", amount: 1},
			payment{id: fmt.Sprint("to", len(card), i), time: noon - hour + 1, card: "other", device: device, shop: card, amount: 2})
	}
	return payments
}

var usesOfD0 = api.Question{Entity: "device", Key: "d0", Object: "used", Last: 9}

func TestChunksBringNoErasedKeyBackThroughFullBlocklists(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payersAndPayees)
	c.eraseEverywhere("card", "gone", "gone too")
	c.evictErasures()
	first, second := paymentsOf("gone"), paymentsOf("gone too")
	firstEncoder := c.chunkEncoder(api.Import{Job: "j", Disjoint: true}, first...)
	c.chunk(api.Import{Job: "j", Chunk: 1, Disjoint: true}, second...)
	c.send(firstEncoder, first...)
	c.wantNowhere("gone")
	c.wantOf(usesOfD0, "2 2 1other 1other")
}

func TestAKilledImportLeavesNoErasedKeyInEitherOfTwoFields(t *testing.T) {
	t.Parallel()
	for lives, isFinished := 2, false; !isFinished; lives++ {
		c := newCluster(t, 1, codec.NewestRules, payersAndPayees)
		c.eraseEverywhere("card", "gone")
		c.evictErasures()
		c.lives = lives
		_, err := c.job(paymentsOf("gone")).Import(t.Context(), Import{})
		c.lives, isFinished = 0, err == nil
		c.wantNowhere("gone")
	}
}

func TestHistoryThatWasLookedUpBeforeAnEvictedErasureIsRefusedUntilItIsSentAgain(t *testing.T) {
	t.Parallel()
	file := paymentsOf("gone")
	for name, erase := range map[string]func(*cluster){
		"new": func(c *cluster) {
			c.eraseEverywhere("card", "gone")
			c.evictErasures()
		},
		"repeated": func(c *cluster) {
			c.pass(second)
			c.eraseBy(requestFor("card", noon, "gone"))
			c.eraseBy(requestFor("card", noon, "a stranger"))
			c.pass(10 * second)
		},
	} {
		t.Run(name+"/chunk", func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, payersAndPayees)
			c.evictErasures()
			encoder := c.chunkEncoder(api.Import{Job: "j"}, file...)
			erase(c)
			c.wantNowhere("gone") // which also reloads each shard from a checkpoint
			if outcomes := c.send(encoder, file...); !slices.Contains(outcomes, codec.ErasedMeanwhile) {
				t.Errorf("the chunk got %v", outcomes)
			}
			c.chunk(api.Import{Job: "j"}, file...)
			c.wantNowhere("gone")
			c.wantOf(usesOfD0, "2 1other")
		})
		t.Run(name+"/job", func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, payersAndPayees)
			c.evictErasures()
			c.onSubmit = func() {
				c.onSubmit = nil
				erase(c)
			}
			if _, err := c.job(file).Import(t.Context(), Import{}); !errors.Is(err, errErasedMeanwhile) {
				t.Errorf("the import gave %v", err)
			}
			c.wantNowhere("gone")
			c.load(file, Import{})
			c.wantNowhere("gone")
			c.wantOf(usesOfD0, "2 1other")
		})
	}
}

func TestAnImportGoesOnBesideOrdinaryErasuresThoughTheBlocklistsAreFull(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payersAndPayees)
	c.evictErasures()
	c.onSubmit = func() {
		c.onSubmit = nil
		c.eraseEverywhere("card", "gone")
		c.pass(hour)
		c.eraseEverywhere("card", "a stranger")
	}
	c.load(paymentsOf("gone"), Import{})
	c.wantNowhere("gone")
	c.wantOf(usesOfD0, "2 1other")
}

func TestAChunkOfVersion5IsRefusedOnlyIfAnEntityCanHoldAnEvictedKey(t *testing.T) {
	t.Parallel()
	const cards = "fields: {card: string, device: string, shop: string, amount: int}\nentities:\n  card: {key: card, seen: {keep: 24h}}\n  other: "
	for other, want := range map[string]codec.Outcome{
		"{key: device, objects: {used: {sequence: {fields: [amount], limit: 9}, keep: 24h}}}": codec.Saved,
		"{key: device, objects: {used: {sequence: {fields: [card], limit: 9}, keep: 24h}}}":   codec.ErasedMeanwhile,
		"{key: [device, card], seen: {keep: 24h}}":                                            codec.ErasedMeanwhile,
	} {
		c := newCluster(t, 1, codec.RulesV5, cards+other)
		c.eraseEverywhere("card", "gone")
		c.evictErasures()
		file := paymentsOf("kept")
		encoder := c.chunkEncoder(api.Import{Job: "j"}, file...)
		c.upgrade()
		if outcomes := slices.Compact(c.send(encoder, file...)); !slices.Equal(outcomes, []codec.Outcome{want}) {
			t.Errorf("beside %s, the chunk got %v, want %v", other, outcomes, want)
		}
	}
}
