package daemon_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// restartOnEmptyDisks readies the same nodes for a restore.
func (c *cluster) restartOnEmptyDisks() {
	names := []string{"n1", "n2", "n3"}
	for _, name := range names {
		c.wipe(name)
	}
	c.restart(names...)
}

var printedToken = regexp.MustCompile(`lately_\w+`)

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

	c.restartOnEmptyDisks()
	restore := []string{"restore", backup, "--token", first["admin"], "--keep-tokens"}
	c.fails("had been revoked before the backup", append(restore, "read,write")...)
	c.fails("had been revoked before the backup", append(restore, "admin")...)
	c.fails("no first token named", append(restore, "raed")...)
	printed := c.succeeds(append(restore, "read")...)
	newAdmin := printedToken.FindString(printed)
	if newAdmin == "" || !strings.Contains(printed, "lately token create write --rights read,write") {
		t.Fatalf("the restore printed:\n%s", printed)
	}
	for name, want := range map[string]api.Code{"admin": api.CodeUnauthenticated, "write": api.CodeUnauthenticated, "read": ""} {
		if got := c.refusalOf(first[name], newAdmin); got != want {
			t.Errorf("the first token %s got %q, want %q", name, got, want)
		}
	}
	c.succeeds("token", "create", "write", "--rights", "read,write", "--token", newAdmin)
	if got := c.refusalOf(first["write"], newAdmin); got != api.CodeUnauthenticated {
		t.Errorf("after the printed step, the first token write got %q", got)
	}
}

func TestARestoreKeepsATokenRevokedAfterItsBackup(t *testing.T) {
	c, _, first := startSecure(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeeds("backup", backup)
	c.succeeds("token", "revoke", "write")
	c.succeeds("token", "create", "second", "--rights", "admin")
	c.succeeds("token", "revoke", "admin")

	c.restartOnEmptyDisks()
	printed := c.succeeds("restore", backup, "--token", first["admin"])
	newAdmin := printedToken.FindString(printed)
	if newAdmin == "" || !strings.Contains(printed, "lately token create write --rights") {
		t.Fatalf("the restore printed:\n%s", printed)
	}
	for _, name := range []string{"write", "admin"} {
		if got := c.refusalOf(first[name], newAdmin); got != api.CodeUnauthenticated {
			t.Errorf("the revoked token %s got %q", name, got)
		}
	}
	successor := strings.TrimSpace(c.succeeds("token", "create", "write", "--rights", "read,write", "--token", newAdmin))
	c.save(c.dial(successor))
}

func TestARestoreThatCannotPrintTheNextAdminTokenKeepsTheFirst(t *testing.T) {
	c, _, first := startSecure(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeeds("backup", backup)
	c.restartOnEmptyDisks()

	readOnly, err := os.Open(os.DevNull)
	c.must(err)
	defer readOnly.Close()
	var complaint strings.Builder
	restore := c.command("restore", backup, "--token", first["admin"])
	restore.Stdout, restore.Stderr = readOnly, &complaint
	if err := restore.Run(); err == nil || !strings.Contains(complaint.String(), "printing the new admin token") {
		t.Fatalf("the restore gave %v: %s", err, &complaint)
	}
	c.fails("if an earlier run printed an admin token", "restore", backup, "--token", "lately_unknown")

	newAdmin := printedToken.FindString(c.succeeds("restore", backup, "--token", first["admin"]))
	if list := c.succeeds("token", "list", "--token", newAdmin); strings.Count(list, "restored-") != 1 {
		t.Errorf("want only the printed token, and got:\n%s", list)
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

// The client has no connection yet, as to a shard's new primary, and the nodes have restarted since the revocation.
func TestATokenThatWasJustRevokedFlagsNoAnswer(t *testing.T) {
	c, _, first := startSecure(t)
	sender, reader, event := c.dial(first["write"]), c.dial(first["read"]), (&cluster{}).nextRound()[0]
	c.succeeds("token", "revoke", "write")
	c.awaitToken(first["write"], api.CodeUnauthenticated)
	c.restart("n1", "n2", "n3")
	c.must(c.WaitReady(c.ctx()))
	c.awaitToken(first["write"], api.CodeUnauthenticated)
	isDenied := func(err error) bool {
		return codeOf(err) == api.CodeForbidden || codeOf(err) == api.CodeUnauthenticated
	}

	updates, _, _, _ := sender.Codec().NewEncoder().AppendCheckEvent(nil, nil, &event)
	for _, update := range updates {
		var missing codec.Missing
		sender.Codec().AddMissing(&missing, update)
		if _, err := sender.Submit(c.ctx(), update.Shard, missing.Command()); !isDenied(err) {
			t.Errorf("a mark gave %v", err)
		}
	}
	c.await("a complete answer", func(*admin.Status) bool {
		answers, err := askAll(c.ctx(), reader)
		return err == nil && answers[0].Complete
	})
	if _, err := sender.Record(c.ctx(), event); !isDenied(err) {
		t.Errorf("a write gave %v", err)
	}
	if _, err := askAll(c.ctx(), sender); !isDenied(err) {
		t.Errorf("a check gave %v", err)
	}
	var clientMap json.RawMessage
	c.must(c.Admin().Call(c.ctx(), http.MethodGet, "/v1/map", nil, &clientMap))
	if strings.Contains(string(clientMap), security.HashToken(first["write"])) {
		t.Error("the map shows the token's hash")
	}
}

// A wrong token makes a node pause its look-ups, as one that is being rotated out does.
func TestEveryNodeHasAChangeOfTokensWhenItsCallReturns(t *testing.T) {
	c, _, _ := startSecure(t)
	operator := c.Admin()
	var nodes []*admin.Client
	for _, addr := range c.Addrs() {
		nodes = append(nodes, operator.At(addr))
	}
	want := func(token string, code api.Code) {
		t.Helper()
		for i, node := range nodes {
			if got := codeOf(node.As(token).Call(c.ctx(), http.MethodGet, "/v1/token", nil, nil)); got != code {
				t.Errorf("n%d answered %q, want %q", i+1, got, code)
			}
		}
	}
	want("lately_wrong", api.CodeUnauthenticated)
	for range 5 {
		token, record, err := security.NewToken("service", "read")
		c.must(err)
		c.must(operator.AddToken(c.ctx(), record))
		want(token, "")
		c.must(operator.RevokeToken(c.ctx(), record.Name))
		want(token, api.CodeUnauthenticated)
	}

	if printed := c.succeeds("token", "revoke", "read"); printed != "Revoked read.\n" {
		t.Errorf("with every node up, it printed %q", printed)
	}
	c.kill("n3")
	if printed := c.succeeds("token", "revoke", "write"); !strings.Contains(printed, "hear from the others: n3.") {
		t.Errorf("with n3 down, it printed %q", printed)
	}
}
