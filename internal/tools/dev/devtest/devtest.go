// Package devtest gives tests the lately binary, and clusters of real processes that clean up after themselves.
package devtest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

// Binary returns the path of a lately program built from the present source. With -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Example is Binary for the program in a directory of examples/.
func Example(t testing.TB, name string) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildShared("example-"+name, func(root, path string) error {
		return errors.Join(dependOnSource(root), compile(root, "./examples/"+name, path))
	})
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// BinaryImporting is Binary with one more package, whose init function can replace a part of the program.
func BinaryImporting(t testing.TB, importPath string) string {
	t.Helper()
	skipIfShort(t)
	source, overlay := filepath.Join(t.TempDir(), "import.go"), filepath.Join(t.TempDir(), "overlay.json")
	path, err := buildShared("lately-with-"+filepath.Base(importPath), func(root, path string) error {
		added := filepath.Join(root, mainPackage, "testimport.go")
		return errors.Join(
			dependOnSource(root),
			os.WriteFile(source, fmt.Appendf(nil, "package main\nimport _ %q\n", importPath), 0o600),
			os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, added, source), 0o600),
			compile(root, mainPackage, path, "-overlay", overlay),
		)
	})
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func skipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs real processes")
	}
}

var build = sync.OnceValues(func() (string, error) {
	return buildShared("lately", func(root, path string) error {
		if err := dependOnSource(root); err != nil {
			return err
		}
		return compile(root, mainPackage, path)
	})
})

// buildShared puts a program in bin/test, where the tests of all packages share it and none has to delete it.
func buildShared(name string, build func(root, path string) error) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// GOFLAGS=-race builds the programs with the race detector, and they must not replace those of a run without it.
	if slices.Contains(strings.Fields(os.Getenv("GOFLAGS")), "-race") {
		name += "-race"
	}
	path := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	return path, build(root, path)
}

const mainPackage = "./cmd/lately"

// compile leaves the profile out, since a guided build compiles every dependency again.
func compile(source, pkg, path string, flags ...string) error {
	return run(source, slices.Concat([]string{"go", "build", "-buildvcs=false", "-pgo=off", "-o", path}, flags, []string{pkg})...)
}

func run(dir string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, out)
	}
	return nil
}

// dependOnSource lists the programs' directories. "go test" notes that, and so won't reuse a result after a change
// to code that only a program imports.
func dependOnSource(root string) error {
	for _, dir := range []string{"cmd", "examples", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	_, err := os.ReadDir(root)
	return err
}

// Launch starts a cluster for a TestMain, which must destroy it.
func Launch(ctx context.Context, options dev.Options) (cluster *dev.Cluster, err error) {
	options.Binary, err = build()
	if err != nil {
		return nil, err
	}
	return dev.Start(ctx, options)
}

// Start starts a cluster that is destroyed when the test ends. If the test fails, it shows the nodes' logs.
func Start(t testing.TB, options dev.Options) *dev.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := dev.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, p := range cluster.Processes() {
				t.Logf("the log of %s ends:\n%s", p.Name, p.LogTail())
			}
		}
		if err := cluster.Destroy(); err != nil {
			t.Error(err)
		}
	})
	if !options.NoInit {
		if err := cluster.WaitAtRest(ctx); err != nil {
			t.Fatal(err)
		}
	}
	return cluster
}
