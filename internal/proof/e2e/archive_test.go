package e2e

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/archive/bucket/s3test"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func archiveKeyFile(t *testing.T, digit string) string {
	return writeFile(t, "archive.key", strings.Repeat(digit, 64)+"\n")
}

func archivingTo(location, key string, more ...string) func(int) []string {
	return func(int) []string { return append([]string{"--archive", location, "--archive-key", key}, more...) }
}

// awaitArchive returns once the cluster's status says that its archive has all that was acknowledged before the call.
func (c *cluster) awaitArchive() {
	c.t.Helper()
	began := time.Now().UnixMilli()
	eventually(c.t, "the archive to catch up", stepTimeout, func() bool {
		status, err := c.Admin().Status(c.t.Context())
		return err == nil && status.ArchivedUpTo > began
	})
}

// securedBy returns the options of a cluster with these certificates, and the flags of its first admin.
func securedBy(t *testing.T, certs string, nodeArgs ...string) (dev.Options, []string) {
	token, ca := strings.TrimSpace(string(valueOf(os.ReadFile(filepath.Join(certs, "admin.token"))))), filepath.Join(certs, security.CAFile)
	return dev.Options{
		Binary: devtest.Binary(t), Shards: 4, Token: token, TLS: valueOf(security.ClientTLS(ca)),
		NodeArgs: func(int) []string { return append([]string{"--certs", certs}, nodeArgs...) },
	}, []string{"--ca", ca, "--token", token}
}

func TestARestoreToATimeUndoesAnImportButNoErasureOrRevocation(t *testing.T) {
	t.Parallel()
	certs, dir, key := t.TempDir(), filepath.Join(t.TempDir(), "archive"), archiveKeyFile(t, "a")
	valueOf(security.Issue(certs, nil, time.Hour))
	options, asAdmin := securedBy(t, certs, "--archive", dir, "--archive-key", key)
	as := func(args ...string) []string { return slices.Concat(args[:1], asAdmin, args[1:]) }
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	kept, leaked := c.lately(as("token", "create", "kept", "--rights", "read")...), c.lately(as("token", "create", "leaked", "--rights", "read")...)
	c.lately(as("import", writeFile(t, "good.csv", strings.ReplaceAll(historyOf(30, 3), ",c2", ",4111111111111111")))...)
	c.awaitArchive()
	second := withNewObject(t)
	c.lately(as("schema", "apply", second)...) // the shards have it before the archive's catalog does
	before := time.Now().Format(time.RFC3339Nano)
	c.lately(as("import", "--disjoint", writeFile(t, "bad.csv", strings.ReplaceAll(historyOf(7, 1), "\nh", "\nbad")))...)
	c.lately(as("schema", "apply", writeFile(t, "third.yaml", string(slices.Concat(valueOf(os.ReadFile(second)), examples.Checkout))))...)
	c.lately(as("erase", "card", "c1")...)
	c.lately(as("token", "revoke", "leaked")...)
	c.awaitArchive()

	// A file in the place of the directory makes every request fail.
	eventually(t, "the archive to be out of reach", waitTimeout, func() bool {
		if _, err := os.Stat(dir + ".moved"); err != nil {
			must(t, os.Rename(dir, dir+".moved"))
		}
		return os.RemoveAll(dir) == nil && os.WriteFile(dir, nil, 0o600) == nil
	})
	if out := c.lately(as("token", "revoke", "write")...); !strings.Contains(out, "The archive doesn't have this yet") {
		t.Errorf("with the archive down, a revocation printed %q", out)
	}
	must(t, c.Destroy())
	dir += ".moved"
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(valueOf(os.ReadFile(path)), []byte("4111111111111111")) {
			t.Errorf("%s shows a card's number", path)
		}
		return err
	}))

	options, _ = securedBy(t, certs)
	options.NoInit, options.Nodes = true, 1
	restored := start(t, options)
	restored.refused("another --archive-key", as("restore", dir, "--archive-key", archiveKeyFile(t, "b"))...)
	restored.refused("goes back only to", as("restore", dir, "--archive-key", key, "--as-of", "2020-01-01T00:00:00Z")...)
	restored.lately("restore", "--check", dir, "--archive-key", key)
	for range 2 {
		out := restored.lately(as("restore", dir, "--archive-key", key, "--as-of", before)...)
		if !strings.Contains(out, "Repeated 1 later erasure of card") || strings.Contains(out, "has a gap") {
			t.Errorf("the restore printed:\n%s", out)
		}
	}
	for card, want := range map[string]string{"c0": "10", "c1": "0"} {
		if got := restored.lately(as("ask", "card", card, "attempts", "--token", kept)...); got != want {
			t.Errorf("%s has %s attempts, want %s", card, got, want)
		}
	}
	restored.refused("has been revoked", as("ask", "card", "c0", "attempts", "--token", leaked)...)
	if version := valueOf(restored.Admin().Schema(t.Context())).Version; version != 2 {
		t.Errorf("the restored schema has version %d", version)
	}
}

