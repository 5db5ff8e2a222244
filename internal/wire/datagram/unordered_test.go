package datagram

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire"
)

// passingPair has a client that has asked for unordered messages, and returns the node's end.
func passingPair() (*pair, *Channel) {
	p := openPair()
	p.caller.SetNearest(3)
	p.ask([]byte("hello")).settle()
	p.replies = nil
	return p, &p.listener.channels[99].Channel
}

func frameOf(text string) []byte { return wire.AppendFrame(nil, []byte(text)) }

func (p *pair) expectReplies(t *testing.T, want ...string) {
	t.Helper()
	if !slices.EqualFunc(p.replies, want, func(got []byte, want string) bool { return string(got) == want }) {
		t.Fatalf("the client has %q, want %q", p.replies, want)
	}
}

func TestOnlyAClientThatAsksGetsUnorderedMessages(t *testing.T) {
	p := openPair().ask([]byte("hello")).settle()
	if _, ok := p.listener.channels[99].Seal(nil, frameOf("answer"), nil); ok {
		t.Error("a message was sealed for a client that can't read it")
	}
}

func TestAPassedMessageCostsItsNodeNoDatagram(t *testing.T) {
	p, node := passingPair()
	sealed, _ := node.Seal(nil, frameOf("answer"), frameOf("acknowledgement"))
	p.atClient(sealed.Packet)
	node.Release(sealed.Number, nil, true)
	if p.expectReplies(t, "acknowledgement", "answer"); len(p.toClient) > 0 || sealed.Nearest != 3 {
		t.Errorf("the node sent %d datagrams after %+v", len(p.toClient), sealed)
	}
	if p.ask([]byte("next")).settle(); len(node.stream.unorderedOut.unconfirmed) > 0 {
		t.Error("the node keeps a message that the client has confirmed")
	}
}

func TestAMessageIsInNoOtherDatagramUntilItIsReleased(t *testing.T) {
	p, node := passingPair()
	sealed, _ := node.Seal(nil, frameOf("stale answer"), nil)
	p.ask([]byte("next")).settle().caller.Resend(0)
	p.settle().expectReplies(t, "next")
	node.Release(sealed.Number, frameOf("refusal"), false)
	p.settle().atClient(sealed.Packet)
	p.expectReplies(t, "next", "refusal")
}

func TestARepairForALateMessageBringsNoSecondCopy(t *testing.T) {
	p, node := passingPair()
	late, _ := node.Seal(nil, frameOf("late"), frameOf("acknowledgement"))
	p.caller.Repair(0, false)
	p.settle().atClient(late.Packet)
	node.Release(late.Number, nil, true)
	if p.expectReplies(t, "acknowledgement", "late"); len(p.toClient) > 0 || p.caller.Mended() > 0 {
		t.Errorf("the node sent %d datagrams, and the repair has mended %d losses", len(p.toClient), p.caller.Mended())
	}
}

func TestANodeSendsItsOwnCopiesUntilPassedOnesArriveAgain(t *testing.T) {
	p, node := passingPair()
	lost, _ := node.Seal(nil, frameOf("lost"), nil)
	node.Release(lost.Number, nil, true)
	p.caller.Repair(0, false)
	p.settle().expectReplies(t, "lost")
	copies := 0
	for range 3 * provenAfter {
		p.ask([]byte("question")).settle()
		sealed, _ := node.Seal(nil, frameOf("answer"), nil)
		p.atClient(sealed.Packet)
		node.Release(sealed.Number, nil, true)
		copies += len(p.toClient)
	}
	if copies != provenAfter {
		t.Errorf("the node sent %d copies", copies)
	}
}

func TestEachUnorderedMessageComesOnce(t *testing.T) {
	for seed := range uint64(200) {
		r, loss := rand.New(rand.NewPCG(seed, 0)), float64(seed%5)/10
		p, node := passingPair()
		carryOne := badPath(t, r, loss, math.MaxInt)
		var want [][]byte
		var unreleased []MessageNumber
		next := func() []byte {
			want = append(want, append(binary.BigEndian.AppendUint16(nil, uint16(len(want))), make([]byte, r.IntN(1+r.IntN(room)))...))
			return wire.AppendFrame(nil, want[len(want)-1])
		}
		for step := 0; step < 1e6 && (len(want) < 200 || len(p.replies) < len(want)); step++ {
			switch r.IntN(6) {
			case 0:
				if len(want) >= 200 {
					continue
				}
				frame, waiting := next(), next()
				sealed, ok := node.Seal(nil, frame, waiting)
				if ok {
					p.toClient, unreleased = append(p.toClient, sealed.Packet), append(unreleased, sealed.Number)
				} else {
					node.Send(frame)
				}
				if !sealed.HasWaiting {
					node.Send(waiting)
				}
			case 1:
				if n := len(unreleased); n > 0 { // the oldest may wait for long
					node.Release(unreleased[n-1], nil, r.IntN(2) == 0)
					unreleased = unreleased[:n-1]
				}
			case 2:
				if len(p.toNode)+len(p.toClient) == 0 {
					p.caller.Resend(0)
				}
				carryOne(&p.toNode, p.atNode)
			default:
				carryOne(&p.toClient, p.atClient)
			}
		}
		if slices.SortFunc(p.settle().replies, bytes.Compare); !slices.EqualFunc(p.replies, want, bytes.Equal) {
			t.Fatalf("seed %d: the client has %d messages, and was sent %d", seed, len(p.replies), len(want))
		}
	}
}
