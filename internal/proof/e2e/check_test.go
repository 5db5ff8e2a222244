package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestNamedCheckCommand(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1})
	c.refused("it has none", "check", "checkout", "card_id=c1")
	file := writeFile(t, "schema.yaml", string(examples.Tallowmere)+string(examples.Checkout))
	now := "time=" + time.Now().UTC().Format(time.RFC3339)
	for _, step := range []struct {
		args []string
		want string
	}{
		{[]string{"schema", "apply", file}, "+ value checkout.attempts_1m: {ask: card.attempts, window: 1m}"},
		{[]string{"check", "checkout", "--save", "first", "id=e1", now, "type=payment", "card_id=c1"}, "; saved e1"},
		{[]string{"check", "checkout", "id=unsaved", "type=payment", "card_id=c1"}, "attempts_1m        1\n"},
		{[]string{"check", "checkout", `{"card_id": "c1"}`}, "known_device       none\n"},
		{[]string{"check", "checkout", "card_id=c1", "--json"}, `{"values":{"attempts_1m":1,`},
		{[]string{"check", "checkout", "card_id=c1", "--explain"}, " ms  primary n"},
		{[]string{"check", "checkout", "card_id=c1", "--explain"}, "not asked: the event has no usable key or member\n"},
		{[]string{"check", "checkout", "card_id=c1", "--explain", "--json"}, `"explain":{"attempts_1m":{"took_ms":`},
		{[]string{"check", "checkout", "--save", "after", "id=e2", now, "type=payment", "card_id=c1"}, "; saved e2"},
		{[]string{"check", "checkout", "--save", "after", "id=e2", now, "type=payment", "card_id=c1"}, "attempts_1m        2\n"},
	} {
		if got := c.lately(step.args...); !strings.Contains(got, step.want) {
			t.Errorf("lately %q printed %q, want %q", step.args, got, step.want)
		}
	}
	if out, err := command(t, c.Addrs(), "check", "checkout", "card=c1").CombinedOutput(); err != nil || !strings.Contains(string(out), `no field "card"`) {
		t.Errorf("a misspelt field gave %v: %s", err, out)
	}
	c.refused("needs a time too", "check", "checkout", "--save", "first", "id=e3", "card_id=c1")
	c.refused("id: is missing", "check", "checkout", "--save", "first", `{"card_id": "c1"}`)
	c.refused("--save", "check", "checkout", "--save", "yes", "card_id=c1")
}
