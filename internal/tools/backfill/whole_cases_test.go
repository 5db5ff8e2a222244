package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// TestTheWhole has found these, and draws each too seldom for its first seeds to keep it mended.

func TestATopUpCountsNothingAgainThatAFillHasGivenBesideAStream(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	all := []payment{{id: "p", time: s.now, card: "c1", device: "d1"}}
	s.live(all...)
	s.crash(0)
	s.evolve(cards(devices))
	s.passAndCatchUp(2 * minute)
	s.must(s.cluster.fill(all, Fill{Objects: []string{"device.uses"}, Since: time.UnixMilli(1)}))
	for range 15 {
		s.passAndCatchUp(minute)
	}
	gap, deadline := s.gapToTopUp()
	if s.topUpRefused("no longer has all IDs", all, topUpOf(gap, all)); deadline != 0 {
		t.Error("the status prints a top-up")
	}
}

func TestAGapKeepsTheIDsOfAStreamsBacklog(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	all := []payment{{id: "streamed", time: s.now, card: "c1"}, {id: "lost", time: s.now + 1, card: "c1"}}
	s.appendRecord(0, jsonOf(all[0]), s.now)
	s.crash(20 * minute)
	for range 25 {
		s.passAndCatchUp(minute)
	}
	gap, _ := s.gapToTopUp()
	_, err := s.job(all).TopUp(t.Context(), topUpOf(gap, all))
	s.must(err)
	s.want("c1", "n", day, 2)
}

func TestABackupRestoresAfterAnEntityTypeOnDiskWasDroppedAndAddedAgain(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, cards(devices))
	for i := range 9 {
		c.live(payment{id: fmt.Sprint(i), time: c.now, card: fmt.Sprint("c", i), device: fmt.Sprint("d", i)})
	}
	c.evolve(cards(""))
	for _, copies := range c.copies {
		c.storedAfterPurge(copies[0])
	}
	c.evolve(cards(devices))
	c.restore(c.backUp())
}

func TestTheStatusListsNoFillOnceOnlyFirstSightingsLackHistory(t *testing.T) {
	c := start(t)
	all := []payment{{id: "p", time: c.now, card: "c1", shop: "s1"}}
	c.live(all...)
	c.pass(10 * minute)
	c.evolve(cards("      known: {distinct: {of: shop, first_seen: true}, keep: 1h, bucket: 1m}"))
	c.pass(2 * minute)
	c.must(c.fill(all, Fill{Objects: []string{"card.known"}, Since: time.UnixMilli(c.now - hour)}))
	for _, copies := range c.copies {
		if gaps := copies[0].Gaps(c.now); len(gaps) > 0 {
			t.Errorf("a shard lists %+v", gaps)
		}
	}
	first := c.ask(api.Question{Entity: "card", Key: "c1", Object: "known", Member: api.StringValue("s1"), Seen: api.SeenFirst})
	if first.Cause().Code != api.WhyFirstSeen.Code() {
		t.Errorf("a sighting that may go on an earlier run has the cause %+v", first.Cause())
	}
}
