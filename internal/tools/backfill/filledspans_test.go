package backfill

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func sums(objects string) string {
	return `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {recent: {counter: {sum: amount}, keep: 1h, bucket: 1m}` + objects + `}}
`
}

const daySum = ", spend: {counter: {sum: amount}, keep: 24h, bucket: 1h}"

// filledBeyondItsLedger returns a cluster whose card.spend has payments that only a fill has brought.
func filledBeyondItsLedger(t *testing.T) (*cluster, []payment) {
	c, history := newCluster(t, 1, codec.NewestRules, sums("")), series("p", 100, 7*second, noon-10*hour-minute)
	c.evolve(sums(daySum))
	c.must(c.fill(history, Fill{Objects: []string{"card.spend"}}))
	c.want("c1", "spend", 20*hour, 1000)
	return c, history
}

func TestARepairOfFilledEventsNeedsTheirNumber(t *testing.T) {
	for _, besideOthers := range []bool{false, true} {
		c, history := filledBeyondItsLedger(t)
		var others []payment
		for _, p := range history {
			if p.id, p.card = "other "+p.id, "c1"; besideOthers {
				others = append(others, p)
			}
		}
		if besideOthers { // these are counted, in the same spans
			_, err := c.jobOn(csvOf(others), Options{Force: true}).Import(t.Context(), Import{})
			c.must(err)
		}
		repair := repairOf(codec.Period{From: noon - 11*hour, To: noon - 9*hour})
		c.refused("--events", func() (Report, error) { return c.job(append(others, history[7])).Repair(t.Context(), repair) })
		repair.Events = len(history) + len(others)
		_, err := c.job(append(others, history...)).Repair(t.Context(), repair)
		c.must(err)
		c.want("c1", "spend", 20*hour, 10*repair.Events)
	}
}

func TestASecondFillNeedsTheEventsOfTheFirst(t *testing.T) {
	c, history := filledBeyondItsLedger(t)
	c.evolve(sums(daySum + ", n: {counter: {}, keep: 24h, bucket: 1h}"))
	fill := Fill{Objects: []string{"card.n"}}
	c.refused("lack events", func() (Report, error) {
		return c.job(slices.Delete(slices.Clone(history), 40, 60)).Fill(t.Context(), fill)
	})
	c.must(c.fill(history, fill))
	c.want("c1", "n", 20*hour, len(history))
}

func TestAFillOfAnAddedTypeIsHeldToTheEventsThatItHasCounted(t *testing.T) {
	withDevices := func(objects string) string {
		return sums("") + "  device: {key: device, objects: {n: {counter: {}, keep: 24h, bucket: 1m}" + objects + "}}"
	}
	c := newCluster(t, 1, codec.NewestRules, sums(""))
	c.evolve(withDevices(""))
	c.pass(10 * minute)
	uses := series("u", 10, second, c.now)
	for i := range uses {
		uses[i].card, uses[i].device = "", "d1"
	}
	c.live(uses...)
	c.pass(minute)
	c.evolve(withDevices(daySum))
	wrong, fill := slices.Clone(uses), Fill{Objects: []string{"device.spend"}}
	wrong[3].amount = 1
	c.refused("other events or values", func() (Report, error) { return c.job(wrong).Fill(t.Context(), fill) })
	c.must(c.fill(uses, fill))
}
