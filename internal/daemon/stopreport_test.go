package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/retry"
)

// East is the successor that the reporting region knows of. West has since replaced east, at east's addresses.
func TestALateReportOfAStopEndsNoLaterPromotionsGap(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir, key := t.Context(), t.TempDir(), filepath.Join(t.TempDir(), "archive.key")
	must(os.WriteFile(key, []byte(strings.Repeat("a", 64)), 0o600))
	await := func(cluster *dev.Cluster, what string, holds func(*admin.Status) bool) {
		t.Helper()
		must(retry.Every(50*time.Millisecond, retry.NeverFinal).Within(ctx, 2*time.Minute, func(ctx context.Context) error {
			status, err := cluster.Admin().Status(ctx)
			if err == nil && !holds(status) {
				err = errors.New("waited in vain for " + what)
			}
			return err
		}))
	}
	mapOf := func(cluster *dev.Cluster) *shardmap.Map {
		m, err := cluster.Admin().Map(ctx)
		must(err)
		return m
	}
	hasNote := func(start string) func(*admin.Status) bool {
		return func(s *admin.Status) bool { return strings.Contains(strings.Join(s.Notes, " "), start) }
	}

	const schema = "fields: {card: string}\nentities: {card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}}"
	archiving := func(int) []string { return []string{"--archive", dir, "--archive-key", key} }
	east := devtest.Start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(schema), NodeArgs: archiving})
	await(east, "the archive", func(s *admin.Status) bool { return s.ArchivedUpTo > 0 })
	replaced := mapOf(east)
	must(east.Destroy())
	west := devtest.Start(t, dev.Options{Nodes: 1, NoInit: true})
	if out, err := west.Command(ctx, "promote", dir, "--addr", west.Addrs()[0], "--archive-key", key, "--old-region-is-off").CombinedOutput(); err != nil {
		t.Fatalf("the promotion ended with %v:\n%s", err, out)
	}
	promoted := mapOf(west)
	replaced.Nodes[0].Addr = promoted.Nodes[0].Addr

	m := &member{server: &server{log: slog.Default()}, cluster: promoted.Cluster}
	must(m.endPromotionsGap(ctx, replaced))
	await(west, "the gap to go on growing", hasNote("Every answer of"))
	must(m.endPromotionsGap(ctx, promoted))
	await(west, "the gap to end", hasNote("Older windows of"))
}
