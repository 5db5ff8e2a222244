package transport

import "testing"

// filler is a request of so many bytes.
type filler int

func (f filler) appendFrame(dst []byte, _ uint64) []byte { return append(dst, make([]byte, f)...) }

// The writer offers no large batch to a pipe of reads, but small ones add up while it is stalled.
func TestPiggybackedWritesLeaveAtMostTheirBoundAheadOfARead(t *testing.T) {
	const each, bound = 100, 8 << 10
	p, at := newPipe(), now()
	p.usedAt = at
	for range 2 * bound / each {
		if p.share(nil, at) != nil {
			p.add(filler(each), 1, 0)
		}
	}
	if waiting := len(p.out); waiting >= bound+each || waiting < bound {
		t.Errorf("%d bytes wait for the next read, want as many as fit in %d", waiting, bound)
	}
}
