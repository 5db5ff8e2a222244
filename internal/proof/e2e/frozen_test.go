package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestCommandsPassOverAFrozenNode(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.record(payment("e1", "c1", 1299, time.Now()))
	must(t, c.Signal(0, syscall.SIGSTOP))
	defer func() { must(t, c.Signal(0, syscall.SIGCONT)) }()

	addrs := "--addr=" + strings.Join(c.Addrs(), ",")
	if out := c.lately("ask", addrs, "card", "c1", "spend", "1h"); !strings.Contains(out, "1299") {
		t.Errorf("ask printed %q", out)
	}
	c.lately("schema", "apply", addrs, withNewObject(t))
	c.lately("import", addrs, writeFile(t, "history.csv", historyOf(100, 10)))
	dir := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", addrs, dir)
	c.lately("restore", "--check", dir)
}
