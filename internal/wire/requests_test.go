package wire

import (
	"bytes"
	"testing"
	"time"
)

func TestRequestsCarryLargeCommandsWithoutCopyingThem(t *testing.T) {
	var requests Requests
	var sent [][]byte
	for i, size := range []int{10, maxCopiedCommand + 1, 10, 10, maxCopiedCommand, 4 << 20, 1 << 20} {
		o := Op{Command: bytes.Repeat([]byte{byte(i + 1)}, size)}
		o.SetSlot(uint32(i))
		requests.Add(time.Second, &o)
		sent = append(sent, bytes.Clone(o.Command))
		o.Command[2] = 0xff // as when a retry marks the salt
	}
	if len(requests.copied) > 2*maxCopiedCommand {
		t.Errorf("%d bytes were copied", len(requests.copied))
	}
	frames := requests.Bytes()
	if len(frames) != requests.Len() {
		t.Errorf("there are %d bytes, and Len is %d", len(frames), requests.Len())
	}

	in := NewReader(bytes.NewReader(frames), MaxMessageBytes)
	var request Request
	for i, want := range sent {
		if i == 0 || !request.More() {
			message, err := in.Next()
			if err == nil {
				err = request.Open(message)
			}
			if err != nil {
				t.Fatalf("the frame of command %d: %v", i, err)
			}
		}
		var o Op
		if err := request.Next(&o); err != nil || !bytes.Equal(o.Command, want) {
			t.Fatalf("command %d of %d bytes came as %d others, %v", i, len(want), len(o.Command), err)
		}
	}
}
