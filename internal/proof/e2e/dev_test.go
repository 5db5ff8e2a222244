package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/demo"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// startDev runs "lately dev" in the parent of dir, as a script would, and reads cluster.json.
func startDev(t *testing.T, dir string, args ...string) (*exec.Cmd, []dev.Process) {
	t.Helper()
	cmd := command(t, nil, append([]string{"dev", "--data", filepath.Base(dir)}, args...)...)
	cmd.Dir, cmd.Stderr = filepath.Dir(dir), os.Stderr
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var text []byte
	eventually(t, dev.ClusterFile, waitTimeout, func() bool {
		text, _ = os.ReadFile(filepath.Join(dir, dev.ClusterFile))
		return text != nil
	})
	var file struct{ Processes []dev.Process }
	must(t, json.Unmarshal(text, &file))
	marks := file.Processes[0].Argv[slices.Index(file.Processes[0].Argv, "--mark-dir")+1]
	t.Cleanup(func() { _ = os.RemoveAll(marks) })
	return cmd, file.Processes
}

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestDevNodesRestartFromTheirArgvAndDevResumes(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "my cluster")
	running, processes := startDev(t, dir, "--nodes", "3", "--port", "0", "--shards", "12")
	if len(processes) != 3 {
		t.Fatalf("cluster.json lists %d processes, want 3", len(processes))
	}
	c := &cluster{t: t, client: dial(t, []string{processes[0].HTTP})}
	saved := int64(0)
	pay := func() {
		saved++
		c.record(payment(fmt.Sprint(saved), "c1", 1, time.Now()))
		c.want("c1", "attempts", saved, true)
	}
	var byHand []*exec.Cmd
	restart := func(p dev.Process) {
		t.Helper()
		node := exec.CommandContext(t.Context(), p.Argv[0], p.Argv[1:]...)
		node.Dir, node.Stderr = "/", t.Output()
		must(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() })
		byHand = append(byHand, node)
		eventually(t, p.Name+" to be ready", waitTimeout, func() bool {
			return admin.NewClient([]string{p.HTTP}, "", nil).Call(t.Context(), http.MethodGet, "/readyz", nil, nil) == nil
		})
	}
	kill := func(p dev.Process) {
		must(t, syscall.Kill(p.PID, syscall.SIGKILL))
		eventually(t, p.Name+" to exit", waitTimeout, func() bool { return !alive(p.PID) })
		pay()
	}
	killLast := func() {
		last := byHand[len(byHand)-1]
		must(t, last.Process.Kill())
		_ = last.Wait()
		byHand = byHand[:len(byHand)-1]
	}

	pay()
	if out, err := command(t, nil, "check", "checkout", "card_id=c1", "--json", "--addr", processes[0].HTTP).Output(); err != nil || !strings.Contains(string(out), `"attempts_1h":1,`) {
		t.Errorf("the example's check gave %v: %s", err, out)
	}

	// n1 comes back on its own directory, then on an old copy of it; n2 on an empty one.
	kill(processes[0])
	old := filepath.Join(dir, "..", "old")
	must(t, os.Rename(processes[0].Data, old))
	must(t, os.CopyFS(processes[0].Data, os.DirFS(old)))
	restart(processes[0])
	pay()
	killLast()
	must(t, os.RemoveAll(processes[0].Data))
	must(t, os.Rename(old, processes[0].Data))
	restart(processes[0])
	kill(processes[1])
	must(t, os.RemoveAll(processes[1].Data))
	restart(processes[1])
	pay()

	must(t, running.Process.Signal(os.Interrupt))
	must(t, running.Wait())
	if _, err := os.Stat(filepath.Join(dir, dev.ClusterFile)); !errors.Is(err, fs.ErrNotExist) || alive(processes[2].PID) {
		t.Fatal("dev left its node running, or its list of processes behind")
	}
	pay() // the two nodes that dev didn't start are a majority
	for len(byHand) > 0 {
		killLast()
	}

	_, resumed := startDev(t, dir)
	if resumed[1].HTTP != processes[1].HTTP {
		t.Errorf("n2 moved from %s to %s", processes[1].HTTP, resumed[1].HTTP)
	}
	pay()
	if out, err := command(t, nil, "dev", "--data", dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "already running") {
		t.Errorf("a second dev on the same directory gave %v: %s", err, out)
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	err := demo.Run(t.Context(), demo.Options{Out: &out, Binary: devtest.Binary(t), Beat: 20 * time.Millisecond})
	if err != nil || !strings.Contains(out.String(), "kill -9") || strings.Count(out.String(), "BLOCKED") != 4 {
		t.Fatalf("error %v after:\n%s", err, &out)
	}
}

func TestRecordAndAsk(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1})
	c.refused("needs a time too", "record", "id=e1", "card_id=c1")
	event := []string{"record", "id=e1", "time=" + time.Now().UTC().Format(time.RFC3339), "type=payment", "outcome=ok", "amount=1299", "card_id=c1", "account_id=a1", "merchant_id=Café \x1bNord"}
	for _, step := range []struct {
		args []string
		want string
	}{
		{event, "saved e1"},
		{event, "duplicate e1"},
		{[]string{"ask", "card", "c1", "spend", "1m"}, "1299"},
		{[]string{"ask", "card", "c1", "merchants", "--member", "m2"}, "0"},
		{[]string{"ask", "card", "c1"}, "spend      in 24h  1299"},
		{[]string{"ask", "account", "a1", "actions"}, `amount=1299  merchant_id="Café \x1bNord"`},
		{[]string{"ask", "card", "c1", "attempts", "--json"}, `{"answers":[{"value":1,`},
	} {
		if got := c.lately(step.args...); !strings.Contains(got, step.want) {
			t.Errorf("lately %q printed %q, want %q", step.args, got, step.want)
		}
	}
	c.refused("too_late", "record", "time=2020-01-01T00:00:00Z", "card_id=c1")
	c.refused("keep", "ask", "card", "c1", "attempts", "2h")
	c.refused("it has card, device", "ask", "cart", "c1")

	piped := command(t, c.Addrs(), "record")
	piped.Stdin = strings.NewReader(fmt.Sprintf("nonsense\n"+`{"id":"e2","time":%d,"type":"payment","card_id":"c1"}`, time.Now().UnixMilli()))
	if out, err := piped.CombinedOutput(); err == nil || !strings.Contains(string(out), "line 1:") || !strings.Contains(string(out), "saved e2") {
		t.Errorf("a bad line and a good one gave %v: %s", err, out)
	}
}
