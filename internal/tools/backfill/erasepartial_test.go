package backfill

import (
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// logEnd is a shard as it was at some entry of its log.
type logEnd struct {
	pages     [][]byte
	hasCutoff bool
}

// eraseAndKeepLogEnds returns each shard as it was before each of its commands, and after the last.
func (c *cluster) eraseAndKeepLogEnds(request erasure.Request) (ends [3][]logEnd, cutoff int64) {
	var kind codec.Kind
	var hasCutoff [3]bool
	keep := func(shard int) {
		ends[shard] = append(ends[shard], logEnd{pagesOf(c.copies[shard][0]), hasCutoff[shard]})
	}
	c.onCommand = func(command []byte) { kind = codec.KindOf(command) }
	c.onSubmit = func() {
		keep(c.submitting)
		hasCutoff[c.submitting] = hasCutoff[c.submitting] || kind == codec.KindCutoff
	}
	cutoff = c.eraseBy(request).Results[0].Time
	c.onCommand, c.onSubmit = nil, nil
	for shard := range ends {
		keep(shard)
	}
	return ends, cutoff
}

func (c *cluster) partialCutoffs() (cutoffs []int64) {
	partial, err := c.eraser().FindPartial(c.t.Context())
	c.must(err)
	for _, p := range partial {
		cutoffs = append(cutoffs, p.Cutoff)
	}
	return cutoffs
}

func (c *cluster) wantPartial(want ...int64) {
	c.t.Helper()
	if got := c.partialCutoffs(); !slices.Equal(got, want) {
		c.t.Fatalf("the partial erasures are %v, want %v", got, want)
	}
}

func TestAPartialErasureShowsWhereverTheShardsLogsEnd(t *testing.T) {
	for name, asOf := range map[string]int64{"a new erasure": 0, "a repeat": noon + second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, mentions)
			c.live(payment{id: "1", time: noon, card: "c0", shop: "gone", amount: 1})
			c.eraseEverywhere("shop", "long-ago")
			c.pass(hour)
			ends, cutoff := c.eraseAndKeepLogEnds(requestFor("shop", asOf, "gone"))
			for cut := range len(ends[0]) * len(ends[1]) * len(ends[2]) {
				isKnown, isWhole := false, true
				for shard, all := range ends {
					at := cut % len(all)
					cut /= len(all)
					c.recoverFrom(shard, all[at].pages)
					isLast := at == len(all)-1
					isKnown, isWhole = isKnown || isLast || asOf == 0 && all[at].hasCutoff, isWhole && isLast // only its end shows that a repeat returned
				}
				if isWhole {
					c.wantPartial()
				} else if isKnown {
					c.wantPartial(cutoff)
					c.eraseBy(requestFor("shop", cutoff, "gone"))
					c.wantPartial()
					c.wantNowhere("gone")
				}
			}
		})
	}
}

func TestAnErasureIsPartialUntilEveryKeyOfItHasBeenRepeated(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.live(payment{id: "1", time: noon, card: "c0", shop: "gone", amount: 1})
	ends, cutoff := c.eraseAndKeepLogEnds(requestFor("shop", 0, "gone", "another"))
	c.pass(hour)
	later := c.eraseEverywhere("shop", "later").Results[0].Time // so that the other shards no longer list the first as searched
	c.recoverFrom(0, ends[0][0].pages)
	c.wantPartial(cutoff, later)
	c.eraseBy(requestFor("shop", later, "later"))
	c.eraseBy(requestFor("shop", cutoff, "another"))
	c.wantPartial(cutoff)

	c.live(elsewhere(c.now)...)
	c.lives = 4 // the repeat dies once every shard has blocked the key
	if _, err := c.eraser().Erase(t.Context(), requestFor("shop", cutoff, "gone")); err == nil {
		t.Fatal("the repeat wasn't interrupted")
	}
	c.lives = 0
	c.wantPartial(cutoff)

	c.eraseBy(requestNow("shop", "gone"))
	c.wantPartial()
	c.wantNowhere("gone")
}

func TestAnErasureThatHasLeftTheBlocklistsMayBePartial(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.apply(0, codec.AcceptLoss())
	c.eraseBy(requestNow("shop", "gone"))
	c.pass(6 * minute)
	c.fillBlocklists()
	if got := c.partialCutoffs(); len(got) != 1 {
		t.Errorf("the partial erasures are %v", got)
	}
}

func TestAPartialErasureShowsAfterItsTypeWasDropped(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.live(payment{id: "1", time: noon, card: "c0", shop: "gone", amount: 1})
	ends, cutoff := c.eraseAndKeepLogEnds(requestFor("shop", 0, "gone"))
	card, _ := c.codec.Key("card", []string{"c0"})
	behind := c.codec.ShardOfKey(card)
	c.recoverFrom(behind, ends[behind][0].pages)
	c.evolve(withoutShops)
	c.wantPartial(cutoff)

	c.evolve(mentions)
	c.eraseBy(requestFor("shop", cutoff, "gone"))
	c.wantNowhere("gone")
	c.wantPartial()
}

// The import blocks the key as a payee, where the erasure didn't search, on the one shard that its event reaches.
func TestAnImportLeavesAWholeErasureWhole(t *testing.T) {
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	// Under rules 7 the import blocks the key in its new field. Later rules have done that at the change of the schema.
	for rules := codec.RulesV7; rules <= codec.NewestRules; rules++ {
		c := newCluster(t, 1, rules, withoutCheck)
		c.live(payment{id: "1", time: noon, card: "gone", shop: "other", amount: 1})
		c.eraseEverywhere("card", "gone")
		c.evolve(payees)
		c.chunk(api.Import{Job: "j"}, payment{id: "2", time: noon - hour, card: "c0", shop: "gone", amount: 1})
		c.restore(c.backUp())
		c.wantPartial()
	}
}

func TestAnImportDoesNotStandInForAShardsPartOfAnErasure(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.live(payment{id: "1", time: noon, card: "c0", shop: "gone", amount: 1})
	ends, cutoff := c.eraseAndKeepLogEnds(requestFor("shop", 0, "gone"))
	c.recoverFrom(c.shardOf("c0"), ends[c.shardOf("c0")][0].pages)
	c.chunk(api.Import{Job: "j", Disjoint: true}, payment{id: "2", time: noon - hour, card: "c0", shop: "gone", amount: 1})
	c.wantPartial(cutoff)
	c.eraseBy(requestFor("shop", cutoff, "gone"))
	c.wantPartial()
}

// The loss of a shard begins at its last event, so it covers erasures that the shard no longer lists as searched.
func TestTheRecoveryOfAQuietShardLeavesWholeErasuresWhole(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.eraseEverywhere("shop", "first")
	c.pass(hour)
	c.eraseEverywhere("shop", "second")
	c.recoverFrom(0, pagesOf(c.copies[0][0]))
	c.wantPartial()
}

func TestAPartialErasureShowsAfterARepairOfItsTime(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	kept := payment{id: "1", time: noon, card: "c0", shop: "stays", amount: 1}
	c.live(kept)
	ends, cutoff := c.eraseAndKeepLogEnds(requestFor("shop", 0, "gone"))
	c.recoverFrom(0, ends[0][0].pages)
	c.pass(hour)
	c.eraseBy(requestNow("shop", "later")) // so that the other shards no longer list the first as searched
	_, err := c.jobOn(csvOf([]payment{kept}), Options{Force: true}).Repair(t.Context(), repairOf(codec.Period{From: noon - hour, To: noon + 30*minute}))
	c.must(err)
	c.failOver(0)
	c.wantPartial(cutoff)
	c.vouch()
	c.wantPartial()
}
