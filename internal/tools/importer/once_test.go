package importer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

const manyRows = 3*chunkEvents + 100

func TestRunAgainAfterBeingCutOff(t *testing.T) {
	for chunks := range 4 {
		c := newFakeCluster(t)
		// The copies of the first rows come after the cut, when their IDs are long forgotten.
		text := file(payments(0, manyRows), payments(0, 10))
		c.failFrom = chunks + 1
		if o := c.load(text, Options{}); !errors.Is(o.err, errCut) {
			t.Fatalf("got error %v, want %v", o.err, errCut)
		}
		c.failFrom = 0
		earlier := len(c.counted)
		c.load(text, Options{}).want(t, Summary{Saved: manyRows - earlier, Earlier: earlier, Repeated: 10})
		c.load(text, Options{}).want(t, Summary{Earlier: manyRows, Repeated: 10})
		c.wantOnce(manyRows)
	}
}

// Each round corrects or deletes some bad rows and appends more rows, and may be cut off.
func TestCorrectedAndAppendedFilesCountOnce(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newFakeCluster(t)
		var rows []string
		bad, next := map[string]string{}, 0
		for round := range 5 {
			for i, row := range rows {
				if fixed, isBad := bad[row]; isBad {
					rows[i] = []string{row, fixed, ""}[random.IntN(3)]
				}
			}
			for range random.IntN([]int{20, 2 * chunkEvents}[seed%2]) {
				row := payment(next)
				if next == 0 || random.IntN([]int{4, 400}[seed%2]) == 0 {
					row, bad[spoiled(next)] = spoiled(next), row
				}
				rows, next = append(rows, row), next+1
			}
			if c.failFrom = random.IntN(3); round == 4 {
				c.failFrom = 0
			}
			if o := c.load(file(rows), Options{}); o.err != nil && !errors.Is(o.err, errCut) {
				t.Fatalf("seed %d, round %d: %v", seed, round, o.err)
			}
		}
		c.wantOnce(len(slices.DeleteFunc(rows, func(row string) bool { return row == "" || bad[row] != "" })))
	}
}

func TestAnotherFormatOfTheSameRowsCountsNothing(t *testing.T) {
	c := newFakeCluster(t)
	c.load(file(payments(0, 1)), Options{}).want(t, Summary{Saved: 1})
	c.load(`{"card_id":"c0","id":"e0","time":"2027-01-04T22:00:00Z","type":"payment","amount":0}`, Options{}).want(t, Summary{Earlier: 1})
}

func TestFilesThatNumberTheirRowsAlikeAreDifferent(t *testing.T) {
	c := newFakeCluster(t)
	c.load(header+"1,1799100000000,payment,5,c1\n", Options{}).want(t, Summary{Saved: 1})
	c.load(header+"1,1799100000000,payment,5,c2\n", Options{}).want(t, Summary{Saved: 1})
}

func TestSmallFilesSurviveAnyEdit(t *testing.T) {
	c := newFakeCluster(t)
	c.load(file(payments(0, 500)), Options{}).want(t, Summary{Saved: 500})
	rows := payments(250, 520)
	slices.Reverse(rows)
	c.load(file(rows), Options{}).want(t, Summary{Saved: 20, Earlier: 250})
	c.wantOnce(520)
}

func TestAPieceOfAnImportedFileIsRefused(t *testing.T) {
	c := newFakeCluster(t)
	c.load(file(payments(0, 20_000)), Options{}).want(t, Summary{Saved: 20_000})
	for _, text := range []string{file(payments(1000, 1001)), file(payments(1000, 1010), payments(20_000, 21_000))} {
		if o := c.load(text, Options{}); o.err == nil || !strings.Contains(o.err.Error(), "--disjoint") {
			t.Errorf("got %+v", o)
		}
	}
	c.wantOnce(20_000)
}

// Whatever rows a file has, in whatever order, and whether or not earlier imports ended.
func TestNoSelectionOfRowsCountsTwice(t *testing.T) {
	taken := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := newFakeCluster(t)
		all := payments(0, 12_000)
		if seed%2 == 0 {
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		}
		for range 8 {
			var rows []string
			for range 1 + random.IntN(2) {
				from := random.IntN(len(all))
				rows = append(rows, all[from:min(len(all), from+1+random.IntN(1<<random.IntN(15)))]...)
			}
			c.failFrom = []int{0, 0, 0, 1, 2}[random.IntN(5)]
			if o := c.load(file(rows), Options{}); o.err == nil {
				taken++
				for _, row := range rows {
					if id, _, _ := strings.Cut(row, ","); c.counted[id] == 0 {
						t.Fatalf("seed %d: the import succeeded without %s", seed, id)
					}
				}
			}
		}
		c.wantOnce(len(c.counted))
	}
	if taken < 100 {
		t.Errorf("only %d of 320 files were taken", taken)
	}
}

