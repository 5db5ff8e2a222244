package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var codesThatOnlyLack = []api.Why{api.WhyPendingLost, api.WhyEventUnsaved, api.WhyRestore, api.WhyRecovery, api.WhyStreamLoss}

// gapToTopUp joins the shards' gaps of those codes, as the status does. The deadline is 0 if some shard needs a repair.
func (c *cluster) gapToTopUp() (p codec.Period, deadline int64) {
	deadline = api.MaxTimeMillis
	for _, copies := range c.copies {
		for _, gap := range copies[0].Gaps(c.now) {
			if slices.Contains(codesThatOnlyLack, gap.Why) {
				p, deadline = p.Hull(gap.Widen(minute)), min(deadline, gap.TopUpBy)
			}
		}
	}
	return p, deadline
}

func topUpOf(p codec.Period, payments []payment) TopUp {
	return TopUp{From: time.UnixMilli(p.From), To: time.UnixMilli(p.To), Events: countFor(repairOf(p), payments)}
}

// crash has all shards mark the loss of their pending events, after some time without an entry.
func (c *cluster) crash(downFor int64) {
	c.everywhere(codec.PendingNote{Settled: true}.Command())
	lostIn := codec.Period{From: c.now - 5*minute, To: c.now + downFor + minute + 1}
	c.everywhere(codec.PendingNote{}.Command()) // a new primary's first entry has the last one's stamp
	c.pass(downFor)
	c.pass(second)
	c.everywhere(codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: lostIn}.Command())
}

// saveInPart saves each update of some new events, or hands it to lose.
func (w *world) saveInPart(lose func(codec.Update)) {
	payments := w.invent(w.now-4*minute, w.now+50*second)
	for _, p := range payments {
		event := p.event()
		updates, _, _, _ := w.codec.NewEncoder().Append(nil, nil, &event)
		for _, u := range updates {
			var b codec.Builder
			b.ResetLive(w.codec)
			if b.Add(u.Data); w.chance(2) {
				w.apply(u.Shard, b.AppendTo(nil))
			} else {
				lose(u)
			}
		}
	}
	w.accept(payments)
	w.stream.copyLive(payments)
}

// touchEveryShard stands for steady traffic. Without it, a restore's gap would begin with a shard's last write, long ago.
func (w *world) touchEveryShard() {
	w.everywhere(codec.PendingNote{Settled: true}.Command())
	for touched := map[int]bool{}; len(touched) < len(w.copies); {
		w.serial++
		p := payment{id: fmt.Sprint("e", w.serial), time: w.now, card: fmt.Sprint("other", w.serial), shop: "shop0"}
		touched[w.shardOf(p.card)] = true
		w.live(p)
		w.accept([]payment{p})
		w.stream.copyLive([]payment{p})
	}
}

// losePending loses some updates in a crash, or gives them up.
func (w *world) losePending() {
	kind := w.random.IntN(3)
	w.t.Logf("%d: loss of pending events, of kind %d", w.now, kind)
	w.saveInPart(func(u codec.Update) {
		var missing codec.Missing
		switch kind {
		case 0:
			return
		case 1:
			w.codec.AddMissing(&missing, u)
		default:
			missing.AddSpan(w.codec.SpanOf(u))
		}
		w.apply(u.Shard, missing.Command())
	})
	if kind == 0 {
		w.crash([]int64{second, 3 * minute, 25 * minute}[w.random.IntN(3)])
	}
}

// loseEvents opens a gap that only lacks events.
func (w *world) loseEvents() {
	kind := w.random.IntN(5)
	if kind < 3 {
		w.losePending()
		return
	}
	w.touchEveryShard()
	b := w.backUp()
	w.sendLive()
	if w.now += w.between(second, 20*minute); kind == 3 {
		w.restore(b)
	} else {
		shard := w.random.IntN(len(w.copies))
		w.recoverFrom(shard, b.pages[shard])
	}
	w.vouch()
}

