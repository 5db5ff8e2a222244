//go:build real

// Package servers runs Apache Kafka, Kafka Connect with Debezium, and PostgreSQL on loopback ports, for tests.
// ".ci/run real" installs them.
package servers

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// startTimeout allows for a Java program that starts on a crowded machine.
const startTimeout = 5 * time.Minute

// Settings are a server's or a connector's, by the names in its manual.
type Settings map[string]string

func (s Settings) with(more Settings) Settings {
	all := maps.Clone(s)
	maps.Copy(all, more)
	return all
}

func (s Settings) write(t testing.TB, path string) {
	t.Helper()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s)) {
		fmt.Fprintf(&text, "%s=%s\n", name, s[name])
	}
	must(t, os.WriteFile(path, []byte(text.String()), 0o600))
}

// An Owner decides how long servers live. A test is one, and Shared is another.
type Owner interface{ Cleanup(func()) }

// Shared owns the servers that several tests use. TestMain closes it.
type Shared struct{ cleanups []func() }

func (s *Shared) Cleanup(f func()) { s.cleanups = append(s.cleanups, f) }

// Close stops the servers, the newest first, and removes their files.
func (s *Shared) Close() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

// Process is a server that a test may kill, pause and start again.
type Process struct {
	command func() *exec.Cmd
	isReady func() error
	logPath string

	running *exec.Cmd
	ended   <-chan error
}

// Start runs the server on the files that it had, and returns once it serves.
func (p *Process) Start(t testing.TB) {
	t.Helper()
	p.launch(t)
	p.await(t, "to start", p.isReady)
}

func (p *Process) launch(t testing.TB) {
	t.Helper()
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer log.Close()
	cmd := p.command()
	cmd.Stdout, cmd.Stderr = log, log
	p.ended, err = subprocess.Start(cmd, nil)
	must(t, err)
	p.running = cmd
}

// await polls until a condition gives no error, and fails the test with the server's log if that takes too long or the server ends.
func (p *Process) await(t testing.TB, what string, condition func() error) {
	t.Helper()
	deadline := time.Now().Add(startTimeout)
	for err := condition(); err != nil; err = condition() {
		if len(p.ended) > 0 || time.Now().After(deadline) {
			log := p.Log()
			t.Fatalf("waited in vain for a server %s: %v\nIts log ends:\n%s", what, err, log[max(0, len(log)-8000):])
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// Signal sends one that doesn't end the server, such as SIGSTOP.
func (p *Process) Signal(t testing.TB, signal syscall.Signal) {
	t.Helper()
	must(t, p.running.Process.Signal(signal))
}

// Stop sends a signal that ends the server, and waits for that. It does nothing if the server has been stopped.
func (p *Process) Stop(signal syscall.Signal) {
	if p.running != nil {
		_ = p.running.Process.Signal(signal) // it may have ended by itself
		<-p.ended                            //nolint:errcheck // the signal is its error
		p.running = nil
	}
}

// Log returns the output of all of the server's runs.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.logPath) // a server that has yet to start has none
	return string(text)
}

// java returns a command that runs a class of the installed jars, with settings that keep its start short and its memory small.
func java(class string, args ...string) *exec.Cmd {
	_, source, _, _ := runtime.Caller(0)
	jars := filepath.Join(filepath.Dir(source), "..", "..", "..", "bin", "jars", "*")
	options := []string{"-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", jars, class}
	return exec.Command("java", append(options, args...)...)
}

// output runs a command to its end, and fails the test if it fails.
func output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var diagnostics strings.Builder
	cmd.Stderr = &diagnostics
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, out, &diagnostics)
	}
	return string(out)
}

func tempDir(t testing.TB, owner Owner) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "lately-server-")
	must(t, err)
	owner.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func freeAddr(t testing.TB) string {
	t.Helper()
	addr, err := dev.FreeAddr()
	must(t, err)
	return addr
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
