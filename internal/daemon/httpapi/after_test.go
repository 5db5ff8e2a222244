package httpapi_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

func TestSavingAfter(t *testing.T) {
	cluster, node := start(t, namedSchema)
	attempt := func(card string, fields ...any) object { return set(event("card", card, "shop", "s1"), fields...) }
	pay := func(c caller, e object, options ...any) reply {
		c.t.Helper()
		return c.post("/v1/checks/pay", set(object{"event": e, "save": "after"}, options...))
	}
	check := func(c caller, e object, questions ...object) reply {
		c.t.Helper()
		return c.post("/v1/check", object{"event": e, "save": "after", "questions": questions})
	}
	awaitTries := func(c caller, card string, want int) {
		c.t.Helper()
		c.eventually(func() reply { return c.ask(inHour("card", card, "tries")) }, "answers.0.value", fmt.Sprint(want))
	}

	for name, c := range map[string]caller{"a node": node, "a gateway": startGateway(t, "--addr", cluster.Addrs()[0])} {
		c.run(name+" counts a pending event once, and sending it again settles it", func(c caller) {
			card := fresh()
			e := attempt(card, "price", 19.99)
			pay(c, e).is(200, "values.tries", "1", "values.spend", "19.99", "values.latest.*.shop", "s1", "result.status", "pending", "error", "-")
			pay(c, e, "read", "primary_only").is(200, "values.tries", "1", "result.status", "pending", "role", "-")
			c.record(e).is(200, "results.0.status", "duplicate")
			tries := inHour("card", card, "tries")
			check(c, attempt(card), tries, set(inHour("card", card, "tries"), "exclude_event", true)).
				is(200, "answers.*.value", "2 1", "answers.0.served.role", "primary", "result.status", "pending")
			awaitTries(c, card, 2)
		})

		c.run(name+" gives no answers beside a rejection", func(c caller) {
			card := fresh()
			saved := attempt(card)
			c.record(saved).is(200)
			for code, e := range map[string]object{
				"too_late":    attempt(card, "time", ago(time.Hour)),
				"too_early":   attempt(card, "time", ago(-time.Hour)),
				"invalid":     attempt(card, "amount", "much"),
				"id_conflict": attempt(card, "id", saved["id"], "amount", 1),
			} {
				pay(c, e).is(422, "result.status", "rejected", "result.error.code", code, "result.may_count", "-", "values", "-")
				check(c, e, inHour("card", card, "tries")).is(422, "result.status", "rejected", "answers", "-")
			}
			check(c, attempt(card), inHour("card", card, "nothing")).is(400, "result.status", "rejected")
			pay(c, attempt(card), "read", "secondary").invalid("secondary")
			pay(c, attempt(card)).is(200, "values.tries", "2")
		})

		c.run(name+" saves the event of a caller that hangs up", func(c caller) {
			const checks = 200
			card := fresh()
			for range checks {
				body, err := json.Marshal(object{"event": attempt(card), "save": "after"})
				if err != nil {
					c.t.Fatal(err)
				}
				conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
				if err != nil {
					c.t.Fatal(err)
				}
				_, err = fmt.Fprintf(conn, "POST /v1/checks/pay HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
				if err := errors.Join(err, conn.Close()); err != nil {
					c.t.Fatal(err)
				}
			}
			awaitTries(c, card, checks)
		})

		c.run(name+" saves the event of a check whose sum overflows", func(c caller) {
			card := fresh()
			c.record(attempt(card, "amount", int64(1)<<62)).is(200)
			pay(c, attempt(card, "amount", int64(1)<<62)).is(422, "error.code", "overflow", "result.status", "unknown")
			awaitTries(c, card, 2)
		})
	}

	node.run("copies that stand in answer beside an unknown event, which is then saved", func(c caller) {
		for range 10 { // the election may come before the check
			card := fresh()
			where := c.get("/v1/locate?entity=card&key=" + card).is(200)
			primary := cluster.Index(where.at("primary"))
			c = callerAt(c.t, cluster.Addrs()[cluster.Index(where.at("secondaries.0"))])
			c.record(attempt(card)).is(200)
			if err := cluster.Kill(primary); err != nil {
				c.t.Fatal(err)
			}
			r := pay(c, attempt(card), "timeout_ms", 10_000)
			awaitTries(c, card, 2)
			if r.status != 200 {
				r.is(503, "values.tries", "2", "role", "quorum", "result.status", "unknown", "error.retryable", "true")
				return
			}
			if err := errors.Join(cluster.Restart(primary), cluster.WaitAtRest(c.t.Context())); err != nil {
				c.t.Fatal(err)
			}
		}
		c.t.Error("a primary answered every check")
	})
}
