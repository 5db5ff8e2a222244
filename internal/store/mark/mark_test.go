package mark

import (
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
	if id, synced, ok := m.Get(); ok != (want > 0) || synced != want || ok && id != logID {
		t.Errorf("Get = %x, %d, %v; want %d", id, synced, ok, want)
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
		m.Set(logID, synced)
		expect(t, m, synced)
		expect(t, mustOpen(t, dir, "n1", "a"), synced)
	}
	expect(t, mustOpen(t, dir, "../n1", "a"), 0)
	expect(t, mustOpen(t, dir, "n1", "b"), 0)
	expect(t, mustOpen(t, dir, "n1", "b"), 0)
}

func TestKillDuringSetKeepsThePreviousValue(t *testing.T) {
	dir := t.TempDir()
	m := mustOpen(t, dir, "n1", "a").(*mapped)
	m.Set(logID, 10)
	m.Set(logID, 20)
	m.slot(3)[0] = 3
	expect(t, m, 20)
	expect(t, mustOpen(t, dir, "n1", "a"), 20)
}

func TestSecondProcessIsRefused(t *testing.T) {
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
		m.Set(logID, 10)
		copy(m.(*mapped).memory[int(offset)%fileBytes:], garbage)
		if err := m.Close(); err != nil {
			t.Fatal(err)
		}
		m = mustOpen(t, dir, "n1", "a")
		if id, synced, ok := m.Get(); ok && (id != logID || synced != 10) {
			t.Fatalf("Get = %x, %d, which was never set", id, synced)
		}
		m.Set(logID, 11)
		expect(t, m, 11)
		expect(t, mustOpen(t, dir, "n1", "a"), 11)
	})
}
