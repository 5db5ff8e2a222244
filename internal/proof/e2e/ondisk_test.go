package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/codec"
)

const cardsOnDisk = 4000

func cardOnDisk(i int) string { return fmt.Sprintf("%0200d", i) }

// startOnDisk returns a cluster in which each card has spent its own number, and most of that is in data files.
func startOnDisk(t *testing.T, options dev.Options) *cluster {
	options.Shards, options.Schema = 1, workload.OnDisk(examples.Tallowmere, 24*time.Hour)
	c := start(t, options)
	var events []lately.Event
	for i := range cardsOnDisk {
		if events = append(events, payment("p", cardOnDisk(i), int64(i), time.Now())); len(events) == 500 {
			c.record(events...)
			events = nil
		}
	}
	for i := range c.Processes() {
		eventually(t, "a merge", waitTimeout, func() bool { return !strings.Contains(c.get(i, "/metrics"), "lately_merge_written_bytes_total 0\n") })
	}
	return c
}

func (c *cluster) get(node int, path string) string {
	response := valueOf(http.Get("http://" + c.Addrs()[node] + path)) //nolint:bodyclose // it can't see through valueOf
	defer response.Body.Close()
	return string(valueOf(io.ReadAll(response.Body)))
}

func (c *cluster) dataFiles(node int) []string {
	return valueOf(filepath.Glob(filepath.Join(c.Processes()[node].Data, "copies", "data", "*.pages")))
}

// damageDataFiles spoils the first half of each, which leaves its index whole.
func (c *cluster) damageDataFiles(node int) {
	for _, path := range c.dataFiles(node) {
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0); err == nil { // a merge may have replaced it
			valueOf(file.Write(make([]byte, valueOf(file.Stat()).Size()/2)))
			must(c.t, file.Close())
		}
	}
}

// spendsLackingDisk asks about every 20th card but the first, and returns those whose answer is flagged for the disk.
func (c *cluster) spendsLackingDisk() (cards []string) {
	c.t.Helper()
	for i := 20; i < cardsOnDisk; i += 20 {
		spend := lately.Question{Entity: "card", Key: cardOnDisk(i), Object: "spend", Window: time.Hour}
		attempts := spend
		attempts.Object = "attempts"
		answers := valueOf(c.client.Check(c.t.Context(), lately.Check{Questions: []lately.Question{spend, attempts}})).Answers
		lacksDisk := !answers[0].Complete && answers[0].Reason == codec.GapDisk.Reason()
		if lacksDisk {
			cards = append(cards, spend.Key)
		}
		if answers[0].Value != int64(i) && !lacksDisk || answers[1].Value != 1 || answers[1].Reason == codec.GapDisk.Reason() {
			c.t.Fatalf("card %d got %+v", i, answers)
		}
	}
	return cards
}

func (c *cluster) awaitAllSpends() {
	c.t.Helper()
	eventually(c.t, "answers from disk", waitTimeout, func() bool { return c.spendsLackingDisk() == nil })
}

func TestObjectsOnDiskOutliveDamageAnEmptyDiskAndRestarts(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, dev.Options{NodeArgs: func(int) []string { return []string{"--erase-within", "2s"} }})
	c.awaitAllSpends()
	c.lately("erase", "card", cardOnDisk(0))
	eventually(t, "the key to leave every file", waitTimeout, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(cardOnDisk(0))
	})

	primary := c.primaryOf(cardOnDisk(1))
	c.damageDataFiles(primary)
	c.awaitAllSpends()

	other := (primary + 1) % 3
	must(t, c.Kill(other))
	must(t, os.RemoveAll(filepath.Join(c.Processes()[other].Data, "copies", "data")))
	c.restart(other)
	eventually(t, "the node to fetch data files", waitTimeout, func() bool { return len(c.dataFiles(other)) > 0 })
	must(t, c.WaitAtRest(t.Context()))
	c.restart(0, 1, 2)
	c.awaitAllSpends()
	c.want(cardOnDisk(0), "spend", 0, true)
}

func TestAnAnswerThatLacksTheDiskIsFlaggedOverHTTP(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, dev.Options{Nodes: 1})
	var flagged []string
	eventually(t, "a flagged answer", waitTimeout, func() bool {
		c.damageDataFiles(0)
		flagged = c.spendsLackingDisk()
		return flagged != nil
	})
	body := `{"questions":[{"entity":"card","key":"` + flagged[0] + `","object":"spend","window":"1h"}]}`
	response := valueOf(http.Post("http://"+c.Addrs()[0]+"/v1/check", "application/json", strings.NewReader(body))) //nolint:bodyclose // as in get
	defer response.Body.Close()
	if reply := string(valueOf(io.ReadAll(response.Body))); !strings.Contains(reply, `"complete":false`) || !strings.Contains(reply, codec.GapDisk.Reason()) {
		t.Errorf("the reply is %s", reply)
	}
	if !strings.Contains(c.get(0, "/metrics"), "lately_damaged_copies 1\n") {
		t.Error("no metric shows the damage")
	}
}

func TestObjectsOnDiskReachABackupAndAStandby(t *testing.T) {
	t.Parallel()
	archive, backup, key := t.TempDir(), filepath.Join(t.TempDir(), "backup"), archiveKeyFile(t, "a")
	c := startOnDisk(t, dev.Options{Nodes: 1, NodeArgs: archivingTo(archive, key, "--archive-retention", "8s")})
	c.lately("erase", "card", cardOnDisk(0))
	c.lately("backup", backup)
	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.restore(backup)
	if restored.holds(cardOnDisk(0)) || len(restored.dataFiles(0)) == 0 {
		t.Errorf("the restored node has the erased key, or no data file: %v", restored.dataFiles(0))
	}

	checkpoints := func() string {
		return fmt.Sprint(valueOf(filepath.Glob(filepath.Join(archive, "*", "checkpoints", "*", "*"))))
	}
	before := checkpoints()
	eventually(t, "an archived checkpoint", waitTimeout, func() bool {
		c.record(payment(time.Now().String(), "busy", 1, time.Now()))
		return checkpoints() != before
	})
	c.awaitArchive()
	standby := start(t, dev.Options{Nodes: 1, NoInit: true})
	follower := kafkatest.Spawn(t, standby.command("standby", archive, "--archive-key", key))
	eventually(t, "the standby to catch up", stepTimeout, func() bool { return strings.Contains(follower.Log(), "has caught up") })
	must(t, c.Destroy())
	standby.lately("promote", "--old-region-is-off", archive, "--archive-key", key)

	for _, copied := range []*cluster{restored, standby} {
		copied.restart(0)
		copied.client = dial(t, copied.Addrs())
		copied.awaitAllSpends()
	}
}

func TestARestartedNodeWhoseLastObjectHasLeftTheDiskStillPurges(t *testing.T) {
	t.Parallel()
	const card = "card-of-a-customer-who-left"
	c := start(t, dev.Options{
		Nodes: 1, Shards: 1, Schema: workload.OnDisk(examples.Tallowmere, 24*time.Hour),
		NodeArgs: func(int) []string { return []string{"--erase-within", "2s"} },
	})
	c.record(payment("p", card, 1, time.Now()), payment("p", "other", 1, time.Now()))
	c.lately("schema", "apply", writeFile(t, "schema.yaml", string(examples.Tallowmere)))
	c.restart(0)
	c.lately("erase", "card", card)
	c.lately("backup", filepath.Join(t.TempDir(), "backup"))
	eventually(t, "the key to leave every file", waitTimeout, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(card)
	})
	c.want("other", "spend", 1, true)
}
