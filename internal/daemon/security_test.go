package daemon_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// startSecure gives a cluster with TLS, its credentials directory, and its first tokens by name.
func startSecure(t *testing.T, flags ...string) (*cluster, string, map[string]string) {
	dir, tokens := t.TempDir(), map[string]string{}
	_, err := security.Issue(dir, nil, time.Hour)
	for _, name := range []string{"admin", "write", "read"} {
		text, readErr := os.ReadFile(filepath.Join(dir, name+".token"))
		tokens[name], err = strings.TrimSpace(string(text)), errors.Join(err, readErr)
	}
	ca := filepath.Join(dir, security.CAFile)
	config, caErr := security.ClientTLS(ca)
	if err := errors.Join(err, caErr); err != nil {
		t.Fatal(err)
	}
	c := start(t, dev.Options{Nodes: 3, Token: tokens["admin"], TLS: config, NodeArgs: inZones(append(flags, "--certs", filepath.Join(dir, security.NodeDir))...)})
	c.env = []string{"LATELY_CA=" + ca, "LATELY_TOKEN=" + tokens["admin"]}
	return c, dir, tokens
}

func codeOf(err error) api.Code {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return ""
}

func TestEachCallNeedsItsRight(t *testing.T) {
	c, _, tokens := startSecure(t)
	tokens["none"], tokens["wrong"] = "", "lately_WRONG"
	for call, allowed := range map[string]string{
		"GET /healthz": "none wrong read write admin", "GET /readyz": "none wrong read write admin",
		"GET /v1/token": "read write admin",
		"GET /v1/map":   "read write admin", "GET /v1/schema": "read write admin", "GET /metrics": "read write admin",
		"GET /v1/admin/status": "read write admin", "POST /v1/check": "read write admin", "POST /v1/events": "write admin",
		"POST /v1/import": "admin", "POST /v1/erase": "admin", "POST /v1/jobs": "admin", "GET /debug/pprof/heap": "admin",
		"GET /v1/admin/identity": "admin", "POST /v1/admin/reserve": "admin", "POST /v1/admin/init": "admin",
		"POST /v1/admin/schema": "admin", "GET /v1/admin/backup": "admin", "POST /v1/admin/finish-restore": "admin",
		"GET /v1/admin/tokens": "admin", "POST /v1/admin/tokens": "admin", "DELETE /v1/admin/tokens/x": "admin",
		"POST /v1/admin/nodes/x/drain": "admin", "DELETE /v1/admin/nodes/x": "admin", "POST /v1/admin/recovery": "admin",
		"POST /v1/peer/map": "", "POST /v1/peer/join": "", "POST /v1/peer/propose": "", "POST /v1/peer/recover": "",
		"POST /v1/admin/give-up": "admin", "POST /v1/peer/vouch": "", "POST /v1/peer/trust-clock": "", "POST /v1/peer/missed": "",
		"POST /v1/admin/end-lease": "admin", "POST /v1/admin/release-standbys": "admin",
		"POST /v1/admin/takeover": "admin", "POST /v1/admin/replace": "admin", "POST /v1/admin/revocations": "admin",
		"POST /v1/peer/silence": "", "POST /v1/peer/heat": "", "GET /v1/peer/report": "",
	} {
		method, path, _ := strings.Cut(call, " ")
		for name, token := range tokens {
			caller := admin.NewClient(c.Addrs()[:1], token, c.options.TLS)
			err := caller.Call(c.ctx(), method, path, nil, nil)
			caller.Close()
			if refused := codeOf(err) == api.CodeUnauthenticated || codeOf(err) == api.CodeForbidden; refused == strings.Contains(allowed, name) {
				t.Errorf("%s with the token %q gave %v", call, name, err)
			}
		}
	}

	if _, err := c.dial(tokens["read"]).Record(c.ctx(), (&cluster{}).nextRound()...); codeOf(err) != api.CodeForbidden {
		t.Errorf("a write with a read token gave %v", err)
	}
	dialer := wire.Dialer{TLS: c.options.TLS, Token: tokens["admin"], Cluster: c.currentMap().Cluster, From: 2}
	_, err := dialer.Dial(c.ctx(), c.Addrs()[0], 1, wire.Log)
	if refusal, ok := errors.AsType[*wire.RefusedError](err); !ok || refusal.StatusCode != http.StatusForbidden {
		t.Errorf("a node's stream without a certificate gave %v", err)
	}
	for _, path := range []string{"/v1/map", "/v1/admin/status", "/v1/admin/tokens"} {
		var reply json.RawMessage
		c.must(c.Admin().Call(c.ctx(), http.MethodGet, path, nil, &reply))
		if strings.Contains(string(reply), security.HashToken(tokens["admin"])) {
			t.Errorf("%s shows a token's hash", path)
		}
	}
}

// awaitToken waits until every node answers the token with the code, or accepts it if that is empty.
func (c *cluster) awaitToken(token string, code api.Code) {
	for _, addr := range c.Addrs() {
		caller := admin.NewClient([]string{addr}, token, c.options.TLS)
		c.await("the token to reach "+addr, func(*admin.Status) bool {
			_, err := caller.Schema(c.ctx())
			return codeOf(err) == code
		})
		caller.Close()
	}
}

