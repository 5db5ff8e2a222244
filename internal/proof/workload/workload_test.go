package workload

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
)

// near allows five standard deviations around a Poisson count.
func near(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 5*math.Sqrt(want) {
		t.Errorf("%s: got %d, want about %.0f", what, got, want)
	}
}

func TestZipfFollowsItsLaw(t *testing.T) {
	const n, draws = 50, 500_000
	for _, exponent := range []float64{0.3, 0.8, 1, 1.1} {
		z, r := newZipf(n, exponent), rand.New(rand.NewPCG(1, 2))
		var counts [n]int
		for range draws {
			counts[z.draw(r)]++
		}
		var total float64
		for rank := range n {
			total += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			near(t, "draws of a rank", count, draws*math.Pow(float64(rank+1), -exponent)/total)
		}
	}
}

func TestWorkersTogetherSendTheWorkload(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	w := Tallowmere(200_000, 0)
	for workers, consumers := range map[int]int{1: 0, 2: 0, 24: 0, 9: 3} {
		plan := Plan{Seed: 3, Start: time.UnixMilli(1 << 40), Length: 5 * time.Second, ChecksPerSec: 9000, Workers: workers, ConsumerWorkers: consumers}
		counts := map[string]int{}
		for worker := range workers {
			var a Arrival
			for stream := w.Stream(plan, worker); stream.Next(&a); {
				e := &a.Event
				if worker > 0 && e.Followed != 0 {
					t.Fatalf("worker %d sends an event of a followed key", worker)
				}
				if worker > 0 && consumers > 0 && e.Checked == (worker >= workers-consumers) {
					t.Fatalf("worker %d sends an event of the other kind", worker)
				}
				lateness := plan.Start.Add(a.Due).UnixMilli() - e.Time
				for what, is := range map[string]bool{
					"events": true, "checks": e.Checked, "declined": isDeclined(e), "failed logins": isFailedLogin(e),
					"with a card": e.Carries.Has(FieldCard), "late": lateness > 0, "resent": a.Resent,
					"at the hottest merchant": e.Values[FieldMerchant] == keyspace(0).key(FieldMerchant, 0) && e.Followed.Has(FieldMerchant),
				} {
					if is {
						counts[what]++
					}
				}
			}
		}
		for what, share := range map[string]float64{
			"events": 1, "checks": 0.15, "declined": 0.15 * 0.08, "failed logins": 0.15 * 0.1, "with a card": 0.17,
			"late": 0.03, "resent": 0.01, "at the hottest merchant": 0.15 / (math.Log(6666) + 0.5772),
		} {
			near(t, what, counts[what], 300_000*share)
		}
	}
}

func TestContendedTrafficHasHotEntitiesAndColdOnes(t *testing.T) {
	const payments = 20_000
	w, r := Contended(1), rand.New(rand.NewPCG(1, 2))
	counts := map[int]map[uint64]int{FieldCard: {}, FieldDevice: {}, FieldAccount: {}, FieldMerchant: {}}
	for drawn := 0; drawn < payments; {
		var e Event
		w.Draw(r, &e)
		if isPayment(&e) {
			drawn++
			for field, byKey := range counts {
				byKey[e.Values[field]]++
			}
		}
	}
	for field, byKey := range counts {
		if hottest := slices.Max(slices.Collect(maps.Values(byKey))); hottest < payments/10 || len(byKey) < 1000 {
			t.Errorf("%s: the hottest of %d has %d of %d payments", w.Fields[field].Name, len(byKey), hottest, payments)
		}
	}
}

func expectEventsBySecond(t *testing.T, plan Plan, wanted ...float64) {
	t.Helper()
	counts := make([]int, len(wanted))
	var a Arrival
	for stream := Tallowmere(1000, 0).Stream(plan, 0); stream.Next(&a); {
		counts[a.Due/time.Second]++
	}
	for second, want := range wanted {
		near(t, "events in a second", counts[second], want)
	}
}

func TestAPeakMultipliesTheTrafficWhileItLasts(t *testing.T) {
	plan := Plan{Seed: 3, Length: 3 * time.Second, ChecksPerSec: 3000, Workers: 1, Peak: Peak{From: time.Second, To: 2 * time.Second, Factor: 4}}
	expectEventsBySecond(t, plan, 20_000, 80_000, 20_000)
}

func TestARampRisesEvenlyFromNothing(t *testing.T) {
	plan := Plan{Seed: 3, Length: 3 * time.Second, ChecksPerSec: 12_000, Workers: 1, Ramp: 2 * time.Second}
	expectEventsBySecond(t, plan, 20_000, 60_000, 80_000)
}

func TestAPeakOfChecksRaisesOtherEventsLess(t *testing.T) {
	plan := Plan{Seed: 3, Length: time.Second, ChecksPerSec: 6000, Workers: 1, Peak: Peak{To: time.Second, Factor: 4, EventFactor: 2}}
	counts := map[bool]int{}
	var a Arrival
	for stream := Tallowmere(1000, 0).Stream(plan, 0); stream.Next(&a); {
		counts[a.Event.Checked]++
	}
	near(t, "checks", counts[true], 4*6000)
	near(t, "other events", counts[false], 2*34_000)
}

