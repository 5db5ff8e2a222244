package wire

import (
	"bytes"
	"testing"
	"time"
)

func TestHeldKeysSurviveTheirFrames(t *testing.T) {
	const count = fullRequestBytes // which takes several frames
	var keys HeldKeys
	for i := range KeyHash(count) {
		keys = keys.With(i<<16|i, 1001*time.Millisecond)
	}
	var requests Requests
	requests.AddHeldKeys(keys)
	in, next := NewReader(bytes.NewReader(requests.Bytes()), MaxMessageBytes), KeyHash(0)
	for message, err := in.Next(); err == nil; message, err = in.Next() {
		got, err := ParseHeldKeys(message)
		if _, cut := ParseHeldKeys(message[:len(message)-1]); !IsHeldKeys(message) || err != nil || cut == nil {
			t.Fatalf("the message got %v, and without its last byte %v", err, cut)
		}
		for key, lasts := range got.All() {
			if key != next<<16|next || lasts != 2*time.Second {
				t.Fatalf("key %d is %x, for %v", next, key, lasts)
			}
			next++
		}
	}
	if next != count {
		t.Errorf("%d keys have arrived", next)
	}
}
