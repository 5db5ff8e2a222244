package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// startSecured starts a cluster with certificates of its own, and returns the flags of a client with a given right.
func startSecured(t *testing.T, noInit bool) (c *cluster, as func(right string, args ...string) []string) {
	certs := filepath.Join(t.TempDir(), "certs")
	must(t, command(t, nil, "certs", certs).Run())
	token := func(right string) string {
		text, err := os.ReadFile(filepath.Join(certs, right+".token"))
		must(t, err)
		return strings.TrimSpace(string(text))
	}
	ca := filepath.Join(certs, "ca.crt")
	config, err := security.ClientTLS(ca)
	must(t, err)
	running := devtest.Start(t, dev.Options{Shards: 12, NoInit: noInit, TLS: config, Token: token("admin"),
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} }})
	return &cluster{Cluster: running, t: t}, func(right string, args ...string) []string {
		return append(args, "--ca", ca, "--token", token(right))
	}
}

func TestCommandsOnSecuredClusters(t *testing.T) {
	t.Parallel()
	c, as := startSecured(t, false)
	dir := filepath.Join(t.TempDir(), "backup")
	c.refused("forbidden", as("read", "record", "card_id=c0")...)
	for _, args := range [][]string{
		{"import", writeFile(t, "history.csv", historyOf(10, 2))},
		{"schema", "apply", withNewObject(t)},
		{"erase", "card", "c1"},
		{"token", "create", "checkout", "--rights", "read,write"},
		{"backup", dir},
	} {
		c.refused("forbidden", as("write", args...)...)
		c.lately(as("admin", args...)...)
	}

	restored, as := startSecured(t, true)
	if out := restored.lately(as("admin", "restore", dir, "--keep-tokens", "admin,read")...); !strings.Contains(out, "lately token create checkout --rights read,write") {
		t.Errorf("the restore printed %q", out)
	}
	restored.lately(as("admin", "restore", dir, "--erasures-repeated")...)
	for card, want := range map[string]string{"c0": "5", "c1": "0"} {
		if got := restored.lately(as("read", "ask", "card", card, "attempts")...); got != want {
			t.Errorf("%s has %s attempts, want %s", card, got, want)
		}
	}
}