func TestFilesThatMeetOrOverlapAtTheirEndsCountOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.load(file(payments(5000, 10_000)), Options{}).want(t, Summary{Saved: 5000})
	c.load(file(payments(10_000, 15_000)), Options{}).want(t, Summary{Saved: 5000})
	c.load(file(payments(14_800, 20_000)), Options{}).want(t, Summary{Saved: 5000, Earlier: 200})
	c.load(file(payments(0, 5200)), Options{}).want(t, Summary{Saved: 5000, Earlier: 200})
	c.wantOnce(20_000)
}

func TestOtherEventsOfTheSamePeriodNeedAWordOrRememberedIDs(t *testing.T) {
	c := newFakeCluster(t)
	text := file(payments(0, 5000))
	other := func(prefix string) string { return strings.ReplaceAll(text, "\ne", "\n"+prefix) }
	c.load(text, Options{}).want(t, Summary{Saved: 5000})
	c.loadNow(other("a"), Options{}).want(t, Summary{Saved: 5000})
	if o := c.load(other("b"), Options{}); o.err == nil || !strings.Contains(o.err.Error(), "4,488 rows of that period") {
		t.Errorf("got %+v", o)
	}
	c.load(other("b"), Options{Disjoint: true}).want(t, Summary{Saved: 5000})
	if o := c.load(file(payments(2510, 2520)), Options{UniqueIDs: true}); o.err == nil {
		t.Error("--unique-ids was taken for --disjoint")
	}
	c.load(other("c"), Options{UniqueIDs: true, Disjoint: true}).want(t, Summary{Saved: 5000})
	c.load(other("b"), Options{}).want(t, Summary{Earlier: 5000})
	if o := c.load(file(payments(2510, 6000)), Options{Disjoint: true}); o.err == nil {
		t.Error("--disjoint was believed of a file that is known to share rows")
	}
	c.wantOnce(20_000)
}

func TestAnUnclearOverlapIsRefused(t *testing.T) {
	reversed := payments(0, 5000)
	slices.Reverse(reversed)
	for name, text := range map[string]string{
		"overlapping": file(payments(2510, 6000)),
		"reordered":   file(reversed),
		"row deleted": file(payments(0, 1001), payments(1002, 5000)),
	} {
		c := newFakeCluster(t)
		c.load(file(payments(0, 5000)), Options{}).want(t, Summary{Saved: 5000})
		if o := c.load(text, Options{}); o.err == nil || !strings.Contains(o.err.Error(), "shares rows") {
			t.Errorf("%s: got error %v", name, o.err)
		}
		c.wantOnce(5000)
		if o := c.load(text, Options{Force: true}); o.err != nil || o.Saved == 0 {
			t.Errorf("%s, forced: got %+v", name, o)
		}
	}
}

func TestAnOverlapIsLeftToIDsOnlyWhileTheyAreRemembered(t *testing.T) {
	for _, unique := range []bool{false, true} {
		c := newFakeCluster(t)
		c.load(file(payments(0, 5000)), Options{UniqueIDs: unique}).want(t, Summary{Saved: 5000})
		c.clock = c.clock.Add(time.Minute)
		if o := c.loadNow(file(payments(2510, 6000)), Options{}); (o.err != nil) != unique {
			t.Errorf("after an import with UniqueIDs=%v, got error %v", unique, o.err)
		}
	}
}

func TestMoreGapsThanANoteHolds(t *testing.T) {
	rows := payments(0, 6000)
	for i := 0; i < len(rows); i += 3 {
		rows[i] = spoiled(i)
	}
	c := newFakeCluster(t)
	c.load(file(rows), Options{}).want(t, Summary{Saved: 4000, Bad: 2000})
	c.load(file(rows), Options{}).want(t, Summary{Earlier: 4000, Bad: 2000})
	if o := c.load(file(payments(0, 6000)), Options{}); o.err == nil {
		t.Error("the corrected rows can't be told apart, yet the file was taken")
	}
	c.wantOnce(4000)
}

