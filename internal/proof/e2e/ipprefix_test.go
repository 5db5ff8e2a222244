package e2e

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

const loginsByNetwork = `
fields: {user: string, ip: string, network: {derive: "ip_prefix(ip, 24, 64)"}}
entities:
  user: {key: user, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
  network: {key: network, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
`

func TestAddressesCountForTheirNetworks(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 3, Schema: []byte(loginsByNetwork)})
	login := func(addr, ip string) error {
		var reply struct{ Results []struct{ Status string } }
		event := object{"id": ip, "time": time.Now().UnixMilli(), "user": "u", "ip": ip}
		return post(t.Context(), addr, "/v1/events", object{"events": []object{event}}, &reply)
	}
	for _, ip := range []string{"2001:db8::1", "2001:DB8:0:0:1::2", "2001:db8:0:1::1", "::ffff:203.0.113.7", "203.0.113.8", "unknown"} {
		must(t, login(c.Addrs()[0], ip))
	}
	for key, want := range map[string]string{"2001:db8::/64": "2", "2001:db8:0:1::/64": "1", "203.0.113.0/24": "2"} {
		if got := c.lately("ask", "network", key, "tries"); got != want {
			t.Errorf("%s has %s tries, want %s", key, got, want)
		}
	}
	if got := c.lately("ask", "user", "u", "tries"); got != "6" {
		t.Errorf("the user has %s tries, want 6", got)
	}
}
