package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/tools/backup"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
)

func lastFileOfShard(backup string, shard int) string {
	return slices.Max(valueOf(filepath.Glob(fmt.Sprintf("%s/*/files/%05d/*", backup, shard))))
}

func TestABackupReplacesOnlyAnUnfinishedOne(t *testing.T) {
	t.Parallel()
	c, dir, key := start(t, dev.Options{Nodes: 1, Shards: 2}), t.TempDir(), archiveKeyFile(t, "a")
	notes := filepath.Join(dir, "notes")
	must(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0))
	c.lately("backup", dir)
	c.refused("or with none", "restore", "--check", dir, "--archive-key", key)
	first := lastFileOfShard(dir, 0)
	must(t, os.Rename(filepath.Join(dir, "manifest.json"), notes))
	c.refused("never finished", "restore", "--check", dir)
	c.refused("is not empty", "backup", dir)
	valueOf(os.Stat(first))
	must(t, os.Remove(notes))
	c.lately("backup", dir)
	c.lately("restore", "--check", dir)
	if _, err := os.Stat(first); err == nil {
		t.Error("the unfinished backup's files remain")
	}

	dir = t.TempDir()
	c.lately("backup", dir, "--archive-key", key)
	c.refused("is encrypted", "restore", "--check", dir)
	c.refused("already holds a backup", "backup", dir)
}

func TestBackupUnderLoadAndRestoreIntoMoreNodes(t *testing.T) {
	t.Parallel()
	old := start(t, dev.Options{})
	history := writeFile(t, "history.csv", historyOf(50_000, 5000))
	old.lately("import", "--unique-ids", history)
	old.lately("schema", "apply", withNewObject(t))
	kept := payment("kept", "c1", 1, time.Now())
	old.record(kept)
	old.lately("erase", "card", "c2")

	l := startLoad(old)
	l.advance(t)
	must(t, old.Kill(0)) // its shards are taken from their new primaries
	dir := filepath.Join(t.TempDir(), "backup")
	before := l.counts()
	old.lately("backup", dir)
	l.finish(old)
	old.refused("already holds a backup", "backup", dir)
	old.refused("new nodes", "restore", "--addr", old.Addrs()[1], dir)
	must(t, old.Destroy())

	restored := start(t, dev.Options{Nodes: 5, NoInit: true})
	shard := lastFileOfShard(dir, 3)
	whole, err := os.ReadFile(shard)
	must(t, err)
	must(t, os.WriteFile(shard, whole[:len(whole)-1], 0o600))
	restored.refused(filepath.Base(shard), "restore", dir)
	must(t, os.WriteFile(shard, whole, 0o600))
	restored.restore(dir)
	restored.client = dial(t, restored.Addrs())
	restored.restart(0, 1, 2, 3, 4)

	for card, after := range l.counts() {
		key := fmt.Sprint("load", card)
		n := ask(t, restored.client, lately.Question{Entity: "card", Key: key, Object: "attempts", Window: time.Hour}).Value
		if n < before[card] || n > after {
			t.Fatalf("%s has %d attempts, want %d to %d", key, n, before[card], after)
		}
		restored.want(key, "spend", n*(n+1)/2, false)
	}
	// It remembers IDs, imports, erasures and the schema.
	restored.record(kept)
	if out := restored.lately("import", "--unique-ids", history); !strings.Contains(out, "0 events saved in") || !strings.Contains(out, "49,990 already saved, 10 of an erased entity") {
		t.Errorf("importing the old file printed %q", out)
	}
	restored.want("c1", "attempts", 11, false)
	restored.want("c1", "large", 1, false)
	restored.want("c2", "attempts", 0, false)

	// A missed event may be stamped up to a minute ahead. A window that begins after that is complete.
	for ahead, want := range map[time.Duration]bool{time.Second: false, time.Minute + 2*time.Second: true} {
		q := lately.Question{Entity: "card", Key: "c1", Object: "attempts", Since: time.Now().Add(ahead)}
		if got := ask(t, restored.client, q).Complete; got != want {
			t.Errorf("a window that begins in %v: complete is %v", ahead, got)
		}
	}
}

