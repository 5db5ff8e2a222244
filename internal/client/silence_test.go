package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// pause has a node take so long to answer a read.
func (h *harness) pause(node shardmap.NodeID, d time.Duration) {
	h.checkWith(Options{Timeout: 10 * time.Millisecond, Only: node})
	h.pass(d)
	for _, op := range h.takeSent() {
		h.serve(op)
	}
}

// timeToLeave returns how long a check with a timeout of 10 ms waits for a silent primary.
func (h *harness) timeToLeave() time.Duration {
	began := h.client.now
	h.check(10 * time.Millisecond)
	asksStandIn := func(op sentOp) bool { return op.Asks && op.conn.Node != 1 }
	for !slices.ContainsFunc(h.takeSent(), asksStandIn) && h.client.now-began < time.Second {
		h.pass(250 * time.Microsecond)
	}
	return h.client.now - began
}

func TestReadLeavesOnlyAPrimaryWhoseSilenceStandsOut(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		paused       shardmap.NodeID
		pause, since time.Duration
		least, most  time.Duration
	}{
		"the other copies are prompt":       {paused: 2, least: 5 * ms, most: 7 * ms},
		"only the primary has paused":       {paused: 1, pause: 20 * ms, least: 5 * ms, most: 7 * ms},
		"the stand-in has paused":           {paused: 2, pause: 20 * ms, least: 35 * ms, most: 50 * ms},
		"the third copy has paused":         {paused: 3, pause: 20 * ms, least: 35 * ms, most: 50 * ms},
		"the pause was a while ago":         {paused: 2, pause: 20 * ms, since: flow.DecayTime, least: 5 * ms, most: 7 * ms},
		"a copy has returned from a freeze": {paused: 2, pause: 2 * maxSilence, least: 5 * ms, most: 7 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessOf(t, 0, 1, 2, 3)
			h.pause(test.paused, test.pause)
			h.pass(test.since)
			if waited := h.timeToLeave(); waited < test.least || waited > test.most {
				t.Errorf("the read left after %v, want %v to %v", waited, test.least, test.most)
			}
		})
	}
}

func TestRepliesWithNewsSpareProbesDuringAnElection(t *testing.T) {
	for tellsNews, most := range map[bool]int{true: 24, false: 1000} {
		h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
		h.record(1)
		h.pass(2 * maxSilence) // n1 says nothing
		asked := 0
		for range 400 {
			for ops := h.takeSent(); len(ops) > 0; ops = h.takeSent() {
				for _, op := range ops {
					if op.conn.Node == 1 {
						continue
					}
					if tellsNews {
						h.reply(op.conn, wire.Reply{Tag: wire.TagPrimaries})
					}
					if op.isPing() {
						h.serve(op)
						continue
					}
					asked++
					h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.NotPrimary})
				}
			}
			h.pass(250 * time.Microsecond)
		}
		// Without news, the client must probe as often as ever.
		if asked == 0 || asked > most || !tellsNews && asked <= 24 {
			t.Errorf("with news %t, the secondaries were asked %d times in 100 ms", tellsNews, asked)
		}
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
	h.pass(3 * maxSilence)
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