// topUp runs what the status prints, beside live events, and kills it now and then. It returns the gap if the status printed no top-up.
func (w *world) topUp() (unended codec.Period) {
	for p, _ := w.gapToTopUp(); w.now < p.To+5*minute; {
		[]func(){w.sendLive, w.retry, w.eraseOne, func() { w.failOver(w.random.IntN(len(w.copies))) }}[w.random.IntN(4)]()
		w.pass(w.between(second, 3*minute))
	}
	if w.stream != nil {
		w.idle(5 * minute) // a record may reach the topic that much later still
		w.stream.catchUp()
	}
	p, deadline := w.gapToTopUp()
	payments := w.export(p)
	if deadline == 0 || len(payments) == 0 {
		return p
	}
	w.onSubmit = func() {
		if w.chance(4) {
			w.sendLive()
		}
	}
	defer func() { w.onSubmit = nil }()
	var err error = errKilled
	for w.lives = w.random.IntN(8); errors.Is(err, errKilled); w.lives = 0 {
		_, err = w.job(payments).TopUp(w.t.Context(), topUpOf(p, payments))
		w.t.Logf("%d: top-up of %v with %d rows: %v", w.now, p, len(payments), err)
		w.lives = 0
		w.check(false)
		w.pass(w.between(0, 2*minute))
	}
	w.must(err)
	if left, _ := w.gapToTopUp(); !left.Empty() {
		w.t.Fatalf("a gap is left in %v", left)
	}
	w.check(false)
	return codec.Period{}
}

// The objects have buckets of up to an hour, and the files have only the gap's minutes.
func TestATopUpEndsEachGapThatOnlyLacksEvents(t *testing.T) {
	eachWorld(t, func(w *world, _ uint64) {
		for range 4 {
			for range 3 {
				w.sendLive()
				w.wait()
			}
			w.sendLive()
			w.loseEvents()
			w.check(false)
			if p := w.topUp(); w.now < p.To+50*minute && len(w.export(p)) > 0 {
				w.t.Fatalf("the gap in %v needs a repair", p)
			} else if !p.Empty() {
				return
			}
		}
	})
}

// The brokers delete records that nobody has read, and other events are lost beside the stream.
func TestATopUpBesideAStreamGivesTheRightNumber(t *testing.T) {
	eachWorld(t, func(w *world, seed uint64) {
		s := newStream(w, seed%2 == 0, false)
		expireAll := func() {
			log := &s.logs[w.random.IntN(len(s.logs))]
			log.first, log.records, s.mayLose = log.end, nil, true
		}
		for range 4 {
			s.produceNew()
			s.catchUp()
			w.pass(w.between(second, 2*minute))
			s.produceNew()
			s.resend()
			s.consumeSome()
			[]func(){expireAll, expireAll, s.truncate, w.loseEvents}[w.random.IntN(4)]()
			s.produceNew()
			s.catchUp()
			w.check(false)
			if !w.topUp().Empty() {
				return
			}
		}
	})
}

// idle is pass, with the ticks of a shard that serves.
func (c *cluster) idle(millis int64) {
	for range millis / (30 * second) {
		c.pass(30 * second)
	}
}

// crashedCluster has lost every other one of the last minutes' payments.
func crashedCluster(t *testing.T) (c *cluster, all []payment, gap codec.Period) {
	c, all = start(t), series("e", 24, 10*second, noon)
	for i := 0; i < len(all); i += 2 {
		c.live(all[i])
	}
	c.crash(0)
	gap, _ = c.gapToTopUp()
	c.want("c1", "n", day, "12?")
	return c, all, gap
}

func (c *cluster) topUpRefused(because string, payments []payment, options TopUp) (repair codec.Period) {
	c.t.Helper()
	return c.refused(because, func() (Report, error) { return c.job(payments).TopUp(c.t.Context(), options) })
}

