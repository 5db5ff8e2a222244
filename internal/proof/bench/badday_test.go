package bench_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/bench/probe"
)

// A busy machine can only lengthen the waits that this test looks at, and no check or event is meant to time out.
func TestABadDayRunsEveryTrouble(t *testing.T) {
	if out, err := exec.CommandContext(t.Context(), "unshare", "--net", "ip", "link").CombinedOutput(); err != nil {
		t.Skipf("it needs Linux, root and iproute2: %v: %s", err, out)
	}
	t.Parallel()
	args := "--scenario bad-day --nodes 3 --shards 6 --clients 6 --accounts 600 --history 10 --checks-per-s 100 --bot-rate 100 --shorten 30 " +
		"--warmup 0s --duration 1s --check-timeout 1m --event-timeout 1m"
	out, s := summarized(t, append(strings.Fields(args), "--server-cpus", fmt.Sprint(probe.AllowedCPUs()))...)
	if len(s.Troubles) != 13 || s.Troubles[12].To != len(s.Series.GoodPercent) || s.Judged < 1000 {
		t.Fatalf("some trouble, second or verdict is missing:\n%s", out)
	}
	for figure, least := range map[string]float64{
		"bare_p50_ms": 0.9, "fsync_held_p50_ms": 2, "router_dropped_percent": 0.01, "sudden_bot_saved_percent": 1, "rising_bot_saved_percent": 1,
	} {
		if s.Figures[figure] < least {
			t.Errorf("%s is under %v:\n%s", figure, least, out)
		}
	}
	if s.Floors.FsyncP50 < 2 {
		t.Errorf("an fsync took under 2 ms:\n%s", out)
	}

	saved := filepath.Join(t.TempDir(), "output")
	if err := os.WriteFile(saved, []byte(out), 0o600); err != nil {
		t.Fatal(err)
	}
	if svg, err := bench(t, "plot", saved); err != nil || !strings.Contains(svg, ">bare packets<") || !strings.Contains(svg, ">lost-zone<") {
		t.Errorf("plot: %v\n%s", err, svg)
	}
}
