package wire

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestHeldKeysSurviveTheirFrames(t *testing.T) {
	var sent, want, got []HeldKey
	for i := range KeyHash(heldKeysPerFrame + 1) {
		sent, want = append(sent, HeldKey{300, i << 21, 1001 * time.Millisecond}), append(want, HeldKey{300, i << 21, 2 * time.Second})
	}
	var requests Requests
	requests.AddHeldKeys(sent)
	in := NewReader(bytes.NewReader(requests.Bytes()), MaxMessageBytes)
	for message, err := in.Next(); err == nil; message, err = in.Next() {
		if err := VisitHeldKeys(message, func(k HeldKey) { got = append(got, k) }); err != nil || !IsHeldKeys(message) {
			t.Fatalf("the message was refused: %v", err)
		}
		if VisitHeldKeys(message[:len(message)-1], func(HeldKey) {}) == nil {
			t.Error("the message was taken without its last byte")
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d keys were sent, and %d arrived or some have changed", len(sent), len(got))
	}
}
