package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// testdata/release-*.zip each hold what one release's own program wrote: a killed node's directory, a backup, an archive if it had those, and
// its answers from each. Every later version must open them, so they are never replaced. scripts/write-release-sample adds one.
var sampleRelease = flag.String("sample", "", "write the sample of this release")

func samplePath(release devtest.Release) string {
	return fmt.Sprintf("testdata/release-%s.zip", release)
}

// sampleAnswers are the answers at the time of the backup, and when the node was killed.
type sampleAnswers struct{ Backup, Node transcript }

func TestWriteReleaseSample(t *testing.T) {
	if *sampleRelease == "" {
		t.Skip("only with -sample")
	}
	release := devtest.Release(*sampleRelease)
	if time.Now().Year() > 2024 || release != devtest.LastRelease {
		t.Fatalf("run scripts/write-release-sample with %s", devtest.LastRelease)
	}
	var checkpoints checkpointer
	sample := t.TempDir()
	archiving := archivingTo(filepath.Join(sample, "archive"), archiveKeyFile(t, "a"))
	args := func(node int) []string { return append(archiving(node), checkpoints.args(node)...) }
	l := startLife(startEmpty(t, release.Binary(t), dev.Options{Nodes: 1, NodeArgs: args}), release)

	// The first round is in the backup and the checkpoints, and the second in the log alone.
	var answers sampleAnswers
	l.round()
	l.lately("backup", filepath.Join(sample, "backup"))
	answers.Backup = l.transcript()
	checkpoints.force(l.cluster)
	l.round()
	answers.Node = l.transcript()
	l.awaitArchive()
	must(t, l.Kill(0))
	must(t, os.CopyFS(filepath.Join(sample, "n1"), os.DirFS(l.Processes()[0].Data)))
	text, err := json.Marshal(answers)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(sample, "answers.json"), text, 0o600))

	file, err := os.OpenFile(samplePath(release), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(sample)))
	must(t, errors.Join(archive.Close(), file.Close()))
}

func TestEveryReleasesSampleOpensWhole(t *testing.T) {
	t.Parallel()
	for _, release := range devtest.Releases {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			dir, answers := unpackSample(t, release)
			opened := start(t, dev.Options{Nodes: 1, Dir: dir})
			opened.awaitNewestRules()
			opened.wantAnswers("in the node's directory", answers.Node)
			opened.wantHistoryKnown(release, 2)

			restored := start(t, dev.Options{Nodes: 1, NoInit: true})
			restored.restore(filepath.Join(dir, "backup"))
			restored.wantAnswers("in the backup", answers.Backup, "complete", "reason")
			if first := restored.answers(answers.Backup.Questions[:1])[0]; first["complete"] != false {
				t.Errorf("the restored cluster has missed events since the backup, and answers %v", first)
			}
			if release == devtest.FirstRelease { // its ledger can't decide these rows, and its backup counts as recovered
				restored.wantHistoryKnown(release, 1, "--force")
			} else {
				restored.wantHistoryKnown(release, 1)
			}
		})
	}
}

func TestEveryReleasesSampleOfAnArchiveRestoresWhole(t *testing.T) {
	t.Parallel()
	for _, release := range devtest.Releases {
		if !release.AtLeast(devtest.FifthRelease) {
			continue // it had no archives
		}
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			dir, answers := unpackSample(t, release)
			restored := start(t, dev.Options{Nodes: 1, NoInit: true})
			restored.lately("restore", filepath.Join(dir, "archive"), "--archive-key", archiveKeyFile(t, "a"))
			restored.wantAnswers("in the archive", answers.Node, "complete", "reason")
			restored.wantHistoryKnown(release, 2)
		})
	}
}

func unpackSample(t *testing.T, release devtest.Release) (dir string, answers sampleAnswers) {
	archive, err := zip.OpenReader(samplePath(release))
	must(t, err)
	defer archive.Close()
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	path := filepath.Join(dir, "answers.json")
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.Remove(path)))
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	must(t, decoder.Decode(&answers))
	return dir, answers
}

// wantHistoryKnown checks the state that no answer shows: which events the cluster has, who was erased, and its streams.
func (c *cluster) wantHistoryKnown(release devtest.Release, rounds int, importFlags ...string) {
	c.t.Helper()
	for round := 1; round <= rounds; round++ {
		big, gone, from := fmt.Sprint("big", round), fmt.Sprint("gone", round), firstRowOf(round)
		c.refused("Nothing was changed", "import", historyFile(c.t, big, from, from+bigRows, 1))
		c.lately(append([]string{"import", "--disjoint", historyFile(c.t, gone, from+9, from+15, 1)}, importFlags...)...) // only the old erasure keeps these out
		for user, want := range map[string]int{big: bigRows + 1, gone: 0, fmt.Sprint("back", round): 1} {
			if got := c.eventsOf(user); got != fmt.Sprint(want) {
				c.t.Errorf("%s has %s events, want %d", user, got, want)
			}
		}
	}
	if release != devtest.FirstRelease {
		eventually(c.t, "the status to show the last round's stream alone", waitTimeout, func() bool {
			status := c.lately("status")
			return strings.Contains(status, fmt.Sprint("streamed", rounds)) && !strings.Contains(status, fmt.Sprint("streamed", rounds-1))
		})
	}
}