func TestAnOutdatedBackupIsReportedAndItsRestoreWaitsForTheOperatorsWord(t *testing.T) {
	t.Parallel()
	const outdated = "The newest backup is"
	old := start(t, dev.Options{})
	noted := func() bool {
		status, err := old.Admin().FreshStatus(t.Context())
		must(t, err)
		return strings.Contains(strings.Join(status.Notes, " "), outdated)
	}
	old.record(payment("e1", "c1", 1, time.Now()))
	old.lately("erase", "card", "c1")
	dir := filepath.Join(t.TempDir(), "backup")
	old.lately("backup", dir)
	if noted() {
		t.Error("the status calls a fresh backup outdated")
	}
	if out := old.lately("import", writeFile(t, "history.csv", historyOf(100, 10))); !strings.Contains(out, outdated) || !noted() {
		t.Errorf("the import printed %q, and the status has a note: %v", out, noted())
	}
	old.lately("backup", filepath.Join(t.TempDir(), "later"))
	if noted() {
		t.Error("the note outlasts the next backup")
	}
	if out := old.lately("schema", "apply", withNewObject(t)); !strings.Contains(out, outdated) || !noted() {
		t.Errorf("the schema change printed %q, and the status has a note: %v", out, noted())
	}
	must(t, old.Destroy())

	restored := start(t, dev.Options{NoInit: true})
	if out := restored.lately("restore", dir); !strings.Contains(out, "lately repair --from") || !strings.Contains(out, "lately vouch") {
		t.Errorf("the restore printed %q", out)
	}
	restored.awaitNote(`run "lately vouch"`, true)
	out := restored.lately("vouch")
	repair := regexp.MustCompile(`lately repair --from .* FILE`).FindString(out)
	if !strings.Contains(out, "12 shards") || repair == "" || strings.Contains(out, "lately vouch") {
		t.Errorf("vouching printed %q", out)
	}
	restored.awaitNote(`run "lately vouch"`, false)
	if status := restored.lately("status"); !strings.Contains(status, "Gap restore, from") || !strings.Contains(status, repair) {
		t.Errorf("the status lacks %q:\n%s", repair, status)
	}
	if gap := valueOf(restored.Admin().FreshStatus(t.Context())).Gaps[0]; !strings.Contains(out, "To end it: "+gap.Command) {
		t.Errorf("the status has %q, and vouching printed %q", gap.Command, out)
	}
}

// takeShards gives a backup some shards of another, as if it had copied those at that time.
func takeShards(t *testing.T, dir, from string, shards ...int) {
	var manifests [2]struct {
		SHA256   string                     `json:"sha256"`
		Manifest map[string]json.RawMessage `json:"manifest"`
	}
	for i, dir := range []string{dir, from} {
		text, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
		must(t, err)
		must(t, json.Unmarshal(text, &manifests[i]))
	}
	changed := &manifests[0]
	for _, shard := range shards {
		for _, folder := range valueOf(filepath.Glob(fmt.Sprintf("%s/0*/*/%05d", dir, shard))) {
			must(t, errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(from+strings.TrimPrefix(folder, dir)))))
		}
		for _, field := range []string{"shard_sha256", "checkpoints"} {
			var own, other []json.RawMessage
			must(t, errors.Join(json.Unmarshal(changed.Manifest[field], &own), json.Unmarshal(manifests[1].Manifest[field], &other)))
			own[shard] = other[shard]
			changed.Manifest[field] = valueOf(json.Marshal(own))
		}
	}
	text, err := json.Marshal(changed.Manifest)
	must(t, err)
	changed.SHA256 = fmt.Sprintf("%x", sha256.Sum256(text))
	text, err = json.Marshal(changed)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
}

