package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestNoKeyStaysInAMarkFileOnceItsEventsAreSaved(t *testing.T) {
	t.Parallel()
	const key = "card-of-a-leaver"
	c := start(t, dev.Options{NodeArgs: onItsOwnMachine})
	someFileHasKey := func() bool {
		marks, _ := filepath.Glob(filepath.Join(c.MarkDir(), "*.mark"))
		return slices.ContainsFunc(marks, func(path string) bool {
			contents, err := os.ReadFile(path)
			must(t, err)
			return bytes.Contains(contents, []byte(key))
		})
	}
	gateway, killGateway := c.killableGateway()
	a := c.attemptUntilKilled(gateway, key)
	eventually(t, "a tail with the key", waitTimeout, someFileHasKey)
	for node := range 3 {
		must(t, c.Kill(node))
	}
	killGateway()
	a.stop()
	a.callers.Wait()
	for node := range 3 {
		must(t, c.Restart(node))
	}
	eventually(t, "the end of the tails", waitTimeout, func() bool { return !someFileHasKey() })
}
