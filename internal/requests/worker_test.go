package requests

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A socket for datagrams gives a worker its clients' messages in any order, where a connection's follow one another.

// receiveOps passes the operations to a worker in one message.
func receiveOps(t *testing.T, w *Worker, s *Session, ops ...wire.Op) {
	t.Helper()
	frame, start := wire.BeginRequest(nil, 0)
	for i := range ops {
		frame = wire.AppendOp(frame, &ops[i])
	}
	message, err := wire.NewReader(bytes.NewReader(wire.EndFrame(frame, start)), wire.MaxMessageBytes).Next()
	if err == nil {
		err = w.Receive(s, message, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func opInSlot(slot uint32, asks bool) wire.Op {
	op := wire.Op{Asks: asks, TimeLeft: time.Minute}
	op.SetSlot(slot)
	return op
}

// interleave gives a worker a read of one client, a read of another, and then more operations of the first. It returns the first's replies.
func interleave(t *testing.T, more ...wire.Op) []wire.Reply {
	a := newAdmitting(t)
	w, other := a.server.NewWorker(), a.server.NewSession(new(recordingConn), func() wire.Rights { return wire.AllRights }, nil)
	w.Begin(time.Second)
	receiveOps(t, w, a.session, opInSlot(1, true))
	receiveOps(t, w, other, opInSlot(1, true))
	receiveOps(t, w, a.session, more...)
	w.End()
	return a.conn.replies
}

func TestATurnSendsEveryAnswerOfAClientWhoseMessagesComeApart(t *testing.T) {
	reads := slices.Repeat([]wire.Op{opInSlot(2, true)}, engine.LookaheadQueries)
	if sent := len(interleave(t, reads...)); sent != 1+len(reads) {
		t.Errorf("%d of %d answers were sent", sent, 1+len(reads))
	}
}

func TestTheReplyToAPingDescribesTheMap(t *testing.T) {
	a := newAdmitting(t)
	a.server.config.Archived = true
	a.server.SetMap(&shardmap.Map{Version: 7})
	w := a.server.NewWorker()
	w.Begin(time.Second)
	receiveOps(t, w, a.session, opInSlot(1, false))
	w.End()
	if pong := a.conn.replies[len(a.conn.replies)-1]; pong.Position != 7 || pong.Epoch != 1 {
		t.Errorf("the replies are %+v", a.conn.replies)
	}
}

type countingConn struct{ packets int }

func (c *countingConn) Unsent() int { return 0 }
func (c *countingConn) Send([]byte) { c.packets++ }

func TestHeldRepliesOfABacklogShareOnePacketForEachClient(t *testing.T) {
	server := newAdmitting(t).server
	var conns [3]countingConn
	var sessions []*Session
	for i := range conns {
		sessions = append(sessions, server.NewSession(&conns[i], func() wire.Rights { return wire.AllRights }, nil))
	}
	w := server.NewWorker()
	w.Begin(time.Second)
	w.HoldReplies()
	for _, s := range slices.Repeat(sessions, engine.LookaheadQueries) {
		receiveOps(t, w, s, opInSlot(1, true))
	}
	if w.End(); conns != [3]countingConn{{1}, {1}, {1}} {
		t.Errorf("the clients got %v packets", conns)
	}
}

func TestOperationsKeepTheirOrderThoughAnotherClientsComeBetween(t *testing.T) {
	ping := opInSlot(2, false)
	if replies := interleave(t, ping); len(replies) != 2 || replies[1].Tag != ping.AnswerTag {
		t.Errorf("the replies are %+v, and the ping's should be the second", replies)
	}
}

func TestARequestThatWasSentAfterTheRegionsLeaseIsRefused(t *testing.T) {
	a := newAdmitting(t)
	now := a.server.config.Clock.Now()
	until := replicaset.Time{Mono: now.Mono + time.Minute, WallMs: now.WallMs + 60_000}
	a.server.readPath.SetRegionLease(replicaset.RegionLease{Until: until})
	a.session.LeaseClock = replicaset.NewLeaseClock(until.WallMs+1, now)
	w := a.server.NewWorker()
	w.Begin(time.Second)
	receiveOps(t, w, a.session, opInSlot(1, true))
	w.End()
	if reply := a.conn.replies[len(a.conn.replies)-1]; string(reply.Body) != replicaset.NoRegionLease.String() {
		t.Errorf("the reply is %+v", reply)
	}
}

// A node with checks grows its memory in small pages, which an import's inspections must not bring about.
func TestOnlyARecentQuestionCountsAsACheck(t *testing.T) {
	a := newAdmitting(t)
	a.session.audit = func(string) {}
	ask := func(query []byte) {
		w, op := a.server.NewWorker(), opInSlot(1, true)
		op.Query = query
		w.Begin(time.Second)
		receiveOps(t, w, a.session, op)
		w.End()
	}
	ask(nil)
	ask(codec.Inspection{Kind: codec.InspectStreams}.Query())
	ask(codec.Inspection{Kind: codec.InspectLedger}.Query())
	if a.server.HasChecks(time.Second) {
		t.Error("a search for the primary, or an inspection, counts as a check")
	}
	ask([]byte{1})
	if soon, later := a.server.HasChecks(2*time.Second), a.server.HasChecks(3*time.Second); !soon || later {
		t.Errorf("a second after a check the node has checks: %t; two seconds after: %t", soon, later)
	}
}
