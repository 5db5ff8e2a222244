package e2e

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive/bucket/s3test"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const attemptsOnly = "{fields: {card_id: string}, entities: {card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}}"

func attemptOfC1(id string) lately.Event {
	return lately.Event{ID: id, Time: time.Now(), Fields: []lately.Field{lately.String("card_id", "c1")}}
}

// replaceVolumes restarts every node as a new pod, which has no disk mark, on a copy of its own one of the directories.
func (c *cluster) replaceVolumes(sources ...string) {
	for node := range sources {
		must(c.t, c.Kill(node))
	}
	for _, mark := range valueOf(filepath.Glob(filepath.Join(c.MarkDir(), "*"))) {
		must(c.t, os.RemoveAll(mark))
	}
	for node, source := range sources {
		must(c.t, os.RemoveAll(c.Processes()[node].Data))
		must(c.t, os.CopyFS(c.Processes()[node].Data, os.DirFS(source)))
		must(c.t, c.Restart(node))
	}
}

// The chart gives its Job an empty schema in a rollback, and under tools that render every change as an install.
func TestInitWithAnEmptySchemaFindsAClusterAndCreatesNone(t *testing.T) {
	t.Parallel()
	empty := filepath.Join(t.TempDir(), "schema.yaml")
	must(t, os.WriteFile(empty, nil, 0o600))
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly)})
	c.lately("init", "--schema", empty)
	c.replaceVolumes(t.TempDir())
	c.refused(`run "lately restore"`, "init", "--schema", empty, "--timeout=2s")
	if m, err := c.Admin().Map(t.Context()); err == nil {
		t.Errorf("the empty node has formed cluster %x", m.Cluster)
	}
}

// startRolledBack gives a cluster that has saved two events, and whose volumes have just gone back to snapshots with one. archiving may be nil.
func startRolledBack(t *testing.T, nodes int, archiving func(int) []string, beforeRollback ...func(*cluster)) *cluster {
	c := start(t, dev.Options{Nodes: nodes, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archiving})
	if c.record(attemptOfC1("e1")); archiving != nil {
		c.awaitArchivesPlace()
	}
	var snapshots []string
	for node := range nodes {
		must(t, c.Kill(node))
		snapshots = append(snapshots, t.TempDir())
	}
	for node, snapshot := range snapshots {
		must(t, os.CopyFS(snapshot, os.DirFS(c.Processes()[node].Data)))
		must(t, c.Restart(node))
	}
	c.awaitReady()
	c.record(attemptOfC1("e2"))
	if archiving != nil {
		c.awaitArchive()
		c.client = dial(t, c.Addrs()) // one that has seen nothing
	} else {
		c.logTwentyEntries(c.client)
	}
	for _, step := range beforeRollback {
		step(c)
	}
	c.replaceVolumes(snapshots...)
	return c
}

func TestVolumesThatGoBackBehindTheArchiveServeNothingAndARestoreHasAll(t *testing.T) {
	t.Parallel()
	location, key := t.TempDir(), archiveKeyFile(t, "a")
	c := startRolledBack(t, 3, archivingTo(location, key))
	c.wantNoAnswerUntilRollbackIsFound()

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.lately("restore", location, "--archive-key", key)
	restored.client = dial(t, restored.Addrs())
	restored.want("c1", "attempts", 2, false)
}

// The two nodes that lose their disks stay members, so the archived recovery gives up no node.
func TestVolumesThatGoBackPastARecoveryServeNothing(t *testing.T) {
	t.Parallel()
	startRolledBack(t, 3, archivingTo(t.TempDir(), archiveKeyFile(t, "a")), func(c *cluster) {
		c.replaceVolumes(t.TempDir(), t.TempDir())
		eventually(t, "the two nodes to return", stepTimeout, func() bool {
			status, err := c.Admin().Status(t.Context())
			return err == nil && !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return !n.Up })
		})
		c.recoverFrom("n3", "--without-archive")
		c.awaitReady()
		c.awaitArchive()
	}).wantNoAnswerUntilRollbackIsFound()
}

func (c *cluster) wantNoAnswerUntilRollbackIsFound() {
	t := c.t
	eventually(t, "a majority of the nodes to stop", stepTimeout, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if result, err := c.client.Check(ctx, lately.Check{Questions: []lately.Question{attemptsOfC1()}}); err == nil {
			t.Fatalf("the card has 2 events, and the answer is %+v", result.Answers[0])
		}
		return len(slices.DeleteFunc([]int{0, 1, 2}, func(node int) bool {
			return !strings.Contains(c.Processes()[node].LogTail(), "have gone back to snapshots")
		})) >= 2
	})
}

