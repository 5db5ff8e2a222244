package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWriteAfterAPauseDelaysTheAcknowledgementOfItsReply(t *testing.T) {
	near, _ := pair(t)
	quickAck := func() (value int) {
		var optionErr error
		err := near.(*direct).raw.Control(func(fd uintptr) {
			value, optionErr = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		})
		if err != nil || optionErr != nil {
			t.Fatal(err, optionErr)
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
