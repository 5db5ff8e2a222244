package wire

import (
	"bytes"
	"slices"
	"testing"
)

func TestHeldKeysSurviveTheirFrames(t *testing.T) {
	var sent []HeldKey
	for i := range KeyHash(2*heldKeysPerFrame + 2) {
		sent = append(sent, HeldKey{Shard: 300, Hash: i << 20, Serial: ^uint32(i), Withdrawn: i%2 == 0, AllKeys: i%4 == 0})
	}
	var requests Requests
	requests.AddHeldKeys(sent)
	var got []HeldKey
	in := NewReader(bytes.NewReader(requests.Bytes()), MaxMessageBytes)
	for message, err := in.Next(); err == nil; message, err = in.Next() {
		if err := VisitHeldKeys(message, func(k HeldKey) { got = append(got, k) }); err != nil || !IsHeldKeys(message) {
			t.Fatalf("the message was refused: %v", err)
		}
		if VisitHeldKeys(message[:len(message)-1], func(HeldKey) {}) == nil {
			t.Error("the message was taken without its last byte")
		}
	}
	if !slices.Equal(got, sent) {
		t.Errorf("%d keys were sent, and %d arrived or some have changed", len(sent), len(got))
	}
}
