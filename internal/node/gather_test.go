package node

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// admitting is a node with one shard that admits writes and never proposes them.
type admitting struct {
	t     *testing.T
	node  *Node
	codec *codec.Codec
	out   *outbox
	// client is the other end of out.
	client net.Conn
}

func newAdmitting(t *testing.T) *admitting {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{config: Config{Self: 1, Map: &shardmap.Map{Schema: s, Shards: make([]shardmap.Shard, 1)}}}
	n.meters = newMeters(n)
	n.gatherer.init(n)
	server, client := net.Pipe()
	t.Cleanup(func() {
		n.gatherer.all.timer.Stop()
		_ = client.Close()
	})
	return &admitting{t, n, codec.New(s, [16]byte{1}, 1), newOutbox(server), client}
}

// offer sends one payment for each card, as one command.
func (a *admitting) offer(cards ...string) (wire.Reply, bool) {
	var builder codec.Builder
	encoder := a.codec.NewEncoder()
	builder.Reset(encoder)
	for i, card := range cards {
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		updates, _, _, err := encoder.Append(nil, nil, &event)
		if err != nil {
			a.t.Fatal(err)
		}
		builder.Add(updates[0].Data)
	}
	return a.node.gatherer.admit(a.out, wire.Request{Body: builder.AppendTo(nil)}, codec.KindLive)
}

// commit applies the gathered entry as if every update were new, and returns the last reply that reaches the client.
func (a *admitting) commit() []byte {
	g := &a.node.gatherer
	g.seal(false)
	var outcomes []byte
	for command := range codec.Commands(g.round[0].data) {
		outcomes = append(outcomes, slices.Repeat([]byte{byte(codec.Saved)}, codec.Count(command))...)
	}
	var replied clientSet
	g.round[0].done(replica.Position{}, outcomes, &replied)
	replied.flush()

	_ = a.client.SetReadDeadline(time.Now().Add(10 * time.Second))
	in := wire.NewReader(a.client, wire.MaxMessageBytes)
	var last wire.Reply
	for range g.round[0].writes {
		message, err := in.Next()
		if err != nil {
			a.t.Fatal(err)
		}
		if last, err = wire.ParseReply(slices.Clone(message)); err != nil {
			a.t.Fatal(err)
		}
	}
	return last.Body
}

func TestEveryReplyArrivesWhetherOrNotItLingers(t *testing.T) {
	a := newAdmitting(t)
	for _, writes := range []int{1, 100, 100, 1} {
		for range writes {
			a.offer("card")
		}
		if got := a.commit(); !slices.Equal(got, []byte{byte(codec.Saved)}) {
			t.Errorf("the last of %d writes got %v", writes, got)
		}
		if lazy := a.node.gatherer.round[0].lazy; lazy != (writes > 1) {
			t.Errorf("a round of %d writes: lazy is %v", writes, lazy)
		}
	}
}

func TestUnderPressureOnlyTheHotEntityIsPushedBack(t *testing.T) {
	a := newAdmitting(t)
	flood := slices.Repeat([]string{"hot"}, 1000)
	for a.node.gatherer.live.Load() <= pressureBytes {
		if _, taken := a.offer(flood...); !taken {
			t.Fatal("a hot entity was refused before there was any pressure")
		}
	}
	a.node.hot.rotate()

	reply, taken := a.offer("hot", "hot")
	if want := []byte{byte(codec.Overloaded), byte(codec.Overloaded)}; taken || reply.Status != wire.OK || !slices.Equal(reply.Body, want) {
		t.Errorf("the hot entity alone: taken %v, reply %+v", taken, reply)
	}
	if _, taken := a.offer("calm", "hot", "quiet", "hot"); !taken {
		t.Fatal("the neighbours were refused with the hot entity")
	}
	want := []byte{byte(codec.Saved), byte(codec.Overloaded), byte(codec.Saved), byte(codec.Overloaded)}
	if got := a.commit(); !slices.Equal(got, want) {
		t.Errorf("outcomes %v, want %v", got, want)
	}
	if left := a.node.gatherer.live.Load(); left != 0 {
		t.Errorf("%d bytes are still counted as in flight", left)
	}
	if _, taken := a.offer("hot"); !taken {
		t.Error("the hot entity is still refused after the pressure has gone")
	}
}

func TestOneShardsBacklogIsBounded(t *testing.T) {
	a := newAdmitting(t)
	cards := make([]string, 1000)
	for i := range cards {
		cards[i] = fmt.Sprint("card", i)
	}
	for a.node.gatherer.live.Load() < 2*shardBytes {
		if reply, taken := a.offer(cards...); !taken {
			if held := a.node.gatherer.live.Load(); reply.Status != wire.Overloaded || held < shardBytes {
				t.Errorf("refused as %v with %d bytes in flight", reply.Status, held)
			}
			return
		}
	}
	t.Error("the backlog grew past its bound")
}

// A larger entry would fit in no frame to a peer, and past the log's largest record would stop the node.
func TestLargeWritesAreNotMergedPastWhatAPeerTakes(t *testing.T) {
	a := newAdmitting(t)
	g := &a.node.gatherer
	if _, taken := g.admit(a.out, wire.Request{Body: codec.RestorePage(0, make([]byte, 30<<20))}, codec.KindRestorePage); !taken {
		t.Fatal("a large write was refused by an idle node")
	}
	long := slices.Repeat([]string{strings.Repeat("k", api.MaxStringBytes)}, 15_000)
	reply, taken := a.offer(long...)
	if g.seal(false); len(g.round[0].data) > maxPeerFrameBytes || !taken && reply.Status != wire.Overloaded {
		t.Fatalf("an entry of %d MiB; the second write: taken %v, status %v", len(g.round[0].data)>>20, taken, reply.Status)
	}
	if _, taken := a.offer(long...); !taken {
		t.Error("the second write is refused in the next round too")
	}
}
