package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestSilentSendersFlagAllEntitiesUntilTheirAnswersOrARepair(t *testing.T) {
	lostIn := codec.Period{From: noon - 5*minute, To: noon + minute}
	answer := func(r *rig, senders ...uint64) { r.must(codec.PendingNote{Answered: senders}.Command()) }
	failAgain := func(r *rig, times int) {
		for range times {
			r.must(codec.PendingNote{Silent: codec.Roster{7}, LostIn: lostIn}.Command())
		}
		r.restart()
	}
	for name, c := range map[string]struct {
		cure func(*rig)
		want string
	}{
		"one answer":         {func(r *rig) { answer(r, 7) }, "0+"},
		"all answers":        {func(r *rig) { answer(r, 7); answer(r, 9) }, "0"},
		"a repair of a part": {func(r *rig) { r.repairNothing(codec.Period{From: lostIn.From, To: noon}, nil) }, "0+"},
		"a repair":           {func(r *rig) { r.repairNothing(lostIn, nil) }, "0"},
		"the answer of a later failure's sender": {func(r *rig) {
			r.must(codec.PendingNote{Silent: codec.Roster{8}, LostIn: codec.Period{From: r.now - minute, To: r.now}}.Command())
			answer(r, 8)
		}, "0+"},
		"all answers, after a later failure":   {func(r *rig) { failAgain(r, 1); answer(r, 7, 9) }, "0"},
		"all answers, after too many failures": {func(r *rig) { failAgain(r, maxShardMarks); answer(r, 7, 9) }, "0+"},
		"a repair, after too many failures":    {func(r *rig) { failAgain(r, maxShardMarks); r.repairNothing(lostIn, nil) }, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newestTallowmere(t)
			r.must(codec.PendingNote{Silent: codec.Roster{7, 9}, LostIn: lostIn}.Command())
			r.pass(20 * minute)
			r.restart()
			r.want(attemptsOf("c1", hour), "0+")
			r.want(attemptsOf("c1", 10*minute), "0")
			c.cure(r)
			r.want(attemptsOf("c1", hour), c.want)
		})
	}
}

func TestDoubtAboutPendingEventsOutlastsTheLossOfTheLogsEnd(t *testing.T) {
	for name, loseEnd := range map[string]func(*testing.T, *rig) *rig{
		"a restore": func(t *testing.T, source *rig) *rig {
			r := newestTallowmere(t)
			r.now = source.now
			r.loadBackup(drain(source.shard.Snapshot()))
			return r
		},
		"a promotion": func(_ *testing.T, source *rig) *rig { return promote(source) },
		"a recovery":  func(_ *testing.T, r *rig) *rig { r.must(codec.AcceptLoss()); return r },
	} {
		for state, isMarked := range map[string]bool{"before its mark": false, "after its mark": true} {
			t.Run(name+" "+state, func(t *testing.T) {
				r := newestTallowmere(t)
				r.must(codec.PendingNote{Settled: true}.Command())
				r.pass(20 * minute) // a power cut
				r.must(r.live(payment("e", r.now, "c2", "m1", 1)))
				if isMarked {
					r.must(codec.PendingNote{Settled: true, Silent: codec.Roster{7}, LostIn: codec.Period{From: noon - 5*minute, To: r.now}}.Command())
				}
				r = loseEnd(t, r)
				r.must(codec.Vouch(r.now + hour))
				r.must(codec.PendingNote{Answered: codec.Roster{7}}.Command())
				r.pass(20 * minute)
				r.repairNothing(codec.Period{From: noon - 4*minute, To: r.now - 15*minute}, nil)
				r.want(question("card", "c1", "merchants", day), "0+")
				r.repairNothing(codec.Period{From: noon - 5*minute, To: noon}, nil)
				r.want(question("card", "c1", "merchants", day), "0")
			})
		}
	}
}
