package httpapi_test

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnAddedTypeThatIsDeclaredFilledIsFlaggedForAnUnsavedEvent(t *testing.T) {
	const (
		cards = "fields: {card: string, ip: string}\nentities:\n  card: {key: card, objects: {count: {counter: {}, keep: 24h, bucket: 1m}}}\n"
		ips   = "  ip: {key: ip, objects: {count: {counter: {}, keep: 24h, bucket: 1m}}}\n"
	)
	cluster, c := start(t, cards)
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	c.record(event("card", "c1")).is(200)
	var missing codec.Missing
	const anyCard = 42
	at := time.Now().Add(-12 * time.Hour).UnixMilli()
	missing.AddSpan(codec.MissingSpan{Entity: anyCard, Period: codec.Period{From: at, To: at + 1}})
	if outcomes, err := client.Submit(t.Context(), 0, missing.Command()); err != nil || !outcomes[0].OK() {
		t.Fatalf("got %v, %v", outcomes, err)
	}
	if _, err := cluster.Admin().ApplySchema(t.Context(), admin.SchemaRequest{YAML: cards + ips}); err != nil {
		t.Fatal(err)
	}

	c.post("/v1/filled", object{"objects": []string{"ip.count"}, "timeout_ms": 30_000}).is(200)
	for _, ip := range []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"} {
		c.eventually(func() reply {
			return c.ask(question("ip", ip, "count", "window", "6h"), question("ip", ip, "count", "window", "24h"))
		}, "answers.*.complete", "true false")
	}
}
