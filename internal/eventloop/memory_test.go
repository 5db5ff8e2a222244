package eventloop

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/latelydb/lately/internal/replicaset"
)

func TestTheDefaultBudgetLeavesRoomToWork(t *testing.T) {
	const mib = 1 << 20
	for limit, want := range map[int64]int64{256: 64, 512: 128, 1024: 568, 4096: 3072, 65536: 49152} {
		budget := budgetWithin(limit * mib)
		if budget/mib != want || limit >= 1024 && budget+budget/8+384*mib > limit*mib {
			t.Errorf("within %d MiB the budget is %d MiB, want %d", limit, budget/mib, want)
		}
	}
}

func TestAFullNodeFetchesOnlyWhatReplacesACopy(t *testing.T) {
	const budget = 128 << 20
	replacing := replicaset.Fetch{Replaces: true}
	if !fetchFits(replacing, budget+4<<20, budget) {
		t.Error("a full node can't replace a copy that is behind")
	}
	if fetchFits(replicaset.Fetch{}, budget, budget) || fetchFits(replacing, budget+leastWorkingMemory/2, budget) {
		t.Error("a full node takes a new copy, or uses up its working memory")
	}
}

func TestABudgetMustFitItsContainer(t *testing.T) {
	for _, c := range []struct {
		limit           string
		budget          int64
		refused, warned bool
	}{
		{"2147483648", 8 << 30, true, false},
		{"2147483648", 2 << 30, false, true},
		{"2147483648", budgetWithin(2 << 30), false, false},
		{"max", 8 << 30, false, false},
		{"garbled", 8 << 30, false, true},
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":    {Data: []byte("0::/\n")},
			"proc/self/mountinfo": {Data: []byte("30 23 0:26 / /cgroup rw - cgroup2 cgroup2 rw\n")},
			"cgroup/memory.max":   {Data: []byte(c.limit)},
		}
		var log strings.Builder
		err := checkMemoryBudget(root, c.budget, slog.New(slog.NewTextHandler(&log, nil)))
		if (err != nil) != c.refused || (log.Len() > 0) != c.warned {
			t.Errorf("%+v: got %v, and the log %q", c, err, log.String())
		}
	}
}

func TestNoFetchTakesMoreThanAPartOfTheWorkingMemory(t *testing.T) {
	const budget = 1 << 30
	if fetchFits(replicaset.Fetch{Urgent: true}, budget+leastWorkingMemory/2, budget) {
		t.Error("an urgent fetch begins whatever the node has used")
	}
	use := replicaset.MemoryUse{Used: budget / 2, Budget: budget}
	in := boundedReader{rand.Reader, func() replicaset.MemoryUse { return use }}
	var err error
	for ; err == nil && use.Used < 2*budget; use.Used += 1 << 20 {
		_, err = in.Read(make([]byte, 1))
	}
	if !errors.Is(err, errNoMemory) || use.Used < budget+budget/24 || use.Used > budget+budget/workingShare+leastWorkingMemory/2 {
		t.Errorf("a fetch went on to %d MiB, and ended with %v", use.Used>>20, err)
	}
}

func TestANodeFarPastItsBudgetFetchesOnlyToShrinkACopy(t *testing.T) {
	const budget, used = 1 << 30, 2 << 30
	for _, shrinks := range []bool{false, true} {
		f := replicaset.Fetch{Replaces: true, Shrinks: shrinks}
		if fits := fetchFits(f, used, fetchBudget(f, used, budget)); fits != shrinks {
			t.Errorf("%+v fits: %v", f, fits)
		}
	}
}
