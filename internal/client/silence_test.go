package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// tellSilent has a witness answer an inquiry by reporting its suspect.
func (h *harness) tellSilent(inquiry sentOp) {
	h.reply(inquiry.conn, wire.Reply{Tag: wire.TagNodesChanged, Body: wire.Silence{Node: inquiry.Suspect, For: 2 * time.Millisecond}.Append(nil)})
}

// timeToLeave returns how long a check with a timeout of 10 ms waits for a silent primary.
func (h *harness) timeToLeave(witnessReports bool) time.Duration {
	began := h.client.now
	h.check(10 * time.Millisecond)
	for ; h.client.now-began < time.Second; h.pass(250 * time.Microsecond) {
		for _, op := range h.takeSent() {
			switch {
			case op.Asks && op.conn.Node != 1:
				return h.client.now - began
			case op.Suspect != 0 && witnessReports:
				h.tellSilent(op)
			}
		}
	}
	return flow.Never
}

func TestAReadLeavesItsPrimarySoonOnlyOnAWitnesssWord(t *testing.T) {
	const ms = time.Millisecond
	for reports, want := range map[bool][2]time.Duration{true: {2 * ms, 5 * ms}, false: {18 * ms, 25 * ms}} {
		h := newHarnessOf(t, 0, 1, 2, 3)
		if waited := h.timeToLeave(reports); waited < want[0] || waited > want[1] {
			t.Errorf("with a report %t, the read left after %v, want %v", reports, waited, want)
		}
		if waited := h.timeToLeave(false); waited != 0 {
			t.Errorf("with a report %t, the next read waited for %v", reports, waited)
		}
	}
}

func TestAReportedNodesOwnWordEndsTheReport(t *testing.T) {
	h := newHarnessOf(t, 0, 1, 2, 3)
	h.check(time.Second)
	h.checkWith(Options{Timeout: time.Second, Only: 2})
	reads := h.takeSent()
	h.serve(reads[0])
	h.serve(reads[1])
	h.tellSilent(sentOp{wire.Op{Suspect: 1}, reads[1].conn})
	pings := h.takeSent()
	if len(pings) != 1 || !pings[0].isPing() || pings[0].conn.Node != 1 {
		t.Fatalf("a report made the client send %+v", pings)
	}
	h.serve(pings[0])
	h.check(10 * time.Millisecond)
	if sent := h.takeSent(); len(sent) != 1 || sent[0].conn.Node != 1 {
		t.Errorf("the next check sent %+v", sent)
	}
}

func TestAWitnesssReportsEndWithItsConnection(t *testing.T) {
	h := newHarnessOf(t, 0, 1, 2, 3)
	h.checkWith(Options{Timeout: time.Second, Only: 2})
	read := h.takeSent()[0]
	h.serve(read)
	h.tellSilent(sentOp{wire.Op{Suspect: 1}, read.conn})
	if !h.client.node(1).isReported() {
		t.Fatal("the client has taken no report")
	}
	if h.client.Disconnected(read.conn, errNoCopy, false); h.client.node(1).isReported() {
		t.Error("the report has outlasted its witness")
	}
}

func TestWritesAskNoOtherCopyUntilAnElectionIsOverdue(t *testing.T) {
	h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
	h.record(1)
	h.shell = func(out *Output) {
		for _, conn := range out.Dial {
			if conn.Node != 1 {
				h.client.Connected(conn)
			}
		}
	}
	toOthers := func(d time.Duration) []sentOp {
		h.pass(d) // n1 says nothing
		return slices.DeleteFunc(h.takeSent(), func(op sentOp) bool { return op.conn.Node == 1 })
	}
	writes := func(op sentOp) bool { return op.Writes() }
	if sent := toOthers(electionTime); len(sent) == 0 || len(sent) > 4 || slices.ContainsFunc(sent, writes) {
		t.Errorf("during the election, the secondaries got %+v", sent)
	}
	sent := toOthers(electionTime)
	i := slices.IndexFunc(sent, func(op sentOp) bool { return op.Asks })
	if i < 0 {
		t.Fatal("the client never looked for the write's primary")
	}
	h.reply(sent[i].conn, wire.Reply{Tag: sent[i].AnswerTag, Primary: sent[i].conn.Node, Epoch: 2})
	if !slices.ContainsFunc(toOthers(flow.MinSilence), writes) {
		t.Error("the write didn't go to the new primary")
	}
}

func TestAWritesLongerPatienceEndsWithIt(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	takeWrites := func() (writes []sentOp) {
		for _, op := range h.takeSent() {
			if op.Writes() {
				writes = append(writes, op)
			} else {
				h.serve(op)
			}
		}
		return writes
	}
	h.record(1000)
	h.takeSent()
	h.pass(reconnectAfter + maxSilence/2)
	retried := takeWrites()
	h.pass(maxSilence / 4)
	retried = append(retried, takeWrites()...)
	conn := retried[len(retried)-1].conn
	usual := func() time.Duration { return time.Duration(conn.unacknowledgedBytes) * silencePerByte }

	// As under steady load, the connection always has a write that is unacknowledged.
	h.record(1000)
	h.pass(2 * time.Millisecond)
	if later := takeWrites(); len(later) == 0 || later[0].conn != conn || conn.sendTime() <= usual() {
		t.Fatalf("%d later writes were sent, and all get %v in place of %v", len(later), conn.sendTime(), usual())
	}
	for _, op := range retried {
		h.serve(op)
	}
	if usual() == 0 || conn.sendTime() != usual() {
		t.Errorf("writes that have met no silence get %v, want %v", conn.sendTime(), usual())
	}
}

func TestAStalledNodeIsSentNoWriteTwice(t *testing.T) {
	h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
	h.record(1)
	h.pass(electionTime)
	writes := 0
	for range 100 {
		for _, op := range h.takeSent() {
			if op.Writes() {
				writes++
			} else {
				h.serve(op)
			}
		}
		h.pass(10 * time.Millisecond)
	}
	if writes != 1 {
		t.Errorf("the write was sent %d times", writes)
	}
}
