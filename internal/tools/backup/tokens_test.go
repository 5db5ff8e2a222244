package backup

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
)

// The node that a backup asks may have other first tokens than the founders had, and then lists none of theirs as revoked.
func TestAFirstTokenWhoseNameTheBackupLacksWasRevoked(t *testing.T) {
	m := Manifest{Tokens: []admin.TokenName{{Name: "admin", Fingerprint: "a"}, {Name: "read", Fingerprint: "r"}}}
	for first, want := range map[string]bool{"write": true, "read": false} {
		if got := m.wasRevoked(admin.TokenName{Name: first, Fingerprint: "other"}); got != want {
			t.Errorf("%s was revoked: %v, want %v", first, got, want)
		}
	}
}
