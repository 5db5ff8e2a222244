package devtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// releasedCommit is the first release, whose data and clusters every later one must take over.
const releasedCommit = "9dbbff6c4003066ed6dcead02b36f9e23f14cd33"

var errNoHistory = errors.New("this checkout lacks the first release; get it with \"git fetch --unshallow\"")

// Released returns the path of the first release's program, built from the repository's history. Without that
// history the test is skipped, unless $CI is set: then it fails.
func Released(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildReleased()
	if errors.Is(err, errNoHistory) && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildReleased = sync.OnceValues(func() (string, error) {
	return buildShared("lately-"+releasedCommit[:7], func(root, path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		source, err := os.MkdirTemp("", "lately-released-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(source) }()
		archive := filepath.Join(source, "source.tar")
		if err := run(root, "git", "archive", "--output", archive, releasedCommit); err != nil {
			return fmt.Errorf("%w: %w", errNoHistory, err)
		}
		if err := run(source, "tar", "-xf", archive); err != nil {
			return err
		}
		if err := compile(source, mainPackage, path+".draft"); err != nil {
			return err
		}
		return os.Rename(path+".draft", path)
	})
})
