// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is named TestKnown..., and reports its set-up to t, as any test does. Its last step hands the one mismatch that the bug
// causes to Expect.
package knownbug

import "testing"

// Expect skips the test with the bug's description if the bug shows. Otherwise the test fails, so that no mark outlives its bug.
// The page is the bug's file in the journal.
func Expect(t testing.TB, page string, shows bool, format string, args ...any) {
	t.Helper()
	if !shows {
		t.Fatalf("the bug of %s no longer shows: make this an ordinary test, and remove the bug from the README and docs/known-issues.md", page)
	}
	t.Skipf("known bug (%s): "+format, append([]any{page}, args...)...)
}
