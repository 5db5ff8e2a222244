package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/decisions"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
)

func valueOf[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An alert on a metric that nobody exports never fires, and nothing else would tell.
func TestAlertsAndDocsNameRealMetrics(t *testing.T) {
	certs := t.TempDir()
	valueOf(security.Issue(certs, nil, time.Hour))
	token := strings.TrimSpace(string(valueOf(os.ReadFile(filepath.Join(certs, "admin.token")))))
	clientTLS := valueOf(security.ClientTLS(filepath.Join(certs, security.CAFile)))
	withTable := strings.Replace(string(examples.Tallowmere), "key: device_id\n    objects:\n", "key: device_id\n    objects:\n      denied: {table: {}}\n", 1)
	cluster := devtest.Start(t, dev.Options{Shards: 3, Schema: slices.Concat([]byte(withTable), examples.Checkout), Token: token, TLS: clientTLS, NodeArgs: archivingTo(t.TempDir(), archiveKeyFile(t, "a"), "--certs", certs)})

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
	call := func(node int, method, path, token, body string) string {
		request := valueOf(http.NewRequest(method, "https://"+cluster.Addrs()[node]+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return string(valueOf(io.ReadAll(response.Body)))
	}
	// Some series appear with their first event.
	event := `{"id":"e1","time":"` + time.Now().Format(time.RFC3339) + `","type":"payment","card_id":"secret-card"}`
	call(0, http.MethodPost, "/v1/events", token, `{"events":[`+event+`,`+event+`,{}]}`)
	call(0, http.MethodGet, "/metrics", "wrong", "")
	call(0, http.MethodPost, "/v1/checks/checkout", token, `{"event":`+event+`}`)
	data := valueOf(transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs(), Token: token, TLS: clientTLS}))
	defer data.Close()
	describe := func(context.Context) (*consume.Topic, error) {
		return &consume.Topic{Partitions: make([]consume.Extent, 1)}, nil
	}
	valueOf(consume.Shards{Cluster: data}.Register(t.Context(), describe, &consume.Settings{Name: "payments", Disjoint: true}))
	card := &data.Codec().Schema().Entities[0]
	lack := codec.Lack{Value: codec.NeededValue{Name: "amount"}, Object: codec.ObjectRef{Entity: card.ID, Object: card.Objects[0].ID}, Period: codec.Period{To: time.Now().UnixMilli()}}
	for shard := range 3 {
		valueOf(data.Submit(t.Context(), shard, (&codec.StreamLacks{Stream: "payments", Noted: []codec.Lack{lack}}).Command()))
	}
	call(0, http.MethodPost, "/v1/checks/checkout", token, `{"event":`+event+`}`)
	for _, args := range [][]string{{"load", "device.denied", writeFile(t, "denied.csv", "device_id\nd1\n")}, {"backup", filepath.Join(t.TempDir(), "backup")}} {
		command := cluster.Command(t.Context(), append(args, "--addr", cluster.Addrs()[0], "--token", token, "--ca", filepath.Join(certs, security.CAFile))...)
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the %s failed with %v:\n%s", args[0], err, out)
		}
	}
	consumer := httptest.NewRecorder()
	new(consume.Counts).Handler().ServeHTTP(consumer, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	new(follow.Standby).Handler().ServeHTTP(consumer, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	gateway, decided := prometheus.NewRegistry(), decisions.NewLog(valueOf(decisions.Files(t.TempDir())), slog.Default())
	defer decided.Close(waitTimeout)
	decided.Register(gateway)
	promhttp.HandlerFor(gateway, promhttp.HandlerOpts{}).ServeHTTP(consumer, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	exported := consumer.Body.String()
	for node := range 3 {
		exported += call(node, http.MethodGet, "/metrics", token, "")
	}
	// The payment has no outcome, so it is an attempt and no decline.
	saved := `lately_object_saved_timestamp_seconds{entity="card",object=`
	if !strings.Contains(exported, saved+`"attempts"}`) || strings.Contains(exported, saved+`"declines"}`) {
		t.Errorf("after one attempt, the objects that have had events are %q", regexp.MustCompile(regexp.QuoteMeta(saved)+`.*`).FindAllString(exported, -1))
	}
	if !regexp.MustCompile(`(?m)^lately_backup_timestamp_seconds \d[.\d]*e\+09$`).MatchString(exported) {
		t.Error("no node gives the time of the backup")
	}
	if strings.Contains(exported, "secret-card") {
		t.Error("a key is in the metrics")
	}

	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/monitoring.md"} {
		names := regexp.MustCompile(`lately_\w+`).FindAllString(string(valueOf(os.ReadFile(filepath.Join(root, file)))), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exported) {
				t.Errorf("%s names %s, which no node exports", file, name)
			}
		}
	}
}

func TestOutagesPage(t *testing.T) {
	if testing.Short() {
		t.Skip("runs promtool")
	}
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("this test needs promtool on the PATH")
	}
	for _, args := range [][]string{{"check", "rules", "alerts.yml", dashboardAsRules(t)}, {"test", "rules", "testdata/outages.yml"}} {
		cmd := exec.CommandContext(t.Context(), promtool, args...)
		cmd.Dir = filepath.Join(root, "deploy")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args[0], err, out)
		}
	}
}

// dashboardAsRules writes the dashboard's queries as recording rules, which promtool can parse.
func dashboardAsRules(t *testing.T) string {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(readPage(t, "deploy/dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d, expr: %q}\n", i, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	return writeFile(t, "dashboard.yml", rules)
}
