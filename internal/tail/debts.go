package tail

import "github.com/latelydb/lately/internal/cluster/shardmap"

// A store also keeps a node's debts (package owed) through a crash of its process. A shard's are the batches of one more shard, whose
// number is higher by the number of shards. They have a share of the memory to themselves, so they crowd out no pending event.

func (s *Store) debtsOf(shard shardmap.ShardID) shardmap.ShardID {
	return shard + shardmap.ShardID(len(s.byShard)/2)
}

func (s *Store) holdsDebts(slot shardmap.ShardID) bool { return int(slot) >= len(s.byShard)/2 }

// AddDebts copies a run of debts, under a number that is higher than the shard's others. It reports whether there was room. The last of
// that is a reserve, for the few bytes that say what had none.
func (s *Store) AddDebts(shard shardmap.ShardID, number Number, run []byte, usesReserve bool) bool {
	active, _ := s.halves()
	room := len(active) / 16 * 3
	if usesReserve {
		room += len(active) / 32
	}
	if s.debts+recordBytes+len(run) > room {
		return false
	}
	s.append(s.debtsOf(shard), Batch{Place{Index: number}, run})
	return true
}

// TrimDebts drops a shard's debts up to a number.
func (s *Store) TrimDebts(shard shardmap.ShardID, through Number) {
	s.Trim(s.debtsOf(shard), Place{Index: through})
}

// TakeDebts removes a shard's debts, and returns them as one run.
func (s *Store) TakeDebts(shard shardmap.ShardID) (run []byte) {
	s.After(s.debtsOf(shard), Place{}, func(b Batch) { run = append(run, b.Commands...) })
	s.TrimDebts(shard, ^Number(0))
	return run
}
