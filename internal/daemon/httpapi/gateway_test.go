package httpapi_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func startGateway(t *testing.T, args ...string) caller {
	return startGatewayWithLog(t, t.Output(), args...)
}

func startGatewayWithLog(t *testing.T, log io.Writer, args ...string) caller {
	cmd := exec.Command(devtest.Binary(t), append([]string{"gateway", "--listen", "127.0.0.1:0"}, args...)...)
	cmd.Stderr = log
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		_ = cmd.Process.Signal(os.Interrupt) // Wait tells if it has gone
		if err := cmd.Wait(); err != nil {
			t.Errorf("the gateway: %v", err)
		}
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return callerAt(t, strings.TrimSpace(strings.TrimPrefix(line, "listening on ")))
}

func TestGateway(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	c, card := startGateway(t, "--addr", cluster.Addrs()[1]), fresh()
	c.get("/readyz").is(200)
	c.record(payment(card)).is(200)
	node.ask(attempts(card)).values("1")
	c.with("Lately-Forward", "no").ask(attempts(card)).is(503, "error.code", "not_primary")
	c.get("/v1/nothing").is(404, "error.code", "not_found")

	// More tokens than it keeps clients for, which a cluster without credentials ignores.
	for range 70 {
		c.with("Authorization", "Bearer "+fresh()).ask(attempts(card)).values("1")
	}
	c.ask(attempts(card)).values("1")

	// It outlives the node that it was told of.
	if err := cluster.Kill(1); err != nil {
		t.Fatal(err)
	}
	c.post("/v1/check", object{"event": payment(card), "questions": []object{attempts(card)}, "timeout_ms": 10_000}).values("2")
	c.with("Authorization", "Bearer "+fresh()).ask(attempts(card)).values("2")
}

func TestAGatewayLogsAFailedCallInJSON(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	logged, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = logged.Close(), log.Close() })
	c, card := startGatewayWithLog(t, log, "--addr", cluster.Addrs()[0]), fresh()
	node.record(payment(card)).is(200)
	c.ask(attempts(card)).values("1")
	for i := range cluster.Addrs() {
		if err := cluster.Kill(i); err != nil {
			t.Fatal(err)
		}
	}
	c.with("X-Request-ID", "order-17").post("/v1/check", object{"questions": []object{attempts(card)}, "timeout_ms": 200}).is(503)

	_ = logged.SetReadDeadline(time.Now().Add(time.Minute))
	var line struct {
		Msg       string
		RequestID string `json:"request_id"`
	}
	for lines := json.NewDecoder(logged); line.RequestID != "order-17"; {
		if err := lines.Decode(&line); err != nil {
			t.Fatal(err)
		}
	}
	if line.Msg != "failed call" {
		t.Errorf("the call is logged as %q", line.Msg)
	}
}

func TestGatewayStaysOnLoopback(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), devtest.Binary(t), "gateway", "--listen", ":0").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--insecure") {
		t.Errorf("got %v: %s", err, out)
	}
}

