package devtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// Release names a release by its commit.
type Release string

// Every later version must open the data and backups of all Releases, and upgrade a serving cluster of LastRelease.
const (
	FirstRelease  Release = "9dbbff6"
	SecondRelease Release = "063c2de"
	ThirdRelease  Release = "18b4357"
	FourthRelease Release = "0da54a9e"
	FifthRelease  Release = "de77b3aa"
	SixthRelease  Release = "a680ff8b"
	LastRelease   Release = "1bcdac62"
)

// Releases lists them, the oldest first.
var Releases = []Release{FirstRelease, SecondRelease, ThirdRelease, FourthRelease, FifthRelease, SixthRelease, LastRelease}

// AtLeast reports whether r is the other release or a later one.
func (r Release) AtLeast(other Release) bool {
	return slices.Index(Releases, r) >= slices.Index(Releases, other)
}

var errNoHistory = errors.New("this checkout lacks the earlier releases; get them with \"git fetch --unshallow\"")

// Binary returns the path of the release's program, built from the repository's history. Without that
// history the test is skipped, unless $CI is set: then it fails.
func (r Release) Binary(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := r.build()
	if errors.Is(err, errNoHistory) && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return path
}

func (r Release) build() (string, error) {
	return buildShared("lately-"+string(r), func(root, path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		source, err := os.MkdirTemp("", "lately-released-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(source) }()
		archive := filepath.Join(source, "source.tar")
		if err := run(root, "git", "archive", "--output", archive, string(r)); err != nil {
			return fmt.Errorf("%w: %w", errNoHistory, err)
		}
		if err := run(source, "tar", "-xf", archive); err != nil {
			return err
		}
		// A race in an earlier release can't be mended, so it must not fail a test.
		if err := compile(source, mainPackage, path+".draft", "-race=false"); err != nil {
			return err
		}
		return os.Rename(path+".draft", path)
	})
}
