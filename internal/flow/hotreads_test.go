package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A node's further loops run only while it is busy, so one may count nothing for hours.
func TestAKeyIsNotHotForReadsFromBeforeAnIdleSpell(t *testing.T) {
	const merchant = 7
	h, wasHot := HotReads{Share: HotKeyShare}, false
	for range hotReadsWindow - 1 {
		wasHot = h.Add(0, merchant, 1)
	}
	if isHot := h.Add(time.Hour, merchant, 1); !wasHot || isHot {
		t.Errorf("hot in its sale: %t, and an hour later: %t", wasHot, isHot)
	}
}

// The two hashes differ only in their highest bit, so they would share any counter that their low bits chose.
func TestABotDoesNotHideBehindABusierKey(t *testing.T) {
	const merchant, bot = 7, 7 + 1<<63
	h, random := HotReads{Share: HotKeyShare}, rand.New(rand.NewPCG(1, 2))
	reads, hot := 0, 0
	for i := range 100_000 {
		switch now, draw := Instant(i)*50*time.Microsecond, random.Float64(); {
		case draw < 0.45:
			h.Add(now, merchant, 1)
		case draw < 0.8:
			if reads++; h.Add(now, bot, 1) {
				hot++
			}
		default:
			h.Add(now, random.Uint64(), 1)
		}
	}
	if hot < reads*99/100 {
		t.Errorf("the bot was hot in %d of its %d reads", hot, reads)
	}
}

func TestAKeysRateCountsTheReadsThatClientsHoldBack(t *testing.T) {
	var rates KeyRates
	var perSecond float64
	for i := range 5000 {
		rates.Add(Instant(i)*time.Millisecond, 1, 1)
		perSecond = rates.Add(Instant(i)*time.Millisecond, 2, 10)
	}
	if rates.Add(time.Minute, 3, 1); perSecond < 9500 || perSecond > 10_500 || len(rates.sums) != 1 {
		t.Errorf("the rate is %.0f, and %d keys are still kept a minute later", perSecond, len(rates.sums))
	}
}

// Each of the few checks that clients send of a merchant's sale stands for 64, and so does that check's read of its shopper.
func TestABusyShopperAtAMerchantThatIsCutIsNotHot(t *testing.T) {
	const merchant, shopper, standsFor = 7, 8, 64
	h, random := HotReads{Share: HotKeyShare}, rand.New(rand.NewPCG(1, 2))
	hot, reads := map[uint64]int{}, map[uint64]int{}
	for i := range 1_000_000 {
		key, offered := random.Uint64(), 1.0
		if random.Float64() < 0.04 {
			offered = standsFor
		}
		if draw := random.Float64(); draw < 0.03 {
			key = shopper
		} else if draw < 0.7 && offered > 1 {
			key = merchant
		}
		if isHot := h.Add(Instant(i)*50*time.Microsecond, key, offered); key == merchant || key == shopper {
			if reads[key]++; isHot {
				hot[key]++
			}
		}
	}
	if hot[shopper] > reads[shopper]/1000 || hot[merchant] < reads[merchant]*95/100 {
		t.Errorf("of the reads %v, these were hot: %v", reads, hot)
	}
}
