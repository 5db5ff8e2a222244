package tail

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

const testShards = 3

var first, second = NewHolder(1, 1<<40), NewHolder(1, 2<<40)

func batchOf(shard shardmap.ShardID, number Number) Batch {
	return Batch{Place{Epoch: 1, Index: number}, fmt.Appendf(nil, "<update %d of shard %d>", number, shard)}
}

func contents(s *Store) (all [testShards][]Batch) {
	for shard := range all {
		s.After(shardmap.ShardID(shard), Place{}, func(b Batch) { all[shard] = append(all[shard], b.Clone()) })
	}
	return all
}

func TestAStoreKeepsWhatIsNotTrimmedThroughRestarts(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 1)), make([]byte, 2<<10)
	s, refused := Open(memory, testShards, first), 0
	var want [testShards][]Batch
	for number := Number(1); number < 20_000; number++ {
		shard := shardmap.ShardID(random.IntN(testShards))
		switch b := batchOf(shard, number); random.IntN(8) {
		case 0:
			s = Open(memory, testShards, second)
		case 1:
			if len(want[shard]) == 0 {
				continue
			}
			n := random.IntN(len(want[shard]))
			gone := want[shard][n]
			s.Trim(shard, gone.Place)
			if want[shard] = append([]Batch(nil), want[shard][n+1:]...); bytes.Contains(memory, gone.Commands) {
				t.Fatalf("%s is trimmed, and still in the memory", gone.Commands)
			}
		default:
			if s.Add(shard, b) {
				want[shard] = append(want[shard], b)
			} else {
				refused++
			}
		}
		if got := contents(s); s.Holder() != first || !reflect.DeepEqual(got, want) {
			t.Fatalf("at step %d, holder %x has %v, want %v", number, s.Holder(), got, want)
		}
	}
	if refused == 0 {
		t.Error("the store was never full")
	}
}

func TestAKillDuringAMoveLosesNoBatch(t *testing.T) {
	s := Open(make([]byte, 1<<10), testShards, first)
	for number := range Number(6) {
		shard := shardmap.ShardID(number % testShards)
		s.Add(shard, batchOf(shard, number+1))
	}
	want, before := contents(s), slices.Clone(s.memory)
	s.move()
	moved, _ := s.halves()
	size := s.used / 6
	for written := 0; written <= s.used; written++ {
		killed := &Store{memory: slices.Clone(before)}
		killed.memory[8] ^= 1
		active, _ := killed.halves()
		if copy(active, moved[:written]); written%size != 0 {
			clear(active[written/size*size:][:4]) // a record's size is written last
		}
		if s := Open(killed.memory, testShards, second); s.Holder() != first || !reflect.DeepEqual(contents(s), want) {
			t.Fatalf("after %d bytes, holder %x has %v", written, s.Holder(), contents(s))
		}
	}
}

func TestAMoveChangesLittleOfTheOldHalfAndWhatItLeavesIsNeverRead(t *testing.T) {
	s, moves := Open(make([]byte, 8<<10), testShards, first), 0
	for number := Number(1); moves < 4; number++ {
		s.Trim(0, Place{Epoch: 1, Index: max(number, 3) - 3})
		old, _ := s.halves()
		before, live, half := slices.Clone(old), s.live, s.memory[8]
		if s.Add(0, batchOf(0, number)); s.memory[8] != half {
			moves++
			changed := 0
			for i := range old {
				if old[i] != before[i] {
					changed++
				}
			}
			if changed > live+4 || bytes.Contains(old, []byte("update")) {
				t.Fatalf("a move of %d bytes has changed %d, and left %q", live, changed, old)
			}
		}
		if again := Open(slices.Clone(s.memory), testShards, second); again.Holder() != first || !reflect.DeepEqual(contents(again), contents(s)) {
			t.Fatalf("after batch %d and a restart, holder %x has %v", number, again.Holder(), contents(again))
		}
	}
}

