package eventloop

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

func TestATransferPausesBeforeEachPiece(t *testing.T) {
	const pieces = 5
	data, pauses := bytes.Repeat([]byte("abc"), pieces*pause.PieceBytes/3), 0
	var sent bytes.Buffer
	if n, err := (pacedWriter{&sent, func() { pauses++ }}).Write(data); n != len(data) || err != nil || pauses != pieces {
		t.Errorf("wrote %d of %d bytes, with %d pauses: %v", n, len(data), pauses, err)
	}
	got := make([]byte, len(data))
	if _, err := io.ReadFull(pacedReader{&sent, func() { pauses++ }}, got); err != nil || !bytes.Equal(got, data) || pauses != 2*pieces {
		t.Errorf("after %d pauses in all, the bytes were read with the error %v", pauses, err)
	}
}

func TestFetchesShareAConnectionUntilThePeerClosesIt(t *testing.T) {
	t.Parallel()
	n, resume := openWithCards(t)
	resume()
	n.step(func(h *replicaset.Host) { h.RequestCheckpoint(0) })
	waitFor(t, n, "a checkpoint", func(h *replicaset.Host) bool {
		_, exists := h.Checkpoint(0)
		return exists
	})
	var served []net.Conn
	n.config.Dial = func(_ context.Context, _ shardmap.Node, in shardmap.Lineage, purpose wire.Purpose) (net.Conn, error) {
		dialed, accepted := net.Pipe()
		served = append(served, accepted)
		go n.ServePeer(accepted, n.config.Self, in, purpose)
		return dialed, nil
	}
	fetch := func(wantDials int) {
		t.Helper()
		_, machine, err := n.receivePages(replicaset.Fetch{Group: 0, From: n.config.Self, Replaces: true})
		if err != nil {
			t.Fatal(err)
		}
		if machine.Close(); len(served) != wantDials {
			t.Errorf("%d dials, want %d", len(served), wantDials)
		}
		n.idleSources.mu.Lock()
		defer n.idleSources.mu.Unlock()
		for _, s := range n.idleSources.sources {
			s.expiry.Stop()
		}
	}
	fetch(1)
	fetch(1)
	_ = served[0].Close()
	fetch(2)
}
