package dedup

import (
	"math/rand/v2"
	"testing"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
)

func newHeap() *Heap {
	return &Heap{block.Heap{Pool: arena.NewPool()}, hashing.NewSecrets([32]byte{})}
}

func TestIDTableThroughGrowthWrappingAndShrinking(t *testing.T) {
	h, random := newHeap(), rand.New(rand.NewPCG(1, 1))
	const start = 1<<32 - 100_000
	table := NewTable(h, start)
	idAt := func(at uint64) ID { return ID{at * 0x9e3779b97f4a7c15, uint16(at), uint32(at) & 0xffffff} }
	for _, size := range []uint64{10, 100_000, 2000, 0, 30_000} {
		for range 250_000 {
			if id := idAt(table.Tail); !table.Add(&id) {
				t.Fatalf("found ID %d before it was added", table.Tail)
			}
			if random.IntN(200) == 0 {
				table.Head = max(table.Head, table.Tail-size)
				table.Sweep(new(int))
			}
			probe := max(start, table.Tail-1-random.Uint64N(2*size+100))
			at, found := table.Find(idAt(probe))
			if found != (probe >= table.Head) || (found && (at != probe || table.At(at) != idAt(probe))) {
				t.Fatalf("ID %d, with %d to %d live: found is %v, at %d", probe, table.Head, table.Tail, found, at)
			}
		}
		if limit := int64(size*22 + 64<<10); h.Bytes > limit {
			t.Errorf("%d IDs take %d bytes", size, h.Bytes)
		}
	}
}

func TestAnIndexHasRoomToGrowOnlyUntilIDsExpire(t *testing.T) {
	for size := uint64(100_000); size < 200_000; size += 10_000 {
		table := NewTable(newHeap(), 0)
		for n := range size {
			table.Add(&ID{Low: n * 0x9e3779b97f4a7c15})
		}
		// Without the room it takes 17 or more.
		if table.Rebuilds > 12 {
			t.Errorf("the index was built %d times for %d IDs", table.Rebuilds, size)
		}
		table.Head++
		for cursor := 0; table.Sweep(&cursor); {
		}
		if slots := table.index.lines * idSlotsPerLine; table.Len()*100 < slots*58 {
			t.Errorf("%d IDs keep %d slots", table.Len(), slots)
		}
	}
}

func TestIDLinesAgreeWithThePortableCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		var line Line
		for i := range line {
			line[i] = random.Uint32() * random.Uint32N(30)
		}
		twin, tag, start, length := line, random.Uint32N(8), random.Uint32(), random.Uint32()|random.Uint32()
		if scanLine(&line, tag, 7, start, length) != scanLinePortable(&twin, tag, 7, start, length) || line != twin {
			t.Fatalf("they differ on %x", line)
		}
	}
}

func TestAnIDIndexWhoseSecretLeaksTakesAnother(t *testing.T) {
	ids := NewTable(newHeap(), 0)
	for n := uint64(0); ids.next.lines != 0 || ids.Len() < 50_000 || ids.Len()+10_000 > ids.index.limit; n++ {
		ids.Add(&ID{Low: n})
	}
	leaked, before := ids.index.IDHasher, ids.Rebuilds
	for high := range uint16(9000) {
		if !ids.Add(&ID{Low: leaked.Low, High: high}) {
			t.Fatalf("ID %d was taken for another", high)
		}
	}
	if ids.Rebuilds != before+1 {
		t.Fatalf("the index was rebuilt %d times", ids.Rebuilds-before)
	}
	if ids.Crowded() {
		t.Fatal("the new index is crowded")
	}
}

// What follows a page may be a region that another goroutine is adding to the pool.
func TestHintsOfTheLogStayInItsLastPage(t *testing.T) {
	table := NewTable(newHeap(), 0)
	for n := range uint64(idsPerPage - 1) {
		table.Add(&ID{Low: n})
	}
	var got, want arena.Hints
	table.HintTail(&got, 64)
	want.Add(table.pool, table.lastPage+(idsPerPage-1)*IDBytes)
	if got != want {
		t.Error("the hints are not just the page's last ID")
	}
}
