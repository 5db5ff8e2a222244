package httpapi_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

const explainedSchema = `
fields: {card: string, payee: string, shop: string}
entities:
  card:
    key: card
    objects:
      tries: {counter: {}, keep: 3h, bucket: 1m}
      shops: {distinct: {of: shop, max_members: 1}, keep: 1h, bucket: 1s}
checks:
  pay:
    tries:   {ask: card.tries, window: 1h}
    earlier: {ask: card.tries, window: 1h, ago: 1h}
    shops:   {ask: card.shops, window: 1h}
    payee:   {ask: card.tries, key: payee, window: 1h}
`

func TestSeeingIntoACheck(t *testing.T) {
	cluster, node := start(t, explainedSchema)
	pay := func(c caller, e any, options ...any) reply {
		c.t.Helper()
		return c.post("/v1/checks/pay", set(object{"event": e}, options...))
	}

	node.run("explain gives each value's window, copy and time", func(c caller) {
		card := fresh()
		for _, save := range []string{"first", "after", "no"} {
			began := time.Now()
			r := pay(c, event("card", card), "save", save, "explain", true)
			elapsed := time.Since(began)
			located := c.get("/v1/locate?entity=card&key=" + card)
			r.is(200, "explain.tries.served.shard", located.at("shard"), "explain.tries.until", "-", "values.payee", "<nil>", "explain.payee", "-")

			at := r.time("at").Truncate(time.Minute)
			if !r.time("explain.tries.from").Equal(at.Add(-time.Hour)) || r.time("explain.earlier.until").Sub(at.Add(-time.Hour)).Abs() > time.Minute {
				c.t.Errorf("save %s: the windows are wrong: %s", save, r.text)
			}
			if took, _ := strconv.ParseFloat(r.at("explain.tries.took_ms"), 64); took <= 0 || took > elapsed.Seconds()*1000 {
				c.t.Errorf("save %s: the call took %v, and its reply is %s", save, elapsed, r.text)
			}
		}
		pay(c, event("card", card)).is(200, "explain", "-")
		pay(c, event("card", card), "explain", "yes").invalid("explain")
	})

	gateway := startGateway(t, "--addr", cluster.Addrs()[0])
	node.run("every reply has its request's ID", func(c caller) {
		const id = `r-1 "<ü>"`
		for i, c := range []caller{c, gateway, gateway} {
			number := fmt.Sprint(i)
			c = c.with("X-Request-ID", id).with("Lately-Request-Number", number)
			for _, r := range []reply{pay(c, event("card", fresh())), c.post("/v1/events", "{"), c.get("/healthz"), c.get("/v1/nothing")} {
				if r.header.Get("X-Request-ID") != id || r.header.Get("Lately-Request-Number") != number {
					c.t.Errorf("a reply with status %d has the headers %q", r.status, r.header)
				}
			}
		}
	})

	node.run("a failed call is logged with its ID, and without its values", func(c caller) {
		c.with("X-Request-ID", "order-17").post("/v1/checks/pay", object{"event": event("card", "c1"), "save": "4111111111111111"}).invalid("4111")
		c.get("/healthz") // on the same connection, so the earlier call has ended
		log, err := os.ReadFile(cluster.Processes()[0].Log)
		if err != nil {
			c.t.Fatal(err)
		}
		if !strings.Contains(string(log), `"request_id":"order-17","path":"/v1/checks/{name}","check":"pay"`) || strings.Contains(string(log), "4111111111111111") {
			c.t.Errorf("the log is:\n%s", log)
		}
	})

	callerAt(t, cluster.Addrs()[1]).run("only the schema's checks have metrics", func(c caller) {
		metrics := func() string { return string(c.get("/metrics").is(200).text) }
		card := fresh()
		pay(c, event("card", card, "shop", "s1")).is(200)
		pay(c, event("card", card, "shop", "s2")).is(200)
		pay(c, event("card", card, "time", ago(time.Hour))).is(422)
		c.post("/v1/checks/madeup", object{"event": event("card", card)}).is(404)
		got := metrics()
		for _, want := range []string{
			`lately_named_checks_total{check="pay",outcome="answered"} 2`,
			`lately_named_checks_total{check="pay",outcome="too_late"} 1`,
			`lately_named_check_flags_total{check="pay",flag="incomplete"} 1`,
			`lately_named_check_flags_total{check="pay",flag="refusing_writes"} 0`,
			`lately_named_check_duration_seconds_count{check="pay"} 3`,
		} {
			if !strings.Contains(got, want+"\n") {
				c.t.Errorf("the metrics lack %s", want)
			}
		}

		if _, err := cluster.Admin().ApplySchema(c.t.Context(), admin.SchemaRequest{YAML: strings.Replace(explainedSchema, "  pay:", "  renamed:", 1), AllowDrop: true}); err != nil {
			c.t.Fatal(err)
		}
		c.post("/v1/checks/renamed", object{"event": event("card", card)}).is(200)
		if got := metrics(); strings.Contains(got, "madeup") || strings.Contains(got, `check="pay"`) || !strings.Contains(got, `check="renamed"`) {
			c.t.Errorf("the metrics should have the check renamed, and no other:\n%s", got)
		}
	})
}
