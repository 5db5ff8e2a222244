package backup

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func TestTheTokenStepNamesEveryDifference(t *testing.T) {
	same := admin.TokenName{Name: "admin", Fingerprint: "a"}
	before := []admin.TokenName{same, {Name: "read"}, {Name: "write", Fingerprint: "rotated"}, {Name: "checkout", Fingerprint: "c", Rights: []string{"read", "write"}}}
	first := []admin.TokenName{same, {Name: "write", Fingerprint: "w"}, {Name: "read", Fingerprint: "r"}}
	_, got, _ := strings.Cut(tokenStep(before, first), "\n  ")
	const want = `# read is now the token from lately certs; if you had replaced that, revoke it and create it again
  # write is now the token from lately certs, and was another at the backup
  lately token create checkout --rights read,write`
	if got != want {
		t.Errorf("got\n  %s", got)
	}
}

func TestABackupWithoutFingerprintsRevokesTheNamesThatItLacks(t *testing.T) {
	m := &Manifest{Tokens: []admin.TokenName{{Name: "admin"}}}
	if m.wasRevoked(admin.TokenName{Name: "admin", Fingerprint: "a"}) || !m.wasRevoked(admin.TokenName{Name: "read", Fingerprint: "r"}) {
		t.Error("only read should count as revoked")
	}
}

// The node that a backup asks may have other first tokens than the founders had, and then lists none of theirs as revoked.
func TestAFirstTokenWhoseNameTheBackupLacksWasRevoked(t *testing.T) {
	m := Manifest{Tokens: []admin.TokenName{{Name: "admin", Fingerprint: "a"}, {Name: "read", Fingerprint: "r"}}}
	for first, want := range map[string]bool{"write": true, "read": false} {
		if got := m.wasRevoked(admin.TokenName{Name: first, Fingerprint: "other"}); got != want {
			t.Errorf("%s was revoked: %v, want %v", first, got, want)
		}
	}
}
