package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/tools/subprocess"
)

// Process describes one node, as cluster.json does. Running Argv starts it again.
type Process struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	PID  int      `json:"pid"`
	HTTP string   `json:"http"`
	Data string   `json:"data"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`
}

// child is one run of a node.
type child struct {
	process  *os.Process
	exited   chan struct{}
	err      error // why it exited; set before exited is closed
	state    *os.ProcessState
	expected atomic.Bool // the Cluster is ending it
}

// spawn starts p's argv, confined to cpus if there are any, with its output appended to p's log.
func spawn(p Process, env []string, cpus []int, prepare func() error) (*child, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := Child(context.Background(), p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), env...)
	ended, err := subprocess.StartWith(cmd, cpus, prepare)
	if err != nil {
		return nil, fmt.Errorf("starting %s: %w", p.Name, err)
	}
	c := &child{process: cmd.Process, exited: make(chan struct{})}
	go func() {
		c.err = <-ended
		c.state = cmd.ProcessState
		close(c.exited)
	}()
	return c, nil
}

func (c *child) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

func (c *child) signal(signal os.Signal) error {
	if err := c.process.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	return awaitStop(c.process.Pid)
}

// kill returns once the process is gone.
func (c *child) kill() error {
	c.expected.Store(true)
	if err := c.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-c.exited
	return nil
}

// askToStop waits until the children have stopped by themselves, or the grace has passed.
func askToStop(children []*child, grace time.Duration) {
	for _, c := range children {
		c.expected.Store(true)
		_ = c.process.Signal(syscall.SIGTERM) // fails if it has exited
		_ = c.process.Signal(syscall.SIGCONT) // a paused one couldn't obey
	}
	timeout := time.After(grace)
	for _, c := range children {
		select {
		case <-c.exited:
		case <-timeout:
			return
		}
	}
}

// LogTail returns the last lines that the node has written, for an error message.
func (p Process) LogTail() string {
	text, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-20):], "\n")
}

// Command prepares a run of the cluster's program that takes no address or credentials from the environment. Like a
// node, it ends with this process.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := Child(ctx, c.options.Binary, args...)
	cmd.Env = append(os.Environ(), "LATELY_ADDR=", "LATELY_TOKEN=", "LATELY_CA=")
	return cmd
}

// Child is exec.CommandContext, for a program that ends with this process, and doesn't get a terminal's Ctrl-C.
func Child(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	subprocess.EndWithThread(cmd)
	return cmd
}

func absoluteBinary(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
