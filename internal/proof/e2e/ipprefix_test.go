package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const loginsByUser = `
fields: {user: string, ip: string}
entities:
  user: {key: user, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
`

func TestOnlyAClusterThatIsWhollyUpgradedTakesAnAddressPrefix(t *testing.T) {
	last, present := released(t, devtest.LastRelease), devtest.Binary(t)
	plain := writeFile(t, "plain.yaml", loginsByUser)
	byNetwork := writeFile(t, "network.yaml", strings.Replace(loginsByUser, "ip: string", `ip: string, network: {derive: "ip_prefix(ip, 24, 64)"}`, 1)+
		"  network: {key: network, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}\n")
	old := startEmpty(t, last, dev.Options{})
	c := old.using(present)
	c.refused("too old for the schema's ip_prefix", "init", "--schema", byNetwork)
	old.lately("init", "--shards", "3", "--schema", plain)
	c.awaitReady()
	for i := range 3 {
		if i == 1 {
			c.refused("can't take ip_prefix until every node has been upgraded", "schema", "apply", byNetwork, "--addr", c.Addrs()[0])
		}
		c.stopGracefully(i)
		c.run(i, present)
		c.awaitReady()
	}
	c.awaitNewestRules()

	login := func(addr, ip string) error {
		var reply struct{ Results []struct{ Status string } }
		event := object{"id": ip, "time": time.Now().UnixMilli(), "user": "u", "ip": ip}
		return post(t.Context(), addr, "/v1/events", object{"events": []object{event}}, &reply)
	}
	gateway, kill := old.killableGateway()
	eventually(t, "the old gateway to save an event", stepTimeout, func() bool { return login(gateway, "192.0.2.1") == nil })
	c.refused("an earlier release is connected from 127.0.0.1", "schema", "apply", byNetwork)
	kill()
	eventually(t, "the nodes to take the schema", stepTimeout, func() bool { return c.command("schema", "apply", byNetwork).Run() == nil })
	old.refused("too old for the schema's ip_prefix", "ask", "user", "u")

	for _, ip := range []string{"2001:db8::1", "2001:DB8:0:0:1::2", "2001:db8:0:1::1", "::ffff:203.0.113.7", "203.0.113.8", "unknown"} {
		must(t, login(c.Addrs()[0], ip))
	}
	for key, want := range map[string]string{"2001:db8::/64": "2", "2001:db8:0:1::/64": "1", "203.0.113.0/24": "2"} {
		if got := c.lately("ask", "network", key, "tries"); got != want {
			t.Errorf("%s has %s tries, want %s", key, got, want)
		}
	}
	if got := c.lately("ask", "user", "u", "tries"); got != "7" {
		t.Errorf("the user has %s tries, want 7", got)
	}
}