func TestATopUpRefusesFilesThatMayNotBeWhole(t *testing.T) {
	c, all, gap := crashedCluster(t)
	c.topUpRefused("can still arrive", all, topUpOf(gap, all))
	c.pass(50 * minute)
	c.topUpRefused("--events is 24", all[:23], topUpOf(gap, all))
	c.topUpRefused("whose IDs the files lack", all[1:], topUpOf(gap, all[1:]))
	c.topUpRefused("whose IDs the files lack", changed(all, func(p *payment) { p.id += "x" }), topUpOf(gap, all))
	c.topUpRefused("rows are bad", changed(all, func(p *payment) { p.amount++ }), topUpOf(gap, all))
	seconds := codec.Period{From: noon - 55*second, To: noon - 15*second}
	c.topUpRefused("whose IDs the files lack", changed(all, func(p *payment) { p.id += "x" }), topUpOf(seconds, all))
	report, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.wantSummary(report, Summary{Saved: 12, Earlier: 12})
	c.want("c1", "n", day, 24)
}

func TestATopUpCountsARetryWithALaterTimeOnce(t *testing.T) {
	c, all, gap := crashedCluster(t)
	c.pass(4 * minute)
	c.live(changed(all[1:2], func(p *payment) { p.time = c.now })...)
	c.pass(30 * minute)
	_, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.want("c1", "n", day, 24)
}

func TestATopUpCountsNoRetryWhoseFirstTryPrecedesTheGap(t *testing.T) {
	c := start(t)
	c.live(series("e", 1, second, noon)...)
	c.pass(6 * minute)
	c.crash(0)
	gap, _ := c.gapToTopUp()
	c.idle(30 * minute)
	lost := series("e", 2, second, noon+2*minute) // the first is the retry
	_, err := c.job(lost).TopUp(t.Context(), topUpOf(gap, lost))
	c.must(err)
	c.want("c1", "n", day, 2)
}

// The export has the retries' times, and the IDs of the first tries are gone when the gap opens.
func TestATopUpKnowsARetryWhoseFirstTryIsForgotten(t *testing.T) {
	for _, tries := range [][]int64{{7 * minute}, {minute, 7 * minute}} {
		c, first := start(t), payment{id: "retried", time: noon, card: "c1"}
		c.live(first)
		retry := first
		for _, after := range tries {
			c.idle(noon + after - c.now)
			retry.time = c.now
			c.live(retry)
		}
		c.idle(4 * minute)
		all := []payment{retry, {id: "lost", time: c.now, card: "c1"}}
		c.crash(0)
		c.idle(10 * minute)
		gap, _ := c.gapToTopUp()
		report, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
		c.must(err)
		c.wantSummary(report, Summary{Saved: 1, Earlier: 1})
		c.want("c1", "n", day, 2)
	}
}

// The retry comes in the last second of the first try's ID, and is lost. The shard's stamp passes that second before it has the gap.
func TestATopUpKnowsALostRetryFromTheLastMomentOfItsID(t *testing.T) {
	for name, lose := range map[string]func(*cluster, payment){
		"crash":        func(c *cluster, _ payment) { c.crash(second) },
		"longer crash": func(c *cluster, _ payment) { c.crash(minute) },
		"recovery": func(c *cluster, _ payment) {
			shard, b := c.shardOf("c1"), c.backUp()
			c.now += second
			c.recoverFrom(shard, b.pages[shard])
			c.vouch()
		},
		"restore": func(c *cluster, _ payment) {
			b := c.backUp()
			c.now += second
			c.restore(b)
			c.vouch()
		},
		"given up": func(c *cluster, retry payment) {
			event := retry.event()
			updates, _, _, _ := c.codec.NewEncoder().Append(nil, nil, &event)
			var missing codec.Missing
			missing.AddSpan(c.codec.SpanOf(updates[0]))
			c.apply(updates[0].Shard, missing.Command())
			c.pass(second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, retry := start(t), payment{id: "retried", time: noon, card: "c1"}
			c.live(payment{id: "expires just before", time: noon, card: "c1"})
			c.pass(4700)
			c.live(retry)
			c.idle(9*minute + 30*second)
			for range 29 {
				c.pass(second)
			}
			c.pass(500)
			retry.time = c.now
			all := []payment{retry, {id: "saved", time: c.now, card: "c1"}}
			c.live(all[1])
			lose(c, retry)
			c.idle(10 * minute)
			gap, _ := c.gapToTopUp()
			_, err := c.job(all).TopUp(t.Context(), topUpOf(gap.Intersect(codec.Period{From: noon + minute, To: c.now}), all))
			c.must(err)
			c.want("c1", "n", day, 3)
		})
	}
}

