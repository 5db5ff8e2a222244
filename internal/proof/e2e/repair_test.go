package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// A repair replaces wrong amounts although it is killed once and then loses a node, and keeps a newer live event.
func TestRepairThroughAKillAndAFailover(t *testing.T) {
	t.Parallel()
	const events, cards = 200_000, 5000
	c := start(t, dev.Options{})
	from := time.Now().Add(-50 * time.Minute).Truncate(time.Minute)
	export := func(amount int) string {
		var text strings.Builder
		text.WriteString("id,time,type,outcome,amount,card_id\n")
		for i := range events {
			fmt.Fprintf(&text, "h%d,%d,payment,ok,%d,c%d\n", i, from.UnixMilli()+int64(i)*10, amount, i%cards)
		}
		return writeFile(t, "export.csv", text.String())
	}
	c.lately("import", export(3))
	c.record(payment("live", "c0", 1, time.Now()))
	cents := export(300)
	c.refused("lately repair --from", "import", cents)
	c.want("c0", "spend", 3*events/cards+1, true)

	repair := []string{"repair", "--from", from.Format(time.RFC3339), "--to", from.Add(40 * time.Minute).Format(time.RFC3339), cents}
	flagged := func() bool {
		return !ask(t, c.client, lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: time.Hour}).Complete
	}
	first := command(t, c.Addrs(), repair...)
	must(t, first.Start())
	eventually(t, "the repair to begin", waitTimeout, flagged)
	must(t, first.Process.Kill())
	_ = first.Wait() // it was killed
	must(t, c.Kill(c.primaryOf("c0")))
	c.lately(repair...)
	c.want("c0", "spend", 300*events/cards+1, true)
	c.want("c4999", "spend", 300*events/cards, true)
	c.want("c4999", "attempts", events/cards, true)
}

func TestAFillRefusesFlagsThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"disjoint", "unique-ids"} {
		out, err := command(t, nil, "import", "--only", "card.spend", "--"+flag, "history.csv").CombinedOutput()
		if err == nil || !strings.Contains(string(out), flag) {
			t.Errorf("--%s gave error %v and %q", flag, err, out)
		}
	}
}

// An import is paused while a repair loads some of its rows. It must not count those again, and its advice must lead to the right total.
func TestARepairBesideADisjointImport(t *testing.T) {
	t.Parallel()
	const rows, step = 60_000, 20
	c := start(t, dev.Options{})
	from := time.Now().Add(-45 * time.Minute).Truncate(time.Minute)
	to := from.Add(rows * step * time.Millisecond)
	export := func(name string, offset int) string {
		var text strings.Builder
		text.WriteString("id,time,type,outcome,amount,card_id\n")
		for i := range rows {
			fmt.Fprintf(&text, "%s%d,%d,payment,ok,1,c0\n", name, i, from.UnixMilli()+int64(i*step+offset))
		}
		return writeFile(t, name+".csv", text.String())
	}
	first, second := export("first", 0), export("second", 1)
	spend := func(window time.Duration) lately.Answer {
		return ask(t, c.client, lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: window})
	}
	repair := func(from time.Time) {
		c.lately("repair", "--from", from.Format(time.RFC3339), "--to", to.Format(time.RFC3339), first, second)
	}
	c.lately("import", "--unique-ids", first)

	paused := command(t, c.Addrs(), "import", "--disjoint", second)
	must(t, paused.Start())
	eventually(t, "the import to begin", waitTimeout, func() bool { return spend(time.Hour).Value > rows })
	must(t, paused.Process.Signal(syscall.SIGSTOP))
	repair(from.Add(10 * time.Minute))
	must(t, paused.Process.Signal(syscall.SIGCONT))
	stopped := paused.Wait() != nil

	repaired := spend(time.Since(from.Add(15 * time.Minute)).Truncate(time.Minute))
	if want := 2 * to.Sub(repaired.From).Milliseconds() / step; repaired.Value != want || !repaired.Complete {
		t.Errorf("the repaired period has %+v, want %d", repaired, want)
	}
	if stopped {
		c.refused("lately repair --from", "import", "--disjoint", second)
		repair(from)
	}
	c.want("c0", "spend", 2*rows, true)
}
