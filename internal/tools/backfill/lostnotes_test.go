package backfill

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestADisjointImportIsNotRepeatedOnceItsRowsAreBackSinceARestore(t *testing.T) {
	for name, bringBack := range map[string]func(*cluster, []payment){
		"a repair before the vouch": func(c *cluster, all []payment) {
			c.repair(codec.Period{From: noon - 3*hour, To: noon - hour}, all)
			c.vouch()
		},
		"a repair after the vouch": func(c *cluster, all []payment) {
			c.vouch()
			c.repair(codec.Period{From: noon - 3*hour, To: noon - hour}, all)
		},
		"a repair and another restore": func(c *cluster, all []payment) {
			c.repair(codec.Period{From: noon - 3*hour, To: noon - hour}, all)
			c.vouch()
			c.restore(c.backUp())
			c.vouch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, shop, phone := start(t), series("shop", 20_000, 100, noon-2*hour), series("phone", 1, 0, noon-2*hour-minute-7)
			c.load(shop, Import{UniqueIDs: true})
			b := c.backUp()
			c.load(phone, Import{Disjoint: true})
			c.pass(hour)
			c.restore(b)
			bringBack(c, slices.Concat(shop, phone))
			c.importRefused("repaired or topped up since", phone, Import{Disjoint: true})
			c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "n", Window: 3 * time.Hour, Ago: 2 * time.Hour}, len(shop)+1)
		})
	}
}

func TestADisjointImportIsNotRepeatedOnceATopUpHasEndedARestoresGap(t *testing.T) {
	c := start(t)
	b := c.backUp()
	c.pass(minute)
	shop, phone := series("shop", 20, second, c.now), series("phone", 1, 0, c.now-5500)
	c.live(shop...)
	c.load(phone, Import{Disjoint: true})
	c.restore(b)
	c.vouch()
	c.idle(10 * minute)
	all := slices.Concat(shop, phone)
	gap, _ := c.gapToTopUp()
	_, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.idle(hour)
	c.importRefused("repaired or topped up since", phone, Import{Disjoint: true})
	c.want("c1", "n", day, len(all))
}

func TestADisjointImportIsRepeatedBesideARepairThatTheBackupHad(t *testing.T) {
	c, shop, phone := start(t), series("shop", 100, second, noon-2*hour), series("phone", 1, 0, noon-2*hour-70*second-7)
	c.load(shop, Import{UniqueIDs: true})
	c.repair(codec.Period{From: noon - 3*hour, To: noon - hour}, shop)
	c.idle(20 * minute) // the shards forget the repair's IDs
	b := c.backUp()
	c.load(phone, Import{Disjoint: true})
	c.restore(b)
	c.load(phone, Import{Disjoint: true})
	c.vouch()
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "n", Window: 3 * time.Hour, Ago: 2 * time.Hour}, len(shop)+1)
}
