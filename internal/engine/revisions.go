package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Imports, repairs, erasures and schema changes are revisions: they change what a shard holds of any age. A restore or a
// recovery takes a shard back to an earlier state, and the shard can't know which revisions that has undone. So it marks
// all of its past incomplete, until an operator has repeated them and run lately vouch. A shard also knows whether the
// newest backup has its last revision, so that an operator can keep the list to repeat empty.

// revisions counts the commands that have made a revision, from RulesV2 on.
type revisions struct {
	count uint64
	// backedUp is one more than the count that the newest backup has, or 0 if there was none.
	backedUp uint64
	removed  []removedPeriod
	// backedUpAt is the shard's time when a backup last finished. It is only for metrics, and no snapshot holds it.
	backedUpAt int64
}

func (st *onceState) noteRevision() {
	if st.rules >= codec.RulesV2 {
		st.revisions.count++
	}
}

func (st *onceState) noteBackup(count uint64) {
	if r := &st.revisions; st.rules >= codec.RulesV2 {
		r.backedUp = max(r.backedUp, min(count, r.count)+1)
		r.backedUpAt = st.stamp
	}
}

func (r *revisions) sinceBackup() bool { return r.backedUp != 0 && r.backedUp <= r.count }

// RevisedSinceBackup reports whether the shard has been backed up, and has applied a revision since.
func (s *Shard) RevisedSinceBackup() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.revisions.sinceBackup()
}

// BackedUpAt returns when a backup last finished, in Unix milliseconds, or 0 if none has since the shard was loaded.
func (s *Shard) BackedUpAt() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.revisions.backedUpAt
}

// vouch clears the mark for undone revisions, and ends an open loss. upTo keeps a delayed command from doing so for a later loss.
func (st *onceState) vouch(upTo int64, allStreams bool) {
	st.losses = slices.DeleteFunc(st.losses, func(l loss) bool { return isUndone(l) && l.To <= upTo })
	if !slices.ContainsFunc(st.losses, isUndone) {
		st.repairedUndone = repairedUndone{}
	}
	if st.openLoss != 0 && !slices.ContainsFunc(st.losses, isUndone) {
		st.openLoss, upTo = 0, st.stamp+maxEarliness+1 // the loss has grown since the operator read it
	}
	if allStreams {
		st.vouchForStreams(upTo)
		st.missing.healing.areAllThere = st.rules >= codec.RulesV7 && !slices.ContainsFunc(st.losses, isUndone)
	}
}

func (r *revisions) appendTo(dst []byte, format codec.Rules) []byte {
	dst = varint.Append(dst, r.count, r.backedUp)
	if format < codec.RulesV4 {
		return dst
	}
	dst = varint.Append(dst, uint64(len(r.removed)))
	for _, p := range r.removed {
		dst = varint.Append(p.AppendTo(dst), p.revision, p.entity)
	}
	return dst
}

func readRevisions(r *codec.Reader, format codec.Rules) revisions {
	read := revisions{count: readPosition(r), backedUp: readPosition(r)}
	if format >= codec.RulesV4 {
		for range r.Int(len(r.Rest())) {
			read.removed = append(read.removed, removedPeriod{repairRecord{r.Period(), r.Uvarint()}, r.Uvarint()})
		}
	}
	return read
}
