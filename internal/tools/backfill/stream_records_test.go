package backfill

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnAddressThatComesAsANumberCountsForItsNetwork(t *testing.T) {
	text := strings.Replace(cards("  network: {key: subnet, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}"), "amount: int", `amount: int, subnet: {derive: "ip_prefix(device, 24, 64)"}`, 1)
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, text)}, false, false)
	question := api.Question{Entity: "network", Key: "203.0.113.0/24", Object: "n", Window: api.Day}
	s.appendRecord(0, jsonOf(payment{id: "text", time: s.now, card: "c1", device: "203.0.113.1"}), s.now)
	s.catchUp()
	s.wantOf(question, 1)
	s.appendRecord(0, strings.Replace(jsonOf(payment{id: "number", time: s.now, card: "c1", device: "x"}), `"x"`, "3405803777", 1), s.now)
	s.catchUp()
	s.wantOf(question, 2)
}