func TestVolumesThatGoBackServeNothingBesideASlowArchive(t *testing.T) {
	t.Parallel()
	route := s3test.Start(t).NewRoute(t)
	slowDown := func(*cluster) { route.Delay.Store(int64(2500 * time.Millisecond)) }
	startRolledBack(t, 3, archivingTo(route.Location("archive"), archiveKeyFile(t, "a")), slowDown).wantNoAnswerUntilRollbackIsFound()
}

// The snapshot either knows that its location has held the archive, and the node then writes nothing there, or it is given another one.
func TestAnArchiveThatAppearsLateStopsVolumesThatWentBackAndKeepsItsHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isNewLocation, isCopied bool }{
		"mounted": {}, "copied": {isCopied: true}, "mounted elsewhere": {isNewLocation: true}, "copied elsewhere": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume, bare, location, key := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "archive"), archiveKeyFile(t, "a")
			mount := func(dir string) {
				must(t, os.Symlink(dir, location+".new"))
				must(t, os.Rename(location+".new", location))
			}
			mount(volume)
			c := startRolledBack(t, 1, func(node int) []string { return archivingTo(location, key)(node) }, func(c *cluster) {
				if must(t, c.Kill(0)); test.isNewLocation {
					location += "-2"
				}
				mount(bare)
			})
			c.awaitReady()
			for range 5 { // the log passes the archive's end
				c.logTwentyEntries(c.client)
			}
			if test.isNewLocation {
				c.awaitArchive()
			} else {
				eventually(t, "the status to name the cure", stepTimeout, func() bool {
					out, _ := c.command("status").CombinedOutput() // its exit code is not at issue
					return strings.Contains(string(out), "mount that or copy it back")
				})
				if written := valueOf(os.ReadDir(bare)); len(written) > 0 {
					t.Errorf("the node has begun %v in its archive's place", written)
				}
			}
			if test.isCopied {
				must(t, os.CopyFS(bare, os.DirFS(volume)))
			} else {
				mount(volume)
			}
			c.wantExitForRollback()
			c.wantAdvisedRestoreToHaveBoth(location, key)
		})
	}
}

// wantAdvisedRestoreToHaveBoth restores as the node's last message says.
func (c *cluster) wantAdvisedRestoreToHaveBoth(location, key string) {
	restored := start(c.t, dev.Options{Nodes: 1, NoInit: true})
	asOf := strings.Fields(regexp.MustCompile(`--as-of \S+Z`).FindString(c.Processes()[0].LogTail()))
	restored.lately(append([]string{"restore", location, "--archive-key", key}, asOf...)...)
	restored.client = dial(c.t, restored.Addrs())
	restored.want("c1", "attempts", 2, false)
}

// The node reboots on its snapshot with each of some locations in turn. It is then stopped, and given its true archive.
func TestWrongLocationsHideNoRollbackFromTheTrueArchive(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wrong    []string
		isCopied bool
		former   string // the location at the time of the snapshot, if that isn't the true one
	}{
		"two empty ones":         {wrong: []string{"a", "b"}},
		"none":                   {wrong: []string{""}},
		"an early copy":          {wrong: []string{"early"}},
		"the former one":         {wrong: []string{"former"}, former: "former"},
		"one that gets the copy": {wrong: []string{"a"}, isCopied: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, key, location := t.TempDir(), archiveKeyFile(t, "a"), cmp.Or(test.former, "true")
			c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: func(node int) []string {
				if location == "" {
					return nil
				}
				return archivingTo(filepath.Join(dir, location), key)(node)
			}})
			copyArchive := func(to string) { must(t, os.CopyFS(filepath.Join(dir, to), os.DirFS(filepath.Join(dir, "true")))) }
			stopAndCopyVolume := func() string {
				volume := t.TempDir()
				must(t, c.Kill(0))
				must(t, os.CopyFS(volume, os.DirFS(c.Processes()[0].Data)))
				return volume
			}
			c.record(attemptOfC1("e1"))
			c.awaitArchive()
			c.awaitArchivesPlace()
			volume := stopAndCopyVolume()
			if location = "true"; test.former == "" {
				copyArchive("early")
			}
			must(t, c.Restart(0))
			c.awaitReady()
			c.record(attemptOfC1("e2"))
			c.awaitArchive()

			for _, location = range test.wrong {
				earlier := countKeptStarts(volume)
				c.replaceVolumes(volume)
				c.awaitReady()
				for range 3 { // the log passes the archive's end
					c.logTwentyEntries(dial(t, c.Addrs()))
				}
				if location != "" {
					c.awaitArchive()
				}
				eventually(t, "the directory to keep the start", stepTimeout, func() bool { return countKeptStarts(c.Processes()[0].Data) > earlier })
				volume = stopAndCopyVolume()
			}
			if test.isCopied {
				copyArchive(location)
			} else {
				location = "true"
			}
			must(t, c.Restart(0))
			c.wantExitForRollback()
			c.wantAdvisedRestoreToHaveBoth(filepath.Join(dir, location), key)
		})
	}
}

