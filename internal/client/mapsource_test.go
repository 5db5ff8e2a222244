package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

// The node itself may have moved, and then only the newer map has its address.
func TestANewerMapIsFetchedFromTheRelayThatBroughtItsNews(t *testing.T) {
	h := newHarnessOf(t, 0, 1, 2, 3)
	h.check(time.Second)
	conn := h.takeSent()[0].conn
	conn.Relay = 3
	pong := wire.Pong(0, h.client.view.Version+1, false)
	h.client.receiveMapVersion(conn, &pong)
	if source := h.client.out.Refresh.Source; source != conn.Relay {
		t.Errorf("the client would fetch the map from node %d, which it can't dial", source)
	}
}

// Any other node may be one that the newer map gives up.
func TestAnAnnouncedMapIsFetchedFromTheNodeThatAnnouncedIt(t *testing.T) {
	h := newHarnessOf(t, 0, 1, 2, 3)
	h.check(time.Second)
	conn := h.takeSent()[0].conn
	h.must(h.client.Receive(conn, &wire.Reply{Tag: wire.TagNodesChanged, Position: h.client.view.Version + 1}))
	if source := h.client.out.Refresh.Source; source != conn.Node {
		t.Errorf("the client would ask node %d first, and node %d has the map", source, conn.Node)
	}
}

// A reply that left before a call began can't show that the call's schema is the newest.
func TestOnlyTheReplyToTheLastQuestionAboutTheMapCounts(t *testing.T) {
	h := newHarnessOf(t, 0, 1, 2, 3)
	h.check(time.Second)
	conn := h.takeSent()[0].conn
	for range 2 {
		if !h.client.AskMapChanges(conn.Node) {
			t.Fatal("the client found no open connection")
		}
	}
	for question, counts := range []bool{false, true} {
		var ping wire.Op
		ping.SetSlot(uint32(firstChangesSlot + 1 + question))
		h.must(h.client.Receive(conn, &wire.Reply{Tag: ping.AnswerTag}))
		if got := h.client.out.MapChanges != nil; got != counts {
			t.Errorf("the reply to question %d counts: %t", question+1, got)
		}
	}
}
