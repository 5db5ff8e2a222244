package server_test

import (
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/wire/api"
)

// restoreInPlace restores a backup into the same nodes, on empty disks, and gives what the command printed.
func (c *cluster) restoreInPlace(backup, token string) string {
	names := []string{"n1", "n2", "n3"}
	for _, name := range names {
		c.wipe(name)
	}
	c.restart(names...)
	return c.succeeds("restore", backup, "--token", token)
}

// refusalOf gives the code with which a node refuses a token, once it has every change.
func (c *cluster) refusalOf(token, adminToken string) api.Code {
	node := c.Admin().At(c.Addrs()[0])
	_, err := node.As(adminToken).Tokens(c.ctx())
	c.must(err)
	return codeOf(node.As(token).Call(c.ctx(), http.MethodGet, "/v1/token", nil, nil))
}

func TestARestoreKeepsRevokedTokensRevoked(t *testing.T) {
	c, _, first := startSecure(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeeds("token", "revoke", "write")
	c.succeeds("token", "create", "write", "--rights", "read,write")
	second := strings.TrimSpace(c.succeeds("token", "create", "second", "--rights", "admin"))
	c.succeeds("token", "revoke", "admin")
	c.succeeds("backup", backup, "--token", second)

	printed := c.restoreInPlace(backup, first["admin"])
	newAdmin := regexp.MustCompile(`lately_\w+`).FindString(printed)
	if newAdmin == "" || !strings.Contains(printed, "lately token create write --rights read,write") {
		t.Fatalf("the restore printed:\n%s", printed)
	}
	for name, want := range map[string]api.Code{"admin": api.CodeUnauthenticated, "write": api.CodeUnauthenticated, "read": ""} {
		if got := c.refusalOf(first[name], newAdmin); got != want {
			t.Errorf("the first token %s got %q, want %q", name, got, want)
		}
	}
}

func TestARestoreKeepsATokenRevokedAfterItsBackup(t *testing.T) {
	bug := knownbug.Open(t, "revoked-tokens-return")
	c, _, first := startSecure(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeeds("backup", backup)
	c.succeeds("token", "revoke", "write")
	c.restoreInPlace(backup, first["admin"])
	if got := c.refusalOf(first["write"], first["admin"]); got != api.CodeUnauthenticated {
		bug.Errorf("the revoked token got %q", got)
	}
}

func TestALateCopyOfItsCreationRevivesNoToken(t *testing.T) {
	c, _, first := startSecure(t)
	token, record, err := security.NewToken("service", "read")
	c.must(err)
	c.must(c.Admin().AddToken(c.ctx(), record))
	c.must(c.Admin().RevokeToken(c.ctx(), record.Name))
	if err := c.Admin().AddToken(c.ctx(), record); codeOf(err) != api.CodeInvalid {
		t.Errorf("adding it again gave %v", err)
	}
	if got := c.refusalOf(token, first["admin"]); got != api.CodeUnauthenticated {
		t.Errorf("the token got %q", got)
	}
}
