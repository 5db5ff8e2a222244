package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// repairWithNothing begins and ends a repair of all entities that removes and adds no event.
func (r *rig) repairWithNothing(p codec.Period) {
	r.t.Helper()
	step := codec.RepairStep{Version: r.codec.Schema().Version, Run: r.index, Revision: r.shard.store.revision, Period: p}
	r.must(step.Command())
	step.Action, step.Number = codec.RepairEnd, 1
	r.must(step.Command())
}

func (r *tableRig) noteSkippedChanges(count int) {
	entity, slot, _ := r.codec.FindObject("card.blocked")
	r.must(codec.OpenStream(&codec.Stream{Name: "s", ID: 1, Partitions: make([]codec.Partition, 1)}, 0))
	for i := range count {
		lack := codec.Lack{Value: codec.NeededValue{Name: fmt.Sprint(codec.AmbiguousPrefix, "change ", i)}, Object: codec.ObjectRef{Entity: entity.ID, Object: slot.ID}}
		if lack.Period = (codec.Period{From: r.now, To: r.now + second}); i > 0 {
			_, counter, _ := r.codec.FindObject("card.attempts")
			lack.Object.Object = counter.ID
		}
		r.must((&codec.StreamLacks{Stream: "s", Noted: []codec.Lack{lack}}).Command())
	}
	r.must(codec.RetireStream("s"))
}

func (r *tableRig) rewindBy(ms int64) {
	r.now -= ms
	r.must(codec.Rewind())
}

// Each gap is opened on a table that was loaded a day ago, and is given each cure once all its times have passed.
func TestATablesGapEndsOnlyByItsOwnCures(t *testing.T) {
	cures := map[string]func(*tableRig){
		"nothing":         func(*tableRig) {},
		"repair":          func(r *tableRig) { r.repairWithNothing(codec.Period{From: 1, To: r.now - hour}) },
		"top-up":          func(r *tableRig) { r.must(codec.TopUp{Period: codec.Period{From: 1, To: r.now - hour}}.Command()) },
		"fill":            func(r *tableRig) { r.markFilled("blocked", 0) },
		"vouch":           func(r *tableRig) { r.must(codec.VouchForStreams(r.now)) },
		"unfinished load": func(r *tableRig) { r.begin("blocked", r.now, true) },
		"whole load":      func(r *tableRig) { r.load("blocked", r.now, true) },
	}
	onlyALoad := []string{"whole load"}
	for name, gap := range map[string]struct {
		open   func(*tableRig)
		listed string
		endsBy []string
	}{
		"a skipped change":                    {func(r *tableRig) { r.noteSkippedChanges(1) }, "ambiguous_record card.blocked", onlyALoad},
		"a skipped change among many records": {func(r *tableRig) { r.noteSkippedChanges(codec.MaxLacks + 1) }, "stream_loss card.blocked", onlyALoad},
		"an interrupted load":                 {func(r *tableRig) { r.begin("blocked", r.now, true) }, "not_loaded ", onlyALoad},
		"a load from 50 s ahead": {func(r *tableRig) {
			r.load("blocked", r.now, false)
			r.rewindBy(50 * second)
		}, "clock_rewind card.blocked", onlyALoad},
		"a row from the future, and two rewinds": {func(r *tableRig) {
			r.must(r.live(r.change("unblock", r.now, rowOf("c2", ""))))
			r.rewindBy(20 * hour)
			r.pass(2 * minute)
			r.rewindBy(2 * minute)
			r.pass(hour)
			r.must(r.live(r.change("block", r.now, rowOf("c3", "lost"))))
			r.want(blockOf("c3"), rowAt(r.now, "lost")+"+")
		}, "clock_rewind card.blocked", onlyALoad},
		"a given-up event": {func(r *tableRig) {
			r.must((&codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: codec.Period{From: r.now - second, To: r.now}}).Command())
		}, "pending_lost ", []string{"whole load", "repair", "top-up"}},
	} {
		for cure, apply := range cures {
			t.Run(name+"/"+cure, func(t *testing.T) {
				r := newTableRig(t, withTables)
				r.load("blocked", noon, true, rowOf("c1", "lost"))
				r.pass(day)
				gap.open(r)
				r.pass(2 * day)
				r.restart()
				apply(r)
				r.restart()
				isListed := slices.ContainsFunc(r.shard.Gaps(r.now), func(g Gap) bool {
					return g.Why.Code()+" "+g.Table == gap.listed && (g.Objects == nil || slices.Contains(g.Objects, "card.blocked"))
				})
				if isComplete, ends := r.ask(blockOf("c9")).Complete, slices.Contains(gap.endsBy, cure); isComplete != ends || isListed == ends {
					t.Errorf("the table is complete: %v, and the gaps are %+v", isComplete, r.shard.Gaps(r.now))
				}
			})
		}
	}
}

