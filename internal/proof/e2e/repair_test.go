package e2e

import (
	"fmt"
	"strings"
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
