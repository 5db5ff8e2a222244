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
