package bench_test

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

var tiny = strings.Fields("--accounts 600 --history 10 --checks-per-s 200 --warmup 0s --duration 2s")

func bench(t *testing.T, args ...string) (string, error) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), devtest.Binary(t), append([]string{"bench"}, args...)...).CombinedOutput()
	return string(out), err
}

// summarized runs a command that ends with a JSON summary.
func summarized(t *testing.T, args ...string) (string, *report.Summary) {
	t.Helper()
	out, err := bench(t, append(args, "--json")...)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var s report.Summary
	if err := json.Unmarshal([]byte(out[strings.LastIndex(out, "\n{"):]), &s); err != nil {
		t.Fatal(err)
	}
	return out, &s
}

// judged also wants answers in the summary, and all of them right.
func judged(t *testing.T, args ...string) (string, *report.Summary) {
	t.Helper()
	out, s := summarized(t, args...)
	if s.Judged < 100 || s.Wrong > 0 || s.BytesPerAccount == 0 || s.LogBytesPerEvent == 0 {
		t.Errorf("too little was judged or measured:\n%s", out)
	}
	return out, s
}

func TestOwnCluster(t *testing.T) {
	for _, args := range []string{"--workload api --tls", "--callers pods --clients 20 --processes 2", "--workload game --target http", "--target named --callers save-first", "--target features", "--scenario hot-card --bot-rate 1000 --bot-after 1s"} {
		out, _ := judged(t, append(strings.Fields(args+" --shards 12"), tiny...)...)
		saved := filepath.Join(t.TempDir(), "output")
		if err := os.WriteFile(saved, []byte(out), 0o600); err != nil {
			t.Fatal(err)
		}
		svg, err := bench(t, "plot", "--title", "<a & b>", saved)
		var chart struct {
			Title string     `xml:"title"`
			Lines []struct{} `xml:"polyline"`
		}
		if err != nil || xml.Unmarshal([]byte(svg), &chart) != nil || chart.Title != "<a & b>" || len(chart.Lines) < 2 {
			t.Errorf("plot: %v\n%s", err, svg)
		}
	}
}

func TestScenariosGiveTheirFigures(t *testing.T) {
	for args, figure := range map[string]string{
		"--scenario peak --peak-after 0s --peak-for 1s":                                                   "peak_check_p99_ms",
		"--scenario overload --write-capacity 200 --bot-after 1s --bot-for 1s":                            "saved_share_of_capacity",
		"--scenario overload --write-capacity 200 --bot-after 1s --bot-for 1s --nodes 1":                  "saved_share_of_capacity",
		"--scenario check-overload --check-capacity 200 --peak-after 0s --peak-for 1s --check-timeout 1m": "answered_share_of_capacity",
		"--scenario new-disk":  "change_took_s",
		"--scenario slow-node": "settled_check_p99_ms",
		"--scenario blocking":  "record_events_per_s",
	} {
		out, s := summarized(t, append(strings.Fields(args+" --shards 12"), tiny...)...)
		if s.Figures[figure] <= 0 {
			t.Errorf("%s gave no %s:\n%s", args, figure, out)
		}
	}
}

func TestAGatewaysOverloadGoesThroughAGateway(t *testing.T) {
	const args = "--scenario gateway-overload --check-capacity 200 --peak-after 0s --peak-for 1s --check-timeout 1m --shards 12"
	if out, s := summarized(t, append(strings.Fields(args), tiny...)...); s.Target != "named" {
		t.Errorf("the target was %s:\n%s", s.Target, out)
	}
}

func TestWorkIsCountedForNodesAndClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux gives the counts")
	}
	out, s := judged(t, append([]string{"--shards", "12"}, tiny...)...)
	for _, work := range []probe.Work{s.ServerWork, s.ClientWork} {
		if work.Packets < 1 || work.ContextSwitches == 0 || work.Allocations == 0 {
			t.Errorf("too little was counted:\n%s", out)
		}
	}
}

func TestACheckThatOutlastsItsTimeoutFails(t *testing.T) {
	out, s := summarized(t, slices.Concat(tiny, strings.Fields("--shards 12 --scenario freeze-two --duration 6s --check-timeout 50ms"))...)
	if s.Series.FailedShare[0] < 0.2 || s.Series.FailedShare[2] < 0.2 || s.CheckMax != report.Never {
		t.Errorf("two of three nodes were frozen for most of the first and third seconds:\n%s", out)
	}
}

