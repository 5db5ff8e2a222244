package backfill

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/tools/load"
	"github.com/latelydb/lately/internal/wire/codec"
)

const blocklist = "      blocked: {table: {fields: [shop], delete: {device: unblock}}, where: {device: [block, unblock]}, keep: 30d}"

func (c *cluster) loadBlocked(replaces bool, text string) {
	c.t.Helper()
	c.must(c.tryLoadBlocked(replaces, text))
}

func (c *cluster) tryLoadBlocked(replaces bool, text string) error {
	snapshot := load.Snapshot{Sources: []ingest.Source{{Name: "file", Data: strings.NewReader(text), Size: int64(len(text))}}}
	_, err := (&load.Job{Snapshot: snapshot, Cluster: &inTurn{cluster: c}, Table: "card.blocked", AsOf: time.UnixMilli(c.now), Replace: replaces}).Run(c.t.Context())
	return err
}

func (c *cluster) wantOnlyAWholeLoad(text string) {
	c.t.Helper()
	before := c.digests()
	if err := c.tryLoadBlocked(false, text); err == nil || !strings.Contains(err.Error(), "Load the whole table, with --replace") || !slices.Equal(before, c.digests()) {
		c.t.Fatalf("got %v, want a refusal that changes nothing", err)
	}
}

// A shard loses a load that blocks c1, and perhaps a later one. The next load brings c3.
func TestNoLoadHidesThatAShardHasLostAnother(t *testing.T) {
	const first, stolen, next = "card,shop\nc2,lost\n", "card,shop\nc1,stolen\n", "card,shop\nc3,lost\n"
	for name, lost := range map[string][]string{"a repeat of the later one": {stolen, next}, "a new load": {stolen}, "a repeat of the only one": {stolen}} {
		t.Run(name, func(t *testing.T) {
			c := start(t, blocklist)
			c.loadBlocked(true, first)
			shard := c.shardOf("c1")
			old := pagesOf(c.copies[shard][0])
			for _, text := range lost {
				c.pass(hour)
				c.loadBlocked(false, text)
			}
			c.pass(hour)
			if c.recoverFrom(shard, old); name == "a repeat of the only one" {
				c.loadBlocked(false, stolen)
			} else {
				c.wantOnlyAWholeLoad(next)
				c.loadBlocked(true, first+"c1,stolen\nc3,lost\n")
			}
			c.vouch()
			c.pass(8 * minute)
			c.removeBy(codec.Period{From: noon - hour, To: c.now - 6*minute}, nil) // the gap has no events
			c.want("c1", "blocked", 0, "stolen")
			c.loadBlocked(false, next)
		})
	}
}

func TestNoVouchHidesALoadThatOneShardHasLost(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		c := start(t, blocklist)
		shard := c.shardOf("c1")
		old := pagesOf(c.copies[shard][0])
		c.loadBlocked(replaces, "card,shop\nc1,stolen\n")
		c.pass(hour)
		c.recoverFrom(shard, old)
		vouch := func() (Report, error) {
			_, err := c.jobOn("", Options{}).vouch(t.Context())
			return Report{}, err
		}
		c.refused("lately load card.blocked FILE... --replace --as-of", vouch)
		c.wantOnlyAWholeLoad("card,shop\nc2,lost\n")
		c.refused("lately load card.blocked", vouch)
		c.pass(2 * minute)
		c.loadBlocked(true, "card,shop\nc1,stolen\n")
		c.vouch()
		c.pass(2 * minute)
		c.loadBlocked(true, "card,shop\nc1,stolen\n")
		c.want("c1", "blocked", 0, "stolen")
	}
}

func TestFilesWithoutATablesColumnsEndNoneOfItsGaps(t *testing.T) {
	const because = "shop"
	payments := "id,time,card,device,amount\np1,2027-01-05T11:00:00Z,c1,d1,10\n"
	c := start(t)
	_, err := c.jobOn(payments, Options{}).Import(t.Context(), Import{})
	c.must(err)
	c.evolve(cards(blocklist))
	c.pass(hour)
	c.refused(because, func() (Report, error) {
		return c.jobOn(payments, Options{}).Fill(t.Context(), Fill{Objects: []string{"card.blocked"}})
	})
	repair := func(p codec.Period) func() (Report, error) {
		return func() (Report, error) {
			return c.jobOn(payments, Options{Force: true}).Repair(t.Context(), repairOf(p))
		}
	}
	c.refused(because, repair(codec.Period{From: 1, To: noon + 10*minute}))
	c.want("c1", "blocked", 0, "?")
	_, err = repair(codec.Period{From: noon - 2*hour, To: noon - minute})() // which ends nothing
	c.must(err)
}

func TestAFillOfATableThatLacksLoadedRowsNamesTheLoad(t *testing.T) {
	c := start(t, blocklist)
	c.loadBlocked(false, "card,shop\nc1,stolen\n")
	c.pass(40 * day)
	c.evolve(cards(strings.Replace(blocklist, "30d", "90d", 1)))
	c.refused("lately load card.blocked", func() (Report, error) { return c.job(nil).Fill(t.Context(), Fill{Objects: []string{"card.blocked"}}) })
}

