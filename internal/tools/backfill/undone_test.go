package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// eachLoss runs a test with each way in which card c1's shard can go back to a backup.
func eachLoss(t *testing.T, test func(c *cluster, goBack func(backup))) {
	t.Run("restore", func(t *testing.T) {
		c := start(t)
		test(c, c.restore)
	})
	t.Run("recovery", func(t *testing.T) {
		c := start(t)
		test(c, func(b backup) { c.recoverFrom(c.shardOf("c1"), b.pages[c.shardOf("c1")]) })
	})
}

// vouchAndRepairTheWait also repairs the last minutes, which have no events, if a recovery's loss has grown over them until the vouch.
func (c *cluster) vouchAndRepairTheWait() {
	wasOpen, wait := c.copies[c.shardOf("c1")][0].LossIsOpen(), codec.Period{From: c.now - 6*minute, To: c.now + 2*minute}
	c.vouch()
	if wasOpen {
		c.pass(8 * minute)
		_, err := c.jobOn(csvOf(nil), Options{Force: true}).Repair(c.t.Context(), repairOf(wait))
		c.must(err)
	}
}

// loseAnImport leaves c1 with 200 of its 201 events, and the gap repaired.
func loseAnImport(c *cluster, goBack func(backup)) (history, lost []payment) {
	history, lost = series("old", 200, minute, noon-2*hour), series("lost", 1, 0, noon-hour)
	c.load(history, Import{})
	b := c.backUp()
	c.load(lost, Import{})
	c.pass(20 * minute)
	goBack(b)
	c.pass(7 * minute)
	c.removeBy(codec.Period{From: noon - 5*minute, To: noon + 22*minute}, slices.Concat(history, lost))
	c.want("c1", "n", 30*minute, "0?")
	c.want("c1", "n", day, "200?")
	return history, lost
}

func TestAnUndoneImportIsMadeAgainAndVouchedFor(t *testing.T) {
	eachLoss(t, func(c *cluster, goBack func(backup)) {
		_, lost := loseAnImport(c, goBack)
		c.load(lost, Import{})
		c.want("c1", "n", day, "201?")
		c.vouchAndRepairTheWait()
		c.want("c1", "n", day, 201)
	})
}

func TestARepairOfAllHistoryReplacesTheUndoneImports(t *testing.T) {
	eachLoss(t, func(c *cluster, goBack func(backup)) {
		history, lost := loseAnImport(c, goBack)
		all := codec.Period{From: noon - day, To: noon + 22*minute}
		for _, tooShort := range [][]payment{nil, lost} {
			c.refused("may be the wrong ones", func() (Report, error) { return c.job(tooShort).Repair(c.t.Context(), repairOf(all)) })
		}
		c.repair(all, slices.Concat(history, lost))
		c.vouchAndRepairTheWait()
		c.want("c1", "n", day, 201)
	})
}

func TestNoRepairMakesAnUndoneErasureComplete(t *testing.T) {
	eachLoss(t, func(c *cluster, goBack func(backup)) {
		history := series("e", 5, minute, noon-minute)
		c.live(history...)
		b := c.backUp()
		c.erase("card", "c1")
		goBack(b)
		c.pass(7 * minute)
		all := repairOf(codec.Period{From: noon - 2*day, To: noon + 2*minute})
		all.Events = len(history) // no event was lost, which the files can't show
		report, err := c.job(history).Repair(c.t.Context(), all)
		c.must(err)
		if !slices.Contains(report.Advice, describeUndone) {
			c.t.Fatalf("the repair said %q", report.Advice)
		}
		c.want("c1", "n", day, "5?")
		c.want("c1", "n", 10*minute, "3?")
		c.erase("card", "c1")
		c.vouchAndRepairTheWait()
		c.want("c1", "n", day, 0)
	})
}

