package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

func newHeldBackKeys() *heldBackKeys { return &heldBackKeys{shards: make([]heldBackShard, 2)} }

func TestAHeldKeyIsFlaggedForTheLongestTimeThatWasNamed(t *testing.T) {
	h := newHeldBackKeys()
	key := []byte("c1")
	h.take(0, wire.HeldKey{Hash: wire.HashKey(key)}, 5*time.Second)
	h.take(2*time.Second, wire.HeldKey{Hash: wire.HashKey(key)}, time.Second)
	if !h.has(0, key, 4*time.Second) || h.has(0, []byte("c2"), 4*time.Second) || h.has(0, key, 5*time.Second) {
		t.Error("only that key should be flagged, and for 5 s")
	}
}

func TestAHeldKeyIsFlaggedUntilEachOfItsNamesIsWithdrawn(t *testing.T) {
	for _, allKeys := range []bool{false, true} {
		h := newHeldBackKeys()
		key := []byte("c1")
		for step, c := range []struct {
			serial             uint32
			withdrawn, flagged bool
		}{{1, false, true}, {2, false, true}, {1, false, true}, {1, true, true}, {1, true, true}, {3, true, true}, {2, true, false}} {
			h.take(0, wire.HeldKey{Hash: wire.HashKey(key), Serial: c.serial, Withdrawn: c.withdrawn, AllKeys: allKeys}, flow.NameLasts)
			flagsAll := c.flagged && allKeys
			if h.has(0, key, time.Second) != c.flagged || h.has(0, []byte("c2"), time.Second) != flagsAll || h.has(1, key, time.Second) {
				t.Fatalf("for all keys: %t; after step %d the flag should be %t", allKeys, step, c.flagged)
			}
		}
	}
}

func TestHeldKeysThatHaveNoRoomAreStillFlagged(t *testing.T) {
	h := newHeldBackKeys()
	h.names.Store(maxKeyNames - 10)
	var keys [][]byte
	for i := range 20 {
		keys = append(keys, fmt.Append(nil, i))
		h.take(0, wire.HeldKey{Hash: wire.HashKey(keys[i])}, time.Second)
	}
	for _, key := range keys {
		if !h.has(0, key, 0) {
			t.Fatalf("%s is not flagged", key)
		}
	}
	if held := len(h.shards[0].names); held != 10 {
		t.Errorf("the shard holds %d keys", held)
	}
	if h.freeLapsed(time.Minute); h.has(0, keys[0], time.Minute) || h.shards[0].names != nil || h.names.Load() != maxKeyNames-10 {
		t.Error("the keys have outlasted their time")
	}
}

func TestTheFlagOfNamesThatHadNoRoomEndsWithTheLastOfThem(t *testing.T) {
	h := newHeldBackKeys()
	h.names.Store(maxKeyNames)
	for step, c := range []struct {
		serial             uint32
		withdrawn, flagged bool
	}{{1, false, true}, {2, false, true}, {1, true, true}, {2, true, false}, {3, false, true}, {4, true, true}, {1, true, true}} {
		h.take(0, wire.HeldKey{Hash: wire.HashKey([]byte("c1")), Serial: c.serial, Withdrawn: c.withdrawn}, flow.NameLasts)
		if h.has(0, []byte("c1"), time.Second) != c.flagged {
			t.Fatalf("after step %d the flag should be %t", step, c.flagged)
		}
	}
}

// No write yields to a bot's own reads, to an answer that lacks such writes, or to a wait that a far secondary always takes.
func TestOnlyTardyAnswersOfOrdinaryChecksPushWritesBack(t *testing.T) {
	const timeout, took = 30 * time.Millisecond, 11 * time.Millisecond
	for name, c := range map[string]struct {
		hotKey, isFlagged bool
		usualWait         time.Duration
		pushesBack        bool
	}{"ordinary": {pushesBack: true}, "hot": {hotKey: true}, "flagged": {isFlagged: true}, "far": {usualWait: 2 * time.Millisecond}} {
		s, now := newAdmitting(t).server, time.Second
		for range time.Second / flow.RoundInterval {
			now += flow.RoundInterval
			op := operation{hotKey: c.hotKey, mayLackHeldBack: c.isFlagged}
			op.arrival, op.TimeLeft = now-took, timeout
			s.noteAnswer(now, op.tardyAt(c.usualWait))
		}
		if slows, refuses := s.isBehind(now, &pendingWrite{yields: true}), int64(now) < s.writes.shortUntil.Load(); slows != c.pushesBack || refuses != c.pushesBack {
			t.Errorf("%s: the node slows writes: %t, and refuses them: %t", name, slows, refuses)
		}
	}
}
