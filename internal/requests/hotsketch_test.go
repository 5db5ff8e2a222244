package requests

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// hotTraffic feeds a sketch by the second, with one card among entities that are each seen once.
type hotTraffic struct {
	hotEntities
	now       time.Time
	strangers uint64
}

func newHotTraffic() *hotTraffic {
	traffic := &hotTraffic{now: time.Unix(0, 0)}
	traffic.rotateAt(traffic.now)
	return traffic
}

func (h *hotTraffic) second(ofCard, ofStrangers int) {
	var key [8]byte
	for range max(ofCard, 1) {
		for range ofStrangers / max(ofCard, 1) {
			h.strangers++
			h.count(0, binary.BigEndian.AppendUint64(key[:0], h.strangers), 40, false)
		}
		if ofCard > 0 {
			h.count(0, []byte("card"), 40, false)
		}
	}
	h.now = h.now.Add(time.Second)
	h.rotateAt(h.now)
}

func TestACardAtTenASecondAlwaysTopsTheListAtItsRate(t *testing.T) {
	// The largest is a node's share of a full fleet's updates. There the card enters in a given second with a chance
	// of about a quarter.
	for strangers, warmUp := range map[int]int{0: 1, 400: 1, 17_000: 20} {
		t.Run(fmt.Sprint(strangers, " others"), func(t *testing.T) {
			traffic := newHotTraffic()
			for range warmUp {
				traffic.second(10, strangers)
			}
			for second := range 20 {
				if top := traffic.hottest(); len(top) != 1 || top[0].key != "card" || top[0].perSecond != 10 {
					t.Fatalf("after %d s the list is %+v", second, top)
				}
				traffic.second(10, strangers)
			}
			for range hotPeriods {
				traffic.second(0, strangers)
			}
			if top := traffic.hottest(); len(top) != 0 {
				t.Errorf("after the card has stopped, the list is %+v", top)
			}
		})
	}
}

func TestACardThatSendsInBurstsStaysListed(t *testing.T) {
	for every := 2; every <= hotPeriods; every++ {
		traffic := newHotTraffic()
		for second := range 30 {
			burst := 0
			if second%every == 0 {
				burst = 10 * every
			}
			traffic.second(burst, 400)
			top := traffic.hottest()
			if len(top) != 1 || top[0].key != "card" {
				t.Fatalf("with a burst every %d s, after %d s the list is %+v", every, second, top)
			}
			if second >= hotPeriods && (top[0].perSecond < 6 || top[0].perSecond > 16) {
				t.Errorf("with a burst every %d s, a card at 10 a second shows %v", every, top[0].perSecond)
			}
		}
	}
}

func TestAFloodShowsItsShareInItsFirstSecondAndTheTableStaysSmall(t *testing.T) {
	traffic := newHotTraffic()
	traffic.second(100_000, 300_000)
	if top := traffic.hottest(); len(top) != 1 || top[0].share < 0.24 || top[0].share > 0.25 {
		t.Errorf("with a quarter of the bytes on one card, the list is %+v", top)
	}
	if held := len(traffic.table); held > 12*hotAdmissions {
		t.Errorf("the table holds %d entities", held)
	}
}

func paymentsOfOneCard(t *testing.T, count int) (command []byte) {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	var builder codec.Builder
	encoder := codec.New(s, [16]byte{1}, 1).NewEncoder()
	builder.Reset(encoder)
	for i := range count {
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "hot")}}
		updates, _, _, err := encoder.Append(nil, nil, &event)
		if err != nil {
			t.Fatal(err)
		}
		builder.Add(updates[0].Data)
	}
	return builder.AppendTo(nil)
}

func TestAnOverloadedNodeCountsASampleAndStillGivesTheRate(t *testing.T) {
	command := paymentsOfOneCard(t, 10)
	const perSecond = 4 * hotCounted
	traffic := newHotTraffic()
	for range 3 {
		for range perSecond / 10 {
			traffic.sample(0, command, 0, false)
		}
		counted := traffic.updates
		if traffic.skippedCommands.Load() > 0 && counted > hotCounted*11/10 {
			t.Errorf("%d updates were counted in a second", counted)
		}
		traffic.second(0, 0)
	}
	if top := traffic.hottest(); traffic.skippedCommands.Load() == 0 || len(top) != 1 || math.Abs(top[0].perSecond/perSecond-1) > 0.1 {
		t.Errorf("at %d a second the list is %+v", perSecond, top)
	}
}

func TestEntitiesEnterTheTableWithoutAllocating(t *testing.T) {
	traffic := newHotTraffic()
	for range hotPeriods {
		traffic.second(10, 17_000)
	}
	if allocations := testing.AllocsPerRun(5, func() { traffic.second(10, 17_000) }); allocations > hotAdmissions/16 {
		t.Errorf("a second makes %v allocations", allocations)
	}
}

func BenchmarkHotSketch(b *testing.B) {
	traffic := newHotTraffic()
	const updates = 17_000
	for b.Loop() {
		traffic.second(10, updates)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*updates), "ns/update")
}

func TestBusierMerchantsHideNoCard(t *testing.T) {
	const merchant, card = "\x01", "\x02" // a key begins with its type's ID
	traffic := newHotTraffic()
	for i := range 120 {
		for m := range 12 {
			traffic.count(0, fmt.Append(nil, merchant, m), 40, false)
		}
		if i < 100 {
			traffic.count(0, []byte(card+"c1"), 40, false)
		}
	}
	traffic.rotateAt(traffic.now.Add(time.Second))
	if top := traffic.hottest(); len(top) != hotListed+1 || top[hotListed].key != card+"c1" {
		t.Errorf("the list is %+v", top)
	}
}
