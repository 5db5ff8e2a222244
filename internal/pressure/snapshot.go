package pressure

// Snapshot is a load that replaces a table. Only its end frees the rows that it lacks, so it may be the cure for a shortage.
type Snapshot struct {
	// Rows counts its rows in all shards, and LastRows those of the last such load that has ended.
	Rows, LastRows uint64
	// Bytes is about what all its rows would take on one node.
	Bytes int64
}

// MayUseReserve reports whether a shard that is short of memory takes the snapshot's rows. used and budget are its primary's.
//
// One that is much larger than the last is more likely the shortage's cause. One of the usual size mostly overwrites rows, and is
// stopped while live events still have most of the reserve.
func (s Snapshot) MayUseReserve(level Level, used, budget int64) bool {
	reserve := reserveOf(budget)
	isSmall, isUsual := s.Bytes <= reserve/8, s.Rows <= s.LastRows+s.LastRows/8
	return isSmall && level < Full || isUsual && level == Moderate && used < ReserveStart(budget)+reserve*3/8
}