func TestARewindKeepsAKilledLoadsFlag(t *testing.T) {
	r := newTableRig(t, withTables)
	r.load("profile", noon, true)
	r.pass(2 * hour)
	r.begin("profile", noon+minute, true)
	r.rewindBy(hour)
	r.want(profileOf("c1"), noRow+"+")
}

func TestARewindFlagsTheRowsOfAnInterruptedLoadFromTheFuture(t *testing.T) {
	r := newTableRig(t, withTables)
	r.pass(day)
	r.must(r.rows(r.begin("profile", r.now, false), rowOf("c1", "wrong")))
	r.load("profile", noon, false, rowOf("c1", "right"))
	r.rewindBy(day)
	r.want(profileOf("c1"), rowAt(noon+day, "wrong")+"+")
}

func TestATableThatARewindHasEmptiedIsListedWithItsLoad(t *testing.T) {
	r := newTableRig(t, strings.Replace(withTables, "[reason]}}", "[reason]}, keep: 2d}", 1))
	r.load("profile", noon, true, rowOf("c1", "vip"))
	r.pass(3 * day)
	r.rewindBy(3*day - minute)
	if !slices.ContainsFunc(r.shard.Gaps(r.now), func(g Gap) bool { return g.Table == "card.profile" }) {
		t.Errorf("the gaps are %+v", r.shard.Gaps(r.now))
	}
	r.load("profile", r.now, true, rowOf("c1", "vip"))
	r.want(profileOf("c1"), rowAt(r.now, "vip"))
}

func TestARepairAfterARewindMustReachTheRefundsThatWereDropped(t *testing.T) {
	r := newTableRig(t, `
fields: {card: string, amount: int, paid_at: time}
entities: {card: {key: card, objects: {spend: {counter: {sum: amount, at: paid_at}, keep: 5d, bucket: 1h}}}}`)
	paidAt, refundedAt, spend := noon-4*day, noon-2*hour, question("card", "c1", "spend", 5*day)
	r.pass(3 * day)
	refund := event("refund", refundedAt, api.String("card", "c1"), api.Int("amount", -400), api.Int("paid_at", paidAt))
	r.must(r.chunk(api.Import{Job: "j", Events: []api.Event{refund}}))
	r.rewindBy(3 * day)
	if gaps := r.shard.Gaps(r.now); len(gaps) != 1 || gaps[0].To <= refundedAt {
		t.Fatalf("the gaps are %+v", gaps)
	}
	r.repairWithNothing(codec.Period{From: 1, To: noon - day})
	r.markFilled("spend", 0)
	r.restart()
	r.want(spend, "0+")
	r.repairWithNothing(codec.Period{From: noon - day, To: noon - hour})
	r.want(spend, "0+")
	r.repairWithNothing(codec.Period{From: 1, To: noon - day})
	r.want(spend, "0")
}

func TestAShardEndsNoJobThatBeganOnAnotherHistory(t *testing.T) {
	r := newRigThatAddsBlocked(t)
	filled, _ := r.codec.MarkFilled([]string{"card.blocked"}, time.Time{})
	repair := codec.RepairStep{Version: r.codec.Schema().Version, Run: 1, Revision: r.shard.store.revision, Period: codec.Period{From: 1, To: noon}}
	r.must(repair.Command())
	repair.Action, repair.Number = codec.RepairEnd, 1
	ends := [][]byte{r.codec.EndLoad(r.begin("blocked", r.now, true)), filled, (&codec.ImportStep{Action: codec.ImportEnd}).Command(), repair.Command()}
	r.must(codec.AcceptLoss())
	for _, end := range ends {
		r.expect(codec.Overtaken, codec.OnHistory(end, 0))
		named := codec.OnHistory(end, r.now)
		if outcome := r.apply(named)[0]; !outcome.OK() || codec.KindOf(named) != codec.KindOf(end) || codec.RulesOfCommand(named) != codec.RulesV8 {
			t.Errorf("on its own history, a command of kind %v gets %v", codec.KindOf(end), outcome)
		}
	}
	earlier := newRig(t, counters("n 1h"))
	earlier.must(codec.SetRules(codec.RulesV7))
	earlier.expect(codec.Invalid, codec.OnHistory(ends[2], 0))
}