func TestALaterCutOffAddsOnlyTheRowsBetween(t *testing.T) {
	c := newFakeCluster(t)
	text := file(payments(0, 5000))
	c.load(text, Options{Before: time.UnixMilli(1799100001000)}).want(t, Summary{Saved: 1000, CutOff: 4000})
	c.load(text, Options{Before: time.UnixMilli(1799100003000)}).want(t, Summary{Saved: 2000, Earlier: 1000, CutOff: 2000})
	c.wantOnce(3000)
}

func TestOnlyFeedsEachObjectOnce(t *testing.T) {
	c := newFakeCluster(t)
	text := file(payments(0, 500))
	if o := c.load(text, Options{Only: []string{"spend"}}); o.err == nil {
		t.Error("--only was taken for a counter that is complete")
	}
	c.load(text, Options{}).want(t, Summary{Saved: 500})
	c.load(text, Options{Only: []string{"spend"}}).want(t, Summary{Earlier: 500})

	wanted, err := schema.Parse([]byte(strings.Replace(string(examples.Tallowmere), "      attempts:",
		"      all: {counter: {}, keep: 24h, bucket: 1m}\n      attempts:", 1)))
	if err != nil {
		t.Fatal(err)
	}
	if c.schema, _, err = schema.Evolve(c.schema, wanted, false); err != nil {
		t.Fatal(err)
	}
	c.load(text, Options{}).want(t, Summary{Earlier: 500})
	if o := c.load(text, Options{Only: []string{"card.all", "card.spend"}}); o.err == nil {
		t.Error("card.spend was fed twice")
	}
	c.load(text, Options{Only: []string{"card.all"}}).want(t, Summary{Saved: 500})
	c.load(text, Options{Only: []string{"all"}}).want(t, Summary{Earlier: 500})
	if o := c.load(text, Options{Only: []string{"declines"}}); o.err == nil || !strings.Contains(o.err.Error(), "card.declines or merchant.declines") {
		t.Errorf("an ambiguous name gave %v", o.err)
	}
}

// rewritten gives other bytes once it has been read to its end.
type rewritten struct{ now, next string }

func (r *rewritten) ReadAt(p []byte, at int64) (int, error) {
	n, err := strings.NewReader(r.now).ReadAt(p, at)
	if int(at)+n == len(r.now) {
		r.now = r.next
	}
	return n, err
}

func TestAFileThatChangesBetweenThePassesStopsTheImport(t *testing.T) {
	c := newFakeCluster(t)
	data := &rewritten{file(payments(10, 20)), file(payments(20, 30))}
	im := New(c, c, Source{"file", data, int64(len(data.now))}, Options{Before: c.clock})
	if _, err := im.Run(t.Context()); !errors.Is(err, errChanged) {
		t.Errorf("got error %v, want %v", err, errChanged)
	}
	c.wantOnce(0)
}

// Clusters hold these names, so a new version that made others would count old files again.
func TestJobNamesNeverChange(t *testing.T) {
	c := newFakeCluster(t)
	c.load(file(payments(0, 1000)), Options{}).want(t, Summary{Saved: 1000})
	if got, want := c.jobs[0].Name, "file1-24dc69314e5398926242304c"; got != want {
		t.Errorf("the job is named %s, want %s", got, want)
	}
}

// busyCluster takes a chunk, but at first leaves half of its events undecided.
type busyCluster struct {
	*fakeCluster
	tries int
}

func (c *busyCluster) Import(ctx context.Context, chunk api.Import) ([]api.Result, error) {
	results, err := c.fakeCluster.Import(ctx, chunk)
	if c.tries++; c.tries > 2 {
		return results, err
	}
	busy := api.Errorf(api.CodeOverloaded, "live traffic goes first")
	for i := range len(results) / 2 {
		results[i] = api.Result{Status: api.Unknown, Err: busy}
	}
	return results, busy
}

func TestAnImportWaitsForABusyCluster(t *testing.T) {
	c, text := &busyCluster{fakeCluster: newFakeCluster(t)}, file(payments(0, 100))
	im := New(c, c, Source{"file", strings.NewReader(text), int64(len(text))}, Options{})
	im.now = func() time.Time { return c.clock }
	if got, err := im.Run(t.Context()); err != nil || got != (Summary{Saved: 50, Earlier: 50}) {
		t.Fatalf("got %+v, %v", got, err)
	}
	c.wantOnce(100)
}
