package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFirstSightingStaysIncompleteAfterAGivenUpEventHasExpired(t *testing.T) {
	lost := shopEvent("s1", noon)
	for name, markedAfter := range map[string]int{"marked at once": 0, "marked once it has expired": 4} {
		t.Run(name, func(t *testing.T) {
			r := newSightingsRig(t)
			for round := range 8 {
				if round == markedAfter {
					r.giveUp(lost)
				}
				r.pass(30 * minute)
				r.payAtShop("s1", r.now)
				r.must(r.live(event(duration(r.now).String(), r.now, api.String("card", "c2"))))
			}
			r.restart()
			first := api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}
			for _, q := range []api.Question{first, firstAtShop("s1")} {
				if got := r.ask(q); got.Complete {
					t.Errorf("got %+v", got)
				}
			}
			if got := r.ask(api.Question{Entity: "card", Key: "c2", Seen: api.SeenFirst}); !got.Complete {
				t.Errorf("another card has %+v", got)
			}
			r.repairWith(codec.Period{From: noon, To: noon + minute}, lost)
			r.backdateWith(lost)
			if got := r.ask(first); !got.Complete || got.Time.UnixMilli() != noon {
				t.Errorf("after a repair, got %+v", got)
			}
		})
	}
}

// backdateWith sends an expired event once more, as a repair does at its end.
func (r *rig) backdateWith(e api.Event) {
	updates, _, _, err := r.codec.NewEncoder().Append(nil, nil, &e)
	if err != nil {
		r.t.Fatal(err)
	}
	var chunk codec.Builder
	chunk.ResetImport(r.codec, codec.ChunkHeader{Mode: codec.Backdating})
	chunk.Add(updates[0].Data)
	r.must(chunk.AppendTo(nil))
}

func TestAnEntitysRepairEndsTheDoubtOfAnExpiredMark(t *testing.T) {
	r := newSightingsRig(t)
	r.giveUp(shopEvent("s1", noon))
	for range 8 {
		r.pass(30 * minute)
		r.payAtShop("s1", r.now)
	}
	key, _ := r.codec.Key("card", []string{"c1"})
	for _, c := range []struct {
		from     int64
		complete bool
	}{{noon + minute, false}, {noon, true}} {
		r.repairNothing(codec.Period{From: c.from, To: c.from + minute}, key)
		if got := r.ask(firstAtShop("s1")); got.Complete != c.complete {
			t.Errorf("after a repair from %v on, got %+v", duration(c.from-noon), got)
		}
	}
}
