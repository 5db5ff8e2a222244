// Package pressure decides what a node turns away as its memory runs out.
//
// Nothing is ever evicted, so the last part of the budget is a reserve for the
// entities that the cluster already holds. As a node uses it up, the shards that
// it has copies of refuse first what is causing the growth, and everything only
// at the budget itself. The package has no clock and no goroutine.
package pressure

// Level says how short of memory a node is.
type Level uint8

// The levels, in rising order.
const (
	None Level = iota
	// Moderate begins with the reserve. Imports are refused, and so are new entities of a type that is flooding in.
	Moderate
	// Severe begins halfway through it. Every new entity is refused, and so are the known ones that are being flooded.
	Severe
	// Full is the budget. Every event is refused.
	Full
)

const (
	// The reserve is 1/reserveShare of the budget. A small budget keeps minReserve, if that is at most a quarter of it,
	// because a flood takes about half of that much before the primaries have heard of it.
	reserveShare = 8
	minReserve   = 32 << 20

	// PackingGain is more than the sweep wins back by packing the slabs that were last in use. It is not a share of
	// the budget, since writes wait until that much has expired.
	PackingGain = 8 << 20
)

func reserveOf(budget int64) int64 { return max(budget/reserveShare, min(minReserve, budget/4)) }

// ReserveStart returns the use at which a node with this budget begins to refuse some writes.
func ReserveStart(budget int64) int64 { return budget - reserveOf(budget) }

// RefusesFrom returns the use at which a node that is at l begins to refuse some writes, or below which it ends that.
func (l Level) RefusesFrom(budget int64) int64 { return l.threshold(Moderate, budget) }

// threshold returns the least use at which a node that was at l has a level. A level is left only once there is real
// room, or else it would come and go with every slab that the sweep frees.
func (l Level) threshold(level Level, budget int64) int64 {
	reserve := reserveOf(budget)
	threshold := [...]int64{Moderate: ReserveStart(budget), Severe: budget - reserve/2, Full: budget}[level]
	if level <= l {
		threshold -= min(PackingGain, reserve/2)
	}
	return threshold
}

// Next returns the level of a node that was at l.
func (l Level) Next(used, budget int64) Level {
	for level := Full; level > None; level-- {
		if used >= l.threshold(level, budget) {
			return level
		}
	}
	return None
}
