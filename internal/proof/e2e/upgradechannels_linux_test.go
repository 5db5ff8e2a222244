package e2e

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestAFleetsClientUsesTCPForNodesOfTheFourthRelease(t *testing.T) {
	c := startReleased(t, released(t, devtest.FourthRelease), dev.Options{})
	c.stopGracefully(0)
	c.run(0, devtest.Binary(t))
	c.awaitReady()
	for _, seed := range c.Addrs()[:2] {
		client, err := transport.Dial(t.Context(), transport.Config{Addrs: []string{seed}, Timeout: time.Minute})
		must(t, err)
		client.ConnectBy(t.Context(), func() bool { return true })
		_, err = client.Check(t.Context(), api.Check{Questions: []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour}}})
		if stats := client.Stats(); err != nil || stats.Channels > 1 {
			t.Errorf("the client has %+v: %v", stats, err)
		}
		must(t, client.Close())
	}
}
