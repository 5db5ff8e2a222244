package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

var gapStep = regexp.MustCompile(`lately (\S+ --from \S+ --to \S+ --events) NUMBER FILE\.\.\.\s.*Export the files after (\S+),`)

// The card is erased after the backup, and pays again. The export of the gap has its erased payment too.
func TestARestoresStepsKeepThePaymentsThatFollowedAnErasure(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	export := []string{"id,time,type,outcome,amount,card_id"}
	pay := func(id, card string) {
		at := time.Now()
		c.record(payment(id, card, 1, at))
		export = append(export, fmt.Sprintf("%s,%d,payment,ok,1,%s", id, at.UnixMilli(), card))
	}
	pay("old", "erased")
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	log := writeFile(t, "erasures.log", c.lately("erase", "card", "erased"))
	time.Sleep(1100 * time.Millisecond) // an event of the erasure's own second may count as erased
	for _, id := range []string{"1", "2", "3"} {
		pay("again"+id, "erased")
		pay("other"+id, "other")
	}
	c.want("erased", "attempts", 3, true)
	must(t, c.Destroy())

	c = start(t, dev.Options{NoInit: true})
	steps := c.lately("restore", backup)
	step := gapStep.FindStringSubmatch(steps)
	if step == nil {
		t.Fatalf("the restore printed:\n%s", steps)
	}
	c.client = dial(t, c.Addrs())
	c.refused("Nothing is erased", "erase", "card", "erased")
	c.lately("erase", "card", "--repeat", log)
	c.lately("vouch")
	c.want("erased", "attempts", 0, false)
	if !*patient {
		t.Skip("passed so far; the rest needs -patient")
	}
	exportAfter, err := time.Parse(time.RFC3339, step[2])
	must(t, err)
	time.Sleep(time.Until(exportAfter) + 2*time.Second)
	c.lately(append(strings.Fields(step[1]), fmt.Sprint(len(export)-1), "--absent", "device_id,account_id,merchant_id", writeFile(t, "gap.csv", strings.Join(export, "\n")))...)
	c.want("erased", "attempts", 3, true)
	c.want("other", "attempts", 3, true)
}

// The two later payments never reach the cluster live. An import brings one, and a repair both.
func TestPaymentsJustAfterAnErasureCountThoughTheyComeByFile(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	ahead := time.Now().Add(5 * time.Second)
	c.record(payment("ahead", "c1", 1, ahead))
	c.lately("erase", "card", "c1")
	later := time.Now()
	row := func(id string, amount int, at time.Time) string {
		return fmt.Sprintf("%s,%d,payment,ok,%d,c1\n", id, at.UnixMilli(), amount)
	}
	export := "id,time,type,outcome,amount,card_id\n" + row("ahead", 1, ahead) + row("imported", 20, later)
	c.lately("import", onlyCards, "--unique-ids", writeFile(t, "part.csv", export))
	c.want("c1", "spend", 20, true)
	if !*patient {
		t.Skip("passed so far; the rest needs -patient")
	}
	from, to := ahead.Truncate(time.Minute), later.Truncate(time.Minute).Add(time.Minute)
	time.Sleep(time.Until(to) + 5*time.Minute + 2*time.Second) // until no late event can come
	c.lately("repair", "--from", from.Format(time.RFC3339), "--to", to.Format(time.RFC3339), "--absent", "device_id,account_id,merchant_id",
		writeFile(t, "whole.csv", export+row("repaired", 500, later)))
	c.want("c1", "spend", 520, true)
}
