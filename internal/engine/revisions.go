package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Imports, repairs and erasures revise the past: they change events of any age. A shard that goes back to an earlier
// state, by a restore or a recovery, can't know which of them it has undone. So it flags all of its past until a repair
// has covered that, or an operator has vouched for it. To make that word easy to give, a shard knows whether the newest
// backup has its last revision.

// revisions counts the commands that have revised the past under RulesV2.
type revisions struct {
	count uint64
	// backedUp is one more than the count that the newest backup has, or 0 if there was none.
	backedUp uint64
}

func (st *store) noteRevision() {
	if st.rules >= codec.RulesV2 {
		st.revisions.count++
	}
}

func (st *store) noteBackup(count uint64) {
	if r := &st.revisions; st.rules >= codec.RulesV2 {
		r.backedUp = max(r.backedUp, min(count, r.count)+1)
	}
}

func (r *revisions) sinceBackup() bool { return r.backedUp != 0 && r.backedUp <= r.count }

// RevisedSinceBackup reports whether the shard has been backed up, and has taken an import, a repair or an erasure since.
func (s *Shard) RevisedSinceBackup() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.revisions.sinceBackup()
}

// vouch ends the doubt about undone revisions. A command that was held up leaves that of a later loss alone.
func (st *store) vouch(upTo int64) {
	st.losses = slices.DeleteFunc(st.losses, func(l loss) bool { return l.Gap == codec.GapUndone && l.To <= upTo })
}

func (r *revisions) appendTo(dst []byte) []byte { return appendUvarints(dst, r.count, r.backedUp) }

func readRevisions(r *codec.Reader) revisions { return revisions{readPosition(r), readPosition(r)} }
