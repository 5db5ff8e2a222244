package replay

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAShuffleReturnsEveryRecordInOrder(t *testing.T) {
	const records, partitions = 20_000, 7
	payloadOf := func(n uint64) []byte { // some are larger than any buffer
		return bytes.Repeat([]byte{byte(n)}, []int{int(n % 50), 3 * maxReadBytes}[(n%1000+1)/1000])
	}
	s := newShuffle(t.TempDir(), 8<<10)
	defer s.close()
	writers := []*shuffleWriter{s.newWriter(), s.newWriter(), s.newWriter()}
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range random.Perm(records) {
		writers[random.IntN(2)].add(n%partitions, sortKey{uint64(n / 100), uint64(n)}, payloadOf(uint64(n)))
	}
	for _, w := range writers {
		if err := w.flush(); err != nil {
			t.Fatal(err)
		}
	}
	m := s.newMerger()
	for partition := range partitions {
		next := uint64(partition)
		err := m.read(partition, func(key sortKey, payload []byte) error {
			if key.minor != next || !bytes.Equal(payload, payloadOf(next)) {
				t.Fatalf("got record %d with %d bytes, want record %d", key.minor, len(payload), next)
			}
			next += partitions
			return nil
		})
		if err != nil || next < records {
			t.Fatalf("partition %d ended before record %d, with the error %v", partition, next, err)
		}
	}
}