func TestATopUpKnowsALiveCorrectionWhoseFirstTryIsForgotten(t *testing.T) {
	c, first := start(t), payment{id: "corrected", time: noon, card: "c1", amount: 7}
	event := first.event()
	event.Fields[3] = api.String("amount", strings.Repeat("9", api.MaxStringBytes+1))
	updates, _, _, _ := c.codec.NewEncoder().AppendCheckEvent(nil, nil, &event)
	var b codec.Builder
	b.ResetLive(c.codec)
	b.Add(updates[0].Data)
	c.apply(updates[0].Shard, b.AppendTo(nil))
	c.want("c1", "spend", day, "0?")
	c.idle(7 * minute)
	corrected := changed([]payment{first}, func(p *payment) { p.time = c.now })
	c.live(corrected...)
	c.want("c1", "spend", day, 7)
	c.idle(4 * minute)
	c.crash(0)
	c.idle(10 * minute)
	gap, _ := c.gapToTopUp()
	_, err := c.job(corrected).TopUp(t.Context(), topUpOf(gap, corrected))
	c.must(err)
	c.want("c1", "n", day, 1)
}

func TestATopUpKnowsAStreamsResendWhoseFirstRecordIsForgotten(t *testing.T) {
	eachWorld(t, func(w *world, _ uint64) {
		s := newStream(w, false, false)
		p := payment{id: "resent", card: "c1", shop: "shop0", amount: 1}
		for _, wait := range []int64{9 * minute, 4 * minute} {
			p.time = w.now
			s.produce(jsonOf(p), w.now)
			for range wait / minute {
				s.catchUp()
				w.idle(minute)
			}
		}
		w.crash(0)
		w.idle(15 * minute)
		s.catchUp()
		gap, _ := w.gapToTopUp()
		_, err := w.job([]payment{p}).TopUp(w.t.Context(), topUpOf(gap, []payment{p}))
		w.must(err)
		w.want("c1", "hourly", 2*hour, 1)
	})
}

func TestAGapKeepsItsIDsForAnHourOrUntilMemoryIsShort(t *testing.T) {
	for _, lose := range []func(*cluster){
		func(c *cluster) { c.idle(20 * minute) },
		func(c *cluster) { c.everywhere(codec.ShedIDs()) },
	} {
		c, all, gap := crashedCluster(t)
		c.idle(50 * minute)
		if _, deadline := c.gapToTopUp(); deadline <= c.now {
			t.Fatalf("after 50 minutes, the deadline is %d", deadline)
		}
		lose(c)
		c.pass(10 * second)
		if _, deadline := c.gapToTopUp(); deadline != 0 {
			t.Errorf("without the IDs, the deadline is %d", deadline)
		}
		if repair := c.topUpRefused("no longer has all IDs", all, topUpOf(gap, all)); !repair.Covers(gap) {
			t.Errorf("the refusal prints a repair of %v", repair)
		}
	}
}

func TestATopUpEndsNoGapIfTheShardLosesItsIDsOrItsRowsMeanwhile(t *testing.T) {
	for because, disturb := range map[string]func(*cluster){
		"forgot the IDs": func(c *cluster) {
			c.onSubmit = func() { c.everywhere(codec.ShedIDs()) }
		},
		"recovered meanwhile": func(c *cluster) {
			shard, b := c.shardOf("c1"), c.backUp()
			c.onCommand = func(command []byte) {
				if codec.KindOf(command) == codec.KindEndTopUp {
					c.recoverFrom(shard, b.pages[shard])
				}
			}
		},
	} {
		c, all, gap := crashedCluster(t)
		c.pass(20 * minute)
		disturb(c)
		if _, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all)); err == nil || !strings.Contains(err.Error(), because) {
			t.Errorf("got %v, want %q", err, because)
		}
		if left, _ := c.gapToTopUp(); !left.Covers(gap) {
			t.Errorf("%s: only %v is left of the gap", because, left)
		}
	}
}

