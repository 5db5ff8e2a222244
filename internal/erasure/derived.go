package erasure

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// DoubtDerivedKeys returns an error if a type's key is derived, and an erasure has not found one of its keys. The caller may have given
// what the events had, and the person would then stay. Deriving the key here could erase others, such as all of an address's domain.
func DoubtDerivedKeys(s *schema.Schema, entity string, report Report) *api.Error {
	derived, missing := s.DerivedKeyField(entity), slices.IndexFunc(report.Results, func(r Result) bool { return !r.Matched })
	if derived == nil || missing < 0 {
		return nil
	}
	return api.Errorf(api.CodeNotFound, "a key matched nothing, and the key of %s is derived: check that you gave the value of %q, and not what the events had. "+
		"If you did, nothing more is needed: that value is erased as of %s", entity, derived.Derive, FormatTime(report.Results[missing].Time))
}
