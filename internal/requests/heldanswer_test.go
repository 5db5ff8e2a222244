package requests

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAReplyWaitsForBothItsCommitAndItsReductions(t *testing.T) {
	for status, want := range map[wire.Status]string{wire.OK: "whole", wire.Invalid: ""} {
		for first := range 2 {
			a := newAdmitting(t)
			s, answer := a.server, &heldAnswer{Reply: wire.Reply{Epoch: 1, Body: []byte("part")}, charged: 4, unreduced: true}
			s.gather(time.Second, &flow.Write[pendingWrite]{Command: codec.Rewind(), Reply: pendingWrite{session: a.session, answer: answer}}, nil, false)
			steps := []func(){
				func() { answer.complete(&wire.Reply{Status: status, Body: []byte("whole")}) },
				func() {
					entry := s.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]
					s.NewWorker().Applied((*Proposal)(entry), replica.Position{Epoch: 1}, []byte{byte(codec.Saved)}, codec.KnownClaims{})
				},
			}
			for done := range 2 {
				steps[(first+done)%2]()
				if a.session.out.flush(); len(a.conn.replies) != done {
					t.Fatalf("after %d of 2 steps, the client has %d replies", done+1, len(a.conn.replies))
				}
			}
			reply := a.conn.replies[0]
			if reply.Status != wire.OK || string(reply.Body) != string(byte(codec.Saved))+want || s.HeldAnswerBytes() != 0 {
				t.Errorf("%v: the reply is %+v, and %d bytes are still held", status, reply, s.HeldAnswerBytes())
			}
		}
	}
}