// isRefusedBeforeItsBody begins a check and never sends its body, for which the server would have to hold memory.
func (c caller) isRefusedBeforeItsBody() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	body, unwritten := io.Pipe()
	context.AfterFunc(ctx, func() { _ = unwritten.Close() })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/v1/check", body)
	if err != nil {
		c.t.Fatal(err)
	}
	for header := range slices.Chunk(c.headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := c.client.Do(request)
	if err != nil {
		c.t.Fatalf("the server waited for the body: %v", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		c.t.Errorf("got %s, want 401", response.Status)
	}
}

func TestTokens(t *testing.T) {
	certs := t.TempDir()
	if _, err := security.Issue(certs, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	token := func(name string) string { return firstToken(t, certs, name) }
	ca := filepath.Join(certs, security.CAFile)
	clientTLS, err := security.ClientTLS(ca)
	if err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, dev.Options{
		Schema: slices.Concat(examples.Tallowmere, examples.Checkout),
		Shards: 12, Token: token("admin"), TLS: clientTLS, NodeArgs: func(int) []string { return []string{"--certs", certs} },
	})
	node := caller{t: t, url: "https://" + cluster.Addrs()[0], client: &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}}
	pem := filepath.Join(certs, "node", "node.pem") // any certificate with its key will do
	t.Setenv("LATELY_TOKEN", token("admin"))        // the gateway must not lend this to its callers
	gateway := startGateway(t, "--addr", cluster.Addrs()[0], "--ca", ca, "--tls-cert", pem, "--tls-key", pem)
	gateway.url, gateway.client = strings.Replace(gateway.url, "http:", "https:", 1), node.client

	writeOnly, record, err := security.NewToken("producer", "write")
	if err == nil {
		err = cluster.Admin().AddToken(t.Context(), record)
	}
	if err != nil {
		t.Fatal(err)
	}
	readOnlyPaths := []string{"/v1/locate?entity=card&key=c1", "/metrics"}

	for name, c := range map[string]caller{"node": node, "gateway": gateway} {
		c.run(name, func(c caller) {
			as := func(name string) caller { return c.with("Authorization", "Bearer "+token(name)) }
			card := fresh()
			erase, old := object{"entity": "card", "key": card}, history(payment(card, "time", ago(10*time.Minute)))
			as("write").record(payment(card)).is(200)

			for _, stranger := range []caller{c, c.with("Authorization", "Bearer lately_wrong")} {
				stranger.ask(attempts(card)).is(401, "error.code", "unauthenticated", "error.retryable", "false")
				stranger.record(payment(card)).is(401)
				stranger.get("/v1/locate?entity=card&key=c1").is(401)
				stranger.get("/metrics").is(401)
				stranger.isRefusedBeforeItsBody()
			}
			producer := c.with("Authorization", "Bearer "+writeOnly)
			producer.record(payment(fresh())).is(200)
			for _, path := range readOnlyPaths {
				producer.get(path).is(403, "error.code", "forbidden")
				as("read").get(path).is(200)
			}
			as("read").record(payment(card)).is(403, "error.code", "forbidden")
			as("read").post("/v1/check", object{"event": payment(card), "questions": []object{attempts(card)}}).is(403, "answers", "-")
			as("read").post("/v1/checks/checkout", object{"event": payment(card)}).is(403, "values", "-")
			as("read").post("/v1/checks/checkout", object{"event": payment(card), "save": "no"}).is(200, "values.attempts_1h", "1")
			producer.post("/v1/checks/checkout", object{"event": payment(card), "save": "no"}).is(403, "values", "-")
			as("write").post("/v1/erase", erase).is(403)
			as("write").post("/v1/import", old).is(403)
			as("write").post("/v1/filled", object{"objects": []string{"card.spend"}}).is(403)
			as("read").ask(attempts(card)).values("1")

			as("admin").post("/v1/import", old).is(200)
			as("read").ask(attempts(card)).values("2")
			as("admin").post("/v1/erase", erase).is(200)
			as("read").ask(attempts(card)).values("0")
			c.get("/healthz").is(200)
		})
	}

	if err := cluster.Admin().RevokeToken(t.Context(), "read"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []caller{node, gateway} {
		revoked := c.with("Authorization", "Bearer "+token("read"))
		c.eventually(func() reply { return revoked.ask(attempts("c1")) }, "error.code", "unauthenticated").is(401)
		revoked.isRefusedBeforeItsBody()
		for _, path := range readOnlyPaths {
			c.eventually(func() reply { return revoked.get(path) }, "error.code", "unauthenticated")
		}
	}

	// A gateway that gets no node's verdict can't tell whether a token has been revoked since its last scrape.
	scraper := gateway.with("Authorization", "Bearer "+token("write"))
	scraper.get("/metrics").is(200)
	if err := cluster.Admin().RevokeToken(t.Context(), "write"); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Stop(); err != nil {
		t.Fatal(err)
	}
	scraper.get("/metrics").is(503)
	gateway.with("Authorization", "Bearer "+writeOnly).get("/metrics").is(503)
}
