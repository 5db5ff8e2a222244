// Package slowtest keeps "go test -short" quick without taking tests from the race detector, which .ci/run
// gives most packages only with -short.
package slowtest

import "testing"

// SkipUnlessRace skips a test under -short, unless the race detector is on. It is for tests that take
// a third of a second to a few seconds. A slower test checks testing.Short itself.
func SkipUnlessRace(t testing.TB) {
	t.Helper()
	if testing.Short() && !race {
		t.Skip("slow")
	}
}
