package httpapi_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func TestAGatewayJudgesAChecksRightsAsANodeDoes(t *testing.T) {
	certs := t.TempDir()
	if _, err := security.Issue(certs, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	ca := filepath.Join(certs, security.CAFile)
	config, err := security.ClientTLS(ca)
	if err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, dev.Options{
		Nodes: 1, Shards: 1, Token: firstToken(t, certs, "admin"), TLS: config, NodeArgs: func(int) []string { return []string{"--certs", certs} },
	})
	writeOnly, record, err := security.NewToken("producer", "write")
	if err == nil {
		err = cluster.Admin().AddToken(t.Context(), record)
	}
	if err != nil {
		t.Fatal(err)
	}
	gateway := startGateway(t, "--addr", cluster.Addrs()[0], "--ca", ca)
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
