package replica

import "slices"

// Swap names two voters that share one vote while In replaces Out. That vote counts only if both give it. The zero value means no
// swap.
//
// So a majority during a swap is a majority of both the voters before it and those after it, as in Raft's joint consensus. The two
// are usually in one zone. With a vote each, they would be two of four, and the group would stop if that zone failed.
type Swap struct{ Out, In NodeID }

func (s Swap) has(id NodeID) bool { return id == s.Out || id == s.In }

// IsMajority reports whether the voters that pass the test hold most of the votes.
func (r Membership) IsMajority(test func(NodeID) bool) bool {
	return valueOfMajority(r, func(id NodeID) Index {
		if test(id) {
			return 1
		}
		return 0
	}) == 1
}

// meetsEveryMajority reports whether every majority includes a voter that passes the test.
func (r Membership) meetsEveryMajority(test func(NodeID) bool) bool {
	return !r.IsMajority(func(id NodeID) bool { return !test(id) })
}

// valueOfMajority returns the highest value that a majority has reached, or zero if there are no voters.
func valueOfMajority[T Index | Instant](r Membership, of func(NodeID) T) T {
	if v := r.Voters; len(v) == 3 && r.Swap == (Swap{}) {
		a, b, c := of(v[0]), of(v[1]), of(v[2])
		return max(min(a, b), min(max(a, b), c))
	}
	values := make([]T, 0, 8)
	for _, id := range r.Voters {
		switch id {
		case r.Swap.In:
		case r.Swap.Out:
			values = append(values, min(of(id), of(r.Swap.In)))
		default:
			values = append(values, of(id))
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
