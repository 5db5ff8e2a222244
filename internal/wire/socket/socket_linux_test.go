package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWriteAfterAPauseDelaysTheAcknowledgementOfItsReply(t *testing.T) {
	_, accepted := pair(t)
	near, err := Detach(accepted)
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	near.DelayAcks()
	quickAck := func() int {
		value, err := unix.GetsockoptInt(near.raw.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
	before := quickAck()
	if _, err := near.Write([]byte("request")); err != nil {
		t.Fatal(err)
	}
	if after := quickAck(); before != 1 || after != 0 {
		t.Errorf("TCP_QUICKACK went from %d to %d, want from 1 to 0", before, after)
	}
}
