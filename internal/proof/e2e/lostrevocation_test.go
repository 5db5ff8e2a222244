package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func TestATokenStaysRevokedWhenAVolumeLosesOnlyItsRevocation(t *testing.T) {
	t.Parallel()
	certs, location, snapshot := t.TempDir(), t.TempDir(), t.TempDir()
	valueOf(security.Issue(certs, nil, time.Hour))
	options, asAdmin := securedBy(t, certs, "--archive", location, "--archive-key", archiveKeyFile(t, "a"))
	options.Nodes, options.Shards = 1, 1
	as := func(args ...string) []string { return slices.Concat(args[:1], asAdmin, args[1:]) }
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	kept, leaked := c.lately(as("token", "create", "kept", "--rights", "read")...), c.lately(as("token", "create", "leaked", "--rights", "read")...)
	c.awaitArchive()

	must(t, c.Kill(0))
	must(t, os.CopyFS(snapshot, os.DirFS(c.Processes()[0].Data)))
	log, earlierLog := valueOf(filepath.Glob(filepath.Join(location, "*", "log")))[0], t.TempDir()
	must(t, os.CopyFS(earlierLog, os.DirFS(log)))
	must(t, c.Restart(0))
	c.awaitReady()
	c.lately(as("token", "revoke", "leaked")...)
	c.awaitArchive()
	must(t, c.Kill(0))
	// It is as if the shard had logged nothing since the snapshot, so it can't contradict the archive.
	must(t, os.RemoveAll(log))
	must(t, os.CopyFS(log, os.DirFS(earlierLog)))

	c.replaceVolumes(snapshot)
	c.awaitReady()
	c.lately(as("ask", "card", "c0", "attempts", "--token", kept)...)
	c.refused("has been revoked", as("ask", "card", "c0", "attempts", "--token", leaked)...)
	eventually(t, "the status to name the cure", stepTimeout, func() bool {
		out, _ := c.command(as("status")...).CombinedOutput() // its exit code shows the fault too
		return strings.Contains(string(out), "repeat those changes")
	})
	c.lately(as("token", "revoke", "leaked")...)
}

func TestARecoveryKeepsARevocationThatOnlyTheArchiveHas(t *testing.T) {
	t.Parallel()
	certs, location := t.TempDir(), t.TempDir()
	valueOf(security.Issue(certs, nil, time.Hour))
	options, asAdmin := securedBy(t, certs, "--archive", location, "--archive-key", archiveKeyFile(t, "a"))
	options.Shards = 1
	as := func(args ...string) []string { return slices.Concat(args[:1], asAdmin, args[1:]) }
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	kept, leaked := c.lately(as("token", "create", "kept", "--rights", "read")...), c.lately(as("token", "create", "leaked", "--rights", "read")...)
	c.awaitArchive()

	must(t, c.Kill(0))
	eventually(t, "the revocation", stepTimeout, func() bool {
		out, err := c.command(as("token", "revoke", "leaked")...).CombinedOutput()
		return err == nil || strings.Contains(string(out), "no token is named")
	})
	c.awaitArchive()
	must(t, c.Kill(1))
	must(t, c.Kill(2))
	must(t, c.Restart(0))
	c.recoverFrom(c.Processes()[0].Name, append(asAdmin, "--without-archive")...)

	if list := c.lately(as("token", "list")...); strings.Contains(list, "leaked") {
		t.Errorf("the recovered catalog has the revoked token:\n%s", list)
	}
	c.lately(as("schema", "--token", kept)...)
	c.refused("token", as("schema", "--token", leaked)...)
}

func TestARevocationSaysThatTheArchiveLacksItOnANodeWithoutOne(t *testing.T) {
	t.Parallel()
	certs, location, key := t.TempDir(), t.TempDir(), archiveKeyFile(t, "a")
	valueOf(security.Issue(certs, nil, time.Hour))
	options, asAdmin := securedBy(t, certs)
	options.Shards, options.NodeArgs = 1, func(node int) []string {
		if node == 0 {
			return []string{"--certs", certs}
		}
		return []string{"--certs", certs, "--archive", filepath.Join(location, "archive"), "--archive-key", key}
	}
	as := func(args ...string) []string { return slices.Concat(args[:1], asAdmin, args[1:]) }
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	c.lately(as("token", "create", "leaked", "--rights", "read")...)
	eventually(t, "a file to take the archive's place", stepTimeout, func() bool {
		return os.RemoveAll(location) == nil && os.WriteFile(location, nil, 0o600) == nil
	})
	if out := c.lately(as("token", "revoke", "leaked", "--addr", c.Addrs()[0])...); !strings.Contains(out, "The archive doesn't have this yet") {
		t.Errorf("the revocation printed %q", out)
	}
}

func TestTheNodesCertificateRecoversASurvivorThatKnowsNoValidAdminToken(t *testing.T) {
	t.Parallel()
	certs := t.TempDir()
	valueOf(security.Issue(certs, nil, time.Hour))
	options, asAdmin := securedBy(t, certs, "--archive", t.TempDir(), "--archive-key", archiveKeyFile(t, "a"))
	options.Shards = 1
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	c.awaitArchive()
	run := func(args ...string) (string, error) {
		out, err := c.command(slices.Concat(args[:1], asAdmin, args[1:])...).Output()
		return strings.TrimSpace(string(out)), err
	}

	must(t, c.Kill(0))
	var second string
	tries := 0
	eventually(t, "a second admin token", stepTimeout, func() bool {
		var err error
		tries++
		second, err = run("token", "create", fmt.Sprint("second", tries), "--rights", "admin")
		return err == nil
	})
	eventually(t, "the revocation", stepTimeout, func() bool {
		_, _ = run("token", "revoke", "admin", "--token", second) // the list shows whether it has worked
		list, err := run("token", "list", "--token", second)
		return err == nil && !strings.Contains(list, "\nadmin ")
	})
	began := time.Now().UnixMilli()
	eventually(t, "the archive to catch up", stepTimeout, func() bool {
		status, err := c.Admin().As(second).Status(t.Context())
		return err == nil && status.ArchivedUpTo > began
	})
	must(t, c.Kill(1))
	must(t, c.Kill(2))
	must(t, c.Restart(0))
	refusal := func(token string) string {
		return fmt.Sprint(c.Admin().At(c.Addrs()[0]).As(token).Call(t.Context(), http.MethodGet, "/v1/admin/recovery", nil, nil))
	}
	eventually(t, "the survivor to refuse the old token", stepTimeout, func() bool { return strings.Contains(refusal(options.Token), "token") })
	c.recoverFrom(c.Processes()[0].Name, "--certs", certs, "--stop-serving-nodes", "--without-archive")
	third := c.lately("token", "create", "third", "--rights", "admin", "--certs", certs)
	if list, err := run("token", "list", "--token", third); err != nil || strings.Contains(list, "\nadmin ") {
		t.Errorf("the new admin token lists %q, with error %v", list, err)
	}
	c.refused("token", slices.Concat([]string{"schema"}, asAdmin)...)
}