func TestAWordThatWasHeldUpDoesNotCoverALaterLoss(t *testing.T) {
	c := start(t)
	c.everywhere(codec.AcceptLoss())
	heldUp := codec.Vouch(noon + minute + 1)
	c.pass(second)
	c.everywhere(codec.AcceptLoss())
	c.everywhere(heldUp)
	if shards, err := c.jobOn("", Options{}).vouch(t.Context()); err != nil || shards != len(c.copies) {
		t.Fatalf("%d shards still doubted their history: %v", shards, err)
	}
}

func TestShardsKnowWhenTheNewestBackupIsOutdated(t *testing.T) {
	c := start(t)
	want := func(outdated bool) {
		t.Helper()
		c.failOver(c.shardOf("c1"))
		if got := c.copies[c.shardOf("c1")][0].RevisedSinceBackup(); got != outdated {
			t.Fatalf("outdated is %v", got)
		}
	}
	backUp := func(meanwhile func()) {
		finish := c.jobOn("", Options{}).beginBackup(t.Context())
		meanwhile()
		c.must(finish(t.Context()))
	}
	file := series("e", 3, minute, noon-hour)
	if report := c.load(file, Import{}); len(report.Advice) > 0 {
		t.Fatalf("a cluster that takes no backups was told %q", report.Advice)
	}
	want(false)
	for _, revise := range []func(){
		func() {
			if report := c.load(series("more", 1, 0, noon-2*hour), Import{}); !slices.Contains(report.Advice, OutdatedBackup) {
				t.Fatalf("the import said %q", report.Advice)
			}
		},
		func() { c.repair(codec.Period{From: noon - 90*minute, To: noon - 30*minute}, file) },
		func() { c.erase("card", "c1") },
		func() { c.evolve(cards(extra)) },
	} {
		backUp(func() { c.live(series("live", 1, 0, c.now)...) })
		want(false)
		revise()
		want(true)
	}
	backUp(func() { c.erase("card", "c1") })
	want(true)
	c.restore(c.backUp())
	want(false)
}

func TestTheGapOfAShardThatWasAlwaysIdleReachesOnlyAsFarAsKeep(t *testing.T) {
	c := start(t)
	c.everywhere(codec.AcceptLoss())
	advice, err := Advise(t.Context(), c)
	if err != nil || !strings.Contains(advice[0], "--from 2027-01-04T12:00:00Z") {
		t.Fatalf("the advice is %q: %v", advice, err)
	}
}

func TestADisjointImportIsNotRepeatedAfterTheCatalogHasLostItsNote(t *testing.T) {
	c := start(t)
	payments, notices, later := series("p", 10, second, noon-hour), series("n", 2, second, noon-hour), series("l", 1, 0, noon-hour)
	c.load(payments, Import{UniqueIDs: true})
	survived := c.jobs()
	c.load(notices, Import{UniqueIDs: true, Disjoint: true})
	c.load(later, Import{UniqueIDs: true, Disjoint: true})
	c.lineage++
	c.startCatalog(survived)

	advised := c.importRefused("the catalog was recovered", later, Import{Disjoint: true})
	c.vouch()
	c.pass(hour)
	c.importRefused("the catalog was recovered", notices, Import{Disjoint: true})
	c.want("c1", "n", day, 13)

	c.repair(advised, slices.Concat(payments, notices, later))
	for range 2 {
		_, err := c.jobOn(csvOf(series("new", 1, 0, noon-hour)), Options{Force: true}).Import(t.Context(), Import{Disjoint: true})
		c.must(err)
	}
	c.want("c1", "n", day, 14)

	c.load(series("payment since", 10, second, noon+30*minute), Import{UniqueIDs: true, Disjoint: true})
	c.load(series("notice since", 1, 0, noon+30*minute), Import{Disjoint: true})
	c.want("c1", "n", day, 25)

	c.lineage = 0
	c.restore(c.backUp())
	c.importRefused("the catalog was recovered", series("unknown", 1, 0, noon-hour), Import{Disjoint: true})
}

