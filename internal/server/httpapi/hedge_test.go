package httpapi_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func TestAGatewayHedgesANamedCheck(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	cluster := devtest.Start(t, dev.Options{Schema: slices.Concat(examples.Tallowmere, examples.Checkout), Shards: 12, Advertise: network.Add})
	c, card := startGateway(t, "--addr", cluster.Addrs()[0]), fresh()
	c.record(payment(card)).is(200)
	check := object{"event": object{"card_id": card}, "save": "no"}
	for range 100 { // the gateway connects, and measures its round trips
		c.post("/v1/checks/checkout", check).is(200, "values.attempts_1m", "1")
	}

	primary := c.get("/v1/locate?entity=card&key=" + card).is(200).at("primary")
	network.Delay(cluster.Index(primary), 30*time.Millisecond)
	defer network.Delay(cluster.Index(primary), 0)
	won := regexp.MustCompile(`(?m)^lately_hedges_won_total [1-9]`)
	for range 200 {
		role := c.post("/v1/checks/checkout", check).is(200, "values.attempts_1m", "1").at("role")
		if role == "quorum" && won.Match(c.get("/metrics").text) {
			return
		}
	}
	t.Error("no hedge won")
}
