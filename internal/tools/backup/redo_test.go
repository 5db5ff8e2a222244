package backup

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestTheTokenStepNamesEveryDifference(t *testing.T) {
	admin := shardmap.Token{Name: "admin", Hash: "aaaaaaaaaaaa"}
	before := []shardmap.Token{admin, {Name: "write", Hash: "rotated-rotated"}, {Name: "checkout", Hash: "cccccccccccc", Rights: []string{"read", "write"}}}
	first := []shardmap.Token{admin, {Name: "write", Hash: "wwwwwwwwwwww"}, {Name: "read", Hash: "rrrrrrrrrrrr"}}
	_, got, _ := strings.Cut(tokenStep(TokenNames(before), TokenNames(first)), "\n  ")
	const want = `lately token revoke read   # it was not valid at the backup
  # write is now the token from lately certs, and was another at the backup
  lately token create checkout --rights read,write`
	if got != want {
		t.Errorf("got\n  %s", got)
	}
}