func TestATopUpRefusesFilesThatLackAnEventWhichWasGivenUp(t *testing.T) {
	c, all, gap := crashedCluster(t)
	givenUp := payment{id: "given up", time: noon - second, card: "c1"}
	c.giveUp(givenUp)
	c.topUpRefused("lack 1 event", all, topUpOf(gap, all))
	all = append(all, givenUp)
	_, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.want("c1", "n", day, 25)
}

// The sender's last try had a later time than the database has, so the row lies before its shard's gap.
func TestATopUpKeepsTheMarkOfAnEventWhoseRowItWouldNotSend(t *testing.T) {
	c := start(t)
	c.live(payment{id: "saved", time: noon, card: "c1"})
	c.giveUp(payment{id: "given up", time: noon, card: "c1"})
	all, period := []payment{{id: "given up", time: noon - 2*minute, card: "c1"}, {id: "saved", time: noon, card: "c1"}}, codec.Period{From: noon - 3*minute, To: noon + minute}
	c.topUpRefused("lack 1 event", all, topUpOf(period, all))
	c.want("c1", "n", day, "1?")
}

func TestATopUpOfAPeriodWithNoGapCallsNoEventSaved(t *testing.T) {
	c, neverSent := start(t), series("e", 3, second, noon)
	c.pass(10 * minute)
	report, err := c.job(neverSent).TopUp(t.Context(), topUpOf(codec.Period{From: noon - minute, To: noon + minute}, neverSent))
	c.must(err)
	if c.wantSummary(report, Summary{}); !strings.Contains(fmt.Sprint(report.Advice), "lately import") {
		t.Errorf("the advice is %q", report.Advice)
	}
}

// The shard has saved those records without their values, so their IDs prove nothing.
func TestNoTopUpEndsTheLossThatStandsForTooManyLacks(t *testing.T) {
	c := start(t)
	c.everywhere(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, Partitions: []codec.Partition{{Position: codec.Position{Clock: noon}}}}, 0))
	card := c.codec.Schema().Entities[0]
	for i := range int64(codec.MaxLacks + 1) {
		lack := codec.Lack{Value: codec.NeededValue{Name: fmt.Sprint("field", i)}, Object: codec.ObjectRef{Entity: card.ID, Object: card.Objects[0].ID}, Period: codec.Period{From: noon - second, To: noon}}
		c.apply(0, (&codec.StreamLacks{Stream: "s", Noted: []codec.Lack{lack}}).Command())
	}
	if p, deadline := c.gapToTopUp(); p.Empty() || deadline != 0 {
		t.Errorf("the gap in %v has the deadline %d", p, deadline)
	}
}

func TestNoTopUpIsOfferedThatARepairBetweenTwoGapsRulesOut(t *testing.T) {
	c := newCluster(t, 2, codec.NewestRules, cards())
	repaired := payment{id: "repaired", time: noon + 2*minute, card: "other"}
	for c.shardOf(repaired.card) == c.shardOf("c1") {
		repaired.card += "x"
	}
	c.live(payment{id: "saved", time: noon, card: "c1"})
	c.giveUp(payment{id: "first", time: noon, card: "c1"})
	c.giveUp(payment{id: "second", time: c.now, card: "c1"})
	repair := repairOf(codec.Period{From: repaired.time, To: repaired.time + minute})
	repair.Events = 1
	_, err := c.job([]payment{repaired}).Repair(t.Context(), repair)
	c.must(err)
	if p, deadline := c.gapToTopUp(); p.Empty() || deadline != 0 {
		t.Errorf("the gap in %v has the deadline %d", p, deadline)
	}
}