func TestARecoveryJustBeforeAFillsEndLeavesItsObjectIncomplete(t *testing.T) {
	c, fill, file := start(t), Fill{Objects: []string{"card.extra"}}, series("p", 20, 100, noon-hour)
	c.load(file, Import{})
	c.evolve(cards(extra))
	shard := c.shardOf("c1")
	old := pagesOf(c.copies[shard][0])
	c.onCommand = func(command []byte) {
		if codec.KindOf(command) == codec.KindMarkFilled { // the largest shard comes first
			c.onCommand = nil
			c.recoverFrom(shard, old)
		}
	}
	if err := c.fill(file, fill); !errors.Is(err, job.ErrRecovered) {
		t.Fatalf("got %v", err)
	}
	c.must(c.fill(file, fill))
	c.closeRecoverysGap()
	c.want("c1", "extra", day, len(file))
}

func TestARefusedCommandIsNotTakenForAnOvertakenOne(t *testing.T) {
	for name, run := range map[string]func(*Job) (Report, error){
		"an import": func(j *Job) (Report, error) { return j.Import(t.Context(), Import{}) },
		"a repair": func(j *Job) (Report, error) {
			return j.Repair(t.Context(), repairOf(codec.Period{From: noon - 2*hour, To: noon - hour + minute}))
		},
	} {
		c := start(t)
		j, refusing := c.job(series("p", 3, 100, noon-hour)), &refusingCluster{cluster: c}
		j.cluster = refusing
		if _, err := run(j); err == nil || refusing.refused != 1 {
			t.Errorf("%s has sent a refused command %d times, and gives %v", name, refusing.refused, err)
		}
	}
}

// refusingCluster calls the first ten chunks and steps of a repair invalid.
type refusingCluster struct {
	*cluster
	refused int
}

func (c *refusingCluster) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	if kind := codec.KindOf(command); ctx.Err() == nil && c.refused < 10 && (kind == codec.KindImport || kind == codec.KindRepair) {
		c.refused++
		return slices.Repeat([]codec.Outcome{codec.Invalid}, codec.Count(command)), nil
	}
	return c.cluster.Submit(ctx, shard, command)
}

func TestARepairFlagsTheRowsThatWrongEventsHaveMade(t *testing.T) {
	c, at := start(t, blocklist), noon-2*hour
	truth := []payment{
		{id: "e1", time: at, card: "c1", device: "d1", shop: "s"},
		{id: "e2", time: at + 1, card: "c2", device: "block", shop: "stolen"},
		{id: "e3", time: at + 2, card: "c2", device: "d1", shop: "s"},
		{id: "e4", time: at + 3, card: "c3", device: "block", shop: "lost"},
	}
	sent := slices.Clone(truth)
	sent[0].device, sent[2].device, sent[3].shop = "block", "unblock", "wrong"
	c.load(sent, Import{})
	for range 2 {
		advice := c.repair(codec.Period{From: at, To: at + hour}, truth).Advice
		if !strings.Contains(strings.Join(advice, " "), "2 rows of card.blocked") {
			t.Errorf("the repair says %q", advice)
		}
		c.want("c1", "blocked", 0, "s?")
		c.want("c2", "blocked", 0, "?")
		c.want("c3", "blocked", 0, "lost")
		c.want("c4", "blocked", 0, "")
	}
	c.live(payment{id: "e5", time: c.now, card: "c1", device: "unblock"})
	c.want("c1", "blocked", 0, "")
	c.loadBlocked(true, "card,shop\nc2,stolen\n")
	c.want("c2", "blocked", 0, "stolen")
}

func TestARepairInWholeSecondsFlagsOnlyTheRowsThatDiffer(t *testing.T) {
	c, at := start(t, blocklist), noon-2*hour
	sent := []payment{
		{id: "e1", time: at + 300, card: "c1", device: "block", shop: "lost"},
		{id: "e2", time: at + 400, card: "c2", device: "block", shop: "wrong"},
		{id: "e3", time: at + 500, card: "c3", device: "unblock"},
		{id: "e4", time: at + 600, card: "c4", device: "unblock"},
		{id: "e5", time: at + 1600, card: "c5", device: "block", shop: "lost"},
	}
	c.load(sent, Import{})
	truth := changed(sent, func(p *payment) { p.time = at })
	truth[1].shop, truth[3].device = "lost", "block"
	c.repair(codec.Period{From: at, To: at + hour}, truth)
	for card, row := range map[string]string{"c1": "lost", "c2": "wrong?", "c3": "", "c4": "?", "c5": "lost?"} {
		c.want(card, "blocked", 0, row)
	}
}

func TestALoadOfOneRowKeepsTheOthersOfATableThatAFillHasCompleted(t *testing.T) {
	c := start(t)
	events := []payment{{id: "e1", time: noon - 40*day, card: "c3", device: "d1"}, {id: "e2", time: noon - hour, card: "c1", device: "block", shop: "lost"}}
	c.load(events, Import{})
	c.evolve(cards(blocklist))
	c.pass(2 * minute)
	c.must(c.fill(events, Fill{Objects: []string{"card.blocked"}, Since: time.UnixMilli(noon - 40*day)}))
	c.want("c1", "blocked", 0, "lost")
	c.loadBlocked(false, "card,shop\nc2,stolen\n")
	c.want("c1", "blocked", 0, "lost")
	c.want("c2", "blocked", 0, "stolen")
}