func TestMemoryThatIsDamagedOrAnothersGetsANewName(t *testing.T) {
	for name, offered := range map[string]Holder{"damaged": second, "another node's": NewHolder(2, 0)} {
		memory := make([]byte, 1<<10)
		Open(memory, testShards, first).Add(0, batchOf(0, 1))
		if offered == second {
			memory[headerBytes+recordBytes] ^= 1
		}
		if s := Open(memory, testShards, offered); s.Holder() != offered || !s.IsEmpty() {
			t.Errorf("%s: holder %x has %v", name, s.Holder(), contents(s))
		}
	}
}

var threeVoters = replica.Membership{Voters: []shardmap.NodeID{1, 2, 3}}

func TestARosterSpreadsEveryMajorityOverZonesOrElseMachines(t *testing.T) {
	for _, c := range []struct{ zones, machines, want string }{
		{"abc", "xyz", "123"},
		{"aab", "xyz", "13"},
		{"abb", "xyz", "12"},
		{"aa", "xy", "12"},
		{"aaa", "xxy", "13"},
		{"aaa", "xxx", "123"},
	} {
		var candidates []Candidate
		for i := range c.zones {
			candidates = append(candidates, Candidate{NewHolder(shardmap.NodeID(i+1), 0), c.zones[i : i+1], c.machines[i : i+1]})
		}
		got := ""
		for _, id := range Choose(threeVoters, candidates) {
			got += fmt.Sprint(uint32(Holder(id).Node()))
		}
		if got != c.want {
			t.Errorf("zones %s and machines %s give the holders %s, want %s", c.zones, c.machines, got, c.want)
		}
	}
}

func TestALossIsRuledOutOnceTheSilentHoldersAreNoMajority(t *testing.T) {
	n1, n2, n3, gone := NewHolder(1, 0), NewHolder(2, 0), NewHolder(3, 0), NewHolder(4, 0)
	for _, c := range []struct {
		listed, reported []Holder
		want             bool
	}{
		{[]Holder{n1, n2, n3}, []Holder{n2, n3}, true},
		{[]Holder{n1, n2, n3}, []Holder{n3}, false},
		{[]Holder{n1, n2, n3}, []Holder{first, n3}, false},
		{[]Holder{n1, n2}, []Holder{n3}, false},
		{[]Holder{n1, n2}, []Holder{n2}, true},
		{[]Holder{n1, gone}, nil, true},
		{nil, nil, true},
	} {
		var roster codec.Roster
		for _, h := range c.listed {
			roster = append(roster, uint64(h))
		}
		if got := RulesOutLoss(threeVoters, roster, func(h Holder) bool { return slices.Contains(c.reported, h) }); got != c.want {
			t.Errorf("with %x listed and %x reported: %t", c.listed, c.reported, got)
		}
	}
}

func TestMessagesSurviveTheirEncoding(t *testing.T) {
	batches, covered := batchOf(2, 8).AppendTo(batchOf(2, 7).AppendTo(nil)), Place{Epoch: 1, Index: 5}
	want := Messages{
		Holder:   first,
		Forwards: []Forward{{Group: 2, Epoch: 1, After: 6, Through: 9, Batches: batches, Covered: covered, FlagFor: time.Second, FlagKeys: &Keys{1, 15: 1 << 63}, WantsReport: true, Passes: []byte{3}, PassAs: 4}},
		Confirms: []Confirm{{Group: 1, Epoch: 3, Through: 4, Held: 2, Covered: covered, Refused: true}},
		Reports:  []Report{{Group: 2, Epoch: 2, Holder: second, Batches: batches, Covered: covered, FlagFor: time.Second, FlagKeys: &Keys{}, FlagEpoch: 1, IsOwnFlag: true, Hints: []byte("hints")}},
	}
	var got Messages
	if got.Read(new(varint.NewReader(want.Append(nil)))); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if got := slices.Collect(Batches(batches)); !reflect.DeepEqual(got, []Batch{batchOf(2, 7), batchOf(2, 8)}) {
		t.Errorf("got the batches %v", got)
	}
}