func TestRevocationReachesOpenConnectionsAndOutlastsRestarts(t *testing.T) {
	c, _, tokens := startSecure(t)
	token := strings.TrimSpace(c.succeeds("token", "create", "shop", "--rights", "read,write"))
	c.awaitToken(token, "")
	client := c.dial(token)
	c.save(client)

	c.succeeds("token", "revoke", "shop")
	c.succeeds("token", "revoke", "write")
	c.fails("last admin token", "token", "revoke", "admin")
	c.awaitToken(token, api.CodeUnauthenticated)
	if _, err := askAll(c.ctx(), client); codeOf(err) != api.CodeForbidden && codeOf(err) != api.CodeUnauthenticated {
		t.Errorf("a check with a revoked token gave %v", err)
	}

	c.wipe("n2")
	c.restart("n1", "n2")
	c.must(c.WaitReady(c.ctx()))
	c.awaitToken(tokens["write"], api.CodeUnauthenticated)
	c.verify(c.dial(tokens["read"]))
	for _, p := range c.Processes() {
		log, err := os.ReadFile(p.Log)
		c.must(err)
		if strings.Contains(string(log), "lately_") {
			t.Errorf("the log of %s holds a token", p.Name)
		}
	}
}

func TestCertificatesAreRenewedUnderLoad(t *testing.T) {
	c, dir, _ := startSecure(t)
	c.underLoad(func() {
		c.succeeds("certs", dir, "--days", "90")
		for _, addr := range c.Addrs() {
			c.await("the new certificate at "+addr, func(*admin.Status) bool {
				conn, err := tls.Dial("tcp", addr, c.options.TLS)
				c.must(err)
				defer conn.Close()
				return time.Until(conn.ConnectionState().PeerCertificates[0].NotAfter) > 24*time.Hour
			})
		}
		c.add(1)
		c.awaitSettled(4)
	})
}

func TestTheStatusWarnsOfARenewalUnderAnotherAuthority(t *testing.T) {
	c, dir, _ := startSecure(t)
	replaced, certificate := t.TempDir(), filepath.Join("node", "node.pem")
	c.succeeds("certs", replaced)
	c.must(os.Rename(filepath.Join(replaced, certificate), filepath.Join(dir, certificate)))
	says := func(s *admin.Status, text string) bool { return strings.Contains(strings.Join(s.Notes, "\n"), text) }
	c.await("a note", func(s *admin.Status) bool { return says(s, "n1, n2 and n3 can't use their certificate files") })
	c.succeeds("certs", dir)
	c.await("the note's end", func(s *admin.Status) bool { return !says(s, "certificate") })
	c.kill("n1")
	c.restart("n1")
	c.awaitSettled(3)
}

// Until a node has entered its cluster it knows only the first tokens, and a client takes 401 as final.
func TestANodeThatIsNoMemberYetDoesNotTurnALaterTokenAway(t *testing.T) {
	c, dir, tokens := startSecure(t)
	token := strings.TrimSpace(c.succeeds("token", "create", "shop", "--rights", "read,write"))
	c.awaitToken(token, "")
	c.save(c.dial(tokens["write"]))

	c.kill("n1")
	c.runNode("--name", "waiting", "--data", t.TempDir(), "--listen", c.Addrs()[0], "--certs", dir)
	client := c.dial(token)
	c.save(client)
	c.verify(client)
}

// The node is left to itself for a moment, so that no gossip can bring the token first.
func TestARestartedNodeDoesNotTurnATokenAwayThatItMissed(t *testing.T) {
	c, _, tokens := startSecure(t)
	c.kill("n3")
	token := strings.TrimSpace(c.succeeds("token", "create", "shop", "--rights", "read"))
	ask := func(token string) error {
		caller := admin.NewClient([]string{c.Processes()[2].HTTP}, token, c.options.TLS)
		defer caller.Close()
		return caller.Call(c.ctx(), http.MethodGet, "/v1/schema", nil, nil)
	}
	signalOthers := func(signal syscall.Signal) { c.must(errors.Join(c.Signal(0, signal), c.Signal(1, signal))) }

	signalOthers(syscall.SIGSTOP)
	c.restart("n3")
	for ctx := c.ctx(); ask(tokens["read"]) != nil; time.Sleep(10 * time.Millisecond) {
		c.must(ctx.Err())
	}
	code := codeOf(ask(token))
	signalOthers(syscall.SIGCONT)
	if code != api.CodeUnavailable {
		t.Errorf("a node that has heard from no peer answered a new token with %q", code)
	}
	c.awaitToken(token, "")
	c.awaitToken("lately_WRONG", api.CodeUnauthenticated)
}

func TestANewTokenWorksOnEveryNodeAtOnce(t *testing.T) {
	c, _, _ := startSecure(t)
	c.add(3)
	c.awaitSettled(6)
	for _, name := range []string{"a", "b", "c"} {
		token := strings.TrimSpace(c.succeeds("token", "create", name, "--rights", "read"))
		for _, addr := range slices.Backward(c.Addrs()) {
			caller := admin.NewClient([]string{addr}, token, c.options.TLS)
			_, err := caller.Schema(c.ctx())
			caller.Close()
			c.must(err)
		}
	}
}
