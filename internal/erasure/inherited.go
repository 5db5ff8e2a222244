package erasure

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// shownInherited is how many keys a refusal lists.
const shownInherited = 100

// MayInherit reports whether a type may have erasures from before it was dropped and added again.
func MayInherit(e *schema.Entity) bool { return e.AddedIn > 1 }

// RefuseInherited returns an error if an encoded key's erasure may be of another person, as codec.ErasureState.Inherited
// says. Loading that key's events would leave them out of answers that are complete.
func RefuseInherited(s *schema.Schema, erased map[string]Extent) *api.Error {
	var lines []string
	for _, key := range slices.Sorted(maps.Keys(erased)) {
		entity := s.EntityByID(codec.EntityOf([]byte(key)))
		if entity == nil || !erased[key].inherited {
			continue
		}
		line := "\n  " + entity.Name
		for n := range entity.Key {
			line += fmt.Sprintf(" %q", codec.KeyPart([]byte(key), n, len(entity.Key)))
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		return nil
	}
	if more := len(lines) - shownInherited; more > 0 {
		lines = append(lines[:shownInherited], fmt.Sprintf("\n  and %d more", more))
	}
	return api.Errorf(api.CodeInvalid, "an earlier release erased these keys before their type was dropped and added again, and didn't record the type's key fields:%s\n"+
		"If the type has the same key fields as then, confirm the erasures by running lately erase on the keys again, without --now.\n"+
		"If not, these are other people: drop the type, and add it under a new name.", strings.Join(lines, ""))
}
