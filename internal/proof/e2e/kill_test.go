package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKillingAPrimaryUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	l := startLoad(c)
	for round := range 3 {
		l.advance(t)
		victim := c.primaryOf(fmt.Sprint("load", round))
		must(t, c.Kill(victim))
		l.advance(t)
		c.restart(victim)
	}
	l.finish(c)
	longest := slices.Max(l.longestWait[:])
	t.Logf("the longest wait for a write was %s", longest)
	if longest > 10*time.Second {
		t.Errorf("writes took %s to resume, and 10 s are promised", longest)
	}
}

func TestKillingEveryNodeUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	l := startLoad(c)
	for range 2 {
		l.advance(t)
		c.restart(0, 1, 2)
	}
	l.advance(t)
	l.finish(c)
}