func countKeptStarts(volume string) int {
	return strings.Count(string(valueOf(os.ReadFile(filepath.Join(volume, "map")))), "old_stamp")
}

func TestANodeArchivesAgainOnceItsMissingArchiveIsBack(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "archive")
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(location, archiveKeyFile(t, "a"))})
	c.awaitArchivesPlace()
	must(t, c.Kill(0))
	must(t, os.Rename(location, location+".away"))
	volume := t.TempDir()
	must(t, os.CopyFS(volume, os.DirFS(c.Processes()[0].Data)))
	c.replaceVolumes(volume) // a reboot
	c.awaitReady()
	c.record(attemptOfC1("e1"))
	must(t, os.Rename(location+".away", location))
	c.awaitArchive()
	c.want("c1", "attempts", 1, true)
}

// awaitArchivesPlace returns once every node's directory says where the archive is.
func (c *cluster) awaitArchivesPlace() {
	for _, node := range c.Processes() {
		eventually(c.t, "the directory to name its archive", stepTimeout, func() bool {
			return strings.Contains(string(valueOf(os.ReadFile(filepath.Join(node.Data, "map")))), "archived_at")
		})
	}
}

func TestAPromotedVolumeThatGoesBackToItsTimeAsAStandbyStops(t *testing.T) {
	t.Parallel()
	dir, key, snapshot := t.TempDir(), archiveKeyFile(t, "a"), t.TempDir()
	east := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(dir, key)})
	east.awaitArchive()
	must(t, east.Kill(0))
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	west.loadArchive(transport.Config{}, dir, key, follow.Newest, true)
	must(t, west.Kill(0))
	must(t, os.CopyFS(snapshot, os.DirFS(west.Processes()[0].Data)))
	must(t, west.Restart(0))
	promote := []string{"promote", "--old-region-is-off", "--without-archive"}
	eventually(t, "the promotion", stepTimeout, func() bool { return west.command(promote...).Run() == nil })
	west.logTwentyEntries(dial(t, west.Addrs()))
	west.awaitArchive()

	west.replaceVolumes(snapshot)
	kafkatest.Spawn(t, west.command(promote...))
	west.wantExitForRollback()
}

func (c *cluster) wantExitForRollback() {
	if c.awaitExits(); !strings.Contains(c.Processes()[0].LogTail(), "have gone back to snapshots") {
		c.t.Fatalf("the node logged:\n%s", c.Processes()[0].LogTail())
	}
}

func TestAVolumeThatWentBackCanBeReinstatedWithANewArchive(t *testing.T) {
	t.Parallel()
	key := archiveKeyFile(t, "a")
	c := startRolledBack(t, 1, archivingTo(t.TempDir(), key))
	c.awaitExits()
	node := c.Processes()[0]
	if steps := c.lately("reinstate", "--accept-loss", node.Data); !strings.Contains(steps, "lately release") {
		t.Errorf("the steps leave a region that had a standby without its lease:\n%s", steps)
	}
	must(t, c.Restart(0))
	if c.awaitExits(); !strings.Contains(c.Processes()[0].LogTail(), "give the nodes a new --archive") {
		t.Fatalf("with its old archive, the node logged:\n%s", c.Processes()[0].LogTail())
	}
	kafkatest.Spawn(t, c.command("node", "--data", node.Data, "--listen", node.HTTP, "--mark-dir", c.MarkDir(), "--archive", t.TempDir(), "--archive-key", key))
	eventually(t, "an answer", stepTimeout, func() bool {
		result, err := c.client.Check(t.Context(), lately.Check{Questions: []lately.Question{attemptsOfC1()}})
		if err == nil && (result.Answers[0].Complete || result.Answers[0].Value != 1) {
			t.Fatalf("the volume has 1 of 2 events, and the answer is %+v", result.Answers[0])
		}
		return err == nil
	})
}

