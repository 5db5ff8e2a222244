package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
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
	out   outbox
}

func newAdmitting(t *testing.T) *admitting {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{config: Config{Self: 1, Map: &shardmap.Map{Schema: s, Shards: make([]shardmap.Shard, 1)}}}
	n.readPath = host.NewReadPath(1)
	n.metrics, n.writes.gatherer = newMetrics(n), flow.NewGatherer[pendingWrite](1, n.readPath)
	return &admitting{t: t, node: n, codec: codec.New(s, [16]byte{1}, 1)}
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
	return a.node.admit(now().Mono, &a.out, &wire.Request{Body: builder.AppendTo(nil)})
}

// commit applies the gathered entry as if every update were new, and returns the body of the last reply.
func (a *admitting) commit() (last []byte) {
	entry := a.node.writes.gatherer.Seal(now().Mono, flow.FullRound, nil)[0]
	var outcomes []byte
	for command := range codec.Commands(entry.Data) {
		outcomes = append(outcomes, slices.Repeat([]byte{byte(codec.Saved)}, codec.Count(command))...)
	}
	(*proposal)(entry).done(a.node, replica.Position{}, outcomes, &flushList{})
	for in := wire.NewReader(bytes.NewReader(a.out.waiting), wire.MaxMessageBytes); ; {
		message, err := in.Next()
		if err != nil {
			return last
		}
		reply, err := wire.ParseReply(slices.Clone(message))
		if err != nil {
			a.t.Fatal(err)
		}
		last = reply.Body
	}
}

func TestAClientOfTheFirstReleaseIsNotToldOfRefusals(t *testing.T) {
	for _, firstRelease := range []bool{false, true} {
		out := outbox{firstRelease: firstRelease}
		out.add(wire.Reply{Role: wire.RoleSecondary, RefusingWrites: true})
		if role := out.waiting[wire.PrefixBytes+1]; (role == byte(wire.RoleSecondary)) != firstRelease {
			t.Errorf("with firstRelease %t, the role's byte is %d", firstRelease, role)
		}
	}
}

func TestUnderPressureOnlyTheHotEntityIsPushedBack(t *testing.T) {
	a := newAdmitting(t)
	flood := slices.Repeat([]string{"hot"}, 1000)
	for !a.node.writes.refusesHot(0) {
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
	if left := a.node.writes.inFlight(); left != 0 {
		t.Errorf("%d bytes are still counted as in flight", left)
	}
	if _, taken := a.offer("hot"); !taken {
		t.Error("the hot entity is still refused after the pressure has gone")
	}
}

func TestAFullNodeTellsItsClientsToSendLess(t *testing.T) {
	a := newAdmitting(t)
	cards := make([]string, 1000)
	for i := range cards {
		cards[i] = fmt.Sprint("card", i)
	}
	for a.node.writes.inFlight() < 4<<20 {
		if reply, taken := a.offer(cards...); !taken {
			if reply.Status != wire.Overloaded || !reply.Congested {
				t.Errorf("refused with %+v", reply)
			}
			return
		}
	}
	t.Error("the backlog grew past its bound")
}
