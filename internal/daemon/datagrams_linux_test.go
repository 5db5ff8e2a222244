package daemon_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

func TestAClientBeginsWithAChannelToEachNode(t *testing.T) {
	c := start(t, dev.Options{})
	client, err := lately.Dial(c.ctx(), lately.Config{Addrs: c.Addrs()[:1]})
	c.must(err)
	defer client.Close()
	c.eventually(func(context.Context) error {
		if stats := client.Stats(); stats.Connections != 3 || stats.Channels != 3 {
			return fmt.Errorf("before any call, a client of 3 nodes has %+v", stats)
		}
		return nil
	})
}

func TestChannelsFindNodesByNameAndGiveWayToLargeMessages(t *testing.T) {
	c := start(t, dev.Options{Advertise: func(listen string) string { return strings.Replace(listen, "127.0.0.1", "localhost", 1) }})
	c.checkEachCard(c.dialWithDatagrams(""))

	long := strings.Repeat("m", 1000)
	var events []api.Event
	var manyKeys []api.Question
	for i := range api.MaxQuestions {
		manyKeys = append(manyKeys, api.Question{Entity: "card", Key: "c0", Object: "merchants", Window: time.Hour, Member: api.StringValue(fmt.Sprint(i))})
		events = append(events, api.Event{ID: fmt.Sprint("long", i), Time: time.Now(), Fields: []api.Field{
			api.String("type", "payment"), api.String("account_id", "a"), api.String("merchant_id", fmt.Sprint(i, long)),
		}})
	}
	client := c.dialWithDatagrams("")
	_, err := client.Record(c.ctx(), events...)
	c.must(err)
	if stats := client.Stats(); stats.Connections == stats.Channels {
		t.Errorf("a large batch opened no connection: %+v", stats)
	}
	if result, err := client.Check(c.ctx(), api.Check{Questions: manyKeys}); err != nil || len(result.Answers) != len(manyKeys) {
		t.Errorf("a request of several datagrams: %v", err)
	}
	large := api.Check{Questions: slices.Repeat([]api.Question{{Entity: "account", Key: "a", Object: "actions", Last: 50}}, 4)}
	for range 2 {
		if result, err := client.Check(c.ctx(), large); err != nil || result.Answers[3].Items.Len() != 50 {
			t.Fatalf("a large answer: %v", err)
		}
	}
	c.eventually(func(context.Context) error { // a stalled node's silence costs a channel too
		if stats := client.Stats(); stats.Channels > 2 || stats.Channels+int(stats.Silences) < 2 {
			return fmt.Errorf("want 2 channels, and have %+v", stats)
		}
		return nil
	})
}

// hasDropped reports whether each UDP socket on a port has dropped datagrams, but for the one from which the node only sends.
func (c *cluster) hasDropped(port int) bool {
	table, err := os.ReadFile("/proc/net/udp")
	c.must(err)
	sockets, spared := 0, 0
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); strings.HasSuffix(fields[1], fmt.Sprintf(":%04X", port)) {
			if sockets++; fields[len(fields)-1] == "0" {
				spared++
			}
		}
	}
	return sockets > 1 && spared == 1
}

func TestChecksOutlastAFullSocketBuffer(t *testing.T) {
	c := start(t, dev.Options{})
	client := c.dialWithDatagrams("")
	c.must(c.Signal(0, syscall.SIGSTOP))
	addr, err := net.ResolveUDPAddr("udp", c.Addrs()[0])
	c.must(err)
	for ctx := c.ctx(); !c.hasDropped(addr.Port); c.must(ctx.Err()) {
		filler, err := net.DialUDP("udp", nil, addr)
		c.must(err)
		for i := range 500 { // their first bytes choose the socket
			_, _ = filler.Write(append([]byte{datagram.PeerKind * byte(i%3/2), 0, byte(i)}, make([]byte, 97)...))
		}
		c.must(filler.Close())
	}
	before := client.Stats().Datagrams
	var checks sync.WaitGroup
	for card, event := range c.nextRound() {
		checks.Go(func() {
			if result, err := client.Check(c.ctx(), checkOf(card, &event, api.SaveFirst)); err != nil || result.Answers[0].Value != 1 {
				t.Errorf("a check got %+v: %v", result, err)
			}
		})
	}
	c.eventually(func(context.Context) error {
		if stats := client.Stats(); stats.Datagrams < before+3 {
			return fmt.Errorf("the client has sent only %+v", stats)
		}
		return nil
	})
	c.must(c.Signal(0, syscall.SIGCONT))
	checks.Wait()
	c.verify(client)
}

func TestAClientWithChannelsFollowsARecovery(t *testing.T) {
	c := start(t, dev.Options{})
	client := c.dialWithDatagrams("")
	c.kill("n2", "n3")
	c.awaitNote("n3 don't answer")
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", c.Addrs()[0])
	c.save(client)
	answers, err := askAll(c.ctx(), client)
	if err != nil || answers[0].Value != 1 || client.Map().Lineage().Generation != 1 {
		t.Errorf("in %v, the client got %+v: %v", client.Map().Lineage(), answers, err)
	}
}
