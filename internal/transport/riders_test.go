package transport

import "testing"

// filler is a request of so many bytes.
type filler int

func (f filler) appendFrame(dst []byte, _ uint64) []byte { return append(dst, make([]byte, f)...) }

// The writer offers no large batch for a ride, but small ones add up while no read comes.
func TestRidersLeaveAtMostTheirBoundAheadOfARead(t *testing.T) {
	const each, bound = 100, 8 << 10
	p, at := newPipe(), now()
	p.usedAt = at
	for range 2 * bound / each {
		if p.board(nil, each, at) != nil {
			p.addRiding(filler(each), 1, at)
		}
	}
	if waiting := len(p.out); waiting > bound || waiting <= bound-each {
		t.Errorf("%d bytes wait for the next read, want as many as fit in %d", waiting, bound)
	}
}
