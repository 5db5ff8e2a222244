package security

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownARenewalInAnUntouchedDirectoryUsesTheReplacedAuthority(t *testing.T) {
	bug := knownbug.Open(t, "a-renewal-uses-the-replaced-authority")
	untouched, _ := issue(t)
	onNodes, _ := issue(t) // under the authority that replaced the first
	if _, err := Issue(untouched, nil, time.Hour); err != nil {
		return // a refusal is right
	}
	certificate := filepath.Join(NodeDir, nodeFile)
	write(onNodes, certificate, must(os.ReadFile(filepath.Join(untouched, certificate))))
	if _, err := Load(onNodes); err != nil {
		bug.Errorf("the renewal succeeded, and a node refuses its certificate: %v", err)
	}
}
