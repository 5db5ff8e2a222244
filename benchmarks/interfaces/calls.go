package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// A caller prepares a program whose last argument will be an event's fields, in JSON. The program makes one call at a time. It
// checks that event without saving it, and then saves copies of it, 500 to a call. It prints its figures.
type caller func(ctx context.Context, t *trial, gateway string) (*exec.Cmd, error)

// calls times a caller, on a cluster in which the checked sender's sequence is full.
func calls(prepare caller) func(context.Context, *trial) (figures, error) {
	return func(ctx context.Context, t *trial) (result figures, err error) {
		t.events = 8000
		if _, err := imports(writeJSON)(ctx, t); err != nil {
			return nil, err
		}
		gateway, err := t.startGateway(ctx)
		if err != nil {
			return nil, err
		}
		cmd, err := prepare(ctx, t, gateway)
		if err != nil {
			return nil, err
		}
		cmd.Args, cmd.Stderr = append(cmd.Args, t.busiestEvent()), os.Stderr
		out, err := cmd.Output()
		if err != nil {
			return nil, err
		}
		err = json.Unmarshal(out, &result)
		return result, err
	}
}

// busiestEvent returns the fields of an event that has the commonest key of each entity type.
func (in *input) busiestEvent() (event string) {
	for row := range in.rows() {
		for i := range in.entities {
			row[3+i] = in.key(0)
		}
		event = string(appendJSON(nil, in.fields()[2:], row[2:]))
		break
	}
	return event
}

func (t *trial) startGateway(ctx context.Context) (addr string, err error) {
	if addr, err = dev.FreeAddr(); err != nil {
		return "", err
	}
	ended, err := subprocess.Start(t.lately(ctx, "gateway", "--listen", addr), nil)
	for err == nil {
		select {
		case why := <-ended:
			err = fmt.Errorf("the gateway stopped: %w", why)
		case <-time.After(20 * time.Millisecond):
			if conn, err := net.Dial("tcp", addr); err == nil {
				return addr, conn.Close()
			}
		}
	}
	return "", err
}

func goCaller(way string) caller {
	return func(ctx context.Context, t *trial, addr string) (*exec.Cmd, error) {
		if way == "go" {
			addr = t.cluster.Addrs()[0]
		}
		// A file that is named by its path takes its imports from the module of -C.
		source, err := filepath.Abs("benchmarks/interfaces/caller/main.go")
		return dev.Child(ctx, "go", "run", "-C", t.checkout, source, way, addr), err
	}
}

func pythonCaller(way string) caller {
	return func(ctx context.Context, t *trial, gateway string) (*exec.Cmd, error) {
		cmd := dev.Child(ctx, "/usr/bin/python3", "-B", "clients/python/tests/timing.py", way, gateway)
		cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(t.checkout, "clients/python/src"))
		return cmd, nil
	}
}

func javaCaller(ctx context.Context, t *trial, gateway string) (*exec.Cmd, error) {
	classes := t.dir
	for _, library := range []string{"core", "databind", "annotations"} {
		classes += ":/usr/share/java/jackson-" + library + ".jar"
	}
	sources, err := filepath.Glob(filepath.Join(t.checkout, "clients/java/src/main/java/io/github/latelydb/lately/*.java"))
	if err != nil {
		return nil, err
	}
	args := append(sources, "clients/java/src/test/java/io/github/latelydb/lately/test/Timing.java", "-encoding", "UTF-8", "-cp", classes, "-d", t.dir)
	if out, err := dev.Child(ctx, "javac", args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("javac: %w\n%s", err, out)
	}
	cmd := dev.Child(ctx, "java", "-cp", classes, "io.github.latelydb.lately.test.Timing", gateway)
	cmd.Env = append(os.Environ(), "LC_ALL=C.UTF-8") // Java decodes its arguments by the locale
	return cmd, nil
}
