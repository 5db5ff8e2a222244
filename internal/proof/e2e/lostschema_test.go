package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestARecoveredClusterRefusesCallsOfALostSchema(t *testing.T) {
	t.Parallel()
	loseASchema(t, func(*cluster) {})
}

// The lost change is the first after a recovery, and so is the one that takes its place. Both give their objects the same IDs.
func TestAClusterThatWasRecoveredTwiceRefusesCallsOfALostSchema(t *testing.T) {
	t.Parallel()
	loseASchema(t, func(c *cluster) {
		c.replaceFirstTwoNodes()
		eventually(t, "three copies of every group", stepTimeout, func() bool {
			status, err := c.Admin().Status(t.Context())
			return err == nil && status.Condition == admin.Healthy
		})
	})
}

// replaceFirstTwoNodes loses their disks, and recovers from the third node.
func (c *cluster) replaceFirstTwoNodes() {
	for node, p := range c.Processes()[:2] {
		must(c.t, c.Kill(node))
		must(c.t, os.RemoveAll(p.Data))
	}
	must(c.t, c.Restart(2))
	c.recoverFrom("n3")
	must(c.t, c.Restart(0))
	must(c.t, c.Restart(1))
}

// loseASchema encodes an event and a question itself, as a client does that has not refreshed its map since the loss.
func loseASchema(t *testing.T, before func(*cluster)) {
	summing := func(fields ...string) string {
		text := "fields: {card: string, amount: int, fee: int}\nentities:\n  card:\n    key: card\n    objects:\n      n: {counter: {}, keep: 1h, bucket: 1s}\n"
		for _, field := range fields {
			text += fmt.Sprintf("      %s: {counter: {sum: %[1]s}, keep: 1h, bucket: 1s}\n", field)
		}
		return text
	}
	c := start(t, dev.Options{Shards: 1, Schema: []byte(summing())})
	before(c)
	must(t, c.Kill(2))
	apply := func(text string) {
		path := writeFile(t, "schema.yaml", text)
		eventually(t, "a change of the schema", stepTimeout, func() bool { return c.command("schema", "apply", "--yes", path).Run() == nil })
	}
	apply(summing("amount"))
	held := dialTransport(t, c).Map()
	lost := codec.New(held.Schema, held.Secret, 1)
	c.replaceFirstTwoNodes()
	apply(summing("fee", "amount") + "  price:\n    key: amount\n    objects:\n      n: {counter: {}, keep: 1h, bucket: 1s}\n")

	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("card", "c1"), api.Int("amount", 100), api.Int("fee", 1)}}
	encoder := lost.NewEncoder()
	updates, _, _, invalid := encoder.Append(nil, nil, &event)
	if invalid != nil {
		t.Fatal(invalid)
	}
	var batch codec.Builder
	batch.Reset(encoder)
	batch.Add(updates[0].Data)
	raw := dialTransport(t, c)
	outcomes, err := raw.Submit(t.Context(), 0, batch.AppendTo(nil))
	if err == nil && outcomes[0] != codec.WrongSchema {
		t.Errorf("the event of the lost schema got %v", outcomes)
	}

	client := dial(t, c.Addrs())
	_, err = client.Record(t.Context(), lately.Event{ID: "e2", Time: event.Time, Fields: []lately.Field{lately.String("card", "c1"), lately.Int("amount", 100), lately.Int("fee", 1)}})
	must(t, err)
	amount := lately.Question{Entity: "card", Key: "c1", Object: "amount", Window: time.Hour}
	fee := lately.Question{Entity: "card", Key: "c1", Object: "fee", Window: time.Hour}
	price := lately.Question{Entity: "price", Key: "100", Object: "n", Window: time.Hour}
	if got := [...]int64{ask(t, client, amount).Value, ask(t, client, fee).Value, ask(t, client, price).Value}; got != [...]int64{100, 1, 1} {
		t.Errorf("the amount, the fee and the count of the price are %v", got)
	}

	var plan codec.Plan
	lost.Plan(&plan, []api.Question{{Entity: "card", Key: "c1", Object: "amount", Window: time.Hour}})
	if _, err := raw.Query(t.Context(), 0, plan.Queries[0].Data); !errors.Is(err, transport.ErrWrongSchema) {
		t.Errorf("a question about a lost object got the error %v", err)
	}
}

func dialTransport(t *testing.T, c *cluster) *transport.Client {
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: c.Addrs(), Timeout: stepTimeout})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}
