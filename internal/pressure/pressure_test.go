package pressure

import (
	"slices"
	"testing"
	"time"
)

const mib = 1 << 20

func TestALevelLastsUntilThereIsRealRoom(t *testing.T) {
	level := None
	for _, step := range []struct {
		used, budget int64
		want         Level
	}{
		{7167, 8192, None},
		{7168, 8192, Moderate},
		{7161, 8192, Moderate},
		{7680, 8192, Severe},
		{8191, 8192, Severe},
		{8192, 8192, Full},
		{8185, 8192, Full},
		{8180, 8192, Severe},
		{7159, 8192, None},
		{64, 64, Full},
		{61, 64, Full},
		{55, 64, Severe},
		{39, 64, None},
		{47, 64, None},
		{4, 4, Full},
		{2, 4, None},
	} {
		level = level.Next(step.used*mib, step.budget*mib)
		if level != step.want {
			t.Fatalf("the level is %d at %+v", level, step)
		}
	}
}

func TestWhatFloodsIsRefusedFirst(t *testing.T) {
	const card, device, merchant = 1, 2, 3
	newCard, newDevice, hotCard := Class{card, New}, Class{device, New}, Class{card, Hot}
	knownCard, knownDevice, knownMerchant := Class{card, Known}, Class{device, Known}, Class{merchant, Known}
	// In bytes a second, for a node of 8 GiB: the reserve would last an hour at 300,000.
	usual := map[Class]int{newCard: 2000, newDevice: 3000, hotCard: 0, knownCard: 50_000, knownDevice: 120_000, knownMerchant: 40_000}
	for name, test := range map[string]struct {
		bot              map[Class]int
		moderate, severe []Class
	}{
		"no bot":                {nil, nil, []Class{newCard, newDevice}},
		"new cards":             {map[Class]int{newCard: 1e6}, []Class{newCard}, []Class{newCard, newDevice}},
		"new cards and devices": {map[Class]int{newCard: 1e6, newDevice: 6e5}, []Class{newCard, newDevice}, []Class{newCard, newDevice}},
		"one card":              {map[Class]int{hotCard: 1e6}, nil, []Class{newCard, newDevice, hotCard}},
		"new cards at many merchants": {
			map[Class]int{newCard: 1e6, knownMerchant: 8e5}, []Class{newCard}, []Class{newCard, newDevice, knownMerchant},
		},
		"new cards beside heavy traffic": {
			map[Class]int{newCard: 1e6, knownDevice: 1e7}, []Class{newCard}, []Class{newCard, newDevice, knownDevice},
		},
	} {
		demand := NewDemand(8192 * mib)
		for second := range 10 {
			demand.Advance(time.Duration(second) * time.Second)
			for class, bytes := range usual {
				demand.Add(class, bytes+test.bot[class])
			}
		}
		for class := range usual {
			for level, want := range map[Level]bool{
				None: false, Moderate: slices.Contains(test.moderate, class), Severe: slices.Contains(test.severe, class), Full: true,
			} {
				if demand.Refuses(level, class) != want {
					t.Errorf("%s: at level %d, refusing %+v is %t", name, level, class, !want)
				}
			}
		}
		demand.Advance(24 * time.Hour)
		demand.Add(newCard, 100)
		if demand.Refuses(Moderate, newCard) {
			t.Errorf("%s: new cards are still refused long after the bot has gone", name)
		}
	}
}