func TestAnEncryptedBackupGoesToS3AndBack(t *testing.T) {
	t.Parallel()
	location, key := s3test.Start(t).Location("monday"), archiveKeyFile(t, "a")
	c := start(t, dev.Options{Nodes: 1})
	c.record(payment("p", "c", 5, time.Now()))
	c.refused("needs --archive-key", "backup", location)
	c.refused("must be a directory or s3://", "restore", "--check", "gs://bucket/monday", "--archive-key", key)
	c.lately("backup", location, "--archive-key", key)
	c.refused("already holds a backup", "backup", location, "--archive-key", key)

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.refused("only one moment", "restore", location, "--archive-key", key, "--as-of", time.Now().Format(time.RFC3339))
	restored.restore(location, "--archive-key", key)
	restored.client = dial(t, restored.Addrs())
	restored.want("c", "spend", 5, false)
}

// awaitExits returns once every node has ended by itself.
func (c *cluster) awaitExits() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
	defer cancel()
	for i := range c.Processes() {
		if _ = c.Wait(ctx, i); c.Running(i) { // it ends with an error
			c.t.Fatalf("node %d still runs", i)
		}
	}
}

func TestCallersAndConsumersFollowAPromotionWithoutTheArchive(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	east.refused("already belong to a cluster", "standby", dir, "--archive-key", key)
	r.follow()
	eventually(t, "the standby's status to be good", waitTimeout, func() bool {
		out, err := r.west.command("status").Output()
		return err == nil && strings.Contains(string(out), "Every shard stands by")
	})
	r.west.refused("is a standby", "token", "revoke", "any")
	s, both := streamTo(east), slices.Concat(r.west.Addrs(), east.Addrs())
	s.client = dial(t, both)
	const absent = "--absent=device_id,merchant_id"
	consumer := kafkatest.Spawn(t, command(t, both, s.consumeArgs(absent)...))
	s.produce(100)
	s.wantAll(true)
	east.lately("schema", "apply", withNewObject(t))
	eventually(t, "the standby to take the schema", waitTimeout, func() bool { return valueOf(r.west.Admin().Schema(t.Context())).Version == 2 })
	r.follower.Kill()
	s.produce(100)
	s.wantAll(true)

	// The first region never hears of this, and goes on serving.
	r.west.lately("promote", "--old-region-is-off", "--without-archive")
	if late := dial(t, slices.Concat(east.Addrs(), r.west.Addrs())); ask(t, late, lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: time.Hour}).Complete {
		t.Error("a client that starts after the promotion uses the first region")
	}
	eventually(t, "the client to move", waitTimeout, func() bool { return !s.spendOf(0).Complete })
	s.produce(100)
	s.wantAll(false)

	// The mirror has every record so far, in one partition, and then more.
	consumer.Kill()
	s.brokers = kafkatest.Start(t, streamPartitions, []string{"payments"}, kfake.ClusterID("west"))
	reader, mirrored := s.producer, int64(0)
	s.producer = s.newProducer()
	for reader.AddConsumeTopics("payments"); mirrored < s.serial; {
		for record := range reader.PollFetches(t.Context()).RecordsAll() {
			record.Partition = 0
			s.send(s.producer, record)
			mirrored++
		}
	}
	s.produce(100)
	r.west.refused("give --mirror", s.consumeArgs()...)
	kafkatest.Spawn(t, r.west.command(s.consumeArgs(absent, "--mirror", "--mirrored-until", time.Now().Format(time.RFC3339))...))
	s.wantAll(false)
	if out := r.west.lately("vouch"); strings.Contains(out, "Gap stream") || strings.Contains(out, " of payments") {
		t.Errorf("after the move, the vouch printed:\n%s", out)
	}
}
