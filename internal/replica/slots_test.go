package replica

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

func TestPackedSlotsReadBackAsTheyWereGiven(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Most steps are small. Others cross the limits of a packed slot, and stamps also go back.
		step := func() int64 { return random.Int64N(1 << (2 + 8*random.IntN(5))) }
		plain := []slot{{epoch: 1, stamp: 1 << 40}}
		table := newSlotTable(7, plain[0])
		for range 300 {
			k := random.IntN(len(plain))
			switch i := table.base + Index(k); random.IntN(20) {
			case 0:
				table.truncate(i + 1)
				plain = plain[:k+1]
			case 1:
				table.dropBefore(i)
				plain = plain[k:]
			case 2:
				plain[0].epoch, plain[0].stamp = Epoch(step()), step()
				table.describeBase(plain[0].epoch, plain[0].stamp)
			case 3:
				plain[k].at = Address(random.Uint64())
				table.move(i, plain[k].at)
			default:
				last := plain[len(plain)-1]
				next := slot{last.epoch + Epoch(random.IntN(10)/9), last.stamp + step() - step(), last.at + Address(step()), last.through + uint64(step())}
				table.push(next)
				plain = append(plain, next)
			}
			if table.last() != table.base+Index(len(plain)-1) {
				t.Fatalf("seed %d: the table ends at %d, and should have %d slots from %d", seed, table.last(), len(plain), table.base)
			}
			for k, want := range plain {
				if i := table.base + Index(k); table.slot(i) != want || table.sizeThrough(i) != want.through {
					t.Fatalf("seed %d: slot %d is %+v, want %+v", seed, i, table.slot(i), want)
				}
			}
		}
	}
}

// The sizing formula counts on this.
func TestAnEntryOfTheTailTakesSixteenBytes(t *testing.T) {
	table := newSlotTable(0, slot{epoch: 1})
	for i := range 100_000 {
		table.push(slot{1, int64(12 * i), Address(50_000 * i), uint64(300 * i)})
	}
	if size := unsafe.Sizeof(table.slots[0]); size != 16 || len(table.origins) != 1 {
		t.Errorf("a slot takes %d bytes, and the table has %d origins", size, len(table.origins))
	}
}
