package backfill

import (
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/proof/slowtest"
)

// ageNotes records so many other jobs that the catalog trims the earlier ones.
func (c *cluster) ageNotes() {
	for n := range 130 {
		c.propose(catalog.Command{Job: &admin.Job{Name: fmt.Sprint(c.now, n), Note: make([]byte, catalog.MaxNoteBytes), ShortNote: 1}})
	}
}

func (c *cluster) notes() (notes []*note) {
	for _, job := range c.jobs() {
		n, ok := decodeNote(job)
		if ok {
			notes = append(notes, n)
		}
	}
	return notes
}

func TestAShortenedNoteStillKnowsItsFile(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	c := start(t)
	payments, logins := series("p", 300, second, noon-hour), series("l", 300, second, noon-hour-1)
	c.load(payments, Import{})
	c.pass(11 * minute)
	c.load(logins, Import{Disjoint: true})
	c.pass(11 * minute)
	c.ageNotes()
	if notes := c.notes(); len(notes) != 2 || len(notes[1].sample) != shortSampleSize {
		t.Fatalf("the notes are %+v", notes)
	}
	for _, options := range []Import{{}, {Disjoint: true}} {
		c.wantSummary(c.load(payments, options), Summary{Earlier: 300})
		c.wantSummary(c.load(logins, options), Summary{Earlier: 300})
	}
	more := series("more", 1, 0, noon-hour-2)
	c.importRefused("--disjoint is wrong", slices.Concat(more, logins), Import{Disjoint: true})
	c.importRefused("with other times", changed(logins, func(p *payment) { p.time -= 8 * hour }), Import{})
	c.want("c1", "n", day, 600)
	c.wantSummary(c.load(slices.Concat(logins, more), Import{Disjoint: true}), Summary{Saved: 1, Earlier: 300})
	c.want("c1", "n", day, 601)
}

func TestANoteGoesOnlyAfterItsEvents(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	c := start(t)
	file := series("e", 3, second, noon-hour)
	c.load(file, Import{})
	c.pass(2 * day)
	c.ageNotes()
	moved := changed(file, func(p *payment) { p.time += 2 * day })
	c.importRefused("with other times", moved, Import{})

	c.pass(hour)
	c.ageNotes()
	if notes := c.notes(); len(notes) > 0 {
		t.Fatalf("the notes are %+v", notes)
	}
	c.importRefused("no object keeps", file, Import{Disjoint: true})
	c.want("c1", "n", day, 0)
	c.load(moved, Import{})
	c.want("c1", "n", day, 3)
}

// Shards remember the chunks of such an import for good, so the same file must come under another name after a repair.
func TestADisjointImportCanFollowTheRepairThatRemovedIt(t *testing.T) {
	c := start(t)
	payments, logins := series("p", 30, second, noon-hour), series("l", 20, second, noon-hour-1)
	for range 3 {
		_, err := c.jobOn(csvOf(payments), Options{Force: true}).Repair(t.Context(), repairOf(periodOf(payments)))
		c.must(err)
		c.pass(11 * minute)
		c.want("c1", "n", day, 30)
		c.load(logins, Import{Disjoint: true})
		c.want("c1", "n", day, 50)
	}
}

func TestASmallDisjointImportIsNotRepeatedAfterALargeRepair(t *testing.T) {
	payments, notices := series("p", 20_000, 10, noon-hour), series("n", 2, second, noon-hour-second-1)
	for _, repairHadThem := range []bool{true, false} {
		c, files := start(t), payments
		c.load(payments, Import{UniqueIDs: true})
		c.load(notices, Import{UniqueIDs: true, Disjoint: true})
		if repairHadThem {
			files = slices.Concat(payments, notices)
		}
		_, err := c.jobOn(csvOf(files), Options{Force: true}).Repair(t.Context(), repairOf(periodOf(payments)))
		c.must(err)
		c.pass(11 * minute)
		c.importRefused("a repair of their period has followed", notices, Import{Disjoint: true})
		if !repairHadThem {
			_, err = c.jobOn(csvOf(notices), Options{Force: true}).Import(t.Context(), Import{Disjoint: true})
			c.must(err)
		}
		c.want("c1", "n", day, len(payments)+len(notices))
	}
}
