package httpapi_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// startWithTokens starts a cluster of one shard, and a gateway.
func startWithTokens(t *testing.T, nodes int) (cluster *dev.Cluster, gateway caller, certs string) {
	certs = t.TempDir()
	if _, err := security.Issue(certs, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	ca := filepath.Join(certs, security.CAFile)
	config, err := security.ClientTLS(ca)
	if err != nil {
		t.Fatal(err)
	}
	cluster = devtest.Start(t, dev.Options{
		Nodes: nodes, Shards: 1, Token: firstToken(t, certs, "admin"), TLS: config, NodeArgs: func(int) []string { return []string{"--certs", certs} },
	})
	return cluster, startGateway(t, "--addr", cluster.Addrs()[0], "--ca", ca), certs
}

func TestAGatewayJudgesAChecksRightsAsANodeDoes(t *testing.T) {
	cluster, gateway, certs := startWithTokens(t, 1)
	writeOnly, record, err := security.NewToken("producer", "write")
	if err == nil {
		err = cluster.Admin().AddToken(t.Context(), record)
	}
	if err != nil {
		t.Fatal(err)
	}
	producer, reader := gateway.with("Authorization", "Bearer "+writeOnly), gateway.with("Authorization", "Bearer "+firstToken(t, certs, "read"))
	producer.eventually(func() reply { return producer.record(payment(fresh())) }, "results.0.status", "saved")

	card := fresh()
	if got := producer.post("/v1/check", object{"questions": []object{attempts(card)}, "partial": true}); got.at("error.code") != "forbidden" {
		t.Errorf("without the read right, a partial check got %v", got.body)
	}
	producer.post("/v1/check", object{"event": payment(card), "questions": []object{attempts(card)}}).is(403)
	if reader.ask(attempts(card)).is(200).at("answers.0.value") != "0" {
		t.Error("a forbidden check saved its event")
	}

	if err := cluster.Admin().RevokeToken(t.Context(), "read"); err != nil {
		t.Fatal(err)
	}
	reader.eventually(func() reply { return reader.askBriefly(card, true) }, "error.code", "unauthenticated").is(401)
}

func TestAGatewayRefusesARevokedTokenWithoutWaitingOutAFrozenNode(t *testing.T) {
	const nodeTimeout = 10 * time.Second
	cluster, gateway, certs := startWithTokens(t, 3)
	reader := gateway.with("Authorization", "Bearer "+firstToken(t, certs, "read"))
	reader.eventually(func() reply { return reader.askBriefly("c1", false) }, "answers.0.value", "0")
	if err := cluster.Admin().RevokeToken(t.Context(), "read"); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Signal(2, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cluster.Signal(2, syscall.SIGCONT) }()
	reader.eventually(func() reply {
		began := time.Now()
		got := reader.askBriefly("c1", false)
		if took := time.Since(began); took >= nodeTimeout {
			t.Errorf("the reply took %v: %v", took, got.body)
		}
		return got
	}, "error.code", "unauthenticated")
}

// A caller takes 401 as final, but goes on to its other addresses after 503.
func TestAnotherClustersCallerIsToldThatBeforeItsTokenIsRefused(t *testing.T) {
	_, gateway, certs := startWithTokens(t, 1)
	own := gateway.with("Authorization", "Bearer "+firstToken(t, certs, "read"))
	own.eventually(func() reply { return own.ask(attempts("c")) }, "answers.0.value", "0")
	stranger := gateway.with("Authorization", "Bearer of-another-cluster")
	stranger.ask(attempts("c")).is(401)
	stranger.with("Lately-Store", "01.02").ask(attempts("c")).is(503).says("error.message", "another cluster")
}