func TestADisjointImportThatARecoveryHasLostInPartNeedsARepair(t *testing.T) {
	c := start(t)
	var payments, notices []payment
	for i := range 8 { // so that some card is on another shard than c1
		p := payment{id: fmt.Sprint("p", i), time: noon - hour, card: fmt.Sprint("c", i)}
		payments = append(payments, p)
		p.id = fmt.Sprint("n", i)
		notices = append(notices, p)
	}
	c.load(payments, Import{UniqueIDs: true})
	b := c.backUp()
	c.load(notices, Import{Disjoint: true, UniqueIDs: true})
	c.recoverFrom(c.shardOf("c1"), b.pages[c.shardOf("c1")])

	const because = "a recovery or a restore may have lost"
	advised := c.importRefused(because, notices, Import{Disjoint: true})
	c.importRefused(because, append(series("added", 1, 0, noon-hour), notices...), Import{Disjoint: true})
	c.refused(because, func() (Report, error) {
		return c.jobOn(csvOf(notices), Options{Force: true}).Import(t.Context(), Import{})
	})
	c.repair(advised, slices.Concat(payments, notices))
	c.vouch()
	for _, p := range payments {
		c.wantOf(api.Question{Entity: "card", Key: p.card, Object: "n", Window: time.Hour, Ago: 30 * time.Minute}, 2)
	}
}

// restoreAfterLosingNotes recovers the catalog without two imports, and restores a backup of that cluster. It returns the second import's rows.
func (c *cluster) restoreAfterLosingNotes(byEarlierRelease bool) (notices []payment) {
	notices = series("n", 2, second, noon-hour)
	c.load(series("p", 10, second, noon-hour), Import{UniqueIDs: true})
	survived := c.jobs()
	c.load(series("earlier", 1, 0, noon-hour), Import{UniqueIDs: true, Disjoint: true})
	c.load(notices, Import{UniqueIDs: true, Disjoint: true})
	c.lineage++
	c.startCatalog(survived)
	b := c.backUp()
	if byEarlierRelease {
		b.jobs = append(slices.Clone(survived), admin.PresumedRecoveryMark(c.Map().Cluster))
	}
	c.lineage = 0
	c.restore(b)
	c.want("c1", "n", day, "13?")
	return notices
}

func TestADisjointImportIsNotRepeatedAfterTheRestoreOfARecoveredCluster(t *testing.T) {
	c := start(t)
	c.importRefused("the catalog was recovered", c.restoreAfterLosingNotes(false), Import{UniqueIDs: true, Disjoint: true})
	c.vouch()
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "n", Window: time.Hour, Ago: 30 * time.Minute}, 13)
}

func TestADisjointImportIsNotRepeatedAfterAnEarlierReleasesBackupOfARecoveredCluster(t *testing.T) {
	c := start(t)
	c.importRefused("the catalog was recovered", c.restoreAfterLosingNotes(true), Import{UniqueIDs: true, Disjoint: true})
	c.vouch()
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "n", Window: time.Hour, Ago: 30 * time.Minute}, 13)
}

func TestADisjointImportThatIsRepeatedAfterARestoreAndARepairCountsOnce(t *testing.T) {
	c, shop, phone := start(t), series("shop", 20_000, 100, noon-2*hour), series("phone", 1, 0, noon-2*hour-minute-7)
	c.load(shop, Import{UniqueIDs: true})
	b := c.backUp()
	c.load(phone, Import{Disjoint: true})
	c.pass(hour)
	c.restore(b)
	c.repair(codec.Period{From: noon - 3*hour, To: noon - hour}, slices.Concat(shop, phone))
	c.importRefused("leave this import out", phone, Import{Disjoint: true})
	c.vouch()
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "n", Window: 3 * time.Hour, Ago: 2 * time.Hour}, len(shop)+1)
}