// If the schema changes during a backup, the shards that were copied first have the older one.
func TestARestoredShardTakesTheBackupsNewestSchema(t *testing.T) {
	t.Parallel()
	old := start(t, dev.Options{Shards: 1})
	old.record(payment("before", "c1", 1, time.Now()))
	early, dir := filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "backup")
	old.lately("backup", early)
	old.lately("schema", "apply", withNewObject(t))
	old.lately("backup", dir)
	must(t, old.Destroy())
	takeShards(t, dir, early, 0)

	// The restore goes on where one was interrupted, so the shard has served for a while before its pages come.
	restored := start(t, dev.Options{NoInit: true})
	m, err := backup.Check(t.Context(), backup.Dir(dir), new(backup.Progress))
	must(t, err)
	_, err = restored.Admin().Init(t.Context(), admin.InitRequest{Schema: m.Schema, Shards: m.Shards, Secret: m.Secret, Restoring: true, BackupID: m.ID()})
	must(t, err)
	time.Sleep(time.Second)
	restored.restore(dir)
	restored.client = dial(t, restored.Addrs())
	restored.record(payment("after", "c1", 1, time.Now()))
	restored.want("c1", "attempts", 2, false)
	restored.want("c1", "large", 1, false)
}

func TestAnInterruptedRestoreServesNothingAndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	old := start(t, dev.Options{Nodes: 1})
	old.lately("import", writeFile(t, "history.csv", historyOf(1000, 100)))
	dir := filepath.Join(t.TempDir(), "backup")
	old.lately("backup", dir)

	// A file that vanishes after the check stops the restore with the other shards loaded, or half loaded.
	restored := start(t, dev.Options{NoInit: true})
	manifest, err := backup.Check(t.Context(), backup.Dir(dir), new(backup.Progress))
	must(t, err)
	shard := lastFileOfShard(dir, 11)
	must(t, os.Rename(shard, shard+".away"))
	if _, err := backup.Restore(t.Context(), transport.Config{Addrs: restored.Addrs()}, backup.Dir(dir), manifest, 0, new(backup.Progress), backup.FirstTokens{}); !errors.Is(err, archive.ErrUnreadable) {
		t.Fatalf("got error %v, want that of the missing file", err)
	}
	restored.client = dial(t, restored.Addrs())
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	check := lately.Check{Partial: true}
	for card := range 100 {
		check.Questions = append(check.Questions, lately.Question{Entity: "card", Key: fmt.Sprint("c", card), Object: "attempts", Window: time.Hour})
	}
	result, _ := restored.client.Check(ctx, check)
	for _, answer := range result.Answers {
		if answer.Err == nil {
			t.Fatalf("a half-restored cluster answered %+v", answer)
		}
	}

	must(t, os.Rename(shard+".away", shard))
	restored.restore(dir)
	for _, q := range check.Questions {
		restored.want(q.Key, "attempts", 10, false)
	}
}

func TestABackupOfAFullCatalogRestores(t *testing.T) {
	t.Parallel()
	old, dir := start(t, dev.Options{Nodes: 1, Shards: 1}), filepath.Join(t.TempDir(), "backup")
	record := func(name string, repair bool) error {
		_, err := old.Admin().Job(t.Context(), admin.Job{Name: name, Note: make([]byte, catalog.MaxNoteBytes), Repair: repair})
		return err
	}
	jobs := 0
	for record(fmt.Sprint(jobs), false) == nil {
		jobs++
	}
	must(t, record("a repair", true))
	_, err := old.client.Import(t.Context(), lately.Import{Job: "one more", Events: []lately.Event{payment("e1", "c1", 1, time.Now().Add(-time.Hour))}})
	if refusal, ok := errors.AsType[*lately.Error](err); !ok || refusal.Code != lately.CodeTooLarge {
		t.Errorf("an import into the full catalog gave %v", err)
	}
	old.lately("backup", dir)
	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.lately("restore", dir)
	if got := len(valueOf(restored.Admin().Jobs(t.Context()))); got != jobs+2 { // with the repair, and the restore's mark
		t.Errorf("the restored catalog has %d of %d jobs", got, jobs+2)
	}
}