func TestABotThatSharesTheClientsIsJudgedApart(t *testing.T) {
	out, s := judged(t, slices.Concat(tiny, strings.Fields("--shards 12 --scenario hot-checks --bot-rate 1000 --duration 6s --clients 20 --processes 2"))...)
	if bot := s.Attack; bot == nil || bot.Judged < 1000 || bot.Clients != 20 || s.ChecksPerSec > 300 || s.CheckMax < 200 {
		t.Errorf("the bot or the pause is missing, or is mixed with the ordinary traffic:\n%s", out)
	}
}

func TestAnImportBesideLoadedHistory(t *testing.T) {
	out, s := summarized(t, slices.Concat(tiny, strings.Fields("--scenario import --import-events 500 --duration 10s --shards 12"))...)
	if s.Figures["import_events_per_s"] <= 0 {
		t.Errorf("there is no rate:\n%s", out)
	}
}

func TestAKeptClusterResumesWithTLS(t *testing.T) {
	args := slices.Concat(tiny, []string{"--tls", "--shards", "12", "--keep", filepath.Join(t.TempDir(), "kept")})
	judged(t, args...)
	if out, _ := judged(t, args...); !strings.Contains(out, "the history is loaded") {
		t.Errorf("the history was loaded again:\n%s", out)
	}
}

func TestSeparateProcesses(t *testing.T) {
	cluster, dir := devtest.Start(t, dev.Options{Shards: 12}), t.TempDir()
	ledger := filepath.Join(dir, "ledger")
	onBoth := func(command string, ahead time.Duration) (results []string, err error) {
		start := time.Now().Add(ahead).Format(time.RFC3339Nano)
		results = []string{filepath.Join(dir, "0"), filepath.Join(dir, "1")}
		var failures [2]error
		var wg sync.WaitGroup
		for i := range results {
			args := append([]string{command, "--addr", cluster.Addrs()[i], "--worker", fmt.Sprint(i, "/2"), "--seed", "5", "--start-at", start, "--ledger", ledger}, tiny...)
			if command == "drive" {
				args = append(args, "--out", results[i])
			}
			wg.Go(func() {
				if out, err := bench(t, args...); err != nil {
					failures[i] = fmt.Errorf("%w: %s", err, out)
				}
			})
		}
		wg.Wait()
		if failures[1] != nil {
			t.Fatal(failures[1])
		}
		return results, failures[0]
	}
	if _, err := onBoth("load", 0); err != nil {
		t.Fatal(err)
	}
	outdated, err := os.ReadFile(ledger)
	if err != nil {
		t.Fatal(err)
	}
	results, err := onBoth("drive", 15*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	judged(t, append([]string{"merge"}, results...)...)
	judged(t, append([]string{"--addr", cluster.Addrs()[0], "--ledger", ledger}, tiny...)...)

	// To a model that has missed those runs, the cluster holds events that nobody sent.
	if err := os.WriteFile(ledger, outdated, 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := bench(t, append([]string{"--addr", cluster.Addrs()[0], "--ledger", ledger}, tiny...)...); err == nil || !strings.Contains(out, "answers were wrong") {
		t.Errorf("wrong answers gave %v:\n%s", err, out)
	}
}

func TestBadOptionsAreRefusedBeforeAnythingStarts(t *testing.T) {
	for args, want := range map[string]string{
		"--size huge":                            "--size",
		"--scenario calm":                        "--scenario",
		"--callers few":                          "--callers",
		"--clients 2 --processes 3":              "at most --clients",
		"--duration 1500ms":                      "--duration",
		"--check-timeout 0s":                     "--check-timeout",
		"--scenario check-overload":              "--check-capacity",
		"--checks-per-s 0":                       "--checks-per-s",
		"--server-cpus 5-1":                      "not a CPU number",
		"--server-cpus 0 --client-cpus 0":        "overlap",
		"--scenario hot-card --workload game":    "needs --workload tallowmere",
		"--scenario failover --addr 127.0.0.1:0": "doesn't go with --addr",
		"--scenario bad-day --trouble rain":      "not one of none, kill,",
		"--scenario bad-day --nodes 4":           "multiples of 3",
		"--scenario bad-day --addr 127.0.0.1:0":  "doesn't go with --addr",
		"load --addr 127.0.0.1:0 --worker 1/2":   "--seed and --start-at",
		"merge bench_test.go":                    "not a load process's result",
	} {
		if out, err := bench(t, strings.Fields(args)...); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s: got %v, want %q:\n%s", args, err, want, out)
		}
	}
}
