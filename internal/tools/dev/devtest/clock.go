package devtest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

// Clocks sets the wall clocks by which running nodes stamp, expire and checkpoint their shards. A node's HTTP
// interface and its log keep the machine's time.
type Clocks struct {
	t   testing.TB
	dir string
}

// shiftSource joins the node's package. It takes each shift from a file that has the process's ID for its name, and
// deletes the file to say so.
const shiftSource = `package eventloop

import ("fmt"; "os"; "sync/atomic"; "time")

var wallShift atomic.Int64

func init() {
	path := fmt.Sprint(os.Getenv("DEVTEST_CLOCKS"), "/", os.Getpid())
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			text, _ := os.ReadFile(path)
			if shift, err := time.ParseDuration(string(text)); err == nil {
				wallShift.Store(shift.Milliseconds())
				os.Remove(path)
			}
		}
	}()
}
`

// WithClocks changes options to run a program whose clock can be set.
func WithClocks(t testing.TB, options *dev.Options) Clocks {
	t.Helper()
	skipIfShort(t)
	dir := t.TempDir()
	clock, shift, overlay := filepath.Join(dir, "clock.go"), filepath.Join(dir, "shift.go"), filepath.Join(dir, "overlay.json")
	path, err := buildShared("lately-with-clocks", func(root, path string) error {
		original, added := filepath.Join(root, "internal/eventloop/clock.go"), filepath.Join(root, "internal/eventloop/testshift.go")
		source, err := os.ReadFile(original)
		return errors.Join(
			err,
			dependOnSource(root),
			os.WriteFile(clock, bytes.ReplaceAll(source, []byte(".UnixMilli()"), []byte(".UnixMilli() + wallShift.Load()")), 0o600),
			os.WriteFile(shift, []byte(shiftSource), 0o600),
			os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q, %q: %q}}`, original, clock, added, shift), 0o600),
			compile(root, mainPackage, path, "-overlay", overlay),
		)
	})
	if err != nil {
		t.Fatal(err)
	}
	options.Binary, options.Env = path, append(options.Env, "DEVTEST_CLOCKS="+dir)
	return Clocks{t, dir}
}

// Set puts the nodes' clocks so far ahead of the machine's, and returns once each node has taken that.
func (c Clocks) Set(ahead time.Duration, nodes ...dev.Process) {
	c.t.Helper()
	for _, node := range nodes {
		path := filepath.Join(c.dir, fmt.Sprint(node.PID))
		err := os.WriteFile(path, []byte(ahead.String()), 0o600)
		for giveUp := time.Now().Add(time.Minute); err == nil && time.Now().Before(giveUp); time.Sleep(time.Millisecond) {
			_, err = os.Stat(path)
		}
		if !errors.Is(err, os.ErrNotExist) {
			c.t.Fatalf("%s didn't set its clock (%v)", node.Name, err)
		}
	}
}
