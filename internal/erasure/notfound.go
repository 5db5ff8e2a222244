package erasure

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// NotFound returns an error if no erasure has found one of a report's keys. The key may be mistyped, and the person would then stay.
// So may a derived key be given as the events had it. Deriving it here could erase others, such as all of an address's domain.
func NotFound(s *schema.Schema, entity string, report Report) *api.Error {
	missing := slices.IndexFunc(report.Results, func(r Result) bool { return !r.Matched })
	if missing < 0 {
		return nil
	}
	asOf := FormatTime(report.Results[missing].Time)
	if derived := s.DerivedKeyField(entity); derived != nil {
		return api.Errorf(api.CodeNotFound, "a key matched nothing, and the key of %s is derived: check that you gave the value of %q, and not what the events had. "+
			"If you did, nothing more is needed: that value is erased as of %s", entity, derived.Derive, asOf)
	}
	return api.Errorf(api.CodeNotFound, "a key matched nothing: check that it is a key of %s, written exactly as its events had it. "+
		"If it is, nothing more is needed: its events up to %s are now rejected", entity, asOf)
}
