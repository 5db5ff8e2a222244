package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/tools/subprocess"
)

// startLead is the time that children get to read their start time.
const startLead = 300 * time.Millisecond

// child is a process of the runner's that says when it is ready. A load process then waits for its start time.
type child struct {
	process *os.Process
	in      io.Writer
	out     *bufio.Reader
	killed  atomic.Bool // so its end is no failure
}

// spawn starts a load process.
func (c *runner) spawn(ctx context.Context, group *errgroup.Group, worker worker, result string) (*child, error) {
	t := c.traffic
	if worker.isBot {
		t.Ledger = c.botLedger
	}
	args := c.subcommand("drive", "--worker", worker.name, "--start-at", "-", "--watch=false", "--out", result)
	cmd := c.cluster.Endpoint().command(ctx, c.self[0], append(append(args, worker.args...), t.args()...)...)
	return startChild(group, cmd, worker)
}

// startChild has group wait for cmd, and fail if it does.
func startChild(group *errgroup.Group, cmd *exec.Cmd, worker worker) (*child, error) {
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", worker.threads))
	var log strings.Builder
	cmd.Stderr = &log
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	ended, err := subprocess.StartWith(cmd, worker.cpus, worker.prepare)
	if err != nil {
		return nil, err
	}
	c := &child{process: cmd.Process, in: in, out: bufio.NewReader(out)}
	group.Go(func() error {
		if err := <-ended; err != nil && !c.killed.Load() {
			return fmt.Errorf("load process %s: %w\n%s", worker.name, err, log.String())
		}
		return nil
	})
	return c, nil
}

// runnersPipe returns a child's standard input, which it then reads through Go's poller. In a blocking read, a goroutine keeps
// its processor for up to 20 ms, and so would stall a child that has only one.
func runnersPipe() (*os.File, error) {
	err := syscall.SetNonblock(syscall.Stdin, true)
	return os.NewFile(uintptr(syscall.Stdin), "stdin"), err
}

// awaitChildren returns once all are ready. If one has ended instead, its group has the reason.
func awaitChildren(children []*child) error {
	for _, c := range children {
		if line, _ := c.out.ReadString('\n'); line != readyLine {
			return errors.New("a load process didn't start")
		}
	}
	return nil
}

func (c *child) startAt(start time.Time) { fmt.Fprintln(c.in, start.Format(time.RFC3339Nano)) }

func (c *child) kill() {
	c.killed.Store(true)
	_ = c.process.Kill() // fails only if it has ended
}
