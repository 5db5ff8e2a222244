package e2e

import (
	"math"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/transport"
)

func TestThePageAsksANamedCheck(t *testing.T) {
	b, cluster := visit(t)
	if shown := b.text("#check-section"); shown != "" {
		t.Errorf("with no checks in the schema, the page shows %q", shown)
	}
	apply := func(yaml string) {
		_, err := cluster.Admin().ApplySchema(t.Context(), admin.SchemaRequest{YAML: yaml, AllowDrop: true})
		must(t, err)
	}
	withCheckout := string(examples.Tallowmere) + string(examples.Checkout)
	apply(withCheckout)
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs()})
	must(t, err)
	defer client.Close()
	_, err = client.Record(t.Context(), pagePayment("c1", "a1", math.MaxInt64), pagePayment("c1", "a1", 1))
	must(t, err)

	b.await("#check-fields", "account_id")
	b.fill(`#check-fields [data-id*=card_id] input`, "c1")
	b.fill(`#check-fields [data-id*=account_id] input`, "a1")
	b.click("#check button")
	b.await("#check-values", "By schema version 2")
	b.click("#check-values summary")
	for _, want := range []string{"attempts_1h\t2", "known_device\tnone", "doesn't fit", "2 items", markup, "9223372036854775807"} {
		b.await("#check-values", want)
	}
	b.keep("check.png")

	apply(strings.Replace(withCheckout, "attempts_1h:", "hourly:", 1) + "    reason: {expr: \"hourly > 1 ? '<b>twice' : null\", shadow: true}\n")
	b.awaitRefresh()
	if shown := b.text("#check-values"); shown != "" {
		t.Errorf("the values of the old definition still stand: %q", shown)
	}
	b.click("#check button")
	b.await("#check-values", "hourly\t2") // the typed keys were kept, and running it saved nothing
	b.await("#check-values", "Shadow values")
	b.await("#check-values", "reason\t<b>twice")
}
