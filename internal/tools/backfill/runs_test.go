package backfill

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	runKeep   = 10 * day
	runSchema = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card:
    key: card
    seen: {keep: 10d}
    objects:
      shops: {distinct: {of: shop, first_seen: true}, keep: 10d, bucket: 1d}
`
	runCards, runShops = 12, 2
)

// runModel is a cluster with a sparse history that is several times keep, and that history's true events.
type runModel struct {
	*cluster
	truth  []payment
	serial int
}

// TestNoRepairLeavesAWrongFirstSightingComplete draws repairs of periods and of cards that remove, correct and add events,
// some of them interrupted. At the end, the advised repair must make every first sighting complete.
func TestNoRepairLeavesAWrongFirstSightingComplete(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &runModel{cluster: newCluster(t, seed, codec.NewestRules, runSchema)}
			m.unsteady = true
			m.invent(codec.Period{From: noon - 5*runKeep, To: noon - hour}, 60+m.random.IntN(150), "")
			m.load(m.truth, Import{})
			m.check(true)
			for range 6 {
				[]func(){m.repairPeriod, m.repairPeriod, m.repairPeriod, m.repairCard, m.goOn, m.importMore, m.restoreAndRepair}[m.random.IntN(7)]()
				m.check(false)
			}
			m.pass(day)
			m.repairFromTruth(repairOf(codec.Period{From: day, To: m.now - 12*hour}))
			m.check(true)
			if advice, err := Advise(t.Context(), m); err != nil || len(advice) > 0 {
				t.Errorf("the advice is still %q, %v", advice, err)
			}
		})
	}
}

func (m *runModel) someCard() string { return fmt.Sprint("c", m.random.IntN(runCards)) }

func (m *runModel) someShop() string { return fmt.Sprint("s", m.random.IntN(runShops)) }

// invent adds true events of one card, or of any if that is empty.
func (m *runModel) invent(p codec.Period, count int, card string) []payment {
	for range count {
		m.serial++
		added := payment{id: fmt.Sprint("e", m.serial), time: p.From + m.random.Int64N(p.To-p.From), card: card, shop: m.someShop()}
		if card == "" {
			added.card = m.someCard()
		}
		m.truth = append(m.truth, added)
	}
	return m.truth[len(m.truth)-count:]
}

// goOn lets some days pass, with live events.
func (m *runModel) goOn() {
	for range 1 + m.random.IntN(4) {
		m.pass(day)
		m.live(m.invent(codec.Period{From: m.now - minute, To: m.now}, m.random.IntN(6), "")...)
	}
	m.pass(10 * minute)
}

// importMore imports events of the past that the cluster lacks.
func (m *runModel) importMore() {
	from := m.now - hour - m.random.Int64N(5*runKeep)
	added := m.invent(codec.Period{From: from, To: min(from+1+m.random.Int64N(3*runKeep), m.now-hour)}, 1+m.random.IntN(30), "")
	m.t.Logf("%d: import of %v", m.now, periodOf(added))
	m.load(added, Import{Disjoint: true})
}

// restoreAndRepair loses some days, and repairs them.
func (m *runModel) restoreAndRepair() {
	b := m.backUp()
	m.goOn()
	m.restore(b)
	m.vouch()
	m.pass(10 * minute)
	m.repairFromTruth(repairOf(codec.Period{From: b.began - 5*minute, To: m.now - 5*minute}))
}

// change removes, corrects or adds some of a period's true events: one kind of change, or a mix.
func (m *runModel) change(p codec.Period, card string) {
	kinds := m.random.IntN(32)
	picks := func(kind int) bool { return kinds&kind != 0 && m.random.IntN(5) == 0 }
	var changed []payment
	for _, e := range m.truth {
		switch {
		case !p.Contains(e.time) || card != "" && e.card != card:
		case picks(1):
			continue
		case picks(2):
			e.shop = m.someShop()
		case picks(4) && card == "":
			e.card = m.someCard()
		case picks(8):
			e.amount++
		}
		changed = append(changed, e)
	}
	m.truth = changed
	if kinds&16 != 0 {
		m.invent(p, 1+m.random.IntN(5), card)
	}
}

func (m *runModel) repairPeriod() {
	from := m.now - hour - m.random.Int64N(6*runKeep)
	p := codec.Period{From: from, To: min(from+1+m.random.Int64N([]int64{2 * day, runKeep, 4 * runKeep}[m.random.IntN(3)]), m.now-5*minute)}
	if m.random.IntN(2) == 0 {
		p.From, p.To = p.From-p.From%day, max(p.To-p.To%day, p.From+1)
	}
	m.change(p, "")
	m.repairFromTruth(repairOf(p))
}

func (m *runModel) repairCard() {
	card, to := m.someCard(), m.now-5*minute-m.random.Int64N(2*runKeep)
	m.change(codec.Period{From: noon - 5*runKeep, To: to}, card)
	m.repairFromTruth(Repair{Entity: "card", Keys: [][]string{{card}}, To: time.UnixMilli(to)})
}

func (m *runModel) repairFromTruth(repair Repair) {
	m.t.Logf("%d: repair of %v from %d to %d", m.now, repair.Keys, repair.From.UnixMilli(), repair.To.UnixMilli())
	for err := error(errKilled); errors.Is(err, errKilled); {
		if m.random.IntN(4) == 0 {
			m.lives = 2 + m.random.IntN(14)
		}
		_, err = m.jobOn(csvOf(m.truth), Options{Force: true}).Repair(m.t.Context(), repair)
		m.lives = 0
		if _, unfinished := errors.AsType[*Unfinished](err); !unfinished && !errors.Is(err, errKilled) {
			m.must(err)
		}
	}
}

func (m *runModel) check(mustBeComplete bool) {
	m.t.Helper()
	for _, entity := range m.codec.Layout().Entities {
		for _, slot := range entity.Slots {
			for n := range runCards * runShops {
				q := api.Question{Entity: "card", Key: fmt.Sprint("c", n/runShops), Object: slot.Name, Seen: api.SeenFirst}
				if slot.ID != codec.SeenObject {
					q.Member = api.StringValue(fmt.Sprint("s", n%runShops))
				}
				got := m.ask(q)
				if want, times := m.firstSighting(q, &slot); got.Complete && spell(got) != want || mustBeComplete && !got.Complete {
					m.t.Fatalf("%s %s: got %s (%s), want %s, of %v", q.Key, q.Member.Text(), spell(got), got.Reason, want, times)
				}
			}
		}
	}
}

// firstSighting follows the true sightings back from the present until there is a gap.
func (m *runModel) firstSighting(q api.Question, slot *codec.Slot) (first string, times []int64) {
	for _, e := range m.truth {
		if e.card == q.Key && (q.Member.IsAbsent() || e.shop == q.Member.Text()) {
			times = append(times, e.time)
		}
	}
	slices.Sort(times)
	first, next := "none", m.now
	for _, time := range slices.Backward(times) {
		if time < horizon(&slot.Object, next) {
			break
		}
		first, next = fmt.Sprint(time), time
	}
	return first, times
}

// The true events are within keep of the removed first one. Rows are removed in the order of their hashes, so it takes several shops.
func TestARepairJoinsNoRunThatItRemoves(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, `
fields: {card: string, device: string, shop: string, amount: int}
entities: {card: {key: card, objects: {known: {distinct: {of: shop, first_seen: true}, keep: 2h, bucket: 1m}}}}`)
	visits := func(time int64) (payments []payment) {
		for i := range 10 {
			payments = append(payments, payment{id: fmt.Sprint(time, "-", i), time: time, card: "c1", shop: fmt.Sprint("s", i)})
		}
		return payments
	}
	c.live(visits(noon)...)
	c.pass(122 * minute)
	c.live(visits(c.now)...)
	export := append(visits(noon+100*minute), visits(noon+101*minute)...)
	c.pass(6 * minute)
	c.repair(codec.Period{From: noon, To: noon + 123*minute}, export)
	for _, p := range export[:10] {
		c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "known", Member: api.StringValue(p.shop), Seen: api.SeenFirst}, p.time)
	}
}
