package requests

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

// interruptedConn calls a function before it reads the bytes of each send, as another goroutine may run then.
type interruptedConn struct {
	recordingConn
	interrupt func()
}

func (c *interruptedConn) Send(frames []byte) {
	c.interrupt()
	c.recordingConn.Send(frames)
}

func TestOutboxesThatShareBuffersKeepEachReplyWholeAndInOrder(t *testing.T) {
	var (
		conns    [3]interruptedConn
		outboxes [3]outbox
		added    [3][][]byte
	)
	random := rand.New(rand.NewPCG(1, 2))
	addOne := func() {
		size := random.IntN(4)
		if random.IntN(3) == 0 {
			size = random.IntN(1 << random.IntN(19))
		}
		i, body := random.IntN(len(outboxes)), bytes.Repeat([]byte{byte(random.Int())}, size)
		outboxes[i].add(wire.Reply{Tag: uint64(len(added[i])), Body: body})
		added[i] = append(added[i], body)
	}
	for i := range outboxes {
		outboxes[i].conn, conns[i].interrupt = &conns[i], addOne
	}
	for range 1000 {
		for range random.IntN(4) {
			addOne()
		}
		outboxes[random.IntN(len(outboxes))].flush()
	}
	for i := range outboxes {
		conns[i].interrupt = func() {}
		outboxes[i].flush()
		if len(conns[i].replies) != len(added[i]) || outboxes[i].waiting != nil {
			t.Fatalf("outbox %d has sent %d of %d replies, and keeps %d bytes", i, len(conns[i].replies), len(added[i]), cap(outboxes[i].waiting))
		}
		for n, reply := range conns[i].replies {
			if reply.Tag != uint64(n) || !bytes.Equal(reply.Body, added[i][n]) {
				t.Fatalf("reply %d of outbox %d has changed", n, i)
			}
		}
	}
}

func TestAcknowledgementsToManyClientsTakeSeveralTurns(t *testing.T) {
	const now = time.Second
	var (
		acks  ackSchedule
		conns [3 * ackPacketsAtOnce]recordingConn
	)
	for i := range conns {
		acks.acknowledge(now, &pendingWrite{session: &Session{out: outbox{conn: &conns[i]}}}, wire.Reply{})
	}
	for turn := 1; turn <= 3; turn++ {
		acks.flushUntil(2 * now)
		sent := 0
		for i := range conns {
			sent += len(conns[i].replies)
		}
		if sent != turn*ackPacketsAtOnce {
			t.Errorf("%d were sent in %d turns", sent, turn)
		}
	}
}
