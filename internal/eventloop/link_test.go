package eventloop

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

func linkBetween(self, to shardmap.NodeID) *link {
	return &link{node: &Node{config: Config{Self: self}}, linkKey: linkKey{to: to}}
}

func streamPair(t *testing.T) (dialed, accepted *socket.Stream) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	detach := func(conn net.Conn, err error) *socket.Stream {
		if err != nil {
			t.Fatal(err)
		}
		stream, err := socket.Detach(socket.Wrap(conn))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = stream.Close() })
		return stream
	}
	return detach(net.Dial("tcp", listener.Addr().String())), detach(listener.Accept())
}

func TestEndsThatDialAtOnceKeepTheSameConnection(t *testing.T) {
	for order := range 4 {
		low, high := linkBetween(1, 2), linkBetween(2, 1)
		lowDialed, highAccepted := streamPair(t)
		highDialed, lowAccepted := streamPair(t)
		offerBoth := func(l *link, dialed, accepted *socket.Stream, dialedFirst bool) {
			if dialedFirst {
				l.offer(dialed, nil, true)
			}
			l.offer(accepted, nil, false)
			if !dialedFirst {
				l.offer(dialed, nil, true)
			}
		}
		offerBoth(low, lowDialed, lowAccepted, order&1 == 0)
		offerBoth(high, highDialed, highAccepted, order&2 == 0)
		if low.current() != lowDialed || high.current() != highAccepted {
			t.Errorf("order %d: the ends don't both send on the connection that the lower ID dialed", order)
		}
	}
}

// The old connection may be to a machine that lost power, and so never closed it.
func TestAPeerThatDialsAgainReplacesAnOldConnection(t *testing.T) {
	l := linkBetween(1, 2)
	old, fresh := streamPair(t)
	l.offer(old, nil, true)
	l.dialedAt = l.dialedAt.Add(-time.Minute)
	l.offer(fresh, nil, false)
	l.forget(old)
	if l.current() != fresh {
		t.Error("the link doesn't send on the new connection")
	}
}

func TestLargeReportsAndDebtsLeaveOnceInFramesOfTheirOwnAheadOfTheMessages(t *testing.T) {
	const each = 5
	l, f, large := linkBetween(1, 2), replicaset.NewFrame(), make([]byte, linkWriteBytes)
	for range each {
		f.Tails.Reports, f.Owed = append(f.Tails.Reports, tail.Report{Hints: large}), append(f.Owed, owed.Message{Debts: large})
	}
	left := []replica.Message{{Kind: replica.VoteReply}}
	for frames := 0; len(left) > 0; frames++ {
		if left = l.encode(f, left); frames > 3*each {
			t.Fatal("the message never leaves")
		}
	}
	parts, messages := 0, 0
	in := wire.NewReader(bytes.NewReader(l.out), 2*linkWriteBytes)
	for data, err := in.Next(); err == nil; data, err = in.Next() {
		got := replicaset.NewFrame()
		if err := got.Decode(data); err != nil || messages > 0 {
			t.Fatalf("a frame follows the message, or is malformed: %v", err)
		}
		parts, messages = parts+len(got.Tails.Reports)+len(got.Owed), len(got.Messages)
	}
	if parts != 2*each || messages != 1 {
		t.Errorf("%d of %d reports and debts have arrived, and %d messages", parts, 2*each, messages)
	}
}

func TestALinkThatIsStuckQueuesFewLargeReportsAndDebts(t *testing.T) {
	l, large := linkBetween(1, 2), make([]byte, linkWriteBytes)
	for i := range 1000 {
		f := &replicaset.Frame{Owed: []owed.Message{{Debts: large}}}
		if i%2 == 0 {
			f = &replicaset.Frame{Tails: tail.Messages{Reports: []tail.Report{{Hints: large}}}}
		}
		if l.hasRoomFor(f) {
			l.queue = append(l.queue, f)
		}
	}
	vote := &replicaset.Frame{Tails: tail.Messages{Reports: []tail.Report{{Hints: large[:100]}}}}
	if len(l.queue) != maxQueuedHeadBytes/linkWriteBytes || !l.hasRoomFor(vote) {
		t.Errorf("the link has queued %d large frames, and has room for a vote: %t", len(l.queue), l.hasRoomFor(vote))
	}
}