func TestAFloodIsSharedEvenly(t *testing.T) {
	w, plan := WriteFlood(30_000, 1000, 1), Plan{Seed: 3, Length: time.Second, ChecksPerSec: BotChecksPerSec, Workers: 3}
	for worker := range plan.Workers {
		var a Arrival
		count := 0
		for stream := w.Stream(plan, worker); stream.Next(&a); {
			count++
		}
		near(t, "a worker's events", count, 10_000)
	}
}

// A key that is followed in one event and not in another would be judged on half its events.
func TestAKeyIsAlwaysOrNeverFollowed(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for _, w := range []*Workload{Tallowmere(1001, 5), APIGateway(1001, 5), Game(1001, 5), Year(1001, 5), Edge(5)} {
		followed := map[[2]uint64]bool{}
		h := History{Events: 20 * ChunkEvents}
		for chunk := range h.Chunks() {
			for _, e := range w.AppendChunk(nil, h, chunk) {
				for _, o := range w.Objects {
					id := [2]uint64{uint64(o.Key), e.Values[o.Key]}
					if was, seen := followed[id]; seen && e.Carries.Has(o.Key) && was != e.Followed.Has(o.Key) {
						t.Fatalf("%s: %s %x is followed only sometimes", w.Name, o.Entity, id[1])
					}
					followed[id] = e.Followed.Has(o.Key)
				}
			}
		}
	}
}

func TestEventsSurviveTheirText(t *testing.T) {
	uuid := regexp.MustCompile(`^"[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"$`)
	for _, w := range []*Workload{Tallowmere(1000, 1), APIGateway(1000, 1), Game(1000, 1), Year(1000, 1)} {
		for _, e := range w.AppendChunk(nil, History{Events: 500}, 0) {
			var fields map[string]json.RawMessage
			if err := json.Unmarshal(w.AppendJSON(nil, &e), &fields); err != nil || !uuid.Match(fields["id"]) {
				t.Fatalf("%s: %v", w.AppendJSON(nil, &e), err)
			}
			delete(fields, "id")
			delete(fields, "time")
			var parsed Event
			for name, raw := range fields {
				text := string(raw)
				_ = json.Unmarshal(raw, &text) // only strings change
				w.SetText(&parsed, name, text)
			}
			if parsed.Digest(AllFields) != e.Digest(AllFields) {
				t.Fatalf("%s was read as %+v", w.AppendJSON(nil, &e), parsed)
			}
		}
	}
}

func TestYearHasAnIssuersRatesAndIdleCards(t *testing.T) {
	const accounts = 300
	w := Year(accounts, 1)
	h := History{Seed: 1, Events: accounts * YearEvents, End: time.UnixMilli(1 << 40), Span: w.HistorySpan}
	var payments, afterIdleDay float64
	paidAt := map[uint64]int64{}
	for chunk := range h.Chunks() {
		for _, e := range w.AppendChunk(nil, h, chunk) {
			if card := e.Values[FieldCard]; e.Checked {
				if payments++; e.Time-paidAt[card] > day.Milliseconds() {
					afterIdleDay++
				}
				paidAt[card] = e.Time
			}
		}
	}
	if each, idle := payments/accounts, afterIdleDay/payments; each < 200 || each > 208 || idle < 0.35 || idle > 0.45 || len(w.Questions) != 31 {
		t.Errorf("an account has %.0f payments, %.2f of them follow an idle day, and a check has %d questions", each, idle, len(w.Questions))
	}
}

func BenchmarkDraw(b *testing.B) {
	w, r := Tallowmere(FullAccounts, 0), rand.New(rand.NewPCG(1, 2))
	var e Event
	for b.Loop() {
		e = Event{}
		w.Draw(r, &e)
	}
}

func TestASaleAddsHalfForOneMerchantAndCanBeDrawnAgain(t *testing.T) {
	const workers, perSecond = 3, 2000
	w, plan := Tallowmere(3000, 1), Plan{Seed: 3, Start: time.Unix(1_800_000_000, 0), Length: 3 * time.Second, ChecksPerSec: perSecond, Workers: workers}
	sale := Peak{From: time.Second, To: 3 * time.Second, Factor: 1.5, Merchant: UnfollowedMerchant(3000, 1, rand.New(rand.NewPCG(1, 1)))}
	var events, checks, atSale float64
	for worker := range workers {
		live, again := w.Stream(plan, worker), w.Stream(plan, worker)
		live.SkipTo(time.Second / 2)
		again.SkipTo(time.Second / 2)
		var sent []Arrival
		var a Arrival
		for live.Next(&a) && a.Due < 3*time.Second/2 { // the order comes late
			sent = append(sent, a)
		}
		again.SetPeak(live.SetPeak(sale))
		for sent = append(sent, a); live.Next(&a); {
			sent = append(sent, a)
		}
		for _, want := range sent {
			if !again.Next(&a) || a != want || a.Due < time.Second/2 {
				t.Fatalf("worker %d sent %+v, and then drew %+v", worker, want, a)
			}
			if a.Due < 2*time.Second {
				continue
			}
			events++
			if a.Event.Checked {
				checks++
			}
			if a.Event.Values[FieldMerchant] == sale.Merchant && !a.Event.Followed.Has(FieldMerchant) {
				atSale++
			}
		}
	}
	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.1 }
	if !near(checks, 1.5*perSecond) || !near(events, 1.5*perSecond*w.EventsPerCheck) || !near(atSale, 0.5*perSecond) {
		t.Errorf("a second of the sale had %v events and %v checks, %v of them at its merchant", events, checks, atSale)
	}
}
