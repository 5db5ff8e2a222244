package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
)

const attemptsOnly = "{fields: {card_id: string}, entities: {card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}}"

func attemptOfC1(id string) lately.Event {
	return lately.Event{ID: id, Time: time.Now(), Fields: []lately.Field{lately.String("card_id", "c1")}}
}

// replaceOnlyVolume restarts a cluster of one node as a new pod, which has no disk mark, on a copy of a directory.
func (c *cluster) replaceOnlyVolume(source string) {
	must(c.t, c.Kill(0))
	data := c.Processes()[0].Data
	for _, path := range append(valueOf(filepath.Glob(filepath.Join(c.MarkDir(), "*"))), data) {
		must(c.t, os.RemoveAll(path))
	}
	must(c.t, os.CopyFS(data, os.DirFS(source)))
	must(c.t, c.Restart(0))
}

// A rollback to Helm's first revision, or a sync by Argo CD, runs the chart's Job again with the same arguments.
func TestKnownARepeatedInitJobCreatesAnEmptyClusterOnLostVolumes(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "a-rollback-creates-an-empty-cluster")
	schemaFile := filepath.Join(t.TempDir(), "schema.yaml")
	must(t, os.WriteFile(schemaFile, []byte(attemptsOnly), 0o600))
	job := []string{"init", "--schema=" + schemaFile, "--shards=1", "--timeout=10m"}
	c := start(t, dev.Options{Nodes: 1, NoInit: true})
	c.lately(job...)
	valueOf(dial(t, c.Addrs()).Record(t.Context(), attemptOfC1("e1")))

	c.replaceOnlyVolume(t.TempDir())
	if c.command(job...).Run() != nil {
		return // a refusal is right
	}
	if got := ask(t, dial(t, c.Addrs()), attemptsOfC1()); got.Complete && got.Value != 1 {
		bug.Errorf("the card has %d of 1 events, and the answer is complete", got.Value)
	}
}

func TestKnownAVolumeGoesBackUnnoticedThoughTheArchiveHasSeenMore(t *testing.T) {
	t.Parallel()
	bug := knownbug.Racy(t, "volumes-go-back-unnoticed-beside-a-witness")
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(t.TempDir(), archiveKeyFile(t, "a"))})
	c.record(attemptOfC1("e1"))
	snapshot := t.TempDir()
	must(t, c.Kill(0))
	must(t, os.CopyFS(snapshot, os.DirFS(c.Processes()[0].Data)))
	must(t, c.Restart(0))
	c.awaitReady()
	c.record(attemptOfC1("e2"))
	c.awaitArchive()

	c.replaceOnlyVolume(snapshot)
	c.awaitReady()
	if got := ask(t, c.client, attemptsOfC1()); got.Complete && got.Value != 2 {
		bug.Errorf("the card has %d of 2 events, and the answer is complete", got.Value)
	}
}
