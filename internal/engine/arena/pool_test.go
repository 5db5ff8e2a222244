package arena

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/latelydb/lately/internal/proof/slowtest"
)

func TestClassesFitTightly(t *testing.T) {
	for size := 1; size <= MaxBlock; size++ {
		class := ClassOf(size)
		if class.Size() < size || (class > 0 && (class-1).Size() >= size) {
			t.Fatalf("size %d got a class of %d bytes", size, class.Size())
		}
	}
	if last := ClassOf(MaxBlock); last != classCount-1 {
		t.Fatalf("the last class is %d of %d", last, classCount)
	}
}

type held struct {
	ref   Ref
	class Class
	fill  byte
}

func hold(p *Pool, class Class, fill byte) held {
	h := held{p.Alloc(class), class, fill}
	copy(p.Bytes(h.ref, class.Size()), bytes.Repeat([]byte{fill}, class.Size()))
	return h
}

func (h held) release(t *testing.T, p *Pool) {
	if block := p.Bytes(h.ref, h.class.Size()); bytes.Count(block, []byte{h.fill}) != len(block) {
		t.Errorf("the block at %#x was overwritten", h.ref)
	}
	p.Free(h.ref, h.class)
}

func TestBlocksNeverOverlap(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	p := NewPool()
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			blocks := make([]held, 1000)
			for range 30_000 {
				slot := &blocks[random.IntN(len(blocks))]
				if slot.ref != 0 {
					slot.release(t, p)
				}
				*slot = hold(p, ClassOf(1+random.IntN(1<<random.IntN(17))), byte(random.Uint32()))
				p.Maintain()
			}
			for _, h := range blocks {
				h.release(t, p)
			}
		})
	}
	workers.Wait()
	if p.Used() != 0 {
		t.Errorf("%d bytes are used after freeing everything", p.Used())
	}
}

func TestMovingStrandedBlocksReturnsMemory(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	p, random := NewPool(), rand.New(rand.NewPCG(1, 2))
	var all, kept []held
	for range 200_000 {
		all = append(all, hold(p, ClassOf(200+random.IntN(200)), byte(random.Uint32())))
	}
	var live int64
	for _, h := range all {
		if random.IntN(10) > 0 {
			h.release(t, p)
		} else {
			kept, live = append(kept, h), live+int64(h.class.Size())
		}
	}
	if p.Used() < 9*live {
		t.Fatalf("%d live bytes pin only %d before any move", live, p.Used())
	}
	for range 3 {
		for i, h := range kept {
			if p.Stranded(h.ref, h.class) {
				kept[i] = hold(p, h.class, h.fill)
				h.release(t, p)
			}
			p.Maintain()
		}
	}
	if p.Used() > live*5/4 || p.Resident() > p.Used()+4*chunkBytes {
		t.Errorf("%d live bytes use %d, and %d are resident", live, p.Used(), p.Resident())
	}
	for _, h := range kept {
		h.release(t, p)
	}
}

// fragmented returns a pool with much to spare, and one block left in each of its chunks.
func fragmented(chunks int) (p *Pool, pins []Ref) {
	p, class := NewPool(), ClassOf(MaxBlock)
	refs := make([]Ref, chunks*slabsPerChunk)
	for i := range refs {
		refs[i] = p.Alloc(class)
	}
	for i, ref := range refs {
		if i%slabsPerChunk == 0 {
			pins = append(pins, ref)
		} else {
			p.Free(ref, class)
		}
	}
	return p, pins
}

func TestTendTakesNoLockUntilAChunkCanGoBack(t *testing.T) {
	p, pins := fragmented(8)
	p.supply.mu.Lock()
	worked := p.Maintain()
	p.supply.mu.Unlock()
	p.Free(pins[3], ClassOf(MaxBlock))
	if worked || !p.Maintain() || p.Maintain() || p.Resident() != 7*chunkBytes {
		t.Fatalf("%d chunks are resident, want 7", p.Resident()/chunkBytes)
	}
}

func BenchmarkTendWhileFragmented(b *testing.B) {
	p, _ := fragmented(512)
	for b.Loop() {
		p.Maintain()
	}
}

func TestACacheHandsEachBlockOutOnce(t *testing.T) {
	p, random := NewPool(), rand.New(rand.NewPCG(1, 3))
	cache := p.BorrowCache(nil)
	for _, size := range []int{16, 200, maxCachedBytes, maxCachedBytes + 1} {
		class, out := ClassOf(size), map[Ref]bool{}
		var refs []Ref
		for range 50 {
			for range random.IntN(4 * cachedBlocks) {
				ref := cache.Alloc(class)
				if out[ref] {
					t.Fatalf("the block at %#x was handed out twice", ref)
				}
				out[ref], refs = true, append(refs, ref)
			}
			random.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
			kept := random.IntN(len(refs) + 1)
			for _, ref := range refs[kept:] {
				cache.Free(ref, class)
				delete(out, ref)
			}
			refs = refs[:kept]
		}
		p.freeAll(refs, class)
	}
	cache.Return()
	p.DrainCaches()
	if p.Used() != 0 {
		t.Errorf("%d bytes are used after freeing everything", p.Used())
	}
}

func TestGrowingEarlyLeavesMaintainNothingToDo(t *testing.T) {
	p, grown := NewPool(), 0
	for range 40 * chunkBytes / MaxBlock {
		p.Alloc(ClassOf(MaxBlock))
		for p.GrowsSoon() {
			p.Grow()
			grown++
		}
		if p.Maintain() {
			t.Fatalf("with %d bytes in use, a chunk was still faulted in or given back", p.Used())
		}
	}
	if grown < 30 {
		t.Errorf("only %d of 40 chunks were faulted in early", grown)
	}
}
