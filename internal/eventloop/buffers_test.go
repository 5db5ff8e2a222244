package eventloop

import "testing"

type fakeConn struct {
	unsent int
	closed bool
}

func (c *fakeConn) Unsent() int { return c.unsent }
func (c *fakeConn) Shutdown()   { c.closed = true }

func TestTheLongestSilentConnectionsMakeRoom(t *testing.T) {
	const quarter = maxBufferedBytes / 4
	var ledger bufferTracker
	hold := func() (*fakeConn, *connBuffers) {
		conn := &fakeConn{unsent: quarter / 2}
		entry := &connBuffers{conn: conn}
		entry.requestBytes.Store(quarter / 2)
		ledger.update(entry)
		return conn, entry
	}
	busy, busyEntry := hold()
	drained, drainedEntry := hold()
	stalled, _ := hold()
	later, _ := hold()

	ledger.update(busyEntry)
	drained.unsent = 0
	drainedEntry.requestBytes.Store(0)
	hold()
	if busy.closed || drained.closed || stalled.closed || later.closed {
		t.Error("a connection was closed though another had drained")
	}
	hold()
	if busy.closed || drained.closed || !stalled.closed || later.closed || ledger.total != maxBufferedBytes {
		t.Errorf("closed: busy %t, drained %t, stalled %t, later %t; %d bytes are counted", busy.closed, drained.closed, stalled.closed, later.closed, ledger.total)
	}
}
