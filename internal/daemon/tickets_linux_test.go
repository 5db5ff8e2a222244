package daemon_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func (c *cluster) dialWithDatagrams(token string) *transport.Client {
	client := c.dial(token)
	client.Connect(c.ctx())
	c.awaitChannels(client, len(client.Addrs()))
	return client
}

func (c *cluster) awaitChannels(client *transport.Client, want int) {
	c.t.Helper()
	c.eventually(func(context.Context) error {
		if stats := client.Stats(); stats.Channels != want {
			return fmt.Errorf("want %d channels, and have %+v", want, stats)
		}
		return nil
	})
}

func checkOf(card int, event *api.Event, save api.SaveMode) api.Check {
	return api.Check{Event: event, Save: save, Questions: []api.Question{{Entity: "card", Key: fmt.Sprint("c", card), Object: "attempts", Window: time.Hour}}}
}

// checkEachCard gives every card one more event, in a check that must count it once.
func (c *cluster) checkEachCard(client *transport.Client) {
	c.t.Helper()
	for card, event := range c.nextRound() {
		result, err := client.Check(c.ctx(), checkOf(card, &event, api.SaveFirst))
		if err != nil || result.Answers[0].Value != c.rounds {
			c.t.Fatalf("in round %d, a check got %+v: %v", c.rounds, result, err)
		}
	}
	if client.Stats().Channels == 0 {
		c.t.Errorf("round %d left no channel open", c.rounds)
	}
}

func TestChecksInDatagramsStayExactThroughARestart(t *testing.T) {
	c, _, tokens := startSecure(t)
	client := c.dialWithDatagrams(tokens["write"])
	c.checkEachCard(client)
	c.kill("n1")
	c.checkEachCard(client)
	c.restart("n1")
	c.awaitSettled(3)
	c.checkEachCard(client)
	c.verify(client)
}

func TestATicketHasOnlyThePresentRightsOfItsToken(t *testing.T) {
	c, _, tokens := startSecure(t)
	reader := c.dialWithDatagrams(tokens["read"])
	c.verify(reader)
	if _, err := reader.Check(c.ctx(), checkOf(0, &c.nextRound()[0], api.SaveAfter)); codeOf(err) != api.CodeForbidden {
		t.Errorf("a reader's check with an event got %v", err)
	}
	c.succeeds("token", "revoke", "read")
	for _, addr := range c.Addrs() {
		_, err := c.Admin().At(addr).Tokens(c.ctx()) // the node then has every change
		c.must(err)
	}
	before := reader.Stats().Channels
	if _, err := askAll(c.ctx(), reader); codeOf(err) != api.CodeForbidden && codeOf(err) != api.CodeUnauthenticated || before == 0 {
		t.Errorf("with %d channels, a revoked token got %v", before, err)
	}
}
