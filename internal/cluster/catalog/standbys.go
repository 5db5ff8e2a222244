package catalog

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// addStandby changes only the addresses of a known standby, since a promotion may be relying on the length of its lease.
func (e *edit) addStandby(s shardmap.Standby) {
	known, isKnown := e.Standby(s.Lineage.ID)
	if !isKnown {
		s.Added = e.Version
		e.setStandby(s)
	} else if !slices.Equal(known.Addrs, s.Addrs) {
		known.Addrs = s.Addrs
		e.setStandby(known)
	}
}

func (e *edit) noteStandbyInForce(id uint64) {
	if s, isKnown := e.Standby(id); isKnown && !s.InForce {
		s.InForce = true
		e.setStandby(s)
	}
}

func (e *edit) setStandby(s shardmap.Standby) {
	e.releaseStandby(s.Lineage.ID)
	e.changed, e.Standbys = true, append(e.Standbys, s)
}

// releaseStandby leaves a list that no published map shares.
func (e *edit) releaseStandby(id uint64) {
	_, e.changed = e.Standby(id)
	e.Standbys = slices.DeleteFunc(slices.Clone(e.Standbys), func(s shardmap.Standby) bool { return s.Lineage.ID == id })
}

func (e *edit) returnLease(added uint64) *api.Error {
	if !e.AwaitsPromotion() {
		return api.Errorf(api.CodeInvalid, "the standby's promotion has begun, and relies on the lease")
	}
	if added > e.Grants.Returned {
		e.changed, e.Grants.Returned = true, added
	}
	return nil
}
