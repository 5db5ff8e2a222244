package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

func TestAHeldKeyIsFlaggedForTheLongestTimeThatWasNamed(t *testing.T) {
	h, key := new(heldBackKeys), []byte("c1")
	h.add(0, wire.HashKey(key), 5*time.Second)
	h.add(2*time.Second, wire.HashKey(key), 3*time.Second)
	if !h.has(key, 4*time.Second) || h.has([]byte("c2"), 4*time.Second) || h.has(key, 5*time.Second) {
		t.Error("only that key should be flagged, and for 5 s")
	}
}

func TestHeldKeysThatHaveNoRoomAreStillFlagged(t *testing.T) {
	h := new(heldBackKeys)
	part := h.partOf(0)
	var keys [][]byte
	for i := 0; len(keys) < maxKeysOfPart+10; i++ {
		if key := fmt.Append(nil, i); h.partOf(wire.HashKey(key)) == part {
			keys = append(keys, key)
			h.add(0, wire.HashKey(key), time.Second)
		}
	}
	for _, key := range keys {
		if !h.has(key, 0) {
			t.Fatalf("%s is not flagged", key)
		}
	}
	if len(part.until) > maxKeysOfPart {
		t.Errorf("the part holds %d keys", len(part.until))
	}
	if h.has(keys[0], time.Minute) || part.until != nil {
		t.Error("the keys have outlasted their time")
	}
}
