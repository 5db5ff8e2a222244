package replicaset

import (
	"bytes"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tail"
)

func TestAHotShardsAnswersGoInFramesThatFitIntoDatagrams(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}, tails: tail.Open(make([]byte, 1<<10), 1, 0)}
	p, sent := h.peer(2), tail.Forward{After: 4, Through: 7, Batches: []byte("batches"), PassAs: 9}
	p.watermarkIncarnation = 1
	for i := range 200 {
		sent.Passes = tail.Pass{Packet: bytes.Repeat([]byte{byte(i)}, 100+5*i)}.AppendTo(sent.Passes)
	}
	h.sendForward(p, sent, true)
	var passes []byte
	for i, f := range append(h.out.Frames, p.tails) {
		if size := len(f.AppendHead(nil)); size > fullTailFrame {
			t.Errorf("frame %d has %d bytes", i, size)
		}
		for _, m := range f.Tails.Forwards {
			isFirst := len(passes) == 0
			if m.Through != sent.Through || m.PassAs != sent.PassAs || (m.After == sent.After) != isFirst || (len(m.Batches) > 0) != isFirst {
				t.Errorf("frame %d has the batches %q in (%d, %d], to be passed as %d", i, m.Batches, m.After, m.Through, m.PassAs)
			}
			passes = append(passes, m.Passes...)
		}
	}
	if !bytes.Equal(passes, sent.Passes) {
		t.Error("the passes have changed")
	}
}
