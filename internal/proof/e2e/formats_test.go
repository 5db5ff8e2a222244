package e2e

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// testdata/format-*.zip each hold a killed node's directory and a backup, as some version wrote them. Every later
// version must open all of them, so they are never replaced. After a change of format, add one:
//
//	scripts/write-format-sample testdata/format-2.zip
//
// That script sets the clock back, since a node rightly refuses a log from the future, and a sample must open anywhere.
var samplePath = flag.String("sample", "", "write a sample of the present formats to this new file")

// A sample's events: the "big" user has enough to take the engine's large forms, and "small" has two.
const (
	sampleEvents = 3000
	sampleTail   = 100 // of them are only in the log
	sampleStart  = 1_700_000_000_000
)

func sampleHistory(user string, from, to int) string {
	var text strings.Builder
	text.WriteString("id,time,user,shop,amount,score,risky\n")
	for i := from; i < to; i++ {
		fmt.Fprintf(&text, "%s%d,%d,%[1]s,s%[2]d,%[2]d,%[2]d.5,%[4]v\n", user, i, sampleStart+int64(i)*60_000, i%2 == 0)
	}
	return text.String()
}

func TestWriteFormatSample(t *testing.T) {
	if *samplePath == "" {
		t.Skip("only with -sample")
	}
	if time.Now().Year() > 2024 {
		t.Fatal("run scripts/write-format-sample, which dates the sample in the past")
	}
	first, err := os.ReadFile("testdata/every-kind.yaml")
	must(t, err)
	// A short --erase-within brings checkpoints at once.
	args := []string{"--erase-within", "1s"}
	c := start(t, dev.Options{Nodes: 1, Shards: 2, Schema: first, NodeArgs: func(int) []string { return args }})
	load := func(user string, from, to int) {
		c.lately("import", writeFile(t, "h.csv", sampleHistory(user, from, to)))
	}
	load("big", 0, sampleEvents-sampleTail)
	load("gone", 0, 5)
	c.lately("erase", "user", "gone")
	c.lately("schema", "apply", writeFile(t, "second.yaml", string(first)+"      added: {counter: {}, keep: 7320d, bucket: 1d}\n"))
	time.Sleep(2 * time.Second)
	if !c.holds("LATELYCP") {
		t.Fatal("no checkpoint was written")
	}

	args = nil
	c.restart(0)
	load("big", sampleEvents-sampleTail, sampleEvents)
	load("small", 0, 2)
	c.lately("record", "user=live", "amount=7")
	sample := t.TempDir()
	c.lately("backup", filepath.Join(sample, "backup"))
	c.lately("record", "user=live", "amount=8")
	must(t, c.Kill(0))
	must(t, os.CopyFS(filepath.Join(sample, "n1"), os.DirFS(c.Processes()[0].Data)))

	file, err := os.OpenFile(*samplePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.SetComment(time.Now().UTC().Format(time.RFC3339)))
	must(t, archive.AddFS(os.DirFS(sample)))
	must(t, errors.Join(archive.Close(), file.Close()))
}

func TestEarlierFormatsStillOpen(t *testing.T) {
	t.Parallel()
	samples, err := filepath.Glob("testdata/format-*.zip")
	if err != nil || len(samples) == 0 {
		t.Fatal("there are no samples:", err)
	}
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			archive, err := zip.OpenReader(sample)
			must(t, err)
			defer archive.Close()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, archive))
			opened := start(t, dev.Options{Nodes: 1, Dir: dir})
			checkSample(opened, 15, true)

			restored := start(t, dev.Options{Nodes: 1, NoInit: true})
			restored.lately("restore", filepath.Join(dir, "backup"))
			restored.client = dial(t, restored.Addrs())
			checkSample(restored, 7, false)
		})
	}
}

func checkSample(c *cluster, liveSpend int64, complete bool) {
	c.t.Helper()
	const last = sampleEvents - 1
	since := fmt.Sprint("--since=", sampleStart-86_400_000)
	at := func(i int64) string {
		return time.UnixMilli(sampleStart + i*60_000).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	eventually(c.t, "the shards to know all their earlier time as taken", waitTimeout, func() bool {
		out, _ := command(c.t, c.Addrs(), "import", writeFile(c.t, "h.csv", sampleHistory("big", 0, sampleEvents))).CombinedOutput()
		return strings.Contains(string(out), "can't tell which rows are new")
	})
	erased := writeFile(c.t, "h.csv", sampleHistory("gone", 5, 9))
	c.refused("can't tell", "import", erased)
	c.lately("import", "--disjoint", erased) // only the old erasure now keeps these out
	for question, want := range map[string]any{
		"user big events " + since:                 sampleEvents,
		"user big spend " + since:                  last * sampleEvents / 2,
		"user big lowest " + since:                 0.5,
		"user big largest " + since:                last - 1,
		"user big shops " + since:                  sampleEvents,
		"user big shops --member=s17 --seen=first": at(17),
		"user big --seen=last":                     at(last),
		"user big recent --last=1":                 fmt.Sprintf("%s  id=big%d  shop=s%[2]d  amount=%[2]d  score=%[2]d.5  risky=false", at(last), last),
		"user small shops " + since:                2,
		"user gone events " + since:                0,
		"user live spend " + since:                 liveSpend,
		"visit big s3 events " + since:             1,
		"visit small s1 added " + since:            1,
	} {
		if got := c.lately(append([]string{"ask"}, strings.Fields(question)...)...); got != fmt.Sprint(want) {
			c.t.Errorf("%s: got %q, want %v", question, got, want)
		}
	}
	answer := ask(c.t, c.client, lately.Question{Entity: "user", Key: "big", Object: "events", Since: time.UnixMilli(sampleStart)})
	if answer.Complete != complete {
		c.t.Errorf("complete is %v (%s), want %v", answer.Complete, answer.Reason, complete)
	}
}
