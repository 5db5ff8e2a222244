package mark

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"
	"time"
)

var cluster, logID = [16]byte{1}, [16]byte{2}

func mustOpen(t *testing.T, dir, node, boot string) Mark {
	t.Helper()
	m, err := open(dir, cluster, node, boot)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// expect closes m after checking its value; 0 means none.
func expect(t *testing.T, m Mark, want uint64) {
	t.Helper()
	if v, ok := m.Get(); ok != (want > 0) || ok && v != (Value{logID, want, 7, 9}) {
		t.Errorf("Get = %+v, %v; want %d", v, ok, want)
	}
	if err := m.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestMarkOutlivesTheProcessButNotTheBoot(t *testing.T) {
	dir := t.TempDir()
	expect(t, mustOpen(t, dir, "n1", "a"), 0)
	for synced := uint64(1); synced < 5; synced++ {
		m := mustOpen(t, dir, "n1", "a")
		m.Set(Value{logID, synced, 7, 9})
		expect(t, m, synced)
		expect(t, mustOpen(t, dir, "n1", "a"), synced)
	}
	expect(t, mustOpen(t, dir, "../n1", "a"), 0)
	expect(t, mustOpen(t, dir, "n1", "b"), 0)
	expect(t, mustOpen(t, dir, "n1", "b"), 0)
}

func TestAPeerOutlivesTheProcessUnlessItsRecordIsTornOrTaken(t *testing.T) {
	dir, heard := t.TempDir(), Peer{ID: 3, HeardBy: 2, Process: 4, Incarnation: 5, Synced: 6, Frames: 7, Rounds: 8}
	for name, c := range map[string]struct {
		then func(*mapped)
		boot string
		want Peer
	}{
		"a restart":      {func(*mapped) {}, "a", heard},
		"a reboot":       {func(*mapped) {}, "b", Peer{}},
		"a torn record":  {func(m *mapped) { m.peerRecord(heard.ID)[8]++ }, "a", Peer{}},
		"a taken record": {func(m *mapped) { m.SetPeer(Peer{ID: heard.ID + peerRecords}) }, "a", Peer{}},
	} {
		m := mustOpen(t, dir, "n1", "a")
		m.SetPeer(heard)
		c.then(m.(*mapped))
		expect(t, m, 0)
		m = mustOpen(t, dir, "n1", c.boot)
		if got := m.Peer(heard.ID); got != c.want {
			t.Errorf("after %s, the peer is %+v", name, got)
		}
		expect(t, m, 0)
	}
}

func TestKillDuringSetKeepsThePreviousValue(t *testing.T) {
	dir := t.TempDir()
	m := mustOpen(t, dir, "n1", "a").(*mapped)
	m.Set(Value{logID, 10, 7, 9})
	m.Set(Value{logID, 20, 7, 9})
	m.slot(3)[0] = 3
	expect(t, m, 20)
	expect(t, mustOpen(t, dir, "n1", "a"), 20)
}

func TestMarkOfTheFirstReleaseCounts(t *testing.T) {
	dir := t.TempDir()
	m := mustOpen(t, dir, "n1", "a")
	m.Set(Value{logID, 10, 7, 9})
	if err := errors.Join(m.Close(), os.Truncate(Path(dir, cluster, "n1"), extensionsAt)); err != nil {
		t.Fatal(err)
	}
	m = mustOpen(t, dir, "n1", "a")
	if v, ok := m.Get(); !ok || v != (Value{logID, 10, 0, 0}) {
		t.Errorf("Get = %+v, %v", v, ok)
	}
	m.Set(Value{logID, 11, 7, 9})
	expect(t, m, 11)
}

func TestSecondProcessIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	dir := t.TempDir()
	m, err := Open(dir, cluster, "n1")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, cluster, "n1"); !errors.Is(err, ErrInUse) {
		t.Fatalf("Open = %v, want ErrInUse", err)
	}
	time.AfterFunc(50*time.Millisecond, func() { _ = m.Close() })
	next, err := Open(dir, cluster, "n1")
	if err != nil {
		t.Fatalf("Open while the first process is ending = %v", err)
	}
	expect(t, next, 0)
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte{}, uint8(0))
	f.Add([]byte("garbage"), uint8(headerBytes+3))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, garbage []byte, offset uint8) {
		path := Path(dir, cluster, "n1")
		defer func() { _ = os.Remove(path) }()
		m := mustOpen(t, dir, "n1", "a")
		m.Set(Value{logID, 10, 7, 9})
		copy(m.(*mapped).memory[int(offset)%peersAt:], garbage)
		skew := int64(binary.LittleEndian.Uint64(m.(*mapped).memory[skewAt:])) // it has no checksum, since a torn one matches no clock
		if err := m.Close(); err != nil {
			t.Fatal(err)
		}
		m = mustOpen(t, dir, "n1", "a")
		if v, ok := m.Get(); ok && v != (Value{logID, 10, 7, skew}) && v != (Value{logID, 10, 0, skew}) {
			t.Fatalf("Get = %+v, which was never set", v)
		}
		m.Set(Value{logID, 11, 7, 9})
		expect(t, m, 11)
		expect(t, mustOpen(t, dir, "n1", "a"), 11)
	})
}
