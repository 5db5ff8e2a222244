package transport_test

import (
	"testing"

	"github.com/latelydb/lately/internal/transport"
)

func (n *fakeNode) connections() (open int) {
	n.cluster.locked(func() { open = len(n.conns) })
	return open
}

func TestANodeThatJoinsIsDialedBeforeItLeads(t *testing.T) {
	t.Parallel()
	t.Run("all nodes know of it", func(t *testing.T) { onFakeTime(t, func(t *testing.T) { testJoiningNode(t, false) }) })
	t.Run("the first that is asked doesn't yet", func(t *testing.T) { onFakeTime(t, func(t *testing.T) { testJoiningNode(t, true) }) })
}

func testJoiningNode(t *testing.T, lagging bool) {
	f := startFake(t, fakeOptions{nodes: 5, shards: 1})
	joining, bystander := f.nodes[4], f.nodes[3]
	whole := f.shardMap
	f.locked(func() {
		f.shardMap = whole.Clone()
		f.shardMap.Nodes = f.shardMap.Nodes[:4]
	})
	client := f.dial(t, transport.Config{})
	ask(t, client, "c1")

	f.locked(func() {
		if lagging {
			f.laggingMap = f.shardMap
		}
		whole.Version++
		whole.Nodes[4].Changed = whole.Version
		f.shardMap = whole
	})
	eventually(t, "the new node is dialed", func() bool {
		ask(t, client, "c1")
		return joining.connections() == 1
	})
	if open := bystander.connections(); open != 0 {
		t.Errorf("a node that is neither new nor needed has %d connections", open)
	}
}

func TestABrokenConnectionIsMadeAgainBeforeItIsNeeded(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		cards := map[*fakeNode]string{}
		for _, card := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			_, primary := f.cardShard(card)
			cards[primary] = card
		}
		restarted, other := f.nodes[0], f.nodes[1]
		ask(t, client, cards[restarted])
		f.locked(func() {
			for conn := range restarted.conns {
				_ = conn.Close()
				delete(restarted.conns, conn)
			}
		})
		eventually(t, "the node is dialed again", func() bool {
			ask(t, client, cards[other])
			return restarted.connections() == 1
		})
	})
}