// One node stands for two: its bar is that of a later snapshot than its shard's.
func TestAReinstatementMarksFromAnOlderSnapshotThatWasNeverBarred(t *testing.T) {
	t.Parallel()
	location, key, older := t.TempDir(), archiveKeyFile(t, "a"), t.TempDir()
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: func(node int) []string { return archivingTo(location, key)(node) }})
	data := c.Processes()[0].Data
	saveAndSnapshot := func(id, snapshot string) (stopped time.Time) {
		c.awaitArchive()
		c.record(attemptOfC1(id)) // after the archive's checkpoint, so that the next start replays it
		must(t, c.Kill(0))
		stopped = time.Now()
		must(t, os.CopyFS(snapshot, os.DirFS(data)))
		must(t, c.Restart(0))
		c.awaitReady()
		return stopped
	}
	earliestLost, newer := saveAndSnapshot("e1", older).Add(-api.MaxLateness), t.TempDir()
	saveAndSnapshot("e2", newer)
	c.record(attemptOfC1("e3"))
	c.awaitArchive()
	c.replaceVolumes(newer)
	c.wantExitForRollback()
	c.lately("reinstate", "--accept-loss", data)
	must(t, os.WriteFile(filepath.Join(older, "map"), valueOf(os.ReadFile(filepath.Join(data, "map"))), 0o600))
	location = t.TempDir()
	c.replaceVolumes(older)
	c.awaitReady()

	c.client = dial(t, c.Addrs())
	eventually(t, "an answer", stepTimeout, func() bool {
		_, err := c.client.Check(t.Context(), lately.Check{Questions: []lately.Question{attemptsOfC1()}})
		return err == nil
	})
	inspector := valueOf(transport.Dial(t.Context(), transport.Config{Addrs: c.Addrs()}))
	defer inspector.Close()
	ledger := valueOf(codec.ParseLedger(valueOf(inspector.Query(t.Context(), 0, new(codec.Inspection{Kind: codec.InspectLedger}).Query()))))
	if !slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return l.Gap == codec.GapLoss && l.Contains(earliestLost.UnixMilli()) }) {
		t.Errorf("the shard may lack an event of %d, and its losses are %v", earliestLost.UnixMilli(), ledger.Losses)
	}
}

func TestACallerRefusesAShardThatHasGoneBackBehindWhatItSaw(t *testing.T) {
	t.Parallel()
	c := startRolledBack(t, 3, nil)
	c.awaitReady()
	restarted := dial(t, c.Addrs())
	for range 3 { // the log passes the position that the caller saw
		c.awaitCallersRefusal()
		c.logTwentyEntries(restarted)
	}
	c.client = restarted
	c.record(attemptOfC1("e2"))
	c.want("c1", "attempts", 2, true)
}

func TestACallerRefusesARolledBackShardWhoseLogHasGrownAgain(t *testing.T) {
	t.Parallel()
	c := startRolledBack(t, 1, nil)
	c.awaitReady()
	other := dial(t, c.Addrs())
	for range 5 { // the log passes the position that the first caller saw
		c.logTwentyEntries(other)
	}
	c.awaitCallersRefusal()
}

func (c *cluster) awaitCallersRefusal() {
	eventually(c.t, "the refusal", stepTimeout, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
		defer cancel()
		result, err := c.client.Check(ctx, lately.Check{Questions: []lately.Question{attemptsOfC1()}})
		if err == nil {
			c.t.Fatalf("the card has 2 events, and the answer is %+v", result.Answers[0])
		}
		return strings.Contains(err.Error(), "have gone back to snapshots")
	})
}

func (c *cluster) logTwentyEntries(client *lately.Client) {
	for range 20 {
		valueOf(client.Record(c.t.Context(), attemptOfC1("e1")))
	}
}

func TestARestartDoesNotHideARollbackFromAnArchiveThatWasAway(t *testing.T) {
	t.Parallel()
	mount := filepath.Join(t.TempDir(), "mount")
	location := filepath.Join(mount, "archive")
	must(t, os.MkdirAll(location, 0o700))
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(location, archiveKeyFile(t, "a"))})
	c.record(attemptOfC1("e1"))
	data, snapshot := c.Processes()[0].Data, t.TempDir()
	must(t, c.Kill(0))
	must(t, os.CopyFS(snapshot, os.DirFS(data)))
	must(t, c.Restart(0))
	c.awaitReady()
	c.record(attemptOfC1("e2"))
	c.awaitArchive()

	must(t, c.Kill(0))
	must(t, os.Rename(mount, mount+".away"))
	must(t, os.WriteFile(mount, nil, 0o600))
	c.replaceVolumes(snapshot)
	c.awaitReady()
	for range 5 { // the log passes the archive's end
		c.logTwentyEntries(dial(t, c.Addrs()))
	}
	eventually(t, "the directory's note", stepTimeout, func() bool {
		return strings.Contains(string(valueOf(os.ReadFile(filepath.Join(data, "map")))), "uncompared")
	})
	must(t, c.Kill(0))
	must(t, os.Remove(mount))
	must(t, os.Rename(mount+".away", mount))
	must(t, c.Restart(0))
	c.wantExitForRollback()
}
